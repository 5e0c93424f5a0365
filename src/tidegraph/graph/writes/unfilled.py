"""Refuse to read as data what an unfinished append has yet to fill. See ``zarr_appends``.

The rest of the array can be read, and so can each chunk that has been written since.
"""

import contextlib
import math
import os
import time
from typing import Any, Final

import numpy as np

from tidegraph.errors import GraphError
from tidegraph.graph.recipes import fencing
from tidegraph.graph.recipes.library_hooks import Hook
from tidegraph.graph.writes import append_records, zarr_cells, zarr_identity
from tidegraph.graph.writes.append_records import Record, exempting, is_exempt, whole_until

_REMEMBERED_SECONDS: Final = 10.0
_UNLISTED: Final = ("http", "https", "reference")


class UnfilledError(GraphError):
    pass


def may_have_records(array: Any) -> bool:
    if (root := zarr_identity.local_root(array.store)) is not None:
        return os.path.isdir(os.path.join(root, array.path, append_records.FOLDER))
    place = zarr_identity.location(array.store)
    return place is not None and place[0] not in _UNLISTED and append_records.are_kept(array.store)


async def select(original: Any, array: Any, indexer: Any, *args: Any, **named: Any) -> Any:
    """Every read of an array comes here, with the cells that it takes."""
    if math.prod(indexer.shape) and not is_exempt.get() and may_have_records(array):
        for record in await _records(array):
            await _require_filled(array, indexer, record)
    return await original(array, indexer, *args, **named)


async def _records(array: Any) -> list[Record]:
    if (folder := zarr_identity.local_folder(array)) is not None:
        is_ours = fencing.current().appends and folder in fencing.current().by_folder
        return [] if is_ours else await append_records.of_array(array)
    name, now = (zarr_identity.address(array), array.shape), time.monotonic()
    found: list[Record] = []
    if now >= whole_until.get(name, now):
        with contextlib.suppress(Exception):  # a reader need not be allowed to list
            found = await append_records.of_array(array)
        whole_until[name] = now if found else now + _REMEMBERED_SECONDS
    return found


async def _require_filled(array: Any, indexer: Any, record: Record) -> None:
    group, name = append_records.address_of(array)
    axis, start = record.stretches[array.basename or name]
    stop, widths = start + record.length, zarr_cells.cell_shape_of(array) or array.shape
    for cell, selection, *_ in indexer:
        box = [slice(at * width, (at + 1) * width) for at, width in zip(cell, widths, strict=True)]
        taken = np.arange(box[axis].start, box[axis].stop)[selection[axis]]
        if np.any((start <= taken) & (taken < stop)):
            box[axis] = slice(max(start, box[axis].start), min(stop, box[axis].stop))
            token = is_exempt.set(True)
            try:
                values = await array.getitem(tuple(box))
            finally:
                is_exempt.reset(token)
            if append_records.is_blank(values, array):
                raise UnfilledError(record.advice(group, may_repeat=True))


HOOKS: Final[dict[str, dict[str, Hook]]] = {
    "zarr.core.array": {"AsyncArray._get_selection": select},
    # As it opens a store, xarray reads a variable's last time, to learn its type.
    "xarray.coding.times": {"_decode_cf_datetime_dtype": exempting},
}
