"""Build a file out of sight, and put it in place with one rename.

A write under way cannot be stopped, so no run writes to a name that another could use. Each works
in a *staging folder* beside the target. Only its owner creates that folder, and discarding it
fences every run that is still going: their writes and renames fail.
"""

import contextlib
import errno
import fcntl
import os
import shutil
import stat
import uuid
from collections.abc import Iterator

_LONGEST_HINT = 40  # characters of the target's name, which leaves room for ours


def folder_beside(path: str) -> str:
    """A fresh hidden name in the target's folder, so that a rename stays on one file system."""
    parent, name = os.path.split(path)
    return os.path.join(parent, f".{name[:_LONGEST_HINT]}.tidegraph-{uuid.uuid4().hex[:16]}")


def create(folder: str) -> None:
    """Workers may run as another user, so admit whoever could replace the target anyway."""
    os.mkdir(folder, stat.S_IRWXU)
    parent = os.stat(os.path.dirname(folder)).st_mode
    mode = stat.S_IRWXU | (parent & stat.S_ISGID)
    if not parent & stat.S_ISVTX:
        mode |= stat.S_IRWXG if parent & stat.S_IWGRP else 0
        mode |= stat.S_IRWXO if parent & stat.S_IWOTH else 0
    with contextlib.suppress(OSError):  # some file systems have no modes
        os.chmod(folder, mode)


def discard(folder: str) -> None:
    """The rename fences at once, whereas removal could race with a run that is adding files."""
    condemned = f"{folder}-discarded"
    with contextlib.suppress(FileNotFoundError):
        os.rename(folder, condemned)
    shutil.rmtree(condemned, ignore_errors=True)


def temporary(folder: str, suffix: str = "") -> str:
    """A name for this run alone."""
    return os.path.join(folder, uuid.uuid4().hex + suffix)


def finish(path: str, like: str) -> None:
    """Make a file durable, with the owner and permissions of ``like`` if that exists."""
    with open(path, "rb") as file:
        os.fsync(file.fileno())
    copy_access(like, path)


def sync(*paths: str) -> None:
    """Make files durable, or the names in folders."""
    for path in paths:
        try:
            descriptor = os.open(path, os.O_RDONLY)
        except PermissionError:  # one may be allowed to write what one may not read
            os.sync()
            continue
        try:
            os.fsync(descriptor)
        except OSError as error:
            if error.errno not in (errno.EINVAL, errno.ENOTSUP):  # not every kind of folder can
                raise
        finally:
            os.close(descriptor)


def copy_access(original: str, path: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        status = os.stat(original)
        for owner in ((-1, status.st_gid), (status.st_uid, -1)):
            with contextlib.suppress(OSError):  # few users may give a file away
                os.chown(path, *owner)
        with contextlib.suppress(OSError):
            os.chmod(path, stat.S_IMODE(status.st_mode))


def commit(finished: str, path: str) -> None:
    """Mark a task that calls this ``at_most_once``: it then starts on the scheduler's grant."""
    os.replace(finished, path)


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


def is_open_to_write(path: str) -> bool:
    """After a rename, whatever was written through such a handle would be lost."""
    return any(mode != os.O_RDONLY for mode in open_modes(path))
