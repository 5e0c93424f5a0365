"""Shared by the tests of connections and of the scheduler's process."""

import asyncio
import contextlib
import functools
from collections.abc import Callable

import uvloop

from tidegraph.net.clusterfile import Certificates, ClusterFile
from tidegraph.net.credentials import Credential
from tidegraph.net.sockets import split_address
from tidegraph.net.tls import generate_certificate
from tidegraph.protocol.wire import ClientHello

PATIENCE = 30.0


def on_loop(test):
    """Run an async test, and fail it if any callback raised meanwhile."""

    @functools.wraps(test)
    def run(*args, **kwargs):
        escaped = []

        async def main():
            asyncio.get_running_loop().set_exception_handler(lambda _, info: escaped.append(info))
            await test(*args, **kwargs)

        uvloop.run(main())
        assert not escaped

    return run


async def until(condition: Callable[[], object]):
    async with asyncio.timeout(PATIENCE):
        while not (outcome := condition()):
            await asyncio.sleep(0.002)
    return outcome


def new_cluster(address: str, tls: bool = False) -> ClusterFile:
    certificates = None
    if tls:
        certificates = Certificates(generate_certificate("a"), generate_certificate("b"))
    return ClusterFile(address, Credential.generate(), certificates)


class Recorder:
    """A dialer's handler that remembers everything."""

    def __init__(self, hello=None):
        self._hello = hello or ClientHello("ada")
        self.welcomes, self.messages, self.links, self.ends, self.failures = [], [], [], [], []

    def hello(self):
        return self._hello

    def joined(self, welcome):
        self.welcomes.append(welcome)

    def received(self, messages):
        self.messages += messages

    def link_changed(self, up):
        self.links.append(up)

    def ended(self, reason):
        self.ends.append(reason)

    def dial_failed(self, error):
        self.failures.append(error)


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

    def silence(self):
        """Present connections stay open and carry nothing more. New ones work."""
        self._silenced |= self._writers

    async def _carry(self, near_reader, near):
        with contextlib.suppress(OSError, asyncio.CancelledError):
            try:
                far_reader, far = await asyncio.open_connection(*split_address(self.target))
                self._writers |= {near, far}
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
