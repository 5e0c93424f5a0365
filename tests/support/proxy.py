"""A proxy on the test's own event loop, so that a fault can fall between any two reads.

It has no queue, and so it cannot hold bytes back and deliver them later. ``tests/faults/proxy.py``
can, from a thread, for tests of whole processes.
"""

import asyncio
import contextlib
from collections.abc import Callable

from tidegraph.net.sockets import split_address


class Proxy:
    """A TCP proxy that can cut, silence, slow and damage the connections through it."""

    def __init__(self, target: str):
        self.target = target
        self.address = ""
        self.tamper: Callable[[bytes], bytes] = lambda data: data
        self.read_size = 1 << 16
        self.pause = 0.0  # after each read
        self.seen = bytearray()
        self._writers: set[asyncio.StreamWriter] = set()
        self._to_target: set[asyncio.StreamWriter] = set()
        self._silenced: set[asyncio.StreamWriter] = set()

    async def __aenter__(self):
        self._server = await asyncio.start_server(self._carry, "127.0.0.1")
        self.address = f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_):
        self._server.close()
        self.cut()
        await asyncio.sleep(0.01)

    def cut(self):
        for writer in self._writers:
            writer.transport.abort()
        self._writers.clear()

    def silence(self, *, but_replies: bool = False):
        """Present connections stay open and carry nothing more. New ones work."""
        self._silenced |= self._to_target if but_replies else self._writers

    async def _carry(self, near_reader, near):
        with contextlib.suppress(OSError, asyncio.CancelledError):
            try:
                far_reader, far = await asyncio.open_connection(*split_address(self.target))
                self._writers |= {near, far}
                self._to_target.add(far)
                await asyncio.gather(self._pump(near_reader, far), self._pump(far_reader, near))
            finally:
                near.close()

    async def _pump(self, reader, writer):
        with contextlib.suppress(OSError):
            while (data := await reader.read(self.read_size)) and not writer.is_closing():
                if writer not in self._silenced:
                    self.seen += data
                    writer.write(self.tamper(data))
                    await writer.drain()
                    await asyncio.sleep(self.pause)
        if writer not in self._silenced:
            writer.close()
