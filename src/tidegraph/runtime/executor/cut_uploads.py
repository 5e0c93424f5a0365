"""Nothing that may have an upload under way takes part in a run's unwinding.

Libraries complete an upload whenever its file is closed, even by an exception, and half an object
would then replace a whole one. So as the run is stopped, whatever holds one ends as in a kill:
fsspec's file by itself, Arrow's with its executor, and a program with all the run's others.
"""

import contextlib
import fcntl
import gc
import os
import signal
import stat
import sys
import weakref
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from types import FrameType, FunctionType, ModuleType
from typing import Any, Final

from tidegraph.graph.recipes.library_hooks import Hook

_MOST_OBJECTS: Final = 200_000  # that are searched for Arrow's streams, nearest first
_MOST_ITEMS: Final = 10_000  # of a container that is searched

_files: Final = weakref.WeakValueDictionary[int, Any]()


def cut_own(error: type[BaseException]) -> None:
    """Any use of such a file then raises that, or its caller would take the object for saved."""
    if _has_arrow_stream():  # which cannot be aborted, and is completed even by being let go
        os.kill(os.getpid(), signal.SIGKILL)
    for held in _files.valuerefs():
        file = held()
        if file is None or getattr(file, "closed", True) or "r" in getattr(file, "mode", "r"):
            continue
        # Its ``discard`` is not called, since some file systems delete the target for that.
        copy, file.__class__ = vars(file).get("fn"), _unusable(file.__class__, error)
        if copy:  # a cache would read it in the object's place
            with contextlib.suppress(OSError):
                os.unlink(copy)


@contextlib.contextmanager
def cutting_programs(executor: int) -> Iterator[None]:
    """Around the signal to an executor, so that neither it nor they go on from the other's end.

    If one is killed, all are, or a shell would go on to its next command. But none is if one
    may be updating a local file in place, which a kill would be sure to destroy.
    """
    frozen: set[int] = set()
    programs = _programs_of(executor)
    if any(map(_may_upload, programs)) and not any(map(_updates_a_file, programs)):
        while others := _programs_of(executor) - frozen:
            _signal(others, signal.SIGSTOP)
            frozen |= others
    try:
        yield
    finally:
        _signal(frozen, signal.SIGKILL)


def _programs_of(executor: int) -> set[int]:
    found = set()
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            if pid != executor and os.getpgid(pid) == executor:
                found.add(pid)
    return found


def _may_upload(pid: int) -> bool:
    """It is connected, or has the event loop with which s3fs or Arrow would connect."""
    for descriptor in _descriptors_of(pid):
        with contextlib.suppress(OSError):
            if (kind := os.readlink(descriptor)).startswith("socket:"):
                if os.getxattr(descriptor, "system.sockprotoname").startswith(b"TCP"):
                    return True
            elif kind == "anon_inode:[eventpoll]":
                if b"/aiohttp/" in Path(f"/proc/{pid}/maps").read_bytes():
                    return True
                if any(
                    x.read_bytes().startswith(b"Aws")
                    for x in Path(f"/proc/{pid}/task").glob("*/comm")
                ):
                    return True
    return False


def _updates_a_file(pid: int) -> bool:
    for descriptor in _descriptors_of(pid):
        with contextlib.suppress(OSError):
            is_two_way = descriptor.lstat().st_mode & 0o600 == 0o600
            if is_two_way and descriptor.is_file() and descriptor.stat().st_nlink:
                return True
    return False


def _descriptors_of(pid: int) -> list[Path]:
    with contextlib.suppress(OSError):  # it has ended, or runs as another user
        return [x for x in Path(f"/proc/{pid}/fd").iterdir() if int(x.name) > 2]
    return []


def _signal(pids: set[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(OSError):
            os.kill(pid, number)


def _unusable(kind: type, error: type[BaseException]) -> type:
    def get(own: object, name: str) -> Any:
        if name.startswith("__"):
            return object.__getattribute__(own, name)
        raise error

    return type(kind.__name__, (kind,), {"__getattribute__": get, "__del__": lambda _: None})


def _has_arrow_stream() -> bool:
    """A stream does not say where it leads, so they are counted against the local files."""
    if (arrow := sys.modules.get("pyarrow.lib")) is None or "pyarrow.fs" not in sys.modules:
        return False
    layers = arrow.NativeFile, arrow.BufferedOutputStream, arrow.CompressedOutputStream
    streams = (x for x in _in_use() if any(type(x) is layer for layer in layers))
    counts = Counter(type(x) for x in streams if not x.closed and x.writable())
    return max(counts.values(), default=0) > sum(map(_is_written_by_c, os.listdir("/proc/self/fd")))


def _is_written_by_c(name: str) -> bool:
    """Python's own descriptors are not inheritable."""
    with contextlib.suppress(OSError):
        if (descriptor := int(name)) > 2 and os.get_inheritable(descriptor):
            mode = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE
            return mode == os.O_WRONLY and stat.S_ISREG(os.fstat(descriptor).st_mode)
    return False


def _in_use() -> Iterator[Any]:
    """What running functions hold. Arrow's streams take no hook, and ``gc`` does not list them."""
    found: list[Any] = []
    for top in sys._current_frames().values():
        frame: FrameType | None = top
        while frame:
            if not str(frame.f_globals.get("__name__")).startswith("tidegraph."):
                found += frame.f_locals.values()
            frame = frame.f_back
    seen = set()
    for held in found:  # which grows
        if id(held) in seen or issubclass(type(held), type | ModuleType | FunctionType):
            continue
        seen.add(id(held))
        yield held
        is_large = type(held) in (list, tuple, dict, set) and len(held) > _MOST_ITEMS
        if len(found) < _MOST_OBJECTS and not is_large:
            found += gc.get_referents(held)


def _open(original: Any, own: Any, /, *args: Any, **named: Any) -> None:
    _files[id(own)] = own
    original(own, *args, **named)


HOOKS: Final[dict[str, dict[str, Hook]]] = {
    "fsspec.spec": {"AbstractBufferedFile.__init__": _open},
    "fsspec.implementations.cached": {"LocalTempFile.__init__": _open},
}
