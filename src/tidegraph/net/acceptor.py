"""Where connections wait until they have shown credentials. Every port has one."""

import asyncio
import contextlib
import logging
import socket
import weakref
from collections.abc import Awaitable, Callable
from typing import Final

from tidegraph.net.auth import handshake
from tidegraph.net.failures import Rejected
from tidegraph.net.sockets import has_vanished, tune

logger = logging.getLogger(__name__)

MAX_STRANGERS: Final = 1024
_ACCEPTS_PER_TURN = 32
_SWEEP_SECONDS: Final = 5.0
HANDSHAKES_PER_TURN: Final = 8  # with TLS, the steps of each take about 3 ms in all

HURRIED: Final = "client.tidegraph"
"""The name that a client asks for in the first bytes of TLS, which are not encrypted."""

_PEEK_BYTES: Final = 4096


class Turnstiles:
    """Keep handshakes from filling a turn of the event loop.

    A client gives up in seconds, so it has its own, and does not queue behind a crowd of workers.
    Anyone may claim to be one, and gains no more than the other queue has.
    """

    def __init__(self) -> None:
        self._queues = {
            hurried: asyncio.Semaphore(HANDSHAKES_PER_TURN) for hurried in (False, True)
        }

    async def pass_through(self, sock: socket.socket) -> None:
        """The stranger has spoken."""
        first = b""
        with contextlib.suppress(OSError):
            first = sock.recv(_PEEK_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        async with self._queues[HURRIED.encode() in first]:
            await asyncio.sleep(0)


class Acceptor:
    """Accepts connections, and calls ``admit`` with each one that speaks.

    ``admit`` owns the socket. It returns once it trusts the other end or has hung up, and must
    hang up if it is cancelled.

    Strangers are bounded in time and in number. At the limit the oldest is dropped, not the
    newest, so idle connections cannot shut out a real one, which needs only two round trips.
    """

    def __init__(
        self,
        sock: socket.socket,
        admit: Callable[[socket.socket], Awaitable[None]],
        timeout: float = handshake.TIMEOUT,
        max_strangers: int = MAX_STRANGERS,
    ) -> None:
        self._sock = sock
        self._admit = admit
        self._timeout = timeout
        self._max_strangers = max_strangers
        self._strangers: dict[asyncio.Task[None], None] = {}  # oldest first
        self._admitted: weakref.WeakSet[socket.socket] = weakref.WeakSet()
        self._sweep: asyncio.TimerHandle | None = None
        self._turnstiles = Turnstiles()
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
        if self._sweep is not None:
            self._sweep.cancel()
        while self._strangers:
            self._drop_oldest()

    def watch_over(self, sock: socket.socket) -> None:
        """End this connection if the other machine vanishes."""
        self._admitted.add(sock)
        if self._sweep is None:
            self._sweep = self._loop.call_later(_SWEEP_SECONDS, self._hang_up_on_the_vanished)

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
        task = self._loop.create_task(self._receive(sock, origin))
        self._strangers[task] = None
        task.add_done_callback(lambda task: self._strangers.pop(task, None))

    async def _receive(self, sock: socket.socket, origin: str) -> None:
        try:
            async with asyncio.timeout(self._timeout):
                await self._wait_in_line(sock)
                await self._admit(sock)
            self.watch_over(sock)
        except OSError as error:
            level = logging.INFO if isinstance(error, Rejected) else logging.DEBUG
            logger.log(level, "refused a connection from %s: %r", origin, error)

    def _hang_up_on_the_vanished(self) -> None:
        for sock in list(self._admitted):
            with contextlib.suppress(OSError):
                if sock.fileno() < 0:
                    self._admitted.discard(sock)
                elif has_vanished(sock):
                    self._admitted.discard(sock)
                    sock.shutdown(socket.SHUT_RDWR)  # which its owner reads as the end
        self._sweep = None
        if self._admitted:
            self._sweep = self._loop.call_later(_SWEEP_SECONDS, self._hang_up_on_the_vanished)

    async def _wait_in_line(self, sock: socket.socket) -> None:
        """Wait until the stranger has spoken, then for a turn that is not already busy."""
        spoke = asyncio.Event()
        try:
            tune(sock)
            self._loop.add_reader(sock.fileno(), spoke.set)
            try:
                await spoke.wait()
            finally:
                self._loop.remove_reader(sock.fileno())
            await self._turnstiles.pass_through(sock)
        except BaseException:
            sock.close()
            raise
