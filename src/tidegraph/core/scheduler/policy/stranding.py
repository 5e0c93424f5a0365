"""Saving values that no other worker is there to take, in a drain, or will take in good time.

It goes to storage, or else to the *refuge*, which is a limited part of the scheduler's own disk.
Half of that is left for values that cannot be made again, since those may be stranded later.
"""

from typing import Final

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import SAVING_RATE

Tier = tuple[int, Graph, Ints]
"""Values of one rank. The lower that is, the more they are worth."""

IRREPLACEABLE: Final = -100
_PRECIOUS: Final = IRREPLACEABLE + 50  # the rank of such a value once it has a backup
_PACK_BYTES: Final = 64 << 20  # one that is unfinished when the grace ends saves nothing


def packs_in_need(g: Graph) -> set[int]:
    """Those with a value that is wanted for more than a cut's sake."""
    is_needed = view(g.needed) > view(g.copies.kept)
    return set(np.unique(view(g.copies.saved)[is_needed]).tolist())


def save(s: Cluster, tiers: list[Tier]) -> None:
    if not (tiers and (s.settings.storage or s.settings.refuge)):
        return
    room, has_purged = _room(s), False
    for rank, g, tasks in tiers:
        if (is_precious := rank <= _PRECIOUS) and s.settings.storage:
            continue  # ``replication`` sees to those, whoever is staying
        if not len(tasks := _unsaved(s, g, tasks, is_precious)):
            continue
        sizes, spare = view(g.size).take(tasks), 0 if is_precious else s.settings.refuge // 2
        if sizes.sum() > room - spare and not has_purged:
            for x in s.graphs.values():
                if x.copies.sheltered and x.failure is None:
                    commands.delete_packs(s, x, packs_in_need(x))
            room, has_purged = _room(s), True
        order = sizes.argsort(kind="stable")
        tasks = np.sort(tasks[order[sizes[order].cumsum() <= room - spare]])
        room -= int(view(g.size).take(tasks).sum())
        _save_in_packs(s, g, tasks)


def save_meanwhile(s: Cluster, g: Graph, awaited: Ints, lag: float) -> None:
    """Their copies will be so many seconds late. A pack ends the wait too, if it can be sooner."""
    is_waited_for = g.submit.separate or not (g.tally.outputs_left or g.submit.keep_seconds)
    if is_waited_for and (s.settings.storage or s.settings.refuge):
        late = [w.id for w in s.workers.values() if w.lag]
        tasks = _unsaved(s, g, awaited[~np.isin(view(g.holder).take(awaited), late)], False)
        room = min(_room(s) - s.settings.refuge // 2, 1e6 * lag * SAVING_RATE)
        if view(g.size).take(tasks).sum() <= room:
            _save_in_packs(s, g, tasks)


def _room(s: Cluster) -> float:
    if s.settings.storage:
        return NEVER
    return s.settings.refuge - sum([sum(g.copies.sheltered.values()) for g in s.graphs.values()])


def _unsaved(s: Cluster, g: Graph, tasks: Ints, is_precious: bool) -> Ints:
    """An earlier drain's pack will do for a value that could be made again."""
    wanted = view(s.responsive).take(view(g.holder).take(tasks)) != 0
    wanted &= view(g.needed).take(tasks) > view(g.copies.kept).take(tasks)
    wanted &= ~np.isin(tasks, [x for _, part, _ in g.copies.saving.values() for x in part])
    if g.copies.saved and is_precious:
        wanted &= [not commands.is_fresh(s, g, g.pack_of(x), g.holder[x]) for x in tasks.tolist()]
    elif g.copies.saved:
        wanted &= view(g.copies.saved).take(tasks) == 0
    unsaved: Ints = tasks[wanted & (not g.shelf.saved)]
    return unsaved


def _save_in_packs(s: Cluster, g: Graph, tasks: Ints) -> None:
    for holder, own in columns.grouped(view(g.holder).take(tasks), tasks) if len(tasks) else ():
        sizes = view(g.size).take(own)
        for _, part in columns.grouped((sizes.cumsum() - sizes) // _PACK_BYTES, columns.ints(own)):
            commands.save(s, g, s.workers[holder], columns.ints(part))
