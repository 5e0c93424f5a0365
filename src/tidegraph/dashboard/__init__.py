"""The scheduler's HTTP port. It tells a supervisor's probe whether the event loop is turning."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import Final

from tidegraph.net.sockets import listen, split_address

_REQUEST_BYTES: Final = 8192
_REQUEST_SECONDS: Final = 5.0


@contextlib.asynccontextmanager
async def serving(address: str) -> AsyncIterator[None]:
    """Answer ``GET /healthz`` at ``HOST:PORT``. That reveals nothing, so anyone may ask."""
    host, port = split_address(address)
    server = await asyncio.start_server(_answer, sock=listen(host, [port]), limit=_REQUEST_BYTES)
    with contextlib.closing(server):
        yield


async def _answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with (
        contextlib.closing(writer),
        contextlib.suppress(OSError, EOFError, asyncio.LimitOverrunError),
    ):
        request = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), _REQUEST_SECONDS)
        status = b"200 OK" if request.startswith(b"GET /healthz ") else b"404 Not Found"
        writer.write(b"HTTP/1.1 %b\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % status)
