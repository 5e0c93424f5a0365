"""Bulk data on its way out: pieces of blobs, and each graph's uploads.

It stays in the spools until the recipient has acknowledged what went before, so a slow reader
costs little memory and holds up nobody. Recipients are served in rotation, for a few
milliseconds of each turn of the event loop.
"""

import asyncio
import bisect
import time
from collections import defaultdict, deque
from collections.abc import Callable, Coroutine, Sequence
from typing import Final

import msgspec

from tidegraph.net.auth.credentials import Principal
from tidegraph.net.failures import ProtocolError
from tidegraph.net.stream.sessions import Session
from tidegraph.protocol.jobs import Ending, GraphFailed, JobMessage
from tidegraph.protocol.names import Record
from tidegraph.protocol.wire import BlobPiece, Mark, PullBlob, Synced, Welcome
from tidegraph.runtime.scheduler.storage.graphs import Graphs
from tidegraph.runtime.scheduler.storage.spools import READ_PAUSE, READ_TRIES, UploadSpool

WINDOW: Final = 1 << 20
"""A session with this many bytes unacknowledged is sent no more bulk data for now."""

_TURN_SECONDS = 0.005
_AT_ONCE_BYTES = 32 << 10  # uploads this small skip the rotation
_UPLOAD_BYTES = 256 << 10
_MOST_PULLS = 1 << 16
_LONG_BYTES = 8 << 20  # left of a blob, which will take several more round trips
_PULL_SECONDS = 2.0  # within which its next piece is asked for, unless the link is the limit


class Party(Session):
    """A worker's or a client's session, with what is waiting to be sent to it."""

    def __init__(self, outbox: "Outbox", principal: Principal, welcome: Welcome) -> None:
        super().__init__(principal, welcome)
        self._outbox = outbox
        self.id = welcome.id
        self.synced = Synced(None, welcome.heard)  # the last that it was sent
        self._pulls: deque[PullBlob] = deque()
        self._read_errors = 0  # in a row
        self._retry: asyncio.TimerHandle | None = None
        self._deliveries: dict[Delivery, None] = {}  # those with something to send, in rotation
        self.failed: list[int] = []  # in order: the graphs whose failures it has yet to be sent
        self.errands: set[asyncio.Task[None]] = set()  # slow answers, which end with the session

    def start(self, errand: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(errand)
        self.errands.add(task)
        task.add_done_callback(self.errands.discard)

    def send(self, messages: Sequence[Record | msgspec.Raw]) -> None:
        if not self.over:
            sent = self._outbox.sent
            for message in messages:
                sent[type(message)] += 1
            self.stream.send(messages)

    def news_of(self, mark: Mark | None) -> list[Synced]:
        """Send this ahead of whatever cannot be undone, to make the other end a witness."""
        if mark is self.synced.mark:
            return []
        self.synced = Synced(mark, self.synced.heard)
        return [self.synced]

    def pull(self, pull: PullBlob) -> None:
        if len(self._pulls) >= _MOST_PULLS:
            raise ProtocolError("too many pulls are outstanding")
        self._pulls.append(pull)
        self.room_made()

    def asker_of(self, pull: PullBlob) -> Principal:
        """Whose rights count for this."""
        return self.principal

    def deliver(self, delivery: "Delivery") -> None:
        self._deliveries[delivery] = None
        self.room_made()

    def room_made(self) -> None:
        if self.over:
            self._pulls.clear()
            self._deliveries.clear()
            for errand in self.errands:
                errand.cancel()
        elif self._pulls or self._deliveries:
            if self.stream.backlog < WINDOW:
                self._outbox.join(self)
            else:
                self.wants_room = True

    def answer(self, piece: BlobPiece) -> None:
        self.send([piece])

    def unreadable(self, pull: PullBlob, error: OSError) -> None:
        """The disk has kept failing. That must not cost a client's graph, which may be done."""
        self.end(f"the scheduler cannot read a job back from its disk: {error}")

    def _answer_pull(self) -> None:
        try:
            piece = self._outbox.graphs.piece(self._pulls[0], self.asker_of(self._pulls[0]))
            self.answer(piece)
            if piece.size > piece.offset + _LONG_BYTES:
                self._outbox.expects_more_until = time.monotonic() + _PULL_SECONDS
        except OSError as error:
            self._read_errors += 1
            if self._read_errors < READ_TRIES:
                self._retry = asyncio.get_running_loop().call_later(READ_PAUSE, self._try_again)
                return
            self.unreadable(self._pulls[0], error)
        self._read_errors = 0
        if self._pulls:  # the session may have ended
            self._pulls.popleft()

    def _try_again(self) -> None:
        self._retry = None
        self.room_made()

    def send_some(self) -> None:
        if self._retry is not None:
            return
        if self._pulls:
            self._answer_pull()
        if self._deliveries:
            delivery = next(iter(self._deliveries))
            del self._deliveries[delivery]
            if not delivery.send_some():
                self._deliveries[delivery] = None
        self.room_made()


class Delivery:
    """One graph's uploads going to one client, ahead of the announcements that refer to them."""

    def __init__(self, client: Party, uploads: UploadSpool) -> None:
        self.client = client
        self._uploads = uploads
        self._sent = 0
        self._held: list[JobMessage] = []

    def rewind(self) -> None:
        self._sent = 0

    def uploads_grew(self) -> None:
        """Send many uploads while the graph still runs. A few can wait for the announcement."""
        if self._uploads.bytes_from(self._sent) >= _UPLOAD_BYTES:
            self.client.deliver(self)

    def announce(self, messages: list[JobMessage]) -> None:
        self._held += messages
        for failure in _failures(messages):
            bisect.insort(self.client.failed, failure.graph)
        is_bulky = self._uploads.bytes_from(self._sent) > _AT_ONCE_BYTES
        # The failure of a source may be among the rest of this step's news.
        if is_bulky or self._lost_sources() or not self.send_some():
            self.client.deliver(self)

    def _lost_sources(self) -> list[GraphFailed]:
        """These wait for earlier graphs' failures, by which the client explains them."""
        return [news for news in _failures(self._held) if news.ending is Ending.SOURCE_LOST]

    def send_some(self) -> bool:
        """Send one frame, and say whether that was everything."""
        messages: list[Record | msgspec.Raw] = []
        if self._sent < len(self._uploads):
            try:
                messages += self._uploads.read(self._sent, _UPLOAD_BYTES)
            except OSError as error:
                self.client.end(f"the scheduler cannot read results back from its disk: {error}")
                return True
            self._sent += len(messages)
        done = self._sent == len(self._uploads)
        done &= all(news.graph == self.client.failed[0] for news in self._lost_sources())
        if done:
            messages += self._held
            for failure in _failures(self._held):
                self.client.failed.remove(failure.graph)
            self._held = []
        if messages:
            self.client.send(messages)
        return done


def _failures(messages: list[JobMessage]) -> list[GraphFailed]:
    return [message for message in messages if type(message) is GraphFailed]


class Outbox:
    """Serves the sessions that have bulk data to send and room for it, in rotation."""

    def __init__(self, graphs: Graphs) -> None:
        self.graphs = graphs
        self.deliveries: dict[int, Delivery] = {}  # by graph, to the client that hears of it now
        self.sent: defaultdict[type, int] = defaultdict(int)
        self._waiting: dict[Party, None] = {}
        self.behind: Callable[[], bool] = lambda: False  # while true, nobody is served
        self.pieces = 0  # large frames that have been sent
        self.expects_more_until = 0.0
        self._due = False
        self._loop = asyncio.get_running_loop()

    def expects_more(self) -> bool:
        return time.monotonic() < self.expects_more_until

    def join(self, party: Party) -> None:
        self._waiting[party] = None
        self._schedule()

    def _schedule(self) -> None:
        if self._waiting and not self._due:
            self._due = True
            self._loop.call_soon(self._serve)

    def _serve(self) -> None:
        if self.behind():
            self._loop.call_later(0.001, self._serve)
            return
        deadline = time.monotonic() + _TURN_SECONDS
        try:
            while self._waiting and time.monotonic() < deadline:
                party = next(iter(self._waiting))
                del self._waiting[party]
                before = party.stream.backlog
                party.send_some()
                self.pieces += party.stream.backlog > before + _AT_ONCE_BYTES
        finally:
            self._due = False
            self._schedule()
