"""Keep a file that has no data yet from taking the place of a result.

xarray, Iris and rioxarray create a file in the caller's process, with its variables declared and
empty, before any graph exists. That is a *skeleton*: it opens without complaint, and reads as NaN.

- A call that computes at once is pointed at a ``draft``, which is renamed when the call succeeds.
- A call with ``compute=False`` must leave its skeleton in place, as on any scheduler. It runs under
  ``displacing``, which keeps the previous file. A graph that fills the skeleton takes a ``Claim``,
  and that puts the previous file back until the new one is complete. So does the process's exit.
- A file that a rename cannot replace is written in place, under ``displacing`` too, with a copy.
"""

import atexit
import contextlib
import os
import shutil
import tempfile
import threading
import time
import warnings
from collections.abc import Callable, Iterator
from typing import Final, NamedTuple

from tidegraph.errors import GraphError
from tidegraph.filesystem import access
from tidegraph.writes import abandoned, cleanup, interrupts, locks, sidecars, staging
from tidegraph.writes.cleanup import COPY, FENCE, PREVIOUS, Signature, signature

_HDF5: Final = b"\x89HDF"
_COARSEST_TICK: Final = 2.0  # seconds
SKELETON: Final = "skeleton"  # in a staging folder
SPENT: Final = "has lost its skeleton, to a failed attempt or to another writer: save it afresh"


class Saving(NamedTuple):
    """What is known of one call of a library's saver."""

    appending: bool = False
    sidecars: Callable[[], list[str]] = list  # of what is at the path
    close: Callable[[], None] = lambda: None  # whatever the library still has open on the file
    is_unfilled: Callable[[], bool] = bool  # whether it has left anything for a graph to store
    spoil: Callable[[], None] = lambda: None  # keep that from ever being stored
    fence: str | None = None  # of its turn
    into_fence: Callable[[str, str], str] = lambda file, _: file  # as in ``own_writes``


class _Kept(NamedTuple):
    folder: str  # holds the previous file, if there was one
    saving: Saving

    @property
    def is_copy(self) -> bool:
        return os.path.exists(os.path.join(self.folder, COPY))


class _Displaced(NamedTuple):
    kept: _Kept
    skeleton: Signature
    process: int


# All by real path.
_displaced: Final[dict[str, _Displaced]] = {}
_restored: Final[dict[str, Signature]] = {}  # previous files, back after a failure
_claimed: Final[dict[str, object]] = {}  # with whoever has each
_outgoing: Final[dict[str, Signature]] = {}  # what is there until a worker replaces it
_guard: Final = threading.RLock()  # taken itself: Ctrl-C can part a condition from its ``with``
_changed: Final = threading.Condition(_guard)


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
    with _guard:
        _changed.wait_for(lambda: _claimed.keys().isdisjoint(paths))


def is_for_a_worker(path: str) -> bool:
    return path in _outgoing


def is_outgoing(path: str) -> bool:
    """Whether a worker has yet to put this file in place, for one of this process's graphs."""
    return (before := _outgoing.get(path, ())) != () and before == signature(path)


def can_swap(path: str) -> bool:
    """If not, the library is left to write in place, or to raise as it would in a serial run."""
    if not staging.is_replaceable(path):
        return False
    modes = set(staging.open_modes(path))
    if modes != {os.O_RDONLY}:
        return not modes
    with open(path, "rb") as file:
        return file.read(len(_HDF5)) != _HDF5  # HDF5 refuses to write what it is reading


def part_from_links(named: str) -> None:
    """Give a name its own copy of a file, so that writing to it spares the file's other names."""
    parent, name = os.path.split(named)
    path = os.path.join(parent := os.path.realpath(parent), name)
    is_shared = os.path.islink(path) or staging.has_other_names(path)
    if not (is_shared and os.path.isfile(path) and os.access(parent, os.W_OK | os.X_OK)):
        return
    await_writers(os.path.realpath(path))
    folder = open_folder(staging.folder_beside(path))
    try:
        shutil.copyfile(path, copy := staging.temporary(folder))
        staging.sync(copy)
        os.replace(copy, path)
    finally:
        close_folder(folder)


@interrupts.contextmanager
def draft(named: str, saving: Saving) -> Iterator[str]:
    """A path to write instead. If the block succeeds, it replaces the file, with any sidecars."""
    path = os.path.realpath(named)
    beside = os.path.join(os.path.dirname(saving.fence or path), os.path.basename(path))
    folder = open_folder(staging.folder_beside(beside))
    try:
        drafted = os.path.join(folder, os.path.basename(named))
        before = signature(path)
        if saving.appending and before:
            shutil.copyfile(path, drafted)
            for sidecar in filter(os.path.isfile, saving.sidecars()):
                shutil.copy(sidecar, folder)
        yield drafted
        staging.require_room(folder)
        locks.require_free(path)
        if saving.appending and signature(path) != before:
            raise OSError(f"{named} was changed by somebody else while it was being added to")
        old = saving.sidecars()
        if staging.has_other_names(path):
            fenced = saving.into_fence(drafted, path)
            with displacing(path, Saving(fence=saving.fence), in_place=True):
                cleanup.overwrite(fenced, path)
        else:
            staging.finish(drafted, like=path)
            staging.commit(saving.into_fence(drafted, path), path)
        new = [e.path for e in os.scandir(folder) if e.path != drafted and e.is_file()]
        sidecars.replace(new, os.path.realpath(os.path.dirname(named)), old)
    finally:
        close_folder(folder)


@interrupts.contextmanager
def displacing(path: str, saving: Saving, *, in_place: bool) -> Iterator[None]:
    """Keep the previous file while the block writes this real path, and until that is filled."""
    old = saving.sidecars()
    earlier = _take_displaced(path)  # several calls may add to one skeleton
    kept = earlier or _Kept(_keep_previous(path, in_place=in_place), saving)
    previous = os.path.join(kept.folder, PREVIOUS)
    if saving.fence is not None:
        with contextlib.suppress(OSError):  # not every file system has links
            os.symlink(saving.fence, os.path.join(kept.folder, FENCE))
    cleanup.watch(kept.folder, path)
    try:
        if kept.is_copy or earlier:
            abandoned.post(path, kept.folder, is_filling=True)
        if not earlier:
            if os.path.exists(previous):
                staging.sync(kept.folder)
                if saving.appending:
                    shutil.copyfile(previous, path)
            sidecars.set_aside(kept.folder, old, leave_copies=saving.appending)
        try:
            yield
        finally:
            sidecars.note_new(kept.folder, saving.sidecars())
        access.copy(previous, path)
        if not (is_unfilled := saving.is_unfilled()):
            saving.close()
            _make_durable(path, kept)
        staging.require_room(kept.folder)
    except BaseException:
        if earlier:
            _record(path, kept)
        else:
            with contextlib.suppress(cleanup.Ousted):
                _restore(path, kept)
        raise
    if is_unfilled:
        _record(path, kept)
    else:  # all its data was in memory, or has been computed: it is a result
        _let_go(path, kept)


def _let_go(path: str, kept: _Kept) -> None:
    abandoned.withdraw(path, kept.folder)
    close_folder(kept.folder)


def _keep_previous(path: str, *, in_place: bool) -> str:
    is_writable = os.access(os.path.dirname(path), os.W_OK | os.X_OK)
    place = path if is_writable else os.path.join(tempfile.gettempdir(), os.path.basename(path))
    folder = open_folder(staging.folder_beside(place))
    try:
        if in_place:
            shutil.copyfile(path, partial := staging.temporary(folder))
            staging.finish(partial, like=path)
            staging.commit(partial, os.path.join(folder, COPY))
            abandoned.note_birth(path, folder)
        else:
            if not (exists := os.path.exists(path)):
                open(os.path.join(folder, abandoned.FIRST), "w").close()
            open(os.path.join(folder, abandoned.BEGAN), "w").close()
            cleanup.watch(folder, path, [])  # if we die, and the path is empty
            abandoned.post(path, folder, is_filling=True)
            if exists:
                os.rename(path, os.path.join(folder, PREVIOUS))
    except BaseException:
        if not os.path.exists(os.path.join(folder, PREVIOUS)):
            abandoned.withdraw(path, folder)
            close_folder(folder)
        raise
    return folder


def _make_durable(path: str, kept: _Kept | None) -> None:
    """Before the previous file is let go."""
    own = cleanup.sidecars_in(kept.folder)[1] if kept else []
    staging.sync(*filter(os.path.exists, [path, *own]), os.path.dirname(path))


@interrupts.contextmanager
def flushing(path: str) -> Iterator[None]:
    """For a block that only closes handles: a skeleton is still a skeleton afterwards."""
    kept = _take_displaced(path)
    try:
        yield
    finally:
        if kept is not None:
            _record(path, kept)


@atexit.register
def _undo_unfilled() -> None:
    """Until this process ends, a skeleton may yet be filled, by any scheduler or by hand."""
    unfilled = []
    for path in list(_displaced):
        if (kept := _take_displaced(path)) is not None:
            news = f"{path} was never filled, and is as it was"
            with contextlib.suppress(OSError):  # its folder may be read-only
                _take_away(path, name := _incomplete_name(path, kept.folder), kept)
                news += f": its skeleton is {name}"
            _restore(path, kept)
            unfilled.append(news)
    if unfilled:
        warnings.warn("\n".join(unfilled), RuntimeWarning, stacklevel=1)


def _incomplete_name(path: str, folder: str) -> str:
    name = f"{path}.incomplete"
    return f"{name}-{folder[-8:]}" if os.path.lexists(name) else name


def _take_away(path: str, name: str, kept: _Kept) -> None:
    if kept.is_copy:
        shutil.copyfile(path, name)
        access.copy(path, name)
    else:
        os.rename(path, name)


def _restore(path: str, kept: _Kept) -> None:
    """If that fails, the folder stays, with the previous file in it."""
    if kept.is_copy:  # the library's handles are on the very file that is being put back
        with contextlib.suppress(Exception):
            kept.saving.close()
    cleanup.watch(kept.folder, path, None if kept.is_copy else [])  # a rename is not done twice
    try:
        cleanup.restore(kept.folder, path)
    finally:
        abandoned.withdraw(path, kept.folder)
    close_folder(kept.folder)


def _record(path: str, kept: _Kept) -> None:
    if os.path.islink(fence := os.path.join(kept.folder, FENCE)):
        if not os.path.exists(fence):
            abandoned.withdraw(path, kept.folder)
            return  # what is at the path may be another writer's, and no skeleton
        os.unlink(fence)
    with contextlib.suppress(OSError):  # a write within one tick of the disk's clock must show too
        os.utime(path, (earlier := time.time() - _COARSEST_TICK, earlier))
    _displaced[path] = _Displaced(kept, signature(path), os.getpid())
    cleanup.watch(kept.folder, path, signature(path))
    with contextlib.suppress(OSError):  # or after a power cut it would pass for another's work
        staging.sync(path)
    abandoned.post(path, kept.folder)


def note_saved(path: str, *, appended: bool) -> None:
    """A call has saved it whole, perhaps over a skeleton that is yet to be filled."""
    if not appended:
        _take_displaced(path, is_replaced=True)
        if (notice := abandoned.read(path)) is not None and notice.skeleton is None:
            cleanup.withdraw_notice(notice.folder, path)
    elif (notice := abandoned.read(path)) is not None:
        with contextlib.suppress(OSError):
            open(os.path.join(notice.folder, abandoned.ADDED), "w").close()


def _take_displaced(path: str, *, is_replaced: bool = False) -> _Kept | None:
    """Where the previous file is, unless the skeleton has since been written to."""
    entry = _displaced.pop(path, None)
    if entry is None or entry.process != os.getpid():
        return None
    folder, now = entry.kept.folder, signature(path)
    if not abandoned.withdraw(path, folder):
        cleanup.forget(folder)
        is_replaced = True
    elif entry.skeleton == now and not is_replaced:
        return entry.kept
    else:
        is_another = now and entry.skeleton and now[0] != entry.skeleton[0]
        is_replaced |= bool(is_another) and not os.path.exists(f"{folder}/{abandoned.ADDED}")
        close_folder(folder)
    if is_replaced:
        _restored[path] = now
        entry.kept.saving.spoil()
    return None


class Claim:
    """One graph's hold on the skeleton at a real path.

    A skeleton is *disposable* if this process saw it made, and nothing has written to it since.
    Any other may hold the only copy of some data, so it stays at its path until it is replaced.
    """

    def __init__(self, path: str) -> None:
        self.path = path
        self.folder = staging.folder_beside(path)
        self._has_begun = self._withdrawn = self._is_disposable = False
        self._before: Signature = None
        self._kept: _Kept | None = None

    def begin(self, placed: Callable[[str], str], *, withdraw: bool) -> None:
        """With ``withdraw``, workers find it in its staging folder. Else it is filled in place."""
        path, self.folder = self.path, placed(self.folder)
        skeleton = os.path.join(self.folder, SKELETON)
        self._kept = kept = _take_displaced(path)
        if kept is None and _restored.get(path, ()) == signature(path):
            raise GraphError(f"{path} {SPENT}")
        self._has_begun, self._is_disposable = True, kept is not None
        self._before = signature(path)
        if kept is not None:
            cleanup.watch(kept.folder, path)  # half filled, it is still no result
            if not withdraw:
                abandoned.post(path, kept.folder, is_filling=True)
        if withdraw:
            open_folder(self.folder)
            if kept is None:
                os.symlink(path, skeleton)
            else:
                sidecars.withdraw(kept.folder, self.folder)
                _take_away(path, skeleton, kept)
                self._kept = None
                _restore(path, kept)
            self._withdrawn, self._before = True, signature(path)
            _outgoing[path] = self._before
            if kept is None or kept.saving.appending:
                locks.note_basis(self.folder, path)
            staging.sync(skeleton, self.folder, os.path.dirname(path))

    def end(self, *, succeeded: bool, is_ousted: bool = False) -> bool:
        """Fence the graph's runs and tidy up. Returns whether the skeleton has gone unfilled.

        ``is_ousted`` says that another writer has had its turn since, as when this one was paused.
        """
        close_folder(self.folder)
        kept, self._kept = self._kept, None
        unfilled = not succeeded and self._is_disposable
        if self._withdrawn:
            unfilled = unfilled and signature(self.path) == self._before
        elif succeeded and self._has_begun:
            try:
                _make_durable(self.path, kept)
            except OSError:
                if kept is not None:
                    _restore(self.path, kept)
                raise
            if kept is not None:
                _let_go(self.path, kept)
        elif kept is not None and is_ousted and signature(self.path) != self._before:
            _let_go(self.path, kept)
        elif kept is not None:
            _restore(self.path, kept)
        if unfilled:
            _restored[self.path] = signature(self.path)
        return unfilled


def reserve(paths: set[str], owner: object) -> None:
    """All at once, so that two graphs cannot each wait for the other."""
    with _guard:
        _changed.wait_for(lambda: _claimed.keys().isdisjoint(paths))
        _claimed.update(dict.fromkeys(paths, owner))


def release(owner: object) -> None:
    with _guard:
        for path in [path for path in _claimed if _claimed[path] is owner]:
            del _claimed[path]
            _outgoing.pop(path, None)
        _changed.notify_all()
