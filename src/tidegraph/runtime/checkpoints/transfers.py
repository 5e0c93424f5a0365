"""A worker's writes to shared storage, and its reads from it. None is waited for for ever."""

import contextlib
import logging
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Final

import msgspec

from tidegraph.protocol.wire import Mark
from tidegraph.runtime.checkpoints import packs
from tidegraph.runtime.checkpoints.packs import PackName, Progress
from tidegraph.runtime.checkpoints.places import Place
from tidegraph.runtime.checkpoints.threads import Lane
from tidegraph.values.segments import SegmentPool, Stored

logger = logging.getLogger(__name__)

_SYNCERS: Final = 8  # so that they keep up with the writers, however small the packs
_READERS: Final = 4


class PackTransfers:
    def __init__(
        self, place: Place, epoch: int, pool: SegmentPool, patience: float, keys: Sequence[bytes]
    ) -> None:
        self.bytes_saved = 0
        self.bytes_restored = 0
        self.place = place  # a restarted scheduler may name another
        self._epoch = epoch
        self.keys = keys  # as in ``Seals``. Those can change too
        self._pool = pool
        self._writers = Lane(place.writers, "tidegraph-save", patience)
        self._syncers = Lane(_SYNCERS, "tidegraph-sync", patience)
        self._readers = Lane(_READERS, "tidegraph-restore", patience)
        self._warn_at = 0.0

    async def save(
        self,
        graph: int,
        pack: int,
        values: list[int],
        pieces_of: Callable[[int], Iterable[memoryview]],
    ) -> set[int]:
        """Give those of the values that are in the pack. If there are none, there is no pack.

        They are looked up one at a time, so a write that hangs keeps only one in memory.
        """
        place, key, name = self.place, self.keys[0], PackName(self._epoch, graph, pack)

        def write(progress: Progress) -> dict[int, int]:
            with place.create(name, key, progress) as sink:
                return packs.write(sink, key, name, values, pieces_of, progress)

        try:
            sizes = await self._writers.run(write)
            await self._syncers.run(lambda progress: place.settle(name, progress))
        except OSError as error:
            self._warn("Cannot write a checkpoint: %s", error)
            return set()
        self.bytes_saved += sum(sizes.values())
        return set(sizes)

    async def bequeath(
        self,
        graph: int,
        pack: int,
        values: list[int],
        pieces_of: Callable[[int], Iterable[memoryview]],
        mark: Mark | None,
    ) -> set[int]:
        """As ``save``, with no scheduler to make the folder or to be told."""
        place, name = self.place, PackName(self._epoch, graph, pack)
        try:
            await self._syncers.run(lambda _: place.prepare(name))
            if saved := await self.save(graph, pack, values, pieces_of):
                note = msgspec.json.encode(mark)
                await self._syncers.run(lambda _: place.leave_note(name, self.keys[0], note))
            else:
                with contextlib.suppress(OSError):  # its graph may have ended, and no note says so
                    await self._syncers.run(lambda _: place.abandon(name))
        except OSError as error:
            self._warn("Cannot write a checkpoint: %s", error)
            return set()
        return saved

    async def has(self, graph: int, pack: int, values: list[int]) -> bool:
        """Whether the pack has them all intact, since their other copies are about to go."""
        name = PackName(self._epoch, graph, pack)

        def find(progress: Progress) -> bool:
            progress()
            with self.place.open(name, self.keys) as file:
                entries = packs.find(file, self.keys, name, values)
                intact = packs.read(file, {k: (x, None) for k, x in entries.items()}, progress)
            return len(intact) == len(values)

        try:
            return await self._readers.run(find)
        except OSError:
            return False

    async def restore(self, graph: int, pack: int, values: list[int]) -> dict[int, Stored]:
        """Those of the values that are intact. Raises ``OSError`` if the pack cannot be read."""
        place, name = self.place, PackName(self._epoch, graph, pack)

        def find(_: Progress) -> dict[int, packs.Entry]:
            with place.open(name, self.keys) as file:
                return packs.find(file, self.keys, name, values)

        def read(progress: Progress) -> list[int]:
            with place.open(name, self.keys) as file:
                return packs.read(file, rooms, progress)

        try:
            entries = await self._readers.run(find)
            made = {value: self._pool.allocate(value, x.size) for value, x in entries.items()}
            rooms = {value: (entries[value], room) for value, (_, room) in made.items()}
            intact = await self._readers.run(read)
        except OSError as error:
            self._warn("Cannot read a checkpoint: %s", error)
            raise
        if len(intact) < len(values):
            self._warn("Values are damaged in the checkpoint %s", place.address(name))
        for value in intact:
            self._pool.seal(value, made[value][0])
            self.bytes_restored += entries[value].size
        return {value: made[value][0] for value in intact}

    def _warn(self, message: str, detail: object) -> None:
        if time.monotonic() >= self._warn_at:
            self._warn_at = time.monotonic() + 60
            logger.warning(message, str(detail))
