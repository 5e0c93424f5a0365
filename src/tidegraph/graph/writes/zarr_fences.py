"""In an executor, make Zarr's stores write through the running graph's ``fences``.

The stores' classes are changed, and not the tasks, so this also covers arrays that an analyst's own
object holds, and costs nothing when a graph is compiled.
"""

import asyncio
import contextlib
import functools
from typing import Any

from tidegraph.graph.recipes.fencing import await_lease, fence_over
from tidegraph.graph.writes import fences
from tidegraph.graph.writes.zarr_identity import absolute, local_root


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
        else:
            await original(store, key, *args, **named)

    return change


def _fenced_sync(original: Any) -> Any:
    def change(store: Any, key: str, *args: Any, **named: Any) -> None:
        if path := _fenced_path(store, key):
            _change(path, *args, **named)
        else:
            original(store, key, *args, **named)

    return change


def _fenced_path(store: Any, key: str) -> str | None:
    """A write that cannot be fenced does at least not begin on an expired lease."""
    await_lease()
    if store.read_only or (root := local_root(store)) is None:
        return None
    path = absolute(root, key)
    return path if fence_over(path) else None


def _change(path: str, value: Any = None) -> None:
    with contextlib.closing(fences.Replacement(path)) as replacement:
        if value is None:
            replacement.remove()
            return
        with open(replacement.file, "wb") as file:
            file.write(value.as_buffer_like())
        replacement.commit()
