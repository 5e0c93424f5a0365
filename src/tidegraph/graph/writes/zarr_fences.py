"""In an executor, make Zarr's stores write through the running graph's ``fences``.

The stores' classes are changed, and not the tasks, so this also covers arrays that an analyst's own
object holds, and costs nothing when a graph is compiled.
"""

import asyncio
import contextlib
import functools
import os
from typing import Any

from tidegraph.graph.recipes.fencing import await_lease, fence_over, is_late
from tidegraph.graph.writes import durability, fences
from tidegraph.graph.writes.zarr_identity import local_root


@functools.cache
def install() -> None:
    import zarr.storage

    for kind in ("LocalStore", "FsspecStore", "ObjectStore"):
        for name in ("set", "delete", "set_sync", "delete_sync"):
            if original := getattr(store := getattr(zarr.storage, kind, None), name, None):
                wrap = _fenced_sync if name.endswith("_sync") else _fenced
                setattr(store, name, functools.wraps(original)(wrap(original)))


def _fenced(original: Any) -> Any:
    async def change(store: Any, key: str, *args: Any, **named: Any) -> None:
        if path := _fenced_path(store, key):
            await asyncio.to_thread(_change, path, *args, **named)
        elif is_late():
            _require_same(key, await store.get(key, _prototype()), *args, **named)
        else:
            await original(store, key, *args, **named)
            await asyncio.to_thread(_sync, store, key)

    return change


def _fenced_sync(original: Any) -> Any:
    def change(store: Any, key: str, *args: Any, **named: Any) -> None:
        if path := _fenced_path(store, key):
            _change(path, *args, **named)
        elif is_late():
            _require_same(key, store.get_sync(key), *args, **named)
        else:
            original(store, key, *args, **named)
            _sync(store, key)

    return change


def _fenced_path(store: Any, key: str) -> str | None:
    """A write that cannot be fenced does at least not begin on an expired lease."""
    await_lease()
    if store.read_only or (root := local_root(store)) is None:
        return None
    path = os.path.abspath(os.path.join(root, key))
    return path if fence_over(path) else None


def _prototype() -> Any:
    from zarr.core.buffer import default_buffer_prototype

    return default_buffer_prototype()


def _require_same(key: str, stored: Any, value: Any = None) -> None:
    """A lost value of a finished graph is being made again, and its write must change nothing."""
    old, new = (None if buffer is None else buffer.to_bytes() for buffer in (stored, value))
    if old != new:
        raise fences.refusal(key)


def _sync(store: Any, key: str) -> None:
    if (root := local_root(store)) is not None:
        path = os.path.join(os.path.realpath(root), key)
        durability.sync_in_place(path)
        if not os.path.exists(path) and os.path.isdir(os.path.dirname(path)):
            durability.sync_name(path, None)


def _change(path: str, value: Any = None) -> None:
    with contextlib.closing(fences.Replacement(path)) as replacement:
        if value is None:
            replacement.remove()
            return
        with open(replacement.file, "wb") as file:
            file.write(value.as_buffer_like())
        replacement.commit()
