"""Log each step, sync in the background, and hold back whatever must wait for that.

A step is written before it is acted on, so a killed process loses none. A thread syncs the log
many times a second, so a power cut loses few. Snapshots keep the log short.

If the disk fails or fills, durability *lapses*, and work goes on without a log. What is on the disk
is then as good as after a power cut, until a step that cannot be undone. If it has a confirmed job,
that step waits for the disk, and the scheduler *stands still*. If not, it is disowned before the
step is acted on, so that it cannot pass for current. The next snapshot that succeeds ends the
lapse, for every graph.

Rather than be disowned, or leave a graph unsaved, a state that has a mirror *moves* there: no step
is taken until a snapshot in the mirror's folder has ended the lapse, and its own is then emptied.
It moves back in the same way. A dataset does not prevent that, since standing still would keep
drains from saving its chunks. A detached job never gives up its second copy for it. Beside one,
a graph that only the mirror has room for *overflows*: a prompt snapshot files its data there.
"""

import asyncio
import contextlib
import functools
import logging
import math
import os
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final, TypeVar

import msgspec

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.eventlog import frames, huge_pages, snapshots
from tidegraph.net.auth.clusterfile import ClusterFile, write_private
from tidegraph.net.failures import ClusterFileError
from tidegraph.protocol.wire import Mark, Uploaded
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.scheduler.state import files, hearing, stakes
from tidegraph.runtime.scheduler.state.files import LogFile
from tidegraph.runtime.scheduler.state.folder import (
    StateError,
    StateFolder,
    Superseded,
    overwrite,
    sync_path,
)
from tidegraph.runtime.scheduler.state.ledger import Entry, GraphEntry, Ledger, Note, Unsaved
from tidegraph.runtime.scheduler.state.marks import Marks
from tidegraph.runtime.scheduler.state.mirror import (
    NoMirror,
    copy_file,
    lacking,
    size_of,
)
from tidegraph.runtime.scheduler.state.recovery import Recovered
from tidegraph.runtime.scheduler.state.room import Room
from tidegraph.runtime.scheduler.storage.graphs import Graphs

logger = logging.getLogger(__name__)

_SYNC_SECONDS: Final = 0.05  # between syncs that nothing waits for
_MOST_LAG: Final = 0.8  # of a lease, after which workers' leases run out: see ``is_overdue``
_SLOW_SECONDS: Final = 0.5
_HUNG_SECONDS: Final = 30.0  # a sync that takes longer is no reason for a client to go on waiting
_CHECK_SECONDS: Final = 0.5  # for which it is trusted that no successor has come
_MOST_UNSYNCED: Final = 64 << 20
_REPLAY_SECONDS: Final = 6.0  # a snapshot is due when the log would take this long to replay
_DRAINING_REPLAY_SECONDS: Final = 30.0  # while all workers drain, whose saves need the disk more
_QUIET_REPLAY_SECONDS: Final = 1.0  # or this long, once there is little else to do
_QUIET_SHARE: Final = 0.1  # of the time since the last tick, in steps
_SNAPSHOT_PRICE: Final = 4  # seconds that such a snapshot may take for each that it spares
_LOG_BYTES: Final = 256 << 20  # or is this long, and longer than a snapshot
_SNAPSHOT_SECONDS: Final = 300.0  # or this old, since it has the data of graphs that have ended
_LEAST_LOG_BYTES: Final = 1 << 20  # or is longer than this, and than the room that is left
_SHORTAGE_SECONDS: Final = 30.0
_OVERFLOW_PATIENCE: Final = 3  # so that such snapshots take a third of the time at most
_RETRY_SECONDS: Final = 5.0
_TRIAL_BYTES: Final = 1 << 20

_WORK_GOES_ON: Final = "Work goes on, but a restart before that is mended may lose it"
_WORK_WAITS: Final = "Detached jobs are safe, but work will wait until that is mended"

_encode: Final = msgspec.msgpack.Encoder().encode
_T = TypeVar("_T")

Action = Callable[[], None]


class NoState:
    """For a scheduler that keeps no state, and so never waits for it."""

    mark: Mark | None = None  # of the last step that something waited for
    lapse = ""  # why the steps are not durable
    problem = ""  # with the last snapshot
    is_stalled = False  # so that a step is taken only for a drain

    def append(self, notes: list[Note], now: float, digest: int, stimuli: bytes) -> None:
        """Log a step that the core has just taken."""

    def hold(self) -> None:
        """Make whatever is passed to ``in_turn`` from now on wait for the steps so far."""

    def in_turn(self, action: Action) -> None:
        action()

    def once_synced(self, action: Action) -> None:
        """Do this when the steps so far are durable, with no hurry, and holding up nothing."""
        action()

    def once_synced_or_lapsed(self, action: Action) -> None:
        """Likewise, but as soon as can be, and without waiting for a disk that has failed."""
        action()

    def is_holding(self) -> bool:
        """Whether ``in_turn`` would wait."""
        return False

    def is_overdue(self) -> bool:
        """Whether a step of over a tick ago is not durable, as workers take a new lease to mean."""
        return False

    def is_slow(self) -> bool:
        """Whether a sync is taking long, though not so long that the disk counts as hung."""
        return False

    def may_step(self, is_barred: bool, has_drains: Callable[[], bool]) -> bool:
        """False while the disk is too far behind, and once a successor has come."""
        return True

    def obstacle(self, graph: int) -> str:
        """Why this job would not survive a restart, if it would not."""
        return ""

    def lacks_room(self, graph: int) -> bool:
        """Whether a snapshot may help: some of its data is unsaved, or is only in the mirror."""
        return False

    def after_snapshot(self, action: Action) -> None:
        """Take one, which frees the room of graphs that have ended, and then do this."""
        action()

    def shortage(self) -> str:
        return ""

    def stands_still(self) -> bool:
        """Whether everything waits for a disk that has failed."""
        return False

    def if_standing_still(self, action: Action) -> Action:
        """Do this if it comes to that, now or later. Gives a way to call it off."""
        return _nothing

    def is_superseded(self) -> bool:
        """Ask before changing any shared file. If so, the scheduler is being stopped."""
        return False

    def is_behind(self) -> bool:
        return False

    def is_outdated_by(self, mark: Mark | None) -> bool:
        return False

    def tick(self) -> None:
        pass

    def close(self) -> None:
        pass


class StateWriter(NoState):
    """``wake`` is called when ``may_step`` may have changed, and ``fail`` to stop the scheduler."""

    def __init__(
        self,
        folder: StateFolder,
        mirror: NoMirror,
        cluster_file: Path,
        cluster: ClusterFile,
        core: SchedulerCore,
        graphs: Graphs,
        recovered: Recovered | None,
        wake: Action,
        fail: Callable[[Exception], None],
    ) -> None:
        self.ledger = recovered.ledger if recovered else Ledger(cluster.epoch)
        self._folder = folder
        self._mirror = mirror
        self._path = recovered.path if recovered else folder.path  # or else the mirror's
        self._moving = ""  # why the state is about to move, if it is
        self._cluster_file = cluster_file
        self._cluster = cluster
        self._epoch = cluster.epoch
        self._core = core
        self._graphs = graphs
        self._wake = wake
        self._fail = fail
        self._marks = Marks(cluster_file, cluster, mirror)
        self._loop = asyncio.get_running_loop()
        self._disk = DaemonPool(1, "state-sync", linger=2.0)  # one thread, which keeps the order
        self._slow = DaemonPool(1, "state-snapshot")  # work that must not hold up the syncs
        self._closed = False

        self._logs = recovered.logs if recovered else []  # since the last snapshot
        self._number = self._logs[-1].number if self._logs else 0
        self._file: int | None = None  # of the last of those; none while durability has lapsed
        self._resumable = recovered is not None  # a step that is synced now would be resumed
        self._left_behind = False  # the folder has a state that lacks the steps since a lapse
        self._was_put_back = False  # since the last snapshot, so other files may have gone too
        self._precious = False  # that state has a confirmed job
        self._unrepeatable = False  # it also has work that a restart could not do again
        self._room = Room(self._path, core)
        self._unlogged: set[int] = set()  # graphs whose data there is no room for
        self._notices: list[Unsaved] = []  # of that, for the next step
        self._unsaved: set[int] = (
            set()
        )  # all entries that are not ``whole``, and some that were not
        self._impatient: dict[Action, None] = {}
        self._spoilt: list[LogFile] | None = None  # logs for which the thread has met an error
        self._snapshot: asyncio.Task[None] | None = None
        self._snapshot_at = self._retry_at = self._return_at = self._overflow_at = 0.0
        self._replay_seconds = self._snapshot_seconds = 0.0
        self._ticked = time.monotonic(), 0.0  # with the seconds to replay at that time
        self._step_began = time.monotonic()

        self._steps = self._synced = self.ledger.steps[self._epoch] = 0
        self._unsynced_bytes = 0
        self._syncing, self._sync_began = False, 0.0
        # When the oldest step was taken, of those that are being synced and of those after.
        self._syncing_from = self._unsynced_from = math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._checked_at = 0.0
        self._awaited = 0  # the last step that was asked to be held for
        self._held: deque[tuple[int, Action]] = deque()
        self._unhurried: deque[tuple[int, Action]] = deque()
        self._hurried: deque[tuple[int, Action]] = deque()

    async def begin(self) -> None:
        """A resumed state needs no snapshot before work goes on, and gets one at the first tick."""
        self._unsaved.update(n for n, entry in self.ledger.graphs.items() if not entry.whole)
        if self._resumable:
            await self._disk.run(partial(self._mirror.adopt, self._path, self.ledger))
            self._next_log()
        else:
            await self.take_snapshot()

    def close(self) -> None:
        self._closed = True
        if self._snapshot is not None:
            self._snapshot.cancel()
        self._close_log()
        self._disk.run(self._mirror.close)

    @property
    def _root(self) -> Path:
        return self._path.parent

    # Steps.

    def may_step(self, is_barred: bool, has_drains: Callable[[], bool]) -> bool:
        self._step_began = time.monotonic()
        if is_overdue := self.is_overdue():
            self._sync()
        # Workers that had no pings or no lease would be blamed, and a stall counts against nobody.
        is_futile = is_barred or self._lag() > _MOST_LAG * self._core.settings.lease
        self.is_stalled = (is_overdue and is_futile) or self.stands_still() or bool(self._moving)
        must_wait = self.is_stalled and (self._moving or not has_drains())
        return not (must_wait or self.is_superseded())

    def is_overdue(self) -> bool:
        return self._lag() > self._core.tick_seconds

    def is_slow(self) -> bool:
        return self._syncing and _SLOW_SECONDS < time.monotonic() - self._sync_began < _HUNG_SECONDS

    def _lag(self) -> float:
        return self._step_began - min(self._syncing_from, self._unsynced_from)

    def stands_still(self) -> bool:
        at_stake = self._left_behind and self._precious and not self._moving
        return at_stake and (self._unrepeatable or bool(self._held) or self.is_behind())

    def if_standing_still(self, action: Action) -> Action:
        self._impatient[action] = None
        self._tell_impatient()
        return lambda: self._impatient.pop(action, None)

    def _tell_impatient(self) -> None:
        while self._impatient and self.stands_still():
            self._impatient.popitem()[0]()

    def is_superseded(self) -> bool:
        try:
            if time.monotonic() > self._checked_at + _CHECK_SECONDS:
                self._check()
        except Superseded as error:
            self._fail(error)
            return True
        return False

    def append(self, notes: list[Note], now: float, digest: int, stimuli: bytes) -> None:
        self.ledger.steps[self._epoch] = self._steps = self._steps + 1
        self._replay_seconds += time.monotonic() - self._step_began
        data = frames.encode(now, digest, stimuli)
        if notes or self._notices:
            data = b"".join([*self._take_notes(notes), data])
        self._write(data)
        if notes and self._room.is_tight():
            self._loop.call_soon(self.tick)
        self._unsynced_from = min(self._unsynced_from, self._step_began)
        if self._timer is None and not self._syncing:
            self._timer = self._loop.call_later(_SYNC_SECONDS, self._sync)

    def _take_notes(self, notes: list[Note]) -> list[bytes]:
        entries = [note for note in notes if isinstance(note, Entry)]  # as yet unchanged
        parts = [frames.encode(files.ENTRIES, 0, _encode(entries))] if entries else []
        vital = functools.cache(self._vital)
        for note in notes:
            if isinstance(note, Entry):
                self.ledger.enter(note)
            elif graph := self.ledger.graphs.get(note.graph):
                graph.messages += 1
                if graph.id in self._unlogged:
                    continue
                part = frames.encode(files.USER_DATA, note.graph, _encode(note))
                data = self._graphs.find(graph.id)
                total = data.size if data else 0
                fits = self._room.fits(len(part), total) or self._moves_for_room(total)
                # A job whose client is still sending it has not been confirmed.
                is_vital = not fits and type(note) is Uploaded and graph.id in vital()
                if fits or (is_vital and self._may_go_on(graph.id, len(part), vital())):
                    self._room.logged(graph.id, len(part))
                    parts.append(part)
                else:
                    self._leave_unsaved(graph)
        if self._notices:
            parts.append(frames.encode(files.ENTRIES, 0, _encode(self._notices)))
            self._notices = []
        return parts

    def _may_go_on(self, graph: int, size: int, vital: set[int]) -> bool:
        """Otherwise it is failed. If this step had finished it, that would be too late."""

        def results(number: int) -> int:
            return data.uploads.spool.size if (data := self._graphs.get(number)) else 0

        overrun = self._room.is_overrun_by(size, results(graph), lambda: sum(map(results, vital)))
        if not (overrun and stakes.may_fail_for_room(self._core, graph)):
            return True
        why = f"there is no room for its results in {self._root}"
        self._graphs.spool_failed(graph, OSError(why))
        return False

    def _vital(self) -> set[int]:
        return self._with_sources(stakes.confirmed_jobs(self._core, self._graphs))

    def _with_sources(self, jobs: list[int]) -> set[int]:
        return self._graphs.with_stored(stakes.with_sources(self._core, jobs))

    def _leave_unsaved(self, graph: GraphEntry) -> None:
        if graph.whole:
            logger.warning("no room in %s for the data of graph %d", self._root, graph.id)
        graph.whole = False
        self._unlogged.add(graph.id)
        self._unsaved.add(graph.id)
        self._notices.append(Unsaved(graph.id))

    def obstacle(self, graph: int) -> str:
        entries = map(self.ledger.graphs.get, self._with_sources([graph]))
        if graph in self._core.graphs and any(entry and not entry.whole for entry in entries):
            return self.lapse or f"there is no room for its data in {self._root}"
        return self.lapse

    def lacks_room(self, graph: int) -> bool:
        could_return = self._mirror.stands_in and time.monotonic() > self._return_at
        return not self.lapse and (could_return or bool(self.obstacle(graph)))

    def after_snapshot(self, action: Action) -> None:
        if self._snapshot is None and not self._closed:
            self._snapshot = self._loop.create_task(self._save())
        if self._snapshot is not None:
            self._snapshot.add_done_callback(lambda _: action())

    def shortage(self) -> str:
        entries = filter(None, map(self.ledger.graphs.get, self._unsaved))
        self._unsaved = unsaved = {entry.id for entry in entries if not entry.whole}
        has_blobs = any(n in self._graphs.stored for n in unsaved)
        known = self._core.graphs if has_blobs else self._core.graphs.keys() & unsaved
        graphs = filter(None, map(self._graphs.get, known))
        living = (x for x in graphs if not unsaved.isdisjoint([x.id, *x.stored.values()]))
        if count := sum(not data.is_bare for data in living):
            return f"no room in {self._root} for {count} graphs, which a restart may fail"
        return ""

    def _write(self, data: bytes) -> None:
        if self._file is None:
            return
        self._logs[-1].length += len(data)
        self._unsynced_bytes += len(data)
        self._mirror.log(data)
        try:
            while (size := os.write(self._file, data)) < len(data):
                data = data[size:]
        except OSError as error:
            self._lapse(error)

    # Waiting for the disk.

    def hold(self) -> None:
        self._awaited = self._steps
        self._held.append((self._steps, _nothing))
        self._sync()

    def is_holding(self) -> bool:
        return bool(self._held)

    def in_turn(self, action: Action) -> None:
        if self._held:
            self._held.append((self._awaited, action))
        else:
            action()

    def once_synced(self, action: Action) -> None:
        if self._synced == self._steps:
            action()
        else:
            self._unhurried.append((self._steps, action))

    def once_synced_or_lapsed(self, action: Action) -> None:
        if self._synced == self._steps or self.lapse:
            action()
        else:
            self._hurried.append((self._steps, action))
            self._sync()

    def is_behind(self) -> bool:
        return self._unsynced_bytes > _MOST_UNSYNCED

    def is_outdated_by(self, mark: Mark | None) -> bool:
        return self._marks.outdates(mark, self.ledger)

    def _sync(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self._syncing or self._closed or self._moving or self.stands_still():
            return
        self._syncing, self._syncing_from, self._unsynced_from = True, self._unsynced_from, math.inf
        self._sync_began = time.monotonic()
        file, steps, size = self._file, self._steps, self._unsynced_bytes
        mark = self._marks.sign(self._epoch, self._awaited) if self._held else self.mark
        logs, disowning = self._logs, self._left_behind and (bool(self._held) or self.is_behind())
        settles = disowning or not self._left_behind
        log = files.log_path(self._path, self._number), logs[-1].length if logs else 0

        def sync() -> None:
            if disowning:
                self._disown()
            if file is not None:
                os.fdatasync(file)
                self._mirror.sync()
                self._require_unreplaced(file, *log)
            self._check()
            # A mark of steps that may not be there would condemn the state.
            if mark is not None and mark != self.mark and (disowning or self._spoilt is not logs):
                self._marks.leave(mark)

        def synced(_: None) -> None:
            if settles and logs is self._logs:  # a lapse meanwhile has replaced them
                self.mark, self._synced, self._left_behind = mark, steps, False
                self._unsynced_bytes -= size
                self._release()

        def finished(_: object) -> None:
            self._syncing, self._syncing_from = False, math.inf
            if self._held or self._hurried or self.is_behind():
                self._sync()
            elif self._synced < self._steps:
                self._timer = self._loop.call_later(_SYNC_SECONDS, self._sync)
            if self.is_stalled:
                self._wake()

        self._on_disk(sync, synced).add_done_callback(finished)

    def _require_unreplaced(self, file: int, path: Path, length: int) -> None:
        try:
            files.require_unreplaced(file, path, length)
        except OSError:
            self._check()  # a successor may have renamed the folder
            self._was_put_back = True
            raise

    def _release(self) -> None:
        marked = self.mark.steps if self.mark else -1
        while self._held and self._held[0][0] <= marked:
            self._held.popleft()[1]()
        for waiting in self._hurried, self._unhurried:
            while waiting and waiting[0][0] <= self._synced:
                waiting.popleft()[1]()

    def _on_disk(
        self, work: Callable[[], _T], then: Callable[[_T], None] = lambda _: None
    ) -> asyncio.Future[_T]:
        """Have the thread do some work, and deal with its failure."""

        def done(future: asyncio.Future[_T]) -> None:
            error = None if future.cancelled() else future.exception()
            if self._closed or future.cancelled():
                return
            try:
                if isinstance(error, OSError) and not isinstance(error, StateError):
                    self._lapse(error)
                else:
                    then(future.result())
            except Exception as fatal:
                self._closed = True
                self._fail(fatal)

        def attempt(logs: list[LogFile] = self._logs) -> _T:
            try:
                return work()
            except OSError:
                self._spoilt = logs
                raise

        future = self._disk.run(attempt)
        future.add_done_callback(done)
        return future

    def _check(self) -> None:
        """A successor may have been given another folder, so look at the cluster file too."""
        began = time.monotonic()
        self._folder.check()
        with contextlib.suppress(ClusterFileError):
            if (epoch := ClusterFile.read(self._cluster_file).epoch) > self._epoch:
                raise Superseded(f"the scheduler of epoch {epoch} has taken over")
        self._checked_at = began

    # Snapshots, and lapses.

    def tick(self) -> None:
        self._folder.awake_until = time.monotonic() + self._core.settings.lease / 3
        self._folder.news = hearing.news_of(self._core)
        self._tell_impatient()
        now, slow = time.monotonic(), self.is_stalled and not self.stands_still()
        longest_replay = self._longest_replay(now)
        if self._snapshot is not None or self._closed:
            return
        if (now < self._retry_at or slow) and not self._moving:
            return
        if (
            not self._resumable
            or len(self._logs) > 1
            or self._replay_seconds > longest_replay
            or self._logs[-1].length > max(_LOG_BYTES, self._core.footprint)
            or self._logs[-1].length > max(self._room.look(), _LEAST_LOG_BYTES)
            or self._room.is_tight()
            or (self.shortage() and now > self._snapshot_at + _SHORTAGE_SECONDS)
            or (self._unlogged and now > self._overflow_at and self._may_overflow(self._unlogged))
            or (self._mirror.problem and now > self._snapshot_at + _SHORTAGE_SECONDS)
            or (self._replay_seconds and now > self._snapshot_at + _SNAPSHOT_SECONDS)
        ):
            self._snapshot = self._loop.create_task(self._save())

    def _longest_replay(self, now: float) -> float:
        """Ask at each tick."""
        (since, before), self._ticked = self._ticked, (now, self._replay_seconds)
        if (workers := self._core.workers) and all(map(self._core.leaving.__getitem__, workers)):
            return _DRAINING_REPLAY_SECONDS
        if self._replay_seconds - before >= _QUIET_SHARE * (now - since):
            return _REPLAY_SECONDS
        worthwhile = max(_QUIET_REPLAY_SECONDS, self._snapshot_seconds / _SNAPSHOT_PRICE)
        return min(worthwhile, _REPLAY_SECONDS)

    async def take_snapshot(self) -> None:
        while self._snapshot is not None and not self._snapshot.done():
            await asyncio.wait([self._snapshot])
        self._snapshot = self._loop.create_task(self._save())
        await asyncio.wait([self._snapshot])

    async def _save(self) -> None:
        began = time.monotonic()
        try:
            await self._consider_moving()
            if self._moving:
                await self._move()
            else:
                await self._save_here()
        finally:
            self._snapshot, self._snapshot_seconds = None, time.monotonic() - began
            self._overflow_at = began + _OVERFLOW_PATIENCE * self._snapshot_seconds
            if self._moving:
                self._loop.call_soon(self.tick)

    async def _save_here(self) -> None:
        try:
            if self._core.footprint >= huge_pages.HEAVY_BYTES:
                await self._slow.run(huge_pages.merge)
            self._check()
            self.ledger.prune(self._core)
            if self._was_put_back:
                self._was_put_back = False
                self._forget_missing_files()
            if self.lapse and not self._left_behind:  # it may be these that fill the disk
                unneeded = self._path, self._number + 1, dict(self.ledger.graphs)
                await self._slow.run(partial(files.remove_unneeded, *unneeded))
            self._next_log()
            if self._file is not None:
                await self._write_snapshot()
        except Superseded as error:
            self._fail(error)
        except OSError as error:
            self._retry_at = time.monotonic() + _RETRY_SECONDS
            if not self._resumable:
                self._lapse(error)
            elif not self.problem:  # the log still has everything
                self.problem = f"cannot write a snapshot in {self._root}: {error}"
                logger.warning("%s", self.problem)

    async def _write_snapshot(self) -> None:
        state, number = self._path, self._number
        self._snapshot_at, self._replay_seconds = time.monotonic(), 0.0
        graphs, unfiled, spools = dict(self.ledger.graphs), {}, set[int]()
        left_out = self._room.too_large(self._sizes(), graphs, self._vital)
        overflowing = self._may_overflow(left_out)
        left_out -= overflowing
        # A notice that has yet to be logged must still be true when it is.
        left_out.update(note.graph for note in self._notices)
        self._unlogged.clear()
        for n, graph in graphs.items():
            data, filed = self._graphs.find(n), sum(graph.filed.values())
            if data is None or data.broken:
                graph.whole = False
                self._unsaved.add(n)
                graphs[n] = msgspec.structs.replace(graph, filed={})  # which are of no more use
            elif n in left_out and filed < graph.messages:
                if graph.whole:
                    self._leave_unsaved(graph)
                self._unlogged.add(n)
            elif filed < graph.messages:  # the spools may have more, which is still in the inbox
                place = self._mirror.path if self._mirror.path and n in overflowing else state
                unfiled[files.user_data_path(place, n, number)] = data.added(filed, graph.messages)
                spools.update(spool.file for spool in data.spools)
                now_filed = graph.filed | {number: graph.messages - filed}
                graphs[n] = msgspec.structs.replace(graph, filed=now_filed, whole=True)
        self._room.filed()
        ledger = _encode(msgspec.structs.replace(self.ledger, graphs=graphs))
        draft = state / "snapshot.draft"
        draft.unlink(missing_ok=True)  # a predecessor's child may still be writing to it
        needed = (files.user_data_path(state, n, k) for n, g in graphs.items() for k in g.filed)
        chore = partial(files.file_user_data, unfiled, self._epoch, self._steps)
        child = snapshots.start((self._core, ledger), draft, chore, spools)

        def finish() -> None:
            try:
                snapshots.wait(child)
                sync_path(draft)
            except OSError:
                for path in (draft, *unfiled):
                    path.unlink(missing_ok=True)
                raise
            self._mirror.prepare(draft, needed, [x for x in unfiled if x.parent == state])

        def publish() -> None:
            sync_path(state)
            draft.rename(files.snapshot_path(state, number))
            if not (state / files.ABOUT).exists():
                write_private(state / files.ABOUT, files.About.of(self._cluster), make_folder=False)
            sync_path(state)
            self._mirror.publish(number)

        await self._slow.run(finish)
        if self._file is None:
            return
        self._resumable, self._left_behind = True, False  # for syncs, which queue behind this
        await asyncio.wait([self._on_disk(publish)])
        if self._file is None or self._closed:
            return
        if (self.lapse or self.problem) and not self._mirror.stands_in:
            logger.info("keeping the state in %s as usual again", self._root)
        self.lapse = self.problem = ""
        self._go_on()
        del self._logs[:-1]
        for graph in graphs.values():
            entry = self.ledger.graphs[graph.id]
            entry.filed, entry.whole = graph.filed, graph.whole and graph.id not in self._unlogged
        await self._slow.run(lambda: files.remove_unneeded(state, number, graphs))
        await self._slow.run(lambda: self._mirror.tidy(graphs, lambda n: n in self.ledger.graphs))
        await self._slow.run(lambda: files.make_spare(state, number))

    def _may_overflow(self, graphs: set[int]) -> set[int]:
        if not (graphs and self._mirror.path and self._is_mirrored()):
            return set()
        sizes, room, found = self._sizes(), Room(self._mirror.path, self._core).look(), set()
        jobs = self._graphs.with_stored(stakes.detached_jobs(self._core))
        for graph in graphs.intersection(sizes).difference(jobs):
            if 2 * sizes[graph] < room:
                room -= sizes[graph]
                found.add(graph)
        return found

    def _sizes(self) -> dict[int, int]:
        return {n: data.size for n in self.ledger.graphs if (data := self._graphs.find(n))}

    def _next_log(self) -> None:
        header = files.Header(self._epoch, self._logs[-1].length if self._logs else 0)
        state, earlier = self._path, self._file
        try:
            file = frames.create(files.log_path(state, self._number + 1))
        except OSError as error:
            if earlier is not None:
                raise  # that one will do for now
            self._lapse(error)
            return
        if earlier is not None:
            self._on_disk(lambda: os.fdatasync(earlier))
        self._close_log()
        self._file, self._number = file, self._number + 1
        self._logs.append(LogFile(self._number))
        self._mirror.begin_log(self._number)
        self._write(frames.encode(files.HEADER, 0, _encode(header)))
        if self._file is not None:
            self._on_disk(lambda: os.fdatasync(file))
            self._on_disk(lambda: sync_path(state))

    def _close_log(self) -> None:
        if (file := self._file) is not None:
            self._file = None
            self._disk.run(lambda: _close(file))  # after any sync that is using it

    def _lapse(self, error: OSError) -> None:
        reason = f"cannot write to {self._root}: {error}"
        if self.mark is None and self.ledger.origin != self._epoch:  # starting would cost the state
            self._fail(StateError(f"{reason}. Its graphs are safe: mend that, and start again"))
        elif self._is_mirrored() and not stakes.has_jobs_besides_datasets(self._core, self._graphs):
            self._begin_moving(reason)
            return
        elif not self.lapse:
            self._weigh_stakes()
            self._complain(reason)
        self._break_off(reason)

    def _weigh_stakes(self) -> None:
        self._precious = bool(stakes.confirmed_jobs(self._core, self._graphs))
        self._unrepeatable = stakes.has_unrepeatable_work(self._core)

    def _complain(self, reason: str) -> None:
        logger.error("%s. %s", reason, _WORK_WAITS if self._precious else _WORK_GOES_ON)

    def _break_off(self, reason: str) -> None:
        # A number is skipped, so that no later log seems to carry on. Failed attempts share one.
        self._number += 1 if self._resumable else -len(self._logs)
        self._left_behind |= self._resumable
        self.lapse, self._resumable, self._logs = reason, False, []
        self._retry_at = time.monotonic() + _RETRY_SECONDS
        self._close_log()
        while self._hurried:
            self._loop.call_soon(self._hurried.popleft()[1])

    def _disown(self) -> None:
        self._folder.check()
        try:
            _remove_about(self._path)
        except OSError as error:
            reason = f"cannot write to {self._root}, nor even mark it as out of date"
            raise StateError(f"{reason}: {error}") from None
        self._mirror.disown()  # only now, since it is current for a scheduler that stops here

    # Moving to the mirror, and back.

    def _is_mirrored(self) -> bool:
        return self._resumable and self._mirror.may_stand_in and not self._mirror.problem

    def _moves_for_room(self, size: int) -> bool:
        """Rather than leave so much unsaved."""
        if self.mark and self._is_mirrored() and not stakes.detached_jobs(self._core):
            assert self._mirror.path is not None
            if 2 * max(size, self._room.look()) < Room(self._mirror.path, self._core).look():
                self._begin_moving(f"there is no room for the state in {self._root}")
        return bool(self._moving)

    def _begin_moving(self, why: str) -> None:
        if not self.lapse:
            self._weigh_stakes()  # for the case that neither folder will do
        self._moving = why
        self._break_off(why)
        self._loop.call_soon(self.tick)

    async def _consider_moving(self) -> None:
        if self._mirror.stands_in:
            sizes = self._sizes()
            jobs = self._with_sources(stakes.detached_jobs(self._core))
            needed = sum(sizes.get(n, 0) for n in (jobs if jobs or self.lapse else sizes))
            if await self._slow.run(partial(self._prepare_return, 2 * needed)):
                self._begin_moving(self.lapse or f"cannot write to {self._folder.root}")
            elif jobs:
                self._return_at = time.monotonic() + _SHORTAGE_SECONDS
        elif self._is_mirrored():
            sizes, graphs = self._sizes(), self.ledger.graphs
            left_out = self._room.too_large(sizes, graphs, self._vital)
            unfiled = [n for n in left_out if sum(graphs[n].filed.values()) < graphs[n].messages]
            if unfiled:
                self._moves_for_room(min(sizes[n] for n in unfiled))

    def _prepare_return(self, needed: int) -> bool:
        """This blocks, while work goes on. Gives whether the state's own disk is fit again."""
        home, results = self._folder.path, []
        with contextlib.suppress(OSError):  # it may be the mirror that fails now
            results = [x for x in lacking(self._path, home) if files.is_kept(x.name)]
        try:
            self._empty_home()
            if Room(home, self._core).look() <= needed + size_of(results):
                return False
            overwrite(home / "trial", bytes(_TRIAL_BYTES))
            sync_path(home / "trial")
        except OSError:
            return False
        finally:
            with contextlib.suppress(OSError):
                (home / "trial").unlink()
        for file in results:
            with contextlib.suppress(OSError):
                copy_file(file, home / file.name)
        return True

    def _empty_home(self) -> None:
        """Of all but results. If it cannot be, the marks show that it is an old copy."""
        _remove_about(self._folder.path)
        files.remove_unneeded(self._folder.path, self._number + 1, {})

    async def _move(self) -> None:
        why = self._moving
        for _ in range(2):  # there, and back if that fails too
            if self._mirror.stands_in:
                await self._disk.run(self._mirror.stand_down)
                self._path = self._folder.path
            else:
                assert self._mirror.path is not None
                await self._disk.run(partial(self._mirror.stand_in, why))
                self._path = self._mirror.path
            self._room = Room(self._path, self._core)
            self._forget_missing_files()
            await self._save_here()
            if self._closed or not self._moving:
                break
            logger.error("%s", self.lapse)
        else:
            self._complain(self.lapse)
            self._go_on()
            return
        if self._mirror.stands_in and not (self._closed or self.lapse):
            logger.error("%s", self._mirror.problem)
            with contextlib.suppress(OSError):
                await self._slow.run(self._empty_home)

    def _forget_missing_files(self) -> None:
        """The snapshot makes them again, from the spools."""
        for graph in self.ledger.graphs.values():
            paths = (files.user_data_path(self._path, graph.id, n) for n in graph.filed)
            if not all(map(os.path.exists, paths)):
                graph.filed = {}

    def _go_on(self) -> None:
        """With whatever has waited."""
        self._moving = ""
        self._sync()
        self._tell_impatient()
        self._wake()


def _remove_about(state: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        (state / files.ABOUT).unlink()
        sync_path(state)


def _nothing() -> None:
    pass


def _close(file: int) -> None:
    with contextlib.suppress(OSError):
        os.close(file)
