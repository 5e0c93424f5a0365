"""A TCP proxy that can delay, stall, reset and corrupt what passes through it."""

import asyncio
import contextlib
import math
import socket
import time
from collections.abc import Callable, Container
from dataclasses import dataclass

_CHUNK = 1 << 18
_WINDOW = 64  # chunks in flight, each way
_LARGE = 1 << 14  # a chunk this long is mostly a value's bytes

Cut = tuple[int, str]
"""A target's port, and "to" or "from". Nothing passes that way, whoever has dialed."""


@dataclass
class Way:
    """One direction of a link."""

    delay: float = 0.0
    stalled: bool = False  # as when packets are lost: nothing arrives, and nobody is told
    corrupting: bool = False
    allowance: float = math.inf  # bytes that may yet pass; the rest wait, as in a stall
    rate: float = math.inf  # bytes a second, which its connections share
    free_at: float = 0.0
    tamper: Callable[[bytes], bytes | None] = bytes  # None cuts the connection

    def heal(self) -> None:
        vars(self).update(vars(Way()))


class Link:
    """Carries every connection from ``listener`` to ``target``."""

    def __init__(
        self, listener: socket.socket, target: tuple[str, int], cuts: Container[Cut] = ()
    ) -> None:
        self.port: int = listener.getsockname()[1]
        self.out, self.back = Way(), Way()  # from the end that dialed, and to it
        self.resetting = False
        self._listener = listener
        self.target = target
        self._cuts = cuts  # which other links may share, and ``heal`` leaves alone
        self._connections: set[asyncio.Task[None]] = set()

    async def open(self) -> "Link":
        self._server = await asyncio.start_server(self._accept, sock=self._listener, limit=_CHUNK)
        return self

    def reset(self) -> None:
        """Break every connection, and lose what was in flight."""
        for connection in self._connections:
            connection.cancel()

    def heal(self) -> None:
        self.resetting = False
        for way in (self.out, self.back):
            way.heal()

    def refuse(self) -> None:
        """Stop listening. What is in flight still arrives."""
        self._server.close()

    def _accept(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if self.resetting:
            writer.transport.abort()
            return
        connection = asyncio.create_task(self._connect(reader, writer))
        self._connections.add(connection)
        connection.add_done_callback(self._connections.discard)
        connection.add_done_callback(lambda _: writer.close())

    async def _connect(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        host, port = self.target
        with contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(host, port, limit=_CHUNK)
            with contextlib.closing(far_writer):
                await asyncio.gather(
                    carry(reader, far_writer, self.out, is_cut=lambda: (port, "to") in self._cuts),
                    carry(
                        far_reader, writer, self.back, is_cut=lambda: (port, "from") in self._cuts
                    ),
                )


async def carry(
    source: asyncio.StreamReader,
    sink: asyncio.StreamWriter,
    way: Way,
    chunk: int = _CHUNK,
    window: int = _WINDOW,
    is_cut: Callable[[], bool] = bool,
) -> None:
    """Pass bytes on until either end closes. A ``window`` of 0 never holds the sender up."""
    flight: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(window)

    async def take() -> None:
        with contextlib.suppress(OSError):
            while data := await source.read(chunk):
                await flight.put((time.monotonic(), data))
        await flight.put((time.monotonic(), b""))

    taking = asyncio.create_task(take())
    try:
        while True:
            sent, data = await flight.get()
            while (
                way.stalled or is_cut() or way.allowance <= 0 or time.monotonic() < sent + way.delay
            ):
                await asyncio.sleep(0.01)
            if way.rate < math.inf:
                way.free_at = max(way.free_at, time.monotonic()) + len(data) / way.rate
                await asyncio.sleep(way.free_at - time.monotonic())
            if not data or sink.is_closing():
                return
            if way.corrupting and len(data) >= _LARGE:
                middle = len(data) // 2
                data = data[:middle] + bytes([data[middle] ^ 0x10]) + data[middle + 1 :]
            if (passed := way.tamper(data)) is None:
                return
            way.allowance -= len(data)
            sink.write(passed)
            await sink.drain()
    except OSError:
        pass
    finally:
        taking.cancel()
        sink.close()
