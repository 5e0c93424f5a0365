"""Backing up the splits of exchanges, when deaths come faster than they can be made good.

Every merge reads every split. So a death costs its worker's share of each exchange so far, and
those are remade one after another. Once that takes as long as the gap between deaths, the graph
never ends. A cut does not help, because it must fit in memory and splits need not. So well before
then, the splits that are still to be read get a backup, which spills as they do.
"""

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.policy.copies import replication
from tidegraph.core.scheduler.safety import commands


def top_up(s: Cluster, g: Graph, interval: float) -> None:
    """Order a few more, newest first. ``interval`` is the seconds to expect between deaths."""
    workers = s.pool.members
    if len(workers) < 2 or not (g.tally.losses and g.profile.bulky):
        return
    if g.tally.work / 1e6 / len(workers) / s.slots < tuning.REPAIR_SHARE * interval:
        return
    unfinished = columns.ints([task for task in g.barriers if g.needed[task] > g.copies.kept[task]])
    splits = columns.distinct(columns.rows(g.input_start, g.inputs, unfinished)[0])[::-1]
    s.budget -= len(splits) // 200
    splits = replication.held(g, splits)
    splits = splits[replication.backups(g, splits, confirmed=True) == 0]
    # Each time to other workers, so that after a death all of them share in the copying.
    stride = 1 + int(s.now / s.settings.checkpoint_seconds) % (len(workers) - 1)
    for holder, own in replication.by_holder(s, g, splits):
        ordered, sizes = replication.backups(g, own) > 0, view(g.size).take(own)
        room = tuning.BACKUP_MEMORY_SHARE * holder.memory_limit - sizes[ordered].sum()
        own, sizes = own[~ordered], sizes[~ordered]
        own = own[sizes.cumsum() - sizes < room]
        if len(own) and holder.id in s.pool.positions:  # one that is leaving is copied anyway
            target = workers[(s.pool.positions[holder.id] + stride) % len(workers)]
            commands.back_up(s, g, holder, target, own)
            s.budget -= 8 + len(own) // 8
