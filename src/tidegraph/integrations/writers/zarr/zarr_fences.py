"""In an executor, make Zarr's stores write through the running graph's ``fences``.

The stores' classes are changed, and not the tasks, so this also covers arrays that an analyst's own
object holds, and costs nothing when a graph is compiled.
"""

import asyncio
import contextlib
import functools
import os
from typing import Any

from tidegraph.filesystem import fencing
from tidegraph.filesystem.fencing import await_lease, current, fence_over, is_late
from tidegraph.integrations.writers.remote import uploads
from tidegraph.integrations.writers.zarr import icechunk_files
from tidegraph.integrations.writers.zarr.zarr_identity import absolute, local_root
from tidegraph.library_hooks import Hook, Hooks
from tidegraph.writes import durability, fences


@functools.cache
def install() -> None:
    import zarr.storage  # noqa: F401 (now, and not in whichever thread first writes)

    icechunk_files.install()
    changes: dict[str, Hook] = {"set": _fenced, "delete": _fenced}
    changes |= {"set_sync": _fenced_sync, "delete_sync": _fenced_sync}
    kinds = ("LocalStore", "FsspecStore", "ObjectStore")
    hooks: dict[str, dict[str, Hook]] = {
        **{f"zarr.core.buffer.{x}": {"NDBuffer.all_equal": _is_fill} for x in ("core", "cpu")},
        "zarr.storage": {f"{kind}.{name}": changes[name] for kind in kinds for name in changes},
    }
    Hooks(hooks, everywhere=False).activate(True)


def _is_fill(original: Any, *args: Any, **named: Any) -> Any:
    """Zarr leaves such a chunk absent, and a late request could then make it."""
    return not current().caution.is_wary and original(*args, **named)


async def _fenced(original: Any, store: Any, key: str, *args: Any, **named: Any) -> None:
    if path := _fenced_path(store, key):
        await asyncio.to_thread(_change, path, *args, **named)
    elif is_late():
        _require_same(key, await store.get(key, _prototype()), *args, **named)
    elif store.read_only or not await _change_remote(store, key, *args, **named):
        await original(store, key, *args, **named)
        if current().has_zarr and local_root(store) is not None:
            await asyncio.to_thread(_sync, store, key)


def _fenced_sync(original: Any, store: Any, key: str, *args: Any, **named: Any) -> None:
    if path := _fenced_path(store, key):
        _change(path, *args, **named)
    elif is_late():
        _require_same(key, store.get_sync(key), *args, **named)
    else:
        original(store, key, *args, **named)
        if current().has_zarr and local_root(store) is not None:
            _sync(store, key)


def _fenced_path(store: Any, key: str) -> str | None:
    """A write that cannot be fenced does at least not begin on an expired lease."""
    fencing.confirm_reads()
    await_lease()
    if store.read_only or (root := local_root(store)) is None:
        return None
    path = absolute(root, key)
    # Several tasks may well write the same metadata at once, and one would fence the other.
    may_be_target = current().has_unknown and os.path.basename(key) not in durability.METADATA
    return path if fence_over(path) or (may_be_target and not os.path.isdir(path)) else None


def _sync(store: Any, key: str) -> None:
    path = os.path.realpath(absolute(str(local_root(store)), key))
    if os.path.isfile(path):
        durability.sync_in_place(path)
    elif os.path.isdir(os.path.dirname(path)):
        durability.sync_name(path, None)


async def _change_remote(store: Any, key: str, value: Any = None, byte_range: Any = None) -> bool:
    if local_root(store) is not None or byte_range or not current().has_zarr:
        return False
    return await uploads.change_key(store, key, value, uploads.running())


def _prototype() -> Any:
    from zarr.core.buffer import default_buffer_prototype

    return default_buffer_prototype()


def _require_same(key: str, stored: Any, value: Any = None) -> None:
    """A lost value of a finished graph is being made again, and its write must change nothing."""
    old, new = (None if buffer is None else buffer.to_bytes() for buffer in (stored, value))
    if old != new:
        raise fences.refusal(key)


def _change(path: str, value: Any = None) -> None:
    if fence_over(path) is None and not os.path.isdir(os.path.dirname(path)):
        if value is None:
            return
        if not is_late():
            os.makedirs(os.path.dirname(path), exist_ok=True)
    with contextlib.closing(fences.Replacement(path)) as replacement:
        if value is None:
            replacement.remove()
        else:
            replacement.write(value.as_buffer_like())
            replacement.commit(is_chunk=True)
