"""Cut bundles out of the splits that this worker holds, in memory or on disk.

A bundle is never put together here. Each piece of it is read from the splits when it is asked for,
so serving one takes a megabyte however large it is, and nothing is remembered of the requester.
Threads do the copying, unless the ranges are so short that it is mostly the interpreter's work.
"""

import asyncio
import contextlib
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING, Final

from tidegraph.net.transfer.porters import HEAVY
from tidegraph.net.transfer.server import Source
from tidegraph.protocol.control import Slice
from tidegraph.protocol.wire import MISSING, PIECE_BYTES
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.worker.store import Store
from tidegraph.values.headers import BUNDLE_HEADER, NOT_PIECES, PIECES_HEADER, TOO_LARGE, refusal
from tidegraph.values.segments import Segment, Stored, prefault

if TYPE_CHECKING:
    from tidegraph.values.pieces import Catalog, Layout

_CATALOG_SECONDS: Final = 5.0  # one that is not used for so long is dropped, within as long again
_SPLITS_PER_TURN: Final = 256  # of the event loop
_SHORT_RANGE: Final = 2 << 10
_FEW_RANGES: Final = 4  # in a piece
_CUTTERS: Final = 4
_MISSING: Final = MISSING, memoryview(b"")


class Slicer:
    def __init__(self, store: Store) -> None:
        self._store = store
        # Values never change, so none of these can be out of date.
        self._catalogs: dict[tuple[bytes, bytes], asyncio.Task[Catalog | None]] = {}
        self._used: set[tuple[bytes, bytes]] = set()
        self._aged_at = 0.0
        self._cutters = DaemonPool(_CUTTERS, "tidegraph-cut")
        self._turn = threading.Lock()

    def tick(self, now: float) -> None:
        if now > self._aged_at + _CATALOG_SECONDS:
            self._catalogs = {k: v for k, v in self._catalogs.items() if k in self._used}
            self._used, self._aged_at = set(), now

    async def read(self, wanted: Slice, offset: int) -> tuple[int, memoryview]:
        """A bundle's size, and a piece of it. It is ``MISSING`` if one of its splits is."""
        if (layout := await self._layout(wanted)) is None or not 0 <= offset < layout.size:
            return _MISSING
        room = memoryview(bytearray(min(layout.size - offset, PIECE_BYTES)))
        is_whole = await self._store.read_ranges(layout.begin(offset, room), room)
        return (layout.size, room) if is_whole else _MISSING

    async def source(self, wanted: Slice) -> Source | None:
        if (layout := await self._layout(wanted)) is None or not _suits_a_thread(layout):
            return None

        def pieces(start: int, room: memoryview) -> Iterator[memoryview]:
            for offset in range(start, layout.size, PIECE_BYTES):
                if not self._cut_at_once(layout, offset, piece := room[: layout.size - offset]):
                    return
                yield piece

        return Source(layout.size, pieces)

    async def fetch(self, name: int, wanted: Slice) -> dict[int, Stored]:
        """Like ``Fetcher.fetch``, for a bundle of our own splits."""
        if (layout := await self._layout(wanted)) is None:
            return {}
        stored, room = self._store.pool.allocate(name, layout.size)
        left = {at: room[at : at + PIECE_BYTES] for at in range(0, layout.size, PIECE_BYTES)}

        def cut() -> None:
            if isinstance(stored, Segment) and self._gather(layout, stored):
                left.clear()
            for offset, piece in list(left.items()):
                prefault(piece)
                if self._cut_at_once(layout, offset, piece):
                    del left[offset]

        if in_thread := _suits_a_thread(layout):
            await asyncio.get_running_loop().run_in_executor(self._cutters, cut)
        for offset, piece in left.items():
            if offset:
                await asyncio.sleep(0)
            if not in_thread:
                prefault(piece)
            if not await self._store.read_ranges(layout.begin(offset, piece), piece):
                return {}
        self._store.pool.seal(name, stored)
        return {name: stored}

    def _gather(self, layout: "Layout", bundle: Segment) -> bool:
        """Cut all of it without the GIL. False unless its splits are all in memory."""
        ranges: list[tuple[Stored, int, int]] = [(layout.head, 0, len(layout.head))]
        for split, offset, start, end in layout.ranges(0, layout.size):
            if (stored := self._store.memory.get(split)) is None:
                return False
            ranges.append((stored, offset, end - start))
        return bundle.gather(ranges)

    def _cut_at_once(self, layout: "Layout", offset: int, room: memoryview) -> bool:
        """Threads take turns at many ranges, or they would pass the GIL round at each read."""
        ranges = layout.begin(offset, room)
        with self._turn if len(ranges) > _FEW_RANGES else contextlib.nullcontext():
            return self._store.read_at_once(ranges, room) == []

    async def _layout(self, wanted: Slice) -> "Layout | None":
        from tidegraph.values.pieces import Layout  # only a worker with splits pays for numpy

        if not wanted.splits:
            return Layout.of_head(refusal(NOT_PIECES))
        if len(wanted.splits) % 8 or len(wanted.splits) != 2 * len(wanted.places):
            return None  # a peer's nonsense
        key = wanted.splits, wanted.places
        making = self._catalogs.get(key) or asyncio.create_task(self._make_catalog(wanted))
        self._catalogs[key] = making
        self._used.add(key)
        if (catalog := await asyncio.shield(making)) is None:
            self._catalogs.pop(key, None)
            return None
        layout = catalog.layout(wanted.first, wanted.stop)
        if layout.size > max(wanted.most, BUNDLE_HEADER.size):
            return Layout.of_head(refusal(TOO_LARGE, layout.size))
        return layout

    async def _make_catalog(self, wanted: Slice) -> "Catalog | None":
        from tidegraph.values import pieces

        indexes = []
        for count, split in enumerate(memoryview(wanted.splits).cast("q"), 1):
            if (size := self._store.size_of(split)) == MISSING:
                return None
            if (head := await self._start_of(split, min(size, PIECES_HEADER.size))) is None:
                return None
            if (head := await self._start_of(split, pieces.index_size(head, size))) is None:
                return None
            indexes.append(pieces.read_index(head, size))
            if not count % _SPLITS_PER_TURN:
                await asyncio.sleep(0)
        return pieces.Catalog(wanted.splits, wanted.places, indexes)

    async def _start_of(self, value: int, length: int) -> memoryview | None:
        room = memoryview(bytearray(length))
        return room if await self._store.read_ranges([(value, 0, 0, length)], room) else None


def _suits_a_thread(layout: "Layout") -> bool:
    return layout.size >= max(HEAVY, _SHORT_RANGE * len(layout.splits))


def size_claimed(stored: Stored) -> int:
    """A bundle's size, which is more than its length if it was too large to be sent."""
    if len(stored) == BUNDLE_HEADER.size:
        return int(BUNDLE_HEADER.unpack(stored)[1])  # type: ignore[arg-type]
    return len(stored)
