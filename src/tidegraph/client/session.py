"""One unbroken stream to one scheduler. Graphs live and die with it.

Everything here runs on the connection's event loop.
"""

from __future__ import annotations

import asyncio
import itertools
from collections import deque
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING, Any

from tidegraph.client.gather import Gatherer
from tidegraph.errors import ClusterError, GraphLost, SchedulerUnavailable
from tidegraph.net.dialer import Dialer
from tidegraph.protocol import wire
from tidegraph.protocol.wire import Answer, BlobPiece, PullBlob, Query, SchedulerToClient

if TYPE_CHECKING:
    from tidegraph.client.flight import Flight

_STILL_THERE = ". It is detached, so if only the link failed, Client.job can still collect it"


class Session:
    def __init__(self, dialer: Dialer[SchedulerToClient], welcome: wire.Welcome) -> None:
        assert dialer.cluster is not None
        self.dialer = dialer
        self.epoch = welcome.epoch
        self.client = welcome.id
        self.user = welcome.user
        self.address = dialer.cluster.address
        self.gatherer = Gatherer(dialer.cluster, welcome.epoch, self.send)
        self.flights: dict[int, Flight] = {}
        self.jobs = itertools.count(1)
        self.worker_versions: deque[dict[str, str]] = deque()  # not yet compared with ours
        self.ended: ClusterError | None = None
        self._requests = itertools.count(1)
        self._asked: dict[int, Callable[[Answer], object]] = {}
        self._pulls: deque[asyncio.Future[BlobPiece]] = deque()
        self._tasks: set[asyncio.Task[Any]] = set()

    def send(self, *messages: Any) -> None:
        # The dialer outlives this session, and its next one must hear nothing of these graphs.
        if self.ended is None:
            self.dialer.send(messages)

    def spawn(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        """Run something that is cancelled when the session ends."""
        task = asyncio.ensure_future(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        if self.ended is not None:
            task.cancel()
        return task

    def expect(self, on_answer: Callable[[Answer], object]) -> int:
        """A request number for a query that the caller is about to send."""
        request = next(self._requests)
        self._asked[request] = on_answer
        return request

    async def ask(self, kind: type[Query], *arguments: Any) -> Answer:
        answer: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()
        request = self.expect(lambda reply: None if answer.done() else answer.set_result(reply))
        self.send(kind(request, *arguments))
        return await answer

    async def pull(self, graph: int, blob: int) -> bytes | None:
        """One of a graph's blobs, or None if the scheduler does not have it."""
        data = bytearray()
        while True:
            self._pulls.append(owed := asyncio.get_running_loop().create_future())
            self.send(PullBlob(graph, blob, len(data)))
            piece = await owed
            if piece.size == wire.MISSING:
                return None
            data += piece.data
            if len(data) >= piece.size:
                return bytes(data)

    def received(self, message: SchedulerToClient) -> None:
        if isinstance(message, Answer):
            self._asked.pop(message.request)(message)
        elif isinstance(message, wire.RelayPiece | wire.RelayRefused):
            self.gatherer.relay.answered(message)
        elif isinstance(message, wire.WorkerVersions):
            self.worker_versions.append(message.versions)
        elif isinstance(message, BlobPiece):
            if not (owed := self._pulls.popleft()).done():
                owed.set_result(message)
        elif (flight := self.flights.get(message.graph)) is not None:
            flight.received(message)

    def end(self, reason: str) -> None:
        self.ended = SchedulerUnavailable(f"nothing was submitted: {reason}")
        for flight in list(self.flights.values()):
            if flight.accepted.is_set():
                hope = _STILL_THERE if flight.detached else ""
                flight.fail(GraphLost(f"job {flight.id} was lost: {reason}{hope}"))
            else:
                flight.fail(self.ended)
        for task in self._tasks:
            task.cancel()
        self.gatherer.close()
