"""Keep a run that was frozen while it wrote in place from writing among a later graph's data.

No rename can fence it. So it opens the file and locks it, and only then checks its turn. If a later
graph replaces the file, the run is left with the old one. One that writes in place finds the lock.
A lock may be refused, or be taken from a silent machine, so it also heeds the scheduler's doubts.
"""

import contextlib
import errno
import fcntl
import functools
import os
import struct
import tempfile
import time
from typing import IO, Final

import xxhash
from fsspec.implementations.local import LocalFileSystem

from tidegraph.filesystem.fencing import current, fence_over, refuse_if_silent
from tidegraph.writes import fences

# A run locks one byte, in its graph's span of a range that no file reaches.
_FIRST: Final = 1 << 62
_SPAN: Final = 1 << 22  # a byte for each process id
_END: Final = _FIRST + (_SPAN << 33)
_LOCK: Final = struct.Struct("hhqqi4x")
_STOPPING_SECONDS: Final = 10.0  # for a run that is awake to end


def open_file(target: str, mode: str) -> IO[bytes]:
    """To write or to append."""
    fences.require_turn(target)
    file = open(target, mode, opener=_without_emptying)  # noqa: SIM115 (the writer closes it)
    try:
        if os.path.isfile(target):
            _lock(file.fileno(), target)
            refuse_if_silent(current().caution)
            fences.require_turn(target)
            if "w" in mode:
                file.truncate(0)
            # As fsspec does, since that decides whether text gets a byte order mark.
            file.seek(0, os.SEEK_END if "a" in mode and _appends_stay_at_end() else os.SEEK_SET)
    except BaseException:
        file.close()
        raise
    return file


@functools.cache
def _appends_stay_at_end() -> bool:
    """Older releases of fsspec rewind a file that they open to append to."""
    with tempfile.NamedTemporaryFile(buffering=0) as sample:
        sample.write(b".")
        with LocalFileSystem().open(sample.name, "ab") as file:
            return bool(file.tell())


def _without_emptying(path: str, flags: int) -> int:
    return os.open(path, flags & ~os.O_TRUNC, 0o666)


def _lock(descriptor: int, target: str) -> None:
    graph = xxhash.xxh32_intdigest(os.fsencode(os.path.basename(fence_over(target) or "")))
    own, deadline = _FIRST + (graph + 1) * _SPAN, time.monotonic() + _STOPPING_SECONDS
    while _is_taken(descriptor, _FIRST, own) or _is_taken(descriptor, own + _SPAN, _END):
        if time.monotonic() > deadline:
            reason = "a paused worker is still writing it for an earlier graph: end that worker"
            raise BlockingIOError(errno.EAGAIN, reason, target)
        time.sleep(0.05)
    # Its file system may have no locks, or another program may have locked all of the file.
    with contextlib.suppress(OSError):
        _ask(descriptor, fcntl.F_OFD_SETLK, own + os.getpid() % _SPAN, 1)


def _is_taken(descriptor: int, start: int, end: int) -> bool:
    with contextlib.suppress(OSError):
        kind, _, first, length, _ = _ask(descriptor, fcntl.F_OFD_GETLK, start, end - start)
        return bool(kind != fcntl.F_UNLCK and first >= _FIRST and length == 1)
    return False


def _ask(descriptor: int, command: int, start: int, length: int) -> tuple[int, ...]:
    lock = _LOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, start, length, 0)
    return _LOCK.unpack(fcntl.fcntl(descriptor, command, lock))
