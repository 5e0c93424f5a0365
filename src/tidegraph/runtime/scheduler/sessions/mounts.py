"""Keep workers' ``Mounts``, so that each can be told what the others have. See ``views``."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from typing import TypeVar

from tidegraph.filesystem import views
from tidegraph.filesystem.views import View

_T = TypeVar("_T")


class MountTables:
    def __init__(self) -> None:
        self.lacking: dict[int, dict[str, str]] = {}  # by worker, as in ``Mounts``
        self.points = Counter[str]()
        self.is_spread = False  # workers have been in several namespaces, or on several machines
        self._first = ""  # of those
        self._views: dict[int, View] = {}  # by worker
        self._remote = Counter[tuple[str, str]]()
        # By kernel, the workers that have the same mounts.
        self._alike = defaultdict[str, dict[object, set[int]]](dict)

    def note(
        self, worker: int, view: View, lacking: dict[str, str] | None = None
    ) -> Collection[int]:
        """One that has left has an empty view. Gives those for whom ``others`` has changed."""
        self.lacking.pop(worker, None)
        if lacking:
            self.lacking[worker] = lacking
        old = self._views.get(worker, {})
        if view == old:
            return ()
        self._first = self._first or views.who(view)
        self.is_spread |= views.who(view) not in ("", self._first)
        kernel = views.kernel_of(view or old)
        remote, kinds = self._networks(), set(alike := self._alike[kernel])
        self._count(worker, old, -1)
        self._count(worker, view, 1)
        if not alike:
            del self._alike[kernel]
        if remote != self._networks():
            return list(self._views)
        if kinds != alike.keys():
            return [x for some in alike.values() for x in some]
        return [worker] * bool(view and views.kernel_of(old) != kernel)

    def others(self, worker: int) -> list[View]:
        """With its own, so that it misses what it loses."""
        alike = self._alike.get(views.kernel_of(self._views.get(worker, {})), {})
        return [*self._networks(), *(self._views[next(iter(x))] for x in alike.values())]

    def having(self, point: str, storage: str) -> list[int]:
        return [worker for worker, view in self._views.items() if view.get(point) == storage]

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

    def likeliest(self, worker: int, path: str, others: list[int]) -> set[int]:
        """Those to ask about a path: the ones with other storage there, if there are any."""
        own = views.storage_at(self._views.get(worker, {}), path)
        storage = {x: views.storage_at(self._views.get(x, {}), path) for x in others}
        differing = {x for x in others if storage[x] != own and not own[0]}
        return {x for x in differing if storage[x][0]} or differing or set(others)

    def _networks(self) -> list[View]:
        """What most have at each place, or else had first, and then each of its rivals."""
        usual: View = {}
        for (point, storage), _ in self._remote.most_common():
            usual.setdefault(point, storage)
        return [usual, *({x: own} for x, own in sorted(self._remote) if usual[x] != own)]

    def _count(self, worker: int, view: View, change: int) -> None:
        if not view:
            return
        _add(self.points, view, change)
        _add(self._remote, views.remote(view).items(), change)
        alike, likeness = self._alike[views.kernel_of(view)], views.likeness(view)
        if change > 0:
            self._views[worker] = view
            alike.setdefault(likeness, set()).add(worker)
        else:
            del self._views[worker]
            alike[likeness].remove(worker)
            if not alike[likeness]:
                del alike[likeness]


def _add(counter: Counter[_T], keys: Iterable[_T], change: int) -> None:
    for key in keys:
        counter[key] += change
        if not counter[key]:
            del counter[key]
