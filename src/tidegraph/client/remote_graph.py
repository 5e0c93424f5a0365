"""One graph, from its ``Submit`` until its outputs are here or it has failed.

Methods run on the connection's loop. Other threads wait on the events and then read the outcome.
"""

import asyncio
import logging
import threading
from collections import deque
from collections.abc import Callable, Iterator
from typing import Final, Self

from tidegraph.client import replaced_data
from tidegraph.client.gather import Announcement, Blob
from tidegraph.client.notices import lacking_folder, unmet_need, unsaved
from tidegraph.client.session import Session
from tidegraph.client.upload import Upload
from tidegraph.errors import ClusterError, GraphLost, JobCancelled
from tidegraph.integrations.fsspec import listings
from tidegraph.protocol.job_ids import format_job_id
from tidegraph.protocol.jobs import (
    Admitted,
    Attach,
    Behind,
    CallFailed,
    Close,
    Ending,
    Failing,
    GraphFailed,
    Locate,
    Made,
    Outputs,
    Retire,
    Retry,
    Start,
    Submit,
)
from tidegraph.protocol.names import client_of
from tidegraph.protocol.views import GraphView
from tidegraph.protocol.wire import Answer, AskProgress, AskSaved, Description, Printed, Uploaded
from tidegraph.values import hot_keys

logger = logging.getLogger(__name__)

_BEHIND: Final = (
    "Job %s waits for the cancelled tasks of job %s, which may be writing. "
    "`tidegraph cancel --force` kills those."
)
_QUIET_TICKS: Final = 3
_FIRST_PAUSE, _LONGEST_PAUSE = 0.02, 2.0
_WATCH_SECONDS: Final = 1.0
_WATCHED_AT_ONCE: Final = 100
_CONFIRM_SECONDS: Final = 0.1
_MOST_SHELF_FAILURES: Final = 12
_MOST_NOTICES: Final = 10_000
_STILL_THERE = ". It is detached, so if only the link failed, Client.job can still collect it"


class RemoteGraph:
    def __init__(
        self,
        session: Session,
        graph: int,
        *,
        admitted: bool = True,
        persisted: bool = False,
        detached: bool = False,
    ) -> None:
        self.session = session
        self.graph = graph
        self.persisted = persisted
        self.detached = detached
        self.upload = Upload(session, admitted=admitted)
        self.accepted = threading.Event()  # the scheduler has the graph, or it has failed
        self.settled = threading.Event()  # ``outputs`` or ``failure`` is set
        self.outputs: list[Blob | None] = []
        self.shared = False  # by several handles, each of which decodes its own copy of those
        self.failure: GraphFailed | Exception | None = None  # a persisted graph may fail later
        self.lost: dict[int, GraphFailed] = {}  # or only some of its outputs may, by task
        self.is_kept = False  # it has failed, and the scheduler keeps it for a retry
        self.failing: GraphFailed | None = None  # what it will fail with, once its runs have ended
        self.ticks_failing = self._ticks_behind = 0
        self._retried = 0  # the last suspension that this has ended
        self._is_disowned = self._publishes = False
        self.refusal: ClusterError | None = None  # to keep a detached one, even if it has settled
        self.blobs: dict[int, Blob] = {}  # by assignment, from any run
        self.notices: deque[Printed] = deque(maxlen=_MOST_NOTICES)
        self.hot_keys: dict[int, tuple[str, int]] = {}  # by split, each with its rows
        self.view: GraphView | None = None
        self.name = ""  # if this process submitted it
        self.tentative = False  # the scheduler runs nothing until it hears ``Start``
        self.work = replaced_data.Work()
        self.is_dropped = False  # unfinished, so its runs may go on
        self._is_held = False  # back from starting, for its forerunners
        self._once_started: Callable[[], object] = bool
        self._withdrawn = self.was_unsaved = False
        self._deciding = threading.Lock()  # between starting it and withdrawing it
        self._asking = False
        self._displaced = False  # another client has attached since we did
        self._announcement: Announcement | None = None
        self._gathering: asyncio.Task[None] | None = None
        self._request = 0  # of the latest ``Locate``
        self._pause = _FIRST_PAUSE
        self._shelf_failures = 0  # in a row

    @classmethod
    def empty(cls, session: Session) -> Self:
        """For a request with no keys, which the scheduler need not hear of."""
        remote = cls(session, 0)
        remote.settled.set()
        return remote

    @classmethod
    def attached(cls, session: Session, graph: int) -> "RemoteGraph":
        """A detached graph. This session's handles on it share one of these."""
        if isinstance(remote := session.graphs.get(graph), RemoteGraph):
            remote.shared = True
        else:
            remote = cls(session, graph, detached=True)
            remote.accepted.set()
            remote.open(Attach(graph))
        return remote

    async def outcome(self) -> GraphFailed | Exception | None:
        while not self.settled.is_set():
            await asyncio.sleep(_FIRST_PAUSE)
        return self.failure

    @property
    def id(self) -> str:
        return format_job_id(self.session.origin, self.graph)

    @property
    def is_wanted(self) -> bool:
        """And unfinished."""
        return self.has_tasks_left and not self.is_dropped

    @property
    def has_tasks_left(self) -> bool:
        return not self.settled.is_set()

    def open(self, *opening: Submit | Description | Attach) -> None:
        session = self.session
        if session.ended is not None:
            self.fail(session.ended)
            return
        session.graphs[self.graph] = self
        self.tentative = isinstance(opening[0], Submit) and opening[0].tentative
        self._publishes = isinstance(opening[0], Submit) and opening[0].publication is not None
        try:
            # Nothing else tells a scheduler that took a small graph from one that is frozen.
            session.send(*opening, *self.upload.first_frame(), self._question())
        except ValueError as error:
            self.fail(ClusterError(f"the graph cannot be submitted: {error}"))
        self.upload.begin(self.graph)
        if earlier := replaced_data.of(self):
            self._is_held = True
            session.spawn(self._start_after(earlier))
        if self.work.persists and self.failure is None:
            session.persisting[self.graph] = self
        if self.detached:
            session.spawn(self._watch())
        if isinstance(opening[0], Submit) and (opening[0].needs or session.has_shared):
            session.spawn(self._watch_needs())

    def withdraw(self) -> bool:
        """For any thread. Make sure that it never runs, unless the scheduler has accepted it."""
        with self._deciding:
            self._withdrawn = not self.accepted.is_set()
        return self._withdrawn

    async def _start_after(self, earlier: list[replaced_data.Graph]) -> None:
        await replaced_data.outlast(self, earlier)
        while not self.accepted.is_set():
            await asyncio.sleep(_FIRST_PAUSE)
        self._is_held = False
        if not self.detached:
            self._start()
        self._once_started()

    def _start(self) -> None:
        if self._is_held:
            return
        if self.tentative and not self._withdrawn and self.failure is None:
            self.tentative = False
            self.session.send(Start(self.graph))

    def refresh(self) -> None:
        """Bring ``view`` up to date, unless that is already under way."""
        if not self._asking and not self.settled.is_set():
            self.session.send(self._question())

    def confirm(self, arrived: threading.Event) -> None:
        """Set the event once the graph would survive both us and the scheduler, or is refused.

        It is started only once the rest of it is saved, so one that is refused has not run.
        """

        def answered(answer: Answer) -> None:
            why = answer.error
            if isinstance(view := answer.result, GraphView):
                if view.graph != self.graph:  # a graph that it reads has yet to arrive
                    asyncio.get_running_loop().call_later(_CONFIRM_SECONDS, self.confirm, arrived)
                    return
                if self.settled.is_set() and self.failure is None:  # or ``result`` will raise
                    why = "it ran, but then lost data that it had read"
            elif self.tentative and not why and self.failure is None:
                self._start()
                self.confirm(arrived)
                return
            if why:
                began = "" if self.tentative else f". Job {self.id} had begun, and is cancelled"
                self.refusal = ClusterError(f"a detached job cannot be kept: {why}{began}")
                self.cancel(self.refusal)
            arrived.set()

        if self._is_held and self.failure is None:
            asyncio.get_running_loop().call_later(_CONFIRM_SECONDS, self.confirm, arrived)
            return
        self.session.send(AskSaved(self.session.expect(answered), self.graph))

    def received(
        self,
        message: Admitted
        | Outputs
        | GraphFailed
        | Failing
        | Behind
        | CallFailed
        | Made
        | Uploaded
        | Printed,
    ) -> None:
        if isinstance(message, Uploaded):
            self.blobs.update(zip(message.assignments, message.values, strict=True))
        elif isinstance(message, Outputs):
            self._announced(message)
        elif isinstance(message, Printed) and message.stream == hot_keys.STREAM:
            if message.category.isdecimal():
                self.hot_keys[message.task] = message.text, int(message.category[:18])
        elif isinstance(message, Printed):
            self.notices.append(message)
        elif isinstance(message, Admitted):
            self.upload.admit()
        elif isinstance(message, CallFailed):
            self.lost[message.failure.task] = message.failure
        elif isinstance(message, Made):  # a lost output has turned up
            for task in message.tasks:
                self.lost.pop(task, None)
        elif isinstance(message, Failing):
            self.failing, self.ticks_failing = message.failure, self.ticks_failing + 1
        elif isinstance(message, Behind):
            self._ticks_behind += 1
            if self._ticks_behind == _QUIET_TICKS:
                logger.warning(
                    _BEHIND, self.id, format_job_id(self.session.origin, message.earlier)
                )
        elif message.ending is Ending.UNKNOWN:
            self._displaced = True  # or else it has expired, which ``_watch`` will see
        elif not message.suspension or (self.detached and message.suspension > self._retried):
            self.fail(message)
        elif message.suspension > self._retried and self.failure is None:
            self._keep(message)

    def _keep(self, failure: GraphFailed) -> None:
        """Its uploads so far, and the rest of its recipes, will be needed if it is retried."""
        self.failure, self.is_kept = failure, True
        listings.forget()
        self.accepted.set()
        self.settled.set()
        if self._is_disowned:
            self.cancel()

    def retry(self, suspension: int, *, mix_libraries: bool) -> None:
        """A detached one has ended with its failure, so this is another that has just attached."""
        self._retried, self.ticks_failing = suspension, 0
        if self.is_kept:
            self.settled.clear()
            self.failure, self.is_kept = None, False
        if self.failure is None:
            self.session.send(Retry(self.graph, suspension, mix_libraries))

    def disown(self) -> None:
        """Nobody is left who could retry it."""
        self._is_disowned = True
        if self.is_kept:
            self.cancel()

    def rejoined(self) -> None:
        """An announcement may have been lost with the scheduler, or word of another's attaching."""
        self._displaced |= self.detached and client_of(self.graph) != self.session.client
        if not self.settled.is_set():
            self._locate()

    def session_ended(self, reason: str) -> None:
        assert self.session.ended is not None
        hope = _STILL_THERE if self.detached else ""
        lost = GraphLost(f"job {self.id} was lost: {reason}{hope}")
        self.fail(self.session.ended if self.tentative else lost)

    def fail(self, failure: GraphFailed | Exception) -> None:
        if self.is_kept:  # and its first failure stands
            self.is_kept = False
            self._finish()
        elif self.failure is None and (self.persisted or not self.settled.is_set()):
            self.failure = failure
            self._finish()

    def cancel(self, why: Exception | None = None) -> None:
        """Stop the graph and free whatever the cluster holds for it."""
        self.note_stop()
        if self.detached:  # only the latest client to attach can close it, and that may not be us
            self.session.send(Attach(self.graph), Close(self.graph, self._publishes))
        self.fail(why or JobCancelled(f"job {self.id} was cancelled"))

    async def free(self, current: Session) -> None:
        """Return once a detached graph's ``cancel`` is durable. Its own session may have ended."""
        if current.origin != self.session.origin:
            return  # it went with the state, and its number may now be another's
        if current is not self.session:
            view = (await current.ask(AskProgress, self.graph)).result
            current.send(Attach(self.graph), Close(self.graph, self._publishes))
            if isinstance(view, GraphView) and view.state not in ("done", "failed"):
                self.failure = JobCancelled(f"job {self.id} was cancelled")
        await current.ask(AskSaved, self.graph)

    def retire(self) -> None:
        """Nothing more will be read from this persisted graph, but its failure still matters."""
        if (self.failure is None or self.is_kept) and self.graph:
            self.session.send(Retire(self.graph))
            if not self.settled.is_set():
                self.note_stop()
                self.is_dropped = True

    def let_go(self) -> None:
        """Free a persisted graph."""
        self.retire()
        if self._is_held and replaced_data.is_needed(self):  # closing it now would fail its readers
            self._once_started = self.cancel
        else:
            self.cancel()

    def abandon(self) -> None:
        """The client is closing. A detached graph carries on without it."""
        if self.detached:
            self.fail(ClusterError(f"the client was closed; another can collect job {self.id}"))
        else:
            self.note_stop()
            self.fail(JobCancelled(f"job {self.id} ended when its client was closed"))

    def note_stop(self) -> None:
        """See ``finishing``. Only a graph that may begin, and has not ended, can have runs."""
        if self.has_tasks_left and (self._is_held or not self.tentative):
            self.session.note_unconfirmed(self.graph, self.work)

    def _question(self) -> AskProgress:
        self._asking = True
        return AskProgress(self.session.expect(self._answered), self.graph)

    def _answered(self, answer: Answer) -> None:
        self._asking = False
        if isinstance(answer.result, GraphView):
            self.view = answer.result
        with self._deciding:
            self.accepted.set()
        if not self.detached:
            self._start()

    def _announced(self, chunk: Outputs) -> None:
        if self.persisted:
            self.session.persisting.pop(self.graph, None)
            self.session.unconfirmed.pop(self.graph, None)
            listings.forget()
            self.accepted.set()
            self.settled.set()
            return
        if chunk.request != self._request:
            return
        if chunk.unsaved and not self.was_unsaved:
            self.was_unsaved = True
            self.notices.append(unsaved(self.graph, self.id, chunk.unsaved))
        if chunk.offset == 0 or self._announcement is None:
            self._announcement = Announcement()
            if self._gathering is not None:
                self._gathering.cancel()
        announcement = self._announcement
        announcement.extend(chunk)
        if len(announcement.assignments) == chunk.total and not self._deliver(announcement):
            self._gathering = self.session.spawn(self._gather(announcement))

    def _deliver(self, announcement: Announcement) -> bool:
        if announcement.lacking(self.blobs):
            return False
        self.outputs, self.blobs = announcement.select(self.blobs), {}
        self._finish()
        return True

    async def _gather(self, announcement: Announcement) -> None:
        fetch, lacking = self.session.gatherer.fetch, announcement.lacking(self.blobs)
        before = len(self.blobs)
        try:
            await asyncio.gather(*[fetch(peer, sizes, self.blobs) for peer, sizes in lacking])
            if self._deliver(announcement):
                return
        except Exception as error:  # most likely, the answer does not fit in memory
            self.fail(error)
            return
        stuck = len(self.blobs) == before and announcement.awaits_shelf(self.blobs)
        self._shelf_failures = self._shelf_failures + 1 if stuck else 0
        if self._shelf_failures >= _MOST_SHELF_FAILURES:
            why = "the scheduler cannot read them from its disk, and its messages say why"
            self.fail(ClusterError(f"job {self.id} keeps its results, but {why}"))
            return
        # Until the scheduler learns that a holder has gone, it gives the same answer again.
        await asyncio.sleep(self._pause)
        self._pause = min(2 * self._pause, _LONGEST_PAUSE)
        self._locate()

    def _locate(self) -> None:
        """Give up every announcement so far, and ask for another."""
        if self._gathering is not None:
            self._gathering.cancel()
        self._announcement = None
        self._request += 1
        self.session.send(Locate(self.graph, self._request))

    def _spacings(self) -> Iterator[int]:
        """Periods between questions. Among thousands of jobs, the older are asked about less."""
        spacing = 1
        while True:
            yield spacing
            spacing = min(2 * spacing, 1 + len(self.session.graphs) // _WATCHED_AT_ONCE)

    async def _watch(self) -> None:
        """Only the latest client to attach hears of a graph's end, so the others must ask.

        Attaching starts the uploads again from the first, so it must not be done needlessly.
        """
        for spacing in self._spacings():
            for _ in range(spacing):
                await asyncio.sleep(_WATCH_SECONDS)
                if self.settled.is_set():
                    return
                if self._displaced:
                    break
            view = (await self.session.ask(AskProgress, self.graph)).result
            if not isinstance(view, GraphView):
                self.fail(GraphLost(f"job {self.id} was cancelled elsewhere, or has expired"))
                return
            ended = view.announced or view.state in ("done", "failed")
            if self._displaced and ended and not self._announcement:
                self._displaced, self._request = False, 0
                self.session.send(Attach(self.graph))

    async def _watch_needs(self) -> None:
        """Warn whenever tasks begin to wait for resources or folders that no worker has."""
        told: list[dict[str, float]] = []
        view, has_lacked, spacings = None, False, self._spacings()
        while self.session.graphs.get(self.graph) is self:
            idle = getattr(view, "state", "") == "done"  # persisted, so a loss may wake it
            await asyncio.sleep(_WATCH_SECONDS * next(spacings) * (30 if idle else 1))
            view = (await self.session.ask(AskProgress, self.graph)).result
            unmet = view.unmet_needs if isinstance(view, GraphView) else []
            self.notices.extend(unmet_need(self.graph, self.id, x) for x in unmet if x not in told)
            told = unmet
            lacking = view.lacking if isinstance(view, GraphView) else []
            if not has_lacked:
                self.notices.extend(lacking_folder(self.graph, self.id, x) for x in lacking)
            has_lacked = bool(lacking)

    def _finish(self) -> None:
        known = self.session.graphs.pop(self.graph, None) is not None
        self.session.persisting.pop(self.graph, None)
        self.upload.stop()
        if self._gathering is not None:
            self._gathering.cancel()
        if known and not self.detached:
            self.session.send(Close(self.graph))
        listings.forget()  # any task may have written
        self.accepted.set()
        self.settled.set()
