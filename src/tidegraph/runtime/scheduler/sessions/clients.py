"""One client's session: submissions go to the core, and their user data to the spools."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial
from typing import Any, get_args

import msgspec

from tidegraph.net.auth.credentials import Principal
from tidegraph.net.failures import ProtocolError
from tidegraph.net.stream.frames import Payload
from tidegraph.net.stream.reliable import decode
from tidegraph.protocol.jobs import (
    Attach,
    CallFailed,
    ClientMessage,
    Close,
    Ending,
    Find,
    Forget,
    GraphFailed,
    JobMessage,
    Locate,
    LossSeen,
    Marks,
    Pause,
    Retire,
    Retry,
    Start,
    Structure,
    Submit,
    Withdraw,
)
from tidegraph.protocol.names import CHUNK_ITEMS, client_of, graph_id, split_graph_id
from tidegraph.protocol.scheduler_io import (
    CancelRequested,
    ClientLeft,
    ClientRejoined,
    FromClient,
    RecipesSpooled,
)
from tidegraph.protocol.wire import (
    DATASET_BLOB,
    Answer,
    AskRelease,
    AskStored,
    AskTurn,
    AskTurnHeld,
    BlobPiece,
    CacheWrites,
    ClientToScheduler,
    Description,
    DiskAwaited,
    EndTurn,
    Lacking,
    Preamble,
    PullBlob,
    Query,
    RecipeChunk,
    Rejoin,
    RelayPull,
    RelayRefused,
    Replayed,
    StoredPiece,
    Synced,
    Welcome,
)
from tidegraph.protocol.write_log import MOST_WRITES
from tidegraph.runtime.scheduler.inbox import MESSAGE_COST
from tidegraph.runtime.scheduler.sessions import absence, queries, sharing
from tidegraph.runtime.scheduler.sessions.context import Context
from tidegraph.runtime.scheduler.sessions.outbox import WINDOW, Delivery, Party
from tidegraph.runtime.scheduler.state.ledger import GraphEntry, Heard
from tidegraph.runtime.scheduler.storage.disk import MEMORY_BYTES
from tidegraph.runtime.scheduler.storage.graphs import GraphData

logger = logging.getLogger(__name__)

_decoder: "msgspec.msgpack.Decoder[list[Any]]" = msgspec.msgpack.Decoder(list[ClientToScheduler])
_REPLAYED = frozenset(get_args(Replayed))
_BYTES_PER_COST = 256  # so that a full chunk of structure is a batch by itself
_SUBMIT_COST = 20
_MOST_READINGS = 64
_MOST_BACKLOG = 512 << 20


class ClientSession(Party):
    def __init__(
        self,
        context: Context,
        principal: Principal,
        welcome: Welcome,
        process: str,
        remove: Callable[[int], None],
    ) -> None:
        super().__init__(context.outbox, principal, welcome)
        self._context = context
        self._remove = remove
        self.user = welcome.user
        self._process = process
        self._absent = 0.0  # seconds without a link, not counting the scheduler's own stalls
        known = context.core.clients.get(self.id)
        self._last_graph = max(graph_id(self.id, 0), known.last_graph if known else 0)
        self._heard = welcome.heard
        self._confirming = False
        self._readings: set[asyncio.Task[None]] = set()  # of shelves
        self._writes_told = 0  # the count of its cache log
        context.cache_logs.listeners[self.id] = self._tell_writes_if_room

    # From the client.

    def received(self, payloads: list[Payload]) -> None:
        for payload in payloads:
            if not self.over:
                self._read(payload)
        self._confirm_soon()

    def _read(self, payload: Payload) -> None:
        if self.stream.backlog > _MOST_BACKLOG:
            raise ProtocolError("it keeps asking, and does not read the answers")
        for message in decode(_decoder, payload):
            self._context.received[type(message)] += 1
            if type(message) in _REPLAYED:
                self._heard += 1
                self._context.inbox.note(Heard(self.id, self._heard))
            match message:
                case Submit():
                    self._submit(message)
                case Description():
                    self._describe(message)
                case Structure():
                    size = len(message.input_counts) + len(message.inputs)
                    self._tell_core(message, MESSAGE_COST + size // _BYTES_PER_COST)
                case Preamble() if message.retried:
                    self._amend(message)
                case Preamble() | RecipeChunk() | BlobPiece():
                    self._spool(message)
                case StoredPiece():
                    self._store(message)
                case AskStored():
                    self._tell_lacking(message)
                case Close() | Marks() | Retry() if self._is_anothers(message.graph):
                    pass
                case Start() | Close() | Locate() | Retire() | Marks() | Pause():
                    self._tell_core(message)
                case Retry():
                    self._retry_graph(message)
                case Find() | Forget() | Withdraw() | LossSeen():
                    self._tell_core(message, MESSAGE_COST + len(message.tasks))
                case Attach():
                    self._attach(message)
                case Rejoin():
                    self._rejoin(message)
                case CacheWrites():
                    self._add_writes(message)
                case PullBlob():
                    self.pull(message)
                case RelayPull() if message.holder < 0:
                    self._read_shelf(message)
                case RelayPull():
                    self._context.relay.pull(self, message)
                case AskTurn() | EndTurn() | AskTurnHeld():
                    self._context.inbox.post(partial(self._context.turns.ask, self, message))
                case AskRelease():
                    self._context.inbox.post(partial(self._context.turns.release, self, message))
                case Query():
                    queries.ask(self._context, self, message)

    def _tell_core(self, message: ClientMessage, cost: int = MESSAGE_COST) -> None:
        self._context.inbox.post(FromClient(self.id, [message]), cost)

    def _is_anothers(self, graph: int) -> bool:
        return sharing.is_anothers(self._context, self, graph)

    def asker_of(self, pull: PullBlob) -> Principal:
        is_lent = pull.blob == DATASET_BLOB and sharing.may_open(self._context, self, pull.graph)
        data = self._context.graphs.get(pull.graph)
        return data.owner if is_lent and data else self.principal

    def _add_writes(self, writes: CacheWrites) -> None:
        if max(len(writes.written), len(writes.fetched)) > MOST_WRITES:
            raise ProtocolError("too many writes in one message")
        self._tell_writes()
        self._writes_told = self._context.cache_logs.add(self.id, writes).count

    def _tell_writes(self) -> None:
        log = self._context.cache_logs.get(self.id)
        while log is not None and log.count != self._writes_told:
            if (news := log.since(self._writes_told)).written or news.fetched:
                self.send([news])
            self._writes_told = news.count

    def _tell_writes_if_room(self) -> None:
        if self.stream.backlog < WINDOW:
            self._tell_writes()

    def _read_shelf(self, pull: RelayPull) -> None:
        async def answer() -> None:
            self.send([await self._context.shelves.read(pull)])

        if pull.offset < 0 or not 0 < len(pull.assignments) <= CHUNK_ITEMS:
            raise ProtocolError("a malformed request for a relay")
        if self._is_anothers(-pull.holder) or len(self._readings) >= _MOST_READINGS:
            self.send([RelayRefused(pull.ticket)])
        else:
            self._readings.add(task := asyncio.create_task(answer()))
            task.add_done_callback(self._readings.discard)

    def _submit(self, submit: Submit) -> None:
        if not self._last_graph < submit.graph < graph_id(self.id + 1, 0):
            raise ProtocolError("a graph's id is not this client's next")
        self._last_graph = submit.graph
        sharing.vet(self._context, self, submit)
        about = submit.graph, submit.tasks, self.principal, self.user
        data = self._context.graphs.create(*about)
        data.unconfirmed = True
        self._delivery_of(data)
        self._context.inbox.note(GraphEntry(*about, self._context.cluster.epoch))
        self._tell_core(submit, _SUBMIT_COST)

    def _describe(self, description: Description) -> None:
        if split_graph_id(description.graph)[0] != self.id:
            raise ProtocolError("a description of another client's graph")
        data = self._context.graphs.get(description.graph)
        if data is not None and data.description is None:
            data.add(description)
            self._context.stored.name(data)
            self._context.inbox.note(description)
            self._context.inbox.post(lambda: self._context.jobs.begin(data))
            if description.turn:
                self._context.inbox.post(partial(self._context.turns.bind, data))

    def _attach(self, attach: Attach) -> None:
        if self._is_anothers(attach.graph):
            self.send([GraphFailed(attach.graph, Ending.UNKNOWN)])
            return
        data = self._context.graphs.get(attach.graph)
        if data is not None and data.user == self.user:
            self._delivery_of(data).rewind()
        self._tell_core(attach)

    def _retry_graph(self, retry: Retry) -> None:
        context, data = self._context, self._context.graphs.get(retry.graph)
        if data is not None and context.turns.may_retry(self.id, data):
            self._tell_core(retry)
            context.inbox.post(partial(context.turns.bind, data, self.id))
            context.inbox.post(partial(context.jobs.retried, data))
        elif data is not None and data.user == self.user:  # it has lost its turn meanwhile
            context.inbox.post(CancelRequested(data.id))

    def _amend(self, message: Preamble) -> None:
        data = self._context.graphs.get(message.graph)
        if data and data.user == self.user and not (data.broken or self._is_anothers(data.id)):
            data.add(message)
            self._context.inbox.note(message)

    def _spool(self, message: Preamble | RecipeChunk | BlobPiece) -> None:
        if split_graph_id(message.graph)[0] != self.id:
            raise ProtocolError("data for another client's graph")
        data = self._context.graphs.get(message.graph)
        if data is None or data.broken:
            return  # it has ended, and the client has yet to hear
        data.add(message)
        self._context.inbox.note(message)
        if isinstance(message, RecipeChunk):
            self._context.inbox.post(RecipesSpooled(data.id, len(data.recipes), message.harmless))
        elif isinstance(message, BlobPiece) and message.key_names:
            self._context.save_names(data.id, message.blob, message.data)
        self._keep_pace(data)

    def _store(self, piece: StoredPiece) -> None:
        sender = self.id, self._heard, self.principal, self.user
        if data := self._context.stored.receive(piece, *sender):
            self._keep_pace(data)

    def _tell_lacking(self, query: AskStored) -> None:
        data = self._context.graphs.get(query.graph) if client_of(query.graph) == self.id else None
        lacking = self._context.stored.lacking(data, self.id) if data else []
        self.send([Answer(query.request, Lacking(lacking))])

    def _keep_pace(self, data: GraphData) -> None:
        disk, link = self._context.disk, self.stream.link
        if data.size > MEMORY_BYTES and disk.is_behind() and link is not None:
            link.hold()
            disk.when_caught_up(link.release)
        if self._context.state.is_behind() and link is not None:
            link.hold()
            self._context.state.once_synced(link.release)

    def _confirm_soon(self) -> None:
        """Tell the client, when it is so, that it need not keep what it has sent so far."""
        if self._confirming or self._heard == self.synced.heard or not self.welcome.state_dir:
            return
        self._confirming, heard, state = True, self._heard, self._context.state

        def confirm() -> None:
            self._confirming, self.synced = False, Synced(state.mark, heard)
            self.send([self.synced])
            self._confirm_soon()

        self._context.inbox.post(lambda: state.once_synced(confirm))

    def _rejoin(self, rejoin: Rejoin) -> None:
        graphs = [graph for graph in rejoin.graphs if not self._is_anothers(graph)]
        for graph in graphs:
            g, data = self._context.core.graphs.get(graph), self._context.graphs.get(graph)
            if g is not None and data is not None and g.client == self.id:
                self._delivery_of(data)  # so that it hears what the tasks print
        self._context.inbox.post(ClientRejoined(self.id, graphs))

    def tick(self, seconds: float) -> None:
        if self.stream.link is not None:
            if self._context.state.is_slow():
                self.send([DiskAwaited()])
            return
        before, self._absent = self._absent, self._absent + seconds
        about = self._absent, self.welcome, self._process
        if reason := absence.reason_to_end(*about, was_reset=self.was_reset):
            self.end(reason)
        elif before <= self.welcome.lease < self._absent:
            logger.info(
                "client %d of %s is cut off or asleep, and is waited for",
                self.id,
                self.user,
                extra={"client": self.id, "user": self.user},
            )

    def link_changed(self, up: bool) -> None:
        self._absent = 0.0
        self.room_made()

    def ended(self, reason: str) -> None:
        fields = {"client": self.id, "user": self.user, "reason": reason}
        logger.info("client %d of %s is gone: %s", self.id, self.user, reason, extra=fields)
        self.room_made()
        self._remove(self.id)
        self._context.cache_logs.listeners.pop(self.id, None)
        self._context.inbox.post(ClientLeft(self.id))
        self._context.inbox.post(lambda: self._context.client_left(self.id))
        self._context.inbox.post(partial(self._context.turns.client_left, self.id))

    # From the core.

    def forward(self, messages: list[JobMessage]) -> None:
        by_graph: dict[int, list[JobMessage]] = {}
        self._tell_writes()
        if synced := self.news_of(self._context.state.mark):
            self.send(synced)
        for message in messages:
            if isinstance(message, GraphFailed | CallFailed):
                failed = message if isinstance(message, GraphFailed) else message.failure
                if left := self._context.files.left_by(failed, self.user):
                    self.send(left)
            by_graph.setdefault(message.graph, []).append(message)
        for graph, news in by_graph.items():
            data = self._context.graphs.get(graph)
            if data is not None and data.user == self.user and not self._is_anothers(graph):
                self._delivery_of(data).announce(news)
            else:
                self.send(news)

    def _delivery_of(self, data: GraphData) -> Delivery:
        deliveries = self._context.outbox.deliveries
        if data.id not in deliveries or deliveries[data.id].client is not self:
            deliveries[data.id] = Delivery(self, data.uploads)
        return deliveries[data.id]
