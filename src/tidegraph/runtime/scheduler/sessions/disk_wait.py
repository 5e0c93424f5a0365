"""Orders for one worker that wait for the disk, so that the event loop need not.

Recipes are usually in the page cache. When the kernel has let them go, their ``Assign`` waits here
while a thread brings them back, and so does every later order, to keep its place.
"""

import asyncio
from collections.abc import Callable

from tidegraph.protocol.control import Assign
from tidegraph.protocol.names import Record
from tidegraph.runtime.scheduler.storage.graphs import GraphData, Graphs
from tidegraph.runtime.scheduler.storage.spools import READ_PAUSE, READ_TRIES


async def _recipes(assign: Assign, data: GraphData) -> list[Record]:
    """One error must not cost a night's job."""
    tries = 0
    while True:
        try:
            await data.recipes.warm(assign.tasks)
            return [*data.recipes.messages(assign.first, assign.tasks, wait=True)]
        except OSError:
            if (tries := tries + 1) >= READ_TRIES or data.broken:
                raise
            await asyncio.sleep(READ_PAUSE)


class DiskWait:
    def __init__(self, graphs: Graphs, refuse: Callable[[Assign], None]) -> None:
        self.taken: asyncio.Task[None] | None = None  # for as long as anything waits
        self._graphs, self._refuse = graphs, refuse
        self._waiting: list[tuple[Record, GraphData | None]] = []

    def add(self, messages: list[Record]) -> None:
        self._waiting += [(message, None) for message in messages]

    def add_cold(
        self, assign: Assign, data: GraphData, send: Callable[[list[Record]], None]
    ) -> None:
        self._waiting.append((assign, data))
        self.taken = self.taken or asyncio.create_task(self._send_all(send))

    async def _send_all(self, send: Callable[[list[Record]], None]) -> None:
        while self._waiting:
            waiting, self._waiting = self._waiting, []
            outgoing: list[Record] = []
            for message, data in waiting:
                if data is not None:
                    assert isinstance(message, Assign)
                    try:
                        outgoing += await _recipes(message, data)
                    except OSError as error:
                        self._graphs.spool_failed(data.id, error)
                        self._refuse(message)
                        continue
                outgoing.append(message)
            if outgoing:
                send(outgoing)
        self.taken = None
