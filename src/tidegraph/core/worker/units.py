"""Forming *units*: runs that an executor does together, and whose inner values never leave it.

A value is *inner* if all its readers are in its maker's batch. A unit reaches from such a value to
its last reader, and takes in any that overlap. It is reported whole or not at all, so nobody hears
of an inner value that is still needed. An executor that has to stop early stores what it holds,
which divides the unit. If it cannot, the unit's runs are *undone*, and go back to the scheduler.
"""

from typing import Final

from tidegraph.core.worker.state import GATHERING, Lane, Run, WorkerState
from tidegraph.protocol.names import ALONE, AT_MOST_ONCE, SIDE_EFFECTS
from tidegraph.protocol.worker_io import UNIT_SECONDS

SOLITARY: Final = ALONE | AT_MOST_ONCE
BATCH_MICROS: Final = 15_000  # handing segments over makes each batch cost more
_MOST_RUNS: Final = 512
_MOST_STORED: Final = 10  # results; an executor is lent only so many segments
_CLOSING: Final = 1.5  # of a unit's time, for the readers of what it has made


class Forming:
    """The next batch of a graph that has large values."""

    def __init__(self, w: WorkerState, lane: Lane, batch: dict[int, Run]) -> None:
        self._values, self._batch = w.values, batch
        self._allowed = max(lane.unit, BATCH_MICROS)
        self._guess = BATCH_MICROS // lane.batch_limit  # for a kind of task that is not measured
        self._micros = self._stored = 0
        self._open: dict[int, int] = {}  # values that may be inner, with their readers yet to come
        self._unmet: dict[int, int] = {}  # by reader: inputs that are neither here nor in the batch

    def has_room_for(self, seed: Run) -> bool:
        """Past a short batch, only for the sake of the readers that wait for it too."""
        is_open = self._open and seed.micros and self._stored < _MOST_STORED
        allowed = self._allowed if is_open else BATCH_MICROS
        fits = self._micros + (seed.micros or self._guess) <= allowed
        return fits and len(self._batch) < _MOST_RUNS

    def grow_from(self, seed: Run) -> None:
        """Add a ready run and, depth first, the readers that can follow it."""
        batch, unmet, pending = self._batch, self._unmet, [(seed, True)]
        while pending and len(batch) < _MOST_RUNS:
            run, is_due = pending.pop()
            micros = self._micros + (run.micros or self._guess)
            if not is_due and micros > _CLOSING * self._allowed:
                continue
            batch[run.name], self._micros = run, micros
            _count_off(self._open, run)
            readers = value.readers if (value := self._values.get(run.name)) else {}
            if 0 < run.readers == len(readers):
                self._open[run.name] = run.readers
            else:
                self._stored += 1
            # However slow an only reader is, it could start no sooner anywhere else.
            is_chain = run.readers == 1 and micros < 1e6 * UNIT_SECONDS
            for name, reader in reversed(readers.items()):
                unmet[name] = left = unmet.get(name, reader.missing) - 1
                if not left and reader.state == GATHERING and not reader.flags & SOLITARY:
                    pending.append((reader, is_chain))


def _count_off(waiting: dict[int, int], run: Run) -> list[int]:
    """Note that a run reads its inputs. Gives those of which it is the last reader."""
    ended = []
    for name in run.arguments:
        if left := waiting.pop(name, 0):
            if left == 1:
                ended.append(name)
            else:
                waiting[name] = left - 1
    return ended


def inner_values(w: WorkerState, lane: Lane, batch: dict[int, Run]) -> dict[int, int]:
    """Each with the position of its last reader.

    Neither a result nor another run may wait for a run that could be long. So that joins a unit
    only as the next link of a chain. A side effect ends its unit, and so is never undone.
    """
    if lane.directories and len(w.runs) <= sum([len(slot.batch) for slot in w.slots]):
        return {}  # only a merge's report brings the next, in time to fetch its bundles meanwhile
    inner: dict[int, int] = {}
    waiting: dict[int, int] = {}
    brief, is_chain, previous = max(lane.unit, BATCH_MICROS), True, 0
    for position, (name, run) in enumerate(batch.items()):
        is_link = len(waiting) == 1 == waiting.get(previous) and previous in run.arguments
        is_chain = not waiting or (is_chain and is_link)
        if not (is_chain or 0 < run.micros <= brief):
            waiting, is_chain = {}, True
        for value in _count_off(waiting, run):
            inner[value] = position
        if run.flags & SIDE_EFFECTS:
            waiting = {}
        elif run.readers:
            waiting[name] = run.readers
        previous = name
    return inner
