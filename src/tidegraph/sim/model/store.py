"""A worker's memory and spill disk. It objects to anything that a real store could not do."""

from collections.abc import Callable
from typing import Final

from tidegraph.protocol import worker_io as io
from tidegraph.sim.model.driver import Driver
from tidegraph.sim.model.plans import Datum
from tidegraph.sim.model.timeline import check

_DISK_RATE: Final = 5e8


class Store:
    def __init__(self, worker: Driver, begin: Callable[[int], None]) -> None:
        self.recipes: set[int] = set()
        self.memory: dict[int, Datum] = {}
        self.disk: dict[int, Datum | None] = {}  # None if the file is damaged
        self.writing: dict[int, list[int]] = {}  # by spill, until the core has heard of its end
        self.full = False
        self.capacity = -1  # as in ``Machine``
        self.slowness = 0.0  # seconds added to each use of the disk
        self._worker = worker
        self._begin = begin  # told the name of each operation on the disk

    def free_disk(self) -> int:
        used = sum([value.size for value in self.disk.values() if value])
        return -1 if self.capacity < 0 else max(0, self.capacity - used)

    def is_empty(self) -> bool:
        return not (self.recipes or self.memory or self.disk)

    def get(self, names: list[int], purpose: str) -> dict[int, Datum]:
        check(all(name in self.memory for name in names), f"not in memory to {purpose}:", names)
        return {name: self.memory[name] for name in names}

    def delete(self, delete: io.Delete) -> None:
        self.recipes.difference_update(delete.assignments)
        for name in delete.assignments:
            self.memory.pop(name, None)
            self.disk.pop(name, None)

    def evict(self, evict: io.Evict) -> None:
        for name in self.get(evict.values, "evict"):
            check(name in self.disk, "evicted without a copy on disk:", name)
            del self.memory[name]

    def spill(self, spill: io.Spill) -> None:
        values = self.get(spill.values, "spill")
        self._begin(spill.spill)
        self.writing[spill.spill] = spill.values
        self._worker.world.tempt("spill", self._worker)
        self._worker.after(self._seconds(values), self._spilled, spill.spill, values)

    def _spilled(self, spill: int, values: dict[int, Datum]) -> None:
        size = sum([value.size for value in values.values()])
        fits = not (self.full or 0 <= self.free_disk() < size)
        self._worker.world.disk_filled |= not fits
        if fits:
            self.disk.update({name: v for name, v in values.items() if name in self.memory})
        self._worker.post(io.Spilled(spill, fits))

    def load(self, load: io.Load) -> None:
        check(all(name in self.disk for name in load.values), "not on disk to load:", load)
        values = {name: value for name in load.values if (value := self.disk[name])}
        self._begin(load.load)
        self._worker.world.tempt("load", self._worker)
        self._worker.after(self._seconds(values), self._loaded, load, values)

    def _loaded(self, load: io.Load, values: dict[int, Datum]) -> None:
        self.memory.update({name: value for name, value in values.items() if name in self.disk})
        lost = [name for name in load.values if name not in self.memory]
        self._worker.post(io.Loaded(load.load, lost))

    def serve(self, names: list[int]) -> dict[int, Datum]:
        found = {
            name: value for name in names if (value := self.memory.get(name) or self.disk.get(name))
        }
        if damaged := [name for name in names if name not in found and name in self.disk]:
            self._worker.post(io.SpillDamaged(damaged))
        return found

    def damage(self, names: list[int], noticed: bool) -> None:
        """Spoil these files. A read for a peer may be under way, whatever else the value is at."""
        self.disk.update(dict.fromkeys(names))
        if names and noticed:
            self._worker.post(io.SpillDamaged(names))

    def _seconds(self, values: dict[int, Datum]) -> float:
        size = sum([value.size for value in values.values()])
        return self._worker.world.latency() + size / _DISK_RATE + self.slowness
