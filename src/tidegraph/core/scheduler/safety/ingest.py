"""Receiving a graph's structure, checking it, and deriving each task's readers.

Nothing a client sends is trusted. Requiring every input to be numbered below its reader rules
out cycles without a search. All work is done a slice at a time.
"""

from array import array
from typing import Final

import numpy as np

from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import ROOT
from tidegraph.core.scheduler.safety.moves import TO_DONE, TO_UNCHECKED
from tidegraph.protocol.jobs import Structure
from tidegraph.protocol.names import CHUNK_ITEMS, CLIENT_FLAGS, INLINE, OUTPUT

_ITEMS_PER_UNIT: Final = 32  # numpy gets through this many for the price of one task in a loop


class MalformedError(Exception):
    """A client sent something that no correct client would."""


def require(condition: object, complaint: str) -> None:
    if not condition:
        raise MalformedError(complaint)


def append_structure(g: Graph, chunk: Structure) -> bool:
    """Extend the columns. Returns whether the structure has all arrived."""
    count = len(chunk.flags)
    require(len(chunk.input_counts) == 4 * count == 2 * len(chunk.groups), "ragged columns")
    require(len(chunk.places) in (0, 2 * count), "ragged places")
    require(len(chunk.inputs) % 4 == 0, "a partial edge")
    require(max(count, len(chunk.inputs) // 4) <= CHUNK_ITEMS, "an oversized chunk")
    require(len(g.flags) + count <= g.submit.tasks, "more tasks than announced")
    require(len(g.inputs) + len(chunk.inputs) // 4 <= g.submit.edges, "more edges than announced")
    if count:
        _append_tasks(g, chunk, count)
    g.inputs.frombytes(chunk.inputs)
    g.readers.frombytes(bytes(len(chunk.inputs)))
    whole = len(g.flags) == g.submit.tasks and len(g.inputs) == g.submit.edges
    require(not whole or g.input_start[-1] == g.submit.edges, "edges that belong to no task")
    return whole


def _append_tasks(g: Graph, chunk: Structure, count: int) -> None:
    counts = np.frombuffer(chunk.input_counts, "<i4")
    flags = np.frombuffer(chunk.flags, "u1")
    ends = counts.cumsum(dtype="i8") + g.input_start[-1]
    require(counts.min() >= 0 and ends[-1] <= g.submit.edges, "impossible input counts")
    require(flags.max() <= CLIENT_FLAGS, "unknown flags")
    require(np.frombuffer(chunk.groups, "<u2").max() < g.submit.groups, "an unknown group")

    first = len(g.flags)
    is_root = counts == 0
    g.roots.frombytes((is_root.nonzero()[0] + first).astype("i4").tobytes())
    g.outputs.frombytes(((flags & OUTPUT).nonzero()[0] + first).astype("i4").tobytes())
    g.input_start.frombytes(ends.astype("i4").tobytes())
    g.group.frombytes(chunk.groups)
    g.place.frombytes(chunk.places or bytes(2 * count))
    g.flags += chunk.flags
    g.any_flags |= int(np.bitwise_or.reduce(flags))
    g.copies.kept += bytes(count)
    g.state += (is_root.view("u1") * ROOT).tobytes()
    g.missing.frombytes(chunk.input_counts)
    zeros = memoryview(bytes(8 * count))
    for column in (g.reader_start, g.needed, g.holder, g.charged, *g.copies.backups):
        column.frombytes(zeros[: 4 * count])
    for column in (g.assignment, g.size, g.fingerprint):
        column.frombytes(zeros)


def build(g: Graph, budget: int, wide: int) -> tuple[bool, int]:
    """Carry on deriving the readers. Returns whether that is finished, and the budget spent."""
    edges, tasks = g.submit.edges, g.submit.tasks
    spent = begins = 0
    for work, total in (
        (_count_readers, edges),
        (_index_readers, tasks),
        (_scatter_readers, edges),
    ):
        while g.built < begins + total:
            if spent >= budget:
                return False, spent
            start = g.built - begins
            stop = min(total, start + budget * _ITEMS_PER_UNIT)
            work(g, start, stop)
            if work is _index_readers:
                _note_wide_tasks(g, start, stop, wide)
            spent += (stop - start) // _ITEMS_PER_UNIT
            g.built = begins + stop
        begins += total
    return True, spent


def _edge_readers(g: Graph, start: int, stop: int) -> "np.ndarray":
    """The task that each of these edges is an input of."""
    offsets = view(g.input_start)
    # A needle of another type would have numpy convert the whole haystack.
    first, last = offsets.searchsorted(np.array([start, stop - 1], "i4"), "right") - 1
    bounds = np.minimum(np.maximum(offsets[first : last + 2], start), stop)
    return np.arange(first, last + 1, dtype="i4").repeat(bounds[1:] - bounds[:-1])


def _count_readers(g: Graph, start: int, stop: int) -> None:
    inputs = view(g.inputs)[start:stop]
    in_order = inputs.min() >= 0 and (inputs < _edge_readers(g, start, stop)).all()
    require(in_order, "an input that is not numbered below its reader")
    np.add.at(view(g.needed), inputs, np.int32(1))


def _index_readers(g: Graph, start: int, stop: int) -> None:
    needed, flags = view(g.needed)[start:stop], view(g.flags)[start:stop]
    offsets = view(g.reader_start)
    # Each task's entry is set to where its readers begin, one place to the right of its final
    # position. Scattering advances it to where they end, which is the next task's beginning.
    base = int(offsets[0])
    ends = needed.cumsum() + base
    offsets[start + 1 : stop + 1] = ends - needed
    offsets[0] = 0 if stop == g.submit.tasks else ends[-1]

    unread = needed == 0
    needed += flags & OUTPUT
    require(needed.all(), "a task that nothing needs")
    if g.submit.separate or not g.submit.persist:
        flags[unread] |= INLINE


def _note_wide_tasks(g: Graph, start: int, stop: int, wide: int) -> None:
    edges = np.maximum(view(g.needed)[start:stop], view(g.missing)[start:stop])
    g.wide.update(((edges >= wide).nonzero()[0] + start).tolist())


def _scatter_readers(g: Graph, start: int, stop: int) -> None:
    # Sorting (input, reader) pairs packed in one integer is several times faster than argsort.
    readers = _edge_readers(g, start, stop)
    pairs = view(g.inputs)[start:stop].astype("i8") << 32 | readers
    pairs.sort()
    require((pairs[1:] != pairs[:-1]).all(), "an input listed twice")
    first, end = g.input_start[readers[0] : readers[0] + 2]
    if first < start and end <= stop:  # this task's inputs began in an earlier slice
        whole = np.sort(view(g.inputs)[first:end])
        require((whole[1:] != whole[:-1]).all(), "an input listed twice")
    inputs = pairs >> 32
    position = np.arange(stop - start)
    run_start = position.copy()
    run_start[1:][inputs[1:] == inputs[:-1]] = 0
    rank = position - np.maximum.accumulate(run_start)
    cursors = view(g.reader_start)[1:]
    view(g.readers)[cursors[inputs] + rank] = pairs.astype("i4")
    np.add.at(cursors, inputs, np.int32(1))


def link_needs(g: Graph) -> None:
    require(len(g.submit.needy) % 8 == 0, "a partial need")
    amounts = [amount for need in g.submit.needs for amount in need.values()]
    require(all(0 <= amount < float("inf") for amount in amounts), "an absurd need")
    if not g.submit.needy:
        g.pin = g.submit.needs[0]
        return
    tasks, indexes = np.frombuffer(g.submit.needy, "<i4").reshape(-1, 2).T
    require(tasks.min() >= 0 and tasks.max() < len(g.state), "a need of no task")
    require(indexes.min() >= 0 and indexes.max() < len(g.submit.needs), "an unknown need")
    g.needs = dict(zip(tasks.tolist(), indexes.tolist(), strict=True))
    require(g.needs.keys().isdisjoint([*g.lending.imports, *g.barriers]), "a need of no run")
    _queue_needy_roots(g, tasks)


def spread_need(g: Graph) -> None:
    """Give what all of a graph's tasks need to each of them, before any has been assigned."""
    assert not any(load.runs for load in g.loads.values())
    tasks = np.delete(np.arange(len(g.state), dtype="i4"), [*g.lending.imports, *g.barriers])
    g.pin, g.needs = {}, dict.fromkeys(tasks.tolist(), 0)
    _queue_needy_roots(g, tasks)


def _queue_needy_roots(g: Graph, tasks: Ints) -> None:
    """Take them out of the roots, which are dealt to any worker."""
    state, roots = view(g.state), view(g.roots)
    needy = roots[np.isin(roots, tasks)]
    g.state.move_all(needy, TO_UNCHECKED)
    g.repairs.reviews.frombytes(needy[::-1].tobytes())
    g.roots = array("i", roots[state[roots] == ROOT].tobytes())


def queue_roots(g: Graph) -> None:
    """Have the roots wait their turn like other tasks, and not be dealt out in stretches."""
    g.state.move_all(view(g.roots), TO_UNCHECKED)
    unchecked = np.concatenate((view(g.repairs.reviews), view(g.roots)))
    g.repairs.reviews, g.roots = array("i", np.sort(unchecked)[::-1].tobytes()), array("i")


def link_imports(g: Graph) -> None:
    """Take imports out of the roots. They wait for their sources, not for their turn."""
    tasks = np.array(list(g.lending.imports), "i4")
    state = view(g.state)
    require((state[tasks] == ROOT).all(), "an import with inputs")
    wanted = view(g.flags)[tasks] & OUTPUT != 0
    g.state.move_all(tasks[wanted], TO_UNCHECKED)
    g.state.move_all(tasks[~wanted], TO_DONE)
    roots = view(g.roots)
    g.roots = array("i", roots[state[roots] == ROOT].tobytes())
    g.lending.links = set(tasks[~wanted].tolist())
    g.tally.done = len(g.lending.links)
    woken = tasks[wanted].tolist()
    for link in tasks[~wanted].tolist():
        woken += g.readers_of(link)
    g.repairs.reviews.frombytes(np.unique(np.array(woken, "i4"))[::-1].tobytes())


def widest(g: Graph) -> tuple[int, int]:
    """The task whose ``Assign`` would name the most values, and how many."""
    if not (g.wide or g.barriers):
        return -1, 0
    counts = np.diff(view(g.input_start)).astype("i8")
    for barrier in g.barriers:
        counts[view(g.readers_of(barrier))] += counts[barrier]
    task = int(counts.argmax())
    return task, int(counts[task])
