"""Shared storage: packs of values that outlive their workers, unless they are spoilt."""

from collections.abc import Callable
from typing import Final

from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import REFUGE
from tidegraph.sim.model.plans import Datum
from tidegraph.sim.model.timeline import Process, check

_RATE: Final = 5e8


class Storage:
    """One epoch's folder, and the scheduler's refuge."""

    def __init__(self) -> None:
        self.graphs: dict[int, dict[int, dict[int, Datum]]] = {}  # their packs, and their values
        self.failing = False
        self.slowness = 0.0
        self.write_delay = 0.0
        self.spares_refuge = False  # from those three
        self.sheltered: set[int] = set()  # the packs that are in the refuge
        self._deleted: set[int] = set()

    def write(
        self,
        writer: Process,
        order: io.Store,
        values: dict[int, Datum],
        done: Callable[[bool, tuple[int, ...]], None],
    ) -> None:
        def written() -> None:
            ok = bool(values) and order.graph in self.graphs and self._answers(order.sheltered)
            if ok:
                self.graphs[order.graph][order.pack] = values
            done(ok, tuple(x for x in order.values if x not in values))

        self.sheltered.update([order.pack] * order.sheltered)
        delay = 0.0 if order.sheltered and self.spares_refuge else self.write_delay
        writer.after(self._seconds(values, order.sheltered) + delay, written)

    def makes_needless(self, order: io.Store) -> bool:
        found = self._find(order.graph, order.unless, order.sheltered)
        return found is not None and all(name in found for name in order.values)

    def read(self, order: io.Fetch) -> tuple[float, dict[int, Datum] | None]:
        """How long it takes, and what it finds."""
        sheltered = order.peer.host == REFUGE
        pack = self._find(int(order.peer.address), -order.peer.worker, sheltered)
        values = {name: pack[name] for name in order.values if name in pack} if pack else {}
        return self._seconds(values, sheltered), None if pack is None else values

    def _find(self, graph: int, pack: int, sheltered: bool) -> dict[int, Datum] | None:
        check(not pack or (pack in self.sheltered) == sheltered, "a pack is sought amiss:", pack)
        return self.graphs.get(graph, {}).get(pack) if self._answers(sheltered) else None

    def _answers(self, sheltered: bool) -> bool:
        return (sheltered and self.spares_refuge) or not self.failing

    def delete(self, graph: int, packs: list[int]) -> None:
        check(self._deleted.isdisjoint(packs), "a pack is deleted twice:", packs)
        self._deleted.update(packs)
        for pack in packs:
            self.graphs[graph].pop(pack, None)

    def was_deleted(self, pack: int) -> bool:
        return pack in self._deleted

    def _seconds(self, values: dict[int, Datum], sheltered: bool) -> float:
        seconds = self.seconds_for(sum([value.size for value in values.values()]))
        return seconds - self.slowness * (sheltered and self.spares_refuge)

    def seconds_for(self, size: int) -> float:
        return 1e-3 + size / _RATE + self.slowness
