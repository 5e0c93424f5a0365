"""Tell whether a notice of preemption can have reached a task's subprocess.

It cannot if the executor had none from just before the notice until just after. The kernel adds a
child's page faults to its parent's count as it is reaped, which shows one that has come and gone.
"""

import math
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final, NamedTuple

import psutil

from tidegraph.runtime.executor.notices import HARMFUL, HARMLESS, SPREAD_SECONDS, UNJUDGED

_PARENT, _GROUP, _FLAGS, _REAPED_FAULTS = 1, 2, 6, 8  # in a process's ``stat``, after its name
_FORKED_WITHOUT_EXEC: Final = 0x40
_CENSUS_SHARE: Final = 0.05  # of the time, at most, while tasks keep starting subprocesses


class Census:
    """The machine's processes by parent. Taking it is slow, so it is done seldom."""

    def __init__(self, known: Callable[[], list[int]]) -> None:
        self._known = known
        self._taken_at = self._due_at = -math.inf
        self._parents: dict[int, int] = {}

    def take(self, now: float) -> None:
        if now != self._taken_at:
            self._taken_at, began = now, time.thread_time()
            self._parents = {pid: read_stat(pid).parent for pid in psutil.pids()}
            self._due_at = now + (time.thread_time() - began) / _CENSUS_SHARE

    def take_if_due(self, now: float) -> bool:
        """Gives whether it is of this very moment."""
        if now >= self._due_at:
            self.take(now)
        return self._taken_at == now

    def has_child_of(self, executor: int) -> bool:
        return executor in self._parents.values()

    def has_orphan(self) -> bool:
        """An orphan may be any executor's, and a task may be reading what it writes."""
        worker, known = os.getpid(), set(self._known())
        return any(parent == worker and pid not in known for pid, parent in self._parents.items())


class Subprocesses:
    """One executor's."""

    def __init__(self) -> None:
        self._reaped = 0
        self._none_since = -math.inf  # unless one is running, or ``_reaped`` has changed
        self._noticed_at = math.inf
        self._verdict = UNJUDGED

    def watch(self, pid: int, now: float, census: Census) -> None:
        if (reaped := read_stat(pid).reaped) != self._reaped:
            self._reaped, self._none_since = reaped, math.inf
        if self._none_since == math.inf and census.take_if_due(now) and not census.has_orphan():
            self._none_since = now

    def notice(self, now: float) -> int:
        """Gives the verdict so far. Another notice can only make it worse."""
        if self._verdict != HARMFUL:
            self._verdict = HARMFUL if self._none_since > now - SPREAD_SECONDS else UNJUDGED
        self._noticed_at = now
        return self._verdict

    def judge(self, pid: int, now: float, census: Census) -> int:
        if self._verdict == UNJUDGED and now >= self._noticed_at + SPREAD_SECONDS:
            census.take(now)
            came = (
                census.has_child_of(pid)
                or census.has_orphan()
                or read_stat(pid).reaped != self._reaped
            )
            since = self._none_since <= self._noticed_at
            self._verdict = HARMLESS if since and not came else HARMFUL
        return self._verdict


class Stat(NamedTuple):
    parent: int
    reaped: int
    group: int = 0
    is_fork: bool = False  # it still runs its parent's program


def read_stat(pid: int) -> Stat:
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
        is_fork = bool(int(fields[_FLAGS]) & _FORKED_WITHOUT_EXEC)
        return Stat(int(fields[_PARENT]), int(fields[_REAPED_FAULTS]), int(fields[_GROUP]), is_fork)
    except (OSError, IndexError):
        return Stat(0, -1)
