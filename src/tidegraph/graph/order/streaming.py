"""Improve a post-order, so that values with several readers are released soon after they are made.

A post-order computes ``u.mean()`` in full before it starts ``(u * v).mean()``, and so holds all of
``u``. Here a reader moves up to its last input instead, unless that would start new work rather
than finish old work. Everything is in terms of post-order numbers.

A *hub* is one of a handful of values with very many readers: an open file, say, or a table of
weights. Holding it is cheap and running all its readers is not, so it draws nothing forward,
except work that was already begun and stopped for lack of it, such as one month's anomalies.
So is a *trifle*, such as an index that a few chunks share: releasing it is not worth loading them.
"""

from collections import deque
from collections.abc import Callable
from operator import itemgetter
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.edges import Edges, Indexes, as_array
from tidegraph.graph.order import repeating

_FEW_READERS: Final = 8
_HANDFUL: Final = 16  # of values, which any cluster can hold
_DETOUR: Final = 24  # the most tasks to start early so that a reader can finish
_TRIFLE: Final = 256  # times smaller than the chunks that are loaded
_PLAIN_PEAK_SHARE: Final = 16
_LONG_WALK: Final = 1 << 15  # tasks
_CLEARLY: Final = 1.03
_LOW_HALF: Final = 0xFFFFFFFF  # two numbers in one word sort far faster than two columns
_HUB, _SCARCE, _EAGER = 1, 2, 4  # a task's traits

Mask = NDArray[np.bool_]


def reorder(edges: Edges, sizes: Indexes | None, *, thorough: bool) -> Indexes | None:
    """The tasks in a better order, or ``None`` to leave them.

    The full walk costs more than all the rest of compiling a plain graph. So unless ``thorough``,
    it is made only if the post-order would hold a good share of all the values at once.
    """
    fan_out = edges.fan_out()
    if fan_out.max() <= 1:
        return None
    hubs = shared = _hubs(fan_out)
    if sizes is not None:
        hubs = shared | _trifles(edges, sizes)
    tolerable = _HANDFUL if thorough else max(_HANDFUL, len(edges) // _PLAIN_PEAK_SHARE)
    if peak_held(edges) <= tolerable:
        return _follow_sole_inputs(edges, hubs)
    traits, is_long = _traits(edges, fan_out, hubs), len(edges) > _LONG_WALK
    order = repeating.reorder(edges, traits, shared, _walk) if thorough and is_long else None
    if order is not None:
        return order
    walk = _Walk(edges, traits)
    if is_long and not thorough:
        simple = _follow_sole_inputs(edges, hubs)
        if _outdoes(walk, _held(edges, simple), edges, fan_out):
            return simple
    return walk.run(len(edges))


def _walk(edges: Edges, traits: Indexes) -> tuple[Indexes, Indexes]:
    order = (walk := _Walk(edges, traits)).run(len(edges))
    return order, order[walk.seeds].repeat(np.diff(walk.seeds, append=len(order)))


def peak_held(edges: Edges) -> int:
    """The most values that a serial run in this order would hold for later readers."""
    return int(_held(edges).max())


def _held(edges: Edges, order: Indexes | None = None) -> Indexes:
    """How many values are held after each step."""
    steps = np.arange(len(edges), dtype=np.int32)
    if order is not None:
        steps[order] = steps.copy()
    last_use = steps.copy()
    np.maximum.at(last_use, edges.inputs, steps[edges.readers()])
    return (1 - np.bincount(last_use, minlength=len(edges))).cumsum()


def _outdoes(walk: "_Walk", held: Indexes, edges: Edges, fan_out: Indexes) -> bool:
    """Whether an order that holds this much is clearly ahead of the walk, halfway to its peak.

    If so, the rest of the walk could not even halve that peak, and is unlikely to lower it.
    """
    taken = walk.run(int((2 * held >= held.max()).argmax()) + 1)
    reads = np.bincount(edges.of_each(taken).inputs, minlength=len(edges))
    walk_holds = int((reads[taken] < fan_out[taken]).sum())
    return bool(walk_holds > _CLEARLY * max(held[len(taken) - 1], held.max() / 2))


def _hubs(fan_out: Indexes) -> Mask:
    popular = fan_out > _FEW_READERS
    sizes = np.sort(fan_out[popular])
    if len(sizes) < _HANDFUL:
        return popular
    hubs: Mask = fan_out > 2 * sizes[-_HANDFUL]
    return hubs


def _trifles(edges: Edges, sizes: Indexes) -> Mask:
    roots = edges.counts == 0
    trifles: Mask = roots & (sizes > 0) & (sizes * _TRIFLE < sizes[roots].max())
    return trifles


def _follow_sole_inputs(edges: Edges, hubs: Mask) -> Indexes | None:
    """Move each task that has one input up to it: a shuffle's splits, for instance."""
    followers = (edges.counts == 1).nonzero()[0]
    leaders = edges.inputs[edges.bounds[followers]]
    moving = ~hubs[leaders]
    followers = followers[moving]
    if not len(followers):
        return None
    head = np.arange(len(edges))
    head[followers] = leaders[moving]
    while len(followers):  # each round halves every chain
        further = head[head[followers]]
        moved = further != head[followers]
        head[followers] = further
        followers = followers[moved]
    places = head << 32 | np.arange(len(edges))
    places.sort()
    return places & _LOW_HALF


def _merges_that_would_wait(edges: Edges, fan_out: Indexes) -> list[int]:
    """Tasks that put a shuffle's pieces together for one side of a join.

    Running one before the other side is ready frees no bytes, and would send them to disk twice.
    """
    counts, readers, inputs = edges.counts, edges.readers(), edges.inputs
    if counts.max() <= _FEW_READERS:
        return []
    pieces = np.zeros(len(edges), bool)
    pieces[readers[(counts[readers] == 1) & (fan_out[inputs] > _FEW_READERS)]] = True
    whole = np.bincount(readers[pieces[inputs]], minlength=len(edges)) == counts
    merges = (whole & (counts > _FEW_READERS)).nonzero()[0].tolist()
    if not merges:
        return []
    reader = np.zeros(len(edges), np.int64)
    reader[inputs] = readers
    waiting = []
    for merge in merges:
        task = merge
        while fan_out[task] == 1 and counts[reader[task]] == 1:
            task = reader[task]
        if fan_out[task] == 1 and counts[reader[task]] == 2:
            waiting.append(merge)
    return waiting


def _traits(edges: Edges, fan_out: Indexes, hubs: Mask) -> Indexes:
    count, readers, inputs = len(edges), edges.readers(), edges.inputs
    # A reader is eager if it helps to release something: it is one of the few readers of an
    # input, or a piece of its only input. The products of an outer product are neither.
    ordinary = edges.counts - np.bincount(readers[hubs[inputs]], minlength=count)
    scarce = (fan_out <= _FEW_READERS) & ~hubs
    eager = ordinary == 1
    eager[readers[scarce[inputs]]] = True
    eager[_merges_that_would_wait(edges, fan_out)] = False
    return np.asarray(hubs * np.int8(_HUB) | scarce * np.int8(_SCARCE) | eager * np.int8(_EAGER))


class _Walk:
    """Take tasks in post-order, but after each one finish whatever it has brought within reach."""

    def __init__(self, edges: Edges, traits: Indexes) -> None:
        count, readers, inputs = len(edges), edges.readers(), edges.inputs
        hubs, scarce, eager = (traits & trait > 0 for trait in (_HUB, _SCARCE, _EAGER))
        may_be_far = hubs & (edges.counts > 0)
        awaited = np.full(count, -1)
        awaited[readers[may_be_far[inputs]]] = inputs[may_be_far[inputs]]
        kept = eager[readers]
        readers, inputs = readers[kept], inputs[kept]
        # The last reader listed runs first. Among a few, that is the side branch, which releases
        # the value. Among many, it is the deepest, which must not wait for all the others.
        pairs = inputs << 32 | np.where(scarce[inputs], readers, _LOW_HALF - readers)
        pairs.sort()
        listed = pairs & _LOW_HALF
        listed = np.minimum(listed, _LOW_HALF - listed)
        woken = Edges.from_counts(np.bincount(inputs, minlength=count), listed)

        self._bounds, self._inputs = as_array(edges.bounds), as_array(edges.inputs)
        self._woken_bounds, self._woken = as_array(woken.bounds), as_array(woken.inputs)
        self._scarce = scarce.tobytes()
        self._hubs, self._may_be_far = hubs.tobytes(), may_be_far.tobytes()
        self._awaited = as_array(awaited)  # one such input of each task, or -1
        self._stalled: dict[int, list[int]] = {}  # by the hub that they wait for
        self._far: dict[int, Callable[[bytearray], Any]] = {}  # gets what each hub still lacked
        self._missing = as_array(edges.counts)
        self._untried = bytearray((eager & (edges.counts <= _DETOUR)).tobytes())
        self._done = bytearray(count)
        self._near: deque[int] = deque()
        self._order: list[int] = []
        self.seeds: list[int] = []  # the places in that at which it went back to the post-order

    def run(self, at_least: int) -> Indexes:
        """Carry on until this many tasks are numbered, and give all that are."""
        done, near, order = self._done, self._near, self._order
        missing, awaited = self._missing, self._awaited
        task, far = 0, -1  # a hub that has been found far since a task was last numbered
        while len(order) < at_least:
            if not near:
                self.seeds.append(len(order))
                self._take(task := done.index(False, task))
                far = -1
            elif not done[reader := near.popleft()]:
                hub = awaited[reader] if missing[reader] == 1 else -1
                if hub >= 0 and (hub == far or (not done[hub] and self._is_far(hub))):
                    far = hub  # which is all that it lacks, and will wake it
                    continue
                for step in self._detour(reader):
                    if not done[step]:
                        self._take(step)
                far = -1
        return np.fromiter(order, np.int64, len(order))

    def _take(self, task: int) -> None:
        """Number a task whose inputs are numbered, then each eager reader that this completes."""
        missing, untried, bounds = self._missing, self._untried, self._woken_bounds
        done, number, stalled, woken = self._done, self._order.append, self._stalled, self._woken
        ready = [task]
        while ready:
            task = ready.pop()
            done[task] = True
            number(task)
            if task in stalled:
                self._near.extend(stalled.pop(task))
            for reader in woken[bounds[task] : bounds[task + 1]]:
                left = missing[reader] = missing[reader] - 1
                if not left:
                    ready.append(reader)
                elif untried[reader] and self._scarce[task]:
                    untried[reader] = False
                    self._near.append(reader)

    def _detour(self, reader: int) -> list[int]:
        """What it would take to finish a reader now, inputs first; nothing if that is too much."""
        steps, is_near = self._lacking(reader, self._is_far)
        if is_near:
            return sorted(steps)
        for hub in filter(self._hubs.__getitem__, steps[1:]):
            self._stalled.setdefault(hub, []).append(reader)
            break
        return []

    def _lacking(self, reader: int, is_far: Callable[[int], bool]) -> tuple[list[int], bool]:
        """A task and its unnumbered ancestors, and whether they are few enough to be all there."""
        done, bounds, hubs = self._done, self._bounds, self._may_be_far
        steps = [reader]
        for task in steps:
            start, end = bounds[task], bounds[task + 1]
            if end - start > _DETOUR or len(steps) > _DETOUR:
                return steps, False
            for source in self._inputs[start:end]:
                if not done[source] and source not in steps:
                    steps.append(source)
                    if hubs[source] and is_far(source):
                        return steps, False
        return steps, True

    def _is_far(self, hub: int) -> bool:
        """Each of its readers asks. The answer stands until a task that showed it is numbered."""
        if hub in self._far and not any(self._far[hub](self._done)):
            return True
        steps, is_near = self._lacking(hub, lambda _: False)
        if not is_near:
            self._far[hub] = itemgetter(hub, *steps)
        return not is_near
