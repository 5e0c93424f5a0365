"""The scheduler's part in a bucket: it deletes packs.

Nothing stops a worker from writing there after its graph has ended. So besides deleting what it is
told to, it lists the bucket every minute, for graphs that it no longer has.
"""

import asyncio
import contextlib
import logging
import re
from collections.abc import Callable, Iterable
from functools import partial
from typing import Final

from tidegraph.runtime.checkpoints.buckets import Bucket
from tidegraph.runtime.checkpoints.packs import PackName
from tidegraph.runtime.checkpoints.threads import DaemonPool, Lane

logger = logging.getLogger(__name__)

_SWEEP_SECONDS: Final = 60.0
_RETRY_SECONDS: Final = 5.0
_PATIENCE: Final = 20.0
_DELETERS: Final = 4
_MOST_WAITING: Final = 1000  # packs to delete. Any more are left to go with their graphs
_GRAPH: Final = re.compile(r"(\d+)-(\d+)")


class Sweeper:
    """It answers the same calls as ``Folders``."""

    def __init__(self, bucket: Bucket, epoch: int, resumed: Iterable[int]) -> None:
        self.problem = ""  # why the latest sweep failed
        self._bucket, self._epoch = bucket, epoch
        self._begun = set(resumed)  # graphs that may have packs
        self._lister = Lane(1, "tidegraph-sweep", _PATIENCE)
        self._deleter = DaemonPool(_DELETERS, "tidegraph-delete")
        self._waiting: set[PackName | str] = set()
        self._sweeping: asyncio.Task[None] | None = None

    def start(
        self, is_alive: Callable[[int], bool], if_in_charge: Callable[[Callable[[], None]], None]
    ) -> None:
        def has_ended(name: str) -> bool:
            if not (match := _GRAPH.fullmatch(name)) or int(match[1]) > self._epoch:
                return False
            graph = int(match[2])
            return int(match[1]) < self._epoch or not (graph in self._begun or is_alive(graph))

        async def sweep() -> None:
            while True:
                try:
                    await self._lister.run(lambda _: self._bucket.mark())
                    names = await self._lister.run(lambda _: self._bucket.names())
                except OSError as error:
                    if not self.problem:
                        logger.warning("cannot use the bucket for checkpoints: %s", error)
                    self.problem = str(error)
                else:
                    self.problem = ""
                    for name in filter(has_ended, names):
                        if_in_charge(partial(self._delete, name))
                await asyncio.sleep(_RETRY_SECONDS if self.problem else _SWEEP_SECONDS)

        self._sweeping = asyncio.create_task(sweep())

    def adopt(self, graph: int) -> None:
        self._begun.add(graph)

    hurry = adopt

    def delete_packs(self, graph: int, packs: list[int]) -> None:
        for pack in packs:
            if len(self._waiting) < _MOST_WAITING:
                self._delete(PackName(self._epoch, graph, pack))

    def remove(self, graph: int) -> None:
        if graph in self._begun:
            self._begun.remove(graph)
            self._delete(f"{self._epoch}-{graph}")

    def close(self) -> None:
        """What is left, a successor deletes."""
        if self._sweeping is not None:
            self._sweeping.cancel()

    def _delete(self, what: PackName | str) -> None:
        def delete() -> None:
            with contextlib.suppress(OSError):  # until a sweep finds its graph
                if isinstance(what, str):
                    self._bucket.remove(what)
                elif what.graph in self._begun:
                    self._bucket.remove_pack(what)
            self._waiting.discard(what)

        if what not in self._waiting:
            self._waiting.add(what)
            self._deleter.submit(delete)
