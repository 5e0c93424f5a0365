"""Rechunk an array on its way to Zarr, if each of the target's cells cuts across many chunks.

A cell that chunks share is written by a task that reads all their fringes (``zarr_arrays``). When
maps go into shards that span the record, that is the whole array. A rechunk is an exchange instead.
"""

import bisect
import inspect
import itertools
import math
import operator
from typing import Any, Final

from tidegraph.integrations.writers.zarr import zarr_cells
from tidegraph.integrations.writers.zarr.zarr_identity import is_zarr

MOST_JOINED_BYTES: Final = 32 << 20
_FEW: Final = 2  # chunks along each axis, which is as many as merely unaligned ones bring together


def store(original: Any, call: inspect.BoundArguments) -> Any:
    """Make this call of ``dask.array.store``. What it gives back keeps the sources' chunks."""
    given = call.arguments
    is_single = hasattr(given["sources"], "rechunk")
    sources, targets = ([given[x]] if is_single else given[x] for x in ("sources", "targets"))
    if not (isinstance(sources, list | tuple) and isinstance(targets, list | tuple)):
        return original(*call.args, **call.kwargs)
    if isinstance(regions := given["regions"], tuple | None):
        regions = [regions] * len(sources)
    else:
        regions = given["regions"] = list(regions)
    gives_targets = given["return_stored"] and given.get("load_stored") is False  # one a chunk
    if not len(sources) == len(targets) == len(regions):
        return original(*call.args, **call.kwargs)
    fitted = list(map(_fitted, sources, targets, regions))
    given["sources"] = fitted[0] if is_single else fitted
    stored = original(*call.args, **call.kwargs)
    if gives_targets or not given["return_stored"] or all(map(operator.is_, fitted, sources)):
        return stored
    if len(sources) == 1:
        return stored.rechunk(sources[0].chunks)
    rows = zip(stored, sources, fitted, strict=True)
    return tuple(x if new is old else x.rechunk(old.chunks) for x, old, new in rows)


def _fitted(source: Any, target: Any, region: Any) -> Any:
    """The source, in chunks of whole cells if that spares a task from holding much of it."""
    if not (is_zarr(target) and getattr(source, "nbytes", 0) > MOST_JOINED_BYTES):
        return source
    place = zarr_cells.locate(target, tuple(slice(0, size) for size in source.shape), region)
    if place is None or not hasattr(source, "rechunk"):
        return source
    axes = [axis for axis in range(len(place.picks)) if axis not in place.dropped]
    if tuple(len(place.picks[axis]) for axis in axes) != source.shape:
        return source
    cells = [_cell_edges(place.picks[axis], place.cell_shape[axis]) for axis in axes]
    sharers = list(map(_most_sharers, cells, source.chunks))
    chunk = math.prod(source.chunksize)
    size = math.prod(max(_lengths(edges)) for edges in cells)
    joined = min(math.prod(sharers) * chunk, source.size)
    if max(sharers) <= _FEW or joined <= max(2 * size, MOST_JOINED_BYTES // source.itemsize):
        return source
    for edges in reversed(cells):  # into chunks that are about as large as before
        step = max(1, min(chunk // size, len(edges) - 1))
        edges[:-1] = edges[:-1:step]
        size *= step
    return source.rechunk(tuple(map(_lengths, cells)))


def _cell_edges(picks: range, width: int) -> list[int]:
    """Among the written values."""
    starts = range((picks.start // width + 1) * width, picks[-1] + 1, width)
    return sorted({0, len(picks), *(bisect.bisect_left(picks, start) for start in starts)})


def _lengths(edges: list[int]) -> tuple[int, ...]:
    return tuple(stop - start for start, stop in itertools.pairwise(edges))


def _most_sharers(edges: list[int], chunks: tuple[int, ...]) -> int:
    ends = list(itertools.accumulate(chunks))
    return max(
        bisect.bisect_left(ends, stop) - bisect.bisect_right(ends, start) + 1
        for start, stop in itertools.pairwise(edges)
    )
