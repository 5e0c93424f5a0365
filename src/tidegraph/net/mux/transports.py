"""The scheduler's side of its multiplexer: starting it, watching it, and transports through it.

Nothing depends on the multiplexer for long. If it dies or stops answering, its connections are
lost like any others, and their streams resume through a new one. If that keeps happening, the
scheduler does without.
"""

import asyncio
import itertools
import logging
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from typing import Final

import msgspec

from tidegraph.net.auth.tls import Certificate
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
from tidegraph.net.spawn import python_command

logger = logging.getLogger(__name__)

SILENT_TICKS: Final = 5  # a third of a lease, which leaves workers time to dial again
_START_SECONDS: Final = 5.0  # before which no silence counts, however short the lease
MOST_FAILURES: Final = 3
_FORGET_AFTER_TICKS: Final = 600
_RETRY_SECONDS: Final = 0.01
_BACKLOG: Final = 4 << 20  # of bulk data, which takes the multiplexer a few milliseconds


class MuxTransport(asyncio.Transport):
    """A connection whose socket the multiplexer has. After a pause, a window's worth may come."""

    def __init__(self, process: "_Process", number: int, protocol: asyncio.Protocol) -> None:
        super().__init__()
        self._process, self._number, self._protocol = process, number, protocol
        self._put = process.channel.put
        self._unpaid = 0
        self._paused = self._closing = False

    def write(self, data: bytes) -> None:  # type: ignore[override]
        if not self._closing:
            self._put(DATA, self._number, data)

    def writelines(self, parts: Iterable[bytes]) -> None:  # type: ignore[override]
        for part in parts:  # the channel joins them anyway
            self.write(part)

    def arrived(self, data: bytes) -> None:
        if not self._closing:
            self._unpaid += len(data)
            self._protocol.data_received(data)
            self._pay()

    def _pay(self) -> None:
        while self._unpaid >= WINDOW and not self._paused:
            self._unpaid -= WINDOW
            self._put(CREDIT, self._number)

    def pause_reading(self) -> None:
        self._paused = True

    def resume_reading(self) -> None:
        self._paused = False
        self._pay()

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        assert isinstance(protocol, asyncio.Protocol)
        self._protocol = protocol

    def is_closing(self) -> bool:
        return self._closing

    def close(self) -> None:
        self._closing = True
        self._put(CLOSE, self._number)

    def abort(self) -> None:
        self._put(ABORT, self._number)
        self.lost()

    def lost(self, error: OSError | None = None) -> None:
        self._closing = True
        if self._process.transports.pop(self._number, None) is not None:
            asyncio.get_running_loop().call_soon(self._protocol.connection_lost, error)


class _Process:
    """One life of the multiplexer. Sockets go to it through the ``hatch``."""

    def __init__(self, certificate: Certificate | None, on_failure: Callable[[str], None]) -> None:
        self.transports: dict[int, MuxTransport] = {}
        self.silent_ticks = self.age_ticks = 0
        self.starting_until = time.monotonic() + _START_SECONDS
        self.over = False
        self._on_failure = on_failure
        self._numbers = itertools.count(1)
        self.channel = Channel(self._on_record, lambda: self.fail("it has exited"))
        channel, their_channel = socket.socketpair()
        channel.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BACKLOG)  # so that both stay busy
        self._hatch, their_hatch = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._hatch.setblocking(False)
        with their_channel, their_hatch:
            fds = their_channel.fileno(), their_hatch.fileno()
            command = python_command("tidegraph.net.mux.process", *fds)
            self.child = subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=fds)
        secret = msgspec.json.encode(certificate)
        threading.Thread(target=self.child.communicate, args=[secret], daemon=True).start()
        loop = asyncio.get_running_loop()
        self._joining = loop.create_task(
            loop.connect_accepted_socket(lambda: self.channel, channel)
        )

    async def adopt(self, sock: socket.socket, protocol: asyncio.Protocol) -> MuxTransport:
        with sock:
            while True:
                try:
                    socket.send_fds(self._hatch, [b"."], [sock.fileno()])
                    break
                except BlockingIOError:
                    await asyncio.sleep(_RETRY_SECONDS)
        number = next(self._numbers)
        transport = self.transports[number] = MuxTransport(self, number, protocol)
        self.channel.put(OPEN, number)
        protocol.connection_made(transport)
        return transport

    def _on_record(self, kind: int, number: int, data: bytes) -> None:
        self.silent_ticks, self.starting_until = 0, 0.0
        if (transport := self.transports.get(number)) is None:
            return
        if kind in (LOST, RESET):
            transport.lost(ConnectionResetError() if kind == RESET else None)
            return
        try:
            transport.arrived(data)
        except Exception:
            # As the event loop would for a socket: one connection pays, and not all.
            logger.exception("closing a connection whose data could not be handled")
            transport.abort()

    def fail(self, reason: str) -> None:
        if not self.over:
            self.child.kill()
            self.close()
            self._on_failure(reason)

    def close(self) -> None:
        """It sends on what it has been given, and exits."""
        self.over = True
        self._hatch.close()
        self._joining.add_done_callback(lambda _: self.channel.close())
        for transport in list(self.transports.values()):
            transport.lost()


class Multiplexer:
    """Takes over new connections while ``wanted()``. Its process starts with the first."""

    def __init__(self, certificate: Certificate | None, wanted: Callable[[], bool]) -> None:
        self._certificate = certificate
        self._wanted = wanted
        self._process: _Process | None = None
        self._failures = 0
        self._calm_ticks = 0

    @property
    def pid(self) -> int:
        return self._process.child.pid if self._process else 0

    async def adopt(self, sock: socket.socket, protocol: asyncio.Protocol) -> MuxTransport | None:
        """Gives None, and leaves the socket alone, if the scheduler should serve it itself."""
        if self._failures >= MOST_FAILURES or not self._wanted():
            return None
        if self._process is None:
            try:
                self._process = _Process(self._certificate, self._failed)
            except OSError as error:
                self._failed(f"it could not be started: {error}")
                return None
        if self._process.starting_until and self._process.age_ticks > 1:
            return None  # it is slow to start, and leases are running
        return await self._process.adopt(sock, protocol)

    def is_behind(self) -> bool:
        """Whether more bulk data would only delay every connection's small messages."""
        return self._process is not None and self._process.channel.backlog > _BACKLOG

    def tick(self) -> None:
        """Silence is counted in ticks, so the scheduler's own stalls are not blamed on it."""
        self._calm_ticks += 1
        if self._calm_ticks > _FORGET_AFTER_TICKS:
            self._failures = 0
        if (process := self._process) is not None:
            process.silent_ticks += time.monotonic() > process.starting_until
            process.age_ticks += 1
            process.channel.put(ECHO, 0)
            if process.silent_ticks > SILENT_TICKS:
                process.fail("it stopped answering")

    def close(self) -> None:
        if self._process is not None:
            self._process.close()
            self._process = None
        self._wanted = lambda: False  # a stranger may still be on its way in

    def _failed(self, reason: str) -> None:
        logger.warning("the multiplexer is lost, and its connections will resume: %s", reason)
        self._process = None
        self._failures += 1
        self._calm_ticks = 0
