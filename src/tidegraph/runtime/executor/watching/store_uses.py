"""See what a task does to Zarr's stores, and to remote storage through fsspec."""

import contextvars
import functools
import inspect
import json
import os
import posixpath
from collections.abc import Callable
from typing import Any, Final

from tidegraph.library_hooks import Hook, Hooks
from tidegraph.runtime.executor.files import file_watch, remote_files
from tidegraph.runtime.executor.files.file_watch import Closing, Finish, Use
from tidegraph.runtime.executor.files.shards import Cell
from tidegraph.runtime.executor.watching import uploads

_BY_METHOD: Final = {
    **dict.fromkeys(("exists", "isfile", "isdir", "info", "size"), Use.LOOK),
    **dict.fromkeys(("cat", "cat_file", "get", "get_file", "ls", "find"), Use.READ),
    **dict.fromkeys(("rm", "rm_file", "pipe", "pipe_file"), Use.MISS),  # the old one is gone
    "glob": Use.LIST,
}
# The chunks that are being put into a shard, and whether each was missing.
_patch: Final = contextvars.ContextVar[dict[Cell, bool] | None]("patch", default=None)


def place_of(store: Any) -> str | None:
    """Its folder or its URL."""
    if isinstance(store, str | os.PathLike):
        return os.path.expanduser(os.fsdecode(store))
    from tidegraph.integrations.writers.zarr import zarr_identity  # which imports numpy

    if hasattr(store, "fs") and hasattr(store, "root"):  # a mapper of fsspec's
        return _address(store.root, store.fs).replace(":/", "://", 1)
    if (root := zarr_identity.local_root(store)) is not None:
        return root
    if type(zarr_identity.unwrapped(store)).__name__ in ("FsspecStore", "ObjectStore"):
        return zarr_identity.store_address(store)
    return None


def report(place: str | None, use: Use) -> Finish | None:
    if place and "://" in place.removeprefix("file://"):
        return _report_remote(place, None, use)
    return file_watch.report(place, use)


@functools.cache
def mind_readers(wrote_chunk: Callable[[str, Any, bool, set[Cell] | None], None]) -> None:
    """These hooks are installed only once there is a half-written file to meet.

    That function is given a chunk's address, its ``StorePath``, whether it was missing, and for
    part of a shard, which chunks of that were written.
    """

    async def writes(original: Any, key: Any, *args: Any, **named: Any) -> None:
        if file_watch.minds_reads() and (place := place_of(key.store)):
            was_missing = bool(args or named) and not await key.exists()
            was_missing |= any((patch := _patch.get() or {}).values())
            _report_key(key, place, Use.MISS)  # the old one goes unread
            wrote_chunk(_address(f"{place}/{key.path}"), key, was_missing, set(patch) or None)
        await original(key, *args, **named)

    async def patches(original: Any, codec: Any, shard: Any, *args: Any) -> None:
        token = _patch.set({})
        try:
            await original(codec, shard, *args)
        finally:
            _patch.reset(token)

    async def writes_within(original: Any, chunk: Any, *args: Any, **named: Any) -> None:
        if (patch := _patch.get()) is not None:
            was_missing = chunk.shard_dict.get(chunk.chunk_coords) is None
            patch[tuple(chunk.chunk_coords)] = bool(args or named) and was_missing
        await original(chunk, *args, **named)

    asking: dict[str, Hook] = {f"AbstractFileSystem.{name}": _calls for name in _BY_METHOD}
    keys: dict[str, Hook] = {"StorePath.set": writes, "StorePath.delete": writes}
    keys["StorePath.get"] = _gets
    hooks: dict[str, dict[str, Hook]] = {
        "fsspec.spec": asking,
        "fsspec.asyn": {"sync": _awaits},
        "zarr.storage": keys,
    }
    hooks["zarr.codecs.sharding"] = {
        "ShardingCodec._encode_partial_single": patches,
        "_ShardingByteSetter.set": writes_within,
        "_ShardingByteSetter.delete": writes_within,
    }
    Hooks(hooks, everywhere=False).activate(True)


def _address(path: str, file_system: Any = None) -> str:
    from tidegraph.writes import addresses  # which imports numpy

    return addresses.of(path, file_system)


def _report_remote(path: Any, file_system: Any, use: Use) -> Finish | None:
    is_local = getattr(file_system, "local_file", False)  # as a cache of remote files says too
    if not isinstance(path, str) or (is_local and not hasattr(file_system, "fs")):
        return None
    from tidegraph.writes import addresses

    if not addresses.is_remote(address := _address(path, file_system)):
        return None
    with remote_files.using(file_system, path):
        return file_watch.report_address(address, use)


def _asks(name: str, args: tuple[Any, ...], call: Callable[[], Any]) -> Any:
    """The arguments are a file system and a path."""
    if not (file_watch.minds_reads() and args[1:] and (use := _BY_METHOD.get(name))):
        return call()
    if use is not Use.MISS:
        _report_remote(args[1], args[0], use)
    answer = call()
    if use is Use.MISS or (name == "exists" and not answer):
        _report_remote(args[1], args[0], Use.MISS)
    return answer


def _calls(original: Any, *args: Any, **named: Any) -> Any:
    return _asks(original.__name__, args, lambda: original(*args, **named))


def _awaits(original: Any, loop: Any, func: Any, *args: Any, **named: Any) -> Any:
    given = (func.__self__, *args) if hasattr(func, "__self__") else args
    name = getattr(func, "__name__", "")[1:] if given and hasattr(given[0], "protocol") else ""
    return _asks(name, given, lambda: original(loop, func, *args, **named))


async def _gets(original: Any, key: Any, *args: Any, **named: Any) -> Any:
    value = await original(key, *args, **named)
    place = place_of(key.store) if file_watch.minds_reads() else None
    if place and (value is not None or "://" in place):  # a missing chunk is read as fill values
        _report_key(key, place, Use.LOOK)
    return value


def _report_key(key: Any, place: str, use: Use) -> None:
    from tidegraph.integrations.writers.zarr import zarr_identity

    store = zarr_identity.unwrapped(key.store)
    with remote_files.using(getattr(store, "fs", None), f"{getattr(store, 'path', '')}/{key.path}"):
        report(f"{place}/{key.path}", use)


def _opens(original: Any, own: Any, path: Any, mode: Any = "rb", *args: Any, **named: Any) -> Any:
    """A text file comes here again in binary."""
    finish = _begin_upload(path, own) if mode in ("wb", "xb") else None
    try:
        opened = original(own, path, mode, *args, **named)
    except Exception:
        if finish is not None:
            finish(Closing())
        raise
    if finish is not None:
        uploads.watch(opened, finish)
    elif mode == "rb" and file_watch.minds_reads():
        _report_remote(path, own, Use.READ)
    return opened


def _opens_many(original: Any, own: Any) -> Any:
    """A cache makes these files without ``open``."""
    if not hasattr(own.fs, "open_many") or "a" in own.mode:
        return original(own)
    if "r" in own.mode:
        for file in own if file_watch.minds_reads() else ():
            _report_remote(file.path, own.fs, Use.READ)
        return original(own)
    for file, opened in zip(own, files := original(own), strict=True):  # nothing is sent yet
        if finish := _begin_upload(file.path, own.fs):
            uploads.watch(opened, finish)
    return files


def _begin_upload(path: Any, file_system: Any) -> Finish | None:
    """Dask's own writers have their own safeguards."""
    return _report_remote(path, file_system, Use.REPLACE) if file_watch.is_in_own_code() else None


async def _open_store(original: Any, store: Any, *args: Any, **named: Any) -> None:
    """That makes its folder, before Zarr knows what is to be in it."""
    if not store.read_only and not os.path.exists(store.root):
        file_watch.report(store.root, Use.ROOT)
    await original(store, *args, **named)


async def _save_metadata(original: Any, node: Any, *args: Any, **named: Any) -> None:
    """Zarr makes the parents of an array or a group only when it creates it."""
    if named.get("ensure_parents"):
        _report_new(node, is_array=hasattr(node, "shape"))
    await original(node, *args, **named)


async def _write_metadata(original: Any, place: Any, files: Any, *args: Any, **named: Any) -> None:
    """Newer releases create one without that method. They come here once its name is free."""
    if named.get("ensure_parents"):
        described = json.loads(files["zarr.json"].to_bytes()) if "zarr.json" in files else {}
        _report_new(place, is_array=".zarray" in files or "shape" in described)
    await original(place, files, *args, **named)


def _report_new(node: Any, *, is_array: bool) -> None:
    if root := place_of(node.store):
        if is_array:
            report(f"{root}/{node.path}", Use.FILL)
        else:
            report(posixpath.join(root, node.path), Use.SCRATCH)


def _saver(parameter: str, use_of: Callable[[dict[str, Any]], Use], inner: str = "") -> Hook:
    """For a function that writes all of a store, or of its ``inner`` part."""

    def hook(original: Any, *args: Any, **named: Any) -> Any:
        try:
            given = inspect.signature(original).bind(*args, **named).arguments | named
        except TypeError:
            return original(*args, **named)
        path, finish_root = place_of(given.get(parameter)), None
        if path and given.get(inner):
            path, finish_root = f"{path}/{given[inner]}", file_watch.report(path, Use.ROOT)
        use, is_lazy = use_of(given), not given.get("compute", True)
        if is_lazy and path and "://" not in path and not os.path.exists(path):
            use = Use.FILL
        finish = report(path, use)
        result = original(*args, **named)
        for own in filter(None, () if is_lazy else (finish, finish_root)):
            own(Closing())
        return result

    return hook


def _use_of_zarr(given: dict[str, Any]) -> Use:
    if given.get("mode") == "w" or given.get("overwrite"):
        return Use.REPLACE
    return Use.UPDATE


def _use_of_dataset(given: dict[str, Any]) -> Use:
    """Whether a remote store is new can be told only from the call."""
    adds = given.get("region") or given.get("append_dim") or given.get("mode") not in (None, "w-")
    is_remote = "://" in (place_of(given.get("store")) or "").removeprefix("file://")
    return Use.CREATE if is_remote and not adds else _use_of_zarr(given)


HOOKS: Final[dict[str, dict[str, Hook]]] = {
    "fsspec.spec": {"AbstractFileSystem.open": _opens},
    "fsspec.core": {"OpenFiles.__enter__": _opens_many},
    "zarr.storage": {"LocalStore._open": _open_store},
    "zarr.core.metadata.io": {"_write_metadata": _write_metadata},
    "zarr": {
        **dict.fromkeys(("AsyncArray._save_metadata", "AsyncGroup._save_metadata"), _save_metadata),
        **dict.fromkeys(("save", "save_array"), _saver("store", _use_of_zarr, "path")),
    },
    "xarray": {
        f"{kind}.to_zarr": _saver("store", _use_of_dataset, "group")
        for kind in ("Dataset", "DataArray", "DataTree")
    },
    "pyarrow.parquet": {"write_to_dataset": _saver("root_path", lambda _: Use.UPDATE)},
}
