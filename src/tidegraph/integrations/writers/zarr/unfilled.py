"""Refuse to read as data what an unfinished append has yet to fill. See ``zarr_appends``.

The rest of the array can be read, and so can each step of a chunk that has been written since.
"""

import math
import os
import sys
import time
from contextvars import ContextVar
from typing import Any, Final

import numpy as np

from tidegraph.errors import GraphError
from tidegraph.filesystem import fencing
from tidegraph.integrations.fsspec import storage_errors
from tidegraph.integrations.writers.zarr import append_records, rereads, zarr_cells, zarr_identity
from tidegraph.integrations.writers.zarr.append_records import (
    Record,
    exempting,
    is_exempt,
    whole_until,
)
from tidegraph.library_hooks import Hook

_REMEMBERED_SECONDS: Final = 10.0
_UNLISTED: Final = ("http", "https", "reference")

_is_checked: Final = ContextVar("is_checked", default=False)


class UnfilledError(GraphError):
    pass


def may_have_records(array: Any) -> bool:
    if (root := zarr_identity.local_root(array.store)) is not None:
        folder = zarr_identity.absolute(root, array.path)
        has_own = os.path.isdir(os.path.join(folder, append_records.FOLDER))
        return has_own or bool(append_records.beside_local(folder))
    place = zarr_identity.location(array.store)
    return place is not None and place[0] not in _UNLISTED and append_records.are_kept(array.store)


async def select(original: Any, array: Any, indexer: Any, *args: Any, **named: Any) -> Any:
    """Every read of an array comes here, with the cells that it takes."""
    values = await _select(original, array, indexer, *args, **named)
    if not is_exempt.get() and rereads.is_repeated(array):
        rereads.note(array, indexer, values)
    return values


def is_checked(array: Any) -> bool:
    """Whether a read of it must come here."""
    return may_have_records(array) or rereads.is_repeated(array)


async def _select(original: Any, array: Any, indexer: Any, *args: Any, **named: Any) -> Any:
    if not math.prod(indexer.shape) or is_exempt.get() or not may_have_records(array):
        return await original(array, indexer, *args, **named)
    is_remote = zarr_identity.local_root(array.store) is None
    is_remembered = is_remote and time.monotonic() < whole_until.get(_name(array), 0)
    records = [] if is_remembered else await _records(array)
    if not records:
        values = await original(array, indexer, *args, **named)
        if not (is_remote and _has_blank_step(values, array, indexer)):
            return values  # so no other record would matter
        records = await _records(array) if is_remembered else []
    if is_remote:
        with storage_errors.unless_refused():
            records += await append_records.beside_remote(array)
    if not records:
        return values
    for record in records:
        await _require_filled(array, indexer, record)
    return await original(array, indexer, *args, **named)


def _name(array: Any) -> tuple[str, tuple[int, ...]]:
    return zarr_identity.address(array), array.shape


def _has_blank_step(values: Any, array: Any, indexer: Any) -> bool:
    """Along any axis, in what was taken from any cell."""
    try:
        blanks = append_records.blanks_in(np.asarray(values), array)
        parts = (blanks[place] for _, _, place, *_ in indexer)
        return bool(blanks.any()) and any(
            part.all(tuple(set(range(part.ndim)) - {axis})).any()
            for part in parts
            for axis in range(max(part.ndim, 1))
        )
    except (TypeError, ValueError, IndexError):  # such as some of a record's fields
        return True


async def _records(array: Any) -> list[Record]:
    if (folder := zarr_identity.local_folder(array)) is not None:
        is_ours = fencing.current().appends and folder in fencing.current().by_folder
        if is_ours:
            return []
        return await append_records.of_array(array) + append_records.beside_local(folder)
    found: list[Record] = []
    with storage_errors.unless_refused():
        found = await append_records.of_array(array)
    whole_until[_name(array)] = 0 if found else time.monotonic() + _REMEMBERED_SECONDS
    return found


async def _require_filled(array: Any, indexer: Any, record: Record) -> None:
    group, name = append_records.address_of(array)
    axis, start = record.stretches[array.basename or name]
    stop, widths = start + record.length, zarr_cells.cell_shape_of(array) or array.shape
    for cell, selection, *_ in indexer:
        box = [slice(at * width, (at + 1) * width) for at, width in zip(cell, widths, strict=True)]
        taken = np.arange(box[axis].start, box[axis].stop)[selection[axis]]
        if np.any((start <= taken) & (taken < stop)):
            token = is_exempt.set(True)
            try:
                values = await array.getitem(tuple(box))
            finally:
                is_exempt.reset(token)
            blanks = _blank_steps(values, array, axis)
            steps = np.arange(blanks.shape[axis]) + box[axis].start
            is_new = (start <= steps) & (steps < stop)
            np.moveaxis(blanks, axis, 0)[~is_new] = False
            if (array.basename or name) == record.dimension:  # xarray writes it all at once
                blanks &= blanks.compress(is_new, axis).all()
            if blanks[selection].any():
                raise UnfilledError(record.advice(group, may_repeat=True))


def _blank_steps(cell: Any, array: Any, axis: int) -> Any:
    """Where all of a step is blank within its chunk. A region may have filled part of a cell."""
    blanks = append_records.blanks_in(cell, array)
    for other in set(range(cell.ndim)) - {axis}:
        places = np.arange(cell.shape[other])
        width = array.chunks[other] if zarr_cells.cell_shape_of(array) else len(places)
        blanks = np.logical_and.reduceat(blanks, places[::width], other).take(
            places // width, other
        )
    return blanks


async def select_by_method(original: Any, *args: Any, **named: Any) -> Any:
    token = _is_checked.set(True)
    try:
        return await select(original, *args, **named)
    finally:
        _is_checked.reset(token)


async def select_by_function(
    original: Any, place: Any, metadata: Any, *args: Any, **named: Any
) -> Any:
    """In newer releases that method calls this function, and asynchronous reads call only this."""
    if _is_checked.get() or is_exempt.get() or not is_checked(place):
        return await original(place, metadata, *args, **named)
    array = sys.modules["zarr"].AsyncArray(metadata, place)
    indexer = named["indexer"] if "indexer" in named else args[-1]
    return await select(lambda *_: original(place, metadata, *args, **named), array, indexer)


HOOKS: Final[dict[str, dict[str, Hook]]] = {
    "zarr.core.array": {
        "AsyncArray._get_selection": select_by_method,
        "_get_selection": select_by_function,
    },
    # As it opens a store, xarray reads a variable's last time, to learn its type.
    "xarray.coding.times": {"_decode_cf_datetime_dtype": exempting},
}
