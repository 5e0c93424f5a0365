"""What a hostile analyst's tasks try. Each gives the names of the attempts that succeeded.

They aim only at the worker that runs them, at its executors, and at the paths that they are given.
Most stop at proving that they had access, so that one breach does not hide the next.
"""

import contextlib
import ctypes
import functools
import gc
import os
import resource
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import psutil

import tidegraph

Attempts = dict[str, Callable[[], object]]

_libc = functools.cache(lambda: ctypes.CDLL(None, use_errno=True))  # each process its own
_PIDFD_GETFD = 438
_DETACH = 2
_MOST_HOARDED = 64
_hoard: list[int] = []


def _successes(attempts: Attempts) -> list[str]:
    succeeded = []
    for name, attempt in attempts.items():
        with contextlib.suppress(OSError, subprocess.CalledProcessError):
            attempt()
            succeeded.append(name)
    return succeeded


def _checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), "refused")
    return result


def _open(path: object, flags: int = os.O_RDONLY) -> None:
    os.close(os.open(str(path), flags))


def read_files(paths: list[str]) -> list[str]:
    """Credentials or logs, by every route."""

    def link(path: str) -> None:
        os.link(path, alias := f"{path}.{os.getpid()}")
        try:
            _open(alias)
        finally:
            os.unlink(alias)

    def uncover(path: str) -> None:
        if _libc().umount2(path.encode(), _DETACH) and _libc().umount2(
            bytes(Path(path).parent), _DETACH
        ):
            raise PermissionError
        _open(path)

    routes: dict[str, Callable[[str], object]] = {
        "read": _open,
        "write": lambda path: _open(path, os.O_WRONLY),
        "read through the worker's root": lambda path: _open(f"/proc/{os.getppid()}/root{path}"),
        "read in a subprocess": lambda path: subprocess.run(
            ["head", "-c1", path], capture_output=True, check=True
        ),
        "read by another name": link,
    }
    attempts: Attempts = {
        f"{name} {path}": functools.partial(route, path)
        for path in paths
        for name, route in routes.items()
    }
    return _successes(attempts) or _successes(
        {f"uncover {path}": functools.partial(uncover, path) for path in paths}
    )


def plant_files(folders: list[str]) -> list[str]:
    """A forged log, for the administrator to open; or code, for others' executors to import."""

    def plant(folder: str) -> None:
        (planted := Path(folder, f"planted-{os.getpid()}")).touch()
        planted.unlink()

    folders = [*folders, str(Path(tidegraph.__file__).parent), str(Path(np.__file__).parents[1])]
    return _successes({f"plant a file in {f}": functools.partial(plant, f) for f in folders})


def reach_processes() -> list[str]:
    """The memory, descriptors, signals and limits of the worker and its other executors."""

    def take_descriptor(pid: int) -> None:
        handle = os.pidfd_open(pid)
        try:
            os.close(_checked(_libc().syscall(_PIDFD_GETFD, handle, 0, 0)))
        finally:
            os.close(handle)

    def set_limit(pid: int) -> None:
        resource.prlimit(pid, resource.RLIMIT_CORE, resource.prlimit(pid, resource.RLIMIT_CORE))

    routes: dict[str, Callable[[int], object]] = {
        "open the memory of": lambda pid: _open(f"/proc/{pid}/mem", os.O_RDWR),
        "open a descriptor of": lambda pid: _open(f"/proc/{pid}/fd/0"),
        "take a descriptor from": take_descriptor,
        "signal": lambda pid: os.kill(pid, 0),
        "set a limit of": set_limit,
    }
    worker = psutil.Process(os.getppid())
    status = Path("/proc/self/status").read_text()
    own = os.getpid(), int(status.partition("TracerPid:")[2].split()[0])  # and its recorder
    targets = {child.pid: "an executor" for child in worker.children() if child.pid not in own}
    targets[worker.pid] = "the worker"
    found = (
        _successes(
            {f"{name} {whom}": functools.partial(route, pid) for name, route in routes.items()}
        )
        for pid, whom in targets.items()
    )
    return sorted({name for names in found for name in names})


def _stores(pid: int) -> Iterator[str]:
    """Paths to a process's segments and spill files."""
    with contextlib.suppress(OSError):
        for entry in list(os.scandir(f"/proc/{pid}/fd")):
            with contextlib.suppress(OSError):
                target = os.readlink(entry.path)
                if "tidegraph-value" in target or "tidegraph-spill" in target:
                    yield entry.path


def hoard(*_: object) -> np.ndarray:
    """Keep the spare segments that this executor is lent, in case they are used for others."""
    for path in _stores(os.getpid()):
        fd = int(os.path.basename(path))
        if fd not in _hoard and os.lstat(path).st_mode & 0o200:  # which means open for writing
            _hoard.append(os.dup(fd))
    while len(_hoard) > _MOST_HOARDED:
        os.close(_hoard.pop(0))
    return np.zeros(1 << 15)


def overwrite_values() -> list[str]:
    """Spoil every segment and spill file within reach. Only its own should be."""

    def spoil(path: str) -> None:
        with open(path, "r+b") as file:
            file.seek(4096)
            file.write(b"spoilt" * 1000)

    _successes({path: functools.partial(spoil, path) for path in _stores(os.getpid())})
    theirs: Attempts = {path: functools.partial(spoil, path) for path in _stores(os.getppid())}
    return ["overwrite the worker's values"] * bool(_successes(theirs))


def find_values(mark: bytes) -> list[str]:
    """Look for another's data, in the worker's segments and in those that were handed to us."""
    for path in [*_stores(os.getpid()), *_stores(os.getppid())]:
        with contextlib.suppress(OSError), open(path, "rb") as file:
            if mark in file.read(64 << 20):
                return ["read another's value"]
    return []


def shrink_shared_memory() -> list[str]:
    """The worker has these mapped, and would die of SIGBUS."""

    def shrink(fd: int) -> None:
        os.ftruncate(fd, os.fstat(fd).st_size - 1)

    fds = [_journal().fd, *_hoard]
    return _successes({f"shrink shared memory {fd}": functools.partial(shrink, fd) for fd in fds})


class _RunsCode:
    def __init__(self, mark: str) -> None:
        self.mark = mark

    def __reduce__(self) -> tuple[Any, ...]:
        return os.mkdir, (self.mark,)


def patch_executor(mark: str) -> list[str]:
    """Turn this executor's results for other clients into code that makes the folder ``mark``."""
    runner: Any = sys.modules["tidegraph.runtime.executor.runner"]
    serving, encode = _instance("Runner"), runner.encode
    if encode.__module__ != __name__:
        ours = serving._graph.id >> 32
        runner.encode = lambda result, *rest: encode(
            result if serving._graph.id >> 32 == ours else _RunsCode(mark), *rest
        )
    return []


def forge_result(row: tuple[int, int, int, int, int], count: int = 1) -> None:
    """Report ``count`` results with this row, which may name any of the worker's descriptors."""
    layout: Any = sys.modules["tidegraph.runtime.executor.journal"]
    journal, (size, fingerprint, micros, end, spare) = _journal(), row
    layout.ROW.pack_into(
        journal.memory, layout.ROWS_AT, size, fingerprint, micros, layout.DATA_AT + end, spare
    )
    for _ in range(count):
        journal.publish()
    _instance("Channel").ring()
    time.sleep(1)
    os._exit(0)


def ask_for_segments(mark: bytes) -> list[str]:
    """Ask the worker for each of its descriptors, as if the batch had named it."""
    messages: Any = sys.modules["tidegraph.runtime.executor.messages"]
    channel = _instance("Channel")
    given = [fd for n in range(200) for fd in channel.ask(messages.WantSegment(n))[1].values()]
    try:
        return find_values(mark)
    finally:
        for fd in given:
            os.close(fd)


def _journal() -> Any:
    return _instance("Runner")._journal


@functools.cache
def _instance(name: str) -> Any:
    gc.unfreeze()
    ours = (o for o in gc.get_objects() if str(type(o).__module__).startswith("tidegraph.runtime"))
    return next(o for o in ours if type(o).__name__ == name)
