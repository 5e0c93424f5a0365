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
import struct
import tempfile
import uuid
from collections.abc import Iterable, Iterator

from tidegraph.graph.recipes import permits

_LONGEST_HINT = 40  # characters of the target's name, which leaves room for ours
_REMOVALS = 5
_PROBE = 1 << 16  # bytes
_ACCESS_LIST = "system.posix_acl_access"
_ENTRY, _OWNING_GROUP = struct.Struct("<HHI"), 4  # in an access list, after its version
_OF_THE_CONTENT = {"security.capability", "security.evm", "security.ima"}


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
    if stat.S_IMODE(os.stat(folder).st_mode) == mode:  # a default access list may have cut it
        return
    with contextlib.suppress(OSError):  # some file systems have no modes
        os.chmod(folder, mode)
        if mode & stat.S_IRWXG and (
            listed := _attributes(os.path.dirname(folder)).get(_ACCESS_LIST)
        ):
            os.setxattr(folder, _ACCESS_LIST, listed)  # the group's bits were only its mask


def discard(folder: str) -> None:
    """The rename fences at once, whereas removal could race with a run that is adding files."""
    condemned = f"{folder}-discarded"
    with contextlib.suppress(FileNotFoundError):
        os.rename(folder, condemned)
    for _ in range(_REMOVALS):  # a run that had already found the folder may add one more file
        shutil.rmtree(condemned, ignore_errors=True)
        if not os.path.lexists(condemned):
            break


def revoke(folder: str) -> None:
    """Discard one that may be concealed, for good."""
    with permits.revoking(folder):
        discard(folder)


def temporary(folder: str, suffix: str = "") -> str:
    """A name for this run alone."""
    return os.path.join(folder, uuid.uuid4().hex + suffix)


def finish(path: str, like: str) -> None:
    """Make a file durable, with the owner and permissions of ``like`` if that exists."""
    with open(path, "rb") as file:
        copy_access(like, path)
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


def copy_access(original: str, path: str) -> None:
    """Its owner, mode, access list and other extended attributes. Nobody else gains access."""
    with contextlib.suppress(FileNotFoundError):
        status = os.stat(original)
        give_away(path, status)
        mode = stat.S_IMODE(status.st_mode)
        theirs = _attributes(original)
        if os.stat(path).st_gid != status.st_gid:
            mode, theirs = _for_another_group(mode, theirs)
        for name in (_attributes(path).keys() & {_ACCESS_LIST}) - theirs.keys():  # inherited
            try:
                os.removexattr(path, name)
            except OSError:
                mode &= ~stat.S_IRWXG
        # The access list goes last, since it may forbid us to set the others.
        for name in sorted(theirs, key=lambda name: name.startswith("system.")):
            try:
                os.setxattr(path, name, theirs[name])
            except OSError:
                if name == _ACCESS_LIST:  # the group's bits were only that list's mask
                    mode &= ~stat.S_IRWXG
        with contextlib.suppress(OSError):
            if stat.S_IMODE(os.stat(path).st_mode) != mode:
                os.chmod(path, mode)


def give_away(path: str, like: os.stat_result) -> None:
    for owner in ((-1, like.st_gid), (like.st_uid, -1)):
        with contextlib.suppress(OSError):  # few users may
            os.chown(path, *owner)


def access_lists(path: str) -> list[bytes]:
    """Of any kind, but for those that only say what new files get."""
    lists = _attributes(path).items()
    return [x for name, x in lists if name.startswith("system.") and "default" not in name]


def _attributes(path: str) -> dict[str, bytes]:
    found = {}
    with contextlib.suppress(OSError, AttributeError):  # not every system has them
        for name in set(os.listxattr(path)) - _OF_THE_CONTENT:
            with contextlib.suppress(OSError):
                found[name] = os.getxattr(path, name)
    return found


def _for_another_group(mode: int, attributes: dict[str, bytes]) -> tuple[int, dict[str, bytes]]:
    """The file's group could not be kept, so the new one gets no more than everybody."""
    everybody = mode & stat.S_IRWXO
    if (listed := attributes.get(_ACCESS_LIST)) is None:
        return mode & (~stat.S_IRWXG | everybody << 3), attributes
    entries = (
        _ENTRY.pack(tag, rights & everybody if tag == _OWNING_GROUP else rights, who)
        for tag, rights, who in _ENTRY.iter_unpack(listed[4:])
    )
    return mode, attributes | {_ACCESS_LIST: listed[:4] + b"".join(entries)}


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
