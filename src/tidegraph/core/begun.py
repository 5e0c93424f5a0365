"""Let no task take a half-written file for a result. ``protocol.begun`` has the messages.

A record belongs to its path. It lasts until the file is whole, has gone or has been set aside, or
until its own run's error has named it and cannot be retried. A run that meets such a path waits,
finds it gone, or is given the record, and then fails unless it writes the file again.
That holds whoever's run it is. Only what a run waits for before it starts is its own user's.

    running --its run is lost or stopped--> left --an errand sets it aside or finds it gone--> ended
      |  |                                   ^  +--a run rewrites it or finds it mended--> ended
      |  +--its run raises--> raised --retry-+
      +--it is finished--> ended

A record is *troubled* if it is left, or if its run may be about to leave it: that run is cancelled,
or its worker or client is silent. It is *unsettled* until that is decided and an errand has been to
it. No timer ends a record. The only one makes runs fail that would otherwise wait for ever.

The driver empties ``notes``, ``answers`` and ``errands`` after each call.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Final, NamedTuple, Protocol

from msgspec.structs import replace

from tidegraph.core.file_records import FileRecords, folder_of
from tidegraph.protocol.begun import (
    BegunFile,
    Event,
    FileEnded,
    FileEntry,
    FileNews,
    FileNewsHeard,
    Run,
    SetAside,
    Start,
)

_MOST_IN_A_MESSAGE: Final = 512  # and so of one run. Its oldest are taken to be whole
_MOST_GUESSES: Final = 10_000  # that are left, as on the disks of machines that never return
_RECHECK_SECONDS: Final = 3600.0  # in case their user has removed them


class World(Protocol):
    """What the scheduler knows of runs and workers."""

    def now(self) -> float: ...

    def patience(self) -> float:
        """Seconds, within which a silent worker is given up."""

    def is_current(self, run: Run) -> bool:
        """It has been neither cancelled nor replaced."""

    def is_heeded(self, run: Run) -> bool:
        """Its user would be shown its error, since no other has come first."""

    def is_due(self, run: Run) -> bool:
        """Its task has yet to end."""

    def has_ended(self, run: Run) -> bool | None:
        """Its graph goes on, and surely without it. None while its worker is silent."""

    def may_be_retried(self, entry: FileEntry) -> bool: ...

    def submitted_at(self, graph: int) -> float: ...

    def is_attended(self, graph: int) -> bool:
        """Its client is in touch, or it needs none."""

    def is_member(self, worker: int) -> bool: ...

    def is_in_touch(self, worker: int) -> bool: ...

    def last_heard(self, worker: int) -> float:
        """The time of day at which it was last in touch with this scheduler, or 0."""

    def workers(self) -> Iterable[int]: ...


class _Errand(NamedTuple):
    user: str
    worker: int
    entries: list[FileEntry]


@dataclass
class _User:
    """All but the records are forgotten in a restart. The tables are by the records' keys."""

    records: FileRecords = field(default_factory=FileRecords)
    edition: int = 0
    doubted: dict[bytes, float] = field(default_factory=dict)  # running, and troubled since then
    unvisited: dict[bytes, None] = field(default_factory=dict)  # left, and owed an errand
    visiting: dict[bytes, float] = field(default_factory=dict)  # since when
    visitors: dict[bytes, set[int]] = field(default_factory=dict)  # workers that have been

    def troubled(self) -> list[FileEntry]:
        return [*self.records.left.values(), *(self.records.by_key[key] for key in self.doubted)]


class BegunCore:
    def __init__(self, world: World, first_number: int) -> None:
        """Tickets and editions count from that number, so that no predecessor's pass for ours."""
        self.notes: list[FileEntry | FileEnded] = []  # to be saved before the answers are sent
        self.answers: list[tuple[int, FileNews, FileNewsHeard]] = []  # with their workers
        self.errands: list[tuple[int, SetAside]] = []
        self._world = world
        self._numbers = itertools.count(first_number)
        self._users = defaultdict[str, _User](_User)
        self._sent: dict[int, _Errand] = {}  # by ticket
        self._waiting: list[tuple[int, str, FileNews]] = []
        self._rechecked_at = 0.0

    def restore(self, entry: FileEntry) -> None:
        self._index(entry)

    def entries(self) -> list[FileEntry]:
        return [entry for own in self._users.values() for entry in own.records.by_key.values()]

    def hear(self, worker: int, user: str | None, news: FileNews) -> None:
        """The user is unknown once the run's graph has gone."""
        if user is None:
            task = news.run[:2]
            user = next((x for x, own in self._users.items() if task in own.records.by_task), "")
        if news.event in (Event.ENTERS, Event.MEETS):
            self._doubt_all()
        self._consider(worker, user, news)

    def heirs_among(self, user: str, graph: int, runs: Iterable[tuple[int, int]]) -> list[int]:
        """Each run is an assignment and its task."""
        by_task = self._users[user].records.by_task
        return [name for name, task in runs if (graph, task) in by_task] if by_task else []

    def edition(self, user: str, *, has_looked: bool = False) -> int:
        """As in ``Heirs``. It is 0 if this user's runs have nothing to ask as they start.

        The caller ``has_looked`` if it has asked for any user's in this step.
        """
        if not has_looked:
            self._doubt_all()
        own = self._users[user]
        editions = [x.edition for x in self._everybody() if x.doubted or x.records.left]
        return max([own.edition * any(own.records.raised), *editions])

    def errand_done(self, report: SetAside) -> None:
        if (errand := self._recall(report.ticket)) is None:
            return
        own = self._users[errand.user]
        for entry, remaining in zip(errand.entries, report.files, strict=False):
            if own.records.by_key.get(key := entry.key) is not entry:
                continue
            is_cut_off = entry.file.may_grow and self._world.is_member(entry.worker)
            if remaining is None and not (is_cut_off and _may_be_made(entry.file)):
                self._end(entry)
                continue
            file = remaining or entry.file._replace(start=Start.PARTIAL, may_return=True)
            visitors = own.visitors.get(key, set())
            if file != entry.file and (seen := replace(entry, file=file)).key == key:
                self._put(seen)
            own.unvisited.pop(key, None)
            own.visitors[key] = visitors | {errand.worker}
        self.review()

    def survey(self) -> None:
        """Now and then."""
        world = self._world
        if rechecks := world.now() > self._rechecked_at + _RECHECK_SECONDS:
            self._rechecked_at = world.now()
        for own in self._users.values():
            self._doubt(own)
            for entry in [x for raised in own.records.raised.values() for x in raised.values()]:
                if not world.may_be_retried(entry):
                    self._end(entry)
            for entry in [x for x in own.records.left.values() if x.file.may_return]:
                if not world.is_member(entry.worker):
                    self._put(replace(entry, file=entry.file._replace(may_return=False)))
            if rechecks:
                guesses = [x for x in own.records.left.values() if x.file.start.is_guess]
                for entry in [x for x in guesses if not x.file.left_as][:-_MOST_GUESSES]:
                    self._end(entry)
                own.unvisited |= dict.fromkeys(own.records.left)
        self.review()

    def review(self) -> None:
        """After each of the scheduler's steps."""
        for ticket in [n for n, x in self._sent.items() if not self._world.is_member(x.worker)]:
            self._recall(ticket)
        waiting, self._waiting = self._waiting, []
        for worker, user, news in waiting:
            if self._world.is_member(worker):
                self._consider(worker, user, news)
        for own in self._users.values():
            if own.unvisited:
                self._visit_the_rest(own)

    def _everybody(self) -> list[_User]:
        return [own for own in self._users.values() if own.records.by_key]

    def _at(self, path: bytes) -> list[FileEntry]:
        return [entry for own in self._everybody() for entry in own.records.at(path)]

    def _in_place_of(self, entry: FileEntry) -> FileEntry | None:
        """The record that this would replace, whoever's it is."""
        same = (x for x in self._at(entry.file.path) if x.key == replace(entry, user=x.user).key)
        return next(same, None)

    def _consider(self, worker: int, user: str, news: FileNews) -> None:
        if (answer := self._answer(worker, user, news)) is None:
            self._waiting.append((worker, user, news))
        else:
            self.answers.append((worker, news, replace(answer, request=news.request)))

    def _answer(self, worker: int, user: str, news: FileNews) -> FileNewsHeard | None:
        """None if it has to wait."""
        own, run, event = self._users[user], news.run, news.event
        needs_leave = news.is_awaited and event in (Event.INHERITS, Event.BEGINS, Event.ASKS)
        if needs_leave and not self._world.is_current(run):
            return FileNewsHeard(0, is_superseded=True)
        if event is Event.ENTERS:
            return self._enter(own, run)
        if event is Event.IS_MISSED:
            has_ended = self._world.has_ended(run)
            return None if has_ended is None else FileNewsHeard(0, is_superseded=has_ended)
        if event is Event.INHERITS:
            return self._hand_over(worker, self._bequeath(own, news))
        if news.file is None:
            if event in (Event.RETURNED, Event.RAISED, Event.DIED):
                self._conclude(own, news)
            return FileNewsHeard(0)
        entry = FileEntry(user, run, worker, news.file, self._world.now())
        match event:
            case Event.MEETS:
                return self._hand_over(worker, self._met(run, news.file.path))
            case Event.BEGINS if news.is_awaited and self._is_visited(self._in_place_of(entry)):
                return None
            case Event.BEGINS:
                self._begin(own, entry)
            case Event.FINISHED:
                return FileNewsHeard(0, is_superseded=not self._finish(entry))
            case Event.ADDS:
                self._share(news.file)
            case Event.AMENDS:
                self._amend(own, entry)
            case Event.CLEARS | Event.NAMES:
                self._resolve(news.file, is_clear=event is Event.CLEARS)
        return FileNewsHeard(0)

    # What a run says of its own files.

    def _begin(self, own: _User, entry: FileEntry) -> None:
        """Whoever empties a file answers for it from then on."""
        if not (file := entry.file).start.is_guess:
            if other := self._in_place_of(entry):
                entry = replace(entry, file=file._replace(before=None))
            if other and other.run != entry.run and other.is_running and file.start is Start.NEW:
                entry = _shared(entry)
            if other and other.user != entry.user:
                self._end(other)
            self._share(file._replace(path=folder_of(file.path)))
        self._put(entry)
        if len(begun := own.records.running[entry.run]) > _MOST_IN_A_MESSAGE:
            self._end(max(begun.values(), key=lambda x: x.file.start.is_guess))

    def _amend(self, own: _User, entry: FileEntry) -> None:
        other = self._in_place_of(entry)
        if other is None:
            if self._world.is_current(entry.run):
                self._begin(own, entry)
        elif other.run == entry.run and other.is_running:
            entry = replace(other, file=entry.file)
            self._put(_shared(entry) if other.is_shared else entry)

    def _finish(self, entry: FileEntry) -> bool:
        """False if the file may have been set aside, so that its run must not count on it."""
        other = self._users[entry.user].records.by_key.get(entry.key)
        if other is None or other.run != entry.run or not other.is_running:
            return self._world.is_current(entry.run)
        for x in self._at(entry.file.path):
            is_outdated = x.file.start.is_guess and x.file.place == entry.file.place
            if x is other or (is_outdated and x.run != entry.run and not _has_program(x)):
                self._end(x)
        return True

    def _share(self, file: BegunFile) -> None:
        """It has another run's work too, and so has any store that it is in."""
        for entry in [x for own in self._everybody() for x in own.records.at_or_above(file.path)]:
            is_ones = entry.file.start in (Start.NEW, Start.PARTIAL) and not entry.is_shared
            if is_ones and entry.file.place.disk == file.place.disk:
                self._put(_shared(entry))

    def _conclude(self, own: _User, news: FileNews) -> None:
        self._waiting = [
            x for x in self._waiting if x[2].run != news.run or x[2].event is Event.IS_MISSED
        ]
        for entry in own.records.of_task(news.run):
            if entry.run != news.run or not (entry.is_running or entry.file.may_grow):
                continue
            if news.event is Event.RETURNED:
                self._end(entry)
            elif news.event is Event.RAISED and self._world.is_heeded(news.run):
                self._put(replace(self._ended(entry, False), has_raised=True, call=news.call))
            else:
                self._put(self._ended(entry, False))

    def _ended(self, entry: FileEntry, may_grow: bool) -> FileEntry:
        """The core's time stands still while no scheduler runs, when anybody may have written."""
        time = entry.file.time
        if entry.since is not None:
            time += self._world.now() - entry.since
        time = max(time, self._world.last_heard(entry.worker))
        if entry.is_running:
            file = entry.file._replace(time=time, may_grow=may_grow or entry.file.may_grow)
        else:  # it was given up, and has now been heard to end
            file = entry.file._replace(time=time, may_grow=False, left_as=None, may_return=False)
        return replace(entry, file=file, since=None, is_running=False)

    # What it asks about others'.

    def _enter(self, own: _User, run: Run) -> FileNewsHeard | None:
        """It waits for files that are to be set aside, since we cannot see all that it meets."""
        new = (x for x in own.troubled() if x.file.start is Start.NEW and self._concerns(x, run))
        lost = (x for x in new if not (x.is_running and self._world.is_current(x.run)))
        if any(map(self._is_unsettled, lost)):
            return None
        paths = {entry.file.path for anybody in self._everybody() for entry in anybody.troubled()}
        while len(paths) > _MOST_IN_A_MESSAGE:
            paths = set(map(folder_of, paths))
        return FileNewsHeard(0, watched=sorted(paths), calls=[*filter(None, own.records.raised)])

    def _bequeath(self, own: _User, news: FileNews) -> list[FileEntry]:
        for entry in [*own.records.raised.get(news.call, {}).values()] if news.call else ():
            self._end(entry)
            self._put(replace(entry, run=news.run._replace(assignment=entry.run.assignment)))
        for entry in own.records.of_task(news.run):
            if entry.is_running:
                self._put(self._ended(entry, True))
            elif entry.has_raised:
                self._put(replace(entry, has_raised=False))
        return own.records.of_task(news.run)

    def _met(self, run: Run, path: bytes) -> list[FileEntry]:
        return [
            entry
            for own in self._everybody()
            for entry in (*own.records.at_or_above(path), *own.records.in_folder(path))
            if (key := entry.key) in own.records.left or key in own.doubted
            if self._concerns(entry, run)
        ]

    def _concerns(self, entry: FileEntry, run: Run) -> bool:
        """Not if the run could have met that file in mid-write had nothing gone wrong."""
        if entry.run.graph == run.graph and self._world.is_due(entry.run):
            return entry.run.task == run.task and not entry.is_running
        if entry.since is not None and self._world.is_current(entry.run):
            return entry.since <= self._world.submitted_at(run.graph)
        return entry.run != run

    def _hand_over(self, worker: int, entries: list[FileEntry]) -> FileNewsHeard | None:
        if any(map(self._is_unsettled, entries)):
            return None
        new = (x for x in entries if x.file.start is Start.NEW and not self._is_visited(x))
        # They may be on this worker's own disk, out of the others' sight.
        unseen = [x for x in new if worker not in self._users[x.user].visitors.get(x.key, [worker])]
        if unseen:
            user = unseen[0].user
            self._visit(self._users[user], worker, [x for x in unseen if x.user == user])
            return None
        files = [x.file._replace(may_grow=True) if x.is_running else x.file for x in entries]
        return FileNewsHeard(0, left=sorted(files, key=lambda x: x.start)[:_MOST_IN_A_MESSAGE])

    def _is_visited(self, entry: FileEntry | None) -> bool:
        return entry is not None and entry.key in self._users[entry.user].visiting

    def _is_unsettled(self, entry: FileEntry) -> bool:
        own = self._users[entry.user]
        since = own.visiting.get(key := entry.key, own.doubted.get(key))
        if since is None:
            return key in own.unvisited
        return self._world.now() < since + self._world.patience()

    def _resolve(self, file: BegunFile, *, is_clear: bool) -> None:
        """Its time tells the record from any later one of that path."""
        for entry in self._at(file.path):
            if (entry.file.time, entry.file.place) != (file.time, file.place):
                continue
            if entry.is_running:
                if is_clear and entry.file.start.is_guess and not file.may_grow:
                    self._end(entry)
            elif is_clear:
                self._end(entry)
            else:
                may_grow = entry.file.may_grow and self._world.is_member(entry.worker)
                named = entry.file._replace(left_as=file.left_as, may_grow=may_grow, is_named=True)
                if named != entry.file:
                    self._put(replace(entry, file=named))

    # What happens meanwhile.

    def _doubt_all(self) -> None:
        for own in self._everybody():
            self._doubt(own)

    def _doubt(self, own: _User) -> None:
        """Look for runs that have lost their workers, or may be about to end unfinished."""
        world, doubted = self._world, dict[bytes, float]()
        for run, begun in list(own.records.running.items()):
            worker = next(iter(begun.values())).worker
            if not world.is_member(worker):
                for entry in list(begun.values()):
                    self._put(self._ended(entry, True))
            elif not (
                world.is_in_touch(worker) and world.is_current(run) and world.is_attended(run.graph)
            ):
                doubted |= {key: own.doubted.get(key, world.now()) for key in begun}
        if not doubted.keys() <= own.doubted.keys():
            own.edition = next(self._numbers)
        own.doubted = doubted

    def _visit_the_rest(self, own: _User) -> None:
        """A run's own worker is surest to see its files."""
        by_worker = defaultdict[int, list[FileEntry]](list)
        for entry in [own.records.left[key] for key in own.unvisited if key not in own.visiting]:
            by_worker[entry.worker].append(entry)
        for writer, entries in by_worker.items():
            waiters = (worker for worker, _, _ in self._waiting)
            willing = itertools.chain([writer], waiters, self._world.workers())
            if (worker := next(filter(self._world.is_in_touch, willing), None)) is not None:
                self._visit(own, worker, entries)

    def _visit(self, own: _User, worker: int, entries: list[FileEntry]) -> None:
        entries = entries[:_MOST_IN_A_MESSAGE]
        self._sent[ticket := next(self._numbers)] = _Errand(entries[0].user, worker, entries)
        own.visiting |= {entry.key: self._world.now() for entry in entries}
        self.errands.append((worker, SetAside(ticket, [entry.file for entry in entries])))

    def _recall(self, ticket: int) -> _Errand | None:
        if errand := self._sent.pop(ticket, None):
            for entry in errand.entries:
                del self._users[errand.user].visiting[entry.key]
        return errand

    def _put(self, entry: FileEntry) -> None:
        self._index(entry)
        self.notes.append(entry)

    def _end(self, entry: FileEntry) -> None:
        self._unindex(self._users[entry.user], entry.key)
        self.notes.append(FileEnded(entry.key))

    def _index(self, entry: FileEntry) -> None:
        own, key = self._users[entry.user], entry.key
        since = own.doubted.get(key)
        is_same = since is not None and own.records.by_key[key].run == entry.run
        self._unindex(own, key)
        own.records.add(entry)
        if not entry.is_running:
            own.edition = next(self._numbers)
        elif is_same and since is not None:
            own.doubted[key] = since
        if key in own.records.left:
            own.unvisited[key] = None

    def _unindex(self, own: _User, key: bytes) -> None:
        own.records.remove(key)
        own.doubted.pop(key, None)
        own.unvisited.pop(key, None)
        own.visitors.pop(key, None)


def _shared(entry: FileEntry) -> FileEntry:
    return replace(entry, file=entry.file._replace(start=Start.PARTIAL), is_shared=True)


def _may_be_made(file: BegunFile) -> bool:
    return not (file.start.is_guess or file.left_as)


def _has_program(entry: FileEntry) -> bool:
    return entry.is_running and entry.file.start is Start.LIKELY
