"""Listening and dialing on an event loop. Callers see only authenticated connections."""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable
from typing import Final, TypeVar, cast

from tidegraph.net import handshake
from tidegraph.net.credentials import Principal
from tidegraph.net.failures import HandshakeError, HandshakeTimeout, Rejected
from tidegraph.net.handshake import Door, Exchange, Identity, Ticket
from tidegraph.net.sockets import split_address, tune

logger = logging.getLogger(__name__)

MAX_STRANGERS: Final = 1024
_ACCEPTS_PER_TURN = 32
_HANDSHAKES_PER_TURN = 16  # with TLS, the first step of each takes about half a millisecond
_MOST_UNREAD = 1024

_T = TypeVar("_T")
_P = TypeVar("_P", bound=asyncio.BaseProtocol)


async def dial(
    address: str,
    ticket: Ticket,
    protocol: Callable[[Identity], _P],
    *,
    timeout: float = handshake.TIMEOUT,
    connect_timeout: float | None = None,
) -> _P:
    """Connect, authenticate, and hand the transport to a new protocol, which must speak first.

    Every failure is an ``OSError``. ``protocol`` may raise one too, to turn down the identity.
    The connection and the handshake get ``timeout`` seconds each, unless told otherwise.
    """
    loop = asyncio.get_running_loop()
    greeter = _Greeter()
    try:
        async with asyncio.timeout(connect_timeout or timeout):
            plain, _ = await loop.create_connection(lambda: greeter, *split_address(address))
    except TimeoutError:
        raise TimeoutError(f"no answer from {address}") from None
    try:
        transport = plain
        if plain.is_closing():
            raise HandshakeError("the connection closed during the handshake")
        tune(plain.get_extra_info("socket"))
        async with asyncio.timeout(timeout):
            if ticket.tls is not None:
                secure = await loop.start_tls(plain, greeter, ticket.tls)
                transport = cast(asyncio.Transport, secure)
            identity = await greeter.drive(transport, handshake.knock(ticket))
        return greeter.hand_over(transport, protocol(identity))
    except BaseException as error:
        plain.abort()
        if isinstance(error, TimeoutError):
            raise HandshakeTimeout(f"{address} did not answer the handshake") from None
        if isinstance(error, ssl.SSLCertVerificationError):
            raise Rejected(f"{address} has another cluster's certificate") from None
        raise


class Listener:
    """Accepts connections on a listening socket, and gives each a protocol once it is trusted.

    Strangers are bounded in time and in number. At the limit the oldest is dropped, not the
    newest, so idle connections cannot shut out a real one, which needs only two round trips.
    """

    def __init__(
        self,
        sock: socket.socket,
        door: Door,
        protocol: Callable[[Principal], asyncio.BaseProtocol],
        *,
        timeout: float = handshake.TIMEOUT,
        max_strangers: int = MAX_STRANGERS,
    ) -> None:
        self.door = door  # may be replaced, when the credentials change
        self._sock = sock
        self._protocol = protocol
        self._timeout = timeout
        self._max_strangers = max_strangers
        self._strangers: dict[asyncio.Task[None], None] = {}  # oldest first
        self._turnstile = asyncio.Semaphore(_HANDSHAKES_PER_TURN)
        self._loop = asyncio.get_running_loop()
        sock.setblocking(False)
        self._watch()

    @property
    def strangers(self) -> int:
        return len(self._strangers)

    def close(self) -> None:
        """Stop listening. Connections that were handed over stay open."""
        if self._sock.fileno() >= 0:
            self._loop.remove_reader(self._sock.fileno())
            self._sock.close()
        while self._strangers:
            self._drop_oldest()

    def _watch(self) -> None:
        if self._sock.fileno() >= 0:
            self._loop.add_reader(self._sock.fileno(), self._accept)

    def _accept(self) -> None:
        for _ in range(_ACCEPTS_PER_TURN):
            try:
                sock, origin = self._sock.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                self._back_off(error)
                return
            if len(self._strangers) >= self._max_strangers:
                self._drop_oldest()
            self._greet(sock, origin[0])

    def _back_off(self, error: OSError) -> None:
        """Out of descriptors, most likely: free some, and do not spin meanwhile."""
        logger.warning("cannot accept a connection: %s", error)
        for _ in range(min(len(self._strangers), _ACCEPTS_PER_TURN)):
            self._drop_oldest()
        self._loop.remove_reader(self._sock.fileno())
        self._loop.call_later(0.05, self._watch)

    def _drop_oldest(self) -> None:
        task = next(iter(self._strangers))
        del self._strangers[task]
        # By then the task has started, so it is the one to close its socket.
        self._loop.call_soon(task.cancel)

    def _greet(self, sock: socket.socket, origin: str) -> None:
        task = self._loop.create_task(self._admit(sock, origin))
        self._strangers[task] = None
        task.add_done_callback(lambda task: self._strangers.pop(task, None))

    async def _admit(self, sock: socket.socket, origin: str) -> None:
        door, greeter = self.door, _Greeter()
        transport = None
        try:
            async with asyncio.timeout(self._timeout):
                await self._wait_in_line(sock)
                transport, _ = await self._loop.connect_accepted_socket(
                    lambda: greeter, sock, ssl=door.tls
                )
                principal = await greeter.drive(transport, handshake.answer(door))
            greeter.hand_over(transport, self._protocol(principal))
            transport = None
        except OSError as error:
            level = logging.INFO if isinstance(error, Rejected) else logging.DEBUG
            logger.log(level, "refused a connection from %s: %r", origin, error)
            if transport is not None and isinstance(error, Rejected):
                # Let the reason leave: TLS may hold it until the end of this turn.
                self._loop.call_later(0.05, transport.abort)
                transport = None
        finally:
            if transport is not None:
                transport.abort()

    async def _wait_in_line(self, sock: socket.socket) -> None:
        """Wait until the stranger has spoken, then for a turn that is not already crowded."""
        spoke = asyncio.Event()
        try:
            tune(sock)
            self._loop.add_reader(sock.fileno(), spoke.set)
            try:
                await spoke.wait()
            finally:
                self._loop.remove_reader(sock.fileno())
            async with self._turnstile:
                await asyncio.sleep(0)
        except BaseException:
            sock.close()
            raise


class _Greeter(asyncio.Protocol):
    """Owns a connection during its handshake."""

    def __init__(self) -> None:
        self._unread = b""
        self._broken = False
        self._changed = asyncio.Event()

    def data_received(self, data: bytes) -> None:
        self._broken |= len(self._unread) + len(data) > _MOST_UNREAD
        if not self._broken:
            self._unread += data
        self._changed.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self._broken = True
        self._changed.set()

    async def drive(self, transport: asyncio.Transport, exchange: Exchange[_T]) -> _T:
        try:
            outgoing, wanted = next(exchange)
            while True:
                if outgoing and not transport.is_closing():
                    transport.write(outgoing)
                outgoing, wanted = exchange.send(await self._receive(wanted))
        except StopIteration as done:
            result: _T = done.value
            return result

    def hand_over(self, transport: asyncio.Transport, protocol: _P) -> _P:
        if self._unread or self._broken or transport.is_closing():
            raise HandshakeError("the connection closed or spoke out of turn")
        transport.set_protocol(protocol)
        protocol.connection_made(transport)
        return protocol

    async def _receive(self, count: int) -> bytes:
        while len(self._unread) < count:
            if self._broken:
                raise HandshakeError("the connection closed during the handshake")
            self._changed.clear()
            await self._changed.wait()
        received, self._unread = self._unread[:count], self._unread[count:]
        return received
