"""Many connections' bytes on one local socket, between the scheduler and its multiplexer.

Records gather and leave in one write, so a turn of the event loop costs one system call however
many connections spoke in it.
"""

import asyncio
import struct
import time
from collections.abc import Callable
from typing import Final, cast

from tidegraph.net.reassembly import Reassembler

# Kinds of record.
DATA: Final = 0
OPEN: Final = 1  # the connection's socket has been sent on the side
CREDIT: Final = 2  # the scheduler is ready for another ``WINDOW`` of it
CLOSE: Final = 3  # once what was written has left
ABORT: Final = 4
LOST: Final = 5
ECHO: Final = 6  # a sign of life, which is about no connection
RESET: Final = 7  # it is lost, by a reset from the other end

WINDOW: Final = 256 << 10
"""Once a connection has brought this many bytes, it is not read again until it has credit.

Both ends count them, so the request for credit is the data itself.
"""

_HEADER = struct.Struct("<BQI")  # kind, connection, length


class Channel(Reassembler):
    """One end. It writes at once if it has been quiet for ``spacing`` seconds, and else then."""

    def __init__(
        self,
        on_record: Callable[[int, int, bytes], None],
        on_lost: Callable[[], None],
        spacing: float = 0.0,
    ) -> None:
        super().__init__()
        self._on_record = on_record
        self._on_lost = on_lost
        self._spacing = spacing
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._unsent: list[bytes] = []
        self._sent_at = 0.0
        self._ended = False

    def put(self, kind: int, connection: int, data: bytes = b"") -> None:
        if not self._unsent:
            wait = self._spacing and self._sent_at + self._spacing - time.monotonic()
            if wait > 0:
                self._loop.call_later(wait, self._flush)
            else:
                self._loop.call_soon(self._flush)
        self._unsent += (_HEADER.pack(kind, connection, len(data)), data)

    @property
    def backlog(self) -> int:
        return self._transport.get_write_buffer_size() if self._transport else 0

    def close(self) -> None:
        self._flush()
        self._ended = True
        if self._transport is not None and not self._transport.is_closing():
            # Were it closed outright, the other end's next write would fail, and it would stop
            # without reading our last records.
            self._transport.write_eof()

    def _flush(self) -> None:
        if self._transport is not None and self._unsent:
            unsent, self._unsent = self._unsent, []
            if not (self._ended or self._transport.is_closing()):
                self._transport.write(b"".join(unsent))
            self._sent_at = time.monotonic()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._flush()

    def connection_lost(self, exc: Exception | None) -> None:
        self._on_lost()

    def data_received(self, data: bytes) -> None:
        if self._parts:
            data = self._rejoin(data)
        size, start = len(data), 0
        while start < size:
            end = body = start + _HEADER.size
            if body <= size:
                kind, connection, length = _HEADER.unpack_from(data, start)
                end += length
            if end > size:
                self._keep(data[start:], end - size)
                return
            self._on_record(kind, connection, data[body:end])
            start = end
