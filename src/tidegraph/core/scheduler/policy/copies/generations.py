"""Cuts across a chain of persisted graphs, such as ``x = step(x).persist()`` makes in a loop.

Old generations release their outputs (see ``safety.imports``), so losing one value of the newest
could replay the whole loop. So every so often all the outputs of a generation are pinned,
which backs them up. They are let go once a later one is safe, so a chain holds two at most.

With shared storage they are also saved there, in rounds, each of which replaces those before
it once it is whole. The backups stay, since storage may be slow, full or hung.
"""

from typing import Final

import numpy as np

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER
from tidegraph.core.scheduler.policy.copies import cuts, replication
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.names import NO_WORKER, OUTPUT, client_of

_REPLAY_MICROS: Final = 5 * tuning.MESSAGE_MICROS  # a generation's round trips, besides its tasks


def reconsider(s: Cluster, g: Graph) -> None:
    """Something has happened to a persisted graph."""
    if g.lending.retired:
        cuts.let_all_go(s, g)
    if g.cuts.history < 0 and not (g.tally.outputs_left or g.repairs.undoing):
        _on_complete(s, g)
    if g.cuts.insured and g.cuts.fallbacks and _is_safe(g):
        for earlier in _fallbacks(s, g):
            _let_go(s, earlier)
        g.cuts.fallbacks = []
    if g.cuts.store_at <= s.now:
        g.cuts.store_at = NEVER
        tasks = replication.held(g, columns.ints(g.cuts.storing))
        for holder, part in replication.by_holder(s, g, tasks) if s.settings.storage else ():
            commands.save(s, g, holder, part)
    if g.cuts.storing and g.cuts.store_at == NEVER and not g.copies.saving:
        _on_stored(s, g)
    if g.cuts.superseded and g.lending.retired:
        if g.copies.packs:
            wanted = columns.view(g.copies.saved).take(commands.irreplaceable(g))  # by a reader
            commands.delete_packs(s, g, set(wanted.tolist()))
        g.cuts.superseded = bool(g.copies.packs)  # some may be in use


def _loop_of(g: Graph) -> list[Graph]:
    """The generations that are linked to this one, finished or not."""
    linked, pending = {g.id: g}, [g]
    while pending:
        lending = pending.pop().lending
        for x in (*lending.sources.values(), *lending.importers.values()):
            if x.id not in linked and x.submit.persist and client_of(x.id) == client_of(g.id):
                linked[x.id] = x
                pending.append(x)
    return [x for _, x in sorted(linked.items()) if x.cuts.looping or _is_under_way(x)]


def _is_under_way(g: Graph) -> bool:
    """If a loop does not wait for its steps, what is live of it is spread over several."""
    return g.running and g.cuts.history < 0 and bool(g.lending.sources) and not g.submit.separate


def _store(s: Cluster, g: Graph) -> None:
    """Begin a *round*, which saves all that is live of this one's loop, and so is a cut."""
    loop = [x for x in _loop_of(g) if x.id in s.graphs and x.failure is None]
    busy = {name for members, _ in s.pool.store_rounds.values() for name in members}
    if any(x.id in busy for x in loop):
        return
    members, obsolete = [], []
    for x in loop:
        tasks = replication.held(x, columns.view(x.outputs))
        tasks = tasks[columns.view(x.flags).take(tasks) & OUTPUT != 0]
        if x.cuts.stored and x.lending.retired and not len(tasks):
            obsolete.append(x.id)
        if x.cuts.stored and x.copies.saved:
            tasks = tasks[columns.view(x.copies.saved).take(tasks) == 0]
        if len(tasks) and (x.lending.retired or s.now >= x.cuts.store_again_at):
            x.cuts.history, x.cuts.stored, x.cuts.superseded = min(0, x.cuts.history), True, False
            x.cuts.storing = tasks.tolist()
            x.cuts.store_at = x.submitted_at + s.settings.checkpoint_seconds  # it has a folder then
            commands.keep(x, tasks)
            members.append(x.id)
    g.cuts.history = 0
    s.pool.store_rounds[g.id] = members, obsolete


def _on_stored(s: Cluster, g: Graph) -> None:
    tasks, g.cuts.storing = columns.ints(g.cuts.storing), []
    saved = columns.view(g.copies.saved)
    if not (len(saved) and saved.take(tasks).all()):
        for members, obsolete in s.pool.store_rounds.values():
            if g.id in members:  # that round is no cut, and replaces nothing
                obsolete.clear()
        if np.count_nonzero(saved) == np.count_nonzero(len(saved) and saved.take(tasks)):
            g.cuts.stored, g.cuts.superseded = False, True  # no earlier round has a part here
        g.cuts.store_again_at = s.now + tuning.MEMORY_SECONDS
    commands.let_go(s, g, tasks)
    end_rounds(s)


def end_rounds(s: Cluster) -> None:
    for starter, (names, obsolete) in list(s.pool.store_rounds.items()):
        members = [g for g in map(s.graphs.get, names) if g and g.failure is None]
        if not any(g.cuts.storing for g in members):
            del s.pool.store_rounds[starter]
            for g in map(s.graphs.get, obsolete):
                if g is not None:
                    g.cuts.stored, g.cuts.superseded = False, True
                    s.stirred[g.id] = g


def _fallbacks(s: Cluster, g: Graph) -> list[Graph]:
    return [s.graphs[x] for x in g.cuts.fallbacks if x in s.graphs and s.graphs[x].cuts.insured]


def _is_safe(g: Graph) -> bool:
    return bool(replication.backups(g, columns.ints(g.cuts.insured), confirmed=True).all())


def _on_complete(s: Cluster, g: Graph) -> None:
    sources = g.lending.sources.values()
    nearest = [x for y in sources for x in ([y] if y.cuts.insured else _fallbacks(s, y))]
    g.cuts.fallbacks = [x.id for x in dict.fromkeys(nearest)]
    own = g.tally.work + _REPLAY_MICROS
    g.cuts.history = own + max([0, *(source.cuts.history for source in sources)])
    g.cuts.depth = 1 + max([0, *(source.cuts.depth for source in sources)])
    # In a loop that waits for each step, the generation before this one is not yet retired.
    looping = any(x.lending.retired for y in sources for x in (y, *y.lending.sources.values()))
    g.cuts.looping = looping
    if not looping or not _is_worth_insuring(s, g):
        return
    if s.settings.storage and not g.user.share.over_cap_ticks:
        _store(s, g)
    if g.lending.released or g.user.share.over_cap_ticks:
        return
    if len(s.workers) < 2 or 2 * g.tally.held_bytes > tuning.CUT_MEMORY_SHARE * s.memory_limit:
        return
    s.counters["generations insured"] += 1
    g.cuts.history = 0
    for overtaken in [x for x in _fallbacks(s, g) if not _is_safe(x)]:
        g.cuts.fallbacks += overtaken.cuts.fallbacks
        _let_go(s, overtaken)
    g.cuts.insured = [task for task in g.outputs if g.holder[task] != NO_WORKER]
    for task in g.cuts.insured:
        commands.pin(g, task)
    replication.top_up(s, g)


def _is_worth_insuring(s: Cluster, g: Graph) -> bool:
    if not s.settings.checkpoint_seconds:
        return False
    size = g.tally.held_bytes
    # The pause is shorter in a young loop, so that few of its steps are at stake at any speed.
    pause = min(s.settings.checkpoint_seconds * 1e6, g.cuts.depth * _REPLAY_MICROS / 10)
    cost = size / tuning.NETWORK_RATE / tuning.CUT_SHARE + pause
    return g.cuts.history >= cost


def _let_go(s: Cluster, g: Graph) -> None:
    if g.failure is None:
        commands.unpin(s, g, g.cuts.insured)
    g.cuts.insured, g.cuts.fallbacks = [], []


def give_up(s: Cluster, g: Graph) -> bool:
    """Make room, if this generation is kept only as a cut, or some calls are. True if so."""
    if spare := bool(g.lending.retired or g.lending.unwanted) and g.failure is None:
        _let_go(s, g)
        if g.cuts.storing:
            g.cuts.store_at = NEVER
            _on_stored(s, g)
    return spare
