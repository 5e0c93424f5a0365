"""What the hooks on a task's use of files have in common. ``file_uses`` installs them all."""

import contextlib
import enum
import os
import sys
import threading
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any, Final, NamedTuple


class Use(enum.Enum):
    READ = enum.auto()
    LOOK = enum.auto()  # at whether it is there, or at its size or date
    LIST = enum.auto()  # a folder. The path ends with a pattern of the names that are sought
    PASS = enum.auto()  # through it: open a folder, or ask whether it is a link
    WRITE = enum.auto()  # a local file, of which the kernel will say more
    REPLACE = enum.auto()  # create or empty it
    CREATE = enum.auto()  # or else fail
    UPDATE = enum.auto()  # create it or add to it
    FILL = enum.auto()  # create it, with nothing to say when it is whole
    ROOT = enum.auto()  # create a store's folder, whose parts have records of their own
    SCRATCH = enum.auto()  # write what needs no record of its own
    MISS = enum.auto()  # find that it is not there
    EXPECT = enum.auto()  # start a program that nothing watches, having found it missing


class Closing(NamedTuple):
    error: BaseException | None = None  # that was passing
    is_cut: bool = False  # its run let go of its upload unclosed


Finish = Callable[[Closing], None]

PASSIVE: Final = Use.READ, Use.LOOK, Use.LIST
_LIBRARIES: Final = sys.stdlib_module_names | frozenset(
    [
        "cloudpickle",
        "dask",
        "donfig",
        "flox",
        "fsspec",
        "h5netcdf",
        "h5py",
        "joblib",
        "llvmlite",
        "matplotlib",
        "netCDF4",
        "numba",
        "numpy",
        "pandas",
        "pyarrow",
        "scipy",
        "sklearn",
        "tables",
        "threadpoolctl",
        "tidegraph",
        "toolz",
        "xarray",
        "zarr",
        "aiobotocore",
        "botocore",
        "dateutil",
        "s3fs",
    ]
)


class _Thread(threading.local):
    is_ours = False  # the watcher is at work, and its own uses do not count


watcher: Callable[[str, Use], Finish | None] | None = None
minds_reads: Callable[[], object] = bool
thread: Final = _Thread()


def report(named: Any, use: Use) -> Finish | None:
    """Give the watcher the real path, if this is a local one."""
    if watcher is None or thread.is_ours or not isinstance(named, str | bytes | os.PathLike):
        return None
    if use in PASSIVE and not minds_reads():
        return None
    try:
        if "://" in (text := os.fsdecode(named).removeprefix("file://")):
            return None
        with unwatched():
            path = os.path.realpath(text)
    except (OSError, TypeError, ValueError):  # the library will say what is wrong with it
        return None
    return report_address(path, use)


def report_address(address: str, use: Use) -> Finish | None:
    return None if watcher is None or thread.is_ours else watcher(address, use)


@contextlib.contextmanager
def unwatched() -> Iterator[None]:
    was_ours, thread.is_ours = thread.is_ours, True
    try:
        yield
    finally:
        thread.is_ours = was_ours


def is_in_own_code() -> bool:
    """Whether this thread is in the task's own code, or in a library whose ways we do not know."""
    frame: FrameType | None = sys._getframe(1)
    while frame and frame.f_code.co_qualname != "Runner.serve":
        if str(frame.f_globals.get("__name__")).partition(".")[0] not in _LIBRARIES:
            return True
        frame = frame.f_back
    return False
