"""Where each worker's tasks may write, for a client that is about to empty a folder."""

from collections.abc import Collection

from tidegraph.protocol.wire import Writable, WritersView
from tidegraph.runtime.confinement import TEMPORARY, Policy


class WritableFolders:
    def __init__(self) -> None:
        self._by_worker: dict[int, Writable] = {}  # with those that have left since the last joined

    def note(self, worker: int, told: Writable, living: Collection[int]) -> None:
        self._by_worker = {x: own for x, own in self._by_worker.items() if x in living}
        self._by_worker[worker] = told

    def view(self, folders: list[str], living: Collection[int]) -> WritersView:
        """With no workers, the next are taken to be like the last."""
        told = [own for x, own in self._by_worker.items() if x in living or not living]
        able = [_can_write(x, folders) for x in told or [Writable(0, TEMPORARY)] * (not living)]
        is_confined = any(own.data is not None for own in told)
        return WritersView(len(living), able, is_confined, sorted({own.account for own in told}))


def _can_write(told: Writable, folders: list[str]) -> bool:
    if told.data is None:
        return True
    return all(map(Policy(data=told.data, read_only=told.closed).can_write, folders))
