"""Keep graphs' data from filling the state's disk.

A snapshot needs room before it frees any, so a state that filled its own disk could never be saved
again. A graph whose data does not fit is therefore left *unsaved*: it runs as usual, but no
detached job may rest on it. After a restart it has only the values that it had reported, and fails
if a task must run. A later snapshot takes it in, if there is room.

A confirmed job cannot be left unsaved. It fails if its results outgrow the disk before it is done.
"""

import contextlib
import math
import os
from collections import Counter
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Final

from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.protocol.names import FIRST_STORED
from tidegraph.runtime.scheduler.state.files import user_data_path
from tidegraph.runtime.scheduler.state.ledger import GraphEntry

_RESERVE: Final = 256 << 20  # for steps, or a tenth of a smaller disk
_LEAST_RESERVE: Final = 32 << 20  # small graphs may have the rest of it
_SMALL_BYTES: Final = 1 << 20
_LOOK_BYTES: Final = 1 << 20


def kept_free(state: Path, footprint: Callable[[], int], file: int) -> int:
    """What a spool must leave of its file's disk. Only a step can free a spool."""
    with contextlib.suppress(OSError):
        if os.fstat(file).st_dev == state.stat().st_dev and (disk := os.fstatvfs(file)).f_blocks:
            return _reserve(disk) + footprint()
    return 0


def _reserve(disk: os.statvfs_result) -> int:
    return min(_RESERVE, disk.f_blocks * disk.f_frsize // 10)


class Room:
    def __init__(self, state: Path, core: SchedulerCore) -> None:
        self._state = state
        self._core = core
        self._spare = 0.0  # at the last look
        self._since = 0  # bytes logged after that
        self._reserve = _RESERVE
        self._margin = 0  # what small graphs may use besides
        self._unfiled = Counter[int]()  # by graph, logged bytes that a snapshot may write again
        self._all_unfiled = 0

    def look(self) -> float:
        """How much may be used. A disk that will not say is left to fail by itself."""
        self._spare, self._since = math.inf, 0
        with contextlib.suppress(OSError):
            if (disk := os.statvfs(self._state)).f_blocks:
                self._reserve = reserve = _reserve(disk)
                self._spare = disk.f_bavail * disk.f_frsize - reserve - self._core.footprint
                self._margin = max(reserve - _LEAST_RESERVE, 0)
        return self._spare

    def fits(self, size: int, total: int) -> bool:
        """Whether this much of a graph's ``total`` can be logged now, and filed later."""
        if self._since + size > _LOOK_BYTES or not self._has(size, total):
            self.look()
        if not self._has(size, total):
            for graph in [n for n in self._unfiled if self._has_ended(n)]:
                self._all_unfiled -= self._unfiled.pop(graph)
        return self._has(size, total)

    def _has_ended(self, graph: int) -> bool:
        return graph < FIRST_STORED and views.owner(self._core, graph) is None

    def is_tight(self) -> bool:
        """Whether a snapshot had better file what has been logged, while there is room to."""
        return self._all_unfiled > max(self._spare / 2, _LOOK_BYTES)

    def is_overrun_by(self, size: int, results: int, all_results: Callable[[], int]) -> bool:
        """Whether a confirmed job's results are what fills the disk, so that no waiting helps."""
        is_large = results > _SMALL_BYTES
        return is_large and not self.fits(size, 0) and all_results() > self._reserve // 2

    def logged(self, graph: int, size: int) -> None:
        self._since += size
        self._unfiled[graph] += size
        self._all_unfiled += size

    def filed(self) -> None:
        self._unfiled.clear()
        self._all_unfiled = 0

    def _has(self, size: int, total: int) -> bool:
        return self._since + self._all_unfiled + 2 * size <= self._spare + self._margin_for(total)

    def _margin_for(self, total: int) -> int:
        return self._margin if total <= _SMALL_BYTES else 0

    def too_large(
        self,
        sizes: Mapping[int, int],
        entries: Mapping[int, GraphEntry],
        find_vital: Callable[[], set[int]],
    ) -> set[int]:
        """Of graphs that have so many bytes in all, those that a snapshot must leave out."""
        if sum(sizes.values()) <= (left := self.look()):
            return set()
        needs = {n: max(size - self._on_disk(entries[n]), 0) for n, size in sizes.items()}
        vital, left_out = find_vital(), set()
        for graph in sorted(needs, key=lambda n: (n not in vital, not entries[n].whole, needs[n])):
            if graph in vital or needs[graph] <= left + self._margin_for(sizes[graph]):
                left -= needs[graph]
            else:
                left_out.add(graph)
        return left_out

    def _on_disk(self, entry: GraphEntry) -> int:
        with contextlib.suppress(OSError):
            return sum(user_data_path(self._state, entry.id, n).stat().st_size for n in entry.filed)
        return 0
