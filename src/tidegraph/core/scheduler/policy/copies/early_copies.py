"""Second copies of the shared values behind a persisted graph that may be read early.

An output that has been read is sealed. If a value behind it has another reader, a death could have
that value made again, and should it differ, the graph must fail. So until the graph is reported,
such values are pinned, which backs them up, and importers wait while one has no copy. There is a
limit to how many, and an exchange's splits are as large as the data. If any is left out, importers
wait for the whole graph.
"""

from typing import Final

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.results import Results
from tidegraph.core.scheduler.model.tasks import ABSENT
from tidegraph.core.scheduler.policy.copies import replication
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import CUT_MEMORY_SHARE
from tidegraph.protocol.names import AT_MOST_ONCE, BARRIER, OUTPUT, SPLIT

_MOST_VALUES: Final = 4096  # of one graph; each is looked at every tick
_MEMORY_SHARE: Final = CUT_MEMORY_SHARE / 4  # of the cluster's, for all graphs


def on_news(s: Cluster, g: Graph) -> None:
    _begin(s, g)
    if g.cuts.guarded and g.reported:
        give_up(s, g)
    reconsider(s, g)


def reconsider(s: Cluster, g: Graph) -> None:
    """With one worker nothing has a second copy, so waiting would gain nothing."""
    cuts = g.cuts
    if cuts.uncopied:
        tasks = replication.held(g, columns.ints(cuts.uncopied))
        cuts.uncopied = set(tasks[replication.backups(g, tasks, confirmed=True) == 0].tolist())
    is_exposed = (cuts.unguarded or bool(cuts.uncopied)) and not g.reported
    commands.withhold(s, g, is_exposed and len(s.workers) > 1)


def _begin(s: Cluster, g: Graph) -> None:
    """Before any is made, or one that is reported with its last reader would be gone."""
    if g.cuts.guarding or not g.running or g.failure is not None:
        return
    g.cuts.guarding = True
    if not g.copies.doubled or g.submit.separate or g.reported:
        return
    shared = (np.diff(view(g.reader_start)) > 1) & (view(g.state) != ABSENT)
    shared &= view(g.flags) & (OUTPUT | SPLIT | BARRIER | AT_MOST_ONCE) == 0
    shared[columns.ints([*g.lending.imports, *g.copies.pinned])] = False
    tasks = shared.nonzero()[0]
    if len(tasks) > _MOST_VALUES or g.barriers or g.submit.awaited:
        g.cuts.unguarded = True
        return
    s.budget -= len(g.state) // 4000 + len(tasks) // 8
    g.cuts.guarded = dict.fromkeys(tasks.tolist(), 0)
    for task in g.cuts.guarded:
        commands.pin(g, task)


def observe(s: Cluster, g: Graph, results: Results) -> None:
    if g.cuts.guarded and g.failure is None:
        _weigh(s, g, [task for task in results.tasks if task in g.cuts.guarded])


def _weigh(s: Cluster, g: Graph, tasks: list[int]) -> None:
    """These have been made. If one has no room, the others serve only what has been read."""
    if not tasks:
        return
    guarded = g.cuts.guarded
    room = 0 if g.user.share.over_cap_ticks else _MEMORY_SHARE * s.memory_limit
    room -= sum([x.cuts.guarded_bytes for x in s.awake.values() if x is not g])
    for task in tasks:
        g.cuts.guarded_bytes -= guarded.pop(task)
        if g.cuts.guarded_bytes + g.size[task] <= room:
            guarded[task] = g.size[task]
            g.cuts.uncopied.add(task)
            g.cuts.guarded_bytes += g.size[task]
            s.counters["shared values guarded"] += 1
        else:
            g.cuts.unguarded = True
            commands.unpin(s, g, [task])
    if g.cuts.unguarded and not g.lending.sealed:
        give_up(s, g)


def give_up(s: Cluster, g: Graph) -> bool:
    """False if that frees nothing."""
    guarded, g.cuts.guarded, g.cuts.guarded_bytes = g.cuts.guarded, {}, 0
    g.cuts.unguarded = True
    if g.failure is None:
        reconsider(s, g)
        commands.unpin(s, g, list(guarded))
    return any(guarded.values())
