"""Marking tasks done, and counting down their inputs and readers: in a loop, or with numpy.

The two functions do the same to the columns.
"""

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.results import Results
from tidegraph.core.scheduler.model.tasks import AHEAD, WAITING
from tidegraph.core.scheduler.safety import copies
from tidegraph.core.scheduler.safety.moves import TO_ASSIGNED, TO_DONE, TO_READY
from tidegraph.core.scheduler.tuning import HOT_READERS
from tidegraph.protocol.names import BARRIER


class Counted:
    """What is left to do about a batch, once the columns are up to date."""

    def __init__(self) -> None:
        self.unusual: list[tuple[int, int]] = []  # (task, its previous fingerprint)
        self.unneeded: list[int] = []
        self.caught_up: list[int] = []  # a worker, for each of its tasks that is no longer ahead


def _count_for_earlier_readers(g: Graph, task: int) -> None:
    """It has run again. Those that were assigned before that wait for other inputs, not for it."""
    for reader in g.readers_of(task):
        if g.state[reader] == AHEAD and g.assignment[reader] < g.assignment[task]:
            g.missing[reader] += 1


def by_loop(s: Cluster, g: Graph, results: Results) -> Counted:
    state, flags, size, fingerprint, holder = g.state, g.flags, g.size, g.fingerprint, g.holder
    inputs, input_start, needed = g.inputs, g.input_start, g.needed
    readers, reader_start, missing = g.readers, g.reader_start, g.missing
    counted = Counted()
    for task, task_size, new_fingerprint in zip(
        results.tasks, results.sizes, results.fingerprints, strict=True
    ):
        if state[task] == AHEAD:
            counted.caught_up.append(holder[task])
        state[task] = TO_DONE[state[task]]
        size[task] = task_size
        if flags[task] or fingerprint[task] or not task_size:
            counted.unusual.append((task, fingerprint[task]))
            if fingerprint[task]:
                _count_for_earlier_readers(g, task)
        fingerprint[task] = new_fingerprint | 1

        for x in inputs[input_start[task] : input_start[task + 1]]:
            needed[x] = left = needed[x] - 1
            if not left:
                counted.unneeded.append(x)

        start, end = reader_start[task], reader_start[task + 1]
        if end - start >= HOT_READERS and task_size:
            copies.mark_hot(s, g, task)
        for reader in readers[start:end]:
            missing[reader] = left = missing[reader] - 1
            if not left:
                if state[reader] == WAITING:
                    state[reader] = TO_READY[WAITING]
                    g.fresh.append(reader)
                elif state[reader] == AHEAD:
                    state[reader] = TO_ASSIGNED[AHEAD]
                    counted.caught_up.append(holder[reader])
    return counted


def by_numpy(s: Cluster, g: Graph, results: Results) -> Counted:
    state, fingerprint, holder = view(g.state), view(g.fingerprint), view(g.holder)
    tasks, sizes = results.index, columns.ints(results.sizes)
    counted = Counted()
    counted.caught_up = holder.take(tasks[state.take(tasks) == AHEAD]).tolist()
    g.state.move_all(tasks, TO_DONE)
    view(g.size)[tasks] = sizes
    old = fingerprint.take(tasks)
    unusual = (old | view(g.flags).take(tasks) | (sizes == 0)).nonzero()[0]
    counted.unusual = list(zip(tasks[unusual].tolist(), old[unusual].tolist(), strict=True))
    for task, previous in counted.unusual:
        if previous:
            _count_for_earlier_readers(g, task)
    fingerprint[tasks] = columns.ints(results.fingerprints, "Q") | 1

    inputs, _ = results.inputs(g)
    needed = view(g.needed)
    np.subtract.at(needed, inputs, np.int32(1))
    unneeded = inputs[needed.take(inputs) == 0]
    unneeded = unneeded[(holder.take(unneeded) | view(g.flags).take(unneeded) & BARRIER) != 0]
    counted.unneeded = columns.distinct(unneeded).tolist()

    readers, counts = columns.rows(g.reader_start, g.readers, tasks)
    for task in tasks[(counts >= HOT_READERS) & (sizes != 0)].tolist():
        copies.mark_hot(s, g, task)
    missing = view(g.missing)
    np.subtract.at(missing, readers, np.int32(1))
    woken = columns.distinct(readers[missing.take(readers) <= 0])
    states = state.take(woken)
    ahead, ready = woken[states == AHEAD], woken[states == WAITING]
    g.state.move_all(ahead, TO_ASSIGNED)
    counted.caught_up += holder.take(ahead).tolist()
    g.state.move_all(ready, TO_READY)
    g.fresh += ready.tolist()
    return counted
