"""A worker's writes to shared storage, and its reads from it. None is waited for for ever."""

import contextlib
import logging
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Final

from tidegraph.protocol.wire import Mark
from tidegraph.runtime.checkpoints import bequests, packs
from tidegraph.runtime.checkpoints.folders import make_private
from tidegraph.runtime.checkpoints.packs import PackName, Progress
from tidegraph.runtime.checkpoints.threads import Lane
from tidegraph.values.segments import SegmentPool, Stored

logger = logging.getLogger(__name__)

_WRITERS: Final = 2
_SYNCERS: Final = 8  # so that they keep up with the writers, however small the packs
_READERS: Final = 4


class PackTransfers:
    def __init__(
        self, root: Path, epoch: int, pool: SegmentPool, patience: float, keys: Sequence[bytes]
    ) -> None:
        self.bytes_saved = 0
        self.bytes_restored = 0
        self.root = root  # a restarted scheduler may name another
        self._epoch = epoch
        self.keys = keys  # as in ``Seals``. Those can change too
        self._pool = pool
        self._writers = Lane(_WRITERS, "tidegraph-save", patience)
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
        root, name = self.root, PackName(self._epoch, graph, pack)
        try:
            sizes = await self._writers.run(
                lambda progress: packs.write(root, self.keys[0], name, values, pieces_of, progress)
            )
            await self._syncers.run(lambda progress: packs.sync_name(root, name, progress))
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
        root, name = self.root, PackName(self._epoch, graph, pack)
        try:
            await self._syncers.run(lambda _: make_private(name.path(root).parent))
            if saved := await self.save(graph, pack, values, pieces_of):
                await self._syncers.run(lambda _: bequests.leave_note(root, name, mark))
            else:
                with contextlib.suppress(OSError):  # its graph may have ended, and no note says so
                    await self._syncers.run(lambda _: name.path(root).parent.rmdir())
        except OSError as error:
            self._warn("Cannot write a checkpoint: %s", error)
            return set()
        return saved

    async def has(self, graph: int, pack: int, values: list[int]) -> bool:
        """Whether the pack has them all intact, since their other copies are about to go."""
        name = PackName(self._epoch, graph, pack)

        def find(progress: Progress) -> bool:
            progress()
            entries = packs.find(self.root, self.keys, name, values)
            intact = packs.read(
                self.root, name, {k: (x, None) for k, x in entries.items()}, progress
            )
            return len(intact) == len(values)

        try:
            return await self._readers.run(find)
        except OSError:
            return False

    async def restore(self, graph: int, pack: int, values: list[int]) -> dict[int, Stored]:
        """Those of the values that are intact. Raises ``OSError`` if the pack cannot be read."""
        name = PackName(self._epoch, graph, pack)
        try:
            entries = await self._readers.run(
                lambda _: packs.find(self.root, self.keys, name, values)
            )
            made = {value: self._pool.allocate(value, x.size) for value, x in entries.items()}
            rooms = {value: (entries[value], room) for value, (_, room) in made.items()}
            intact = await self._readers.run(
                lambda progress: packs.read(self.root, name, rooms, progress)
            )
        except OSError as error:
            self._warn("Cannot read a checkpoint: %s", error)
            raise
        if len(intact) < len(values):
            self._warn("Values are damaged in the checkpoint %s", name.path(self.root))
        for value in intact:
            self._pool.seal(value, made[value][0])
            self.bytes_restored += entries[value].size
        return {value: made[value][0] for value in intact}

    def _warn(self, message: str, detail: object) -> None:
        if time.monotonic() >= self._warn_at:
            self._warn_at = time.monotonic() + 60
            logger.warning(message, str(detail))
