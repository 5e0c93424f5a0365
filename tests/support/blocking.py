"""Dial with the handshake on a blocking socket, on which a test can then say anything."""

import socket
import time

from tidegraph.net.auth import handshake
from tidegraph.net.auth.handshake import Identity, Ticket
from tidegraph.net.failures import HandshakeError, HandshakeTimeout
from tidegraph.net.sockets import split_address, tune


def dial(
    address: str, ticket: Ticket, timeout: float = handshake.TIMEOUT
) -> tuple[socket.socket, Identity]:
    """Connect and authenticate, or raise an ``OSError``. The socket is left with that timeout."""
    deadline = time.monotonic() + timeout
    sock = socket.create_connection(split_address(address), timeout)
    try:
        tune(sock)
        if ticket.tls is not None:
            sock = ticket.tls.wrap_socket(sock)
        identity = _knock(sock, ticket, deadline)
    except BaseException as error:
        sock.close()
        if isinstance(error, TimeoutError):
            raise HandshakeTimeout(f"{address} did not answer the handshake") from None
        raise
    sock.settimeout(timeout)
    return sock, identity


def _knock(sock: socket.socket, ticket: Ticket, deadline: float) -> Identity:
    exchange = handshake.knock(ticket)
    try:
        outgoing, wanted = next(exchange)
        while True:
            sock.sendall(outgoing)
            outgoing, wanted = exchange.send(_receive(sock, wanted, deadline))
    except StopIteration as done:
        identity: Identity = done.value
        return identity


def _receive(sock: socket.socket, count: int, deadline: float) -> bytes:
    received = b""
    while len(received) < count:
        sock.settimeout(max(deadline - time.monotonic(), 1e-3))
        part = sock.recv(count - len(received))
        if not part:
            raise HandshakeError("the connection closed during the handshake")
        received += part
    return received
