"""Whole batches of tasks at a time, with numpy.

A numpy call costs about as much as a task does in a plain loop, and then next to nothing for each
further task. So the hot paths come in two forms, and the size of the batch chooses. A busy
scheduler finds more in its inbox at each step, which makes it cheaper just when that matters.
"""

import struct
from array import array
from collections.abc import Collection, Iterator

import numpy as np
import numpy.typing as npt

Ints = npt.NDArray[np.integer]
Mask = npt.NDArray[np.bool_]


def view(column: "array[int] | array[float] | bytearray") -> Ints:
    """The same memory as a numpy array. A column cannot grow while a view of it lives."""
    return np.frombuffer(column, column.typecode if isinstance(column, array) else "B")


def ints(items: Collection[int], code: str = "q") -> Ints:
    """Read-only. Packing is twice as quick as numpy's own conversion, or ``array``'s."""
    return np.frombuffer(struct.pack(f"{len(items)}{code}", *items), code)


def rows(starts: "array[int]", items: "array[int]", tasks: Ints) -> tuple[Ints, Ints]:
    """These tasks' inputs, or readers, end to end; and how many each task has."""
    offsets = view(starts)
    first = offsets.take(tasks)
    counts = offsets.take(tasks + 1) - first
    ends = counts.cumsum()
    positions = (first - ends + counts).repeat(counts)
    positions += np.arange(len(positions))
    return view(items).take(positions).astype(np.intp), counts


def distinct(tasks: Ints) -> Ints:
    tasks = np.sort(tasks)
    return tasks[_starts_run(tasks)]


def grouped(keys: Ints, items: Ints) -> Iterator[tuple[int, list[int]]]:
    """Each distinct key, with its items in their original order."""
    order = keys.argsort(kind="stable")
    keys = keys.take(order)
    listed = items.take(order).tolist()
    cuts = _starts_run(keys).nonzero()[0]
    bounds = [*cuts.tolist(), len(listed)]
    for key, start, end in zip(keys.take(cuts).tolist(), bounds, bounds[1:], strict=False):
        yield key, listed[start:end]


def _starts_run(ordered: Ints) -> Mask:
    starts = np.ones(len(ordered), bool)
    np.not_equal(ordered[1:], ordered[:-1], out=starts[1:])
    return starts


class StateColumn(bytearray):
    """Task states. The simulator's subclass counts each move, so numpy's go through here."""

    def move_all(self, tasks: Ints, moves: dict[int, int]) -> None:
        """Make the same move for all these tasks. ``moves`` is from ``Table.into``."""
        states = view(self)
        illegal = states.take(tasks).tobytes().translate(None, bytes(moves))
        assert not illegal, f"an illegal move from state {illegal[0]}"
        states[tasks] = next(iter(moves.values()))
