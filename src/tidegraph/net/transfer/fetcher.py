"""Fetch values from the workers that hold them.

::

    fetcher = Fetcher(cluster.worker_ticket(), epoch, PrivateMemory(epoch))
    values = await fetcher.fetch(peer, assignments, patience=10)

The result lacks the values that the holder does not have. Anything else that goes wrong raises
``TransferError``, and cancelling the future ends the transfer. ``transfer.relay`` offers the same
through the scheduler, for a holder that cannot be reached.
"""

from __future__ import annotations

import asyncio
import functools
import os
import resource
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Final, Generic, Protocol, TypeVar

import msgspec

from tidegraph.net.auth.handshake import Ticket
from tidegraph.net.connections import dial
from tidegraph.net.transfer.frames import (
    MOST_VALUES,
    PIECES,
    FrameReader,
    Header,
    Kind,
    NoRoomError,
    Request,
    Shared,
    TransferError,
)
from tidegraph.net.transfer.metering import Fetches
from tidegraph.net.transfer.packing import acknowledge, unpack
from tidegraph.net.transfer.porters import HEAVY, Loan, Porter, lend
from tidegraph.net.transfer.sealing import dial_sealed
from tidegraph.protocol.control import Peer, Slice
from tidegraph.protocol.names import BALLAST
from tidegraph.protocol.wire import PIECE_BYTES
from tidegraph.values.segments import machine_id, prefault, read_segment

V = TypeVar("V")

TICK: Final = 0.25
"""Patience is spent a tick at a time, so a stall of our own costs one tick, however long it is."""

_NO_HURRY: Final = 3600.0
_SMALLEST_POOL: Final = 256
_LARGEST_POOL: Final = 1024

_decode_small: Final = msgspec.msgpack.Decoder(dict[int, bytes]).decode
_decode_shared: Final = msgspec.msgpack.Decoder(Shared).decode


def sharing_enabled() -> bool:
    return os.environ.get("TIDEGRAPH_SHARE_MEMORY", "1").lower() not in ("0", "false", "no", "off")


def _pool_size() -> int:
    """An encrypted connection takes milliseconds to open, so keep many."""
    files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return min(max(files // 8, _SMALLEST_POOL), _LARGEST_POOL)


class Landing(Protocol[V]):
    """Where large values are put as they arrive."""

    def allocate(self, value: int, size: int) -> tuple[V, memoryview]: ...

    def seal(self, value: int, stored: V) -> None: ...

    def adopt(self, pid: int, fd: int, value: int, size: int, inode: int) -> V | None: ...


@dataclass(frozen=True)
class PrivateMemory:
    """The landing for a client: writable buffers that nobody else sees."""

    epoch: int

    def allocate(self, value: int, size: int) -> tuple[bytearray | memoryview, memoryview]:
        room = bytearray(size)
        return room, memoryview(room)

    def seal(self, value: int, stored: bytearray | memoryview) -> None:
        """There is nobody to publish it to."""

    def adopt(
        self, pid: int, fd: int, value: int, size: int, inode: int
    ) -> bytearray | memoryview | None:
        return read_segment(pid, fd, self.epoch, value, size, inode)


class Arrivals(Generic[V]):
    """The values of one fetch, put together from their pieces."""

    def __init__(self, landing: Landing[V]) -> None:
        self.values: dict[int, bytes | V] = {}
        self._landing = landing
        self._partial: tuple[int, V, memoryview] | None = None
        self._filled = 0

    def begin(self, value: int, size: int) -> None:
        """Only the event loop may call this. A porter may then bring the pieces."""
        self._partial = None  # or two would be held at once
        try:
            self._partial, self._filled = (value, *self._landing.allocate(value, size)), 0
        except (OSError, MemoryError) as error:
            raise NoRoomError(f"there is no memory for {size:,} bytes: {error}") from None

    def room_for(self, value: int, size: int, offset: int, length: int) -> memoryview:
        if offset == 0:
            self.begin(value, size)
        return self.next_room(value, size, offset, length)

    def next_room(self, value: int, size: int, offset: int, length: int) -> memoryview:
        if self._partial is None or length == 0 or offset + length > size:
            raise TransferError("a piece does not fit its value")
        if (value, size, offset) != (self._partial[0], len(self._partial[2]), self._filled):
            raise TransferError("a piece is out of order")
        room = self._partial[2][offset : offset + length]
        prefault(room)
        return room

    def filled(self, length: int) -> None:
        assert self._partial is not None
        value, stored, view = self._partial
        self._filled += length
        if self._filled == len(view):
            self._landing.seal(value, stored)
            self.values[value] = stored
            self._partial = None


class _Fetch(Generic[V]):
    def __init__(
        self,
        peer: Peer,
        values: Sequence[int],
        patience: float,
        landing: Landing[V],
        future: asyncio.Future[dict[int, bytes | V]],
        bundle: Slice | None,
    ) -> None:
        self.name = object()  # which keeps none of its values alive
        self.peer = peer
        self.bundle = bundle
        self.wanted = set(values)
        self.unasked = list(values)
        self.share = True
        self.patience = patience
        self.silence = -TICK  # the first tick can come at once
        self.arrivals = Arrivals(landing)
        self.arrived = 0  # bytes, once unpacked
        self.unpacks = False
        self.future = future


class Fetcher(Generic[V]):
    """Fetches over a bounded pool of connections. Use it from one event loop, for one epoch."""

    def __init__(
        self,
        ticket: Ticket,
        epoch: int,
        landing: Landing[V],
        *,
        share_memory: bool = True,
        connections: int | None = None,
        idle_slots: Callable[[], int] = lambda: 0,
    ) -> None:
        """Holders may pack what they send while there are ``idle_slots``."""
        self.idle_slots = idle_slots
        self.bytes_received = 0
        self.bytes_packed_away = 0  # of those, how many did not have to cross
        self.bytes_shared = 0
        self.epoch = epoch
        self.landing = landing
        self.machine = machine_id() if share_memory and sharing_enabled() else ""
        self.ticket = ticket
        self._limit = connections or _pool_size()
        self._loop = asyncio.get_running_loop()
        self._busy: set[_Connection[V]] = set()
        self._idle: dict[_Connection[V], None] = {}  # least recently used first
        self._idle_to: dict[int, list[_Connection[V]]] = {}
        self._queue: deque[_Fetch[V]] = deque()
        self._timer: asyncio.TimerHandle | None = None

    def fetch(
        self, peer: Peer, values: Sequence[int], patience: float, bundle: Slice | None = None
    ) -> asyncio.Future[dict[int, bytes | V]]:
        """Get values by assignment. It fails after ``patience`` seconds without progress.

        With ``bundle``, the one value is the name under which that is to arrive.
        """
        future: asyncio.Future[dict[int, bytes | V]] = self._loop.create_future()
        self._queue.append(_Fetch(peer, values, patience, self.landing, future, bundle))
        self._start_queued()
        if self._timer is None:
            self._timer = self._loop.call_later(TICK, self._tick)
        return future

    def is_connected(self, peer: Peer) -> bool:
        """Whether a fetch could start without a handshake."""
        return peer.worker in self._idle_to

    def under_way(self) -> Fetches:
        fetches = filter(None, [connection._fetch for connection in self._busy])
        return {fetch.name: (fetch.peer.worker, fetch.arrived) for fetch in fetches}

    def close(self) -> None:
        while self._queue:
            self._queue.pop().future.cancel()
        for connection in [*self._idle, *self._busy]:
            connection.fail(TransferError("the fetcher was closed"))

    def _start_queued(self) -> None:
        while self._queue and len(self._busy) < self._limit:
            fetch = self._queue.popleft()
            if fetch.future.done():
                continue
            if idle := self._idle_to.get(fetch.peer.worker):
                connection = idle[-1]
                self._take_idle(connection)
            else:
                if len(self._busy) + len(self._idle) >= self._limit:
                    self._close_oldest()
                connection = _Connection(self, fetch.peer, self.ticket)
            self._busy.add(connection)
            connection.begin(fetch)

    def _close_oldest(self) -> None:
        oldest = next(iter(self._idle))
        self._take_idle(oldest)
        oldest.hang_up()

    def _take_idle(self, connection: _Connection[V]) -> None:
        del self._idle[connection]
        others = self._idle_to[connection.peer.worker]
        others.remove(connection)
        if not others:
            del self._idle_to[connection.peer.worker]

    def connection_freed(self, connection: _Connection[V]) -> None:
        self._busy.remove(connection)
        self._idle[connection] = None
        self._idle_to.setdefault(connection.peer.worker, []).append(connection)
        self._start_queued()

    def connection_ended(self, connection: _Connection[V]) -> None:
        self._busy.discard(connection)
        if connection in self._idle:
            self._take_idle(connection)
        self._start_queued()

    def _tick(self) -> None:
        for connection in list(self._busy):
            connection.tick()
        self._timer = self._loop.call_later(TICK, self._tick) if self._busy else None


def _length_of(piece: Header) -> int:
    """Once it is unpacked."""
    if piece.kind == Kind.PIECE:
        return piece.length
    return max(0, min(PIECE_BYTES, piece.size - piece.offset))


class _Connection(FrameReader, Generic[V]):
    def __init__(self, fetcher: Fetcher[V], peer: Peer, ticket: Ticket) -> None:
        super().__init__()
        self.peer = peer
        self._fetcher = fetcher
        self._fetch: _Fetch[V] | None = None
        self._transport: asyncio.Transport | None = None
        self._loan: Loan[Header | None] | None = None
        self._ended = False
        # Each request names its epoch and incarnation, and ticks decide when to give up.
        self._dialing = asyncio.create_task(self._dial(ticket))
        self._dialing.add_done_callback(self._dialed)

    async def _dial(self, ticket: Ticket) -> None:
        if ticket.tls is None:
            await dial(self.peer.address, ticket, lambda _: self, timeout=_NO_HURRY)
        else:
            await dial_sealed(self.peer.address, ticket, self, _NO_HURRY)

    def begin(self, fetch: _Fetch[V]) -> None:
        self._fetch = fetch
        fetch.future.add_done_callback(self._abandoned)
        if self._transport is not None:
            self._ask(fetch)

    def tick(self) -> None:
        if (fetch := self._fetch) is not None:
            fetch.silence += TICK
            if fetch.silence >= fetch.patience:
                self.fail(TransferError(f"{self.peer.address} is silent", timed_out=True))

    def hang_up(self) -> None:
        self._ended = True
        if self._loan is not None:
            self._loan.break_off()
        if self._transport is None:
            self._dialing.cancel()
        else:
            self._transport.abort()

    def fail(self, error: TransferError) -> None:
        if self._ended:
            return
        self.hang_up()
        fetch, self._fetch = self._fetch, None
        if fetch is not None and not fetch.future.done():
            fetch.future.set_exception(error)
        self._fetcher.connection_ended(self)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = self.take_over(transport)
        if self._fetch is None:
            self.hang_up()
        else:
            self._fetch.silence = -TICK
            self._ask(self._fetch)

    def connection_lost(self, exc: Exception | None) -> None:
        self.fail(TransferError(f"{self.peer.address} closed the connection"))
        self._transport = None

    def buffer_updated(self, nbytes: int) -> None:
        self._progressed(nbytes)
        super().buffer_updated(nbytes)

    def _progressed(self, count: int) -> None:
        if (fetch := self._fetch) is not None:
            fetch.silence = -TICK
            fetch.arrived += count

    def _arrivals_for(self, head: Header) -> Arrivals[V]:
        fetch = self._fetch
        if fetch is None or (head.kind in PIECES and head.value not in fetch.wanted):
            raise TransferError("the holder sent what was not asked for")
        return fetch.arrivals

    def room_for(self, head: Header) -> memoryview:
        arrivals = self._arrivals_for(head)
        if head.kind == Kind.PIECE:
            return arrivals.room_for(head.value, head.size, head.offset, head.length)
        return super().room_for(head)

    def diverts(self, head: Header, begun: memoryview) -> bool:
        if head.kind not in PIECES or head.size - head.offset < HEAVY or self._transport is None:
            return False
        arrivals = self._arrivals_for(head)
        if head.offset == 0:
            arrivals.begin(head.value, head.size)
        work = functools.partial(self._bring, arrivals, head, bytes(begun))
        self._loan = lend(self._transport, work)
        if self._loan is not None:
            self._loan.returned.add_done_callback(functools.partial(self.guarded, self._brought))
        return self._loan is not None

    def _bring(
        self, arrivals: Arrivals[V], head: Header, begun: bytes, porter: Porter
    ) -> Header | None:
        """Read the rest of a value. If its holder gives it up, gives the header that came next."""
        wrapping, value = self.wrapping, head.value
        while head.kind == Kind.WAIT or (head.kind in PIECES and head.value == value):
            if head.kind in PIECES:
                room = arrivals.next_room(value, head.size, head.offset, _length_of(head))
                sent = room if head.kind == Kind.PIECE else porter.plain[: head.length]
                wire = porter.wire[: len(sent) + wrapping.tag_bytes] if wrapping.tag_bytes else sent
                wire[: len(begun)] = begun
                porter.receive(wire[len(begun) :], self._progressed)
                wrapping.open_payload(head, wire, sent)
                if head.kind == Kind.PACKED:
                    self._unpack(sent, room)
                self._filled(arrivals, len(room))
                if head.offset + len(room) == head.size:
                    return None
            elif head.length:
                break
            wire = porter.receive(porter.wire[: wrapping.header_bytes], self._progressed)
            head, begun = self.read_header(wire), b""
        return head

    def _unpack(self, packed: memoryview, room: memoryview) -> None:
        """What was saved counts as progress, or a quick link might seem to trickle."""
        unpack(packed, room)
        self._progressed(saved := len(room) - len(packed))
        self._fetcher.bytes_packed_away += saved

    def _filled(self, arrivals: Arrivals[V], length: int) -> None:
        arrivals.filled(length)
        self._fetcher.bytes_received += length

    def _brought(self, returned: asyncio.Future[Header | None]) -> None:
        self._loan = None
        if not returned.cancelled() and (head := returned.result()) is not None:
            self.begin_frame(head, memoryview(b""))
        if self._transport is not None and self._loan is None and not self._ended:
            self._transport.resume_reading()

    def frame_received(self, head: Header, payload: memoryview) -> None:
        fetch, kind = self._fetch, head.kind
        if fetch is None:
            return
        if kind == Kind.SMALL:
            fetch.arrivals.values.update(_decode_small(payload))
            self._fetcher.bytes_received += head.length
        elif kind == Kind.END:
            self._ended_reply(fetch)
        elif kind == Kind.PIECE:
            self._filled(fetch.arrivals, head.length)
        elif kind == Kind.PACKED:
            room = fetch.arrivals.room_for(head.value, head.size, head.offset, _length_of(head))
            self._unpack(payload, room)
            self._filled(fetch.arrivals, len(room))
        elif kind == Kind.SHARED:
            self._adopt(fetch, _decode_shared(payload))
        elif kind == Kind.WRONG_HOLDER:
            raise TransferError(f"worker {self.peer.worker} is no longer at {self.peer.address}")
        elif kind != Kind.WAIT:
            raise TransferError("a frame is of no known kind")

    def _ask(self, fetch: _Fetch[V]) -> None:
        assert self._transport is not None
        values, fetch.unasked = fetch.unasked[:MOST_VALUES], fetch.unasked[MOST_VALUES:]
        machine = self._fetcher.machine if fetch.share else ""
        # Ballast is there to measure the link.
        unpacks = fetch.unpacks = self._fetcher.idle_slots() > 0 and BALLAST not in fetch.wanted
        whose = self._fetcher.epoch, self.peer.worker
        request = Request(*whose, values, machine, fetch.bundle, unpacks)
        # A connection that is closing reports itself lost next, which fails the fetch.
        if not self._transport.is_closing():
            self._transport.write(self.wrapped(Kind.REQUEST, request))

    def _adopt(self, fetch: _Fetch[V], shared: Shared) -> None:
        for value, fd, size, inode in shared.segments:
            stored = self._fetcher.landing.adopt(shared.pid, fd, value, size, inode)
            if stored is None:
                fetch.unasked.append(value)
                fetch.share = False
            else:
                fetch.arrivals.values[value] = stored
                self._fetcher.bytes_shared += size

    def _ended_reply(self, fetch: _Fetch[V]) -> None:
        if not fetch.wanted.issuperset(fetch.arrivals.values):
            raise TransferError("the holder sent what was not asked for")
        if fetch.unasked:
            self._ask(fetch)
            return
        if fetch.unpacks and fetch.arrived >= HEAVY and self._transport is not None:
            acknowledge(self._transport)
        self._fetch = None
        fetch.future.remove_done_callback(self._abandoned)
        if not fetch.future.done():
            fetch.future.set_result(fetch.arrivals.values)
        self._fetcher.connection_freed(self)

    def _abandoned(self, future: object) -> None:
        if self._fetch is not None and self._fetch.future is future:
            self.fail(TransferError("the fetch was cancelled"))

    def _dialed(self, dialing: asyncio.Future[None]) -> None:
        if not dialing.cancelled() and (error := dialing.exception()) is not None:
            reason = f"cannot reach {self.peer.address}: {error}"
            self.fail(TransferError(reason, timed_out=isinstance(error, TimeoutError)))
