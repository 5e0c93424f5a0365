"""Keep a run that has outlived its graph, or its worker's lease, from changing a file.

A graph has a *fence* in each folder that it writes: a hidden folder, which its client creates and
removes (``claims``). A run changes a file only by a rename out of the fence or into it. So once the
fence has gone no run can, wherever it was frozen. This module is the executor's side of that.

A fence that is concealed is made by the run that needs it, as ``recipes.permits`` explains.
"""

import contextlib
import errno
import filecmp
import os
import shutil
import stat
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Final

import xxhash

from tidegraph.graph.recipes import fencing, permits
from tidegraph.graph.recipes.fencing import await_lease, current, fence_over, is_late
from tidegraph.graph.writes import durability, rivals, staging

_ENDED: Final = (
    "was not written, because its graph has ended, or something else has since taken over or "
    "emptied its folder"
)
_FOLLOWED: Final = ", or a fault has changed its data after a task that follows it began"
_UNSEEN: Final = ", or this worker lacks the mount on which the client sees that folder"


def has_ended(target: str) -> bool:
    """Whether the running graph may no longer change this real path."""
    fence = fence_over(target)
    return is_late() or (fence is not None and not fencing.stands(fence))


def refusal(target: str) -> OSError:
    may_be_unseen = not is_late() and fence_over(target) is not None
    if may_be_unseen and fence_over(target) in current().followed:
        return OSError(f"{target} {_ENDED}{_FOLLOWED}{_UNSEEN}")
    return OSError(f"{target} {_ENDED}{_UNSEEN * may_be_unseen}")


def require_turn(target: str) -> None:
    """For a change that is no rename, and so can only be checked just before it is made."""
    if has_ended(target):
        raise refusal(target)
    await_lease()


def draft_in(folder: str) -> str:
    return staging.temporary(folder, fencing.signature())


def restore(folder: str) -> bool:
    """Make a concealed folder, unless it has been revoked. While it is empty, it may go again."""
    if not fencing.is_permitted(folder):
        return False
    try:
        staging.create(draft := permits.draft_of(folder) + fencing.signature())
        staging.give_away(draft, os.stat(os.path.dirname(folder)))  # for the client to empty
        if is_permitted := fencing.is_permitted(folder):
            _moved(draft, folder)
        return is_permitted
    except FileNotFoundError:
        return False
    finally:
        with contextlib.suppress(OSError):
            os.rmdir(draft)


def add_to(folder: str, add: Callable[[], object]) -> bool:
    """Put something in a folder that may be concealed. False if that has gone for good."""
    while True:
        with contextlib.suppress(FileNotFoundError):
            add()
            return True
        if folder not in current().concealed:
            return False
        if not (restore(folder) or os.path.isdir(folder)):  # another run's may have settled
            return False


def _settle(fence: str, claim: str) -> None:
    """Make it stay for the other writes, as if it had never been concealed."""
    with contextlib.suppress(OSError):
        own, parent = os.stat(rivals.show(fence)), os.stat(os.path.dirname(fence))
        shared = stat.S_IWOTH | stat.S_IWGRP * (own.st_gid == parent.st_gid)
        if own.st_uid == parent.st_uid or own.st_mode & shared:  # so the client can remove it
            with open(os.path.join(fence, rivals.CLAIM), "x") as file:
                file.write(claim)
            rivals.show(file.name)
            staging.sync(fence, os.path.dirname(fence))
            permits.remove(fence, permits.PERMIT)


class Replacement:
    """One run's change to one file. Fill ``file`` and ``commit``, or ``remove``; then ``close``.

    It has a folder in the fence, which it takes from any earlier run that was changing that file.
    For a target that was not known in advance there is no fence, so that folder is beside the file,
    where any later change to the file takes it.
    """

    def __init__(self, target: str, home: str | None = None) -> None:
        """``home`` is a staging folder that is to serve as the fence."""
        self._target, self._fence = target, home or fence_over(target)
        home = self._fence or os.path.dirname(target)
        self._folder = _folder_for(target, home)
        may_go = home in current().concealed and not os.path.exists(f"{home}/{rivals.CLAIM}")
        self._sign = Path(draft_in(self._folder)) if may_go else None  # that the folder is in use
        await_lease()
        self._is_late = is_late() or not self._take_folder()
        if self._is_late:
            # A lost value of a finished graph is being made again. That is harmless only if the
            # file is already what this run would make it.
            self._folder = tempfile.mkdtemp()
        self.file = draft_in(self._folder)
        self._is_synced = self._is_in_place = False
        self._holder: str | None = None  # the outermost of the folders that were made for it

    def write(self, data: bytes | memoryview) -> None:
        """Fill ``file``, without having to open it again."""
        with open(self.file, "wb") as file:
            file.write(data)
            file.flush()
            staging.sync_opened(file.fileno())
        self._is_synced = True

    def commit(self) -> None:
        if self._is_late:
            exists = os.path.exists(self._target)
            self._require(exists and filecmp.cmp(self.file, self._target, shallow=False))
            return
        try:
            if not self._is_synced:
                staging.sync(self.file)
            await_lease()  # a run that replaces this one from now on will find its folder
            os.replace(self.file, self._target)
        except FileNotFoundError:
            self._commit_with_folders()
        self._is_in_place = True
        self._keep_fence()
        durability.sync_name(self._target, self._fence)

    def remove(self) -> None:
        if not self._is_late:
            await_lease()
            with contextlib.suppress(FileNotFoundError):
                os.rename(self._target, self.file)
            with contextlib.suppress(FileNotFoundError):  # an earlier run may have removed it
                staging.sync(os.path.dirname(self._target))
            self._keep_fence()
        self._require(not os.path.exists(self._target))

    def close(self) -> None:
        """A later run may have the folder by now, so remove only what is this run's."""
        if self._holder:
            shutil.rmtree(self._holder, ignore_errors=True)
        if not self._is_in_place:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(self.file)
        with contextlib.suppress(OSError):
            if self._sign and not self._is_late:
                self._sign.unlink()
            os.rmdir(self._folder)
            if self._fence in current().concealed:
                os.rmdir(self._fence)  # unless it is in use, or has settled
                permits.note_absence(self._fence)

    def _keep_fence(self) -> None:
        """Not before a change is made: until then, a task that precedes it may be run again."""
        if self._sign and self._fence and (claim := current().concealed.get(self._fence)):
            _settle(self._fence, claim)
            self._require(os.path.isdir(self._fence) or not fencing.is_permitted(self._fence))

    def _commit_with_folders(self) -> None:
        """Missing folders come out of the fence too, so that a late run cannot make them."""
        source, target = self.file, self._target
        try:
            while not os.path.lexists(folder := os.path.dirname(target)):
                os.mkdir(holder := draft_in(self._folder))
                self._holder = holder
                os.rename(source, os.path.join(holder, os.path.basename(target)))
                source, target = holder, folder
            while not _moved(source, target):
                (name,) = os.listdir(source)
                source, target = os.path.join(source, name), os.path.join(target, name)
        except FileNotFoundError:
            raise refusal(self._target) from None

    def _take_folder(self) -> bool:
        stray = _folder_for(self._target, os.path.dirname(self._target))
        if self._fence and os.path.exists(stray) and fencing.stands(self._fence):
            staging.discard(stray)
        return add_to(os.path.dirname(self._folder), self._create_folder)

    def _create_folder(self) -> None:
        try:
            staging.create(self._folder)
        except FileExistsError:
            staging.discard(self._folder)
            staging.create(self._folder)
        if self._sign:
            self._sign.touch(exist_ok=False)

    def _require(self, is_done: bool) -> None:
        if not is_done:
            raise refusal(self._target)


def _moved(source: str, target: str) -> bool:
    """False if another run has made that folder meanwhile."""
    await_lease()
    try:
        os.replace(source, target)
    except OSError as error:
        if error.errno not in (errno.EEXIST, errno.ENOTEMPTY):
            raise
        return False
    return True


def _folder_for(target: str, home: str) -> str:
    name = xxhash.xxh3_128_hexdigest(os.fsencode(os.path.relpath(target, home)))
    return os.path.join(home, f".tidegraph-{name}")
