"""Send a graph to the scheduler while it is still being pickled.

The caller's thread produces parcels and the connection's loop sends them. Each graph's first
bytes go at once, and the rest only while the stream has room. So a small graph waits for at most
one window of a large one, however much of that is still to come.
"""

import asyncio
import threading
import time
from collections import deque
from collections.abc import Iterator, Mapping
from typing import Final, NamedTuple

from tidegraph.client import storing
from tidegraph.client.compile.compiler import CompiledGraph, RecipeChunk
from tidegraph.client.session import Session
from tidegraph.errors import GraphError
from tidegraph.graph.recipes import blobs
from tidegraph.protocol import wire
from tidegraph.protocol.names import Record
from tidegraph.usercode.environment import Environment, pack_preamble

_FRAME_BYTES: Final = 256 << 10
_MOST_QUEUED: Final = 256 << 20  # past this, pickling waits for the network or for admission
_GIVE_WAY_SECONDS: Final = 0.001  # a third of what a chunk of the simplest tasks takes to pickle


class Parcel(NamedTuple):
    message: Record
    size: int


def structure_parcels(graph: int, compiled: CompiledGraph) -> Iterator[Parcel]:
    for part in compiled.structure(graph):
        yield Parcel(part, 2 * len(part.input_counts) + len(part.inputs))


def preamble_parcel(
    graph: int, environment: Environment, first: RecipeChunk, may_be_known: bool = False
) -> Parcel:
    assert first.preamble is not None
    data = pack_preamble(first.preamble, environment)
    if len(data) > wire.ITEM_BYTES:  # for which the scheduler would end the session
        raise GraphError(
            f"the settings and paths that tasks are to see take {len(data):,} bytes, which is too "
            "many: pass large values as arguments, and not in Dask's configuration"
        )
    prefix = environment.own.prefix if environment.own else ""
    return Parcel(wire.Preamble(graph, data, prefix=prefix, is_known=may_be_known), len(data))


def blob_parcels(graph: int, blob: int, data: bytes) -> Iterator[Parcel]:
    names = blob >= blobs.RESERVED and blob % 2 == 0
    for offset in range(0, len(data) or 1, _FRAME_BYTES):
        piece = data[offset : offset + _FRAME_BYTES]
        yield Parcel(wire.BlobPiece(graph, blob, offset, len(data), piece, names), len(piece))


def recipe_parcels(graph: int, chunk: RecipeChunk, side_effects: bool = True) -> Iterator[Parcel]:
    """``side_effects`` is whether code that we do not know may have any."""
    for blob, data in chunk.blobs:
        yield from blob_parcels(graph, blob, data)
    harmless = chunk.harmless or not side_effects
    message = wire.RecipeChunk(graph, chunk.tasks, chunk.lengths, chunk.data, harmless)
    yield Parcel(message, len(chunk.data))


class Upload:
    """The parcels of one graph that have not been sent. Each counter has only one writer."""

    def __init__(self, session: Session, *, admitted: bool) -> None:
        self.moved = threading.Event()  # something was sent, or nothing more will be
        self.begun = threading.Event()  # its stored blobs and its first frame have arrived
        self._session = session
        self._queue: deque[Parcel] = deque()
        self._added = 0
        self._sent = 0
        self._admitted = admitted
        self._stopped = False
        self._stored: Mapping[bytes, bytes] = {}  # which must be there before any parcel goes
        self._pumping = False

    # For the caller's thread.

    def add(self, parcel: Parcel) -> bool:
        """Queue a parcel, and say whether a frame's worth has built up since the last time."""
        before = self._added
        self._added += parcel.size
        self._queue.append(parcel)
        return before // _FRAME_BYTES != self._added // _FRAME_BYTES

    def rest_on(self, stored: Mapping[bytes, bytes]) -> None:
        """Before it is opened. These are read later, so they must not change."""
        self._stored = stored

    def give_way(self) -> None:
        """Leave the GIL to the loop until it has sent what is queued, but only for a moment.

        Pickling drops the GIL often and retakes it at once. Each time, the loop's thread starts its
        wait for a forced switch afresh, so it could send nothing until the last task was pickled.
        """
        deadline = time.monotonic() + _GIVE_WAY_SECONDS
        while self.pending and self.moved.wait(deadline - time.monotonic()):
            self.moved.clear()

    @property
    def full(self) -> bool:
        return not self._stopped and self._added - self._sent > _MOST_QUEUED

    @property
    def pending(self) -> bool:
        return not self._stopped and bool(self._queue)

    # On the loop.

    def first_frame(self) -> list[Record]:
        """What may go along with the ``Submit``, whether or not the stream has room."""
        return self._take() if self._admitted and not self._stored else []

    def begin(self, graph: int) -> None:
        """Once the ``Submit`` has gone."""
        if self._stored:
            self._session.spawn(self._store(graph))
        self.pump()

    async def _store(self, graph: int) -> None:
        await storing.store(self._session, graph, self._stored, lambda: not self._stopped)
        self._stored = {}
        if not self._stopped and (first := self.first_frame()):
            self._session.send(*first)
            self.moved.set()
        self.pump()
        await self._session.ask(wire.AskProgress, graph)
        self.begun.set()

    def admit(self) -> None:
        self._admitted = True
        self.pump()

    def pump(self) -> None:
        if self._admitted and self.pending and not (self._pumping or self._stored):
            self._pumping = True
            self._session.spawn(self._send_all())

    def stop(self) -> None:
        self._stopped = True
        self._queue.clear()
        self.begun.set()
        self.moved.set()

    async def _send_all(self) -> None:
        while self.pending:
            await self._session.dialer.writable()
            if self.pending:
                self._session.send(*self._take())
                self.moved.set()
                await asyncio.sleep(0)  # other graphs' turn
        self._pumping = False

    def _take(self) -> list[Record]:
        messages = []
        limit = self._sent + _FRAME_BYTES
        while self._queue and self._sent < limit:
            message, size = self._queue.popleft()
            messages.append(message)
            self._sent += size
        return messages
