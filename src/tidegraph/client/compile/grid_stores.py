"""Stand for all the stores of a blockwise layer by one, so that they need not be planned singly."""

from collections.abc import Hashable
from typing import Any

import numpy as np

from tidegraph.integrations.dask.calls import Call, Computed, Wanted, calls_in
from tidegraph.integrations.dask.layers.grid import Axis, Entry, Grid, varies
from tidegraph.integrations.dask.layers.tables import Table
from tidegraph.integrations.dask.scan import Scan
from tidegraph.integrations.writers.zarr import zarr_cells
from tidegraph.integrations.writers.zarr.zarr_identity import is_zarr


def calls_of(grid: Grid | Table, scan: Scan, wanted: Wanted) -> list[Call]:
    """Those of its template. An argument that differs between cells is an ``Entry`` or computed."""

    def lookup(key: Hashable) -> Any:
        if type(key) is Entry:
            return key
        node = None if varies(key) else scan.position(key)
        return scan.tasks[node] if node is not None and node in scan.literals else Computed(key)

    return calls_in(grid.cells[0], grid.template, wanted, lookup)


def is_constant(argument: Any) -> bool:
    if isinstance(argument, tuple | list):
        return all(map(is_constant, argument))
    return not isinstance(argument, Computed | Entry)


def as_one_store(grid: Grid | Table, stores: list[Call]) -> Call | None:
    """A store of the whole array, if the grid's stores to a Zarr array share none of its cells."""
    if len(stores) != 1 or isinstance(grid, Table):
        return None
    target, index, region = map(stores[0].arguments.get, ("out", "index", "region"))
    axes = tuple(Axis(axis) if length > 1 else 0 for axis, length in enumerate(grid.cells.shape))
    if not (is_zarr(target) and is_constant(region) and type(index) is Entry):
        return None
    table = grid.tables[index.table]
    if type(table).__name__ != "ArraySliceDep" or index.index != axes:
        return None
    if tuple(map(len, table.chunks)) != grid.cells.shape:
        return None
    whole = tuple(slice(0, sum(lengths)) for lengths in table.chunks)
    if (place := zarr_cells.locate(target, whole, region)) is None:
        return None
    kept = [axis for axis in range(len(place.picks)) if axis not in place.dropped]
    if len(kept) != len(axes):
        return None
    for axis, lengths in zip(kept, table.chunks, strict=True):
        picks = place.picks[axis]
        seams = picks.start + np.cumsum(lengths[:-1], dtype=np.int64)
        if picks.step != 1 or len(picks) != sum(lengths) or (seams % place.cell_shape[axis]).any():
            return None
    return stores[0]._replace(arguments=stores[0].arguments | {"index": whole})
