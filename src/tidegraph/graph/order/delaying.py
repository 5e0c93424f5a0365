"""Put off a task that enlarges its data, if its readers must wait for something else anyway.

An upsampled field may have to wait for a global mean, and then its input is cheaper to hold. A
later number would not delay it, since the scheduler starts whatever is ready before it loads more.
So the task is also given a *gate*: one more input, which its readers need and it does not look at.
"""

from typing import Final, NamedTuple

import numpy as np

from tidegraph.graph.edges import Edges, Indexes

_GROWTH: Final = 1.5
_FAR: Final = 32  # tasks, between one and its gate
_WORTHWHILE: Final = 0.75  # of the peak. Sizes are estimates, so a small gain may be none
_ROUNDS: Final = 8  # the longest run of such tasks that is followed


class Delayed(NamedTuple):
    order: Indexes
    edges: Edges  # in the old numbers, with each gate as its task's last input
    gated: Indexes


def delay(edges: Edges, sizes: Indexes) -> Delayed | None:
    """``None`` if little would be gained. A size of 0 is not known."""
    gates = _gates(edges, sizes)
    if not len(gated := gates.nonzero()[0]):
        return None
    numbers = np.arange(len(edges))
    waits = gates[edges.inputs] > 0
    inputs, readers, places = edges.inputs[waits], edges.readers()[waits], numbers.copy()
    places[gated] = len(edges)
    while (places[readers] < places[inputs]).any():  # until each is just before its first reader
        np.minimum.at(places, inputs, places[readers])
    if peak_bytes(edges, sizes, places) > _WORTHWHILE * peak_bytes(edges, sizes, numbers):
        return None
    inputs = np.insert(edges.inputs, edges.bounds[gated + 1], gates[gated])
    with_gates = Edges.from_counts(edges.counts + (gates > 0), inputs)
    return Delayed(places.argsort(kind="stable"), with_gates, gated)


def peak_bytes(edges: Edges, sizes: Indexes, places: Indexes) -> float:
    """The most that a serial run would hold for later readers, with its tasks at these places."""
    last = places.copy()
    np.maximum.at(last, edges.inputs, places[edges.readers()])
    made, freed = (np.bincount(at, sizes, len(edges)) for at in (places, last))
    return float((made - freed).cumsum().max())


def _gates(edges: Edges, sizes: Indexes) -> Indexes:
    """Each task's gate, or 0. It is numbered before every reader, and is not itself delayed."""
    gates = np.zeros(len(edges), np.int64)
    if not len(late := _enlarging(edges, sizes)):
        return gates
    is_late = np.zeros(len(edges), bool)
    is_late[late] = True
    waits = is_late[edges.inputs]
    inputs, readers = edges.inputs[waits], edges.readers()[waits]
    usable = ~waits & (sizes > 0)[edges.inputs]
    awaited = gates.copy()  # the last of each task's other inputs
    np.maximum.at(awaited, edges.readers()[usable], edges.inputs[usable])
    for _ in range(_ROUNDS):
        before, offered = gates[late], np.maximum(awaited[readers], gates[readers])
        offered[(offered < inputs + _FAR) | (sizes[offered] > sizes[inputs])] = 0
        gates[inputs] = len(edges)
        np.minimum.at(gates, inputs, offered)
        if (gates[late] == before).all():
            break
    return gates


def _enlarging(edges: Edges, sizes: Indexes) -> Indexes:
    """An input that is held for several delayed readers is charged to them in equal parts."""
    is_known = (sizes > 0) & (edges.counts > 0)
    is_known[edges.readers()[sizes[edges.inputs] == 0]] = False
    late = is_known.nonzero()[0]
    for _ in range(_ROUNDS):
        read = edges.of_each(late)
        parts = sizes[read.inputs] / np.bincount(read.inputs)[read.inputs]
        grows = sizes[late] > _GROWTH * np.bincount(read.readers(), parts, len(late))
        if grows.all():
            break
        late = late[grows]
    return late
