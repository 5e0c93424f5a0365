"""Save what may be irreplaceable while a drain goes unrecorded. See ``checkpoints.drain_packs``."""

import asyncio
import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Final

from tidegraph.net.stream.dialer import Dialer
from tidegraph.runtime.checkpoints.transfers import PackTransfers

_PACK_BYTES: Final = 64 << 20  # one that is unfinished when the grace ends saves nothing
_AT_ONCE: Final = 8
_RETRY_SECONDS: Final = 0.5


class Bequeather:
    """``kept`` gives the sizes of the values that users rely on, by graph and then by name."""

    def __init__(
        self,
        numbers: Iterator[int],
        packs: PackTransfers,
        dialer: Dialer[Any],
        kept: Callable[[], dict[int, dict[int, int]]],
        pieces_of: Callable[[int], Iterable[memoryview]],
        is_due: Callable[[], bool],
    ) -> None:
        self._numbers, self._packs, self._dialer = numbers, packs, dialer
        self._kept, self._pieces_of, self._is_due = kept, pieces_of, is_due
        self._saved: set[int] = set()
        self._saving: asyncio.Task[None] | None = None

    def save(self) -> asyncio.Task[None]:
        """Until all is saved, or a scheduler answers and takes over."""
        if self._saving is None or self._saving.done():
            self._saving = asyncio.create_task(self._save_all())
        return self._saving

    def retire(self) -> None:
        """Begin no more packs. Those that are begun still get their notes."""
        self._is_due = lambda: False

    def close(self) -> None:
        if self._saving is not None:
            self._saving.cancel()

    async def _save_all(self) -> None:
        while self._is_due() and (parts := list(self._unsaved())):
            queue = iter(parts)
            await asyncio.gather(*(self._save_from(queue) for _ in range(_AT_ONCE)))
            if not all(self._saved.issuperset(values) for _, values in parts):
                await asyncio.sleep(_RETRY_SECONDS)

    async def _save_from(self, queue: Iterator[tuple[int, list[int]]]) -> None:
        for graph, values in itertools.takewhile(lambda _: self._is_due(), queue):
            pack, mark = next(self._numbers), self._dialer.mark
            saved = await self._packs.bequeath(graph, pack, values, self._pieces_of, mark)
            self._saved |= saved

    def _unsaved(self) -> Iterator[tuple[int, list[int]]]:
        """The smallest graphs come first, so that a short grace leaves the most of them whole."""
        for graph, sizes in sorted(self._kept().items(), key=lambda x: sum(x[1].values())):
            values, total = list[int](), 0
            for name, size in sizes.items():
                if name not in self._saved:
                    values.append(name)
                    total += size
                if total >= _PACK_BYTES:
                    yield graph, values
                    values, total = [], 0
            if values:
                yield graph, values
