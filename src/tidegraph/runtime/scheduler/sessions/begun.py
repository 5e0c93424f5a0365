"""Join ``core.files`` to the scheduler's core, its state, its event log and its workers."""

import math
import time
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Final

from msgspec.structs import replace

from tidegraph.core.files import FilesCore, repeating
from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.eventlog import LoggedCore, LogSettings
from tidegraph.protocol.begun import (
    Answered,
    Aside,
    BegunFile,
    Changed,
    Changes,
    Errand,
    Event,
    FileNews,
    FileSettings,
    FilesLeft,
    FileStimulus,
    Heirs,
    Presence,
    Repeats,
    Run,
    SetAside,
    Standing,
    Survey,
    Told,
)
from tidegraph.protocol.control import Assign
from tidegraph.protocol.jobs import GraphFailed
from tidegraph.protocol.names import Record, client_of
from tidegraph.protocol.scheduler_io import FileDestroyed, FilesChanged
from tidegraph.runtime.scheduler.inbox import Inbox
from tidegraph.runtime.scheduler.sessions.outbox import Party
from tidegraph.runtime.scheduler.state.ledger import Ledger
from tidegraph.runtime.scheduler.state.writer import NoState

_ABOUT_OTHERS: Final = Event.ENTERS, Event.MEETS, Event.INHERITS


class BegunFiles:
    def __init__(
        self,
        core: SchedulerCore,
        inbox: Inbox,
        state: NoState,
        workers: Mapping[int, Party],
        client: Callable[[int], Party | None],
        epoch: int,
        log: LogSettings,
        is_spread: Callable[[], bool],
    ) -> None:
        self._core, self._inbox, self._state = core, inbox, state
        self._workers, self._client, self._is_spread = workers, client, is_spread
        settings = FileSettings(2 * core.settings.lease, time.time_ns())
        self._make = partial(LoggedCore, FilesCore, settings, epoch)
        self._log: LogSettings | None = log  # which is begun only once there is something to log
        self._logged = self._make(LogSettings())
        self._looked_at, self._members = 0.0, 0
        self._fillings: dict[str, tuple[float, int]] = {}  # see ``_filling_edition``

    @property
    def _files(self) -> FilesCore:
        return self._logged.core

    def restore(self, ledger: Ledger) -> None:
        changes = [Changed(log, [*own.values()]) for log, own in ledger.changes.items()]
        self._step(
            [*ledger.files.values(), *ledger.logs.values(), *changes, *ledger.aside.values()]
        )
        self._step(x for own in ledger.readings.values() for x in own)
        self._step(x for own in ledger.stranded.values() for x in own.values())
        self._step(self._all_news())

    def heard(self, worker: Party, news: FileNews) -> None:
        g = self._core.graphs.get(news.run.graph)
        if news.call and not (g and g.submit.separate):
            news = replace(news, call=0)
        others = self._all_news() if news.event in _ABOUT_OTHERS else []
        changes = news.about.changes if type(news.about) is Changes else []
        if g and g.attempts.has_written and not g.attempts.has_destroyed:
            began = time.time() - views.age(self._core, g.id)
            if repeating.may_take_inputs(changes, began):
                self._inbox.post(FileDestroyed(g.id))
        told = Told(worker.id, g.user.name if g else None, news)
        self._step([*others, *self._news([news.run], [worker.id]), told])
        if news.event is Event.RETURNED:
            self._have_result_kept(news.run)

    def heirs_in(self, assign: Assign, user: str) -> list[Heirs]:
        if self._log is not None:
            self._filling_edition(user, assign.graph)
            return []
        if self._looked_at != self._core.now:
            self._looked_at, files = self._core.now, self._files
            self._step(self._news(files.runs(troubled_too=False), files.workers()))
        heirs = self._files.heirs_among(user, assign.graph, enumerate(assign.tasks, assign.first))
        edition = max(self._files.edition(user), self._filling_edition(user, assign.graph))
        if self._is_spread():
            edition = max(edition, self._files.stranded.edition(assign.graph))
        return [Heirs(assign.graph, heirs, edition)] if heirs or edition else []

    def left_by(self, failed: GraphFailed, user: str) -> list[FilesLeft]:
        tasks = [(x.graph, x.task) for x in (failed, *failed.others)]
        found = ((task, self._files.logs.written_by(user, *task)) for task in tasks)
        return [FilesLeft(*task, paths) for task, paths in found if paths]

    def aside(self, user: str) -> list[Aside]:
        return [*self._files.aside.get(user, {}).values()]

    def forget_aside(self, user: str, ids: list[int]) -> None:
        self._step([replace(x, folders=[]) for x in self.aside(user) if x.id in ids])

    def were_set_aside(self, report: SetAside) -> None:
        self._step([*self._all_news(), report])

    def survey(self) -> None:
        files, finished = self._files, self._files.finished_runs()
        if files.facts.runs or files.runs() or finished or not files.is_idle:
            self._step([*self._all_news(), *self._news(finished, []), Survey()])
        self._logged.catch_up(self._core.now)

    def review(self) -> None:
        """After each of the scheduler's steps."""
        has_lost, self._members = len(self._core.workers) < self._members, len(self._core.workers)
        if self._log is None and (has_lost or not self._files.is_idle):
            self._step(self._all_news())
        elif self._files.logs.unreported:
            self._step(self._news(self._files.logs.unreported.values(), []))

    def left_by_all(self) -> list[BegunFile]:
        """For when the whole cluster ends."""
        entries = (x for x in self._files.begun.entries() if not (x.has_raised or x.file.is_named))
        return [x.file._replace(time=time.time()) if x.is_running else x.file for x in entries]

    def kept_by_all(self) -> list[bytes]:
        """Likewise: the folders with what runs have kept of the files that they destroyed."""
        return [folder for log in self._files.logs.by_id.values() for folder in log.discardable]

    def close(self) -> None:
        self._logged.close()

    def _have_result_kept(self, run: Run) -> None:
        """The core hears this before the result, which waits for our answer."""
        logs = self._files.logs
        if any(x.id in logs.unreported for x in logs.of_task(run)) and logs.must_be_remembered(run):
            is_replay = any(log.is_superseded for log in logs.of_task(run))
            self._inbox.post(FilesChanged(run.graph, run.task, logs.is_final(run), is_replay))

    def _filling_edition(self, user: str, graph: int) -> int:
        """As it was when this user's latest job began, so that runs seldom have to ask again."""
        at, edition = self._fillings.get(user, (-math.inf, 0))
        if (g := self._core.graphs.get(graph)) and g.submitted_at > at:
            self._fillings[user] = g.submitted_at, (edition := self._files.logs.edition(user))
        return edition

    def _step(self, stimuli: Iterable[FileStimulus]) -> None:
        if not (stimuli := list(stimuli)):
            return
        if self._log is not None:
            self._logged, self._log = self._make(self._log), None
        for instruction in self._logged.step(self._core.now, stimuli):
            if type(instruction) is Errand:
                self._send(instruction.worker, instruction.order)
            elif type(instruction) is not Answered:
                self._inbox.note(instruction)  # type: ignore[arg-type]
            elif instruction.must_be_saved:
                send = partial(self._send, instruction.worker, instruction.heard)
                self._inbox.post(partial(self._state.once_synced_or_lapsed, send))
            else:  # the state is synced soon enough, and a busy disk must not stall all tasks
                self._send(instruction.worker, instruction.heard)

    def _send(self, worker: int, message: Record) -> None:
        if party := self._workers.get(worker):
            party.send([message])

    def _all_news(self) -> list[FileStimulus]:
        anybody = next(filter(self._is_in_touch, self._workers), None)  # for errands
        known = [x.worker for x in self._files.facts.workers.values() if x.is_member]
        workers = self._files.workers().union(known, filter(None, [anybody]))
        return self._news(self._files.runs(), workers)

    def _news(self, runs: Iterable[Run], workers: Iterable[int]) -> list[FileStimulus]:
        """What has changed since that core was last told."""
        facts = self._files.facts
        news: list[FileStimulus] = [x for x in map(self._standing, runs) if x != facts.of(x.run)]
        for worker in workers:
            now = Presence(worker, worker in self._core.workers, self._is_in_touch(worker))
            if now != replace(known := facts.worker(worker), last_heard=0.0):
                last_heard = time.time() if known.is_in_touch else known.last_heard
                news.append(replace(now, last_heard=last_heard))
        return news

    def _standing(self, run: Run) -> Standing:
        has_client = client_of(run.graph) in self._core.clients
        g, task = self._core.graphs.get(run.graph), run.task
        if g is None or not 0 <= task < len(g.assignment):
            return Standing(run, is_over=g is None or task >= 0, has_client=has_client)
        is_dropped, latest = task in g.lending.dropped, g.assignment[task]
        is_over, is_replaced = is_dropped or g.failure is not None, latest > run.assignment
        is_current = not (is_dropped or is_replaced) and g.setback.report is None
        client = self._client(g.client) if g.client and not g.submit.keep_seconds else None
        is_awaited = not g.client or g.submit.keep_seconds or (client and client.stream.link)
        is_harmless, retries = g.harmless and g.spooled >= g.submit.tasks, g.attempts.retries
        repeats = Repeats.YES if retries.get(task, g.submit.retries) else Repeats.NO
        return Standing(
            run,
            is_current,
            is_replaced,
            is_heeded=is_current and not (is_over or g.setback.is_suspended),
            is_due=not is_over and views.holder_of(self._core, run.graph, task, latest) is None,
            is_over=is_over,
            has_client=has_client,
            is_attended=bool(is_awaited) and not (g.is_unwanted and g.repairs.stops),
            submitted_at=float(g.submitted_at),
            repeats=Repeats.ALL if is_harmless or (repeats and not retries) else repeats,
            is_finishing=not is_replaced and bool(g.repairs.stopping or g.repairs.stops),
            has_finished=views.has_finished(g, task, run.assignment),
            has_new_inputs=bool(g.attempts.mismatches),
            is_safe=(is_safe := views.is_safe(self._core, g, task)),
            is_exposed=not (is_safe or is_over) and views.is_exposed(self._core, g, task),
        )

    def _is_in_touch(self, worker: int) -> bool:
        is_linked = worker in self._workers and self._workers[worker].stream.link is not None
        return is_linked and views.is_responsive(self._core, worker)
