"""One worker's session: its reports go to the core, and its assignments get their recipes."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from functools import partial
from typing import Any, get_args

import msgspec

from tidegraph.core.scheduler import views
from tidegraph.net.auth.credentials import Principal, Role
from tidegraph.net.auth.handshake import Identity
from tidegraph.net.failures import ProtocolError, Rejected
from tidegraph.net.sockets import split_address
from tidegraph.net.stream.frames import Payload
from tidegraph.net.stream.reliable import decode
from tidegraph.protocol.begun import Aside, FileNews, SetAside, Unwatched
from tidegraph.protocol.control import (
    Assign,
    Cancel,
    DropGraph,
    Finished,
    Goodbye,
    Replicate,
    Returned,
    SchedulerMessage,
    Status,
    StatusChanged,
    TaskReport,
    Unreachable,
    WorkerMessage,
)
from tidegraph.protocol.names import FIRST_STORED, Record, client_of
from tidegraph.protocol.resources import checked_resources
from tidegraph.protocol.scheduler_io import (
    DrainOrdered,
    FromWorker,
    LinkChanged,
    SpoolFailed,
    WorkerExited,
)
from tidegraph.protocol.wire import (
    FINGERPRINTS_BLOB,
    MISSING,
    Activity,
    BlobPiece,
    CacheWrites,
    ClientEnded,
    Draw,
    IfKilled,
    KeepPack,
    Look,
    Mounts,
    OthersMounts,
    Preloaded,
    Printed,
    Profiled,
    PullBlob,
    RelayPiece,
    RelayPull,
    RelayRefused,
    StorageProblem,
    Unconfined,
    Uploaded,
    Welcome,
    WorkerCounters,
    WorkerHello,
    WorkerToScheduler,
    Writable,
)
from tidegraph.runtime.scheduler.inbox import MESSAGE_COST
from tidegraph.runtime.scheduler.sessions import fingerprints, looks
from tidegraph.runtime.scheduler.sessions.context import Context
from tidegraph.runtime.scheduler.sessions.disk_wait import DiskWait
from tidegraph.runtime.scheduler.sessions.outbox import WINDOW, Party
from tidegraph.runtime.scheduler.sessions.probe import Pace, Probe
from tidegraph.runtime.scheduler.state import stakes
from tidegraph.runtime.scheduler.state.ledger import Drew
from tidegraph.runtime.scheduler.storage.spools import missing_piece
from tidegraph.values import hot_keys

logger = logging.getLogger(__name__)

_decoder: "msgspec.msgpack.Decoder[list[Any]]" = msgspec.msgpack.Decoder(list[WorkerToScheduler])
_FOR_CORE = frozenset(get_args(WorkerMessage))
_MOST_SLOTS = 4096
_LAST_WORDS_SECONDS = 1.0
_JOINED_COST = 256  # frames become one stimulus until it costs this much


def check_worker(principal: Principal, hello: WorkerHello) -> None:
    if principal.role is Role.ANALYST:
        raise Rejected("an analyst's credentials cannot be used to join as a worker")
    if not (0 < hello.slots <= _MOST_SLOTS and 0 < hello.memory_limit < 1 << 62):
        raise Rejected(f"a worker needs 1 to {_MOST_SLOTS} slots, and a memory limit")
    if not math.isfinite(hello.sent) or len(hello.address + hello.host + hello.label) > 1000:
        raise Rejected("a malformed hello")
    try:
        split_address(hello.address)
        checked_resources(hello.resources)
    except ValueError as error:
        raise Rejected(str(error)) from None


def _tasks_in(report: WorkerMessage) -> int:
    if isinstance(report, Unreachable):
        return sum(len(returned.tasks) for returned in report.returned)
    return len(report.tasks) if isinstance(report, TaskReport) else 0


class WorkerSession(Party):
    def __init__(
        self,
        context: Context,
        principal: Principal,
        welcome: Welcome,
        hello: WorkerHello,
        pace: Pace,
        remove: Callable[[int], None],
        doubt_until: float = 0.0,
    ) -> None:
        super().__init__(context.outbox, principal, welcome)
        self._context = context
        self._remove = remove
        self.hello = hello
        self.unwatched = ""  # as in ``Unwatched``
        self.storage_problem = ""
        self.gaps: list[str] = []  # in its tasks' confinement
        self.counters: dict[str, int] = {}
        self._dismissed = self._is_leaving = self._has_drained = False
        self._last_words: list[WorkerMessage] = []  # what to conclude if it is killed
        self._spoken_at = 0.0
        self._served: set[int] = set()  # the clients that it may have executors for
        if doubt_until:
            self._served.update(context.core.clients, (client_of(g.id) for g in context.graphs))
        self._postponed: list[SchedulerMessage] = []
        ticket, identity = context.cluster.worker_ticket(), Identity(welcome.origin, welcome.id)
        self._probe = Probe(
            hello.address, ticket, identity, lambda: self.stream.link is not None, pace, doubt_until
        )
        self._looking: asyncio.Task[None] | None = None
        self._disk_wait = DiskWait(context.graphs, self._refuse)
        self._note_mounts(hello.mounts)

    def is_draining(self) -> bool:
        """The core may not have heard yet."""
        known = self._context.core.workers.get(self.id)
        is_leaving = self._is_leaving or (known is not None and known.status == Status.DRAINING)
        return is_leaving and not self._has_drained and self.stream.link is not None

    def drain(self, grace: float) -> None:
        self._is_leaving = True
        self._context.inbox.post(DrainOrdered(self.id, grace))
        self._context.inbox.wake()  # even if it stands still

    def is_here(self) -> bool:
        """A core that stands still does not hear that a drain has ended."""
        has_left = self._has_drained and self.stream.link is None
        return not (has_left and self._context.state.stands_still())

    # From the worker.

    def received(self, payloads: list[Payload]) -> None:
        inbox, counts = self._context.inbox, self._context.received
        self._context.turns.heard.add(self.id)
        reports: list[WorkerMessage] = []
        cost = 0
        for payload in payloads:
            for message in decode(_decoder, payload):
                kind = type(message)
                counts[kind] += 1
                if kind is Finished:
                    cost += len(message.tasks)
                elif kind in _FOR_CORE:
                    cost += _tasks_in(message)
                    if kind is StatusChanged and message.status == Status.DRAINING:
                        self._is_leaving = True
                else:
                    self._handle(message)
                    continue
                reports.append(message)
                cost += MESSAGE_COST
                self._has_drained |= kind is Goodbye
            if cost >= _JOINED_COST:
                inbox.post(FromWorker(self.id, reports), cost)
                reports, cost = [], 0
        if reports:
            inbox.post(FromWorker(self.id, reports), cost)
        if self._is_leaving:
            inbox.wake()  # even if it stands still

    def _handle(self, message: Record) -> None:
        match message:
            case Uploaded():
                self._keep(message)
            case IfKilled():
                self._last_words, self._spoken_at = [message.report], time.monotonic()
            case Unconfined():
                self.gaps = message.gaps
            case Writable():
                self._context.writable.note(self.id, message, self._context.workers)
            case Mounts():
                self._note_mounts(message.table, message.lacking)
            case Preloaded():
                self._context.preloaded = max(self._context.preloaded, message.libraries, key=len)
            case Activity() | Profiled():
                self._context.jobs.heard(self.id, message)
            case Printed():
                if message.stream != hot_keys.STREAM:
                    self._context.jobs.heard(self.id, message)
                delivery = self._context.outbox.deliveries.get(message.graph)
                wanted = message.stream != "worker"
                if wanted and delivery and delivery.client.stream.backlog < WINDOW:
                    delivery.client.send([message])
            case WorkerCounters():
                self._context.worker_counters.subtract(self.counters)
                self._context.worker_counters.update(message.counters)
                self.counters = message.counters
            case Draw():
                self._judge(message)
            case CacheWrites():
                self._note_caching(message)
            case FileNews():
                self._context.files.heard(self, self._with_owner(message))
            case Unwatched():
                self.unwatched = message.reason
            case SetAside():
                self._context.files.were_set_aside(message)
            case Look():
                looks.pass_on(self._context, self, message)
            case PullBlob() if message.blob == FINGERPRINTS_BLOB:
                self.send([fingerprints.piece(self._context.core, message)])
            case PullBlob() if (data := self._context.graphs.get(message.graph)) and data.is_bare:
                self._context.inbox.post(partial(self._refuse_pull, missing_piece(message)))
            case PullBlob():
                self.pull(message)
            case StorageProblem():
                self.storage_problem = message.reason[:1000]
            case KeepPack():
                self._context.refuge.keep(self, message)
            case RelayPull() if message.holder < 0:
                self._context.refuge.read(self, message)
            case RelayPull():
                self._context.relay.pull(self, message)
            case RelayPiece() | RelayRefused():
                self._context.relay.answered(self.id, message)

    def _judge(self, draw: Draw) -> None:
        """The answer waits for the state, so that no restart lets another task be first too."""
        context, first = self._context, draw
        client = context.core.clients.get(client_of(draw.graph))  # a reminder's graph may be gone
        data = context.graphs.get(draw.graph)
        user = data.user if data else client.user.name if client else None
        if user is not None and (first := context.graphs.first_to_draw(user, draw)) is draw:
            context.inbox.note(Drew(user, draw))
        context.inbox.post(
            partial(context.state.once_synced_or_lapsed, partial(self.send, [first]))
        )

    def _note_caching(self, writes: CacheWrites) -> None:
        """A task goes on from a write or a fetch only once a restart would know of it."""
        context, client = self._context, writes.client
        send = partial(self.send, [context.cache_logs.add_from_worker(writes)])
        if not (client in context.core.clients or context.graphs.has_any_of(client)):
            context.cache_logs.forget(client)
        if writes.written or writes.fetched:
            context.inbox.post(partial(context.state.once_synced_or_lapsed, send))
        else:
            send()

    def _keep(self, upload: Uploaded) -> None:
        if len(upload.assignments) != len(upload.values):
            raise ProtocolError("an upload's columns differ in length")
        if (data := self._context.graphs.get(upload.graph)) is None:
            return
        data.add(upload)
        self._context.inbox.note(upload)
        if delivery := self._context.outbox.deliveries.get(data.id):
            delivery.uploads_grew()

    def unreadable(self, pull: PullBlob, error: OSError) -> None:
        self._context.graphs.spool_failed(pull.graph, error)
        self._context.stored.spool_failed(pull.graph, error)
        self._context.inbox.post(partial(self._refuse_pull, missing_piece(pull)))

    def answer(self, piece: BlobPiece) -> None:
        if piece.size == MISSING and piece.graph >= FIRST_STORED:
            self._refuse_pull(piece)
        else:
            self.send([piece])

    def link_changed(self, up: bool) -> None:
        self._context.inbox.post(LinkChanged(self.id, up))
        if up or time.monotonic() > self._spoken_at + _LAST_WORDS_SECONDS:
            self._last_words = []
        if up:
            self.room_made()
        else:
            self._context.relay.holder_lost(self.id)

    def ended(self, reason: str) -> None:
        address, fields = self.hello.address, {"worker": self.id, "reason": reason}
        logger.info("worker %d at %s is gone: %s", self.id, address, reason, extra=fields)
        is_dead = self._has_drained or not self._dismissed
        self._context.turns.worker_left(self.id, self._probe, is_dead=is_dead)
        self._stop_looking()
        self._postponed.clear()
        self.room_made()
        self._context.relay.holder_lost(self.id)
        self._note_mounts({})
        self._remove(self.id)
        if not self._dismissed:
            self._context.inbox.post(WorkerExited(self.id))

    def _note_mounts(self, view: dict[str, str], lacking: dict[str, str] | None = None) -> None:
        mounts = self._context.mounts
        concerned = mounts.note(self.id, view, lacking)
        for number in concerned if self.welcome.compares_mounts else ():
            if worker := self if number == self.id else self._context.workers.get(number):
                worker.send([OthersMounts(mounts.others(number))])

    # From the core.

    def postpone(self, messages: list[SchedulerMessage]) -> None:
        """Let these wait for the next ``forward``, which saves a system call."""
        self._postponed += messages

    def forward(self, messages: list[SchedulerMessage]) -> None:
        graphs = self._context.graphs
        if self._postponed:
            messages, self._postponed = self._postponed + messages, []
        outgoing: list[Record] = [*self.news_of(self._context.state.mark)]
        for message in messages:
            if type(message) is Assign or type(message) is Replicate:
                data = graphs.get(message.graph)
                assert data is not None, "the core used a graph after ForgetGraph"
                if (data.is_bare or data.lacks_stored) and type(message) is Assign:
                    self._refuse(message)
                    continue
                retried = views.times_retried(self._context.core, data.id)
                if retried > data.preamble.retried:
                    data.preamble = msgspec.structs.replace(data.preamble, retried=retried)
                    data.briefed.clear()
                g = self._context.core.graphs.get(data.id)
                if data.preamble.is_known and not (g and g.harmless):
                    data.preamble = msgspec.structs.replace(data.preamble, is_known=False)
                    data.briefed.clear()
                if self.id not in data.briefed:
                    data.briefed.add(self.id)
                    self._served.add(client_of(data.id))
                    age = views.age(self._context.core, data.id)
                    borrows = views.borrows(self._context.core, data.id)
                    is_kept = views.is_kept(self._context.core, data.id)
                    preamble = msgspec.structs.replace(
                        data.preamble,
                        age=age,
                        borrows=borrows,
                        is_kept=is_kept,
                        stored=dict(data.stored),
                    )
                    outgoing.append(preamble)
                    data.warned.discard(self.id)
                if data.late and self.id not in data.warned:
                    data.warned.add(self.id)
                    outgoing.append(msgspec.structs.replace(data.preamble, late=True))
                if type(message) is Assign:
                    outgoing += self._context.files.heirs_in(message, data.user)
                    try:
                        outgoing += data.recipes.messages(message.first, message.tasks)
                    except OSError:  # it would have to wait for the disk, or that has failed
                        self._disk_wait.add(outgoing)
                        self._disk_wait.add_cold(message, data, self.send)
                        outgoing = []
                        continue
            elif type(message) is DropGraph and (data := graphs.get(message.graph)) is not None:
                data.briefed.discard(self.id)
            elif type(message) is Cancel:
                self._context.turns.runs_cancelled(message.graph, self.id)
            outgoing.append(message)
        self._send_in_turn(outgoing)

    def _with_owner(self, news: FileNews) -> FileNews:
        if type(news.about) is Aside and (data := self._context.graphs.get(news.run.graph)):
            about = msgspec.structs.replace(news.about, owner=data.owner.id)
            return msgspec.structs.replace(news, about=about)
        return news

    def _refuse(self, assign: Assign) -> None:
        """For want of its recipes. No run is left for the core to wait for."""
        names = list(range(assign.first, assign.first + len(assign.tasks)))
        self._context.inbox.post(FromWorker(self.id, [Returned(assign.graph, assign.tasks, names)]))
        self._context.inbox.post(SpoolFailed(assign.graph, assign.tasks))

    def _refuse_pull(self, missing: BlobPiece) -> None:
        """It does not say whose it is. The runs fail first, so that their error names the disk."""
        inbox = self._context.inbox
        graphs = [missing.graph]
        if missing.graph >= FIRST_STORED:
            graphs = [data.id for data in self._context.graphs if data.lacks_stored]
        for graph in graphs:
            if tasks := stakes.runs_on(self._context.core, graph, self.id):
                inbox.post(SpoolFailed(graph, tasks))
        inbox.post(partial(self.send, [missing]))

    def client_ended(self, client: int) -> None:
        if client in self._served:
            self._served.remove(client)
            self._send_in_turn([ClientEnded(client)])

    def _send_in_turn(self, outgoing: list[Record]) -> None:
        if self._disk_wait.taken:
            self._disk_wait.add(outgoing)
        elif outgoing:
            self.send(outgoing)

    def dismiss(self, reason: str) -> None:
        self._dismissed = True
        self.end(reason)

    def probe(self) -> None:
        if self.stream.link is None:
            self._stop_looking()
            self._looking = asyncio.create_task(self._look())

    async def _look(self) -> None:
        gone = await self._probe.has_exited()
        self._looking = None
        if gone and self.stream.link is None:
            if self._last_words:
                self._context.inbox.post(FromWorker(self.id, self._last_words))
            self.end("its process has exited")

    def _stop_looking(self) -> None:
        if self._looking is not None:
            self._looking.cancel()
            self._looking = None
