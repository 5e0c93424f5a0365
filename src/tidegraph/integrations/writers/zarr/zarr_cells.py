"""Which parts of a Zarr array a write touches, and how to write them whole.

To avoid confusion with Dask's chunks, Zarr's unit of writing (a chunk or a shard) is a *cell* here.
The cells that a write touches but does not cover are its *fringe*.
"""

import itertools
import numbers
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from tidegraph.integrations.writers.zarr.append_records import exempting

Cell = tuple[int, ...]
Slices = tuple[slice, ...]
Fringe = dict[Cell, tuple[Slices, Any]]  # where in each cell, and the values


class Place(NamedTuple):
    picks: tuple[range, ...]  # the elements along each axis
    dropped: tuple[int, ...]  # axes that the index picks one element of
    cell_shape: tuple[int, ...]
    shape: tuple[int, ...]  # of the array

    def covered(self) -> list[range]:
        """Along each axis, the cells that a run of elements spans from end to end."""
        spans = []
        for picks, width, size in zip(self.picks, self.cell_shape, self.shape, strict=True):
            if not picks or (picks.step > 1 and len(picks) > 1):
                spans.append(range(0))
            else:
                stop = picks[-1] + 1
                last = -(-stop // width) if stop == size else stop // width
                spans.append(range(-(-picks.start // width), last))
        return spans

    def fringe(self) -> set[Cell]:
        if not all(self.picks):
            return set()
        touched = list(map(_touched, self.picks, self.cell_shape))
        cells: set[Cell] = set()
        for axis, covered in enumerate(self.covered()):
            along = (touched[axis][0], touched[axis][-1]) if covered else touched[axis]
            if partial := [at for at in along if at not in covered]:
                cells.update(itertools.product(*touched[:axis], partial, *touched[axis + 1 :]))
        return cells

    def extent(self, along: Sequence[range]) -> Slices:
        """The elements of a block of cells."""
        return tuple(
            slice(cells.start * width, min(cells.stop * width, size))
            for cells, width, size in zip(along, self.cell_shape, self.shape, strict=True)
        )

    def extent_of(self, cell: Cell) -> Slices:
        return self.extent([range(at, at + 1) for at in cell])

    def overlap(self, extent: Slices) -> tuple[Slices, Slices]:
        """The picked elements of an extent: where they are in it, and among the written values."""
        inside, among = [], []
        for picks, span in zip(self.picks, extent, strict=True):
            first = len(range(picks.start, span.start, picks.step))
            part = slice(first, len(range(picks.start, span.stop, picks.step)))
            among.append(part)
            own = picks[part]
            inside.append(slice(own[0] - span.start, own[-1] + 1 - span.start, own.step))
        return tuple(inside), tuple(among)


def _touched(picks: range, width: int) -> Sequence[int]:
    if picks.step > width:
        return [at // width for at in picks]
    return range(picks[0] // width, picks[-1] // width + 1)


def cell_shape_of(array: Any) -> tuple[int, ...] | None:
    """``None`` if the cells are of uneven sizes."""
    try:
        return tuple(getattr(array, "shards", None) or array.chunks)
    except NotImplementedError:
        return None


def locate(array: Any, index: Any, region: Any) -> Place | None:
    """Where ``dask.array.store`` would write, if that can be said with integers and slices."""
    from dask.array.optimization import fuse_slice

    try:
        if region:
            index = fuse_slice(region, index) if index else region  # type: ignore[no-untyped-call]
        parts = index if isinstance(index, tuple) else (index,)
        shape, cell_shape = tuple(array.shape), cell_shape_of(array)
        if cell_shape is None or len(parts) > len(shape):
            return None
        picks, dropped = [], []
        for axis, size in enumerate(shape):
            part = parts[axis] if axis < len(parts) else slice(None)
            if isinstance(part, numbers.Integral):
                dropped.append(axis)
                at = range(size)[int(part)]
                part = slice(at, at + 1)
            if not isinstance(part, slice) or (part.step or 1) < 0:
                return None
            picks.append(range(size)[part])
    except (TypeError, IndexError, ValueError, NotImplementedError):
        return None
    return Place(tuple(picks), tuple(dropped), cell_shape, shape)


def write_covered(chunk: Any, array: Any, place: Place) -> Fringe:
    lengths = list(map(len, place.picks))
    kept = [length for axis, length in enumerate(lengths) if axis not in place.dropped]
    chunk = np.broadcast_to(chunk, kept).reshape(lengths)
    if all(covered := place.covered()):
        extent = place.extent(covered)
        array[extent] = chunk[place.overlap(extent)[1]]
    fringe = {}
    for cell in sorted(place.fringe()):
        inside, among = place.overlap(place.extent_of(cell))
        fringe[cell] = inside, chunk[among]
    return fringe


def join_fringes(array: Any, place: Place, cells: list[Cell], *fringes: Fringe) -> None:
    for cell in cells:
        extent = place.extent_of(cell)
        content = np.array(exempting(array.__getitem__, extent))  # some may stay as it was
        for fringe in fringes:
            inside, values = fringe[cell]
            content[inside] = values
        array[extent] = content


def stored(array: Any, place: Place, return_stored: bool, load_stored: bool, *_: None) -> Any:
    """What Dask's own task would have returned."""
    if return_stored and load_stored:
        index = tuple(slice(picks.start, picks.stop, picks.step) for picks in place.picks)
        return np.squeeze(array[index], place.dropped)
    return array if return_stored else None
