"""A session that a worker has for one of its tasks, which so needs no credentials of its own."""

import asyncio
import contextlib
import logging
import socket
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.net.failures import ClusterFileError, Rejected
from tidegraph.net.stream.dialer import client_dialer
from tidegraph.net.stream.frames import MAX_FRAME
from tidegraph.net.transfer.gathering import Blob, Gatherer
from tidegraph.protocol import tunnel
from tidegraph.protocol.control import Peer
from tidegraph.protocol.jobs import Outputs
from tidegraph.protocol.names import Record
from tidegraph.protocol.wire import (
    ClientHello,
    Parent,
    RelayPiece,
    RelayRefused,
    SchedulerToClient,
    Synced,
    Welcome,
)
from tidegraph.version import library_versions

logger = logging.getLogger(__name__)

_decode: Final = msgspec.msgpack.Decoder(tunnel.ToWorker).decode
_serving: Final[set[asyncio.Task[None]]] = set()


class Tunnel:
    """``far_end`` is a descriptor for the executor. Nonsense from there ends the session."""

    def __init__(self, cluster_file: Path, worker: int, graph: int) -> None:
        self._cluster_file, self._parent = cluster_file, Parent(worker, graph)
        self._gatherer: Gatherer | None = None
        self._announced: set[int] = set()
        self._holders: dict[int, Peer] = {}
        near, far = socket.socketpair()
        self.far_end = far.detach()
        self._task = asyncio.create_task(self._serve(near))
        _serving.add(self._task)
        self._task.add_done_callback(_serving.discard)
        self._task.add_done_callback(lambda _: near.close())

    def close(self) -> None:
        if not self._task.cancelling():
            self._task.cancel()

    async def _serve(self, near: socket.socket) -> None:
        reader, self._writer = await asyncio.open_unix_connection(sock=near.dup())
        self._dialer = dialer = client_dialer(self._cluster_file, self)
        try:
            while True:
                await self._writer.drain()  # or a task could ask until the answers fill our memory
                (length,) = tunnel.LENGTH.unpack(await reader.readexactly(tunnel.LENGTH.size))
                if length > MAX_FRAME:
                    raise ValueError("a message is too long")
                message = _decode(await reader.readexactly(length))
                if isinstance(message, tunnel.Gather):
                    await self._gather(message)
                elif dialer.welcome and dialer.welcome.epoch == message.epoch:
                    dialer.send(message.messages)
                    await dialer.writable()
        except (EOFError, ConnectionError):
            pass
        except Exception as error:
            logger.info("A task's own session has ended: %r", error)
        finally:
            self._writer.transport.abort()
            if self._gatherer is not None:
                self._gatherer.close()
            await asyncio.shield(dialer.close(timeout=0.0))

    async def _gather(self, wanted: tunnel.Gather) -> None:
        """The worker may read any value, and the task only its own graph's outputs."""
        if self._gatherer is None or not self._announced.issuperset(wanted.sizes):
            raise ValueError("it asks for a value that was not announced to it")
        have: dict[int, Blob] = {}
        await self._gatherer.fetch(self._holders[wanted.holder], wanted.sizes, have)
        self._tell(tunnel.Gathered({value: len(data) for value, data in have.items()}))
        self._writer.writelines(have.values())
        await self._writer.drain()

    def _tell(self, message: Record) -> None:
        with contextlib.suppress(RuntimeError):  # the executor has closed its end
            self._writer.write(tunnel.framed(message))

    # For the dialer.

    def hello(self) -> ClientHello:
        return ClientHello("", library_versions(), parent=self._parent)

    def joined(self, welcome: Welcome) -> None:
        assert self._dialer.cluster is not None
        self._gatherer = Gatherer(
            self._dialer.cluster, welcome.origin, lambda pull: self._dialer.send([pull])
        )
        self._tell(welcome)

    def rejoined(self, welcome: Welcome) -> None:
        self._tell(welcome)

    def received(self, messages: list[SchedulerToClient]) -> None:
        assert self._gatherer is not None
        heard: list[SchedulerToClient] = []
        for message in messages:
            if isinstance(message, RelayPiece | RelayRefused):
                self._gatherer.relay.answered(message)
                continue
            heard.append(message)
            if isinstance(message, Synced):
                self._dialer.mark = message.mark
            elif isinstance(message, Outputs):
                self._announced.update(memoryview(message.assignments).cast("q"))
                self._holders |= {peer.worker: peer for peer in message.peers}
        self._tell(tunnel.Heard(heard))

    def link_changed(self, up: bool) -> None:
        """The task waits, as its worker does."""

    def ended(self, reason: str) -> None:
        self._dialer.retire()
        self._tell(tunnel.Over(reason))

    def dial_failed(self, error: OSError) -> None:
        cannot_begin = self._gatherer is None and isinstance(error, ClusterFileError)
        if cannot_begin or isinstance(error, Rejected):
            self.ended(str(error))
