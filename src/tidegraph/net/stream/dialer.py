"""The end of a stream that dials the scheduler, for workers and clients alike.

A dialer keeps a session going for as long as the scheduler will have it, and then starts
another. It reads the cluster file before every attempt, in case the scheduler has moved.

A session can outlive a scheduler that keeps its state. It then carries on over a new stream, and
what was in flight on the old one is lost. A scheduler of an earlier epoch is never spoken to again.

Silence is ambiguous: the link may be dead, or the scheduler frozen. So a silent link is kept
while a new one is dialed, and whichever answers first wins. A dead link is replaced well within
the lease, and a frozen scheduler wakes to find every connection as it was.

After a cut, each direction of a connection recovers in its own time. So a link answers only if
there are signs that the scheduler hears us too.
"""

import asyncio
import contextlib
import logging
import os
import random
import secrets
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Any, Final, Generic, Protocol, TypeVar

import msgspec

from tidegraph.net.auth import handshake
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.connections import dial
from tidegraph.net.failures import (
    ClusterFileError,
    HandshakeError,
    HandshakeTimeout,
    ProtocolError,
    Rejected,
)
from tidegraph.net.sockets import is_retransmitting, keep_from_forks, reset_on_close
from tidegraph.net.stream.frames import Link, Payload
from tidegraph.net.stream.reliable import (
    Beat,
    End,
    Open,
    Stream,
    decode,
    decode_signal,
    send_signal,
)
from tidegraph.protocol.names import Record
from tidegraph.protocol.wire import (
    ClientHello,
    Hello,
    Mark,
    SchedulerToClient,
    SchedulerToWorker,
    Welcome,
)

logger = logging.getLogger(__name__)

WINDOW: Final = 4 << 20
"""The unacknowledged bytes past which a bulk sender should wait for ``writable``."""

OUTAGE_TIMEOUT: Final = 600.0

_TICKS_PER_LEASE = 15
_QUIET_TICKS = 4
_HASTY_ATTEMPTS = 7  # attempts with short timeouts, so that several fit within a lease
_BRIEF_ATTEMPTS = (
    3  # the first of those get one tick, unless a crowd may be dialing a new scheduler
)
_CONNECT_TIMEOUT = 2.5
_FIRST_PAUSE, _LONGEST_PAUSE = 0.02, 0.5
_REFUSED_SECONDS = 3.0

_M = TypeVar("_M")

_forsaken: Final[dict[bytes, tuple[str, bytes]]] = {}
"""Sessions that this process's clients left unheard, by token, with their cluster files and keys.

The scheduler would wait for them, so the next link that is made with those credentials tells it.
"""


class Handler(Protocol[_M]):
    """A dialer's owner. Everything is called on the dialer's event loop."""

    def hello(self) -> Hello:
        """Describe this process. Called afresh for each attempt."""

    def joined(self, welcome: Welcome) -> None:
        """A session has begun, with its link up."""

    def rejoined(self, welcome: Welcome) -> None:
        """A later scheduler has resumed the session. Messages may have been lost, either way."""

    def received(self, messages: list[_M]) -> None:
        """The next messages of the session."""

    def link_changed(self, up: bool) -> None:
        """The link broke, or was resumed with nothing lost."""

    def ended(self, reason: str) -> None:
        """The session is over and its unsent messages are gone. A new one is being dialed."""

    def dial_failed(self, error: OSError) -> None:
        """An attempt failed, and another follows. After ``Rejected`` it will fail as well."""


class Dialer(Generic[_M]):
    """Make one with ``worker_dialer`` or ``client_dialer``, and use it only on its loop."""

    def __init__(
        self,
        cluster_file: str | os.PathLike[str],
        handler: Handler[_M],
        incoming: Any,
        *,
        outage_timeout: float | None,
        outlasts_cuts: bool = False,
    ) -> None:
        self.cluster: ClusterFile | None = None  # as read for the latest successful attempt
        self.welcome: Welcome | None = None  # None between sessions
        self.mark: Mark | None = None  # for the handler to set; it outlasts a session
        self._path = os.path.abspath(cluster_file)
        self._handler = handler
        self._decoder: msgspec.msgpack.Decoder[list[_M]] = msgspec.msgpack.Decoder(list[incoming])
        self._outage_timeout, self._outlasts_cuts = outage_timeout, outlasts_cuts
        self._newest: tuple[bytes, int] = b"", 0  # our key, and the latest epoch that took it
        self._found = 0  # the latest epoch for which an attempt was given up
        self._token = secrets.token_bytes(16)
        self._stream = self._new_stream()
        self._has_reply = False  # in this tick, to something that we sent
        self._link_lost = asyncio.Event()
        self._progress = asyncio.Event()  # the backlog has shrunk, or the session has ended
        self._closing = False
        self._loop = asyncio.get_running_loop()
        self._task = self._loop.create_task(self._run())

    def _new_stream(self) -> Stream:
        is_worker = self._outage_timeout is None
        return Stream(sends_long=is_worker)

    @property
    def connected(self) -> bool:
        return self._stream.link is not None

    @property
    def backlog(self) -> int:
        """Bytes sent that the scheduler has not acknowledged."""
        return self._stream.backlog

    @property
    def moved(self) -> int:
        """Bytes that the stream has carried, either way."""
        return self._stream.moved

    def send(self, messages: Sequence[Record]) -> None:
        """Send one frame, now or when the link is back. Between sessions it is dropped."""
        if self.welcome is not None:
            self._stream.send(messages)

    async def writable(self, window: int = 0) -> None:
        """Wait until the backlog is below this or ``WINDOW``, as it is when the session ends."""
        await self._until(lambda: self._stream.backlog < (window or WINDOW))

    async def flush(self) -> None:
        """Wait until the scheduler has everything sent so far, or the session ends."""
        self._stream.beat()
        await self._until(lambda: not self._stream.backlog)

    def restart(self, reason: str) -> None:
        """End the session from this side, and join as new."""
        self._hang_up(reason)
        self._end(reason)

    def retire(self) -> None:
        """Begin no further session. The present one, if any, carries on."""
        self._closing = True

    async def close(self, timeout: float = 2.0) -> None:
        """Flush for up to ``timeout`` seconds, say goodbye, and stop. ``ended`` is not called."""
        self.retire()
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.flush(), timeout)
        self._task.cancel()
        self._hang_up("closed")
        self._end("closed")
        await asyncio.wait([self._task])

    async def _until(self, done: Callable[[], bool]) -> None:
        while not done():
            self._progress.clear()
            await self._progress.wait()

    # Getting a link.

    async def _run(self) -> None:
        while not (self._closing and self.welcome is None):
            doubted = self._stream.link
            await self._connect()
            began = self._loop.time()
            await self._watch(is_doubted=self._stream.link is doubted)
            if self._loop.time() - began < _LONGEST_PAUSE:
                await asyncio.sleep(_FIRST_PAUSE)  # do not spin on a link that always breaks

    async def _watch(self, is_doubted: bool) -> None:
        """Return when the link is lost or silent. Ticks are counted, so our own stall is one."""
        quiet = 0
        if is_doubted:  # its answer may have been sent before a cut
            quiet = _QUIET_TICKS - 1
            self._stream.beat()
        while (link := self._stream.link) is not None and quiet < _QUIET_TICKS:
            assert self.welcome is not None
            link.heard = self._has_reply = False
            stream = self._stream
            received, acked, waiting = stream.received, stream.acked, stream.backlog
            self._link_lost.clear()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self.welcome.lease / _TICKS_PER_LEASE):
                    await self._link_lost.wait()
            quiet = 0 if self._link_answers() else quiet + 1
            # Hearing something proves little: a scheduler that waits for the rest of a frame keeps
            # speaking, even if that rest is lost. Only the stream's own progress does.
            if quiet or stream.received == received or (waiting and stream.acked == acked):
                self._stream.beat()

    async def _connect(self) -> None:
        """Return when there is a link that has been heard from, new or old."""
        attempts, pause = 0, _FIRST_PAUSE
        lost = began = contact = self._loop.time()
        while not self._link_answers() and not (self._closing and self.welcome is None):
            timeout = handshake.TIMEOUT
            if self.welcome is not None and attempts < _HASTY_ATTEMPTS:
                ticks = 1 if attempts < _BRIEF_ATTEMPTS else 3
                timeout = min(timeout, max(1.0, ticks * self.welcome.lease / _TICKS_PER_LEASE))
            try:
                cluster = ClusterFile.read(self._path)
                async with self._until_moved_from(cluster, timeout):
                    await self._attempt(cluster, timeout)
            except OSError as error:
                if self._link_answers():
                    return
                if self._scheduler_may_be_frozen(error):
                    contact = self._loop.time()
                if self._may_be_awaited(error, lost):
                    began = self._loop.time()
                self._consider_giving_up(error, began, contact)
                self._handler.dial_failed(error)
                await asyncio.sleep(pause * random.uniform(0.5, 1.0))
                attempts += isinstance(error, HandshakeTimeout)
                if not isinstance(error, HandshakeError):
                    attempts = max(attempts, _BRIEF_ATTEMPTS)
                pause = min(2 * pause, _LONGEST_PAUSE)

    def _link_answers(self) -> bool:
        """A reply may be queued behind a long frame, which a new link would begin again."""
        if (link := self._stream.link) is None or not link.heard:
            return False
        return (self._has_reply or link.mid_frame) and not _is_resending(link)

    def _scheduler_may_be_frozen(self, error: OSError) -> bool:
        """Whether its machine still holds a connection for us, though its process is silent."""
        if isinstance(error, HandshakeTimeout):
            return True
        link = self._stream.link
        if link is None or not isinstance(error, TimeoutError):
            return False
        return not _is_resending(link)  # its queue of connections may be full

    def _may_be_awaited(self, error: OSError, since: float) -> bool:
        """Whether we may be the one who is cut off, from a scheduler that keeps our session."""
        is_answer = isinstance(error, ConnectionError | ClusterFileError)
        if self.welcome is None or (is_answer and not isinstance(error, TimeoutError)):
            return False
        return self._outlasts_cuts and self._loop.time() < since + self.welcome.client_wait

    def _consider_giving_up(self, error: OSError, began: float, contact: float) -> None:
        if self.welcome is None or self._outage_timeout is None:
            return
        patience, absent = self.welcome.lease, self._loop.time() - contact
        if self.welcome.state_dir and not isinstance(error, Rejected):
            patience, absent = self._outage_timeout, self._loop.time() - began
        elif isinstance(error, ConnectionRefusedError | Rejected):
            patience = min(patience, _REFUSED_SECONDS)
        if absent >= patience:
            self._forsake()
            self._end(f"the scheduler is gone: {error}")

    def _forsake(self) -> None:
        if self.welcome and self.cluster and self._outage_timeout is not None:
            _forsaken[self._token] = self._path, self.cluster.credential.key

    @contextlib.asynccontextmanager
    async def _until_moved_from(self, cluster: ClusterFile, timeout: float) -> AsyncIterator[None]:
        """A frozen scheduler lets an attempt hang, while its successor's lease is running out."""

        async def watch(limit: asyncio.Timeout) -> None:
            while self.welcome is not None:
                await asyncio.sleep(self.welcome.lease / _TICKS_PER_LEASE)
                with contextlib.suppress(OSError):
                    if ClusterFile.read(self._path).address != cluster.address:
                        limit.reschedule(self._loop.time())
                        return

        async def look_for_successor(limit: asyncio.Timeout) -> None:
            """The address may be a name that moves. With a long lease, the next attempt will do."""
            while (
                (welcome := self.welcome) and welcome.state_dir and timeout > welcome.lease * 2 / 3
            ):
                await asyncio.sleep(welcome.lease / 5)
                epoch = await _epoch_at(cluster, max(1.0, welcome.lease / 5))
                if epoch > max(welcome.epoch, self._found):
                    self._found = epoch  # once, since this attempt may be a slow one to that epoch
                    limit.reschedule(self._loop.time())
                    return

        async with asyncio.timeout(None) as limit:
            watchers = [self._loop.create_task(work(limit)) for work in (watch, look_for_successor)]
            try:
                yield
            finally:
                for watcher in watchers:
                    watcher.cancel()

    async def _attempt(self, cluster: ClusterFile, timeout: float) -> None:
        def make_link(identity: handshake.Identity) -> Link:
            key, epoch = self._newest
            if key == cluster.credential.key and identity.epoch < epoch:
                raise HandshakeError(f"the scheduler at {cluster.address} has been superseded")
            return Link(self._on_frames, self._on_lost)

        link = await dial(
            cluster.address,
            cluster.scheduler_ticket(),
            make_link,
            timeout=timeout,
            connect_timeout=_CONNECT_TIMEOUT,
        )
        try:
            if not self._link_answers():
                if self._stream.link is not None:
                    self._stream.link.close()
                    self._on_lost(self._stream.link)
                await self._open(link, cluster, timeout)
        finally:
            if link.open and link is not self._stream.link:
                link.close()

    async def _open(self, link: Link, cluster: ClusterFile, timeout: float) -> None:
        """Ask to begin or resume the session. Frames may follow the reply in the same read."""
        outcome: asyncio.Future[OSError | None] = self._loop.create_future()
        token, own = self._token, (self._path, cluster.credential.key)
        forsaken = [former for former, whose in _forsaken.copy().items() if whose == own]

        def settle(error: OSError | None) -> None:
            if not outcome.done():
                outcome.set_result(error)

        def on_reply(number: int, ack: int, payloads: list[Payload]) -> None:
            reply = decode_signal(payloads[0])
            if outcome.done() or token != self._token:
                # We closed, timed out or restarted, and the task has yet to wake and hang up.
                link.close()
                settle(None)
            elif isinstance(reply, Welcome):
                if self.welcome is not None and reply.epoch != self.welcome.epoch:
                    self._stream = self._new_stream()
                self._newest = cluster.credential.key, reply.epoch
                self._stream.resume(link, ack)
                link.on_frames, link.on_lost = self._on_frames, self._on_lost
                self.cluster, self._has_reply = cluster, True
                for former in forsaken:
                    _forsaken.pop(former, None)
                settle(None)
                self._welcomed(reply)
            elif isinstance(reply, End):
                link.close()
                settle(Rejected(reply.reason) if reply.final else None)
                self._end(reply.reason)
            else:
                raise ProtocolError("no welcome")

        link.on_frames = on_reply
        link.on_lost = lambda _: settle(HandshakeError("the connection closed before a welcome"))
        epoch = self.welcome.epoch if self.welcome else 0
        request = Open(token, epoch, self._handler.hello(), self.mark, forsaken)
        if isinstance(request.hello, ClientHello):
            reset_on_close(link.transport, True)  # by which the scheduler tells a death from a cut
            keep_from_forks(link.transport)
        send_signal(link, request, self._stream.received)
        timer = self._loop.call_later(timeout, settle, HandshakeTimeout("no welcome"))
        try:
            if (error := await outcome) is not None:
                raise error
        finally:
            timer.cancel()

    # Having one.

    def _welcomed(self, welcome: Welcome) -> None:
        if self.welcome is None:
            self.welcome = welcome
            self._handler.joined(welcome)
        elif welcome.epoch != self.welcome.epoch:
            self.welcome = welcome
            self._progress.set()
            self._handler.rejoined(welcome)
        else:
            self._stream.beat()  # for whoever is waiting for a flush
            self._progress.set()
            self._handler.link_changed(True)

    def _on_frames(self, number: int, ack: int, payloads: list[Payload]) -> None:
        stream = self._stream
        self._has_reply |= not number or ack > stream.acked
        fresh = stream.arrived(number, ack, payloads)
        self._progress.set()
        if not number and payloads[0]:
            match decode_signal(payloads[0]):
                case Beat() as beat:
                    stream.check(beat)
                case End(reason):
                    self._end(reason)
        for payload in fresh:
            if stream is not self._stream:
                return  # an earlier one ended the session
            try:
                self._handler.received(decode(self._decoder, payload))
            except Exception as error:
                # Part of the frame is lost, so the stream can no longer keep its promise.
                logger.exception("a frame from the scheduler could not be handled")
                self.restart(f"a message from the scheduler could not be handled: {error!r}")

    def _on_lost(self, link: Link) -> None:
        if link is self._stream.link:
            self._stream.link = None
            self._link_lost.set()
            self._handler.link_changed(False)

    def _hang_up(self, reason: str) -> None:
        if self._stream.link is None or self._stream.backlog:
            self._forsake()
        if (link := self._stream.link) is not None:
            reset_on_close(link.transport, False)
            self._stream.signal(End(reason))
            self._stream.link = None
            link.close(linger=1.0)

    def _end(self, reason: str) -> None:
        if self._stream.link is not None:
            self._stream.link.close()
        had_session = self.welcome is not None
        self.welcome, self._stream, self._token = None, self._new_stream(), secrets.token_bytes(16)
        self._link_lost.set()
        self._progress.set()
        if had_session and not self._closing:
            self._handler.ended(reason)


def _is_resending(link: Link) -> bool:
    sock = link.transport.get_extra_info("socket")
    return sock is None or is_retransmitting(sock)


async def _epoch_at(cluster: ClusterFile, timeout: float) -> int:
    """Of the scheduler that answers at this address just now, or 0."""
    epoch = 0

    def hang_up(identity: handshake.Identity) -> Link:
        nonlocal epoch
        epoch = identity.epoch
        raise HandshakeError("that is all that was wanted")

    with contextlib.suppress(OSError):
        ticket = cluster.scheduler_ticket()
        await dial(cluster.address, ticket, hang_up, timeout=timeout, connect_timeout=timeout)
    return epoch


def worker_dialer(
    cluster_file: str | os.PathLike[str], handler: Handler[SchedulerToWorker]
) -> Dialer[SchedulerToWorker]:
    """Start dialing as a worker, which waits for ever: only a scheduler ends an incarnation."""
    return Dialer(cluster_file, handler, SchedulerToWorker, outage_timeout=None)


def client_dialer(
    cluster_file: str | os.PathLike[str],
    handler: Handler[SchedulerToClient],
    outage_timeout: float | None = None,
) -> Dialer[SchedulerToClient]:
    """Start dialing as a client, which gives up a session once the scheduler is clearly gone.

    That is after 3 s of refused connections, or a lease with no answer from its machine. If it
    keeps its state, a successor is awaited for ``outage_timeout`` seconds instead. By default that
    is ``OUTAGE_TIMEOUT``, not counting silence for as long as the scheduler would wait for us.
    """
    return Dialer(
        cluster_file,
        handler,
        SchedulerToClient,
        outage_timeout=OUTAGE_TIMEOUT if outage_timeout is None else outage_timeout,
        outlasts_cuts=outage_timeout is None,
    )
