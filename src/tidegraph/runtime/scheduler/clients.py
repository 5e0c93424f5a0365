"""One client's session: submissions go to the core, and their user data to the spools."""

import logging
from typing import TYPE_CHECKING, Any

import msgspec

from tidegraph.net.credentials import Principal
from tidegraph.net.failures import ProtocolError
from tidegraph.net.frames import Payload
from tidegraph.net.stream import decode
from tidegraph.protocol.jobs import (
    Attach,
    ClientMessage,
    Close,
    JobMessage,
    Locate,
    Structure,
    Submit,
)
from tidegraph.protocol.names import graph_id, split_graph_id
from tidegraph.protocol.scheduler_io import ClientLeft, FromClient, RecipesSpooled
from tidegraph.protocol.wire import (
    ITEM_BYTES,
    BlobPiece,
    ClientToScheduler,
    Preamble,
    PullBlob,
    Query,
    RecipeChunk,
    RelayPull,
    Welcome,
)
from tidegraph.runtime.scheduler import queries
from tidegraph.runtime.scheduler.disk import MEMORY_BYTES
from tidegraph.runtime.scheduler.graphs import GraphData
from tidegraph.runtime.scheduler.inbox import MESSAGE_COST
from tidegraph.runtime.scheduler.outbox import Delivery, Party

if TYPE_CHECKING:
    from tidegraph.runtime.scheduler.driver import Driver

logger = logging.getLogger(__name__)

_decoder: "msgspec.msgpack.Decoder[list[Any]]" = msgspec.msgpack.Decoder(list[ClientToScheduler])
_BYTES_PER_COST = 256  # so that a full chunk of structure is a batch by itself
_SUBMIT_COST = 20
_MOST_BACKLOG = 512 << 20


class ClientSession(Party):
    def __init__(self, driver: "Driver", principal: Principal, welcome: Welcome) -> None:
        super().__init__(driver, principal, welcome)
        self.user = welcome.user
        self.absent = 0.0  # seconds without a link, not counting the scheduler's own stalls
        self._last_graph = graph_id(self.id, 0)

    # From the client.

    def received(self, payloads: list[Payload]) -> None:
        for payload in payloads:
            if not self.over:
                self._read(payload)

    def _read(self, payload: Payload) -> None:
        if self.stream.backlog > _MOST_BACKLOG:
            raise ProtocolError("it keeps asking, and does not read the answers")
        for message in decode(_decoder, payload):
            self.driver.received[type(message)] += 1
            match message:
                case Submit():
                    self._submit(message)
                case Structure():
                    size = len(message.input_counts) + len(message.inputs)
                    self._tell_core(message, MESSAGE_COST + size // _BYTES_PER_COST)
                case Preamble() | RecipeChunk() | BlobPiece():
                    self._spool(message)
                case Close() | Locate():
                    self._tell_core(message)
                case Attach():
                    self._attach(message)
                case PullBlob():
                    self.pull(message)
                case RelayPull():
                    self.driver.relay.pull(self, message)
                case Query():
                    queries.ask(self, message)

    def _tell_core(self, message: ClientMessage, cost: int = MESSAGE_COST) -> None:
        self.driver.inbox.post(FromClient(self.id, [message]), cost)

    def _submit(self, submit: Submit) -> None:
        if not self._last_graph < submit.graph < graph_id(self.id + 1, 0):
            raise ProtocolError("a graph's id is not this client's next")
        self._last_graph = submit.graph
        data = self.driver.graphs.create(submit, self.principal, self.user)
        data.delivery = Delivery(self, data.uploads)
        self._tell_core(submit, _SUBMIT_COST)

    def _attach(self, attach: Attach) -> None:
        data = self.driver.graphs.get(attach.graph)
        if data is not None and data.user == self.user:
            self._delivery_of(data).rewind()
        self._tell_core(attach)

    def _spool(self, message: Preamble | RecipeChunk | BlobPiece) -> None:
        if split_graph_id(message.graph)[0] != self.id:
            raise ProtocolError("data for another client's graph")
        data = self.driver.graphs.get(message.graph)
        if data is None or data.broken:
            return  # it has ended, and the client has yet to hear
        if isinstance(message, RecipeChunk):
            data.recipes.add(message)
            self.driver.inbox.post(RecipesSpooled(data.id, len(data.recipes)))
        elif isinstance(message, BlobPiece):
            self._add_blob_piece(data, message)
        elif len(data.recipes) or len(message.data) > ITEM_BYTES:
            raise ProtocolError("a preamble is too late or too large")
        else:
            data.preamble = Preamble(data.id, message.data, self.principal.id)
        disk, link = self.driver.disk, self.stream.link
        if data.size > MEMORY_BYTES and disk.is_behind() and link is not None:
            link.hold()
            disk.when_caught_up(link.release)

    def _add_blob_piece(self, data: GraphData, piece: BlobPiece) -> None:
        complete = data.blobs.add(piece)
        if piece.key_names:
            self.driver.logged.save_names(data.id, piece.blob, piece.data)
            if complete:
                data.key_blobs.append(piece.blob)

    def link_changed(self, up: bool) -> None:
        self.absent = 0.0
        self.room_made()

    def ended(self, reason: str) -> None:
        fields = {"client": self.id, "user": self.user, "reason": reason}
        logger.info("client %d of %s is gone: %s", self.id, self.user, reason, extra=fields)
        self.room_made()
        self.driver.members.remove_client(self)
        self.driver.inbox.post(ClientLeft(self.id))
        self.driver.inbox.post(lambda: self.driver.forget_refused_graphs(self.id))

    # From the core.

    def forward(self, messages: list[JobMessage]) -> None:
        by_graph: dict[int, list[JobMessage]] = {}
        for message in messages:
            by_graph.setdefault(message.graph, []).append(message)
        for graph, news in by_graph.items():
            data = self.driver.graphs.get(graph)
            if data is not None and data.user == self.user:
                self._delivery_of(data).announce(news)
            else:
                self.send(news)

    def _delivery_of(self, data: GraphData) -> Delivery:
        if data.delivery is None or data.delivery.client is not self:
            data.delivery = Delivery(self, data.uploads)
        return data.delivery
