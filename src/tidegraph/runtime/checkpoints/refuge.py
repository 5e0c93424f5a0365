"""A worker's packs on the scheduler's disk."""

import asyncio
from collections.abc import Callable

from tidegraph.protocol.wire import KeepPack, PackKept


class RefugeRequests:
    def __init__(self, send: Callable[[KeepPack], None]) -> None:
        self._send = send
        self._owed: dict[int, asyncio.Future[PackKept]] = {}  # by pack

    async def save(
        self, graph: int, pack: int, sizes: dict[int, int], unless: int
    ) -> set[int] | None:
        """Give those of the values that are in the pack, or ``None`` if that is needless."""
        if not sizes:
            return set()
        self._owed[pack] = asyncio.get_running_loop().create_future()
        self._send(KeepPack(graph, pack, list(sizes), list(sizes.values()), unless))
        try:
            answer = await self._owed[pack]
            return None if answer.needless else set(answer.assignments)
        finally:
            del self._owed[pack]

    def answered(self, answer: PackKept) -> None:
        if (owed := self._owed.get(answer.pack)) and not owed.done():
            owed.set_result(answer)

    def give_up(self) -> None:
        """A restarted scheduler will not answer them."""
        for pack in self._owed:
            self.answered(PackKept(pack, []))
