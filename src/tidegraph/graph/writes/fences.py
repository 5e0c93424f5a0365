"""Keep a run that has outlived its graph, or its worker's lease, from changing a file.

A graph has a *fence* for each folder that it writes: a folder out of sight (``homes``), which its
client creates and removes (``claims``). A run changes a file only by a rename out of the fence or
into it. So once the fence has gone no run can, wherever it was frozen. This is the executor's side.
"""

import contextlib
import errno
import filecmp
import os
import shutil
import tempfile
import uuid
from typing import Final

import xxhash

from tidegraph.graph import homes
from tidegraph.graph.recipes import anchors, fencing, witnesses
from tidegraph.graph.recipes.fencing import await_lease, current, fence_over, folder_over, is_late
from tidegraph.graph.writes import durability, staging

_ENDED: Final = (
    "was not written, because its graph has ended, or something else has since taken over or "
    "emptied its folder"
)
_FOLLOWED: Final = ", or a fault has changed its data after a task that follows it began"
_UNSEEN: Final = (
    ", or this worker lacks the mount or the rights for {}, or joined after the call with narrower "
    "folders for data. The next call allows for those"
)


def has_ended(target: str) -> bool:
    """Whether the running graph may no longer change this real path."""
    folder = folder_over(target)
    return is_late() or (folder is not None and not fencing.stands(folder))


def refusal(target: str) -> OSError:
    if is_late() or (fence := fence_over(target)) is None:
        return OSError(f"{target} {_ENDED}")
    mind_reach(target)
    followed = _FOLLOWED * (fence in current().followed)
    return OSError(f"{target} {_ENDED}{followed}{_UNSEEN.format(fence)}")


def mind_reach(target: str) -> None:
    """If its fence is out of reach, leave a home that is not. A client takes the nearest."""
    if (folder := folder_over(target)) and not homes.can_serve(current().by_folder[folder], folder):
        with contextlib.suppress(OSError):
            if own := homes.make_stand_in(os.path.realpath(folder), f"-try-{uuid.uuid4().hex}"):
                shutil.rmtree(homes.whole(own))


def require_turn(target: str) -> None:
    """For a change that is no rename, and so can only be checked just before it is made."""
    if has_ended(target):
        raise refusal(target)
    await_lease()


def confirm(target: str, *, is_chunk: bool = False) -> None:
    """It has been put in place. Raises if the folder has lost what the graph put there before."""
    if folder := folder_over(target):
        witnesses.confirm(current().by_folder[folder], folder, target, is_chunk=is_chunk)


def placed(staging_folder: str) -> str:
    return fencing.placed(staging_folder, current().by_folder)


class Replacement:
    """One run's change to one file. Fill ``file`` and ``commit``, or ``remove``; then ``close``.

    It has a folder in the fence, which it takes from any earlier run that was changing that file.
    For a target that was not known in advance there is no fence, so that folder is beside the file,
    where any later change to the file takes it.
    """

    def __init__(self, target: str, home: str | None = None) -> None:
        """``home`` is a staging folder that is to serve as the fence."""
        self._target, self._top = target, home or folder_over(target)
        self._fence = home or (self._top and current().by_folder[self._top])
        beside = os.path.dirname(target)
        self._folder = _folder_for(target, self._top or beside, self._fence or beside)
        await_lease()
        self._is_late = is_late() or not self._take_folder()
        if self._is_late:
            # A lost value of a finished graph is being made again. That is harmless only if the
            # file is already what this run would make it.
            self._folder = tempfile.mkdtemp()
        self.file = staging.temporary(self._folder)
        self._is_synced = self._is_in_place = False
        self._holder: str | None = None  # the outermost of the folders that were made for it

    def write(self, data: bytes | memoryview) -> None:
        """Fill ``file``, without having to open it again."""
        with open(self.file, "wb") as file:
            file.write(data)
            file.flush()
            staging.sync_opened(file.fileno())
        self._is_synced = True

    def commit(self, *, is_chunk: bool = False) -> None:
        if self._is_late:
            exists = os.path.exists(self._target)
            self._require(exists and filecmp.cmp(self.file, self._target, shallow=False))
            return
        try:
            if not self._is_synced:
                staging.sync(self.file)
            self._rename(self.file, self._target)
        except FileNotFoundError:
            self._commit_with_folders()
        self._is_in_place = True
        durability.sync_name(self._target, self._top, self._fence or "")
        if self._top != self._fence:
            confirm(self._target, is_chunk=is_chunk)

    def remove(self) -> None:
        if not self._is_late:
            if self._top and self._fence and os.path.exists(self._target):
                witnesses.excuse(self._fence, self._top, self._target)
            with contextlib.suppress(FileNotFoundError):
                self._rename(self._target, self.file)
            with contextlib.suppress(FileNotFoundError):  # an earlier run may have removed it
                staging.sync(os.path.dirname(self._target))
        self._require(not os.path.exists(self._target))

    def close(self) -> None:
        """A later run may have the folder by now, so remove only what is this run's."""
        if self._holder:
            shutil.rmtree(self._holder, ignore_errors=True)
        if not self._is_in_place:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(self.file)
        with contextlib.suppress(OSError):
            os.rmdir(self._folder)

    def _rename(self, source: str, target: str) -> None:
        """One of them is in this run's folder. The other is reached from the fenced one."""
        await_lease()  # a run that replaces this one from now on will find its folder
        if not (self._top and self._fence):
            os.replace(source, target)
            return
        with anchors.reaching(self._fence, self._top) as top:
            try:
                if source.startswith(self._folder):
                    os.replace(source, os.path.relpath(target, self._top), dst_dir_fd=top)
                else:
                    os.replace(os.path.relpath(source, self._top), target, src_dir_fd=top)
            except OSError as error:
                if error.errno == errno.EXDEV:
                    raise refusal(self._target) from error
                raise

    def _moved(self, source: str, target: str) -> bool:
        """False if another run has made that folder meanwhile."""
        try:
            self._rename(source, target)
        except OSError as error:
            if error.errno not in (errno.EEXIST, errno.ENOTEMPTY):
                raise
            return False
        return True

    def _commit_with_folders(self) -> None:
        """Missing folders come out of the fence too, so that a late run cannot make them."""
        source, target = self.file, self._target
        try:
            while not os.path.lexists(folder := os.path.dirname(target)):
                os.mkdir(holder := staging.temporary(self._folder))
                self._holder = holder
                os.rename(source, os.path.join(holder, os.path.basename(target)))
                source, target = holder, folder
            while not self._moved(source, target):
                (name,) = os.listdir(source)
                source, target = os.path.join(source, name), os.path.join(target, name)
        except FileNotFoundError:
            raise refusal(self._target) from None

    def _take_folder(self) -> bool:
        stray = _folder_for(self._target, beside := os.path.dirname(self._target), beside)
        if self._top and self._fence and not anchors.holds(self._fence, self._top):
            return False
        if self._fence and os.path.exists(stray):
            staging.discard(stray)
        try:
            self._create_folder()
        except OSError as error:
            if error.errno != errno.ENOENT and (error.errno != errno.EROFS or not self._fence):
                raise
            return False
        return True

    def _create_folder(self) -> None:
        try:
            staging.create(self._folder)
        except FileExistsError:
            staging.discard(self._folder)
            staging.create(self._folder)

    def _require(self, is_done: bool) -> None:
        if not is_done:
            raise refusal(self._target)


def _folder_for(target: str, top: str, home: str) -> str:
    name = xxhash.xxh3_128_hexdigest(os.fsencode(os.path.relpath(target, top)))
    return os.path.join(home, f".tidegraph-{name}")
