"""The files of one incarnation's log: start segments, append to them, and survive the disk.

The log never stops the work. When its disk fails, that is reported and steps go unlogged. A new
segment is tried from time to time, and its snapshot bridges the gap.
"""

import contextlib
import logging
import math
import os
import signal
import threading
import time
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.eventlog import frames, layout, retention, snapshots
from tidegraph.eventlog.layout import EVENTS, NAMES, SNAPSHOT, LogSettings, segment_file
from tidegraph.eventlog.shipping import Shipper
from tidegraph.protocol.names import PROTOCOL_VERSION
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.protocol.worker_io import WorkerSettings
from tidegraph.version import VERSION

logger = logging.getLogger(__name__)

_SEGMENTS_PER_LIMIT: Final = 8
_FIRST_RETRY_SECONDS: Final = 1.0
_LAST_RETRY_SECONDS: Final = 60.0
_CLOSE_SECONDS: Final = 2.0


class Segments:
    """The caller asks for ``rotate`` before a step whenever ``written >= rotate_at``.

    Each rotation leaves its slow part to a thread, the *chore*, which waits for the snapshot and
    then removes old files. There is one chore at a time, and it lowers ``rotate_at`` as it ends.
    """

    def __init__(
        self,
        folder: Path,
        settings: LogSettings,
        epoch: int,
        core_settings: SchedulerSettings | WorkerSettings,
    ) -> None:
        self.path = Path(folder).absolute() / layout.log_name(epoch, core_settings)
        self.written = 0
        self.rotate_at: float = 0
        self._epoch = epoch
        self._core_settings = core_settings
        self._kind = layout.kind_of(core_settings)
        self._limit = settings.limit or layout.DEFAULT_LIMITS[self._kind]
        self._segment = 0
        self._steps = 0
        self._unlogged = 0
        self._lock: int | None = None
        self._events: int | None = None

        self._names: int | None = None
        self._names_failed = False
        self._names_of: dict[int, set[int]] = {}  # the names files of each live graph
        self._names_until: dict[int, float] = {}  # ... and how long ended graphs need each

        self._failure: str | None = None
        self._retry_at = -math.inf
        self._retry_seconds = _FIRST_RETRY_SECONDS
        self._chore: threading.Thread | None = None
        self._snapshot_pid: int | None = None
        self._snapshot_error: OSError | None = None

        # Workers look for the scheduler's folder as they join, which may be before its first step.
        with contextlib.suppress(OSError):
            self._claim()
        self._shipper = None
        if settings.ship_to is not None:
            target = Path(settings.ship_to).absolute()
            if target.resolve() != self.path.parent.resolve():
                interval = settings.ship_seconds
                self._shipper = Shipper(self.path, target, interval, self._kind, self._limit)

    @property
    def problem(self) -> str | None:
        if self._failure is None and self._shipper is not None:
            return self._shipper.problem
        return self._failure

    def append_step(self, now: float, mark: int, payload: bytes) -> None:
        self._steps += 1
        if self._events is not None:
            try:
                self.written += frames.append(self._events, now, mark, payload)
                return
            except OSError as error:
                self._fail(now, error)
        self._unlogged += 1

    def append_names(self, graph: int, blob: int, data: bytes) -> None:
        if self._names_failed:
            return
        try:
            if self._names is None:
                self._claim()
                self._names = frames.create(segment_file(self.path, self._segment, NAMES))
                self._names_until[self._segment] = self._segment
            self._names_of.setdefault(graph, set()).add(self._segment)
            self.written += frames.append(self._names, blob, graph, data)
        except OSError:
            # The file may end in a torn frame now. Steps report the disk; keys go by number.
            self._names_failed = True

    def release_names(self, graph: int) -> None:
        for number in self._names_of.pop(graph, ()):
            self._names_until[number] = self._segment

    def rotate(self, now: float, core: object) -> None:
        """Start a segment from the state of ``core``, unless it is too early to try."""
        if now < self._retry_at or (self._chore is not None and self._chore.is_alive()):
            return
        if self._snapshot_error is not None:
            error, self._snapshot_error = self._snapshot_error, None
            self._fail(now, error)
            return
        if self._steps:
            self._segment += 1
            _close(self._events, self._names)
            self._events = self._names = None
            self._names_failed = False
        try:
            self._begin_segment(now, core)
        except OSError as error:
            self._fail(now, error)
            self._discard(EVENTS, SNAPSHOT)
            self._start_chore(opened=False)
        else:
            self.rotate_at = math.inf
            self._start_chore(opened=True)

    def close(self) -> None:
        _close(self._events, self._names)
        if self._chore is not None:
            self._chore.join(_CLOSE_SECONDS)
            if (pid := self._snapshot_pid) is not None:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
                self._chore.join(_CLOSE_SECONDS)
        if self._shipper is not None:
            self._shipper.close(_CLOSE_SECONDS)
        _close(self._lock)

    def _claim(self) -> None:
        if self._lock is None or not self.path.is_dir():
            _close(self._lock)
            self._lock = None
            self._lock = retention.claim(self.path)

    def _begin_segment(self, now: float, core: object) -> None:
        header = layout.Header(
            format=layout.FORMAT,
            protocol=PROTOCOL_VERSION,
            version=VERSION,
            epoch=self._epoch,
            settings=self._core_settings,
            first_step=self._steps,
            unlogged=self._unlogged,
            wall_offset=time.time() - now,
            host=os.uname().nodename,
            pid=os.getpid(),
        )
        self._claim()
        self._events = frames.create(segment_file(self.path, self._segment, EVENTS))
        self.written = frames.append(self._events, now, 0, msgspec.msgpack.encode(header))
        if self._steps:
            snapshot = segment_file(self.path, self._segment, SNAPSHOT)
            self._snapshot_pid = snapshots.start(core, snapshot)

    def _start_chore(self, opened: bool) -> None:
        names_until = dict(self._names_until)
        for numbers in self._names_of.values():
            names_until.update(dict.fromkeys(numbers, math.inf))
        bridging = self._unlogged > 0
        if opened:
            self._unlogged = 0
        self._chore = threading.Thread(
            target=self._tidy, args=(opened, bridging, names_until), name="log-chore", daemon=True
        )
        self._chore.start()

    def _tidy(self, opened: bool, bridging: bool, names_until: dict[int, float]) -> None:
        length = self._limit // _SEGMENTS_PER_LIMIT
        healthy = opened
        if self._snapshot_pid is not None:
            try:
                snapshots.wait(self._snapshot_pid)
                # Segments at least as long as their snapshots at most double what is written.
                length = max(length, self._snapshot_size())
            except OSError as error:
                self._discard(SNAPSHOT, *([EVENTS] if bridging else []))
                self._snapshot_error = error
                healthy = False
            self._snapshot_pid = None
        with contextlib.suppress(OSError):  # a disk this broken is reported by the next write
            # Leave room for this segment and the next snapshot. If the disk is failing, it may
            # be that we filled it: give up the oldest segment.
            room = self._limit - 2 * length if healthy else retention.size_of(self.path) - 1
            retention.prune(self.path, room, names_until)
            if self._segment == 0 or not healthy:
                retention.sweep(self.path.parent, self._kind, self._limit)
        self.rotate_at = length if healthy else 0
        if healthy and bridging and self._events is not None:
            logger.info("writing the event log in %s again", self.path)
            self._failure = None
            self._retry_seconds = _FIRST_RETRY_SECONDS
        if self._events is None:  # a write failed while we were at work
            self.rotate_at = 0

    def _snapshot_size(self) -> int:
        size = segment_file(self.path, self._segment, SNAPSHOT).stat().st_size
        if 4 * size > self._limit:
            logger.warning(
                "a snapshot takes %d bytes, so the event log may exceed its limit of %d",
                size,
                self._limit,
            )
        return size

    def _fail(self, now: float, error: OSError) -> None:
        _close(self._events)
        self._events = None
        if self._failure is None:
            logger.error("cannot write the event log in %s; work goes on: %s", self.path, error)
        self._failure = f"cannot write to {self.path}: {error}"
        self.rotate_at = 0
        self._retry_at = now + self._retry_seconds
        self._retry_seconds = min(2 * self._retry_seconds, _LAST_RETRY_SECONDS)

    def _discard(self, *suffixes: str) -> None:
        for suffix in suffixes:
            with contextlib.suppress(OSError):
                segment_file(self.path, self._segment, suffix).unlink()


def _close(*descriptors: int | None) -> None:
    for fd in descriptors:
        if fd is not None:
            with contextlib.suppress(OSError):
                os.close(fd)
