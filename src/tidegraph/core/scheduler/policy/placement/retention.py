"""Keeping an exchange's splits after its merges have finished.

Every merge reads every split. So once those are released, the loss of one merge's result means
making all of them again, and then all of any exchange before. While they are kept, it means only
the lost worker's share of each.
"""

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.control import Status


def pass_barriers(s: Cluster, g: Graph, ready: list[int]) -> list[int]:
    """Complete the barriers among these tasks, and return the others."""
    barriers = list(filter(g.barriers.__contains__, ready))
    if not barriers:
        return ready
    for task in barriers:
        if task not in g.queues.retained:
            g.queues.retained[task] = None
            commands.keep(g, columns.ints([task]))
        commands.complete_barrier(s, g, task)
    trim(s, g)
    return [task for task in ready if task not in g.barriers]


def trim(s: Cluster, g: Graph) -> None:
    """Splits are on disk, so finished exchanges stay while they are of use and there is room."""
    over = not g.tally.outputs_left and (g.submit.persist or g.submit.keep_seconds)
    if over or 0 < g.user.memory_cap < 2 * g.tally.held_bytes or _is_a_disk_full(s):
        retained = g.queues.retained
        if gone := [task for task in retained if g.needed[task] == g.copies.kept[task]]:
            for task in gone:
                del retained[task]
            commands.let_go(s, g, columns.ints(gone))


def _is_a_disk_full(s: Cluster) -> bool:
    return len(s.accepting) < len(s.workers) and any(
        w.status == Status.FULL for w in s.workers.values()
    )
