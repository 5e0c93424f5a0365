"""Put questions to a running scheduler, one at a time."""

import asyncio
import contextlib
import getpass
import itertools
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, Final, TypeVar

from tidegraph.errors import ClusterError, SchedulerUnavailable
from tidegraph.eventlog.keys import KeyNames
from tidegraph.graph.recipes.blobs import names_blob_id
from tidegraph.net.failures import ClusterFileError
from tidegraph.net.stream.dialer import client_dialer
from tidegraph.protocol import wire
from tidegraph.protocol.names import Record

_PATIENCE: Final = 10.0

_T = TypeVar("_T")


class Refused(ClusterError):
    """The scheduler would not answer, or do as it was asked."""


class Conversation:
    """One client session. The first fault ends it, since a command can simply be run again."""

    def __init__(self, cluster_file: Path) -> None:
        self.origin = 0
        self._inbox: asyncio.Queue[Record | ClusterError] = asyncio.Queue()
        self._requests = itertools.count(1)
        self._dialer = client_dialer(cluster_file, self)

    async def status(self) -> wire.StatusReport:
        report: wire.StatusReport = await self.ask(wire.AskStatus)
        return report

    async def ask(self, query: Callable[..., wire.Query], *arguments: object) -> Any:
        self._dialer.send([query(next(self._requests), *arguments)])
        answer = await self.receive(wire.Answer, None if query is wire.AskStory else _PATIENCE)
        if answer.error:
            raise Refused(answer.error)
        return answer.result

    async def blob(self, graph: int, blob: int) -> bytes:
        data = b""
        while True:
            self._dialer.send([wire.PullBlob(graph, blob, len(data))])
            piece = await self.receive(wire.BlobPiece)
            if piece.size == wire.MISSING:
                raise Refused(f"graph {graph} has ended")
            data += piece.data
            if len(data) >= piece.size:
                return data

    async def keys(self, tasks: list[tuple[int, int]]) -> dict[tuple[int, int], str]:
        """The keys of these (graph, task) pairs, as far as they can still be had."""
        found = {}
        names: dict[tuple[int, int], KeyNames] = {}
        for graph, task in tasks:
            blob = names_blob_id(task)
            with contextlib.suppress(Refused):
                if (graph, blob) not in names:
                    names[graph, blob] = KeyNames()
                    names[graph, blob].add(blob, await self.blob(graph, blob))
                found[graph, task] = repr(names[graph, blob].key(task))
        return found

    async def receive(self, kind: type[_T], patience: float | None = _PATIENCE) -> _T:
        while True:
            try:
                message = await asyncio.wait_for(self._inbox.get(), patience)
            except TimeoutError:
                raise SchedulerUnavailable(f"no answer within {_PATIENCE:g} s") from None
            if isinstance(message, ClusterError):
                raise message
            if isinstance(message, kind):
                return message

    async def close(self) -> None:
        await self._dialer.close()

    # What the dialer calls.

    def hello(self) -> wire.Hello:
        try:
            return wire.ClientHello(getpass.getuser())
        except (KeyError, OSError):  # a container's user often has no name
            return wire.ClientHello("operator")

    def joined(self, welcome: wire.Welcome) -> None:
        self.origin = welcome.origin
        self._inbox.put_nowait(welcome)

    def rejoined(self, welcome: wire.Welcome) -> None:
        self.ended("the scheduler has restarted")

    def received(self, messages: list[wire.SchedulerToClient]) -> None:
        for message in messages:
            self._inbox.put_nowait(message)

    def link_changed(self, up: bool) -> None:
        pass

    def ended(self, reason: str) -> None:
        self._inbox.put_nowait(SchedulerUnavailable(reason))

    def dial_failed(self, error: OSError) -> None:
        what = "" if isinstance(error, ClusterFileError) else "cannot reach the scheduler: "
        self._inbox.put_nowait(SchedulerUnavailable(f"{what}{error}"))


def converse(cluster_file: Path, talk: Callable[[Conversation], Awaitable[_T]]) -> _T:
    """Connect, let ``talk`` ask what it likes, and hang up."""

    async def run() -> _T:
        conversation = Conversation(cluster_file)
        try:
            await conversation.receive(wire.Welcome)
            return await talk(conversation)
        finally:
            await conversation.close()

    return asyncio.run(run())
