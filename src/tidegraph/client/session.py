"""One visit to a cluster. Graphs live and die with it.

If the scheduler keeps its state, the session outlives it. So what is sent is kept until it is known
to be durable, and the rest is sent again to the successor, along with every unanswered question.

Everything here runs on the connection's event loop.
"""

import asyncio
import contextlib
import itertools
import math
import weakref
from collections import deque
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, Final, Protocol

from tidegraph.client.gather import Gatherer
from tidegraph.errors import ClusterError, SchedulerUnavailable
from tidegraph.graph.recipes import cached_copies
from tidegraph.net.stream.dialer import Dialer
from tidegraph.protocol import wire
from tidegraph.protocol.begun import FilesLeft
from tidegraph.protocol.jobs import CallFailed, Close, GraphFailed, LossSeen
from tidegraph.protocol.names import MOST_CALLS
from tidegraph.protocol.wire import Answer, BlobPiece, PullBlob, Query, SchedulerToClient


class Listener(Protocol):
    """What a session tells each of its graphs."""

    def received(self, message: Any) -> None: ...
    def rejoined(self) -> None: ...
    def session_ended(self, reason: str) -> None: ...
    def abandon(self) -> None: ...


_MOST_UNCONFIRMED: Final = 1000
_MOST_FILES_LEFT: Final = 1000
_SETTLING_SECONDS: Final = 0.005


class Session:
    def __init__(self, dialer: Dialer[SchedulerToClient], welcome: wire.Welcome) -> None:
        assert dialer.cluster is not None
        self.dialer = dialer
        self.origin = welcome.origin
        self.client = welcome.id
        self.user = welcome.user
        self.lease = welcome.lease
        self.compares_mounts = welcome.compares_mounts
        self.has_shared = bool(welcome.shared) or self.compares_mounts
        self.has_disk = bool(welcome.state_dir or welcome.checkpoint_dir)
        self.address = dialer.cluster.address
        self.gatherer = Gatherer(dialer.cluster, welcome.origin, self.send)
        self.graphs: dict[int, Listener] = {}
        # Closed ones whose tasks may yet run again, and raise, for those that read them.
        self.spent: weakref.WeakValueDictionary[int, Listener] = weakref.WeakValueDictionary()
        # The ``Work`` of those that were given up unfinished, until their runs are seen to end.
        self.unconfirmed: dict[int, Any] = {}
        self.silent_since = math.inf  # when a wait for those asked, if nothing is answered since
        self.excuses = 0  # how often the scheduler has said that it waits for its disk
        self.persisting: dict[int, Any] = {}  # unfinished graphs: see ``forerunners``
        self._files_left: deque[FilesLeft] = deque(maxlen=_MOST_FILES_LEFT)
        self.jobs = itertools.count(1)
        self.storing = asyncio.Lock()  # so that graphs do not send one blob side by side
        self.is_closing = False  # so its graphs are to stay paused
        self.worker_versions: deque[dict[str, str]] = deque()  # not yet compared with ours
        self.ended: ClusterError | None = None
        self._requests = itertools.count(1)
        self._asked: dict[int, Callable[[Answer], object]] = {}
        self._pulls: deque[tuple[PullBlob, asyncio.Future[BlobPiece]]] = deque()
        self._durable = bool(welcome.state_dir)
        self._unanswered: dict[int, Query] = {}
        self._unsynced: deque[wire.Replayed] = deque()
        self._synced = 0  # how many came before those
        self._writes_told = 0  # the count of this process's own
        self._tasks: set[asyncio.Task[Any]] = set()

    def send(self, *messages: Any) -> None:
        self._tell_writes()
        # The dialer outlives this session, and its next one must hear nothing of these graphs.
        if self.ended is None:
            self.dialer.send(messages)
            for message in messages if self._durable else ():
                if isinstance(message, Query):
                    self._unanswered[message.request] = message
                elif isinstance(message, wire.Replayed):
                    self._unsynced.append(message)

    def note_unconfirmed(self, graph: int, work: Any) -> None:
        """See ``finishing``."""
        self.unconfirmed[graph] = work
        if len(self.unconfirmed) > _MOST_UNCONFIRMED:
            del self.unconfirmed[next(iter(self.unconfirmed))]

    def note_heard(self, read: Iterable[tuple[int, list[int]]]) -> None:
        """The user has been given the error of a read of these graphs' outputs."""
        for graph, tasks in read:
            for start in range(0, len(tasks), MOST_CALLS):
                self.send(LossSeen(graph, tasks[start : start + MOST_CALLS]))

    def _tell_writes(self) -> None:
        while cached_copies.own.count != self._writes_told and self.ended is None:
            writes = cached_copies.own_since(self._writes_told)
            self._writes_told = writes.count
            self.dialer.send([writes])

    def rejoin(self, welcome: wire.Welcome) -> None:
        assert self.dialer.cluster is not None
        if not 0 <= welcome.heard - self._synced <= len(self._unsynced):
            self.dialer.restart("the restarted scheduler has lost what it had saved")
            return
        self.address = self.dialer.cluster.address
        self._forget_up_to(welcome.heard)
        self._writes_told = 0
        self._tell_writes()
        for replayed in self._unsynced:
            self.dialer.send([replayed])
        for remote in list(self.graphs.values()):
            remote.rejoined()  # before the ``Rejoin``, which lets its tasks go on
        rejoin = wire.Rejoin(list(self.graphs))
        pulls = [pull for pull, _ in self._pulls]
        for message in (rejoin, *self._unanswered.values(), *pulls):
            self.dialer.send([message])

    def _forget_up_to(self, count: int) -> None:
        while self._synced < count:
            self._unsynced.popleft()
            self._synced += 1

    async def settle(self, timeout: float) -> None:
        """Wait until a restart would know what is closed, or it would keep that for an hour."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                while self.dialer.connected and any(type(x) is Close for x in self._unsynced):
                    await asyncio.sleep(_SETTLING_SECONDS)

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
            pull = PullBlob(graph, blob, len(data))
            self._pulls.append((pull, owed := asyncio.get_running_loop().create_future()))
            self.send(pull)
            piece = await owed
            if piece.size == wire.MISSING:
                return None
            data += piece.data
            if len(data) >= piece.size:
                return bytes(data)

    def received(self, message: SchedulerToClient) -> None:
        if isinstance(message, Answer):
            self.silent_since = math.inf
            self._unanswered.pop(message.request, None)
            self._asked.pop(message.request)(message)
        elif isinstance(message, wire.Synced):
            self.dialer.mark = message.mark
            self._forget_up_to(message.heard)
        elif isinstance(message, wire.DiskAwaited):
            self.excuses += 1
        elif isinstance(message, wire.RelayPiece | wire.RelayRefused):
            self.gatherer.relay.answered(message)
        elif isinstance(message, wire.WorkerVersions):
            self.worker_versions.append(message.versions)
        elif isinstance(message, FilesLeft):
            self._files_left.append(message)
        elif isinstance(message, wire.CacheWrites):
            cached_copies.hear(message, trusting=True)
        elif isinstance(message, BlobPiece):
            if not (owed := self._pulls.popleft()[1]).done():
                owed.set_result(message)
        elif (remote := self.graphs.get(message.graph)) is not None or (
            isinstance(message, wire.Uploaded | CallFailed)
            and (remote := self.spent.get(message.graph))
        ):
            remote.received(message)

    def files_left(self, failed: GraphFailed) -> list[bytes]:
        latest = reversed(list(self._files_left))
        return next(
            (x.paths for x in latest if (x.graph, x.task) == (failed.graph, failed.task)), []
        )

    def end(self, reason: str) -> None:
        self.ended = SchedulerUnavailable(f"nothing was submitted: {reason}")
        for remote in list(self.graphs.values()):
            remote.session_ended(reason)
        for task in self._tasks:
            task.cancel()
        self._unsynced.clear()
        self.gatherer.close()
