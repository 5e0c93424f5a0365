"""Where each worker's tasks may write, for a client that is about to write or empty a folder."""

import os
from collections.abc import Collection, Container

from tidegraph.protocol.wire import Tops, Writable, WritersView
from tidegraph.runtime.confinement import TEMPORARY, Policy
from tidegraph.runtime.confinement.paths import folders_above


class WritableFolders:
    def __init__(self) -> None:
        self._by_worker: dict[int, Writable] = {}  # with those that have left since the last joined
        self._tops: set[str] | None = None  # theirs, once they have been asked for

    def note(self, worker: int, told: Writable, living: Collection[int]) -> None:
        self._by_worker = {x: own for x, own in self._by_worker.items() if x in living}
        self._by_worker[worker], self._tops = told, None

    def tops(self, folders: list[bytes], workers: int, mount_points: Container[str]) -> Tops:
        if self._tops is None:
            self._tops = {top for told in self._by_worker.values() for top in told.tops}
        named = (os.fsdecode(x) for x in folders if x.startswith(b"/"))
        around = {x for folder in named for x in (folder, *folders_above(folder))}
        tops = {x for x in around if not self._tops.isdisjoint((x, f"{os.path.dirname(x)}/"))}
        found = [os.fsencode(x) for x in around if x in tops or x in mount_points]
        return Tops(workers, found if self._by_worker else None)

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
