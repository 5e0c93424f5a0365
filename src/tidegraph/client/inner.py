"""A task as the client of its own graph. Its worker has the session: see ``protocol.tunnel``."""

import asyncio
import contextlib
import itertools
import math
import socket
from collections import deque
from collections.abc import Callable, Sequence
from types import SimpleNamespace
from typing import Any, Final, cast

import msgspec

from tidegraph.client import notices, submission
from tidegraph.client.compile.compiler import RecipeChunk, compile_graph
from tidegraph.client.connection import TICK, Connection, Patience
from tidegraph.client.job import Job, Plan, Submitter
from tidegraph.client.session import Session
from tidegraph.errors import GraphError
from tidegraph.net.failures import Rejected
from tidegraph.net.stream.dialer import Dialer
from tidegraph.net.transfer.gathering import Blob, Gatherer, batches
from tidegraph.protocol import tunnel
from tidegraph.protocol.control import Peer
from tidegraph.protocol.wire import SchedulerToClient, Welcome
from tidegraph.usercode.environment import Environment

_NO_CLIENT: Final = cast(Submitter, SimpleNamespace(progress=False))
_decode: Final = msgspec.msgpack.Decoder(tunnel.ToTask).decode


def compute(
    dsk: Any,
    keys: Any,
    open_tunnel: Callable[[], socket.socket],
    environment: Environment,
    archive: bytes,
    name: str,
    only_known: bool,
) -> Any:
    """Like ``Client.get``. It waits for a scheduler that is away, as its worker does."""
    compiled = compile_graph(dsk, keys)
    if compiled.files or compiled.at_most_once or compiled.answer.client_tasks is not None:
        raise GraphError("it writes, or has a task that is marked at_most_once")
    chunks = map(_known, compiled.recipes()) if only_known else compiled.recipes()
    chunks = itertools.chain([next(chunks)], chunks)  # most that cannot go need no session
    vars(compiled)["recipes"] = lambda: chunks
    plan, about = Plan.of(compiled, None), (0, 0, 0.0, archive)
    options = submission.Options(
        *about, is_waited_for=True, name=name[:200], is_asked_for=False, own=environment.own
    )
    with open_tunnel() as sock, contextlib.closing(_Connection(sock)) as connection:
        connection.session(Patience(math.inf))
        remote = submission.launch(
            connection, compiled, plan, options, surroundings=environment, refusable=False
        )
        job = Job(_NO_CLIENT, connection, remote, plan, compiled)
        while not remote.settled.wait(TICK):
            notices.show_printed(remote.notices)
            if remote.failing:  # its other runs need not be waited for
                raise job._explain(remote.failing)
        job.wait()
        if any(output is None for output in remote.outputs):
            raise GraphError("a result is None, so it may be there to change the task's objects")
        return job.result()


def _known(chunk: RecipeChunk) -> RecipeChunk:
    if not chunk.harmless:
        raise GraphError(
            "its code may change the task's objects. If it does not, set Dask's option "
            "tidegraph.spread to True"
        )
    return chunk


class _Tunnel:
    """Does for a session what its ``Dialer`` and its ``Gatherer`` would."""

    cluster = mark = welcome = None
    connected, moved = False, 0  # so a close does not linger

    def __init__(
        self, owner: Connection, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._owner, self._reader, self._writer = owner, reader, writer
        self._epoch = 0
        self._gathering: deque[tuple[dict[int, Blob], asyncio.Event]] = deque()
        self._reading = asyncio.create_task(self._read())

    def send(self, messages: Sequence[Any]) -> None:
        self._write(tunnel.Send(self._epoch, list(messages)))

    async def writable(self) -> None:
        with contextlib.suppress(ConnectionError):
            await self._writer.drain()

    async def fetch(self, peer: Peer, sizes: dict[int, int], have: dict[int, Blob]) -> None:
        for batch in batches(sizes):
            self._gathering.append((have, answered := asyncio.Event()))
            self._write(tunnel.Gather(peer.worker, {value: sizes[value] for value in batch}))
            await answered.wait()
            if batch[-1] not in have:
                return

    def restart(self, reason: str) -> None:
        self._reading.cancel()
        self._owner.dial_failed(Rejected(reason))
        self._owner.ended(reason)

    async def close(self, timeout: float) -> None:
        self._reading.cancel()
        self._writer.transport.abort()

    def _write(self, message: tunnel.ToWorker) -> None:
        if not self._writer.is_closing():
            self._writer.write(tunnel.framed(message))

    async def _read(self) -> None:
        read, owner = self._reader.readexactly, self._owner
        try:
            while True:
                (length,) = tunnel.LENGTH.unpack(await read(tunnel.LENGTH.size))
                match _decode(await read(length)):
                    case Welcome() as welcome:
                        before, self._epoch = self._epoch, welcome.epoch
                        owner.rejoined(welcome) if before else owner.joined(welcome)
                    case tunnel.Heard(messages):
                        owner.received(messages)
                    case tunnel.Gathered(sizes):
                        have, answered = self._gathering.popleft()
                        for value, size in sizes.items():
                            have[value] = bytearray(await read(size))
                        answered.set()
                    case tunnel.Over(reason):
                        return self.restart(reason)
        except Exception as error:
            self.restart(f"its worker has ended its session: {error!r}")


class _Session(Session):
    def _gatherer(self) -> Gatherer:
        self.compares_mounts = False  # the graph has those of the task's own client
        return cast(Gatherer, SimpleNamespace(fetch=cast(_Tunnel, self.dialer).fetch, close=bool))


class _Connection(Connection):
    def __init__(self, sock: socket.socket) -> None:
        self._socket = sock
        super().__init__("/", compares_versions=False)

    async def _dial(self) -> Dialer[SchedulerToClient]:
        streams = await asyncio.open_unix_connection(sock=self._socket.dup())
        return cast(Dialer[SchedulerToClient], _Tunnel(self, *streams))

    def _begin(self, welcome: Welcome) -> Session:
        return _Session(self._dialer, welcome)

    def unavailable(self) -> Any:
        return GraphError(str(self._trouble))
