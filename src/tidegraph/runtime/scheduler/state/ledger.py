"""What the driver must remember beside the core: who each session is, and whose each graph.

The driver posts *notes* to the inbox, and each is logged with the step that it precedes. So the
ledger, the graphs' data and the core always describe the same moment.
"""

import msgspec

from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.net.auth.credentials import Principal
from tidegraph.protocol.begun import (
    Aside,
    Change,
    Changed,
    ChangeLog,
    FileEnded,
    FileEntry,
    FileNote,
    How,
    LogEnded,
    Readings,
    Stage,
    Stranded,
)
from tidegraph.protocol.names import FIRST_STORED, client_of
from tidegraph.protocol.turns import (
    DoubtBegan,
    DoubtChanged,
    DoubtEnded,
    TurnEnded,
    TurnEntry,
    TurnNote,
)
from tidegraph.protocol.wire import Draw, WorkerHello
from tidegraph.runtime.scheduler.storage.graphs import MOST_DRAWS, UserData


class _Entry(msgspec.Struct, array_like=True, tag=True):
    pass


class WorkerEntry(_Entry):
    id: int
    token: bytes  # by which its dialer names the session
    principal: Principal
    hello: WorkerHello


class ClientEntry(_Entry):
    id: int
    token: bytes
    principal: Principal
    user: str
    heard: int = 0
    process: str = ""


class GraphEntry(_Entry):
    id: int
    tasks: int
    owner: Principal
    user: str
    epoch: int = 0  # in which it was submitted
    whole: bool = True  # unless some of its user data found no room, or could not be read back
    messages: int = 0  # of user data, up to the last step
    filed: dict[int, int] = {}  # how many of them each snapshot has put in a file
    digest: bytes = b""  # if it is no graph, but a blob that is kept: see ``sessions.stored``


class Discarded(_Entry):
    """This stored blob."""

    graph: int


class Unsaved(_Entry):
    """The disk has no room for the rest of this graph's data. See ``room``."""

    graph: int


class Heard(_Entry):
    """So many of a client's messages have taken effect. After a restart it repeats the rest."""

    client: int
    count: int


class Drew(_Entry):
    """This task was the first to draw from a random generator."""

    user: str
    draw: Draw


class Cached(_Entry):
    """As in ``CacheWrites``."""

    client: int
    written: dict[int, float] = {}
    fetched: dict[int, tuple[float, int]] = {}


Entry = (
    WorkerEntry
    | ClientEntry
    | GraphEntry
    | Unsaved
    | Discarded
    | Heard
    | TurnNote
    | Drew
    | Cached
    | FileNote
)
Note = Entry | UserData


class Ledger(msgspec.Struct):
    origin: int  # the epoch in which this state began
    steps: dict[int, int] = {}  # how many it has from each epoch
    last_client: int = 0
    workers: dict[int, WorkerEntry] = {}
    clients: dict[int, ClientEntry] = {}
    graphs: dict[int, GraphEntry] = {}
    turns: dict[str, TurnEntry] = {}
    doubts: dict[str, DoubtBegan] = {}
    draws: dict[str, dict[int, Draw]] = {}  # by user, and then by name
    files: dict[bytes, FileEntry] = {}
    cached: dict[int, Cached] = {}  # by client
    logs: dict[int, ChangeLog] = {}
    changes: dict[int, dict[int, Change]] = {}  # by log, and then by number
    aside: dict[int, Aside] = {}
    readings: dict[int, list[Readings]] = {}  # by graph
    stranded: dict[int, dict[bytes, Stranded]] = {}  # by client, and then by path

    def enter(self, entry: Entry) -> None:
        match entry:
            case Heard() if entry.client in self.clients:
                self.clients[entry.client].heard = entry.count
            case Unsaved() if entry.graph in self.graphs:
                self.graphs[entry.graph].whole = False
            case Discarded() if entry.graph in self.graphs:
                self.graphs[entry.graph].digest = b""  # so it goes at the next pruning
            case GraphEntry():
                self.graphs[entry.id] = entry
            case TurnEntry():
                self.turns[entry.name] = entry
            case TurnEnded():
                self.turns.pop(entry.name, None)
            case DoubtBegan():
                self.doubts[entry.name] = entry
            case DoubtChanged() if (old := self.doubts.get(entry.name)) is not None:
                self.doubts[entry.name] = DoubtBegan(old.name, old.turn, entry.silent)
            case DoubtEnded():
                self.doubts.pop(entry.name, None)
            case Drew():
                draws = self.draws.setdefault(entry.user, {})
                draws[entry.draw.name] = entry.draw
                if len(draws) > 2 * MOST_DRAWS:
                    self.draws[entry.user] = dict(list(draws.items())[MOST_DRAWS:])
            case Cached():
                saved = self.cached.setdefault(entry.client, Cached(entry.client))
                saved.written |= entry.written
                saved.fetched |= entry.fetched
            case FileEntry():
                self.files[entry.key] = entry
            case FileEnded():
                self.files.pop(entry.key, None)
            case ChangeLog():
                self.logs[entry.id] = entry
                if entry.stage in (Stage.SETTLED, Stage.SPENT):
                    self.changes.pop(entry.id, None)
            case Changed():
                changes = self.changes.setdefault(entry.log, {})
                for change in entry.changes:
                    changes[change.number] = change
                    if change.how is How.VOID:
                        del changes[change.number]
            case LogEnded():
                self.logs.pop(entry.log, None)
                self.changes.pop(entry.log, None)
            case Aside():
                self.aside[entry.id] = entry
                if not entry.folders:
                    del self.aside[entry.id]
            case Readings():
                self.readings.setdefault(entry.graph, []).append(entry)
            case Stranded():
                (left := self.stranded.setdefault(client_of(entry.graph), {}))[entry.path] = entry
                if entry.place is None:
                    del left[entry.path]
            case WorkerEntry():
                self.workers[entry.id] = entry
            case ClientEntry():
                self.clients[entry.id] = entry
                self.last_client = entry.id

    def jobs(self) -> list[GraphEntry]:
        """Without the stored blobs."""
        return [entry for entry in self.graphs.values() if entry.id < FIRST_STORED]

    def prune(self, core: SchedulerCore) -> None:
        """Forget whatever the core has."""
        self.workers = {n: entry for n, entry in self.workers.items() if n in core.workers}
        self.clients = {n: entry for n, entry in self.clients.items() if n in core.clients}
        self.graphs = {
            n: g for n, g in self.graphs.items() if g.digest or views.owner(core, n) is not None
        }
        clients = {*self.clients, *map(client_of, self.graphs)}
        self.cached = {n: saved for n, saved in self.cached.items() if n in clients}
        self.readings = {n: own for n, own in self.readings.items() if n in self.graphs}
        self.stranded = {n: left for n, left in self.stranded.items() if n in clients}
        self.draws = {
            user: {name: draw for name, draw in draws.items() if client_of(draw.graph) in clients}
            for user, draws in self.draws.items()
        }
