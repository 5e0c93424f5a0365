"""Make sure that an array, which was opened before its turn came, is still as it was opened.

Tasks cut, pad and encode chunks by the handle's metadata, whatever another writer has done since.
"""

import asyncio
import json
import weakref
from functools import partial
from typing import Any, Final

from tidegraph.errors import GraphError
from tidegraph.integrations.fsspec import storage_errors
from tidegraph.integrations.writers.remote import caches
from tidegraph.integrations.writers.zarr import zarr_cells, zarr_identity

_LAYOUT: Final = (
    *("data_type", "chunk_grid", "chunk_key_encoding", "codecs", "fill_value"),
    *("dtype", "chunks", "dimension_separator", "compressor", "filters", "order"),
)
_PACKING: Final = ("scale_factor", "add_offset", "_FillValue", "missing_value", "calendar")
_AT_ONCE: Final = 32

_encoded: Final = weakref.WeakValueDictionary[int, Any]()  # by id


def note_encoded(target: Any) -> None:
    """xarray has encoded the values for it by its attributes."""
    if zarr_identity.is_zarr(target):
        _encoded[id(target)] = target


def are_current(handles: list[Any]) -> bool:
    """If one has only grown, it is brought up to date. Any other change raises ``GraphError``."""
    known = [x for x in handles if hasattr(x, "store_path") and _is_shared(x)]
    if not known:
        return True
    from zarr.core.sync import sync

    are_same = True
    for start in range(0, len(known), _AT_ONCE):
        some = known[start : start + _AT_ONCE]
        for handle, stored in zip(some, sync(_read_all(some)), strict=True):
            if not isinstance(stored, BaseException):
                are_same &= _compare(handle, *stored)
            elif not isinstance(stored, FileNotFoundError):  # it may have only been consolidated
                raise GraphError(
                    f"nothing was written, since the metadata of {handle.store_path} cannot be "
                    f"read to see whether it has changed: {stored!r}"
                ) from stored
    return are_same


def _is_shared(handle: Any) -> bool:
    """And is read afresh, which a cache's copy of its metadata would not be."""
    store = zarr_identity.unwrapped(handle.store)
    is_cached = caches.is_cached(getattr(store, "fs", None))
    return zarr_identity.location(store) is not None and not is_cached


async def _read_all(handles: list[Any]) -> list[Any]:
    return list(await asyncio.gather(*map(_read, handles), return_exceptions=True))


async def _read(handle: Any) -> tuple[dict[str, Any], Any]:
    """As it is spelt in the store, and as Zarr takes it."""
    from zarr.core.array import get_array_metadata, parse_array_metadata

    request = partial(get_array_metadata, handle.store_path, handle.metadata.zarr_format)
    spelt = await storage_errors.outlast(request, getattr(handle.store, "fs", None))
    return spelt, parse_array_metadata(json.loads(json.dumps(spelt)))


def _compare(handle: Any, spelt: dict[str, Any], stored: Any) -> bool:
    is_encoded = _encoded.get(id(handle)) is handle
    own, *theirs = (
        _essence(document, is_encoded)
        for document in (_document(handle.metadata), _document(stored), spelt)
    )
    changed = [name for name in own if all(own[name] != other[name] for other in theirs)]
    old, new = handle.shape, stored.shape
    if len(old) != len(new) or any(map(int.__gt__, old, new)):
        changed.append("shape")
    if changed:
        raise GraphError(
            f"the {changed[0]} of {handle.store_path} has changed since it was opened: "
            "nothing was written, so open or save it again"
        )
    cells = zarr_cells.cell_shape_of(handle) or [1] * len(old)
    if not any(was != now and was % cell for was, now, cell in zip(old, new, cells, strict=True)):
        return True  # no chunk that it would pad has more in it now
    set_shape(handle, new)
    return False


def inner_of(handle: Any) -> Any:
    return getattr(handle, "async_array", None) or handle._async_array


def set_shape(handle: Any, shape: tuple[int, ...]) -> None:
    """As ``resize`` does, but only in the handle. Zarr works out the rest, such as its grid."""
    inner = inner_of(handle)
    config = getattr(inner, "config", None) or inner._config
    resized = type(inner)(handle.metadata.update_shape(shape), inner.store_path, config)
    vars(inner).update(vars(resized))


def _document(metadata: Any) -> dict[str, Any]:
    from zarr.core.buffer import default_buffer_prototype

    files = metadata.to_buffer_dict(default_buffer_prototype())
    found = {name: json.loads(data.to_bytes()) for name, data in files.items()}
    return found.get("zarr.json") or dict(found[".zarray"], attributes=found.get(".zattrs"))


def _essence(document: dict[str, Any], is_encoded: bool) -> dict[str, str]:
    parts = {name: document.get(name) for name in _LAYOUT}
    if is_encoded:
        attributes = document.get("attributes") or {}
        parts |= {name: attributes.get(name) for name in _PACKING}
        is_time = " since " in str(attributes.get("units")) or "timedelta" in str(
            attributes.get("dtype")
        )
        parts["units"] = attributes.get("units") if is_time else None
    return {name: json.dumps(part, sort_keys=True) for name, part in parts.items()}
