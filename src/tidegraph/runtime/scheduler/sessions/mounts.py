"""Compare workers' ``Mounts``, and keep what they say of the declared shared folders."""

from collections import Counter, defaultdict
from typing import Final

from tidegraph.protocol.wire import REMOTE

_MOST_RARE: Final = 64


class MountTables:
    def __init__(self) -> None:
        self.lacking: dict[int, dict[str, str]] = {}  # by worker, as in ``Mounts``
        self._tables: dict[int, dict[str, str]] = {}  # by worker
        self._mounts = Counter[tuple[str, str]]()
        self.points = Counter[str]()
        # By the bit length of their count, so that the many rare ones are never gone through.
        self._by_order = defaultdict[int, set[tuple[str, str]]](set)
        self._doubts: dict[int, list[str]] = {}  # until the next change
        self._suspects: dict[int, list[str]] = {}
        self._by_kernel = defaultdict[str, set[int]](set)

    def note(
        self, worker: int, table: dict[str, str], lacking: dict[str, str] | None = None
    ) -> None:
        """One that has left has an empty table."""
        self.lacking.pop(worker, None)
        if lacking:
            self.lacking[worker] = lacking
        if table == self._tables.get(worker, {}):
            return
        old = self._tables.pop(worker, {})
        if table:
            self._tables[worker] = table
        for mount in old.items() ^ table.items():
            self._count(mount, 1 if mount in table.items() else -1)
        self._by_kernel[_kernel_of(old)].discard(worker)
        if not self._by_kernel[_kernel_of(old)]:
            del self._by_kernel[_kernel_of(old)]
        if table:
            self._by_kernel[_kernel_of(table)].add(worker)
        self._doubts.clear()
        self._suspects.clear()

    def sentences(self) -> list[str]:
        by_reason = defaultdict[tuple[str, str], list[int]](list)
        for worker, own in self.lacking.items():
            for reason in own.items():
                by_reason[reason].append(worker)
        found = []
        for (folder, why), (first, *rest) in by_reason.items():
            who = f"worker {first} and {len(rest)} more lack" if rest else f"worker {first} lacks"
            found.append(f"{who} the shared folder {folder}: {why}")
        return found

    def _count(self, mount: tuple[str, str], change: int) -> None:
        self._by_order[self._mounts[mount].bit_length()].discard(mount)
        if count := self._mounts.pop(mount, 0) + change:
            self._mounts[mount] = count
            self._by_order[count.bit_length()].add(mount)
        if count := self.points.pop(mount[0], 0) + change:
            self.points[mount[0]] = count

    def doubts(self, worker: int) -> list[str]:
        """Where most of the others share some storage, and this one has something local."""
        if worker not in self._doubts:
            own, least = self._tables.get(worker, {}), (len(self._tables) // 2).bit_length()
            common = (x for order, some in self._by_order.items() if order >= least for x in some)
            usual = (x for x in common if self._are_most(self._mounts[x]))
            points = {x for x, storage in usual if self._lacks(own, x, storage)}
            points |= {x for x in own if self._covers(own, x)}
            self._doubts[worker] = sorted(x for x in points if _around(own, x)[1] != REMOTE)
        return self._doubts[worker]

    def suspects(self, worker: int) -> list[str]:
        """With the mounts that only a few have, for a task may need one that most have lost."""
        if worker not in self._suspects:
            kernel = _kernel_of(own := self._tables.get(worker, {}))
            points = {x for x in self.points if (x, REMOTE) in self._mounts and x not in own}
            for other in self._by_kernel[kernel] if kernel not in ("", REMOTE) else ():
                points |= own.keys() ^ self._tables[other].keys()
            lacking = {x for x in points - {"/"} if _around(own, x)[1] != REMOTE}
            self._suspects[worker] = sorted({*self.doubts(worker), *sorted(lacking)[:_MOST_RARE]})
        return self._suspects[worker]

    def likeliest(self, worker: int, path: str, others: list[int]) -> set[int]:
        """Those to ask about a path: the ones with other storage there, if there are any."""
        own = _around(self._tables.get(worker, {}), path)[1]
        storage = {x: _around(self._tables.get(x, {}), path)[1] for x in others}
        differing = {x for x in others if storage[x] != own != REMOTE}
        return {x for x in differing if storage[x] == REMOTE} or differing or set(others)

    def _lacks(self, own: dict[str, str], point: str, storage: str) -> bool:
        """Another machine's disk is not missed, and nor is one that a neighbour has to itself."""
        if point == "/" or storage == own.get(point):
            return False
        is_near = _around(own, point)[1].partition(" ")[0] == storage.partition(" ")[0]
        is_private = point in own and self._mounts[point, storage] == 1
        return storage == REMOTE or (is_near and not is_private)

    def _covers(self, own: dict[str, str], point: str) -> bool:
        beneath = _around(own, point.rpartition("/")[0])
        return self._are_most(self._mounts[beneath] - self.points[point])

    def _are_most(self, others: int) -> bool:
        return 2 * others >= len(self._tables)


def _kernel_of(table: dict[str, str]) -> str:
    return table.get("/", "").partition(" ")[0]


def _around(table: dict[str, str], path: str) -> tuple[str, str]:
    """The mount that holds this path."""
    while path and path not in table:
        path = path.rpartition("/")[0]
    return path or "/", table.get(path or "/", REMOTE)
