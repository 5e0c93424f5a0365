"""Remember the files that runs have begun, and pass a lost run's on. See ``protocol.begun``.

A file is an *orphan* once its task will not run again. Until a user's orphans have been set aside,
or for a lease at most, that user's new runs wait, since they might take one for a result.
"""

import itertools
import logging
import os
from collections import defaultdict
from collections.abc import Mapping
from functools import partial
from typing import Final

from msgspec.structs import replace

from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.protocol.begun import (
    BegunFile,
    Event,
    FileNews,
    FileNewsHeard,
    Heirs,
    Run,
    SetAside,
    Start,
)
from tidegraph.protocol.control import Assign
from tidegraph.runtime.scheduler.inbox import Inbox
from tidegraph.runtime.scheduler.sessions.outbox import Party
from tidegraph.runtime.scheduler.state.ledger import FileEnded, FileEntry, Ledger, file_key
from tidegraph.runtime.scheduler.state.writer import NoState

logger = logging.getLogger(__name__)

_MOST_OF_A_TASK: Final = 512  # so that they fit in one message. The oldest are taken to be whole


class BegunFiles:
    def __init__(
        self, core: SchedulerCore, inbox: Inbox, state: NoState, workers: Mapping[int, Party]
    ) -> None:
        self._core, self._inbox, self._state, self._workers = core, inbox, state, workers
        self._entries: dict[bytes, FileEntry] = {}  # by ``file_key``, as are the rest
        self._by_graph: dict[int, dict[int, dict[bytes, FileEntry]]] = {}  # and then by task
        self._lost: set[bytes] = set()
        self._orphans: dict[bytes, float] = {}  # since when
        self._errands: dict[int, tuple[int, list[FileEntry]]] = {}  # by ticket, with their workers
        self._tickets = itertools.count(1)
        self._waiting: list[tuple[Party, FileNews]] = []

    def restore(self, ledger: Ledger) -> None:
        for entry in ledger.files.values():
            self._index(entry)

    def heard(self, worker: Party, news: FileNews) -> None:
        run, answer = news.run, FileNewsHeard(news.request)
        if news.event in (Event.INHERITS, Event.BEGINS):
            if self._is_superseded(run):
                answer = FileNewsHeard(news.request, is_superseded=True)
            elif self._must_wait(user := self._core.graphs[run.graph].user.name, news.file):
                self._waiting.append((worker, news))
                return
            elif news.file is None:
                answer = FileNewsHeard(news.request, inherited=self._bequeath(run, worker.id))
            else:
                self._begin(FileEntry(user, run, worker.id, news.file, self._core.now))
        elif news.event is Event.ADDS:
            self._share(run, news.file)
            return
        else:
            self._conclude(news)
        send = partial(worker.send, [answer])
        self._inbox.post(partial(self._state.once_synced_or_lapsed, send))

    def heirs_in(self, assign: Assign, user: str) -> list[Heirs]:
        left, must_wait = self._by_graph.get(assign.graph, {}), self._must_wait(user, None)
        if not must_wait and (not left or left.keys().isdisjoint(assign.tasks)):
            return []
        runs = enumerate(assign.tasks, assign.first)
        return [Heirs(assign.graph, [name for name, task in runs if must_wait or task in left])]

    def were_set_aside(self, ticket: int) -> None:
        for entry in self._errands.pop(ticket, (0, []))[1]:
            self._end(entry)
        self.review()

    def survey(self) -> None:
        """Look for runs that have lost their workers or their graphs."""
        for key, entry in list(self._entries.items()):
            if entry.is_running and entry.worker not in self._core.workers:
                self._put(replace(self._dated(entry), is_running=False))
            if entry.has_raised:  # it stays as it is, unless a retry inherits it
                if self._is_over(entry.run):
                    self._end(entry)
            elif self._is_orphan(entry.run):
                self._orphans.setdefault(key, self._core.now)
        self.review()

    def review(self) -> None:
        """After each step, so that a file goes about as soon as its graph is known to have."""
        if not (self._lost or self._waiting):
            return
        self._errands = {n: x for n, x in self._errands.items() if x[0] in self._workers}
        due = defaultdict[Run, list[FileEntry]](list)
        for key in self._lost - self._being_set_aside():
            if self._is_orphan((entry := self._entries[key]).run):
                if entry.file.start is Start.NEW:
                    self._orphans.setdefault(key, self._core.now)
                    due[entry.run].append(entry)
                else:
                    self._give_up(entry)
        for entries in due.values():
            self._send_errand(entries)
        waiting, self._waiting = self._waiting, []
        for worker, news in waiting:
            self.heard(worker, news)

    def left_by_all(self) -> list[BegunFile]:
        """For when the whole cluster ends."""
        return [self._dated(x).file for x in self._entries.values() if not x.has_raised]

    def _begin(self, entry: FileEntry) -> None:
        """Whoever empties a file answers for it from then on."""
        other = self._entries.get(entry.key)
        if other and other.run != entry.run and other.is_running and entry.file.start is Start.NEW:
            entry = _shared(entry)
        self._share(entry.run, entry.file._replace(path=os.path.dirname(entry.file.path)))
        self._put(entry)
        if len(own := self._of_task(entry.run)) > _MOST_OF_A_TASK:
            self._end(own[0])

    def _share(self, run: Run, file: BegunFile | None) -> None:
        """It has this run's work too, and so has any store that it is in."""
        while file and file.path and (g := self._core.graphs.get(run.graph)):
            entry = self._entries.get(file_key(g.user.name, file))
            if entry and entry.file.start is Start.NEW:
                self._put(_shared(entry))
            file = file._replace(path=file.path.rpartition(b"/")[0])

    def _conclude(self, news: FileNews) -> None:
        self._waiting = [asked for asked in self._waiting if asked[1].run != news.run]
        for entry in self._of_task(news.run):
            if entry.run != news.run or (news.file and news.file.path != entry.file.path):
                continue
            if news.event in (Event.FINISHED, Event.RETURNED):
                self._end(entry)
            elif entry.is_running:
                has_raised = news.event is Event.RAISED
                self._put(replace(self._dated(entry), is_running=False, has_raised=has_raised))

    def _bequeath(self, heir: Run, worker: int) -> list[BegunFile]:
        for entry in map(self._dated, self._of_task(heir)):
            self._put(FileEntry(entry.user, heir, worker, entry.file, None))
        return [entry.file for entry in self._of_task(heir)]

    def _dated(self, entry: FileEntry) -> FileEntry:
        """The core's time stands still while no scheduler runs, when anybody may have written."""
        if entry.since is None:
            return entry
        file = entry.file._replace(time=entry.file.time + self._core.now - entry.since)
        return replace(entry, file=file, since=None)

    def _send_errand(self, entries: list[FileEntry]) -> None:
        """The run's own worker is surest to see its files."""
        for worker in itertools.chain([entries[0].worker], self._workers):
            if worker in self._workers and views.is_responsive(self._core, worker):
                self._errands[ticket := next(self._tickets)] = worker, entries
                self._orphans |= {entry.key: self._core.now for entry in entries}
                self._workers[worker].send([SetAside(ticket, [x.file for x in entries])])
                return

    def _give_up(self, entry: FileEntry) -> None:
        path = os.fsdecode(entry.file.path)
        logger.warning("a stopped task of %s may have left %r half written", entry.user, path)
        self._end(entry)

    def _must_wait(self, user: str, file: BegunFile | None) -> bool:
        if not self._orphans:
            return False
        if file is not None:
            return file_key(user, file) in self._being_set_aside()
        recent = self._core.now - self._core.settings.lease
        return any(at > recent and self._entries[x].user == user for x, at in self._orphans.items())

    def _being_set_aside(self) -> set[bytes]:
        return {entry.key for _, entries in self._errands.values() for entry in entries}

    def _is_superseded(self, run: Run) -> bool:
        g = self._core.graphs.get(run.graph)
        if g is None or g.setback.is_suspended or run.task >= len(g.assignment):
            return True
        return g.assignment[run.task] > run.assignment

    def _is_orphan(self, run: Run) -> bool:
        return self._is_over(run) or self._core.graphs[run.graph].setback.report is not None

    def _is_over(self, run: Run) -> bool:
        g = self._core.graphs.get(run.graph)
        return g is None or g.failure is not None or run.task in g.lending.dropped

    def _of_task(self, run: Run) -> list[FileEntry]:
        return list(self._by_graph.get(run.graph, {}).get(run.task, {}).values())

    def _put(self, entry: FileEntry) -> None:
        self._unindex(entry.key)
        self._index(entry)
        self._inbox.note(entry)

    def _end(self, entry: FileEntry) -> None:
        self._unindex(entry.key)
        self._inbox.note(FileEnded(entry.key))

    def _index(self, entry: FileEntry) -> None:
        self._entries[key := entry.key] = entry
        self._by_graph.setdefault(entry.run.graph, {}).setdefault(entry.run.task, {})[key] = entry
        if not (entry.is_running or entry.has_raised):
            self._lost.add(key)

    def _unindex(self, key: bytes) -> None:
        if (entry := self._entries.pop(key, None)) is None:
            return
        self._lost.discard(key)
        self._orphans.pop(key, None)
        by_task = self._by_graph[entry.run.graph]
        del by_task[entry.run.task][key]
        if not by_task[entry.run.task]:
            del by_task[entry.run.task]
        if not by_task:
            del self._by_graph[entry.run.graph]


def _shared(entry: FileEntry) -> FileEntry:
    return replace(entry, file=entry.file._replace(start=Start.PARTIAL))
