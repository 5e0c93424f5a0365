"""The files of one incarnation's log: start segments, append to them, and survive the disk.

The log never stops the work. When its disk is full or fails, that is reported, and records wait in
memory until it takes them again. Only if they outgrow their buffer do steps go unlogged. A new
segment is then tried from time to time, and its snapshot bridges the gap.
"""

import contextlib
import functools
import logging
import math
import os
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.eventlog import frames, huge_pages, layout, retention, snapshots
from tidegraph.eventlog.appending import Appender
from tidegraph.eventlog.layout import EVENTS, NAMES, SNAPSHOT, LogSettings, segment_file
from tidegraph.eventlog.shipping import Shipper
from tidegraph.protocol.names import PROTOCOL_VERSION
from tidegraph.version import VERSION

logger = logging.getLogger(__name__)

_SEGMENTS_PER_LIMIT: Final = 8
_LEAST_LIMIT: Final = 4 << 20
_FIRST_RETRY_SECONDS: Final = 1.0
_LAST_RETRY_SECONDS: Final = 60.0
_CLOSE_SECONDS: Final = 2.0


class Segments:
    """The caller asks for ``rotate`` before a step whenever ``written >= rotate_at``.

    Each rotation leaves its slow part to a thread, the *chore*, which waits for the snapshot and
    then removes old files. There is one chore at a time, and it lowers ``rotate_at`` as it ends.
    A heavy core has another before the rotation, which makes it quick to fork.
    """

    def __init__(
        self,
        folder: Path,
        settings: LogSettings,
        epoch: int,
        core_settings: layout.CoreSettings,
        resumed: layout.Resumed | None = None,
    ) -> None:
        self.path = Path(folder).absolute() / layout.log_name(epoch, core_settings)
        self.written = 0
        self.rotate_at: float = 0
        self._epoch = epoch
        self._core_settings = core_settings
        self._kind = layout.kind_of(core_settings)
        self._limit = settings.limit or layout.DEFAULT_LIMITS[self._kind]
        # So that on a small disk it keeps its newest steps, and does not stop at its oldest.
        room = max(retention.room_in(self.path.parent) / 2, _LEAST_LIMIT)
        self._limit = int(min(self._limit, room))
        self._buffer = settings.buffer or layout.DEFAULT_BUFFERS[self._kind]
        self._segment = 0
        self._origin = resumed.origin if resumed else 0
        self._steps = resumed.steps if resumed else 0
        self._unlogged = 0
        self._bridged = 0  # the steps that were unlogged when this segment began
        self._first_step = 0  # of this segment
        self._lock: int | None = None
        self._events: Appender | None = None  # none during a gap

        self._names: Appender | None = None
        self._names_failed = False
        self._names_of: dict[int, set[int]] = {}  # the names files of each live graph
        self._names_until: dict[int, float] = {}  # ... and how long ended graphs need each

        self._holding: str | None = None  # why records wait in memory
        self._overlong: str | None = None  # why no new segment can begin
        self._failure: str | None = None  # why steps are being lost
        self._retry_at = -math.inf
        self._retry_seconds = _FIRST_RETRY_SECONDS
        self._merged = False  # into huge pages, for the rotation that is due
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
        shipping = self._shipper.problem if self._shipper else None
        return self._failure or self._holding or self._overlong or shipping

    def append_step(self, now: float, mark: int, payload: bytes) -> None:
        self._steps += 1
        if (events := self._events) is None:
            self._unlogged += 1
        else:
            frame = frames.encode(now, mark, payload)
            self.written += len(frame)
            events.append(frame)
            if events.held or self._holding:
                self.catch_up(now)

    def append_names(self, graph: int, blob: int, data: bytes) -> None:
        if self._names_failed:
            return
        if self._names is None:
            self._names = self._appender(self._segment, NAMES)
            self._names_until[self._segment] = self._segment
        self._names_of.setdefault(graph, set()).add(self._segment)
        frame = frames.encode(blob, graph, data)
        self.written += len(frame)
        self._names.append(frame)
        if self._names.held > self._buffer:
            # The file may end in a torn frame now. Until the next segment, keys go by number.
            self._names.close()
            self._names, self._names_failed = None, True
        elif self._names.error is not None:
            self._hold(self._names.error)

    def catch_up(self, now: float) -> None:
        """Write some of what waits in memory, if the disk will take it."""
        events, names = self._events, self._names
        if events is None:
            return
        behind = names if names is not None and not events.held else events
        behind.catch_up()
        if events.error is not None and events.held > self._buffer:
            # A first segment's header may be among the frames that are lost.
            self._unlogged = min(events.unwritten, self._steps - self._first_step)
            self._give_up(now, events.error)
        elif error := events.error or (names and names.error):
            self._hold(error)
        elif self._holding:
            logger.info("the event log in %s has caught up", self.path)
            self._holding = None

    def release_names(self, graph: int) -> None:
        for number in self._names_of.pop(graph, ()):
            self._names_until[number] = self._segment

    def rotate(self, now: float, core: object, weight: int) -> bool:
        """Start a segment from the state of ``core``, unless it is too early. Says whether."""
        if now < self._retry_at or (self._chore and self._chore.is_alive()):
            return False
        if self._snapshot_error is not None:
            error, self._snapshot_error = self._snapshot_error, None
            if self._bridged:  # so the segment was no use, and has been removed
                self._unlogged = self._bridged + self._steps - self._first_step
                self._give_up(now, error)
            else:
                self._put_off(now, error)
            return False
        # A snapshot that is larger than the steps it lets go would save no room.
        if self._holding or (self._events is not None and self.written < weight):
            return False
        if self._events is not None and weight >= huge_pages.HEAVY_BYTES and not self._merged:
            self._merged = True
            self._run_chore(huge_pages.merge)
            return False
        self._merged = False
        try:
            self._begin_segment(now, core)
        except OSError as error:
            if self._events is not None:
                self._put_off(now, error)
            else:
                self._give_up(now, error)
                self._start_chore(opened=False)
            return False
        self.rotate_at = math.inf
        self._start_chore(opened=True)
        return True

    def close(self) -> None:
        self._close_files(_CLOSE_SECONDS)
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

    def _appender(self, segment: int, suffix: str) -> Appender:
        check = functools.partial(retention.require_room, self.path.parent)
        return Appender(functools.partial(self._create, segment, suffix), check)

    def _create(self, segment: int, suffix: str) -> int:
        self._claim()
        return frames.create(segment_file(self.path, segment, suffix))

    def _close_files(self, seconds: float = 0.0) -> None:
        for file in (self._events, self._names):
            if file is not None:
                file.close(seconds)
        self._events = self._names = None

    def _begin_segment(self, now: float, core: object) -> None:
        """If this raises, the present segment is as it was."""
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
            origin=self._origin,
        )
        number = self._segment + 1 if self._steps else 0
        events = self._appender(number, EVENTS)
        frame = frames.encode(now, 0, msgspec.msgpack.encode(header))
        events.append(frame)
        if number:  # the first needs no snapshot, so it can begin in memory
            try:
                if events.error is not None:
                    raise events.error
                snapshot = segment_file(self.path, number, SNAPSHOT)
                self._snapshot_pid = snapshots.start(core, snapshot)
            except OSError:
                events.close()
                self._discard(number, EVENTS, SNAPSHOT)
                raise
            self._close_files()
            self._names_failed = False
        self._segment, self._events, self.written = number, events, len(frame)
        self._first_step, self._bridged, self._unlogged = self._steps, self._unlogged, 0

    def _start_chore(self, opened: bool) -> None:
        names_until = dict(self._names_until)
        for numbers in self._names_of.values():
            names_until.update(dict.fromkeys(numbers, math.inf))
        self._run_chore(functools.partial(self._tidy, opened, names_until))

    def _run_chore(self, work: Callable[[], None]) -> None:
        self._chore = threading.Thread(target=work, name="log-chore", daemon=True)
        self._chore.start()

    def _tidy(self, opened: bool, names_until: dict[int, float]) -> None:
        length = self._limit // _SEGMENTS_PER_LIMIT
        healthy, bridging = opened, self._bridged > 0 or not opened
        if self._snapshot_pid is not None:
            try:
                snapshots.wait(self._snapshot_pid)
                # Segments at least as long as their snapshots at most double what is written.
                length = max(length, self._snapshot_size())
            except OSError as error:
                self._discard(self._segment, SNAPSHOT, *([EVENTS] if bridging else []))
                self._snapshot_error = error
                healthy = False
            self._snapshot_pid = None
        with contextlib.suppress(OSError):  # a disk this broken is reported by the next write
            # Leave room for this segment and the next snapshot. If steps are being lost, it may
            # be that we filled the disk: give up the oldest segment.
            desperate = bridging and not healthy
            room = retention.size_of(self.path) - 1 if desperate else self._limit - 2 * length
            retention.prune(self.path, room, names_until)
            if self._segment == bool(self._origin) or desperate:
                retention.sweep(self.path.parent, self._kind, self._limit)
        self.rotate_at = length if healthy else 0
        if healthy and self._events is not None:
            if self._failure or self._overlong:
                logger.info("writing the event log in %s as usual again", self.path)
            self._failure = self._overlong = None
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

    def _hold(self, error: OSError) -> None:
        if self._events is None:
            return  # the gap has been reported
        if self._failure is None and self._holding is None:
            logger.warning("cannot write the event log in %s; it waits: %s", self.path, error)
        held = self._events.held + (self._names.held if self._names else 0)
        self._holding = f"cannot write to {self.path}: {error}; {held:,} bytes wait in memory"

    def _give_up(self, now: float, error: OSError) -> None:
        """Leave a gap, from the last step that was written until a new segment has begun."""
        if self._events is not None:
            self._events.close()
            self._events = None
        if self._failure is None:
            logger.error("cannot write the event log in %s; work goes on: %s", self.path, error)
        self._holding, self._failure = None, f"cannot write to {self.path}: {error}"
        self.rotate_at = 0
        self._back_off(now)

    def _put_off(self, now: float, error: OSError) -> None:
        """The steps that have no snapshot still replay from an earlier one."""
        if self._overlong is None:
            logger.warning("cannot write the event log's next segment in %s: %s", self.path, error)
        self._overlong = f"cannot begin a new segment in {self.path}: {error}"
        self._back_off(now)

    def _back_off(self, now: float) -> None:
        self._retry_at = now + self._retry_seconds
        self._retry_seconds = min(2 * self._retry_seconds, _LAST_RETRY_SECONDS)

    def _discard(self, segment: int, *suffixes: str) -> None:
        for suffix in suffixes:
            with contextlib.suppress(OSError):
                segment_file(self.path, segment, suffix).unlink()


def _close(fd: int | None) -> None:
    if fd is not None:
        with contextlib.suppress(OSError):
            os.close(fd)
