"""The handshake on blocking sockets, for code that moves bulk data in threads."""

import contextlib
import socket
import time
from collections.abc import Iterator
from typing import TypeVar

from tidegraph.net import handshake
from tidegraph.net.credentials import Principal
from tidegraph.net.failures import HandshakeError, HandshakeTimeout
from tidegraph.net.handshake import Door, Exchange, Identity, Ticket
from tidegraph.net.sockets import split_address, tune

_T = TypeVar("_T")


def dial(
    address: str, ticket: Ticket, timeout: float = handshake.TIMEOUT
) -> tuple[socket.socket, Identity]:
    """Connect and authenticate, or raise an ``OSError``. The socket is left with that timeout."""
    deadline = time.monotonic() + timeout
    sock = socket.create_connection(split_address(address), timeout)
    with _closing_on_failure(sock):
        tune(sock)
        if ticket.tls is not None:
            sock = ticket.tls.wrap_socket(sock)
    identity = _drive(sock, handshake.knock(ticket), deadline)
    sock.settimeout(timeout)
    return sock, identity


def admit(
    sock: socket.socket, door: Door, timeout: float = handshake.TIMEOUT
) -> tuple[socket.socket, Principal]:
    """Authenticate an accepted socket and return the one to use, or close it and raise."""
    deadline = time.monotonic() + timeout
    with _closing_on_failure(sock):
        sock.settimeout(timeout)
        tune(sock)
        if door.tls is not None:
            sock = door.tls.wrap_socket(sock, server_side=True)
    principal = _drive(sock, handshake.answer(door), deadline)
    sock.settimeout(timeout)
    return sock, principal


def _drive(sock: socket.socket, exchange: Exchange[_T], deadline: float) -> _T:
    with _closing_on_failure(sock):
        try:
            outgoing, wanted = next(exchange)
            while True:
                sock.sendall(outgoing)
                outgoing, wanted = exchange.send(_receive(sock, wanted, deadline))
        except StopIteration as done:
            result: _T = done.value
            return result


def _receive(sock: socket.socket, count: int, deadline: float) -> bytes:
    received = b""
    while len(received) < count:
        sock.settimeout(max(deadline - time.monotonic(), 1e-3))
        part = sock.recv(count - len(received))
        if not part:
            raise HandshakeError("the connection closed during the handshake")
        received += part
    return received


@contextlib.contextmanager
def _closing_on_failure(sock: socket.socket) -> Iterator[None]:
    try:
        yield
    except BaseException as error:
        sock.close()
        if isinstance(error, TimeoutError):
            raise HandshakeTimeout("no answer to the handshake") from None
        raise
