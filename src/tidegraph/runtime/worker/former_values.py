"""The values of ended incarnations, until the scheduler says that it can do without them.

See ``core.scheduler.safety.reinstating``.
"""

import asyncio
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import Final

from tidegraph.protocol.control import Offer
from tidegraph.protocol.names import CHUNK_ITEMS
from tidegraph.protocol.wire import PIECE_BYTES
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.worker.spill import Place, free_space
from tidegraph.runtime.worker.store import pieces_at
from tidegraph.values.segments import Segment, SegmentPool, Stored

_PATIENCE: Final = 10.0  # for one piece to come from the spill disk


class Remains:
    def __init__(self) -> None:
        self.heap_bytes = 0
        self._origin = 0
        self._graphs: dict[int, dict[int, Stored | Place]] = {}
        self._readers = DaemonPool(1, "tidegraph-remains")

    def __bool__(self) -> bool:
        return bool(self._graphs)

    def enter(self, origin: int) -> None:
        """Their names mean nothing to a scheduler that began with another state."""
        if origin != self._origin:
            self._origin, self._graphs, self.heap_bytes = origin, {}, 0

    def keep(self, graph: int, values: Mapping[int, Stored | Place]) -> None:
        self.forget(graph, values)
        if values:
            self._graphs.setdefault(graph, {}).update(values)
            self.heap_bytes += sum(map(_heap_bytes, values.values()))

    def forget(self, graph: int, names: Iterable[int]) -> None:
        kept = self._graphs.get(graph, {})
        gone = [kept.pop(name, b"") for name in names]
        self.heap_bytes -= sum(map(_heap_bytes, gone))
        if places := [x for x in gone if isinstance(x, Place)]:
            self._readers.run(lambda: free_space(places))
        if not kept:
            self._graphs.pop(graph, None)

    def offers(self) -> Iterator[Offer]:
        for graph, kept in self._graphs.items():
            names = list(kept)
            for start in range(0, len(names), CHUNK_ITEMS):
                yield Offer(graph, names[start : start + CHUNK_ITEMS])

    def sizes(self) -> dict[int, dict[int, int]]:
        """By graph, and then by name."""
        return {
            graph: {name: x.size if isinstance(x, Place) else len(x) for name, x in kept.items()}
            for graph, kept in self._graphs.items()
        }

    def pieces_of(self, name: int) -> Iterator[memoryview]:
        """As a store's, for another thread."""
        return pieces_at(self._find(name))

    def _find(self, name: int) -> Stored | Place | None:
        found = (kept.get(name) for kept in list(self._graphs.values()))
        return next((value for value in found if value is not None), None)

    async def restore(self, names: list[int], pool: SegmentPool) -> dict[int, Stored]:
        """Those of the values that are intact. Raises ``TimeoutError`` if the disk hangs."""
        found: dict[int, Stored] = {}
        for name in names:
            value = self._find(name)
            if isinstance(value, Place):
                value = await self._load(name, value, pool)
            elif isinstance(value, Segment):  # whose pool has closed
                about = value.fd, name, value.size, os.fstat(value.fd).st_ino
                value = pool.adopt(os.getpid(), *about) or bytes(value.view())
            if value is not None:
                found[name] = value
        return found

    async def _load(self, name: int, place: Place, pool: SegmentPool) -> Stored | None:
        stored, room = pool.allocate(name, place.size)
        for at in range(0, place.size, PIECE_BYTES):

            def read(at: int = at, _: Stored = stored) -> bool:  # a hung read must keep its room
                return place.read_into(room[at : at + PIECE_BYTES], at)

            if not await asyncio.wait_for(self._readers.run(read), _PATIENCE):
                return None
        pool.seal(name, stored)
        return stored


def _heap_bytes(value: Stored | Place) -> int:
    return 0 if isinstance(value, Segment | Place) else len(value)
