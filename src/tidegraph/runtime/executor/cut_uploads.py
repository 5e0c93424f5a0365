"""Nothing that may have an upload under way takes part in a run's unwinding.

Libraries complete an upload whenever its file is closed, even by an exception, and half an object
would then replace a whole one. So as the run is stopped, whatever holds one ends as in a kill:
fsspec's file by itself, Arrow's with its executor, and a program with all the run's others.
One that is updating a local file loses only its connections, so that it can close that.
"""

import contextlib
import fcntl
import gc
import os
import re
import resource
import signal
import socket
import stat
import sys
import threading
import weakref
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from types import FrameType, FunctionType, ModuleType
from typing import Any, Final

from tidegraph import kernel
from tidegraph.graph.recipes.library_hooks import Hook
from tidegraph.runtime.executor import programs

_MOST_OBJECTS: Final = 200_000  # that are searched for Arrow's streams, nearest first
_MOST_ITEMS: Final = 10_000  # of a container that is searched
_PIDFD_GETFD: Final = 438  # the system call's number, on every processor
_RETRY_SECONDS: Final = 1.5  # for which a program may wait for the connections that it has lost

_files: Final = weakref.WeakValueDictionary[int, Any]()


def cut_own(error: type[BaseException]) -> None:
    """Any use of such a file then raises that, or its caller would take the object for saved."""
    if _has_arrow_stream() or _has_remote_raster():  # completed even by being let go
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

    If one is killed, all are, or a shell would go on to its next command. But a fork is judged
    by itself, and a kill would be sure to destroy a local file that is being updated in place.
    """

    def concerned() -> set[int]:
        return {
            x for x in programs.of(executor) if not programs.is_fork(x, executor) or _may_upload(x)
        }

    frozen, spared = set[int](), set[int]()
    try:
        if any(map(_may_upload, concerned())):
            while others := concerned() - frozen:
                programs.send(others, signal.SIGSTOP)
                frozen |= others
            spared = set(filter(programs.updates_a_file, frozen))
            for pid in filter(_may_upload, spared):
                _disconnect(pid, executor)
        yield
    finally:
        programs.send(spared, signal.SIGCONT)
        programs.send(frozen - spared, signal.SIGKILL)


def _disconnect(pid: int, executor: int) -> None:
    """That takes a debugger's rights. One that would connect again may open nothing more."""
    with contextlib.suppress(OSError), contextlib.ExitStack() as held:
        if _has_storage_loop(pid):
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, 3))
            (timer := threading.Timer(_RETRY_SECONDS, _wake, (pid, executor))).daemon = True
            timer.start()
        held.callback(os.close, process := kernel.pidfd_open(pid))
        for descriptor in filter(_is_connection, programs.descriptors_of(pid)):
            copy = kernel.call("syscall", _PIDFD_GETFD, process, int(descriptor.name), 0)
            with contextlib.suppress(OSError), socket.socket(fileno=copy) as connection:
                connection.shutdown(socket.SHUT_RDWR)


def _wake(pid: int, executor: int) -> None:
    """A library would go on trying to connect, until it was too late to close the local file."""
    with contextlib.suppress(OSError):
        is_waiting = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2].startswith(b"S")
        if is_waiting and os.getpgid(pid) == executor and programs.updates_a_file(pid):
            os.kill(pid, signal.SIGINT)


def _may_upload(pid: int) -> bool:
    return any(map(_is_connection, programs.descriptors_of(pid))) or _has_storage_loop(pid)


def _has_storage_loop(pid: int) -> bool:
    """The event loop with which s3fs or Arrow would connect."""
    for descriptor in programs.descriptors_of(pid):
        with contextlib.suppress(OSError):
            if os.readlink(descriptor) == "anon_inode:[eventpoll]":
                if b"/aiohttp/" in Path(f"/proc/{pid}/maps").read_bytes():
                    return True
                if any(
                    x.read_bytes().startswith(b"Aws")
                    for x in Path(f"/proc/{pid}/task").glob("*/comm")
                ):
                    return True
    return False


def _is_connection(descriptor: Path) -> bool:
    with contextlib.suppress(OSError):
        is_socket = os.readlink(descriptor).startswith("socket:")
        return is_socket and os.getxattr(descriptor, "system.sockprotoname").startswith(b"TCP")
    return False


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
    return bool(counts) and max(counts.values()) > sum(
        map(_is_written_by_c, os.listdir("/proc/self/fd"))
    )


def _has_remote_raster() -> bool:
    if (io := sys.modules.get("rasterio.io")) is None:
        return False
    kinds = [getattr(io, name, None) for name in ("DatasetWriter", "BufferedDatasetWriter")]
    names = (str(x.name) for x in _in_use() if any(type(x) is k for k in kinds) and not x.closed)
    return any(re.search(r"(?<!file)://|/vsi(s3|gs|az|adls|oss|swift|webhdfs)", x) for x in names)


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
