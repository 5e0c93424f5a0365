"""Pickled cores, from which a segment can be replayed once older ones have gone.

A scheduler's core can hold gigabytes, and must not stand still while they are written. So a
forked child pickles its copy-on-write image of the core, and the parent pays only for the fork.
"""

import errno
import gc
import os
import signal
import warnings
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any, BinaryIO, Final, NoReturn

from xxhash import xxh3_64

from tidegraph.eventlog import flat_pickle, frames
from tidegraph.eventlog.frames import LogError

_END: Final = b"snapshot"
_TRAILER_BYTES: Final = len(_END) + 8
_UNPICKLABLE: Final = 255  # the child's other exit statuses are error numbers


class Unloadable(LogError):
    """A snapshot is just as it was written, so the fault is with whoever is reading it."""


def start(
    core: object, path: Path, chore: Callable[[], None] = lambda: None, needs: Iterable[int] = ()
) -> int:
    """Begin to write ``core`` as it is now. Gives the pid to pass to :func:`wait`.

    The child does its ``chore`` first, with only those of the parent's files that it ``needs``.
    """
    fd = frames.create(path)
    try:
        with warnings.catch_warnings():
            # Python warns of forking beside threads. The child takes none of their locks.
            warnings.simplefilter("ignore", DeprecationWarning)
            pid = os.fork()
        if pid == 0:
            _write_and_exit(core, fd, chore, needs)
        return pid
    finally:
        os.close(fd)


def wait(pid: int) -> None:
    """Block until the snapshot is complete, or raise ``OSError``."""
    status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    if status in errno.errorcode:
        raise OSError(status, os.strerror(status))
    if status:
        raise OSError(f"the process writing a snapshot ended with status {status}")


def is_complete(path: Path) -> bool:
    """Whether the file can be read, and its writer got to the end. No is no proof of damage."""
    try:
        with path.open("rb") as file:
            file.seek(-_TRAILER_BYTES, os.SEEK_END)
            return file.read(len(_END)) == _END
    except OSError:
        return False


def load(path: Path, *, trusted: bool = False) -> Any:
    """Unpickle a complete snapshot. Its author can mislead, but cannot run code."""
    return _load(path, partial(flat_pickle.load, trusted=trusted))


def load_inert(path: Path) -> Any:
    """See ``flat_pickle.load_inert``."""
    return _load(path, flat_pickle.load_inert)


def load_changed(path: Path, classes: Mapping[str, object], fill: flat_pickle.Fill) -> Any:
    """See ``flat_pickle.load_changed``."""
    return _load(path, lambda file: flat_pickle.load_changed(file, classes, fill))


def _load(path: Path, unpickle: Callable[[BinaryIO], Any]) -> Any:
    with path.open("rb") as file:
        checksum = xxh3_64()
        left = path.stat().st_size - _TRAILER_BYTES
        while left > 0 and (chunk := file.read(min(left, 1 << 20))):
            checksum.update(chunk)
            left -= len(chunk)
        if file.read() != _END + checksum.digest():
            raise LogError(f"{path} is corrupt")
        file.seek(0)
        try:
            return unpickle(file)
        except (OSError, MemoryError):
            raise
        except Exception as error:
            raise Unloadable(f"{path} does not load in this version: {error!r}") from error


class _Checksummed:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self.checksum = xxh3_64()

    def write(self, data: bytes) -> None:
        self.checksum.update(data)
        self._file.write(data)


def _write_and_exit(
    core: object, fd: int, chore: Callable[[], None], needs: Iterable[int]
) -> NoReturn:
    status = _UNPICKLABLE
    try:
        gc.disable()  # a collection would copy every page that holds an object
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        # Otherwise a socket that the parent closes would stay open until we are done.
        for kept, following in pairwise(sorted({-1, fd, *needs, os.sysconf("SC_OPEN_MAX")})):
            if kept + 1 < following:  # an empty range at 0 would close everything
                os.closerange(kept + 1, following)
        chore()
        with open(fd, "wb") as file:
            out = _Checksummed(file)
            flat_pickle.dump(core, out)
            file.write(_END + out.checksum.digest())
        status = 0
    except OSError as error:
        status = error.errno or errno.EIO
    finally:
        os._exit(status)
