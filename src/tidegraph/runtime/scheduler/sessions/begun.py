"""Join ``core.begun`` to the scheduler's core, its state and its workers."""

import math
import time
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Final

from msgspec.structs import replace

from tidegraph.core.begun import BegunCore
from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED
from tidegraph.protocol.begun import BegunFile, Event, FileEntry, FileNews, Heirs, Run, SetAside
from tidegraph.protocol.control import Assign
from tidegraph.protocol.names import client_of
from tidegraph.runtime.scheduler.inbox import Inbox
from tidegraph.runtime.scheduler.sessions.outbox import Party
from tidegraph.runtime.scheduler.state.ledger import Ledger
from tidegraph.runtime.scheduler.state.writer import NoState

_QUESTIONS: Final = Event.ENTERS, Event.MEETS, Event.PAUSES, Event.IS_MISSED


class BegunFiles:
    def __init__(
        self,
        core: SchedulerCore,
        inbox: Inbox,
        state: NoState,
        workers: Mapping[int, Party],
        client: Callable[[int], Party | None],
    ) -> None:
        self._core, self._inbox, self._state, self._workers = core, inbox, state, workers
        self._world = _World(core, workers, client)
        self._files = BegunCore(self._world, time.time_ns())
        self._editions: dict[str, int] = {}  # by user, since the last step
        self._editions_at = 0.0

    def restore(self, ledger: Ledger) -> None:
        for entry in ledger.files.values():
            self._files.restore(entry)

    def heard(self, worker: Party, news: FileNews) -> None:
        g = self._core.graphs.get(news.run.graph)
        if news.call and not (g and g.submit.separate):
            news = replace(news, call=0)
        self._world.heard_at[worker.id] = time.time()
        self._files.hear(worker.id, g.user.name if g else None, news)
        self._files.review()
        self._carry_out()

    def heirs_in(self, assign: Assign, user: str) -> list[Heirs]:
        if self._editions_at != self._core.now:
            self._editions, self._editions_at = {}, self._core.now
        if user not in self._editions:
            self._editions[user] = self._files.edition(user, has_looked=bool(self._editions))
        heirs = self._files.heirs_among(user, assign.graph, enumerate(assign.tasks, assign.first))
        edition = self._editions[user]
        return [Heirs(assign.graph, heirs, edition)] if heirs or edition else []

    def were_set_aside(self, report: SetAside) -> None:
        self._files.errand_done(report)
        self._carry_out()

    def survey(self) -> None:
        self._files.survey()
        self._world.take_roll()
        self._carry_out()

    def review(self) -> None:
        self._files.review()
        self._carry_out()

    def left_by_all(self) -> list[BegunFile]:
        """For when the whole cluster ends."""
        entries = (x for x in self._files.entries() if not (x.has_raised or x.file.is_named))
        return [x.file._replace(time=time.time()) if x.is_running else x.file for x in entries]

    def _carry_out(self) -> None:
        files = self._files
        if not (files.notes or files.answers or files.errands):
            return
        for note in files.notes:
            self._inbox.note(note)
        for worker, news, answer in files.answers:
            if party := self._workers.get(worker):
                send = partial(party.send, [answer])
                if news.is_awaited and news.event not in _QUESTIONS:
                    self._inbox.post(partial(self._state.once_synced_or_lapsed, send))
                else:  # the state is synced soon enough, and a busy disk must not stall all tasks
                    send()
        for worker, errand in files.errands:
            if party := self._workers.get(worker):
                party.send([errand])
        files.notes, files.answers, files.errands = [], [], []


class _World:
    """As ``core.begun`` wants it."""

    def __init__(
        self,
        core: SchedulerCore,
        workers: Mapping[int, Party],
        client: Callable[[int], Party | None],
    ) -> None:
        self._core, self._workers, self._client = core, workers, client
        self.heard_at: dict[int, float] = {}

    def take_roll(self) -> None:
        now, known = time.time(), filter(self.is_member, self.heard_at)
        self.heard_at = {x: now if self.is_in_touch(x) else self.heard_at[x] for x in known}

    def now(self) -> float:
        return self._core.now

    def patience(self) -> float:
        return 2 * self._core.settings.lease

    def is_current(self, run: Run) -> bool:
        g = self._core.graphs.get(run.graph)
        if g is None or g.setback.report is not None or run.task in g.lending.dropped:
            return False
        return run.task < len(g.assignment) and g.assignment[run.task] <= run.assignment

    def is_heeded(self, run: Run) -> bool:
        is_live = self.is_current(run) and not self._is_over(run)
        return is_live and not self._core.graphs[run.graph].setback.is_suspended

    def is_due(self, run: Run) -> bool:
        if self._is_over(run):
            return False
        latest = self._core.graphs[run.graph].assignment[run.task]
        return views.holder_of(self._core, run.graph, run.task, latest) is None

    def has_ended(self, run: Run) -> bool | None:
        g = self._core.graphs.get(run.graph)
        if g is None or self._is_over(run) or g.assignment[run.task] < run.assignment:
            return False
        if g.assignment[run.task] > run.assignment or g.state[run.task] not in (AHEAD, ASSIGNED):
            return True
        return False if self.is_in_touch(g.holder[run.task]) else None

    def may_be_retried(self, entry: FileEntry) -> bool:
        if entry.call and client_of(entry.run.graph) in self._core.clients:
            return True
        return not self._is_over(entry.run)

    def submitted_at(self, graph: int) -> float:
        return g.submitted_at if (g := self._core.graphs.get(graph)) else math.inf

    def is_attended(self, graph: int) -> bool:
        if (g := self._core.graphs[graph]).is_let_go and g.repairs.stopping:
            return False
        if g.submit.keep_seconds or not g.client:
            return True
        client = self._client(g.client)
        return client is not None and client.stream.link is not None

    def is_member(self, worker: int) -> bool:
        return worker in self._core.workers

    def is_in_touch(self, worker: int) -> bool:
        is_linked = worker in self._workers and self._workers[worker].stream.link is not None
        return is_linked and views.is_responsive(self._core, worker)

    def last_heard(self, worker: int) -> float:
        return self.heard_at.get(worker, 0.0)

    def workers(self) -> Iterable[int]:
        return self._workers

    def _is_over(self, run: Run) -> bool:
        g = self._core.graphs.get(run.graph)
        if g is None or g.failure is not None:
            return True
        return run.task in g.lending.dropped or run.task >= len(g.assignment)
