"""Keep a file that has no data yet from taking the place of a result.

xarray, Iris and rioxarray create a file in the caller's process, with its variables declared and
empty, before any graph exists. That is a *skeleton*: it opens without complaint, and reads as NaN.

- A call that computes at once is pointed at a ``draft``, which is renamed when the call succeeds.
- A call with ``compute=False`` must leave its skeleton in place, as on any scheduler. It runs under
  ``displacing``, which keeps the previous file. A graph that fills the skeleton takes a ``Claim``,
  and that puts the previous file back until the new one is complete. So does the process's exit.
"""

import atexit
import contextlib
import os
import shutil
import threading
import time
import warnings
from collections.abc import Iterator
from typing import Final, NamedTuple

from tidegraph.errors import GraphError
from tidegraph.graph.writes import cleanup, staging
from tidegraph.graph.writes.cleanup import PREVIOUS, Signature, signature

_HDF5: Final = b"\x89HDF"
_COARSEST_TICK: Final = 2.0  # seconds
SPENT: Final = "was left as it was when an earlier attempt to write it failed: save it afresh"


class _Displaced(NamedTuple):
    folder: str  # holds the previous file, if there was one
    skeleton: Signature
    process: int


# All by real path.
_displaced: Final[dict[str, _Displaced]] = {}
_restored: Final[dict[str, Signature]] = {}  # previous files, back after a failure
_claimed: Final[set[str]] = set()
_changed: Final = threading.Condition()


def open_folder(folder: str) -> str:
    """Create a staging folder that will not outlast this process."""
    staging.create(folder)
    cleanup.watch(folder)
    return folder


def close_folder(folder: str) -> None:
    staging.discard(folder)
    cleanup.forget(folder)


def await_writers(*paths: str) -> None:
    """Wait for this process's graphs that write these files, as a serial program would have."""
    with _changed:
        _changed.wait_for(lambda: _claimed.isdisjoint(paths))


def can_swap(path: str) -> bool:
    """If not, the library is left to write in place, or to raise as it would in a serial run."""
    if not staging.is_replaceable(path):
        return False
    modes = set(staging.open_modes(path))
    if modes != {os.O_RDONLY}:
        return not modes
    with open(path, "rb") as file:
        return file.read(len(_HDF5)) != _HDF5  # HDF5 refuses to write what it is reading


@contextlib.contextmanager
def draft(named: str, *, appending: bool) -> Iterator[str]:
    """A path to write instead. If the block succeeds, it replaces the file, with any sidecars."""
    path = os.path.realpath(named)
    folder = open_folder(staging.folder_beside(path))
    try:
        drafted = os.path.join(folder, os.path.basename(named))
        before = signature(path)
        if appending and before:
            shutil.copyfile(path, drafted)
        yield drafted
        if appending and signature(path) != before:
            raise OSError(f"{named} was changed by somebody else while it was being added to")
        for entry in list(os.scandir(folder)):
            if entry.path != drafted and entry.is_file():
                shutil.move(entry.path, os.path.join(os.path.dirname(named), entry.name))
        if staging.has_other_names(path):
            shutil.copyfile(drafted, path)
        else:
            staging.finish(drafted, like=path)
            staging.commit(drafted, path)
    finally:
        close_folder(folder)


@contextlib.contextmanager
def displacing(path: str, *, appending: bool) -> Iterator[None]:
    """Keep the previous file while the block puts a skeleton at this real path."""
    folder = _take_displaced(path)  # several calls may add to one skeleton
    adding = folder is not None
    folder = folder or open_folder(staging.folder_beside(path))
    previous = os.path.join(folder, PREVIOUS)
    if not adding and os.path.exists(path):
        os.rename(path, previous)
    cleanup.watch(folder, path)
    try:
        if appending and not adding and os.path.exists(previous):
            shutil.copyfile(previous, path)
        yield
        staging.copy_access(previous, path)
    except BaseException:
        if not adding:
            cleanup.restore(folder, path)
            close_folder(folder)
        raise
    finally:
        if os.path.isdir(folder):
            _record(path, folder)


@contextlib.contextmanager
def flushing(path: str) -> Iterator[None]:
    """For a block that only closes handles: a skeleton is still a skeleton afterwards."""
    folder = _take_displaced(path)
    try:
        yield
    finally:
        if folder is not None:
            _record(path, folder)


@atexit.register
def _undo_unfilled() -> None:
    """Until this process ends, a skeleton may yet be filled, by any scheduler or by hand."""
    unfilled = []
    for path in list(_displaced):
        if (folder := _take_displaced(path)) is not None:
            os.rename(path, kept := _incomplete_name(path, folder))
            _restore(folder, path)
            close_folder(folder)
            unfilled.append(f"{path} was never filled, and is as it was: its skeleton is {kept}")
    if unfilled:
        warnings.warn("\n".join(unfilled), RuntimeWarning, stacklevel=1)


def _incomplete_name(path: str, folder: str) -> str:
    name = f"{path}.incomplete"
    return f"{name}-{folder[-8:]}" if os.path.lexists(name) else name


def _restore(folder: str, path: str) -> None:
    cleanup.watch(folder, path, [])  # so that it is not restored twice
    cleanup.restore(folder, path)


def _record(path: str, folder: str) -> None:
    with contextlib.suppress(OSError):  # a write within one tick of the disk's clock must show too
        os.utime(path, (earlier := time.time() - _COARSEST_TICK, earlier))
    _displaced[path] = _Displaced(folder, signature(path), os.getpid())
    cleanup.watch(folder, path, signature(path))


def _take_displaced(path: str) -> str | None:
    """The folder with the previous file, unless the skeleton has since been written to."""
    entry = _displaced.pop(path, None)
    if entry is None or entry.process != os.getpid():
        return None
    if entry.skeleton == signature(path):
        return entry.folder
    close_folder(entry.folder)
    return None


class Claim:
    """One graph's hold on the skeleton at a real path."""

    def __init__(self, path: str) -> None:
        self.path = path
        self.folder = staging.folder_beside(path)
        self.skeleton = os.path.join(self.folder, "skeleton")
        self._withdrawn = False
        self._is_disposable = False  # whether the skeleton holds nothing that exists only there
        self._before: Signature = None
        self._displaced: str | None = None

    def begin(self, *, withdraw: bool) -> None:
        """With ``withdraw``, move the skeleton to ``self.skeleton``. Else it is filled in place."""
        path = self.path
        if _restored.get(path, ()) == signature(path):
            raise GraphError(f"{path} {SPENT}")
        self._displaced = _take_displaced(path)
        self._is_disposable = self._displaced is not None
        if withdraw:
            open_folder(self.folder)
            # What may hold the only copy of other data stays where its owner will find it.
            kept = self.skeleton if self._is_disposable else _incomplete_name(path, self.folder)
            if not self._is_disposable:
                os.symlink(os.path.join(os.pardir, os.path.basename(kept)), self.skeleton)
            os.rename(path, kept)
            self._withdrawn = True
            self._settle_displaced(restore=True)
        self._before = signature(path)

    def end(self, *, succeeded: bool) -> bool:
        """Fence the graph's runs and tidy up. Returns whether the skeleton has gone unfilled."""
        close_folder(self.folder)
        if self._withdrawn:
            unfilled = not succeeded and signature(self.path) == self._before
        else:
            unfilled = not succeeded and self._is_disposable
            self._settle_displaced(restore=unfilled)
        if unfilled:
            _restored[self.path] = signature(self.path)
        return unfilled

    def _settle_displaced(self, *, restore: bool) -> None:
        folder, self._displaced = self._displaced, None
        if folder is not None:
            if restore:
                _restore(folder, self.path)
            close_folder(folder)


def reserve(paths: set[str]) -> None:
    """All at once, so that two graphs cannot each wait for the other."""
    with _changed:
        _changed.wait_for(lambda: _claimed.isdisjoint(paths))
        _claimed.update(paths)


def release(paths: set[str]) -> None:
    with _changed:
        _claimed.difference_update(paths)
        _changed.notify_all()
