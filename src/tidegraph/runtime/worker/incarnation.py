"""One incarnation of a worker: a core, and the driver that does what it says.

Everything that happens in one turn of the event loop goes to the core in one step. When the
incarnation ends, so do its executors, connections and operations. Its values become ``Remains``.
"""

import asyncio
import functools
import itertools
import math
import os
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping
from pathlib import Path
from typing import Any, Final

from msgspec.structs import replace

from tidegraph.core.worker import WorkerCore
from tidegraph.core.worker.memory import graph_of, room_before_spilling
from tidegraph.core.worker.state import MEMORY
from tidegraph.eventlog import LoggedCore
from tidegraph.net.stream.dialer import Dialer
from tidegraph.net.transfer.fetcher import Fetcher
from tidegraph.net.transfer.frames import NoRoomError, TransferError
from tidegraph.net.transfer.hedge import HEDGED_BYTES, HedgedFetcher
from tidegraph.net.transfer.metering import Meter
from tidegraph.net.transfer.packing import SpareCores
from tidegraph.net.transfer.relay import RelayFetcher
from tidegraph.net.transfer.server import Source
from tidegraph.protocol import begun, control, wire
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import (
    BALLAST,
    BALLAST_BYTES,
    FIRST_BUNDLE,
    MOST_PARTS,
    REFUGE,
    REMAINS,
    Record,
    client_of,
)
from tidegraph.protocol.scheduler_io import WakeAt
from tidegraph.runtime.checkpoints import reach
from tidegraph.runtime.checkpoints.buckets import Bucket
from tidegraph.runtime.checkpoints.drain_packs import first_pack_of
from tidegraph.runtime.checkpoints.places import Place, SharedFolder
from tidegraph.runtime.checkpoints.refuge import RefugeRequests
from tidegraph.runtime.checkpoints.transfers import PackTransfers
from tidegraph.runtime.confinement import Policy
from tidegraph.runtime.executor.journal import clock
from tidegraph.runtime.executor.messages import Variant
from tidegraph.runtime.worker import blame, descriptors, own_mounts
from tidegraph.runtime.worker.activity import ActivityRecorder
from tidegraph.runtime.worker.child import reap_orphans
from tidegraph.runtime.worker.config import WorkerConfig
from tidegraph.runtime.worker.drain_saves import Bequeather
from tidegraph.runtime.worker.executors import ExecutorPool
from tidegraph.runtime.worker.former_values import Remains
from tidegraph.runtime.worker.graphs import Blobs, Graph
from tidegraph.runtime.worker.memory import differs, private_bytes
from tidegraph.runtime.worker.own_mounts import Comparison
from tidegraph.runtime.worker.path_checks import Lookout
from tidegraph.runtime.worker.profiler import profile
from tidegraph.runtime.worker.shared_folders import SharedFolders
from tidegraph.runtime.worker.slicing import Slicer, size_claimed
from tidegraph.runtime.worker.slot import Slot
from tidegraph.runtime.worker.store import Store
from tidegraph.values.segments import UNKNOWN_CLIENT, Stored

# A lease that is being renewed has lost no more than this share, nor in a drain so many seconds.
_RENEWAL_SHARE, _RENEWAL_SECONDS = 0.3, 4.5
LAST_SAVE_SECONDS: Final = 3.0  # after the grace
_TICK_SECONDS: Final = 0.2

_COUNTERS_SECONDS: Final = 1.0
_COUNTERS_A_SECOND: Final = 300  # from all the workers together
_PATIENCE_PER_PEER, _LONGEST_PATIENCE = 0.003, 0.3  # seconds, for what is only to be shown
_MOUNTS_SECONDS: Final = 0.9
_IDLE_SECONDS: Final = 1.0
_IDLE_EXECUTORS_SHARE: Final = 0.25  # of the memory that everything else leaves free
_RESERVED_SHARE: Final = 0.25  # of the limit, which executors that wait for a turn must leave free
_HOG_SHARE: Final = 0.25  # of the limit, for a run to be suspected if its worker is killed
_FORESIGHT_SECONDS: Final = 0.25
_CHECKS_PER_TURN: Final = 4096


def _storage_in(welcome: wire.Welcome) -> set[str]:
    return {welcome.checkpoint_dir, welcome.storage_setting, *welcome.former_storage} - {""}


def _place_in(welcome: wire.Welcome) -> Place:
    url = welcome.checkpoint_bucket
    return Bucket(url) if url else SharedFolder(Path(welcome.checkpoint_dir))


class Incarnation:
    """``finished`` is called when the core exits, and ``broke`` if it or this driver raises."""

    def __init__(
        self,
        config: WorkerConfig,
        dialer: Dialer[wire.SchedulerToWorker],
        welcome: wire.Welcome,
        policy: Policy,
        remains: Remains,
        finished: Callable[[], None],
        broke: Callable[[Exception], None],
    ) -> None:
        assert dialer.cluster is not None
        self.epoch, self.worker = welcome.origin, welcome.id  # which outlast a restart
        self.bytes_sent = self._bytes_relayed = 0
        self._draining_since = math.inf
        self._is_answered = False  # a scheduler has spoken since then
        self._limit = limit = config.memory_limit
        self._dialer = dialer
        self._finished = finished
        self._broke = broke
        self._loop = asyncio.get_running_loop()
        self._closed = False

        self._durable = durable = bool(welcome.state_dir)
        settings = io.WorkerSettings(self.worker, config.slots, limit, welcome.lease, durable)
        self._core = LoggedCore(WorkerCore, settings, self.epoch, config.log)
        self._activity = ActivityRecorder(self._core.core, self._send_soon, self._printed)
        self._profiling = asyncio.Lock()
        self._analysts_turn = asyncio.Lock()
        self._batches: dict[int, io.Execute] = {}  # each slot's latest
        self._stimuli: list[io.WorkerStimulus] = []
        self._runs_finished = 0
        self._stepping = False
        self._outbox: list[Record] = []
        self._has_news = False  # so the outbox goes at the step's end
        self._held: list[control.WorkerMessage] = []
        self._uploads: deque[tuple[float, wire.Uploaded]] = deque()  # that a restart could lose
        self._wake_at = math.inf
        self._alarm: asyncio.TimerHandle | None = None

        self._store = store = Store(
            self.epoch,
            limit,
            config.spill_dir,
            self.post,
            self._client_of,
            welcome.lease,
            config.spare_memory,
        )
        self._remains = remains
        remains.enter(self.epoch)
        self._slicer = Slicer(store)
        self._recipes: dict[int, bytes] = {}
        self._graphs: dict[int, Graph] = {}
        self._dropped: set[int] = set()  # graphs to forget once the core has stepped
        self._blobs = Blobs(self._send, store.pool, limit)
        self._departed: set[int] = set()  # clients to forget once their graphs are dropped
        self._executors = ExecutorPool(
            store.pool,
            self._blobs,
            self._printed,
            limit,
            policy,
            welcome.libraries,
            config.spill_dir,
            config.slots,
            config.machine_variables,
            config.allow_untraced,
        )
        self._lookout = Lookout(self.worker, self._executors, self._send)
        self._preloaded = self._executors.server.libraries
        self._workspace = workspace = limit // 4 // config.slots
        try:
            self._slots = [
                Slot(index, store, self._executors, self.post, workspace, self._growing)
                for index in range(config.slots)
            ]
        except OSError:
            self._executors.close().close()
            raise

        ticket = dialer.cluster.worker_ticket()
        self.spare_cores = SpareCores(self._idle_slots)
        self._direct = Fetcher(
            ticket,
            self.epoch,
            store.pool,
            share_memory=config.share_memory,
            connections=descriptors.dialed(),
            idle_slots=self.spare_cores.idle,
        )
        self._relay = RelayFetcher(self._send, store.pool)
        self._hedged = HedgedFetcher(self._direct, self._relay)
        self._meter = Meter(clock(), self._direct.under_way)
        self._host = config.machine_name
        self.machine = self._direct.machine
        self._fetches: dict[int, asyncio.Future[dict[int, Stored]]] = {}
        self._errands: set[asyncio.Task[None]] = set()  # answers to the relay, and writes of packs
        self._storage = _storage_in(welcome)  # and whatever is named later, which stays hidden
        keys = dialer.cluster.seals.packs
        self._packs = PackTransfers(_place_in(welcome), self.epoch, store.pool, welcome.lease, keys)
        self._has_storage = bool(welcome.checkpoint_dir or welcome.checkpoint_bucket)
        self._refuge = RefugeRequests(self._send)
        self._trying: asyncio.Task[None] | None = None
        self._watch_storage()
        means = itertools.count(first_pack_of(self.worker)), self._packs, dialer
        self._bequeather = Bequeather(*means, self._kept, store.pieces_of, self._must_bequeath)
        # These are saved even if a scheduler answers, since it may not take them back in time.
        self.remains_saver = Bequeather(*means, remains.sizes, remains.pieces_of, self._has_heir)

        self._sample: io.MemorySampled | None = None
        self._swollen = self._dozing = False
        self._busy_at = self._counted_at = self._mounts_at = clock()
        self._mounts = wire.Mounts({})  # as they were last sent
        self._counters: dict[str, int] = {}
        self._ticker = self._loop.call_later(_TICK_SECONDS, self._tick)
        self._shared = SharedFolders(self._folders_changed)
        self._spill_dir = config.spill_dir
        self._executors.has_folders = lambda: self._shared.check() and self._compared.check()
        self._compared = Comparison(
            self._spill_dir, self._mounts_changed, self._mounts_moved, self._blobs.looks
        )
        self._executors.mounts = self._compared
        self._shared.declare(welcome.shared)
        self._compared.begin(welcome.compares_mounts)
        if remains:
            self.post(io.Offering(True))

    def close(self) -> Coroutine[Any, Any, object]:
        """Stop at once. The result can be awaited, until the executors have gone."""
        self._closed = True
        ended = self._executors.close()
        for pending in (*self._fetches.values(), *self._errands, self._ticker, self._alarm):
            if pending is not None:
                pending.cancel()
        self._fetches.clear()
        self._shared.close()
        self._compared.close()
        self._direct.close()
        self._hedged.close()
        self._bequeather.close()
        for graph in self._graphs:
            self._blobs.drop(graph)
        self._recipes.clear()
        self._outbox.clear()
        for graph, names in self._kept().items():
            self._remains.keep(graph, self._store.whereabouts(names))
        self._store.close()
        self._core.close()
        return ended

    @property
    def gave_up(self) -> bool:
        """Whether it is leaving because it can run nothing."""
        return self._executors.hopeless

    @property
    def draining(self) -> bool:
        return self._draining_since < math.inf

    @property
    def grace_left(self) -> float:
        return max(0.0, self._core.core.exit_at - clock())

    def rejoin(self, welcome: wire.Welcome) -> None:
        """Carry on with a restarted scheduler, over a new stream."""
        is_new = self._storage.isdisjoint([welcome.storage_setting, welcome.checkpoint_dir])
        if welcome.checkpoint_dir and is_new:
            for slot in self._slots:  # its task can see that folder, and may be holding it open
                slot.kill(slot.generation)
        self._storage |= _storage_in(welcome)
        if cluster := self._dialer.cluster:  # which may have been issued anew
            self._direct.ticket, self._packs.keys = cluster.worker_ticket(), cluster.seals.packs
        self._packs.place = _place_in(welcome)
        self._has_storage = bool(welcome.checkpoint_dir or welcome.checkpoint_bucket)
        self._watch_storage()
        self._outbox, self._held, self._counters = [], [], {}
        self._preloaded = frozenset()
        self._mounts = wire.Mounts({})
        for _, upload in self._uploads:
            self._send(upload)
        self._stimuli.insert(0, io.Rejoined())
        self._shared.declare(welcome.shared)
        self._compared.begin(welcome.compares_mounts)
        self._step()
        self._blobs.ask_again()
        self._refuge.give_up()
        self._report_mounts(clock())

    def replace_executors(self, policy: Policy | None = None) -> None:
        if policy is not None:
            self._executors.start = replace(self._executors.start, policy=policy)
        self._executors.retire_all()

    def notice(self, grace: float) -> None:
        """SIGTERM has come."""
        self._draining_since = min(self._draining_since, clock())
        self._executors.notice()
        self.post(io.DrainRequested(grace))

    def pids(self) -> list[int]:
        return self._executors.pids()

    def _client_of(self, value: int) -> int:
        graph = graph_of(self._core.core, value)
        known = self._graphs.get(graph or 0)
        may_be_lent = known is not None and known.borrows and not known.includes(value)
        return UNKNOWN_CLIENT if graph is None or may_be_lent else client_of(graph)

    def _watch_storage(self) -> None:
        if self._trying is not None:
            self._trying.cancel()
        if self._has_storage:
            self._trying = self._start(reach.watch(self._packs.place, self._send))

    def _start(self, errand: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = self._loop.create_task(errand)
        self._errands.add(task)
        task.add_done_callback(self._errands.discard)
        return task

    # Stimuli.

    def post(self, stimulus: io.WorkerStimulus) -> None:
        self._stimuli.append(stimulus)
        if type(stimulus) is io.Executed:
            self._runs_finished += len(stimulus.assignments)
        if not self._stepping:
            self._stepping = True
            self._loop.call_soon(self._step)

    def received(self, messages: list[wire.SchedulerToWorker]) -> None:
        """Keep the user data from the scheduler's stream, and pass the rest to the core."""
        for_core: list[Any] = []
        for message in messages:
            if type(message) is wire.Recipes:
                self._recipes.update(enumerate(message.recipes, message.first))
            elif type(message) is control.Assign:
                self._graphs[message.graph].assigned(message.first, len(message.tasks))
                for_core.append(message)
            elif type(message) not in _NOTED or self._note(message):
                for_core.append(message)
        if for_core:
            self._is_answered |= self.draining
            self.post(io.FromScheduler(for_core))

    def _note(self, message: wire.SchedulerToWorker) -> bool:
        """Gives whether the core should see it too."""
        match message:
            case wire.Preamble():
                self._dropped.discard(message.graph)
                self._executors.meet(message)
                known = self._graphs.setdefault(message.graph, Graph(message))
                known.late |= message.late
                known.is_known &= message.is_known
                self._blobs.name(message)
                if message.retried > known.retried:  # its user may have mended what it reads
                    known.retried, known.preamble = message.retried, message.data
                    self._executors.drop_graph(message.graph)
            case wire.Synced():
                self._dialer.mark = message.mark
            case wire.Draw():
                self._blobs.draws.answered(message)
            case begun.FileNewsHeard():
                self._blobs.files.answered(message)
            case begun.Heirs():
                self._blobs.files.warned(message)
            case begun.SetAside():
                self._executors.set_aside(message, self._send)
            case wire.Look(seen=None):
                self._lookout.look(message)
            case wire.Look():
                self._blobs.looks.answered(message)
            case wire.OthersMounts():
                self._compared.hear(message.views)
            case wire.CacheWrites():
                self._blobs.cache_news.answered(message)
            case wire.BlobPiece():
                self._blobs.received(message)
            case wire.RelayPiece() | wire.RelayRefused():
                self._relay.answered(message)
            case wire.PackKept():
                self._refuge.answered(message)
            case wire.RelayPull():
                self._start(self._answer_relay(message))
            case control.Replicate():
                self._graphs[message.graph].replicas.update(message.assignments)
            case control.Unwanted():
                self._remains.forget(message.graph, message.assignments)
                if not self._remains:
                    self.post(io.Offering(False))
            case control.DropGraph():
                self._dropped.add(message.graph)
            case wire.ClientEnded():
                self._departed.add(message.client)
                self._retire_departed()
            case wire.ActivityWanted():
                self._activity.send_soon(message.graph)
            case wire.ProfileWanted():
                self._start(self._profile(message.graph))
            case control.Drain():
                self._draining_since = min(self._draining_since, clock())
            case control.Cancel():  # after any step that may yet start one of those runs
                self._loop.call_soon(self._wind_down, message.graph, set(message.assignments))
            case control.Halt(is_failing=True):
                self._loop.call_soon(self._wind_down, message.graph, None)
        return type(message) in _ALSO_FOR_THE_CORE

    def _wind_down(self, graph: int, unwanted: set[int] | None) -> None:
        for slot in self._slots:
            slot.wind_down(graph, unwanted)

    def _step(self) -> None:
        if self._closed:
            return
        self._stepping = True
        if self._swollen:
            self._sample_memory()  # the core rests a large executor until it is seen to shrink
        stimuli, self._stimuli, self._stepping = self._stimuli, [], False
        batches = self._batches.copy()
        at_fault: list[Any] = stimuli
        try:
            instructions = self._core.step(clock(), stimuli)
            self._store.limit_spares(room_before_spilling(self._core.core))
            for instruction in instructions:
                at_fault = [instruction]
                _PERFORM[type(instruction)](self, instruction)
            at_fault = []
            if self._has_news:
                self._flush()
            while self._dropped:
                self._drop_graph(self._dropped.pop())
        except Exception as error:
            if reports := blame.for_breaking(at_fault, batches):
                self._dialer.send(reports)
            self._broke(error)

    def _drop_graph(self, graph: int) -> None:
        self._graphs.pop(graph, None)
        self._batches = {n: batch for n, batch in self._batches.items() if batch.graph != graph}
        self._activity.drop(graph)
        self._blobs.drop(graph)
        self._executors.drop_graph(graph)
        if self._departed:
            self._retire_departed()

    def _retire_departed(self) -> None:
        for client in self._departed - set(map(client_of, self._graphs)):
            self._departed.remove(client)
            self._executors.retire(client)

    # Instructions.

    def _execute(self, execute: io.Execute) -> None:
        self._note_work()
        graph = self._graphs[execute.graph]
        slot = self._slots[execute.slot]
        self._batches[execute.slot] = execute
        before, variant = slot.serving, Variant(graph.prefix, execute.cores, graph.is_bare)
        about = graph.preamble, graph.late, graph.submitted, graph.borrows, variant
        slot.execute(execute, self._recipes, *about, graph.owner, graph.is_known)
        sampled = self._sample.executors[execute.slot] if self._sample else 0
        if slot.serving != before and sampled > self._limit // 32 // len(self._slots):
            self._sample = None  # or the core could blame this client for the last one's memory
            self._sample_memory()

    def _add_slot(self, _: io.AddSlot) -> None:
        parts = self._store, self._executors, self.post, self._workspace, self._growing
        self._slots.append(slot := Slot(len(self._slots), *parts, extra=True))
        slot.extend_lease(self._core.core.lease_until)
        self._sample = None

    def _kill(self, kill: io.KillExecutor) -> None:
        self._slots[kill.slot].kill(kill.generation)

    def _give_leave(self, leave: io.GiveLeave) -> None:
        self._slots[leave.slot].give_leave(leave.generation)

    def _extend_lease(self, lease: io.ExtendLease) -> None:
        for slot in self._slots:
            slot.extend_lease(lease.until)
        while self._uploads and self._uploads[0][0] < lease.settled:
            self._uploads.popleft()
        for offer in self._remains.offers():
            self._send(offer)

    def _fetch(self, fetch: io.Fetch) -> None:
        self._note_work()
        future = asyncio.ensure_future(self._get(fetch))
        future.add_done_callback(functools.partial(self._fetch_ended, fetch.fetch))
        self._fetches[fetch.fetch] = future

    def _get(self, fetch: io.Fetch) -> Awaitable[dict[int, Stored]]:
        if fetch.peer.worker == -REMAINS:
            return self._remains.restore(fetch.values, self._store.pool)
        if fetch.peer.worker < 0:
            return self._restore(fetch)
        # A slow neighbour on this machine is only busy, and asking twice would make it busier.
        hedge = fetch.size <= HEDGED_BYTES and fetch.peer.host != self._host
        if fetch.slice is not None and fetch.peer.worker == self.worker:
            return self._slicer.fetch(fetch.values[0], fetch.slice)
        if hedge and not fetch.relay and fetch.slice is None:
            return self._hedged.fetch(fetch.peer, fetch.values, fetch.patience)
        fetcher = self._relay if fetch.relay else self._direct
        return fetcher.fetch(fetch.peer, fetch.values, fetch.patience, fetch.slice)

    async def _restore(self, fetch: io.Fetch) -> dict[int, Stored]:
        if self._has_storage and fetch.peer.host != REFUGE:
            graph, pack = int(fetch.peer.address), -fetch.peer.worker
            return await self._packs.restore(graph, pack, fetch.values)
        return await self._relay.fetch(fetch.peer, fetch.values, fetch.patience)

    def _fetch_ended(self, fetch: int, future: asyncio.Future[dict[int, Stored]]) -> None:
        if future.cancelled():
            return
        error = future.exception()
        if fetch not in self._fetches:
            return
        if error is None:
            self.post(_as_fetched(fetch, future.result()))
        else:
            error.__traceback__ = None  # its frames would keep half-fetched values alive
            own = isinstance(error, NoRoomError | MemoryError)
            self.post(io.FetchFailed(fetch, getattr(error, "timed_out", False), own))

    def _knock(self, knock: io.Knock) -> None:
        async def ask() -> None:
            fetch = self._direct.fetch(knock.peer, [BALLAST] * knock.ballast, knock.patience)
            if knock.ballast:
                self._meter.ballast_began(fetch.cancel, knock.peer.worker)
                self._note_work()  # or the readings would be a second apart
            try:
                await fetch
            except TransferError:
                self.post(io.Knocked(knock.peer.worker, False))
            else:
                self.post(io.Knocked(knock.peer.worker, True))
            finally:
                self._meter.ballast_ended(fetch.cancel)

        self._start(ask())

    def _keep(self, keep: io.Keep) -> None:
        future = self._fetches.pop(keep.fetch)
        if keep.values:
            arrived = future.result()
            self._store.add({value: arrived[value] for value in keep.values})
            arrived.clear()
            self._activity.fetched(keep.values)
        future.cancel()

    def _delete(self, delete: io.Delete) -> None:
        forget = self._recipes.pop
        for assignment in delete.assignments:
            forget(assignment, None)
        self._store.delete(delete.assignments)

    def _spill(self, spill: io.Spill) -> None:
        self._store.spill(spill.spill, spill.values)
        self._activity.spilled(spill.values)

    def _save(self, store: io.Store) -> None:
        async def save() -> None:
            saved: set[int] | None = None  # if that is needless
            if store.sheltered:
                held = filter(None, map(self._core.core.values.get, store.values))
                sizes = {x.name: x.size for x in held if x.state >= MEMORY and x.size}
                saved = await self._refuge.save(store.graph, store.pack, sizes, store.unless)
            elif not self._has_storage:  # the order was a former scheduler's
                saved = set()
            elif not (
                store.unless and await self._packs.has(store.graph, store.unless, store.values)
            ):
                saved = await self._packs.save(
                    store.graph, store.pack, store.values, self._store.pieces_of
                )
            left_out = tuple(x for x in store.values if x not in saved) if saved else ()
            self.post(io.Stored(store.graph, store.pack, bool(saved), left_out, saved is None))

        self._start(save())

    def _evict(self, evict: io.Evict) -> None:
        self._store.evict(evict.values)

    def _load(self, load: io.Load) -> None:
        self._store.load(load.load, load.values)

    def _upload(self, upload: io.Upload) -> None:
        values: list[Any] = [self._store.memory[value] for value in upload.assignments]
        message = wire.Uploaded(upload.graph, upload.assignments, list(map(bytes, values)))
        self._outbox.append(message)
        self._has_news = True
        if self._durable:
            self._uploads.append((clock(), message))
        if sum(map(len, values)) > wire.PIECE_BYTES // 16:
            self._flush()

    def _report(self, report: io.Report) -> None:
        self._activity.reported(report.messages)
        self._held += report.messages
        self._has_news = not report.held  # uploads are of no use before their reports
        if not report.held:
            self._outbox += control.joined(self._held) if len(self._held) > 1 else self._held
            self._held = []

    def _exit(self, _: io.Exit) -> None:
        async def save_and_finish() -> None:
            await asyncio.wait(saves, timeout=LAST_SAVE_SECONDS)
            self._finished()

        self._flush()
        if saves := self._bequeath():
            self._start(save_and_finish())
        else:
            self._finished()

    def _bequeath(self) -> list[asyncio.Task[None]]:
        saves = [self._bequeather.save()] if self._must_bequeath() else []
        if self.draining and self._remains:
            saves.append(self.remains_saver.save())
        return saves

    def _must_bequeath(self) -> bool:
        """A scheduler renews no lease while it cannot record what it hears."""
        core = self._core.core
        now, heard = clock(), core.lease_until - core.settings.lease
        is_renewed = now < heard + _RENEWAL_SHARE * core.settings.lease and self._dialer.connected
        is_renewed &= now < max(heard, self._draining_since) + _RENEWAL_SECONDS
        is_renewed &= not core.exited or self._is_answered
        return self.draining and self._has_heir() and not is_renewed

    def _has_heir(self) -> bool:
        return self._durable and self._has_storage

    def _kept(self) -> dict[int, dict[int, int]]:
        lanes = self._core.core.lanes
        return {
            n: {name: x.size for name, x in lanes[n].owned.items() if x.state >= MEMORY}
            for n, graph in self._graphs.items()
            if graph.is_kept and n in lanes
        }

    def _wake(self, wake: WakeAt) -> None:
        # A timer that is early sets itself again, so only an earlier time needs a new one.
        earlier, self._wake_at = wake.time < self._wake_at, wake.time
        if earlier:
            if self._alarm is not None:
                self._alarm.cancel()
            self._alarm = self._loop.call_later(wake.time - clock(), self._woken)

    def _woken(self) -> None:
        if (remaining := self._wake_at - clock()) > 0:
            self._alarm = self._loop.call_later(max(remaining, 0.001), self._woken)
        else:
            self._wake_at, self._alarm = math.inf, None
            self._step()

    # The stream to the scheduler.

    def _flush(self) -> None:
        self._has_news = False
        if self._outbox:
            outbox, self._outbox = self._outbox, []
            self._dialer.send(outbox)

    def _send_soon(self, messages: Iterable[Record]) -> None:
        """With the next report, if one comes soon. Frames are most of what many workers cost."""
        self._outbox += messages
        patience = min(_PATIENCE_PER_PEER * len(self._core.core.peers), _LONGEST_PATIENCE)
        self._loop.call_later(patience, self._flush)

    def _send(self, message: Record) -> None:
        if not self._closed:
            self._dialer.send([message])

    def _printed(self, printed: wire.Printed) -> None:
        if self._dialer.backlog < wire.PIECE_BYTES:
            self._send(printed)

    async def _answer_relay(self, pull: wire.RelayPull) -> None:
        values = pull.assignments
        if pull.reader:
            allowed = set(await self.readable(values, pull.reader))
            values = [value if value in allowed else 0 for value in values]
        if pull.slice is None or (
            pull.reader and not await self._is_theirs(pull.slice, pull.reader)
        ):
            parts = await self.read(values, pull.offset)
        else:
            parts = await self.read_bundle(pull.slice, pull.offset)
        if sum([len(data) for _, data in parts]) > wire.PIECE_BYTES // 16:
            # Or on a slow link our pongs would wait behind them all.
            await self._dialer.writable(wire.PIECE_BYTES)
        data = b"".join([data for _, data in parts])
        self._bytes_relayed += len(data)
        self._send(wire.RelayPiece(pull.ticket, [size for size, _ in parts], data))

    async def _is_theirs(self, bundle: control.Slice, reader: str) -> bool:
        """Whether this is one part of splits that are all an analyst's own."""
        if len(bundle.splits) % 8 or not 0 <= bundle.first == bundle.stop - 1 < MOST_PARTS:
            return False
        splits = memoryview(bundle.splits).cast("q").tolist()
        return len(await self.readable(splits, reader)) == len(splits) == len(set(splits))

    # What peers may have: see ``Holdings``.

    @property
    def memory(self) -> Mapping[int, Stored]:
        return self._store.memory

    async def readable(self, values: list[int], reader: str) -> list[int]:
        """However many ask, and for however much, a turn of the event loop gives them little."""
        allowed: list[int] = []
        for start in range(0, len(values), _CHECKS_PER_TURN):
            async with self._analysts_turn:
                some = values[start : start + _CHECKS_PER_TURN]
                allowed += [value for value in some if self._is_owned(value, reader)]
                await asyncio.sleep(0)
        return allowed

    def _is_owned(self, value: int, reader: str) -> bool:
        graph = self._graphs.get(graph_of(self._core.core, value) or 0)
        return graph is not None and graph.owner == reader and graph.includes(value)

    async def read_bundle(self, bundle: control.Slice, offset: int) -> list[tuple[int, memoryview]]:
        return [await self._slicer.read(bundle, offset)]

    async def read(self, values: list[int], offset: int) -> list[tuple[int, memoryview]]:
        if values == [BALLAST]:
            return [(BALLAST_BYTES, memoryview(bytes(wire.PIECE_BYTES)))]
        return await self._store.read(values, offset)

    async def source(self, value: int, bundle: control.Slice | None) -> Source | None:
        return self._store.source(value) if bundle is None else await self._slicer.source(bundle)

    # Watching ourselves.

    def _idle_slots(self) -> int:
        return sum([not (slot.batch or slot.extra) for slot in self._core.core.slots])

    def _note_work(self) -> None:
        self._busy_at = clock()
        if self._dozing:
            self._dozing = False
            self._ticker.cancel()
            self._ticker = self._loop.call_later(_TICK_SECONDS, self._tick)

    def _tick(self) -> None:
        now, pool = clock(), self._store.pool
        quiet = now - self._busy_at > _IDLE_SECONDS and not self._fetches
        quiet = quiet and not self._direct.under_way()
        self._dozing = (
            quiet and self._executors.resting and all(slot.resting for slot in self._slots)
        )
        pause = _IDLE_SECONDS if self._dozing else _TICK_SECONDS
        self._ticker = self._loop.call_later(pause, self._tick)
        self._bequeath()
        self._slicer.tick(now)
        self.spare_cores.tick()
        self._activity.tick(now)
        if quiet:
            pool.trim()
        else:
            pool.age()
        self._store.tick(now)
        self._store.trim_heap()
        self._blobs.tick(now)
        self._executors.tick(now)
        if self._preloaded != self._executors.server.libraries:
            self._preloaded = self._executors.server.libraries
            self._send(wire.Preloaded(sorted(self._preloaded)))
        for slot in self._slots:
            slot.tick(now)
        reap_orphans()
        self._sample_memory()
        received = self._direct.bytes_received - self._direct.bytes_packed_away  # by the link
        carried = self.bytes_sent, received, len(self._core.core.peers)
        if (flow := self._meter.read(now, *carried)) and self._dialer.connected:
            self.post(flow)
        period = max(_COUNTERS_SECONDS, len(self._core.core.peers) / _COUNTERS_A_SECOND)
        if now - self._counted_at >= period and self._dialer.connected:
            self._report_counters(now)
        if now - self._mounts_at >= _MOUNTS_SECONDS and self._dialer.connected:
            self._report_mounts(now)

    def _report_mounts(self, now: float) -> None:
        self._mounts_at = now
        view = own_mounts.describe(self._spill_dir) or self._mounts.table
        mounts = wire.Mounts(view, self._shared.lacking | self._compared.lacking)
        if mounts != self._mounts:
            self._mounts = mounts
            self._send(mounts)

    def _folders_changed(self) -> None:
        self._mounts_changed(self._shared.are_there)

    def _mounts_moved(self, old: dict[str, str]) -> None:
        if holders := self._executors.having_lost(old):
            for slot in (x for x in self._slots if x in holders):
                slot.void()
            self._executors.retire_all()  # so that each graph is opened with the new mounts

    def _mounts_changed(self, may_have_gained: bool) -> None:
        if not self._shared.are_there or self._compared.has_lost:
            for slot in self._slots:
                slot.void()
        if may_have_gained:
            self._executors.retire_all()  # a confined one keeps the mounts that it began with
        self._sample_memory()
        if self._dialer.connected:
            self._report_mounts(clock())

    async def _profile(self, graph: int) -> None:
        async with self._profiling:
            pids = self._executors.pids_of(graph)
            self._send(await profile(graph, pids, self._executors.start.policy))

    def _growing(self, slot: int, name: int, size: int, rate: float) -> None:
        """Act sooner than the next tick would, and say whom to blame if that is still too late."""
        core = self._core.core
        in_use = core.memory_in_use() - core.slots[slot].memory + size
        if size < _HOG_SHARE * self._limit or in_use + rate * _FORESIGHT_SECONDS < self._limit:
            return
        if (run := core.runs.get(name)) is not None:
            failure = control.Failure.OUT_OF_MEMORY, max(in_use, self._limit)
            self._send(wire.IfKilled(control.Failed(run.lane.graph, [run.task], [name], *failure)))
        if in_use > self._limit:
            self._sample_memory()

    def _sample_memory(self) -> None:
        own = max(private_bytes(os.getpid()) - self._store.heap_bytes - self._remains.heap_bytes, 0)
        spares = self._store.pool.idle_bytes + sum([slot.spare_bytes() for slot in self._slots])
        executors = [slot.private_bytes() for slot in self._slots]
        overhead = own + spares + self._executors.server.private_bytes()
        held = overhead + self._blobs.segment_bytes() + self._core.core.stored
        if held + sum(executors) > self._limit:
            self._blobs.shed()
        overhead += self._blobs.segment_bytes()
        free = self._limit - self._core.core.stored - overhead - sum(executors)
        room = free - int(_RESERVED_SHARE * self._limit)
        overhead += self._executors.shrink_to(int(_IDLE_EXECUTORS_SHARE * free), room)
        generations = [slot.generation for slot in self._slots]
        lacks_folders = bool(self._compared.lacking) or not self._shared.are_there
        sample = io.MemorySampled(
            overhead,
            executors,
            generations,
            any(x.stalled for x in self._slots) or lacks_folders,
            self._store.free_disk,
            spares,
        )
        if differs(sample, self._sample, self._limit):
            self._sample = sample
            self._swollen = 2 * sum(executors) > self._limit
            self.post(sample)

    def _report_counters(self, now: float) -> None:
        counters = {
            "bytes_sent": self.bytes_sent + self._bytes_relayed,
            "bytes_received": self._direct.bytes_received,
            "bytes_packed_away": self._direct.bytes_packed_away,
            "bytes_shared": self._direct.bytes_shared,
            "bytes_relayed": self._relay.bytes_received,
            "bytes_spilled": self._store.bytes_spilled,
            "bytes_loaded": self._store.bytes_loaded,
            "bytes_saved": self._packs.bytes_saved,
            "bytes_restored": self._packs.bytes_restored,
            "runs_finished": self._runs_finished,
            "fetches_in_flight": len(self._fetches),
        }
        if counters != self._counters:
            self._counters, self._counted_at = counters, now
            self._send_soon([wire.WorkerCounters(counters)])


def _as_fetched(fetch: int, arrived: dict[int, Stored]) -> io.Fetched:
    name = next(iter(arrived), 0)
    if name < FIRST_BUNDLE:
        return io.Fetched(fetch, list(arrived))
    size = size_claimed(arrived[name])
    return io.Fetched(fetch, [name] if size == len(arrived[name]) else [], size)


_ALSO_FOR_THE_CORE: Final = frozenset(
    {control.Replicate, control.DropGraph, control.Drain, control.Cancel, control.Halt}
)
_NOTED: Final = frozenset(
    {
        wire.Synced,
        wire.Preamble,
        wire.ClientEnded,
        wire.ActivityWanted,
        wire.ProfileWanted,
        wire.Draw,
        wire.Look,
        wire.OthersMounts,
        wire.CacheWrites,
        begun.FileNewsHeard,
        begun.Heirs,
        begun.SetAside,
        wire.BlobPiece,
        wire.RelayPiece,
        wire.RelayRefused,
        wire.RelayPull,
        wire.PackKept,
        control.Unwanted,
        *_ALSO_FOR_THE_CORE,
    }
)

_PERFORM: Final[dict[type, Callable[[Incarnation, Any], None]]] = {
    io.Execute: Incarnation._execute,
    io.AddSlot: Incarnation._add_slot,
    io.KillExecutor: Incarnation._kill,
    io.GiveLeave: Incarnation._give_leave,
    io.ExtendLease: Incarnation._extend_lease,
    io.Fetch: Incarnation._fetch,
    io.Knock: Incarnation._knock,
    io.Keep: Incarnation._keep,
    io.Delete: Incarnation._delete,
    io.Spill: Incarnation._spill,
    io.Store: Incarnation._save,
    io.Evict: Incarnation._evict,
    io.Load: Incarnation._load,
    io.Upload: Incarnation._upload,
    io.Report: Incarnation._report,
    io.Exit: Incarnation._exit,
    WakeAt: Incarnation._wake,
}
