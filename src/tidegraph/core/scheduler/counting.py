"""Marking tasks done, and counting down their inputs and readers: in a loop, or with numpy.

The two functions do the same to the columns. They differ only in which of its inputs' workers a
ready task is offered to first.
"""

from collections import defaultdict

import numpy as np

from tidegraph.core.scheduler import bulk, replicas
from tidegraph.core.scheduler.bulk import view
from tidegraph.core.scheduler.graph import AHEAD, ASSIGNED, DONE, READY, WAITING, Graph
from tidegraph.core.scheduler.replicas import HOT_READERS
from tidegraph.core.scheduler.results import Results
from tidegraph.core.scheduler.state import SchedulerState


class Counted:
    """What is left to do about a batch, once the columns are up to date."""

    def __init__(self) -> None:
        self.unusual: list[tuple[int, int]] = []  # (task, its previous fingerprint)
        self.unneeded: list[int] = []
        self.ready: dict[int, list[int]] = defaultdict(list)  # by the worker that made them so
        self.caught_up: list[int] = []  # a worker, for each of its tasks that is no longer ahead


def by_loop(s: SchedulerState, g: Graph, results: Results) -> Counted:
    state, flags, size, fingerprint, holder = g.state, g.flags, g.size, g.fingerprint, g.holder
    inputs, input_start, needed = g.inputs, g.input_start, g.needed
    readers, reader_start, missing = g.readers, g.reader_start, g.missing
    counted = Counted()
    for task, task_size, new_fingerprint in zip(
        results.tasks, results.sizes, results.fingerprints, strict=True
    ):
        if state[task] == AHEAD:
            counted.caught_up.append(holder[task])
        state[task] = DONE
        size[task] = task_size
        if flags[task] or fingerprint[task] or not task_size:
            counted.unusual.append((task, fingerprint[task]))
        fingerprint[task] = new_fingerprint | 1

        for x in inputs[input_start[task] : input_start[task + 1]]:
            needed[x] = left = needed[x] - 1
            if not left:
                counted.unneeded.append(x)

        start, end = reader_start[task], reader_start[task + 1]
        if end - start >= HOT_READERS and task_size:
            replicas.mark_hot(s, g, task)
        for reader in readers[start:end]:
            missing[reader] = left = missing[reader] - 1
            if not left:
                if state[reader] == WAITING:
                    state[reader] = READY
                    counted.ready[holder[task]].append(reader)
                elif state[reader] == AHEAD:
                    state[reader] = ASSIGNED
                    counted.caught_up.append(holder[reader])
    return counted


def by_numpy(s: SchedulerState, g: Graph, results: Results) -> Counted:
    state, fingerprint, holder = view(g.state), view(g.fingerprint), view(g.holder)
    tasks, sizes = bulk.ints(results.tasks), bulk.ints(results.sizes)
    workers = holder.take(tasks)
    counted = Counted()
    counted.caught_up = workers[state.take(tasks) == AHEAD].tolist()
    g.state.move_all(tasks, DONE)
    view(g.size)[tasks] = sizes
    old = fingerprint.take(tasks)
    unusual = (old | view(g.flags).take(tasks) | (sizes == 0)).nonzero()[0]
    counted.unusual = list(zip(tasks[unusual].tolist(), old[unusual].tolist(), strict=True))
    fingerprint[tasks] = bulk.ints(results.fingerprints, "Q") | 1

    inputs, _ = bulk.rows(g.input_start, g.inputs, tasks)
    needed = view(g.needed)
    np.subtract.at(needed, inputs, np.int32(1))
    unneeded = inputs[(needed.take(inputs) == 0) & (holder.take(inputs) != 0)]
    counted.unneeded = bulk.distinct(unneeded).tolist()

    readers, counts = bulk.rows(g.reader_start, g.readers, tasks)
    for task in tasks[(counts >= HOT_READERS) & (sizes != 0)].tolist():
        replicas.mark_hot(s, g, task)
    missing = view(g.missing)
    np.subtract.at(missing, readers, np.int32(1))
    woken = (missing.take(readers) <= 0).nonzero()[0]
    if g.damaged:
        # A value that is remade has readers that ran long ago. A review would revive the lost ones.
        states = state.take(readers.take(woken))
        woken = woken[(states == WAITING) | (states == AHEAD)]
    if len(woken) > 4 * s.settings.slice_size:
        # Too many for one step: wake them through the sliced reviews, lowest first.
        g.reviews.frombytes(readers.take(woken)[::-1].astype("i4").tobytes())
        s.repairing[g.id] = g
        return counted

    readers, places = np.unique(readers.take(woken), return_index=True)
    states = state.take(readers)
    ahead, waiting = readers[states == AHEAD], states == WAITING
    g.state.move_all(ahead, ASSIGNED)
    counted.caught_up += holder.take(ahead).tolist()
    g.state.move_all(readers[waiting], READY)
    makers = workers.repeat(counts).take(woken.take(places[waiting]))
    counted.ready = dict(bulk.grouped(makers, readers[waiting]))
    return counted
