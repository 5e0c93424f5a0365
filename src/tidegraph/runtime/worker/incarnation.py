"""One incarnation of a worker: a core, and the driver that does what it says.

Everything that happens in one turn of the event loop goes to the core in one step. When the
incarnation ends, so does all that it had: executors, values, connections and operations.
"""

import asyncio
import functools
import math
import os
from collections.abc import Callable, Coroutine, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any, Final

from tidegraph.core.worker import WorkerCore
from tidegraph.core.worker.memory import room_before_spilling
from tidegraph.eventlog import LoggedCore
from tidegraph.net.dialer import Dialer
from tidegraph.net.transfer import Fetcher
from tidegraph.net.transfer_hedge import HEDGED_BYTES, HedgedFetcher
from tidegraph.net.transfer_relay import RelayFetcher
from tidegraph.protocol import control, wire
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import Record
from tidegraph.protocol.scheduler_io import WakeAt
from tidegraph.runtime.executor.journal import clock
from tidegraph.runtime.worker.config import WorkerConfig
from tidegraph.runtime.worker.graphs import Blobs, Graph
from tidegraph.runtime.worker.memory import differs, private_bytes
from tidegraph.runtime.worker.slot import Slot
from tidegraph.runtime.worker.store import Store
from tidegraph.values.segments import Stored

_TICK_SECONDS: Final = 0.2
_COUNTERS_SECONDS: Final = 1.0
_IDLE_SECONDS: Final = 1.0


class Incarnation:
    """``finished`` is called when the core exits, and ``broke`` if it or this driver raises."""

    def __init__(
        self,
        config: WorkerConfig,
        dialer: Dialer[wire.SchedulerToWorker],
        welcome: wire.Welcome,
        finished: Callable[[], None],
        broke: Callable[[Exception], None],
    ) -> None:
        assert dialer.cluster is not None
        self.epoch, self.worker = welcome.epoch, welcome.id
        self.bytes_sent = 0
        self.draining = False
        self._limit = limit = config.memory_limit
        self._dialer = dialer
        self._finished = finished
        self._broke = broke
        self._loop = asyncio.get_running_loop()
        self._closed = False

        log = config.log
        if log.folder is None and os.path.isdir(welcome.log_dir):
            log = replace(log, folder=Path(welcome.log_dir))
        settings = io.WorkerSettings(self.worker, config.slots, limit, welcome.lease)
        self._core = LoggedCore(WorkerCore, settings, self.epoch, log)
        self._stimuli: list[io.WorkerStimulus] = []
        self._stepping = False
        self._outbox: list[Record] = []
        self._wake_at = math.inf
        self._alarm: asyncio.TimerHandle | None = None

        self._store = store = Store(self.epoch, limit, config.spill_dir, self.post)
        self._recipes: dict[int, bytes] = {}
        self._graphs: dict[int, Graph] = {}
        self._dropped: set[int] = set()  # graphs to forget once the core has stepped
        self._blobs = Blobs(self._send, store.pool, limit // 16)
        self._slots = [
            Slot(index, store, self._blobs, self.post, self._printed, limit // 4 // config.slots)
            for index in range(config.slots)
        ]

        ticket = dialer.cluster.worker_ticket()
        self._direct = Fetcher(ticket, self.epoch, store.pool, share_memory=config.share_memory)
        self._relay = RelayFetcher(self._send, store.pool)
        self._hedged = HedgedFetcher(self._direct, self._relay)
        self._host = config.machine_name
        self.machine = self._direct.machine
        self._fetches: dict[int, asyncio.Future[dict[int, Stored]]] = {}
        self._relaying: set[asyncio.Task[None]] = set()

        self._sample: io.MemorySampled | None = None
        self._swollen = self._dozing = False
        self._busy_at = self._counted_at = clock()
        self._counters: dict[str, int] = {}
        self._ticker = self._loop.call_later(_TICK_SECONDS, self._tick)

    def close(self) -> Coroutine[Any, Any, object]:
        """Stop at once. The result can be awaited, until the executors have gone."""
        self._closed = True
        for slot in self._slots:
            slot.close()
        for pending in (*self._fetches.values(), *self._relaying, self._ticker, self._alarm):
            if pending is not None:
                pending.cancel()
        self._fetches.clear()
        self._direct.close()
        self._hedged.close()
        for graph in self._graphs:
            self._blobs.drop(graph)
        self._recipes.clear()
        self._store.close()
        self._core.close()
        return asyncio.wait([slot.ended for slot in self._slots])

    # Stimuli.

    def post(self, stimulus: io.WorkerStimulus) -> None:
        self._stimuli.append(stimulus)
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
            self.post(io.FromScheduler(for_core))

    def _note(self, message: wire.SchedulerToWorker) -> bool:
        """Gives whether the core should see it too."""
        match message:
            case wire.Preamble():
                self._dropped.discard(message.graph)
                self._graphs.setdefault(message.graph, Graph(message))
            case wire.BlobPiece():
                self._blobs.received(message)
            case wire.RelayPiece() | wire.RelayRefused():
                self._relay.answered(message)
            case wire.RelayPull():
                task = self._loop.create_task(self._answer_relay(message))
                self._relaying.add(task)
                task.add_done_callback(self._relaying.discard)
            case control.Replicate():
                self._graphs[message.graph].replicas.update(message.assignments)
            case control.DropGraph():
                self._dropped.add(message.graph)
            case control.Drain():
                self.draining = True
        return isinstance(message, control.Replicate | control.DropGraph | control.Drain)

    def _step(self) -> None:
        if self._closed:
            return
        self._stepping = True
        if self._swollen:
            self._sample_memory()  # the core rests a large executor until it is seen to shrink
        stimuli, self._stimuli, self._stepping = self._stimuli, [], False
        try:
            instructions = self._core.step(clock(), stimuli)
            self._store.ration_spares(room_before_spilling(self._core.core))
            for instruction in instructions:
                _PERFORM[type(instruction)](self, instruction)
            self._flush()
            while self._dropped:
                self._drop_graph(self._dropped.pop())
        except Exception as error:
            self._broke(error)

    def _drop_graph(self, graph: int) -> None:
        self._graphs.pop(graph, None)
        self._blobs.drop(graph)
        for slot in self._slots:
            slot.drop_graph(graph)

    # Instructions.

    def _execute(self, execute: io.Execute) -> None:
        self._note_work()
        preamble = self._graphs[execute.graph].preamble
        self._slots[execute.slot].execute(execute, self._recipes, preamble)

    def _kill(self, kill: io.KillExecutor) -> None:
        self._slots[kill.slot].kill(kill.generation)

    def _extend_lease(self, lease: io.ExtendLease) -> None:
        for slot in self._slots:
            slot.extend_lease(lease.until)

    def _fetch(self, fetch: io.Fetch) -> None:
        self._note_work()
        # A slow neighbour on this machine is only busy, and asking twice would make it busier.
        hedge = fetch.size <= HEDGED_BYTES and fetch.peer.host != self._host
        fetcher = self._relay if fetch.relay else self._hedged if hedge else self._direct
        future = asyncio.ensure_future(fetcher.fetch(fetch.peer, fetch.values, fetch.patience))
        future.add_done_callback(functools.partial(self._fetch_ended, fetch.fetch))
        self._fetches[fetch.fetch] = future

    def _fetch_ended(self, fetch: int, future: asyncio.Future[dict[int, Stored]]) -> None:
        if future.cancelled():
            return
        error = future.exception()
        if fetch not in self._fetches:
            return
        if error is None:
            self.post(io.Fetched(fetch, list(future.result())))
        else:
            error.__traceback__ = None  # its frames would keep half-fetched values alive
            self.post(io.FetchFailed(fetch, getattr(error, "timed_out", False)))

    def _keep(self, keep: io.Keep) -> None:
        future = self._fetches.pop(keep.fetch)
        if keep.values:
            arrived = future.result()
            self._store.add({value: arrived[value] for value in keep.values})
            arrived.clear()
        future.cancel()

    def _delete(self, delete: io.Delete) -> None:
        forget = self._recipes.pop
        for assignment in delete.assignments:
            forget(assignment, None)
        self._store.delete(delete.assignments)

    def _spill(self, spill: io.Spill) -> None:
        self._store.spill(spill.spill, spill.values)

    def _evict(self, evict: io.Evict) -> None:
        self._store.evict(evict.values)

    def _load(self, load: io.Load) -> None:
        self._store.load(load.load, load.values)

    def _upload(self, upload: io.Upload) -> None:
        values: list[Any] = [self._store.memory[value] for value in upload.assignments]
        self._outbox.append(wire.Uploaded(upload.graph, upload.assignments, values))
        if sum(map(len, values)) > wire.PIECE_BYTES // 16:
            self._flush()

    def _report(self, report: io.Report) -> None:
        self._outbox += report.messages

    def _exit(self, _: io.Exit) -> None:
        self._flush()
        self._finished()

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
        if self._outbox:
            outbox, self._outbox = self._outbox, []
            self._dialer.send(outbox)

    def _send(self, message: Record) -> None:
        if not self._closed:
            self._dialer.send([message])

    def _printed(self, printed: wire.Printed) -> None:
        if self._dialer.backlog < wire.PIECE_BYTES:
            self._send(printed)

    async def _answer_relay(self, pull: wire.RelayPull) -> None:
        values = pull.assignments
        if pull.reader:
            allowed = set(self.readable(values, pull.reader))
            values = [value if value in allowed else 0 for value in values]
        parts = await self.read(values, pull.offset)
        data = b"".join([data for _, data in parts])
        self.bytes_sent += len(data)
        self._send(wire.RelayPiece(pull.ticket, [size for size, _ in parts], data))

    # What peers may have: see ``Holdings``.

    @property
    def memory(self) -> Mapping[int, Stored]:
        return self._store.memory

    def readable(self, values: list[int], reader: str) -> list[int]:
        own = [graph for graph in self._graphs.values() if graph.owner == reader]
        return [value for value in values if any(graph.includes(value) for graph in own)]

    async def read(self, values: list[int], offset: int) -> list[tuple[int, memoryview]]:
        return await self._store.read(values, offset)

    # Watching ourselves.

    def _note_work(self) -> None:
        self._busy_at = clock()
        if self._dozing:
            self._dozing = False
            self._ticker.cancel()
            self._ticker = self._loop.call_later(_TICK_SECONDS, self._tick)

    def _tick(self) -> None:
        now, pool = clock(), self._store.pool
        quiet = now - self._busy_at > _IDLE_SECONDS and not self._fetches
        self._dozing = quiet and all(slot.resting for slot in self._slots)
        pause = _IDLE_SECONDS if self._dozing else _TICK_SECONDS
        self._ticker = self._loop.call_later(pause, self._tick)
        if quiet:
            pool.trim()
        else:
            pool.age()
        self._store.trim_heap()
        for slot in self._slots:
            slot.tick(now)
        self._sample_memory()
        if now - self._counted_at >= _COUNTERS_SECONDS and self._dialer.connected:
            self._report_counters(now)

    def _sample_memory(self) -> None:
        own = max(private_bytes(os.getpid()) - self._store.heap_bytes, 0)
        spares = self._store.pool.idle_bytes + sum([slot.spare_bytes() for slot in self._slots])
        overhead = own + spares + self._blobs.segment_bytes()
        executors = [slot.private_bytes() for slot in self._slots]
        sample = io.MemorySampled(overhead, executors, [slot.generation for slot in self._slots])
        if differs(sample, self._sample, self._limit):
            self._sample = sample
            self._swollen = 2 * sum(executors) > self._limit
            self.post(sample)

    def _report_counters(self, now: float) -> None:
        counters = {
            "bytes_sent": self.bytes_sent,
            "bytes_received": self._direct.bytes_received,
            "bytes_shared": self._direct.bytes_shared,
            "bytes_relayed": self._relay.bytes_received,
            "bytes_spilled": self._store.bytes_spilled,
            "bytes_loaded": self._store.bytes_loaded,
            "fetches_in_flight": len(self._fetches),
        }
        if counters != self._counters:
            self._counters, self._counted_at = counters, now
            self._send(wire.WorkerCounters(counters))


_NOTED: Final = frozenset(
    {
        wire.Preamble,
        wire.BlobPiece,
        wire.RelayPiece,
        wire.RelayRefused,
        wire.RelayPull,
        control.Replicate,
        control.DropGraph,
        control.Drain,
    }
)

_PERFORM: Final[dict[type, Callable[[Incarnation, Any], None]]] = {
    io.Execute: Incarnation._execute,
    io.KillExecutor: Incarnation._kill,
    io.ExtendLease: Incarnation._extend_lease,
    io.Fetch: Incarnation._fetch,
    io.Keep: Incarnation._keep,
    io.Delete: Incarnation._delete,
    io.Spill: Incarnation._spill,
    io.Evict: Incarnation._evict,
    io.Load: Incarnation._load,
    io.Upload: Incarnation._upload,
    io.Report: Incarnation._report,
    io.Exit: Incarnation._exit,
    WakeAt: Incarnation._wake,
}
