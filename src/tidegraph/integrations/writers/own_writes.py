"""Fence what a library writes from the client, so that a paused call cannot spoil a later write.

A local file is changed by a rename out of the call's fence or into it, as a run does (``fences``).
Whoever has the next turn removes that fence. Remote storage has none, so the turn is checked before
each request, which is made as in ``uploads``, once the scheduler knows of its risk.
"""

import asyncio
import contextlib
import io
import os
import shutil
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import IO, Any, Final, NamedTuple

from tidegraph.filesystem import access
from tidegraph.graph.probing import class_names
from tidegraph.integrations import errands
from tidegraph.integrations.writers.remote import s3_objects, uploads
from tidegraph.integrations.writers.remote.conditions import Sender
from tidegraph.integrations.writers.zarr import zarr_identity
from tidegraph.library_hooks import Hook
from tidegraph.protocol.turns import Risk
from tidegraph.writes import addresses, interrupts, staging
from tidegraph.writes.claims import Claims


class _Turn(NamedTuple):
    claims: Claims
    require: Callable[[str], None]  # raises if it has been lost, at that address
    roots: list[str]  # addresses, with all that is below them


# Zarr and fsspec take it along to their own threads.
_turns: Final = ContextVar[tuple[_Turn, ...]]("turns", default=())

is_adding: Final = ContextVar("is_adding", default=False)
"""The running call writes among earlier data, which a file that a power cut emptied would spoil."""


@interrupts.contextmanager
def under(
    claims: Claims, require: Callable[[str], None], roots: list[str], errand: errands.Errand
) -> Iterator[None]:
    token = _turns.set((*_turns.get(), _Turn(claims, require, own := list(roots))))
    try:
        yield from errand.running()
        own.clear()  # a thread may have kept a copy of the context
    finally:
        _turns.reset(token)


def fence_of(path: str) -> str | None:
    """The running call's, over this real path. Raises if that call has lost its turn."""
    if (turn := _turn_over(path)) is None:
        return None
    turn.require(path)
    return turn.claims.fence_over(path)


def into_fence(file: str, path: str) -> str:
    """Move what is to replace this real path to where the next writer would take it away."""
    if (fence := fence_of(path)) is not None:
        try:
            os.rename(file, fenced := staging.temporary(fence))
            return fenced
        except OSError:  # a folder below the fence may be on another disk
            fence_of(path)
    return file


@contextlib.contextmanager
def open_new(named: str, mode: str) -> Iterator[IO[bytes]]:
    """Stands in for ``open``, for a small file."""
    path = os.path.realpath(named)
    is_plain = mode == "wb" and staging.is_replaceable(path) and not staging.has_other_names(path)
    if fence_of(path) is None or not is_plain:
        with open(named, mode) as file:
            yield file
        return
    yield (data := io.BytesIO())
    _put(path, data.getvalue(), like=path)


def _turn_over(address: str) -> _Turn | None:
    for turn in reversed(_turns.get()):
        if any(f"{address}/".startswith(f"{root}/") for root in turn.roots):
            return turn
    return None


def _put(path: str, data: Any, like: str | None = None) -> None:
    """It is made in its own folder, from which it may inherit a group or an access list."""
    fence_of(path)
    folder = os.path.dirname(path)
    made = staging.temporary(folder, ".partial")
    try:
        os.makedirs(folder, exist_ok=True)
        with open(made, "wb") as file:
            file.write(data)
        if is_adding.get() or os.path.exists(path):
            staging.sync(made)
        if like is not None:
            access.copy(like, made)
        os.replace(made := into_fence(made, path), path)
    except BaseException:
        with contextlib.suppress(OSError):
            os.unlink(made)
        fence_of(path)
        raise


def _remove(path: str) -> bool:
    """Whether it has gone. If not, the library is left to do it, or to say why it cannot."""
    if os.path.islink(path) or os.path.realpath(path) == os.path.realpath(os.curdir):
        fence_of(path)
        return False
    if (taken := into_fence(path, path)) == path:
        return not os.path.lexists(path)
    try:
        shutil.rmtree(taken) if os.path.isdir(taken) else os.unlink(taken)
    except OSError:
        fence_of(path)
        os.rename(taken, path)
        raise
    return True


def _address(store: Any, key: str) -> str | None:
    """If the running call has a turn there."""
    if not _turns.get() or store.read_only:
        return None
    address = f"{addresses.of(zarr_identity.store_address(store))}/{key}".rstrip("/")
    return address if _turn_over(address) else None


def _sender(address: str) -> Sender:
    """For a remote address at which the running call has a turn."""
    turn = _turn_over(address)
    assert turn is not None

    def check(risk: Risk) -> None:
        turn.claims.venture(risk)
        turn.require(address)

    return Sender(turn.claims.caution, check)


def _is_fill(original: Any, *args: Any, **named: Any) -> Any:
    """As in ``zarr_fences``."""
    is_wary = any(turn.claims.caution.is_wary for turn in _turns.get())
    return not is_wary and original(*args, **named)


async def _set(original: Any, store: Any, key: str, value: Any, *args: Any, **named: Any) -> None:
    address = _address(store, key)
    if address is None or args or named or "Buffer" not in class_names(value):
        await original(store, key, value, *args, **named)
    elif zarr_identity.local_root(store) is not None:
        await asyncio.to_thread(_put, address, value.as_buffer_like())
    elif not await uploads.change_key(store, key, value, _sender(address)):
        await original(store, key, value)


async def _delete(original: Any, store: Any, key: str) -> None:
    if (address := _address(store, key)) is None:
        await original(store, key)
    elif zarr_identity.local_root(store) is not None:
        if not await asyncio.to_thread(_remove, address):
            await original(store, key)
    elif not await uploads.change_key(store, key, None, _sender(address)):
        await original(store, key)


async def _delete_dir(original: Any, store: Any, prefix: str) -> None:
    if (address := _address(store, prefix)) is not None:
        fence_of(address)
        if (root := zarr_identity.local_root(store)) is not None:
            named = zarr_identity.absolute(root, prefix)
            if not (os.path.islink(named) or os.path.isfile(named)) and _remove(address):
                return
        elif uploads.risk_on(getattr(store, "fs", None)) is Risk.CERTAIN:
            _sender(address).check_plain()
        elif (kind := uploads.objects_on(store.fs)) is not s3_objects.S3Object:
            if kind:
                below = f"{store.path.rstrip('/')}/{prefix}".rstrip("/")
                await kind(store.fs, f"{below}/-").require_conditions(_sender(address).caution)
            _sender(address).check(Risk.CERTAIN)
    await original(store, prefix)


def _remove_files(original: Any, own: Any, path: Any, *args: Any, **named: Any) -> Any:
    """The ``rm`` of one of fsspec's file systems."""
    if _turns.get() and isinstance(path, str) and _turn_over(address := addresses.of(path, own)):
        fence_of(address)
        if addresses.is_remote(address):
            _sender(address).check_plain()
        is_folder = addresses.is_local(address) and os.path.isdir(address)
        if is_folder and named.get("recursive") and not os.path.islink(path) and _remove(address):
            return None
    return original(own, path, *args, **named)


def _checked(original: Any, *args: Any, **named: Any) -> Any:
    _check_all(Risk.CERTAIN)
    return original(*args, **named)


def _check_all(risk: Risk) -> None:
    for turn in _turns.get():
        for root in turn.roots[:1]:
            if addresses.is_remote(root):
                turn.claims.venture(risk)
            turn.require(root)


async def _checked_later(original: Any, *args: Any, **named: Any) -> Any:
    return await errands.change_later(_checked, original, *args, **named)


async def _set_if_not_exists(original: Any, *args: Any, **named: Any) -> Any:
    _check_all(Risk.NONE)  # it has a condition of its own, or goes through ``set``
    return await original(*args, **named)


async def _bulk_delete(original: Any, s3: Any, paths: list[str], **named: Any) -> Any:
    if _turns.get() and paths and not named and _turn_over(address := addresses.of(paths[0], s3)):
        sender = _sender(address)
        if not (left := await errands.change_later(s3_objects.delete_many, s3, paths, sender)):
            return paths
        paths = left
    return await _checked_later(original, s3, paths, **named)


def _of_store(kind: str) -> dict[str, Hook]:
    changes: dict[str, Hook] = {"set": _set, "delete": _delete, "delete_dir": _delete_dir}
    changes |= {"clear": _checked_later, "set_if_not_exists": _set_if_not_exists}
    changes |= dict.fromkeys(("set_sync", "delete_sync"), _checked)
    return {f"{kind}.{name}": hook for name, hook in changes.items()}


HOOKS: Final[dict[str, dict[str, Hook]]] = {
    "zarr.storage": _of_store("LocalStore") | _of_store("FsspecStore") | _of_store("ObjectStore"),
    **{f"zarr.core.buffer.{x}": {"NDBuffer.all_equal": _is_fill} for x in ("core", "cpu")},
    "fsspec.spec": {"AbstractFileSystem.rm": _checked},
    "fsspec.asyn": {"AsyncFileSystem._rm": _checked_later},
    "fsspec.implementations.local": {"LocalFileSystem.rm": _remove_files},
    "fsspec.implementations.arrow": {"ArrowFSWrapper.rm": _remove_files},
    "s3fs.core": {"S3FileSystem._bulk_delete": _bulk_delete},
}
# These delete many objects at once, with no conditions.
HOOKS.update(
    {
        "gcsfs.core": {"GCSFileSystem.rm": _checked, "GCSFileSystem._rm": _checked_later},
        "gcsfs.extended_gcsfs": {"ExtendedGcsFileSystem._rm": _checked_later},
        "adlfs.spec": {
            "AzureBlobFileSystem.rm": _checked,
            "AzureBlobFileSystem._rm": _checked_later,
        },
    }
)
