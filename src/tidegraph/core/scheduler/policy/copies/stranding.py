"""Saving values that no other worker has taken in a drain, or will take in good time.

They go to storage, and else to the ``refuge``. An irreplaceable value is safe only once a worker
that stays has confirmed it, or a pack with it has been written or read since its drain began. Until
then every place is tried, whatever the others have been asked to do.
"""

from collections import defaultdict
from typing import Final

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.policy.copies import refuge
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import REFUGE_SECONDS, SAVING_RATE

# The ranks of values that may not come again. All others are above these.
IRREPLACEABLE: Final = -100
PACKED: Final = -90  # and in an earlier pack, which is to be checked
UNREPEATABLE: Final = -80  # an ``at_most_once`` task may have destroyed what it came from
COPIED: Final = -50  # irreplaceable, and on one worker that stays


def save(s: Cluster, g: Graph, tasks: list[int], rank: int) -> bool:
    """For values on draining workers. False if some that matter have a place left to try."""
    if g.shelf.saved or (rank == COPIED and len(s.accepting) > 1):
        return True
    if rank > COPIED:
        if not s.accepting:
            _save_once(s, g, _unsaved(s, g, tasks))
        return True
    tasks = [x for x in tasks if not commands.is_fresh(s, g, g.pack_of(x), g.holder[x])]
    if s.settings.storage:
        _order(s, g, _unordered(s, g, tasks, sheltered=False), sheltered=False)
    if not s.settings.refuge:
        return True
    tasks = _unordered(s, g, tasks, sheltered=True)
    due = [task for task in tasks if _is_due_for_refuge(s, g, task)]
    known = [task for task in due if g.pack_of(task) in g.copies.sheltered]
    new = [task for task in due if g.pack_of(task) not in g.copies.sheltered]
    fitting = refuge.admit(s, g, new, is_last_copy=rank < COPIED, is_certain=rank < UNREPEATABLE)
    _order(s, g, fitting + known, sheltered=True)
    return len(fitting) + len(known) == len(tasks)


def save_meanwhile(s: Cluster, g: Graph, awaited: list[int], lag: float) -> None:
    """Their copies will be so many seconds late. A pack ends the wait too, if it can be sooner."""
    if g.submit.separate or not (g.tally.outputs_left or g.submit.keep_seconds):
        tasks = _unsaved(s, g, [task for task in awaited if not s.workers[g.holder[task]].lag])
        if sum([g.size[task] for task in tasks]) <= 1e6 * lag * SAVING_RATE:
            _save_once(s, g, tasks, only_whole=True)


def check_or_store(s: Cluster, g: Graph, tasks: list[int]) -> None:
    """Put these on storage, unless they prove to be there."""
    _order(s, g, _unordered(s, g, tasks, sheltered=False), sheltered=False)


def _is_due_for_refuge(s: Cluster, g: Graph, task: int) -> bool:
    """It is small, and is reached through the scheduler. So other places have a head start."""
    holder = s.workers[g.holder[task]]
    if s.now >= holder.leaving_since + REFUGE_SECONDS:
        return True
    is_coming = any(commands.is_sound(s, -column[task]) for column in g.copies.backups)
    if is_coming and task not in g.copies.refusals:
        return False
    return not s.settings.storage or bool(g.copies.failed_saves.get(holder.id))


def _unsaved(s: Cluster, g: Graph, tasks: list[int]) -> list[int]:
    """An earlier pack will do unchecked, since these can be remade or are about to be copied."""
    tasks = [x for x in tasks if g.needed[x] > g.copies.kept[x] and not g.pack_of(x)]
    return _unordered(s, g, tasks, sheltered=not s.settings.storage)


def _save_once(s: Cluster, g: Graph, tasks: list[int], only_whole: bool = False) -> None:
    if s.settings.storage:
        _order(s, g, tasks, sheltered=False)
    elif s.settings.refuge:
        fitting = refuge.admit_spare(s, g, tasks)
        if len(fitting) == len(tasks) or not only_whole:
            _order(s, g, fitting, sheltered=True)


def _unordered(s: Cluster, g: Graph, tasks: list[int], *, sheltered: bool) -> list[int]:
    """Those whose holders answer, and that no such worker is yet saving in that place."""
    under_way = {
        task
        for pack, (worker, part, _) in g.copies.saving.items()
        if s.responsive[worker] and (pack in g.copies.sheltered) == sheltered
        for task in part
    }
    return [task for task in tasks if task not in under_way and s.responsive[g.holder[task]]]


def _order(s: Cluster, g: Graph, tasks: list[int], *, sheltered: bool) -> None:
    """Nothing is written twice to one place: a pack that it has there is only checked."""
    groups: defaultdict[tuple[int, int], list[int]] = defaultdict(list)
    for task in sorted(tasks):
        pack = g.pack_of(task)
        groups[pack * ((pack in g.copies.sheltered) == sheltered), g.holder[task]].append(task)
    for (earlier, holder), own in sorted(groups.items()):
        commands.save_in_packs(s, g, s.workers[holder], own, earlier, sheltered=sheltered)
