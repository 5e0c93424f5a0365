"""Listening and dialing on an event loop. Callers see only authenticated connections."""

import asyncio
import socket
import ssl
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar, cast

from tidegraph.net.acceptor import HURRIED, MAX_STRANGERS, Acceptor
from tidegraph.net.auth import handshake
from tidegraph.net.auth.credentials import Principal, Role
from tidegraph.net.auth.handshake import ANY_ROUTE, Door, Exchange, Identity, Route, Ticket
from tidegraph.net.failures import HandshakeError, HandshakeTimeout, Rejected
from tidegraph.net.sockets import is_loopback, join_address, split_address, tune

_MOST_UNREAD = 1024

_T = TypeVar("_T")
_P = TypeVar("_P", bound=asyncio.BaseProtocol)

Divert = Callable[[socket.socket, asyncio.Protocol], Awaitable[asyncio.Transport | None]]
"""May take a new socket and give a transport for it, which does any encrypting."""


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
    return (await dial_layers(address, ticket, protocol, timeout, connect_timeout))[0]


async def dial_layers(
    address: str,
    ticket: Ticket,
    protocol: Callable[[Identity], _P],
    timeout: float,
    connect_timeout: float | None = None,
) -> tuple[_P, asyncio.Transport, asyncio.Transport]:
    """Like ``dial``, but it also gives the protocol's transport, and the one beneath any TLS."""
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
        route = _route(plain, address, ticket)
        async with asyncio.timeout(timeout):
            if ticket.tls is not None:
                name = None if ticket.principal.role is Role.WORKER else HURRIED
                secure = await loop.start_tls(plain, greeter, ticket.tls, server_hostname=name)
                transport = cast(asyncio.Transport, secure)
            identity = await greeter.drive(transport, handshake.knock(ticket, route=route))
        return greeter.hand_over(transport, lambda: protocol(identity)), transport, plain
    except BaseException as error:
        plain.abort()
        if isinstance(error, TimeoutError):
            raise HandshakeTimeout(f"{address} did not answer the handshake") from None
        if isinstance(error, ssl.SSLCertVerificationError):
            raise Rejected(f"{address} has another cluster's certificate") from None
        raise


def _route(transport: asyncio.BaseTransport, address: str, ticket: Ticket) -> Route:
    """Off loopback, addresses are often translated on the way."""
    if ticket.tls is not None or ticket.home not in (None, address):
        return ANY_ROUTE
    ours, theirs = map(transport.get_extra_info, ("sockname", "peername"))
    if not (ours and theirs and is_loopback(theirs[0])):  # one with no peer can send no proof
        return ANY_ROUTE
    return Route(_ends(ours, theirs), address)


def _ends(dialer: tuple[Any, ...], listener: tuple[Any, ...]) -> str:
    return f"{join_address(*dialer[:2])} {join_address(*listener[:2])}"


async def identify(address: str, ticket: Ticket, timeout: float) -> Identity:
    """Learn who answers, and hang up. It fails as ``dial`` does."""
    return (await dial(address, ticket, _Caller, timeout=timeout)).identity


class _Caller(asyncio.Protocol):
    def __init__(self, identity: Identity) -> None:
        self.identity = identity

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport.close()


class Listener(Acceptor):
    """Gives each connection a protocol once it has passed the handshake."""

    def __init__(
        self,
        sock: socket.socket,
        door: Door,
        protocol: Callable[[Principal], asyncio.BaseProtocol],
        *,
        timeout: float = handshake.TIMEOUT,
        max_strangers: int = MAX_STRANGERS,
        divert: Divert | None = None,
    ) -> None:
        super().__init__(sock, self._challenge, timeout, max_strangers)
        self.door = door  # may be replaced, when the credentials change
        self._protocol = protocol
        self._divert = divert

    async def _challenge(self, sock: socket.socket) -> None:
        door, greeter = self.door, _Greeter()
        try:
            ends = _ends(sock.getpeername(), sock.getsockname())
        except OSError:
            sock.close()
            raise
        transport = await self._divert(sock, greeter) if self._divert else None
        if transport is None:
            connecting = self._loop.connect_accepted_socket(lambda: greeter, sock, ssl=door.tls)
            transport, _ = await connecting
        try:
            principal = await greeter.drive(transport, handshake.answer(door, ends))
            greeter.hand_over(transport, lambda: self._protocol(principal))
        except Rejected:
            # Let the reason leave: TLS may hold it until the end of this turn.
            self._loop.call_later(0.05, transport.abort)
            raise
        except BaseException:
            transport.abort()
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

    def hand_over(self, transport: asyncio.Transport, make: Callable[[], _P]) -> _P:
        """A protocol is made only if it will be connected, since it may set timers at once."""
        if self._unread or self._broken or transport.is_closing():
            raise HandshakeError("the connection closed or spoke out of turn")
        transport.set_protocol(protocol := make())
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
