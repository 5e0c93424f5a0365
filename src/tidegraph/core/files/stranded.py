"""Remember what a client's tasks have left on their machines' own disks.

A serial run would find those files, and a task on another machine does not. Nothing says whether
one is a result or a leftover, so leaving it is allowed. A later task fails only if it has looked
for one in vain, and has not made it for itself: see ``executor.files.stranded_files``.

The records go once the client and its graphs have. Hidden names are libraries' own, and have none.
"""

import fnmatch
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Final

from tidegraph.core.files.facts import Facts
from tidegraph.core.files.logs import whole
from tidegraph.core.files.records import folder_of, upwards
from tidegraph.protocol.begun import Change, How, Place, Run, Sought, Stranded
from tidegraph.protocol.names import client_of

_MOST_PATHS: Final = 10_000  # of one client


@dataclass
class _Client:
    graphs: set[int] = field(default_factory=set)  # that may not have ended
    by_path: dict[bytes, Stranded] = field(default_factory=dict)
    by_folder: dict[bytes, dict[bytes, None]] = field(default_factory=dict)
    tops: dict[tuple[bytes, Place], None] = field(default_factory=dict)  # which no task has made
    edition: int = 0  # of those

    def within(self, top: bytes) -> list[Stranded]:
        """With that itself."""
        paths = [top]
        for path in paths:  # which grows
            paths += self.by_folder.get(path, ())
        return [self.by_path[path] for path in paths if path in self.by_path]


class StrandedFiles:
    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self._clients: dict[int, _Client] = {}

    def graphs(self) -> list[int]:
        return [graph for own in self._clients.values() for graph in own.graphs]

    def edition(self, graph: int) -> int:
        """As in ``Heirs``."""
        own = self._clients.get(client_of(graph))
        return own.edition if own and own.by_path else 0

    def tops(self, run: Run) -> list[tuple[bytes, Place]]:
        """For one that enters: the folders in or below which they all are."""
        if (own := self._clients.get(client_of(run.graph))) is None:
            return []
        own.graphs.add(run.graph)
        return [*own.tops]

    def find(self, run: Run, sought: Sought) -> list[tuple[bytes, Place]]:
        """A listing of all names is not made for what libraries leave under private ones."""
        own = self._clients.get(client_of(run.graph)) or _Client()
        paths = [x for x in sought.paths if x in own.by_path]
        for folder in filter(own.by_path.__contains__, sought.folders):
            paths += own.by_folder.get(folder, ())
        for pattern in sought.patterns:
            folder, is_wide = folder_of(pattern), pattern.endswith(b"/*")
            paths += [
                x
                for x in own.by_folder.get(folder, ())
                if fnmatch.fnmatchcase(x[len(folder) :], pattern[len(folder) :])
                if not (is_wide and own.by_path[x].is_private and folder not in own.by_path)
            ]
        return [(x, place) for x in dict.fromkeys(paths) if (place := own.by_path[x].place)]

    def note(self, run: Run, changes: Iterable[Change]) -> None:
        """These are to stay."""
        for change in sorted((x for x in changes if x.place.disk), key=lambda x: x.number):
            own, path = self._clients.get(client_of(run.graph)) or _Client(), change.path
            if change.how in (How.REMOVE, How.MOVE):
                top = change.source or path
                for old in own.within(top):
                    self._save(Stranded(run.graph, old.path, None))
                    if change.source and old.place == change.place:
                        self._leave(run, path + old.path[len(top) :], change)
            if change.how in (How.MAKE, How.MOVE) and not change.is_cache:
                self._leave(run, path, change)

    def restore(self, note: Stranded) -> None:
        own = self._clients.setdefault(client_of(note.graph), _Client())
        folder = folder_of(note.path)
        own.graphs.add(note.graph)
        if note.place:
            own.by_path[note.path] = note
            own.by_folder.setdefault(folder, {})[note.path] = None
            if all((x, note.place) not in own.tops for x in (*upwards(folder), b"")):
                own.tops[folder, note.place], own.edition = None, self._facts.next_number()
        elif own.by_path.pop(note.path, None):
            del own.by_folder[folder][note.path]
            if not own.by_folder[folder]:
                del own.by_folder[folder]
            if not own.by_path:
                own.tops.clear()

    def survey(self) -> None:
        for client, own in list(self._clients.items()):
            latest = max(own.graphs)
            own.graphs = {x for x in own.graphs if not self._facts.of(whole(x)).is_over}
            if self._facts.of(whole(latest)).has_client:
                own.graphs.add(latest)
            if not (own.graphs and own.by_path):
                del self._clients[client]

    def _leave(self, run: Run, path: bytes, change: Change) -> None:
        own = self._clients.get(client_of(run.graph)) or _Client()
        if b"/." not in path and len(own.by_path) < _MOST_PATHS:
            self._save(Stranded(run.graph, path, change.place, not change.mode & 0o077))

    def _save(self, note: Stranded) -> None:
        self.restore(note)
        self._facts.instructions.append(note)
