"""Handing over what draining workers hold, the most valuable first.

Notice may be short, and takers and storage work in the order that they were told. First comes what
cannot be made again, and then what would take longest to, for its size. Other workers are asked to
take each value, and ``stranding`` saves those that they have not.

A *round* looks at each graph that has such values. It goes on over several steps if they are many.
"""

from collections.abc import Iterable
from itertools import islice

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.policy.copies import replication, stranding
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import GRAPHS_PER_SLICE, VALUE_BYTES
from tidegraph.protocol.names import AT_MOST_ONCE

_Tier = tuple[int, Graph, Ints]
"""Values of one rank. The lower that is, the more they are worth."""


def begin_round(s: Cluster) -> None:
    """At each tick, and in between if those are far apart. A grace does not grow with them."""
    s.pool.has_purged = s.pool.has_evicted = False
    if _has_leavers(s):
        _queue(s, filter(lambda g: _is_pending(s, g), s.graphs.values()))
    go_on(s)


def go_on(s: Cluster) -> None:
    pool = s.pool
    if pool.exposed and not s.repairing:  # by then all that is to go has been found
        _queue(s, filter(None, map(s.graphs.get, pool.exposed)))
        pool.exposed = {}
    names = list(islice(pool.handing, GRAPHS_PER_SLICE))
    for name in names:
        del pool.handing[name]
    graphs = [g for g in map(s.graphs.get, names) if g and g.running and g.failure is None]
    for g in graphs:
        if s.silent:
            commands.rely_on_leavers(s, g, commands.irreplaceable(g))
        g.cuts.handed_at = -1 if s.accepting or s.silent else s.roster
    tiers = sorted([tier for g in graphs for tier in _by_worth(s, g)], key=lambda tier: tier[0])
    # While workers are returning to a restarted scheduler, values are only saved.
    for _, g, tasks in tiers if s.accepting and not s.is_on_hold else ():
        replication.place(s, g, tasks)
    for rank, g, tasks in tiers:
        if not stranding.save(s, g, tasks.tolist(), rank):
            g.cuts.handed_at = -1


def is_over(s: Cluster) -> bool:
    """Whether every worker is draining, and all that can be saved of their values has been."""
    is_busy = s.repairing or s.stirred or s.pool.exposed or s.pool.handing
    if is_busy or not all(map(s.leaving.__getitem__, s.workers)):
        return False
    return not any(g.copies.saving or _is_pending(s, g) for g in s.graphs.values())


def _has_leavers(s: Cluster) -> bool:
    return len(s.accepting) < len(s.workers) and any(map(s.leaving.__getitem__, s.workers))


def _is_pending(s: Cluster, g: Graph) -> bool:
    if g.cuts.handed_at == s.roster and not s.silent:
        return False
    return g.running and g.failure is None and any(map(s.leaving.__getitem__, g.loads))


def _queue(s: Cluster, graphs: Iterable[Graph]) -> None:
    kept_first = sorted(graphs, key=commands.is_kept, reverse=True)
    s.pool.handing.update((g.id, None) for g in kept_first)


def _by_worth(s: Cluster, g: Graph) -> list[_Tier]:
    tasks = (view(g.state) == DONE).nonzero()[0]
    if not len(tasks := tasks[view(s.leaving).take(view(g.holder).take(tasks)) != 0]):
        return []
    sizes = view(g.size).take(tasks) + VALUE_BYTES
    micros = view(g.cuts.lineage).take(tasks) if g.cuts.lineage else g.tally.work
    ranks = -np.log10(np.maximum(micros, 1) / sizes).astype(int)
    if g.any_flags & AT_MOST_ONCE and not s.accepting:
        ranks[:] = stranding.UNREPEATABLE
    is_precious = np.zeros(len(g.state), bool)
    is_precious[commands.irreplaceable(g)] = True
    is_precious = is_precious.take(tasks)
    ranks[is_precious] = stranding.IRREPLACEABLE
    is_copied = np.zeros(len(tasks), bool)
    for column in g.copies.backups if g.copies.backed_up else ():
        is_copied |= commands.are_sound(s, view(column).take(tasks))
    if g.copies.saved:
        ranks[is_precious & ~is_copied & (view(g.copies.saved).take(tasks) != 0)] = stranding.PACKED
    ranks[is_copied] += stranding.COPIED - stranding.IRREPLACEABLE  # these want only a second
    return [(rank, g, columns.ints(part)) for rank, part in columns.grouped(ranks, tasks)]
