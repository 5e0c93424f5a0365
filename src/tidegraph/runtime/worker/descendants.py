"""Find the processes that tasks start, so that their memory counts as their executor's.

Not every kernel lists a process's children. So when some process has been started on this machine,
the new entries of ``/proc`` are read. A descendant stays its executor's even if it is orphaned.
The worker stands still meanwhile, so each kind of looking has a small share of the time.
"""

import contextlib
import os
import signal
import time
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from tidegraph.runtime.worker.memory import private_bytes, unshared_bytes
from tidegraph.runtime.worker.subprocesses import Stat, read_stat

_TIME_SHARE: Final = 0.01
_SETTLED_SECONDS: Final = 0.5  # a younger fork may be a ``vfork``, with all its parent's pages


class _Ration:
    def __init__(self, shortest_pause: float, longest_pause: float) -> None:
        self._shortest, self._longest = shortest_pause, longest_pause
        self._due_at = 0.0

    def is_due(self) -> bool:
        return time.monotonic() >= self._due_at

    @contextlib.contextmanager
    def spending(self) -> Iterator[None]:
        began = time.thread_time()
        yield
        pause = (time.thread_time() - began) / _TIME_SHARE
        self._due_at = time.monotonic() + max(self._shortest, min(pause, self._longest))


@dataclass
class _Descendant:
    executor: int
    shared: int  # of its ``private_bytes``, what it has only by a fork
    measured_at: float


class Descendants:
    def __init__(self, executors: Callable[[], Collection[int]]) -> None:
        self._executors = executors
        self._found: dict[int, _Descendant] = {}
        self._inodes: dict[str, int] = {}  # in ``/proc``, which tell a pid that is used again
        self._newest = b""  # the last pid that the kernel gave out
        self._sizes: dict[int, int] = {}  # by executor
        self._searching, self._weighing = _Ration(0.05, 0.25), _Ration(0.01, 0.1)
        self._measuring = _Ration(0.05, 2.0)

    def bytes_of(self, executor: int, *, may_have_more: bool) -> int:
        if may_have_more and self._searching.is_due():
            with self._searching.spending():
                self._search()
        if (self._found or self._sizes) and self._weighing.is_due():
            if self._measuring.is_due():
                with self._measuring.spending():
                    self._measure_a_fork()
            with self._weighing.spending():
                self._weigh()
        return self._sizes.get(executor, 0)

    def executor_ended(self, executor: int, tolerated: int) -> None:
        """Those that have left its process group go too, if they would keep more memory."""
        if is_heavy := self._sizes.pop(executor, 0) > tolerated:
            self._search()
        for pid in [pid for pid, found in self._found.items() if found.executor == executor]:
            del self._found[pid]
            if is_heavy:
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGKILL)

    def _search(self) -> None:
        with contextlib.suppress(OSError):
            if (newest := Path("/proc/loadavg").read_bytes().split()[-1]) == self._newest != b"0":
                return
            self._newest = newest
        with contextlib.suppress(OSError), os.scandir("/proc") as entries:
            inodes = {entry.name: entry.inode() for entry in entries}
            new = [int(x) for x, _ in inodes.items() - self._inodes.items() if x.isdecimal()]
            self._inodes = inodes
            for pid in new:
                self._found.pop(pid, None)
            self._adopt({pid: read_stat(pid) for pid in new})

    def _adopt(self, new: dict[int, Stat]) -> None:
        owners = {pid: found.executor for pid, found in self._found.items()}
        owners |= {pid: pid for pid in self._executors() if pid}
        while heirs := {
            pid: owner
            for pid, stat in new.items()
            if pid not in owners and (owner := owners.get(stat.parent) or owners.get(stat.group))
        }:
            owners |= heirs
            for pid, owner in heirs.items():
                shared = min(private_bytes(pid), private_bytes(new[pid].parent))
                self._found[pid] = _Descendant(owner, shared, time.monotonic())

    def _weigh(self) -> None:
        self._sizes = {}
        for pid, found in list(self._found.items()):
            size, stat = private_bytes(pid), read_stat(pid)
            if not stat.parent:
                del self._found[pid]
            elif found.shared and not stat.is_fork:
                found.shared, size = 0, private_bytes(pid)
            own = max(size - found.shared, 0)
            self._sizes[found.executor] = self._sizes.get(found.executor, 0) + own

    def _measure_a_fork(self) -> None:
        """Writing to an inherited page copies it, which changes no quicker figure."""
        forks = [(found.measured_at, pid) for pid, found in self._found.items() if found.shared]
        if forks and min(forks)[0] < time.monotonic() - _SETTLED_SECONDS:
            found = self._found[pid := min(forks)[1]]
            found.shared = max(private_bytes(pid) - unshared_bytes(pid), 0)
            found.measured_at = time.monotonic()
