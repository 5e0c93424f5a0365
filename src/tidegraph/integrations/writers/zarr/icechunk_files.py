"""Make the files of an Icechunk repository in a local folder last. Icechunk syncs none of them.

A chunk is a file with a drawn name, and only the session that wrote it knows which. It is of no use
until that session is sent on or committed, so that is when it is synced. Icechunk tells neither its
folder nor those names, but both are in the MessagePack that a session is pickled as.
"""

import base64
import contextlib
import os
import re
import time
from typing import Any, Final

from tidegraph.library_hooks import Hooks
from tidegraph.writes import durability, staging

_ROOT: Final = re.compile(
    rb"local_file_system_object_store_provider\xa4path(?:([\xa0-\xbf])|\xd9(.)|\xda(..))", re.DOTALL
)
_ID: Final = re.compile(rb"\xc4\x0c(?=(.{12}))", re.DOTALL)  # a false one names no file
_CROCKFORD: Final = bytes.maketrans(
    b"ABCDEFGHIJKLMNOPQRSTUVWXYZ234567", b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"
)
_HISTORY: Final = ("manifests", "snapshots", "transactions")  # whose files never change
_COMMITS: Final = ("commit", "flush", "amend")  # each makes a snapshot
_MOVES: Final = (  # each changes a branch or a tag
    *("create_branch", "reset_branch", "delete_branch"),
    *("create_tag", "delete_tag", "rewrite_manifests"),
)
_WRITTEN_BACK: Final = 3600.0  # seconds, by when the system has synced a file unasked
_MOST_KNOWN: Final = 1_000_000

_known: Final[set[bytes | str]] = set()  # the ids of chunks, and other paths, that are synced


def install() -> None:
    """For good, since a session is often committed after its client has closed."""
    _hooks.activate(True)


def _read(holder: Any) -> tuple[str | None, set[bytes]]:
    """Of a session or its store: the local folder, and its chunks that may not be synced."""
    session = getattr(holder, "session", holder)
    if session.read_only or (root := _root_in(state := session._session.as_bytes())) is None:
        return None, set()
    return root, set(_ID.findall(state)) - _known


def _root_in(state: bytes) -> str | None:
    if not (found := _ROOT.search(state)):
        return None
    length = found[1][0] & 0x1F if found[1] else int.from_bytes(found[2] or found[3])
    return os.fsdecode(state[found.end() : found.end() + length])


def _note(names: set[Any]) -> None:
    if len(_known) > _MOST_KNOWN:
        _known.clear()
    _known.update(names)


def unsynced_chunks(holder: Any) -> list[str]:
    root, ids = _read(holder)
    return [] if root is None else _files_of(root, ids)


def _files_of(root: str, ids: set[bytes]) -> list[str]:
    names = (base64.b32encode(x).translate(_CROCKFORD).rstrip(b"=").decode() for x in ids)
    return list(filter(os.path.exists, (os.path.join(root, "chunks", name) for name in names)))


def _sync_chunks(holder: Any) -> str | None:
    root, ids = _read(holder)
    if root is not None:
        if files := _files_of(root, ids):
            staging.sync(*files, os.path.join(root, "chunks"), root)
        _note(ids)
    return root


def _sync_history(root: str | None) -> None:
    if root is None:
        return
    began, paths = time.time() - _WRITTEN_BACK, set()
    for folder in filter(os.path.isdir, (os.path.join(root, name) for name in _HISTORY)):
        for path in {entry.path for entry in os.scandir(folder)} - _known:
            with contextlib.suppress(FileNotFoundError):  # another commit's draft
                if os.stat(path).st_mtime > began:
                    staging.sync(path)
                paths.add(path)
        staging.sync(folder)
    durability.sync_trees([os.path.join(root, "refs")], began)
    if os.path.exists(index := os.path.join(root, "repo")):  # Icechunk 2's branches and tags
        staging.sync(index)
    durability.sync_prepared([root])
    _note(paths)


def _send(original: Any, holder: Any) -> Any:
    state = original(holder)
    _sync_chunks(holder)
    return state


def _receive(original: Any, holder: Any, state: Any) -> None:
    original(holder, state)
    _note(_read(holder)[1])


def _commit(original: Any, session: Any, *args: Any, **named: Any) -> Any:
    root = _sync_chunks(session)
    snapshot = original(session, *args, **named)
    _sync_history(root)
    return snapshot


async def _commit_later(original: Any, session: Any, *args: Any, **named: Any) -> Any:
    root = _sync_chunks(session)
    snapshot = await original(session, *args, **named)
    _sync_history(root)
    return snapshot


def _move(original: Any, repository: Any, *args: Any, **named: Any) -> Any:
    result = original(repository, *args, **named)
    _sync_history(_root_in(repository._repository.as_bytes()))
    return result


async def _move_later(original: Any, repository: Any, *args: Any, **named: Any) -> Any:
    result = await original(repository, *args, **named)
    _sync_history(_root_in(repository._repository.as_bytes()))
    return result


async def _set(original: Any, store: Any, *args: Any, **named: Any) -> None:
    """Icechunk would make the folder on this worker's own disk, and the commit would succeed."""
    if not hasattr(store, "_tidegraph_root"):
        is_forked = vars(store).get("_for_fork")  # as Icechunk 1 has it
        is_forked = is_forked or getattr(store._store.session, "is_fork", False)
        store._tidegraph_root = _read(store)[0] if is_forked else None
    root = getattr(store, "_tidegraph_root", None)
    if root is not None and not os.path.isdir(os.path.join(root, "snapshots")):
        raise OSError(
            f"this worker cannot see the Icechunk repository {root}: it has been removed, or is "
            "not on storage that every worker can reach"
        )
    await original(store, *args, **named)


_hooks: Final = Hooks(
    {
        "icechunk.session": {
            **{f"Session.{name}": _commit for name in _COMMITS},
            **{f"Session.{name}_async": _commit_later for name in _COMMITS},
            "ForkSession.__getstate__": _send,
            "ForkSession.__setstate__": _receive,
        },
        "icechunk.repository": {
            **{f"Repository.{name}": _move for name in _MOVES},
            **{f"Repository.{name}_async": _move_later for name in _MOVES},
        },
        "icechunk.store": {
            "IcechunkStore.__getstate__": _send,
            "IcechunkStore.__setstate__": _receive,
            "IcechunkStore.set": _set,
        },
    },
    everywhere=False,
)
