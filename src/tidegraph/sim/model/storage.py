"""Shared storage: packs of values that outlive their workers, unless they are spoilt."""

from collections.abc import Callable
from typing import Final

from tidegraph.protocol import worker_io as io
from tidegraph.sim.model.plans import Datum
from tidegraph.sim.model.timeline import Process, check

_RATE: Final = 5e8


class Storage:
    """One epoch's folder."""

    def __init__(self) -> None:
        self.graphs: dict[int, dict[int, dict[int, Datum]]] = {}  # their packs, and their values
        self.failing = False
        self.slowness = 0.0
        self.write_delay = 0.0
        self._deleted: set[int] = set()

    def write(
        self,
        writer: Process,
        order: io.Store,
        values: dict[int, Datum],
        done: Callable[[bool, tuple[int, ...]], None],
    ) -> None:
        def written() -> None:
            ok = bool(values) and order.graph in self.graphs
            if ok and not self.failing:
                self.graphs[order.graph][order.pack] = values
            done(ok and not self.failing, tuple(x for x in order.values if x not in values))

        writer.after(self._seconds(values) + self.write_delay, written)

    def has(self, graph: int, pack: int, values: list[int]) -> bool:
        found = self.graphs.get(graph, {}).get(pack, {})
        return not self.failing and all(name in found for name in values)

    def read(self, order: io.Fetch) -> tuple[float, dict[int, Datum] | None]:
        """How long it takes, and what it finds."""
        pack = self.graphs.get(int(order.peer.address), {}).get(-order.peer.worker)
        values = {name: pack[name] for name in order.values if name in pack} if pack else {}
        return self._seconds(values), None if pack is None or self.failing else values

    def delete(self, graph: int, packs: list[int]) -> None:
        check(self._deleted.isdisjoint(packs), "a pack is deleted twice:", packs)
        self._deleted.update(packs)
        for pack in packs:
            self.graphs[graph].pop(pack, None)

    def was_deleted(self, pack: int) -> bool:
        return pack in self._deleted

    def _seconds(self, values: dict[int, Datum]) -> float:
        return self.seconds_for(sum([value.size for value in values.values()]))

    def seconds_for(self, size: int) -> float:
        return 1e-3 + size / _RATE + self.slowness
