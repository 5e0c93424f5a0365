"""A process that reads, writes and encrypts a large cluster's connections for the scheduler.

With hundreds of workers nearly every frame needs system calls of its own, and those are half of
what a task costs. The multiplexer only moves bytes. It authenticates nobody, parses no frame and
keeps nothing that a stream cannot send again, so losing it is no worse than losing some links.
``transports`` is the scheduler's side.
"""

import asyncio
import signal
import socket
import ssl
import sys
from typing import Final, cast

import msgspec
import uvloop

from tidegraph.net.acceptor import Turnstiles
from tidegraph.net.auth import handshake
from tidegraph.net.auth.tls import Certificate, listening_context
from tidegraph.net.mux.channel import (
    ABORT,
    CLOSE,
    CREDIT,
    DATA,
    ECHO,
    LOST,
    OPEN,
    RESET,
    WINDOW,
    Channel,
)
from tidegraph.net.sockets import ends_in_reset

_SPACING: Final = 0.002  # each write wakes the scheduler, so a trickle is left to gather
_FAREWELL_SECONDS: Final = 0.05


class _Connection(asyncio.Protocol):
    """One real connection."""

    def __init__(self, number: int, channel: Channel, lines: dict[int, "_Connection"]) -> None:
        self._number, self._channel, self._lines = number, channel, lines
        self._unpaid = 0
        self._was_reset = False
        self.transport: asyncio.Transport | None = None  # until TLS has been agreed

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self._number not in self._lines:
            self.transport.abort()

    def data_received(self, data: bytes) -> None:
        self._channel.put(DATA, self._number, data)
        self._unpaid += len(data)
        if self._unpaid >= WINDOW and self.transport and not self.transport.is_closing():
            self.transport.pause_reading()

    def credit(self) -> None:
        self._unpaid -= WINDOW
        if self._unpaid < WINDOW and self.transport and not self.transport.is_closing():
            self.transport.resume_reading()

    def eof_received(self) -> None:
        self._was_reset = self.transport is not None and ends_in_reset(self.transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._was_reset |= isinstance(exc, ConnectionResetError)
        if self._lines.pop(self._number, None) is not None:
            self._channel.put(RESET if self._was_reset else LOST, self._number)


class _Multiplexer:
    def __init__(self, hatch: socket.socket, tls: ssl.SSLContext | None) -> None:
        self._hatch, self._tls = hatch, tls
        self._loop = asyncio.get_running_loop()
        self._lines: dict[int, _Connection] = {}
        self._opening: dict[int, asyncio.Task[None]] = {}
        self._turnstiles = Turnstiles()
        self._over = asyncio.Event()
        self._channel = Channel(self._on_record, self._over.set, _SPACING)

    async def serve(self, channel: socket.socket) -> None:
        await self._loop.connect_accepted_socket(lambda: self._channel, channel)
        await self._over.wait()
        await asyncio.sleep(_FAREWELL_SECONDS)

    def _on_record(self, kind: int, number: int, data: bytes) -> None:
        line = self._lines.get(number)
        if kind == ECHO:
            self._channel.put(ECHO, 0)
        elif kind == OPEN:
            self._open(number)
        elif line is None:
            pass  # news of its loss is on the way
        elif kind == CREDIT:
            line.credit()
        elif kind == ABORT:
            del self._lines[number]
            if line.transport is not None:
                line.transport.abort()
            elif task := self._opening.get(number):
                self._loop.call_soon(task.cancel)  # by then it has started, and owns the socket
        elif line.transport is None or line.transport.is_closing():
            pass
        elif kind == DATA:
            line.transport.write(data)
        elif kind == CLOSE:
            line.transport.close()

    def _open(self, number: int) -> None:
        _, fds, _, _ = socket.recv_fds(self._hatch, 1, 1)
        if not fds:  # we are out of descriptors, and the kernel has closed it
            self._channel.put(LOST, number)
            return
        line = self._lines[number] = _Connection(number, self._channel, self._lines)
        task = self._loop.create_task(self._connect(line, socket.socket(fileno=fds[0])))
        self._opening[number] = task
        task.add_done_callback(lambda _: self._opening.pop(number))

    async def _connect(self, line: _Connection, sock: socket.socket) -> None:
        try:
            await self._turnstiles.pass_through(sock)
            async with asyncio.timeout(handshake.TIMEOUT):
                await self._loop.connect_accepted_socket(lambda: line, sock, ssl=self._tls)
        except (OSError, asyncio.CancelledError):
            sock.close()
            line.connection_lost(None)


async def _serve(channel: socket.socket, hatch: socket.socket, tls: ssl.SSLContext | None) -> None:
    await _Multiplexer(hatch, tls).serve(channel)


def main() -> None:
    """The arguments are two descriptors. The certificate, which is secret, is on standard input."""
    for number in (signal.SIGINT, signal.SIGTERM):  # the scheduler has goodbyes to send through us
        signal.signal(number, signal.SIG_IGN)
    channel, hatch = (socket.socket(fileno=int(fd)) for fd in sys.argv[1:])
    certificate = msgspec.json.decode(sys.stdin.buffer.read(), type=Certificate | None)
    tls = listening_context(certificate) if certificate else None
    uvloop.run(_serve(channel, hatch, tls))
