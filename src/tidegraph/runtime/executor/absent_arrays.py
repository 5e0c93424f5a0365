"""Fail a task that uses a Zarr array which this worker cannot see.

Zarr takes a missing chunk for one that was never written, and gives the fill value. It also makes
whatever folders a chunk needs. So a worker that lacks a mount or a bucket would read zeros, and
write to its own disk. An array's metadata is always stored, so that tells the two cases apart.
"""

import contextlib
import os
import posixpath
import re
from typing import Any, Final

from tidegraph.graph.recipes.library_hooks import Hooks

_CHUNK: Final = re.compile(r"c|(c[./])?\d+([./]\d+)*")
_METADATA: Final = ("zarr.json", ".zarray")
_CONSOLIDATED: Final = (".zmetadata", "zarr.json")  # all that some published stores have
_SHARED_STORES: Final = frozenset({"LocalStore", "FsspecStore", "ObjectStore"})


class AbsentArrays:
    def __init__(self) -> None:
        self._seen: set[tuple[str, str]] = set()  # by store and key, where asking is slow

    def install(self) -> None:
        hooks: dict[str, Any] = {"StorePath.get": self._get, "StorePath.get_sync": self._get_sync}
        for name in ("StorePath.set", "StorePath.delete"):
            hooks |= {name: self._change, f"{name}_sync": self._change_sync}
        Hooks({"zarr.storage._common": hooks}, everywhere=False).activate(True)

    def forget(self) -> None:
        self._seen = set()

    async def _get(self, original: Any, path: Any, *args: Any, **named: Any) -> Any:
        if (chunk := await original(path, *args, **named)) is None:
            await self._require(path)
        return chunk

    async def _change(self, original: Any, path: Any, *args: Any, **named: Any) -> Any:
        await self._require(path)
        return await original(path, *args, **named)

    def _get_sync(self, original: Any, path: Any, *args: Any, **named: Any) -> Any:
        if (chunk := original(path, *args, **named)) is None:
            self._require_sync(path)
        return chunk

    def _change_sync(self, original: Any, path: Any, *args: Any, **named: Any) -> Any:
        self._require_sync(path)
        return original(path, *args, **named)

    async def _require(self, path: Any) -> None:
        from zarr.core.buffer import default_buffer_prototype

        store, keys = self._in_doubt(path)
        for key in keys:
            if await store.get(key, default_buffer_prototype()) is not None:
                self._seen.add((str(store), key))
                return
        if keys:
            raise _absent(path)

    def _require_sync(self, path: Any) -> None:
        store, keys = self._in_doubt(path)
        if keys and all(store.get_sync(key) is None for key in keys):
            raise _absent(path)

    def _in_doubt(self, path: Any) -> tuple[Any, list[str]]:
        """The store to ask, and keys of which it must have one, unless that is known."""
        from tidegraph.graph.dask.calls import class_names  # which imports numpy
        from tidegraph.graph.writes.zarr_identity import innermost, local_root, unwrapped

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
            is_known = is_known or _is_consolidated_only(root, posixpath.dirname(keys[0]))
        else:
            keys += _CONSOLIDATED
            is_known = any((str(store), key) in self._seen for key in keys)
        return store, [] if is_known else keys


def _is_consolidated_only(root: str, array: str) -> bool:
    """Its folder must have some chunks, since a mount that is lacking leaves an empty one."""
    if not any(os.path.exists(os.path.join(root, name)) for name in _CONSOLIDATED):
        return False
    with contextlib.suppress(OSError), os.scandir(os.path.join(root, array)) as entries:
        return any(entries)
    return False


def _absent(path: Any) -> OSError:
    """Not a ``FileNotFoundError``, which some callers would take for a missing chunk."""
    return OSError(
        f"this worker cannot see the Zarr array of {path}: it has been removed, or is not on "
        "storage that every worker can reach"
    )
