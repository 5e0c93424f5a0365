"""Fail a task that uses a Zarr array which this worker cannot see.

Zarr takes a missing chunk for one that was never written, and gives the fill value. It also makes
whatever folders a chunk needs. So a worker that lacks a mount or a bucket would read zeros, and
write to its own disk. An array's metadata is always stored, so that tells the two cases apart.

NFS and fsspec also remember that a name was absent, so a missing chunk is looked for afresh.
"""

import asyncio
import contextlib
import json
import math
import os
import posixpath
import re
import sys
from typing import Any, Final

from tidegraph.graph.probing import class_names
from tidegraph.integrations.fsspec import listings
from tidegraph.library_hooks import Hooks

_CHUNK: Final = re.compile(r"c|(c[./])?\d+([./]\d+)*")
_METADATA: Final = ("zarr.json", ".zarray")
# All that some published stores have, by what it stands for.
_CONSOLIDATED: Final = {".zarray": ".zmetadata", "zarr.json": "zarr.json"}
_SHARED_STORES: Final = frozenset({"LocalStore", "FsspecStore", "ObjectStore"})
_MOST_TRIED: Final = 20_000  # chunks, where none can be listed
_AT_ONCE: Final = 32
_PRIME: Final = 2_654_435_761  # a stride that visits every chunk once
_CANNOT_SEE: Final = "this worker cannot see the Zarr array of"


class AbsentArrays:
    def __init__(self) -> None:
        self._seen: set[tuple[str, str]] = set()  # metadata, by store and key, where asking is slow
        self._found: dict[str, str] = {}  # a chunk, by the key of its array's metadata

    def install(self) -> None:
        hooks: dict[str, Any] = {"StorePath.get": self._get, "StorePath.get_sync": self._get_sync}
        for name in ("StorePath.set", "StorePath.delete"):
            hooks |= {name: self._change, f"{name}_sync": self._change_sync}
        reads: dict[str, Any] = {"AsyncArray._get_selection": _select, "_get_selection": _select_in}
        by_module = {"zarr.storage._common": hooks, "zarr.core.array": reads}
        older = ("Array._get_selection", "Array._get_basic_selection_zd")
        by_module["zarr.core"] = dict.fromkeys(older, _select_in_zarr_2)
        Hooks(by_module, everywhere=False).activate(True)

    def forget(self) -> None:
        self._seen, self._found = set(), {}
        if records := sys.modules.get("tidegraph.integrations.writers.zarr.append_records"):
            getattr(records, "whole_until", {}).clear()  # a thread may still be importing it

    async def _get(self, original: Any, path: Any, *args: Any, **named: Any) -> Any:
        if (chunk := await original(path, *args, **named)) is None and _may_be_hidden(path):
            with listings.apart():
                chunk = await original(path, *args, **named)
        if chunk is None:
            await self._require(path)  # every time, since an array can be removed at any
        return chunk

    async def _change(self, original: Any, path: Any, *args: Any, **named: Any) -> Any:
        await self._require(path, once=True)
        return await original(path, *args, **named)

    def _get_sync(self, original: Any, path: Any, *args: Any, **named: Any) -> Any:
        if (chunk := original(path, *args, **named)) is None and _may_be_hidden(path):
            chunk = original(path, *args, **named)
        if chunk is None:
            self._require_sync(path)
        return chunk

    def _change_sync(self, original: Any, path: Any, *args: Any, **named: Any) -> Any:
        self._require_sync(path)
        return original(path, *args, **named)

    async def _require(self, path: Any, *, once: bool = False) -> None:
        store, keys = _in_doubt(path)
        seen = [key for key in keys if (str(store), key) in self._seen]
        if not keys or (once and seen):
            return
        for key in seen or keys:
            if await _read(store, key) is not None or await _is_published(store, key, self._found):
                self._seen.add((str(store), key))
                return
        raise _absent(path)

    def _require_sync(self, path: Any) -> None:
        store, keys = _in_doubt(path)
        if keys and all(store.get_sync(key) is None for key in keys):
            raise _absent(path)


def _select(*args: Any, **named: Any) -> Any:
    from tidegraph.integrations.writers.zarr import unfilled  # which imports numpy

    return unfilled.select_by_method(*args, **named)


def _select_in(*args: Any, **named: Any) -> Any:
    from tidegraph.integrations.writers.zarr import unfilled

    return unfilled.select_by_function(*args, **named)


def _select_in_zarr_2(original: Any, array: Any, *args: Any, **named: Any) -> Any:
    from tidegraph.integrations.writers.zarr import older_zarr  # which imports numpy

    values = original(array, *args, **named)
    if not older_zarr.is_in_sight(array):
        raise _absent(f"{array.chunk_store.path}/{array.path}")
    return values


def _may_be_hidden(path: Any) -> bool:
    """Drop what may have answered for the storage, and say whether to ask again."""
    from tidegraph.integrations.writers.zarr.zarr_identity import (  # which imports numpy
        local_root,
        unwrapped,
    )

    if (root := local_root(path.store)) is not None:
        # To open a folder makes NFS ask its server whether that has changed.
        for name in path.path.split("/"):
            with contextlib.suppress(OSError):
                os.close(os.open(root, os.O_RDONLY | os.O_DIRECTORY))
            root = os.path.join(root, name)
        return os.path.isfile(root)
    file_system: Any = getattr(unwrapped(path.store), "fs", None)
    if (inner := getattr(file_system, "sync_fs", None)) is not None:
        inner.dircache.clear()
    return inner is not None or bool(getattr(file_system, "dircache", None))


def _in_doubt(path: Any) -> tuple[Any, list[str]]:
    """The store to ask, and keys of which it must have one, unless that is known."""
    from tidegraph.integrations.writers.zarr.zarr_identity import innermost, local_root, unwrapped

    store, parts = unwrapped(path.store), path.path.split("/")
    keys = [
        posixpath.join(*parts[:at], name)
        for at in range(len(parts))  # an array's name may be a number too
        if _CHUNK.fullmatch("/".join(parts[at:]))
        for name in _METADATA
    ]
    if not keys or _SHARED_STORES.isdisjoint(class_names(innermost(store))):
        return store, []
    if (root := local_root(store)) is not None:
        is_known = any(os.path.exists(os.path.join(root, key)) for key in keys)
        if is_known or _is_consolidated_only(root, posixpath.dirname(keys[0])):
            return store, []
    return store, keys


async def _read(store: Any, key: str) -> Any:
    from zarr.core.buffer import default_buffer_prototype

    with listings.apart():
        return await store.get(key, default_buffer_prototype())


async def _is_published(store: Any, key: str, found: dict[str, str]) -> bool:
    """Whether consolidated metadata stands for this key, and has not just outlived its array."""
    array, name = posixpath.split(key)
    if (stored := await _read(store, _CONSOLIDATED[name])) is None:
        return False
    document = json.loads(stored.to_bytes())
    listed = (document.get("consolidated_metadata") or document).get("metadata", ())
    if key not in listed and array not in listed:
        return False
    if await _shows_any(store, array) or (key in found and await store.exists(found[key])):
        return True
    if await _shows_any(store, ""):
        return False
    chunks = [posixpath.join(array, x) for x in _some_chunks(listed.get(key) or listed[array])]
    for start in range(0, len(chunks), _AT_ONCE):
        tried = chunks[start : start + _AT_ONCE]
        if any(answers := await asyncio.gather(*map(store.exists, tried))):
            found[key] = tried[answers.index(True)]
            return True
    return False


def _some_chunks(document: dict[str, Any]) -> list[str]:
    """The keys of an array's first chunk, and of others from all over it."""
    import numpy
    from zarr.core.array import parse_array_metadata

    metadata = parse_array_metadata(document)
    sizes = document.get("chunks") or document["chunk_grid"]["configuration"]["chunk_shape"]
    grid = [-(-length // size) for length, size in zip(metadata.shape, sizes, strict=True)]
    count = math.prod(grid)
    chosen = (step * _PRIME % count for step in range(min(count, _MOST_TRIED)))
    places = (tuple(map(int, numpy.unravel_index(number, grid))) for number in chosen)
    return list(map(metadata.encode_chunk_key, places))


async def _shows_any(store: Any, folder: str) -> bool:
    # A web server lists nothing, and a bucket may refuse to.
    with contextlib.suppress(Exception), listings.apart():
        async for _ in store.list_dir(folder):
            return True
    return False


def _is_consolidated_only(root: str, array: str) -> bool:
    """Its folder must have some chunks, since a mount that is lacking leaves an empty one."""
    if not any(os.path.exists(os.path.join(root, name)) for name in _CONSOLIDATED):
        return False
    with contextlib.suppress(OSError), os.scandir(os.path.join(root, array)) as entries:
        return any(entries)
    return False


def is_absent(error: OSError) -> bool:
    return any(type(text) is str and text.startswith(_CANNOT_SEE) for text in error.args)


def _absent(path: Any) -> OSError:
    """Not a ``FileNotFoundError``, which some callers would take for a missing chunk."""
    return OSError(
        f"{_CANNOT_SEE} {path}: it has been removed, or is not on "
        "storage that every worker can reach"
    )
