"""What the hooks on a task's use of files have in common. ``file_uses`` installs them all."""

import contextlib
import enum
import os
import re
import sys
import threading
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any, Final, NamedTuple

from tidegraph.runtime.executor import lasting
from tidegraph.values import makers


class Use(enum.Enum):
    READ = enum.auto()
    LOOK = enum.auto()  # at whether it is there, or at its size or date
    LIST = enum.auto()  # a folder. The path ends with a pattern of the names that are sought
    SURVEY = enum.auto()  # likewise, in its own code, which may go on to write what is missing
    TOUCH = enum.auto()  # set its date
    REPLACE = enum.auto()  # create or empty it
    CREATE = enum.auto()  # or else fail
    UPDATE = enum.auto()  # create it or add to it
    FILL = enum.auto()  # create it, with nothing to say when it is whole
    ROOT = enum.auto()  # create a store's folder, whose parts have records of their own
    SCRATCH = enum.auto()  # write what needs no record of its own
    DRAFT = enum.auto()  # ``tempfile`` has just made it
    WRAP = enum.auto()  # make a file object of its descriptor
    MISS = enum.auto()  # find that it is not there
    TRY = enum.auto()  # find so by opening it, as it might an optional input
    FOLDER = enum.auto()  # make a plain one
    REMOVE = enum.auto()  # or move it away
    ARRIVE = enum.auto()  # it has just moved another file to it
    HOLD = enum.auto()  # open it in C, which may write nothing until it closes it
    RAW = enum.auto()  # create or empty it with ``os.open``
    PASS = enum.auto()  # to a program
    REDIRECT = enum.auto()  # a program's output to it
    # These have no path.
    MOVE_ON = enum.auto()  # do something that tends to follow a finished write
    RUN = enum.auto()  # start a program
    FAIL = enum.auto()  # hear that a program has


class Site(NamedTuple):
    """An instruction of a running function."""

    frame: int
    code: object
    offset: int


class Closing(NamedTuple):
    error: BaseException | None = None  # that was passing
    site: Site | None = None
    is_cut: bool = False  # its run had been told to stop, or let go of its upload unclosed


Finish = Callable[[Closing], None]

PASSIVE: Final = Use.READ, Use.LOOK, Use.LIST, Use.TOUCH
_SCRATCH: Final = re.compile(
    r"^/(proc|sys|dev(?!/shm/))/|\.tidegraph[-/]|/__pycache__/|\.[0-9a-f]{32}\.partial$|\.lock$"
)
# To change a store's attributes, or consolidate it, is not to write it again.
_ZARR_METADATA: Final = re.compile(r"(^|/)(zarr|\.z[a-z]+)\.[0-9a-f]{32}\.partial$")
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
_MOST_TEMPORARY: Final = 4096


class _Thread(threading.local):
    is_ours = False  # the watcher is at work, and its own uses do not count


watcher: Callable[[str, Use], Finish | None] | None = None
minds_reads: Callable[[], object] = bool
thread: Final = _Thread()
# Names that ``tempfile`` has made: for which runs, and whether in the system's own folder.
_temporary: Final[dict[str, tuple[object, bool]]] = {}


def report(named: Any, use: Use) -> Finish | None:
    """Give the watcher the real path, if this is a local one."""
    if watcher is None or thread.is_ours or not isinstance(named, str | bytes | os.PathLike):
        return None
    if use in PASSIVE and not minds_reads():
        return None
    try:
        if "://" in (text := os.fsdecode(named).removeprefix("file://")):
            return None
        if use not in PASSIVE and is_scratch(text, use):
            use = Use.SCRATCH
            if not minds_reads() or _ZARR_METADATA.search(text):
                return None
        path = os.path.realpath(text)
    except (OSError, TypeError, ValueError):  # the library will say what is wrong with it
        return None
    return report_address(path, use)


def report_address(address: str, use: Use) -> Finish | None:
    return None if watcher is None or thread.is_ours else watcher(address, use)


def note_temporary(path: str, *, is_systems: bool) -> None:
    _temporary[os.path.basename(path)] = makers.running and makers.running(), is_systems
    if len(_temporary) > _MOST_TEMPORARY:
        _temporary.pop(next(iter(_temporary)), None)


def is_temporary(path: str) -> bool:
    """Whether this run had its name from ``tempfile``, so that no other will write it again."""
    return bool(makers.running and makers.running() in dict(_temporaries_in(path)))


def is_scratch(path: str, use: Use) -> bool:
    """An earlier run's temporary folder may be its result, for later tasks to make files in."""
    if _SCRATCH.search(path):
        return True
    if not ((made := _temporaries_in(path)) and makers.running):
        return False
    if use in (Use.FILL, Use.ROOT) or (makers.running(), True) in made:
        return True
    return any(is_systems for _, is_systems in made) and os.path.lexists(path)


def _temporaries_in(path: str) -> list[tuple[object, bool]]:
    return [made for name in path.split("/") if (made := _temporary.get(name))]


@contextlib.contextmanager
def opening(finish: Finish | None) -> Iterator[Callable[[], None] | None]:
    """Around the opening of a file. Gives what to call when it is closed."""
    if finish is None:
        yield None
        return
    handled = id(sys.exception())

    def closed() -> None:
        finish(Closing(None if id(sys.exception()) == handled else sys.exception(), site()))

    try:
        yield closed
    except Exception:
        finish(Closing())
        raise


def after_close(handle: Any, closed: Callable[[], None]) -> None:
    """This must not keep it alive, since many a file is closed by being let go."""
    held = lasting.Reference(handle)

    def close() -> None:
        if (own := held()) is not None:
            was_open = not own.closed
            type(own).close(own)
            if was_open:
                closed()

    handle.close = close


def site() -> Site | None:
    """Where the task's own code has got to."""
    frame = next(own_frames(), None)
    return frame and Site(id(frame), frame.f_code, frame.f_lasti)


def package_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__")).partition(".")[0]


def is_own(frame: FrameType) -> bool:
    """Whether it is the task's own code, or of a library whose ways we do not know."""
    return package_of(frame) not in _LIBRARIES


def own_frames() -> Iterator[FrameType]:
    """Those of this thread, innermost first."""
    frame: FrameType | None = sys._getframe(1)
    while frame and frame.f_code.co_qualname != "Runner.serve":
        if is_own(frame):
            yield frame
        frame = frame.f_back
