"""Where an exchange's merges go, and how many a worker has at a time.

A merge takes little of a slot but much of a link, so a window of them would clog the link and
leave the slots idle. They are limited by their bytes, and other graphs' windows leave them out.
``Pool.merging`` has the graphs whose latest ready tasks were merges, each with its limit.
"""

from bisect import bisect_left, bisect_right
from itertools import accumulate

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.protocol.control import Directory
from tidegraph.protocol.names import NO_WORKER


def allowed(s: Cluster, w: Worker, g: Graph, task: int) -> int:
    """How many more ready tasks it may have, if this is the first of them."""
    barriers = g.barriers_read_by(task)
    directory = g.barriers[barriers[0]].directory if barriers else None
    if directory is None or not g.profile.bulky:
        s.pool.merging.pop(g.id, None)
        return len(g.state)
    ample = max(tuning.MERGE_BYTES, tuning.MERGE_BYTES_PER_SPLIT * _splits(g, barriers[0]))
    ample = max(ample, tuning.MERGE_BYTES_PER_HOLDER * len(directory.holders))
    # The first workers to ask would otherwise have them all, and the others' links would idle.
    half_part = sum(directory.sizes) // (2 * len(directory.holders))
    ample = min(ample, max(tuning.MERGE_BYTES, half_part))
    s.pool.merging[g.id] = ample * directory.merges // max(1, sum(directory.sizes))
    return 0 if has_enough(s, w, g) else _most(s, w, g) - _queued(w, g)


def fewest(g: Graph, task: int) -> int:
    """How many ready tasks are to go to one worker together, if this is the first of them.

    Each group of merges reads every split once. So a group has enough for long reads, or else for
    the reads to cost the holders no more than its own work takes.
    """
    barriers = g.barriers_read_by(task) if g.barriers else []
    if not barriers or (directory := g.barriers[barriers[0]].directory) is None:
        return 1
    by_length = tuning.SHARED_READ_BYTES * _splits(g, barriers[0]) * directory.merges
    by_length //= max(1, sum(directory.sizes))
    work = max(g.profile.per_seed, g.profile.estimates[g.group[task]], tuning.TASK_MICROS)
    return max(1, min(by_length, read_micros(g, task) // work))


def read_micros(g: Graph, task: int) -> int:
    """What a group of merges costs the holders, besides its bytes. Nothing for other tasks."""
    barriers = g.barriers_read_by(task) if g.barriers else []
    return tuning.READ_MICROS * sum([_splits(g, barrier) for barrier in barriers])


def _splits(g: Graph, barrier: int) -> int:
    return g.input_start[barrier + 1] - g.input_start[barrier]


def has_enough(s: Cluster, w: Worker, g: Graph) -> bool:
    """It is given more once half are done, so that they can share their reads."""
    return g.id in s.pool.merging and 2 * _queued(w, g) > _most(s, w, g)


def _most(s: Cluster, w: Worker, g: Graph) -> int:
    return max(2 * w.slots, s.pool.merging[g.id])


def _queued(w: Worker, g: Graph) -> int:
    return load.runs - load.ahead if (load := g.loads.get(w.id)) else 0


def _narrow(s: Cluster, g: Graph, task: int) -> tuple[Directory, list[int]] | None:
    """The exchange that it is a merge of, if most splits are on half of the workers at most.

    Their links then set the pace, and any more workers that took merges would only queue on them.
    Also gives the running total of its holders' bytes.
    """
    for barrier in g.barriers_read_by(task) if g.profile.bulky else ():
        if directory := g.barriers[barrier].directory:
            known = g.queues.spreads.get(barrier)
            if known is None or known[0] is not directory:
                totals = list(accumulate(directory.sizes))
                holders = totals[-1] ** 2 / max(1, sum([x * x for x in directory.sizes]))
                known = g.queues.spreads[barrier] = directory, totals, holders
            if 0 < 2 * known[2] <= len(s.accepting):
                return known[:2]
    return None


def home(s: Cluster, g: Graph, task: int) -> int:
    """A narrow exchange's holders each merge as large a part of it as they hold."""
    if not (narrow := _narrow(s, g, task)):
        return NO_WORKER
    directory, totals = narrow
    start, end = g.reader_start[directory.barrier : directory.barrier + 2]
    place = bisect_left(g.readers, task, start, end) - start
    return directory.holders[bisect_right(totals, (place + 0.5) * totals[-1] / (end - start))]


def bytes_at(s: Cluster, g: Graph, task: int, worker: int) -> int:
    """Of a narrow exchange's merge."""
    if (narrow := _narrow(s, g, task)) and worker in (directory := narrow[0]).holders:
        return directory.sizes[directory.holders.index(worker)] // directory.merges
    return 0
