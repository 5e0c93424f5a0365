"""A worker's executors, each of which serves one client and is never used for another.

What a task changes in its process (a library's options, the environment, the executor's own
code) therefore reaches only tasks of the same client, as it would in a serial run.

A slot holds one executor at a time. To run another client's batch it swaps that for an idle one
from the pool, which all slots share. The worker's core knows nothing of this.
"""

import asyncio
import contextlib
import functools
import math
import os
import secrets
import tempfile
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable
from pathlib import Path
from typing import Any, Final, Protocol

import msgspec

from tidegraph.errors import PythonMismatch
from tidegraph.filesystem import views
from tidegraph.protocol.begun import LONGEST_PATH, Event, FileNews, FileNewsHeard, Run, SetAside
from tidegraph.protocol.names import Record, client_of
from tidegraph.protocol.wire import CacheWrites, Draw, Look, Preamble, Printed
from tidegraph.runtime.confinement import Policy
from tidegraph.runtime.executor.journal import LEAVE, Journal, clock
from tidegraph.runtime.executor.messages import (
    USUAL,
    Attached,
    Batch,
    Blob,
    CloseGraph,
    FromExecutor,
    Granted,
    Imported,
    OpenGraph,
    Raised,
    Ready,
    Request,
    Rest,
    Start,
    Variant,
    WantBlob,
    WantDraw,
    WantKernel,
    WantSegment,
    pack,
)
from tidegraph.runtime.executor.own_modules import shipped
from tidegraph.runtime.executor.printing import Allowance
from tidegraph.runtime.worker import descriptors
from tidegraph.runtime.worker.begun import NewsSource, Waiter
from tidegraph.runtime.worker.child import Child
from tidegraph.runtime.worker.descendants import Descendants
from tidegraph.runtime.worker.forking import ForkServer
from tidegraph.runtime.worker.graphs import Blobs, TooBig
from tidegraph.runtime.worker.handover import Handover
from tidegraph.runtime.worker.kernels import Kernels
from tidegraph.runtime.worker.memory import inherited_bytes, private_bytes
from tidegraph.runtime.worker.own_mounts import Comparison
from tidegraph.runtime.worker.recorders import RecorderLink
from tidegraph.runtime.worker.subprocesses import Census, Subprocesses
from tidegraph.runtime.worker.warming import Script
from tidegraph.usercode.environment import unpack_preamble
from tidegraph.values import hot_keys
from tidegraph.values.segments import HUGE, Segment, SegmentPool, Stored

NO_CLIENT: Final = -1
"""The client of an executor that has run nothing yet."""

NEXT_SCRIPT: Final = -2
"""That of one which has been warmed for it. See ``warming``."""

MOST_IDLE: Final = 64
"""For each slot. Or fewer, if the worker is short of descriptors."""

PRELOAD_FROM: Final = 1_000_000_000
"""With a lower memory limit, libraries are preloaded only once executors are ended for room."""

_FEW_SLOTS: Final = 4
_IMPORTED_BYTES: Final = 500_000_000  # twice an executor that has imported xarray and numba
_RECORDER_BYTES: Final = 4 << 20  # of its own, whereas its size counts the fork server's too
_MOST_OUTPUT: Final = 2000
_LONGEST_PRINT: Final = 1 << 16  # an executor keeps well within this, and within the next
_PRINTS: Final = 20_000, 2000  # at once, and then each second
_STREAMS: Final = frozenset({"stdout", "stderr", "warning", "log", hot_keys.STREAM})
_REST_SECONDS: Final = 0.25
_TURN_SECONDS: Final = 5.0  # instead, while it has a graph open and memory is plentiful
_STALE_SECONDS: Final = 2.0
_WARM_SECONDS: Final = 1800.0  # for which executors wait for a user's next script
_MOST_WARM: Final = 4  # for each slot
_DISUSED_SECONDS: Final = 5.0
_MOST_DISUSED: Final = 2  # for each slot, of those that are smaller than the next
_DEAR_SECONDS: Final = 600.0  # instead, if it was slow, or its client has had to start one again
_SLOW_SECONDS: Final = 1.5  # for a first batch, which may have imported something
_CHEAP_BELOW: Final = 100_000_000  # a larger one has probably imported or compiled a lot
_SHARED_SHARE: Final = 1 / 3  # of a small worker's limit: the most for preloaded libraries
_ROOMY_BYTES: Final = 512 << 20  # for the heaps of those that are yet to be put back
_IDLE_SIZE_SECONDS: Final = 1.0  # for which a resting executor's size is taken not to change
_MEASURE_SECONDS: Final = 2.0  # for a busy executor, since the worker stands still meanwhile
_MEASURE_BELOW: Final = 512 << 20  # in a larger process it takes too long, and changes little
_ORPHANS_SHARE: Final = 0.1  # of the limit: what an executor's subprocesses may keep after it

_decode: Final = msgspec.msgpack.Decoder(FromExecutor).decode
_decode_news: Final = msgspec.msgpack.Decoder(FileNews).decode


class Holder(Protocol):
    """Whoever has an executor at the moment: a slot, or the pool."""

    def batch_ended(self, error: Raised | None) -> None: ...

    def stop_for_argument(self, size: int) -> bool: ...

    def wants_leave(self, assignment: int) -> bool:
        """False if there is no batch to have it."""

    def executor_gone(self, executor: "Executor", status: int) -> None: ...


class Executor:
    """One process and its journal, which no other executor ever sees."""

    def __init__(self, pool: "ExecutorPool", holder: Holder, variant: Variant = USUAL) -> None:
        self.client = NO_CLIENT
        self.variant = variant
        self._view = pool.mounts.now()  # a confined one keeps the mounts that it began with
        self.graph = 0  # of its latest batch
        self.holder = holder
        self.retired = False  # it will end once it is idle, as when its client has
        self.worked_at = self.measured_at = clock()
        self.resting = True
        self.ready = False  # it has started, so its end is not the machine's fault
        self.is_entering = False  # it is becoming its variant, which may fail or hang
        self.last_words = b""  # meanwhile
        self.is_busy = False
        self.is_restart = False  # as in ``Executed``, until it has been said
        self.used = False  # a batch has ended
        self.was_slow = False  # the first one
        self.warmed_after: Script | None = None
        self.awaits_blob = False
        self.subprocesses = Subprocesses()
        self._sent_at = math.inf  # its latest batch
        self._answered = 0  # how much it must have read before it can ask again
        self._prints = Allowance(*_PRINTS)
        self._writer: Run | None = None  # the latest run of its batch to have had files
        self._sources = NewsSource(), NewsSource()  # itself and its recorder
        self._acts: list[Waiter] = []  # that await leave
        self.handover = Handover(pool.segments)
        self._pool = pool
        self._graphs: dict[int, bytes] = {}  # with their preambles
        self._allowance = Allowance()
        self._encoder = msgspec.msgpack.Encoder(enc_hook=self.handover.pin)
        self.libraries = pool.server.libraries
        self.imported: list[str] = []  # those and more, as it last said
        self._inherited: int | None = None if variant == USUAL else 0
        self._idle_size = 0.0, 0  # when it was read, and the bytes
        self.journal = Journal.create()
        name = f"{pool.folder}/tidegraph-shipped-{secrets.token_hex(8)}"
        self._shipped = "" if pool.start.policy.protects_paths else name
        with contextlib.ExitStack() as undoing:
            undoing.callback(os.close, self.journal.fd)
            self._link = link = RecorderLink(self._recorded, lambda: self.child.kill())
            undoing.callback(link.close)
            start = msgspec.structs.replace(pool.start, variant=variant, shipped=self._shipped)
            fork, ends = functools.partial(pool.server.fork, start), link.far_end.fileno()
            self.child = Child(self.journal.fd, ends, fork, self._received, self._wrote, self._gone)
            undoing.pop_all()
        link.far_end.close()

    @property
    def has_graphs(self) -> bool:
        return bool(self._graphs)

    def send(self, message: Record) -> None:
        self.child.send(pack(self._encoder, message))

    def send_batch(self, batch: Batch) -> None:
        self.graph, self.is_busy, self._sent_at = batch.graph, True, clock()
        if edition := self._pool.blobs.files.editions.get(self.client):
            batch = msgspec.structs.replace(batch, edition=edition)
        if heirs := self._pool.blobs.files.heirs.get(batch.graph):
            batch = msgspec.structs.replace(batch, heirs=[*heirs.intersection(batch.assignments)])
        packed = pack(self._encoder, batch)
        self._send_with(packed, self.handover.begin_batch(self.client, batch.spares))

    def open_graph(self, graph: int, preamble: bytes, owner: str = "") -> None:
        if graph not in self._graphs:
            assert client_of(graph) == self.client
            self._graphs[graph] = preamble
            view = self._pool.mounts.view
            former = self._view if view and views.used(view) != views.used(self._view) else {}
            self.send(OpenGraph(graph, preamble, owner, view, former, [*self._pool.mounts.gone]))

    def has_lost_since(self, old: views.View) -> bool:
        """Whether one of its graphs may miss a mount that the worker had with that view."""
        for preamble in self._graphs.values():
            with contextlib.suppress(PythonMismatch, ValueError):  # then it has run nothing
                client = dict(unpack_preamble(preamble)[1].mounts)
                if self._pool.mounts.has_taken_from(client, old):
                    return True
        return False

    def close_graph(self, graph: int) -> None:
        if graph in self._graphs:
            del self._graphs[graph]
            self.send(CloseGraph(graph))

    def end_batch(self) -> None:
        self._answer_acts()
        self.handover.end_batch()
        self.was_slow |= not self.used and clock() > self._sent_at + _SLOW_SECONDS
        self.worked_at, self.resting, self.used = clock(), False, True
        self.is_busy = False

    def give_leave(self) -> None:
        self.journal.run[LEAVE] = 1
        self._answer_acts()

    def _answer_acts(self) -> None:
        while self._acts and not self.child.dying:
            self._acts.pop()(FileNewsHeard(0))

    def rest_if_due(self, now: float) -> None:
        """Resting gives back its heap, which its graph's next turn would have to get again."""
        patience = _TURN_SECONDS if self._graphs and self._pool.is_roomy else _REST_SECONDS
        if not self.resting and now - self.worked_at > patience:
            self.resting = True
            self.send(Rest())

    def private_bytes(self) -> int:
        """With those of its subprocesses."""
        if not self.child.pid or not (self.ready or self.variant == USUAL):
            return 0
        resident = private_bytes(self.child.pid)
        if self._inherited is None:  # not before the fork, for which the server may import a lot
            self._inherited = min(resident, self._pool.server.private_bytes())
        is_active = self.is_busy or not self.resting
        others = self._pool.descendants.bytes_of(self.child.pid, may_have_more=is_active)
        others += _RECORDER_BYTES * bool(self.child.recorder)
        return max(resident - self._inherited, 0) + others

    def idle_bytes(self, now: float) -> int:
        """Like ``private_bytes``, but there may be hundreds to add up at every sample."""
        read_at, size = self._idle_size
        is_settled = read_at > max(self.worked_at + 2 * _REST_SECONDS, self.measured_at)
        if now - read_at > (_IDLE_SIZE_SECONDS if is_settled else 0.0):
            self._idle_size = now, (size := self.private_bytes())
        return size

    def measure(self) -> None:
        """See how much it still shares with the fork server and with other executors."""
        self.measured_at = clock()
        if not self.child.pid:
            return
        small = private_bytes(self.child.pid) < _MEASURE_BELOW
        self._inherited = inherited_bytes(self.child.pid) if small else 0

    def _send_with(self, packed: bytearray, descriptors: dict[int, int]) -> None:
        if descriptors:
            packed[:0] = pack(self._encoder, Attached(list(descriptors)))
        self.child.send(packed, descriptors.values())

    def _received(self, data: bytes) -> None:
        """Raises if it is nonsense. Nothing is passed on that the scheduler could object to."""
        if self._pool.closed:
            return
        message = _decode(data) if data else None
        unanswered = self.awaits_blob or self.child.sent < self._answered
        if unanswered and isinstance(message, Request):
            raise ValueError("it asks again without waiting for the answer")
        if message is None or isinstance(message, Raised):
            self._writer = None
            self.retired |= bool(message and message.has_written)
            self.holder.batch_ended(message)
        elif isinstance(message, FileNews):
            self._link.read()
            self._tell_of_file(message, self._sources[0], unanswered, self._pass_on)
            self.awaits_blob |= self._sources[0].is_waiting
        elif isinstance(message, Ready):
            if not self.ready:  # so no task has had a say
                self.child.recorder = message.recorder
            self.is_entering, self.ready = not self.ready and self.variant != USUAL, True
            self._pool.note_watching(message.unwatched)
        elif isinstance(message, Imported):
            self._pool.note_imports(self, message)
        elif isinstance(message, WantSegment):
            granted = pack(self._encoder, Granted())
            self._send_with(granted, self.handover.more(self.client, message.segment))
            self._answered = self.child.queued
        elif isinstance(message, WantBlob):
            if client_of(message.graph) == self.client:
                self.awaits_blob = True
                self._pool.blobs.get(message.graph, message.blob, self._give)
            else:
                self._give("that graph is another client's")
        elif isinstance(message, WantDraw):
            self._ask_to_draw(Draw(message.graph, message.name, message.task))
        elif isinstance(message, CacheWrites):
            self._ask_about_caches(message)
        elif isinstance(message, Look):
            self._ask_others(message)
        elif isinstance(message, WantKernel):
            if self._pool.server.libraries:
                self.awaits_blob = True
                self._pool.kernels.get(message.description, self._give)
            else:
                self._give("a client that is alone is quicker to compile for itself")
        elif client_of(message.graph) == self.client and self._prints.take():
            size = len(message.text) + len(message.category)
            if size > _LONGEST_PRINT or message.stream not in _STREAMS or abs(message.task) >> 31:
                raise ValueError("an impossible print")
            self._pool.printed(message)

    def _ask_to_draw(self, draw: Draw) -> None:
        if client_of(draw.graph) != self.client or draw.name >> 63 or abs(draw.task) >> 63:
            raise ValueError("an impossible draw")
        self.awaits_blob = True
        self._pool.blobs.draws.ask(
            draw, lambda first: self._give(b"" if draw.repeats(first) else "no")
        )

    def _ask_others(self, look: Look) -> None:
        if len(look.path) > LONGEST_PATH:
            raise ValueError("an impossible look")
        self.awaits_blob = True
        self._pool.blobs.looks.ask(look, lambda names: self._give(names or "no"))

    def _recorded(self, data: bytes) -> None:
        def pass_on(heard: FileNewsHeard) -> None:
            self._link.send(pack(self._encoder, heard))

        if not self._pool.closed:
            self._tell_of_file(_decode_news(data), self._sources[1], False, pass_on)

    def _tell_of_file(
        self, news: FileNews, source: NewsSource, unanswered: bool, pass_on: Waiter
    ) -> None:
        source.check(news, self.client, unanswered)
        if news.event is Event.ACTS:
            self._acts.append(source.waiter(news, pass_on))
            if not self.holder.wants_leave(news.run.assignment):
                self._answer_acts()
            return
        if news.event in (Event.BEGINS, Event.AMENDS, Event.CHANGES, Event.UNDOES):
            self._writer = news.run
        self._pool.blobs.files.tell(news, source.waiter(news, pass_on))

    @property
    def is_held_up(self) -> bool:
        """By no fault of its task's."""
        return self.awaits_blob or self._sources[1].is_waiting

    def _pass_on(self, heard: FileNewsHeard) -> None:
        self.awaits_blob = False
        self.send(heard)
        self._answered = self.child.queued

    def _ask_about_caches(self, writes: CacheWrites) -> None:
        if len(writes.written) > 1:
            raise ValueError("an impossible report of writes")
        self.awaits_blob = True
        self._pool.blobs.cache_news.ask(
            self.client, writes, lambda news: self._give(self._encoder.encode(news))
        )

    def _wrote(self, data: bytes) -> None:
        """A library or a subprocess has written to descriptor 1 or 2, or Python has crashed."""
        if self.is_entering:
            self.last_words = (self.last_words + data)[-_MOST_OUTPUT:]
        if self.graph and self._allowance.take():
            text = data[:_MOST_OUTPUT].decode(errors="replace")
            self._pool.printed(Printed(self.graph, -1, "worker", text))

    def _give(self, blob: Stored | str) -> None:
        if (
            isinstance(blob, TooBig)
            and not self.child.dying
            and self.holder.stop_for_argument(blob.size)
        ):
            return
        self.awaits_blob = False
        if isinstance(blob, bytearray) and len(blob) >= HUGE:
            blob = "the worker has no descriptor left for an argument of this size"
        if isinstance(blob, str):
            self.send(Blob(None, blob))
        elif not self.child.dying:
            packed = pack(self._encoder, Blob(blob))  # type: ignore[arg-type]  # see ``pin``
            shared = self.handover.input(self.client, blob.fd) if isinstance(blob, Segment) else {}
            self._send_with(packed, shared)
        self._answered = self.child.queued

    def _gone(self, status: int) -> None:
        self._link.read()
        self._link.close()
        if self._writer and not self._pool.closed:
            self._pool.blobs.files.died(self._writer)
        if self._shipped:
            shipped.remove(self._shipped)
        self.holder.executor_gone(self, status)
        self._pool.forget(self)
        self.handover.end_batch()
        os.close(self.journal.fd)
        # The rest waits for the garbage collector, but the journal's mapping holds a descriptor.
        del self.journal


class _Errand:
    """Holds an executor that is to do one thing for no client, and then end."""

    def __init__(
        self, pool: "ExecutorPool", order: SetAside, done: Callable[[SetAside], None]
    ) -> None:
        self._pool, self._done, self._remaining = pool, done, order
        self._executor = pool.take(NO_CLIENT, self)
        self._executor.send(order)

    def batch_ended(self, error: Raised | None) -> None:
        if error is not None:
            self._remaining = msgspec.msgpack.decode(error.failure, type=SetAside)
        self._executor.child.kill()

    def stop_for_argument(self, size: int) -> bool:
        return False

    def wants_leave(self, assignment: int) -> bool:
        return False

    def executor_gone(self, executor: Executor, status: int) -> None:
        if not self._pool.closed:
            self._done(self._remaining)


class ExecutorPool:
    """Starts one incarnation's executors, and holds those that no slot is using."""

    def __init__(
        self,
        segments: SegmentPool,
        blobs: Blobs,
        printed: Callable[[Printed], None],
        memory_limit: int,
        policy: Policy,
        popular: Iterable[str] = (),
        spill_dir: Path | None = None,
        slots: int = 1,
        machine_variables: tuple[str, ...] = (),
        allow_untraced: bool = False,
    ) -> None:
        self._slots = slots
        self.folder = os.path.realpath(spill_dir or tempfile.gettempdir())
        self.start = Start(
            segments.epoch,
            policy,
            machine_variables=machine_variables,
            memory_limit=memory_limit,
            allow_untraced=allow_untraced,
        )
        self.segments = segments
        self.blobs = blobs
        self.printed = printed
        self._has_room = memory_limit >= PRELOAD_FROM
        # Each executor's own imports would take too long or too much room, as when tasks await I/O.
        affordable = min(len(os.sched_getaffinity(0)), memory_limit // _IMPORTED_BYTES)
        self._is_dense = slots > max(affordable, _FEW_SLOTS)
        self._scripts: dict[int, Script] = {}  # by client
        self._dismissed: set[int] = set()  # clients of which an executor was ended as disused
        self._returned: set[int] = set()  # those of them that then needed a new one
        self._evicted: Counter[int] = Counter()  # by client: ended for room, and not yet replaced
        self.server = ForkServer(policy.can_work_apart, popular, self._has_room)
        self.kernels = Kernels(spill_dir, lambda: self.start.policy)
        self.mounts = Comparison(spill_dir, lambda _: None)
        self.has_folders: Callable[[], bool] = lambda: True  # as in ``SharedFolders.check``
        self.is_roomy = False  # idle executors take well under what they may
        self.closed = False
        self.hopeless = False  # none will start, so the worker is leaving
        self._living: set[Executor] = set()
        self._idle: list[Executor] = []  # in the order in which they were put back
        self._emptied = asyncio.Event()
        self._census = Census(
            lambda: [self.server.pid, *self.pids(), *(x.child.recorder for x in self._living)]
        )
        self.descendants = Descendants(lambda: [executor.child.pid for executor in self._living])
        self._orphans_bytes = int(_ORPHANS_SHARE * memory_limit)

    def take(self, client: int, holder: Holder, variant: Variant = USUAL) -> Executor:
        """An executor that has served this client or nobody. Raises ``OSError`` if none starts."""
        executor = self._take_idle(client, variant)
        if executor is None and client in self._dismissed:
            self._returned.add(client)
        if executor is None and variant == USUAL and not (executor := self._take_warm(client)):
            if client != NO_CLIENT:
                self.server.expect(client, any(other.has_graphs for other in self._living))
            executor = self._take_idle(NO_CLIENT)
        if (
            executor
            and executor.client == NO_CLIENT
            and executor.libraries != self.server.libraries
        ):
            executor.child.kill()  # a new one has more imported
            executor = None
        if executor is None:
            executor = Executor(self, self, variant)
            self._living.add(executor)
        if client >= 0 and executor.client != client and self._evicted[client]:
            self._evicted[client] -= 1
            executor.is_restart = True
        executor.client, executor.holder = client, holder
        return executor

    def meet(self, preamble: Preamble) -> None:
        """No executor is warmed in an analyst's environment: that would run their code unasked."""
        if not self._has_room or preamble.prefix:
            return
        if is_first := (client := client_of(preamble.graph)) not in self._scripts:
            self._scripts[client] = Script(preamble)
        if is_first or self._is_dense:
            with contextlib.suppress(PythonMismatch, ValueError, msgspec.DecodeError):
                named = unpack_preamble(preamble.data)[1].libraries.split()
                self.server.anticipate(set(named), self._is_dense)
                if len(self._scripts) > 1 and "xarray" in named:  # without waiting for the imports
                    self.kernels.compile_ahead()

    def note_imports(self, executor: Executor, news: Imported) -> None:
        if executor.variant.prefix or executor.variant.is_bare:
            return
        executor.imported = news.libraries
        self.server.note_imports(news.libraries)
        if script := self._scripts.get(executor.client):
            script.note(news)
        elif executor.client == NEXT_SCRIPT:
            executor.end_batch()  # so it rests, and is measured

    def note_watching(self, unwatched: str) -> None:
        self.blobs.files.note_watching(unwatched[:_MOST_OUTPUT])

    def put_back(self, executor: Executor) -> None:
        executor.holder = self
        if executor.retired:
            executor.child.kill()
        else:
            self._idle.append(executor)
            if len(self._idle) > min(MOST_IDLE * self._slots, descriptors.idle_executors()):
                self._evict()

    def set_aside(self, order: SetAside, send: Callable[[SetAside], None]) -> None:
        """Tasks named these paths, so the worker must not touch them with its own rights."""
        try:
            if not self.closed:
                _Errand(self, order, send)
        except OSError:
            asyncio.get_running_loop().call_later(1.0, self.set_aside, order, send)

    def make_room(self) -> None:
        """Descriptors or processes have run short, so give up those that are merely handy."""
        while self._idle:
            self._evict()
        self.segments.trim()

    def drop_graph(self, graph: int) -> None:
        for executor in self._living:
            executor.close_graph(graph)

    def pids_of(self, graph: int) -> list[int]:
        """Of the executors whose latest batch was this graph's."""
        return [e.child.pid for e in self._living if e.graph == graph and not e.child.dying]

    def pids(self) -> list[int]:
        """Of all that it has started. That of an executor which has yet to say is 0."""
        return [*(executor.child.pid for executor in self._living), *self.kernels.pids]

    def retire(self, client: int) -> None:
        """The client has ended, and so have all its graphs."""
        self._dismissed.discard(client)
        self._returned.discard(client)
        del self._evicted[client]
        own = [executor for executor in self._living if executor.client == client]
        for executor in own:
            executor.retired = True
        for idle in [executor for executor in self._idle if executor.client == client]:
            self._evict(idle)
        if script := self._scripts.pop(client, None):
            busy = sum(e.is_busy or not e.resting for e in self._living if not e.retired)
            with contextlib.suppress(OSError):
                self._warm(script, min(len(own), self._slots - busy))

    def _warm(self, script: Script, count: int) -> None:
        if count <= 0 or self.closed or not (order := script.warm_up()):
            return
        self.server.expect(NEXT_SCRIPT, crowded=False)
        for _ in range(count):
            self._living.add(executor := Executor(self, self))
            executor.client, executor.warmed_after = NEXT_SCRIPT, script
            executor.used = True  # so if an import hangs or crashes, no task is held up or blamed
            executor.send(msgspec.structs.replace(order, variables=script.variables))
            self.put_back(executor)

    def _take_warm(self, client: int) -> Executor | None:
        if script := self._scripts.get(client):
            for executor in self._idle:  # the oldest first, which is likeliest to be ready
                earlier = executor.warmed_after
                if earlier and script.may_follow(earlier) and not executor.child.dying:
                    self._idle.remove(executor)
                    script.inherit(earlier)
                    executor.warmed_after = None
                    return executor
        return None

    def having_lost(self, old: views.View) -> list[Holder]:
        """Of the executors that may miss a mount which the worker had with that view."""
        return [executor.holder for executor in self._living if executor.has_lost_since(old)]

    def retire_all(self) -> None:
        """There is more to hide from tasks than there was when these executors were confined."""
        for executor in self._living:
            executor.retired = True
        while self._idle:
            self._idle.pop().child.kill()

    @property
    def serves_a_client(self) -> bool:
        return any(e.ready and e.client != NO_CLIENT and not e.retired for e in self._living)

    @property
    def lingering(self) -> int:
        """How many that no slot has were killed as they started, and have yet to exit."""
        return sum(e.holder is self and e.child.dying and not e.ready for e in self._living)

    @property
    def resting(self) -> bool:
        return all(executor.resting for executor in self._idle)

    def notice(self) -> None:
        """The worker has had a signal, and so may all of its processes."""
        for executor in self._living:
            executor.journal.noticed_at[0] = executor.journal.noticed_at[0] or clock()
            executor.journal.notice[0] = executor.subprocesses.notice(clock())

    def tick(self, now: float) -> None:
        for e in self._living:
            if e.child.pid and e.holder is not self:
                e.subprocesses.watch(e.child.pid, now, self._census)
                e.journal.notice[0] = e.subprocesses.judge(e.child.pid, now, self._census)
        if "numbagg" in self.server.libraries:
            self.kernels.compile_ahead()
        for executor in self._idle:
            executor.child.check()
            executor.rest_if_due(now)
        self._end_disused(now)
        changed = [e for e in self._living if e.measured_at < e.worked_at]
        due = now - _MEASURE_SECONDS
        if changed := [e for e in changed if e.holder is self or e.resting or e.measured_at < due]:
            min(changed, key=lambda executor: executor.measured_at).measure()

    def _end_disused(self, now: float) -> None:
        """A small one may never be wanted again, so few are kept, and rather one for each client.

        Its size says nothing of how long it took to start, so no client pays for that guess twice.
        """
        warm = [e for e in reversed(self._idle) if e.warmed_after]
        for newer, executor in enumerate(warm):
            if newer >= _MOST_WARM * self._slots or now - executor.worked_at > _WARM_SECONDS:
                self._evict(executor)
        disused = [e for e in self._idle if now > e.worked_at + self._patience(e)]
        disused = [e for e in disused if not e.warmed_after]
        if len(disused) > (most := _MOST_DISUSED * self._slots):
            latest = set({e.client: e for e in self._idle}.values())
            cheap = [e for e in disused if e.idle_bytes(now) < _CHEAP_BELOW]
            cheap = [e for e in cheap if not (e.has_graphs and e in latest)]
            for executor in sorted(cheap, key=latest.__contains__)[:-most]:
                self._evict(executor)
                if executor.client != NO_CLIENT:
                    self._dismissed.add(executor.client)

    def _patience(self, executor: Executor) -> float:
        is_dear = executor.was_slow or executor.client in self._returned
        return _DEAR_SECONDS if is_dear else _DISUSED_SECONDS

    def shrink_to(self, budget: int, room: int = 0) -> int:
        """End idle executors until the rest fit in this many bytes, and say what they take.

        Those with a graph open may fill ``room``, if that is more. They are only waiting for their
        turn, and one that is ended may spend every turn on compiling the same functions again.
        """
        now = clock()
        sizes = {executor: executor.idle_bytes(now) for executor in self._idle}
        total = sum(sizes.values())
        self.is_roomy = total + _ROOMY_BYTES < budget
        waiting = sum(size for executor, size in sizes.items() if executor.has_graphs)
        if budget < waiting <= room:
            for executor in [executor for executor in self._idle if not executor.has_graphs]:
                self._evict(executor)
            return waiting
        while self._idle and total > budget:
            largest = max(self._idle, key=sizes.__getitem__)
            ended = self._evict(largest if 2 * sizes[largest] > budget else None)
            total -= sizes[ended]
            self._evicted[ended.client] += not ended.retired
            if ended.has_graphs and not self._has_room:
                self._share_imports(ended, sizes[ended])
        return total

    def _share_imports(self, ended: Executor, size: int) -> None:
        """Or its client would import them again for each turn."""
        if self.server.private_bytes() + size <= _SHARED_SHARE * self.start.memory_limit:
            self.server.share(ended.imported)

    def close(self) -> Coroutine[Any, Any, object]:
        """Kill every executor, the slots' too. The result can be awaited, until they have gone."""
        self.closed = True
        for executor in self._living:
            executor.child.kill()
        if not self._living:
            self._emptied.set()
        self.server.close()
        self.kernels.close()
        return self._wait_closed()

    async def _wait_closed(self) -> None:
        await self._emptied.wait()
        await self.server.wait_closed()

    def forget(self, executor: Executor) -> None:
        self.descendants.executor_ended(executor.child.pid, self._orphans_bytes)
        self._living.remove(executor)
        if self.closed and not self._living:
            self._emptied.set()

    def batch_ended(self, error: Raised | None) -> None:
        """An idle executor has no batch, whatever it says."""

    def stop_for_argument(self, size: int) -> bool:
        return False

    def wants_leave(self, assignment: int) -> bool:
        return False

    def executor_gone(self, executor: Executor, status: int) -> None:
        if executor in self._idle:
            self._idle.remove(executor)

    def _take_idle(self, client: int, variant: Variant = USUAL) -> Executor | None:
        for executor in reversed(self._idle):
            if (
                executor.client == client
                and executor.variant == variant
                and not executor.child.dying
            ):
                self._idle.remove(executor)
                return executor
        return None

    def _evict(self, victim: Executor | None = None) -> Executor:
        """By default, end one whose client has another or is quiet, or else the one that ran last.

        Busy clients take turns, so the one that has waited longest is the next to be needed.
        """
        if victim is None:
            stale = clock() - self._idle[0].worked_at > _STALE_SECONDS
            latest = {e.client: e for e in self._idle}
            surplus = (e for e in self._idle if latest[e.client] is not e)
            victim = next(surplus, self._idle[0 if stale else -1])
        self._idle.remove(victim)
        victim.child.kill()
        return victim
