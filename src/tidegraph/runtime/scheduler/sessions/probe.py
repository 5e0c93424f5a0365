"""Look for proof that a worker's process has gone, which saves waiting out its lease.

A refused connection is not enough. A firewall can refuse for a living worker, which would go on
starting tasks after it had been declared dead. But a firewall resets a connection, and only the
far end closes one in good order. So an idle connection is kept to each worker's port, and a refusal
counts once that has been closed. The control link will not do: a process that dies with bytes
unread resets its connection too.
"""

import asyncio
import socket
import time
from collections.abc import Callable
from typing import cast

from tidegraph.net.auth.handshake import Identity, Ticket
from tidegraph.net.connections import dial, identify
from tidegraph.net.failures import HandshakeError

_TIMEOUT = 3.0
_PAUSES = (0.001, 0.005, 0.025, 0.125, 0.5, 0.0)
_FIRST_REDIAL, _LONGEST_REDIAL = 0.25, 30.0
_DIALS_AT_ONCE, _DIALS_APART = 2, 0.005


class _Idler(asyncio.Protocol):
    """Keeps the bare socket, since TLS has buffers and does not say how a connection ended."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.socket: socket.socket = transport.get_extra_info("socket").dup()
        cast(asyncio.Transport, transport).abort()


class Pace:
    """Spreads out a scheduler's idle connections, whose TLS handshakes cost milliseconds each.

    Turns come back by the clock, so that ports which never answer hold nobody up.
    """

    def __init__(self) -> None:
        self._turns = asyncio.Semaphore(_DIALS_AT_ONCE)

    @property
    def saturated(self) -> bool:
        return self._turns.locked()

    async def turn(self) -> None:
        await self._turns.acquire()
        asyncio.get_running_loop().call_later(_DIALS_APART, self._turns.release)


class Probe:
    """Watches one worker's port until ``close``."""

    def __init__(
        self,
        address: str,
        ticket: Ticket,
        worker: Identity,
        linked: Callable[[], bool],
        pace: Pace,
        doubt_until: float = 0.0,
    ) -> None:
        """A restarted scheduler has had no idle connection. It says when a refusal will do."""
        self._doubt_until = doubt_until
        self._address = address
        self._ticket = ticket
        self._worker = worker
        self._linked = linked
        self._pace = pace
        self._hung_up = False  # the latest idle connection was closed from the far end
        self._joining = True  # it is too soon for there to have been one
        self._idling = asyncio.create_task(self._idle())

    def close(self) -> None:
        self._idling.cancel()

    async def has_exited(self) -> bool:
        """True if it has hung up and nothing listens, or if a later incarnation answers."""
        if self._ticket.tls is not None and not self._hung_up:
            await self._pace.turn()  # when every link breaks at once, resuming them comes first
        for pause in _PAUSES:
            if self._linked():
                return False
            try:
                identity = await identify(self._address, self._ticket, _TIMEOUT)
            except TimeoutError:
                return False
            except OSError as error:
                enough = self._joining and time.monotonic() >= self._doubt_until
                if isinstance(error, ConnectionRefusedError) and (self._hung_up or enough):
                    return True
                # A dying process closes its sockets one by one, and we may be between two.
                await asyncio.sleep(pause)
            else:
                return identity > self._worker
        return False

    async def _wait_in_line(self) -> None:
        """A wait can take seconds, which is too long to believe a refusal alone."""
        joining, saturated = self._joining, self._pace.saturated
        self._joining &= not saturated
        await self._pace.turn()
        if saturated:
            self._joining = joining and self._linked()

    async def _idle(self) -> None:
        receive, pause = asyncio.get_running_loop().sock_recv, _FIRST_REDIAL
        while True:
            if self._ticket.tls is not None:
                await self._wait_in_line()
            try:
                idler = await dial(self._address, self._ticket, lambda _: _Idler())
                with idler.socket:
                    self._hung_up = self._joining = False
                    pause = _FIRST_REDIAL
                    self._hung_up = not await receive(idler.socket, 1)
            except OSError as error:
                # A handshake that was cut off may be the first sign of a death.
                cut_off = type(error) in (HandshakeError, ConnectionResetError)
                if self._linked() and not (cut_off and pause == _FIRST_REDIAL):
                    self._joining = False
            await asyncio.sleep(pause)
            pause = min(2 * pause, _LONGEST_REDIAL)
