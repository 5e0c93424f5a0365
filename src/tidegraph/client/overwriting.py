"""Find out whether workers can write a data set again, before a library empties it from the client.

Only a task can tell: its worker may be confined, have another account, or lack the mount or the
credentials. One task speaks for all, unless the scheduler knows that workers' folders differ.
"""

import contextlib
import errno
import os
import tempfile
import time
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, Final, NamedTuple
from uuid import uuid4

from dask.base import get_annotations
from fsspec.core import url_to_fs

from tidegraph.client.connection import TICK
from tidegraph.errors import GraphError
from tidegraph.integrations.writers.remote import caches
from tidegraph.protocol.wire import AskWriters, WritersView
from tidegraph.writes import addresses, cleanup, skeletons

_REFUSALS: Final = errno.EACCES, errno.EPERM, errno.EROFS, errno.ENOENT
_KEY: Final = "try-writing"
_FIRST_WORKER_SECONDS: Final = 15.0
_JOINING_SECONDS: Final = 5.0


class Remote(NamedTuple):
    """A data set as its caller names it: a URL with options, or a path on a file system."""

    path: Any
    options: dict[str, Any] | None = None
    file_system: Any = None

    def opened(self) -> tuple[Any, str]:
        """A new file system, past any cache: one that Zarr uses is bound to its own loop."""
        if hasattr(own := getattr(self.path, "fs", self.file_system), "storage_options"):
            path = getattr(self.path, "root", None) or getattr(self.path, "path", self.path)
        else:
            own, path = url_to_fs(os.fspath(self.path), **self.options or {})
        while caches.is_cached(own) or hasattr(own, "sync_fs"):
            own = getattr(own, "sync_fs", None) or own.fs
        options = own.storage_options | {"asynchronous": False, "skip_instance_cache": True}
        return type(own)(*own.storage_args, **options), path


def require_writable(
    client: Any, trees: Iterable[str], remote: Remote | None, *, waits: bool, removes: bool
) -> None:
    """Only a call that ``waits`` for its graph anyway will wait long for a first worker."""
    for tree in trees:
        if addresses.is_remote(tree):
            refusal = remote and removes and _try_remote(client, remote, waits)
            advice = "Give workers credentials that their tasks can use"
        else:
            has_data = os.path.isdir(tree) and os.listdir(tree)
            refusal = _try_local(client, os.path.realpath(tree), waits, removes) if has_data else ""
            advice = "Write elsewhere, or start every worker with its parent folder in --data"
        if refusal:
            raise GraphError(
                f"{tree} was left as it is, since tasks might not be able to write it again "
                f"({refusal}). {advice}. To do without the old data, remove it first"
            )


def _try_local(client: Any, tree: str, waits: bool, removes: bool) -> str:
    fresh = os.path.join(os.path.dirname(tree), _trial_name())  # as its successor will be
    view = _writers(client, [tree, *[fresh] * removes])
    if not view.workers and not waits and all(view.able):
        return ""
    if view.workers and len({*view.able}) > 1 and not get_annotations().get("resources"):
        return f"{view.able.count(False)} of {view.workers} workers may not write there"
    if _are_like_us(view):
        return ""
    with contextlib.ExitStack() as stack:
        folders = [tree]
        if removes:
            with contextlib.suppress(OSError):
                os.mkdir(fresh)
                stack.callback(skeletons.close_folder, fresh)
                cleanup.watch(fresh)
                folders.append(fresh)
        return _ask_a_task(client, partial(_refusal, folders), waits or bool(view.workers))


def _try_remote(client: Any, remote: Remote, waits: bool) -> str:
    if _are_like_us(view := _writers(client, [])):
        return ""
    try:
        file_system, path = remote.opened()
        if not file_system.exists(path):
            return ""
    except Exception:  # it is not fsspec's, or else the library will say what is wrong
        return ""
    trial = partial(_remote_refusal, file_system, f"{path.rstrip('/')}/{_trial_name()}")
    return _ask_a_task(client, trial, waits or bool(view.workers))


def _trial_name() -> str:
    return f".tidegraph-try-{uuid4()}"


def _writers(client: Any, folders: list[str]) -> WritersView:
    """A worker says where it may write just after it has joined."""
    deadline = time.monotonic() + _JOINING_SECONDS
    while True:
        view: WritersView = client._connection.ask(AskWriters, folders).result
        if len(view.able) >= view.workers or time.monotonic() > deadline:
            return view
        time.sleep(TICK)


def _are_like_us(view: WritersView) -> bool:
    return not view.is_confined and view.accounts == [os.geteuid()]


def _ask_a_task(client: Any, trial: Callable[[], str], waits: bool) -> str:
    """A script that is going to start the workers itself must not wait for ever."""
    job = client._start_unnoticed({_KEY: (trial,)}, _KEY)
    try:
        return str(job.result(None if waits else _FIRST_WORKER_SECONDS))
    except TimeoutError:
        job.cancel()
        return "no worker has come to try it, so compute something first"


def _refusal(folders: list[str]) -> str:
    for folder in folders:
        try:
            tempfile.NamedTemporaryFile(dir=folder, prefix=".tidegraph-").close()
        except OSError as error:
            if error.errno in _REFUSALS:  # a full disk may have room once it is emptied
                return os.strerror(error.errno)
    return ""


def _remote_refusal(file_system: Any, path: str) -> str:
    try:
        file_system.pipe_file(path, b"")
    except Exception as error:  # each kind of storage has its own
        return repr(error)
    with contextlib.suppress(OSError):  # or it goes with the old data
        file_system.rm_file(path)
    return ""
