"""Locks on names, among the processes of one machine. They end with their process.

Each is on a range of the null device. So it needs no file, which a task might list or a program
replace, and it never meets a library's own lock.
"""

import contextlib
import errno
import fcntl
import functools
import io
import os
import struct
from typing import Final

from xxhash import xxh3_64_intdigest

TOKENS: Final = 1 << 20
"""A holder's token is from 1 to this. It is the length of its range."""

_NO_ANALYSTS: Final = os.devnull, ".nc", ".nc4", ".h5", ".hdf5"
_NAMES: Final = 1 << 42
_LOCK: Final = struct.Struct("hhqqi4x")


def take(name: str, token: int) -> bool:
    """For this process alone."""
    try:
        _ask(fcntl.F_OFD_SETLK, fcntl.F_WRLCK, name, token)
    except OSError as error:
        if error.errno in (errno.EAGAIN, errno.EACCES):
            return False
        raise
    return True


def share(name: str) -> None:
    _ask(fcntl.F_OFD_SETLK, fcntl.F_RDLCK, name, 1)


def release(name: str) -> None:
    _ask(fcntl.F_OFD_SETLK, fcntl.F_UNLCK, name, TOKENS)


def holder(name: str) -> int:
    """The token of another process that has it, or 0."""
    kind, _, _, length, _ = _ask(fcntl.F_OFD_GETLK, fcntl.F_WRLCK, name, 1)
    return 0 if kind == fcntl.F_UNLCK else length


def has_own_lock() -> bool:
    """Whether this process has locked a file for itself, other than HDF5 does for its own."""
    for name in os.listdir("/proc/self/fdinfo"):
        with contextlib.suppress(OSError), io.FileIO(f"/proc/self/fdinfo/{name}") as about:
            is_locked = b" WRITE " in about.readall()
            if is_locked and not os.readlink(f"/proc/self/fd/{name}").endswith(_NO_ANALYSTS):
                return True
    return False


@functools.cache
def _device() -> int:
    return os.open(os.devnull, os.O_RDWR)


def _ask(command: int, kind: int, name: str, length: int) -> tuple[int, ...]:
    start = xxh3_64_intdigest(os.fsencode(name)) % _NAMES * TOKENS
    lock = _LOCK.pack(kind, os.SEEK_SET, start, length, 0)
    return _LOCK.unpack(fcntl.fcntl(_device(), command, lock))
