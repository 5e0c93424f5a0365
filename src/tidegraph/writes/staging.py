"""Build a file out of sight, and put it in place with one rename.

A write under way cannot be stopped, so no run writes to a name that another could use. Each works
in a *staging folder*, one rename away. Only its owner creates that folder, and discarding it
fences every run that is still going: their writes and renames fail.
"""

import contextlib
import errno
import fcntl
import os
import shutil
import stat
import tempfile
import uuid
from collections.abc import Iterable, Iterator

from tidegraph.filesystem import access

_LONGEST_HINT = 40  # characters of the target's name, which leaves room for ours
_REMOVALS = 5
_PROBE = 1 << 16  # bytes


def folder_beside(path: str) -> str:
    """A fresh hidden name in the target's folder, so that a rename stays on one file system."""
    parent, name = os.path.split(path)
    return os.path.join(parent, f".{name[:_LONGEST_HINT]}.tidegraph-{uuid.uuid4().hex[:16]}")


def create(folder: str, *, is_readable: bool = False) -> None:
    """Workers may run as another user, so admit whoever could replace the target anyway."""
    parent = os.stat(os.path.dirname(folder)).st_mode
    mode = stat.S_IRWXU | (parent & stat.S_ISGID) | 0o055 * is_readable
    if not parent & stat.S_ISVTX:
        mode |= stat.S_IRWXG if parent & stat.S_IWGRP else 0
        mode |= stat.S_IRWXO if parent & stat.S_IWOTH else 0
    if not access.make_folder(folder, mode) or stat.S_IMODE(os.stat(folder).st_mode) == mode:
        return
    with contextlib.suppress(OSError):  # some file systems have no modes
        os.chmod(folder, mode)
        if mode & stat.S_IWGRP and (
            listed := access.attributes(os.path.dirname(folder)).get(access.LIST)
        ):
            os.setxattr(folder, access.LIST, listed)  # the group's bits were only its mask
            os.chmod(folder, mode)


def discard(folder: str) -> None:
    """The rename fences at once, whereas removal could race with a run that is adding files."""
    condemned = f"{folder}-discarded"
    with contextlib.suppress(FileNotFoundError):
        os.rename(folder, condemned)
    for _ in range(_REMOVALS):  # a run that had already found the folder may add one more file
        shutil.rmtree(condemned, ignore_errors=True)
        if not os.path.lexists(condemned):
            break


def temporary(folder: str, suffix: str = "") -> str:
    """A name for this run alone."""
    return os.path.join(folder, uuid.uuid4().hex + suffix)


def finish(path: str, like: str) -> None:
    """Make a file durable, with the owner and permissions of ``like`` if that exists."""
    with open(path, "rb") as file:
        access.copy(like, path)
        os.fsync(file.fileno())


def sync(*paths: str) -> None:
    """Make files durable, or the names in folders."""
    for path in paths:
        try:
            descriptor = os.open(path, os.O_RDONLY)
        except PermissionError:  # one may be allowed to write what one may not read
            os.sync()
            continue
        try:
            sync_opened(descriptor)
        finally:
            os.close(descriptor)


def sync_opened(descriptor: int) -> None:
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.ENOTSUP):  # not every kind of folder can
            raise


def require_room(folder: str, size: int = 0) -> None:
    """Raise if its disk is full, as it is after a write whose failure a library only logged."""
    with tempfile.TemporaryFile(dir=folder) as probe:
        for _ in range(1 + size // _PROBE):
            probe.write(os.urandom(_PROBE))  # a disk may compress
        probe.flush()
        os.fsync(probe.fileno())


def commit(finished: str, path: str) -> None:
    """Mark a task that calls this ``at_most_once``: it then starts on the scheduler's grant."""
    os.replace(finished, path)
    sync(os.path.dirname(path))


def is_replaceable(path: str) -> bool:
    """Whether this user may write this real path, and may also rename another file onto it."""
    parent = os.path.dirname(path)
    if not os.access(parent, os.W_OK | os.X_OK):
        return False
    if not os.path.exists(path):
        return True
    folder = os.stat(parent)
    guarded = folder.st_mode & stat.S_ISVTX
    if guarded and os.geteuid() not in (0, folder.st_uid, os.stat(path).st_uid):
        return False
    return os.path.isfile(path) and os.access(path, os.R_OK | os.W_OK)


def has_other_names(path: str) -> bool:
    """Hard links, which a rename would leave with the old content."""
    return os.path.exists(path) and os.stat(path).st_nlink > 1


def open_modes(path: str) -> Iterator[int]:
    """``O_RDONLY``, ``O_WRONLY`` or ``O_RDWR``, for each handle that this process has on a file."""
    if not os.path.exists(path):
        return
    wanted = os.stat(path)
    for descriptor in map(int, os.listdir("/dev/fd")):
        with contextlib.suppress(OSError):  # closed since it was listed
            if os.path.samestat(os.fstat(descriptor), wanted):
                yield fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE


def held_open(paths: Iterable[str]) -> set[str]:
    """Those on which this process has a handle, which a rename would leave with the old content."""
    held, found = set(), set()
    for descriptor in map(int, os.listdir("/dev/fd")):
        with contextlib.suppress(OSError):
            held.add(((status := os.fstat(descriptor)).st_dev, status.st_ino))
    for path in paths:
        with contextlib.suppress(OSError):
            if ((status := os.stat(path)).st_dev, status.st_ino) in held:
                found.add(path)
    return found


def is_open_to_write(path: str) -> bool:
    """After a rename, whatever was written through such a handle would be lost."""
    return any(mode != os.O_RDONLY for mode in open_modes(path))
