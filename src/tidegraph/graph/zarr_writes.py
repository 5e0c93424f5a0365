"""Give every chunk of a Zarr array one writer, so that storing to it needs no lock.

Zarr changes part of a chunk by reading it and writing it back, so two tasks that share a chunk can
undo each other's work. A lock would not be enough: a holder that is frozen and then given up could
still write its stale copy later. Instead, each such task writes the chunks that it covers and
returns its *fringe*, and another task joins the fringes. Every write can then safely be repeated.

To avoid confusion with Dask's chunks, Zarr's unit of writing (a chunk or a shard) is a *cell* here.
"""

import itertools
import numbers
from collections import defaultdict
from collections.abc import Hashable
from typing import Any, Final, NamedTuple

import numpy as np

from tidegraph.errors import GraphError
from tidegraph.graph.traps import LOCKED, ZarrWrite, is_store

Cell = tuple[int, ...]
Box = tuple[tuple[int, int], ...]  # a start and a stop on each axis
Fringe = dict[Cell, tuple[Box, Any]]

_UNALIGNED: Final = (
    "shares a Zarr chunk with another task, so one could undo the other's write. Rechunk to a "
    "multiple of the target's chunks"
)


class _Place(NamedTuple):
    box: Box
    dropped: tuple[int, ...]  # axes that the index picks one element of
    cell_shape: tuple[int, ...]
    shape: tuple[int, ...]  # of the array

    def covered(self) -> list[range]:
        """Along each axis, the cells that the box spans from end to end."""
        return [
            range(-(-start // step), -(-stop // step) if stop == size else stop // step)
            for (start, stop), step, size in zip(self.box, self.cell_shape, self.shape, strict=True)
        ]

    def fringe(self) -> set[Cell]:
        """The cells that the box touches but does not cover."""
        if any(start >= stop for start, stop in self.box):
            return set()
        touched = [
            range(start // step, -(-stop // step))
            for (start, stop), step in zip(self.box, self.cell_shape, strict=True)
        ]
        cells: set[Cell] = set()
        for axis, covered in enumerate(self.covered()):
            ends = [at for at in (touched[axis][0], touched[axis][-1]) if at not in covered]
            if ends:
                cells.update(itertools.product(*touched[:axis], ends, *touched[axis + 1 :]))
        return cells

    def cells(self, along: list[range]) -> Box:
        return tuple(
            (cells.start * step, min(cells.stop * step, size))
            for cells, step, size in zip(along, self.cell_shape, self.shape, strict=True)
        )

    def cell(self, cell: Cell) -> Box:
        return self.cells([range(at, at + 1) for at in cell])


def separate_writers(writes: list[ZarrWrite]) -> dict[Hashable, dict[Hashable, Any]]:
    """For each task that shares a cell with another, the tasks that replace it."""
    writers: dict[tuple[str, Cell], list[int]] = defaultdict(list)
    places = {}
    for number, write in enumerate(writes):
        place = _locate(write)
        if place is None:
            if write.locked:
                raise GraphError(f"task {write.key!r} {LOCKED}", write.key)
        elif cells := place.fringe():
            places[number] = place
            target = write.arguments["out"]
            array = str(getattr(target, "store_path", id(target)))  # it may be opened twice
            for cell in cells:
                writers[array, cell].append(number)
    sharing = {number for group in writers.values() if len(group) > 1 for number in group}
    cells_by_group: dict[tuple[int, ...], list[Cell]] = defaultdict(list)
    for (_, cell), group in writers.items():
        if group[0] in sharing:
            cells_by_group[tuple(group)].append(cell)
    return _rewrite(writes, places, cells_by_group) if sharing else {}


def _locate(write: ZarrWrite) -> _Place | None:
    """Where a task writes, if that is a box and can be told before it runs."""
    from dask.array.optimization import fuse_slice

    target, index, region = map(write.arguments.get, ("out", "index", "region"))
    assert target is not None
    try:
        if region:
            index = fuse_slice(region, index) if index else region  # type: ignore[no-untyped-call]
        cell_shape = tuple(getattr(target, "shards", None) or target.chunks)
    except (TypeError, NotImplementedError):  # a computed region, or cells of uneven sizes
        return None
    parts = index if isinstance(index, tuple) else (index,)
    shape = tuple(target.shape)
    box, dropped = [], []
    for axis, size in enumerate(shape):
        part = parts[axis] if axis < len(parts) else slice(None)
        if isinstance(part, numbers.Integral) and -size <= int(part) < size:
            dropped.append(axis)
            part = slice(int(part) % size, int(part) % size + 1)
        if not isinstance(part, slice) or part.step not in (None, 1):
            return None
        box.append(part.indices(size)[:2])
    return _Place(tuple(box), tuple(dropped), cell_shape, shape)


def _rewrite(
    writes: list[ZarrWrite], places: dict[int, _Place], groups: dict[tuple[int, ...], list[Cell]]
) -> dict[Hashable, dict[Hashable, Any]]:
    from dask._task_spec import Task, TaskRef

    added: dict[int, dict[Hashable, Any]] = defaultdict(dict)
    joins: dict[int, list[Any]] = defaultdict(list)
    for serial, (group, cells) in enumerate(groups.items()):
        first = group[0]
        fringes = [TaskRef(_renamed("fringe", writes[number].key)) for number in group]
        name = (*_renamed("join", writes[first].key), serial)
        target = writes[first].arguments["out"]
        added[first][name] = Task(name, _join, target, places[first], cells, *fringes)
        for number in group:
            joins[number].append(TaskRef(name))

    replacements: dict[Hashable, dict[Hashable, Any]] = {}
    for number, waits in joins.items():
        key, task, arguments, _ = writes[number]
        target, place = arguments["out"], places[number]
        writing = _without_fringe(task, target, place)
        if writing is None:
            raise GraphError(f"task {key!r} {_UNALIGNED}", key)
        mode = arguments.get("return_stored"), arguments.get("load_stored")
        replacements[key] = added[number] | {
            _renamed("fringe", key): writing,
            key: Task(key, _stored, target, place, *mode, *waits),
        }
    return replacements


def _renamed(role: str, key: Any) -> tuple[Any, ...]:
    name, *index = key if type(key) is tuple else (key,)
    return (f"{role}-{name}", *index)


def _without_fringe(task: Any, target: Any, place: _Place) -> Any:
    """The task with its last call replaced, or ``None`` if that call is not a store."""
    from dask._task_spec import Alias, Task, _execute_subgraph

    if not isinstance(task, Task):
        return None
    if task.func is not _execute_subgraph:
        if is_store(task.func) and task.args:
            return Task(task.key, _write_covered, task.args[0], target, place)
        return None
    subgraph, result = task.args[:2]
    while isinstance(subgraph.get(result), Alias):
        result = subgraph[result].target
    last = _without_fringe(subgraph.get(result), target, place)
    if last is None:
        return None
    return Task(task.key, _execute_subgraph, subgraph | {result: last}, *task.args[1:])


def _slices(box: Box, within: Box | None = None) -> tuple[slice, ...]:
    origin = [start for start, _ in within] if within else [0] * len(box)
    return tuple(slice(a - o, b - o) for (a, b), o in zip(box, origin, strict=True))


def _write_covered(chunk: Any, target: Any, place: _Place) -> Fringe:
    box = place.box
    lengths = [stop - start for start, stop in box]
    kept = [length for axis, length in enumerate(lengths) if axis not in place.dropped]
    chunk = np.broadcast_to(chunk, kept).reshape(lengths)
    if all(covered := place.covered()):
        inner = place.cells(covered)
        target[_slices(inner)] = chunk[_slices(inner, box)]
    fringe = {}
    for cell in sorted(place.fringe()):
        sides = zip(box, place.cell(cell), strict=True)
        piece = tuple((max(a, c), min(b, d)) for (a, b), (c, d) in sides)
        fringe[cell] = piece, chunk[_slices(piece, box)]
    return fringe


def _join(target: Any, place: _Place, cells: list[Cell], *fringes: Fringe) -> None:
    for cell in cells:
        box = place.cell(cell)
        content = np.array(target[_slices(box)])  # the store may leave some of it as it was
        for fringe in fringes:
            piece, values = fringe[cell]
            content[_slices(piece, box)] = values
        target[_slices(box)] = content


def _stored(target: Any, place: _Place, return_stored: bool, load_stored: bool, *_: None) -> Any:
    """What Dask's own task would have returned."""
    if return_stored and load_stored:
        return np.squeeze(target[_slices(place.box)], place.dropped)
    return target if return_stored else None
