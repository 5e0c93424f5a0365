"""The client's background thread, which keeps a session with the scheduler going.

Other threads reach it through :meth:`Connection.post` and :meth:`Connection.call`.
"""

import asyncio
import concurrent.futures
import contextlib
import getpass
import logging
import os
import secrets
import threading
import time
from collections.abc import Callable, Coroutine
from typing import Any, Final, TypeVar

import uvloop

from tidegraph.client.session import Session
from tidegraph.errors import ClusterError, SchedulerUnavailable
from tidegraph.graph.recipes.sources import Editions
from tidegraph.net import processes
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.credentials import http_token
from tidegraph.net.failures import ClusterFileError, Rejected
from tidegraph.net.stream.dialer import OUTAGE_TIMEOUT, client_dialer
from tidegraph.protocol.reports import JobReport
from tidegraph.protocol.wire import (
    Answer,
    AskReport,
    AskStatus,
    ClientHello,
    Query,
    SchedulerToClient,
    StatusReport,
    Welcome,
    WorkerVersions,
)
from tidegraph.version import library_versions

logger = logging.getLogger(__name__)

PATIENCE: Final = 4.0
"""Seconds for which the scheduler may be silent before a submission or a query is refused."""

TICK: Final = 0.1
_BULK_BYTES: Final = 64 << 10  # in one tick: more than questions and their answers come to
_PULL_PATIENCE: Final = 60.0
_REPORT_PATIENCE: Final = 15.0

_T = TypeVar("_T")


class Patience:
    """A time limit that is spent a tick at a time, so that our own stalls use little of it."""

    def __init__(self, seconds: float = PATIENCE) -> None:
        self._left = self._seconds = seconds
        self._seen: tuple[int, int] | None = None

    def wait(self, event: threading.Event, session: Session | None = None) -> bool:
        """Wait one tick for the event, and say whether there is patience for another.

        It begins again while the session carries bulk data, which an answer must queue behind,
        and whenever the scheduler says that it waits for its disk.
        """
        began = time.monotonic()
        event.wait(TICK)
        self._left -= min(time.monotonic() - began, 3 * TICK)
        if session is not None:
            seen = session.dialer.moved, session.excuses
            (moved, excuses), self._seen = self._seen or seen, seen
            if seen[0] >= moved + _BULK_BYTES or seen[1] > excuses:
                self._left = self._seconds
        return self._left > 0 or event.is_set()


class Connection:
    def __init__(
        self,
        cluster_file: str | os.PathLike[str],
        user: str | None = None,
        outage_timeout: float | None = None,
        compares_versions: bool = True,
    ) -> None:
        self._compares_versions = compares_versions  # with the workers'
        self.waiting = False  # for a scheduler to resume the session
        self.outage_timeout = float(OUTAGE_TIMEOUT if outage_timeout is None else outage_timeout)
        self._limit = None if outage_timeout is None else self.outage_timeout  # for a cut too
        self.cluster_file = os.path.realpath(cluster_file)
        self.numbering = threading.Lock()  # graphs must be posted in the order of their numbers
        self.editions = Editions(None)
        self._token = secrets.token_hex(8)
        self.forwarded: dict[str, int] = {}  # as in ``Logs``; replaced, and never changed
        self.is_cluster_closed = False  # by this process, so none of its tasks is left
        self.last_job = ""  # the id of the latest
        self.recordings: dict[object, list[str]] = {}  # each gains the id of every new job
        self._user = user or _login_name()
        self._pid = os.getpid()
        self._session: Session | None = None
        self._linked = threading.Event()
        self._trouble: OSError | None = None  # why the latest attempt to connect failed
        self._defect: Exception | None = None  # why the latest session could not begin
        self._closed = False
        self._loop = uvloop.new_event_loop()
        self._stop = asyncio.Event()
        self._thread = threading.Thread(target=self._run, name="tidegraph-client", daemon=True)
        self._thread.start()

    # For other threads.

    def session(self, patience: Patience, linked: bool = True) -> Session:
        """The session, and if ``linked`` once its link is up. Raises ``SchedulerUnavailable``."""
        if self._closed:
            raise ClusterError("the client is closed")
        self.refuse_forks()
        while (session := self._session) is None or (linked and not self._linked.is_set()):
            if (defect := self._defect) is not None:
                reason = f"the scheduler answered, but this client failed: {defect!r}"
                raise ClusterError(reason) from defect
            if isinstance(self._trouble, Rejected) or not patience.wait(self._linked):
                raise self.unavailable()
        return session

    def name_in(self, session: Session) -> str:
        """Unlike that of any other client on any cluster, where graphs' ids start again."""
        return f"{self._token}-{session.origin:x}"

    @property
    def closed(self) -> bool:
        return self._closed

    @property
    def is_forked(self) -> bool:
        return os.getpid() != self._pid

    def can_wait(self) -> bool:
        """Whether this thread could wait for the loop. A finalizer may be running on that."""
        is_over = self._closed or self.is_forked or self.is_cluster_closed
        return not (is_over or threading.current_thread() is self._thread)

    def is_responsive(self) -> bool:
        """Not if a finalizer has cut in where this thread has a lock that the loop waits for."""
        patience = Patience()
        self.post((reached := threading.Event()).set)
        while not reached.is_set() and patience.wait(reached):
            pass
        return reached.is_set()

    @property
    def is_alive(self) -> bool:
        return self._thread.is_alive()

    def linked_session(self) -> Session | None:
        return self._session if self._linked.is_set() else None

    def refuse_forks(self) -> None:
        """A forked process has no background thread, so it would wait for ever."""
        if self.is_forked:
            raise ClusterError("a client cannot be used in a forked process: make another there")

    def unavailable(self) -> SchedulerUnavailable:
        if isinstance(self._trouble, ClusterFileError):
            return SchedulerUnavailable(str(self._trouble))
        why = self._trouble or f"no answer within {PATIENCE:g} s"
        return SchedulerUnavailable(f"cannot reach the scheduler of {self.cluster_file}: {why}")

    def post(self, function: Callable[..., object], *arguments: Any) -> None:
        """Call a function on the loop. This takes no lock, so finalizers may use it."""
        with contextlib.suppress(RuntimeError):  # closed, so every remote has been settled
            self._loop.call_soon_threadsafe(function, *arguments)

    def call(self, work: Callable[[Session], Coroutine[Any, Any, _T]], patience: Patience) -> _T:
        """Run a short exchange with the scheduler, and wait for its outcome."""
        session = self.session(patience)
        outcome: concurrent.futures.Future[asyncio.Task[_T]] = concurrent.futures.Future()
        over = threading.Event()

        def start() -> None:
            outcome.set_result(task := session.spawn(work(session)))
            task.add_done_callback(lambda _: over.set())

        self.post(start)
        while not over.is_set():
            if not patience.wait(over, session):
                self.post(lambda: outcome.result().cancel())
                raise self.unavailable()
        if outcome.result().cancelled():  # its session ended, and there may be a new one by now
            return self.call(work, patience)
        return outcome.result().result()

    def ask(self, kind: type[Query], *arguments: Any) -> Answer:
        return self.call(lambda session: session.ask(kind, *arguments), Patience())

    def status(self) -> StatusReport:
        answer = self.ask(AskStatus)
        if not isinstance(answer.result, StatusReport):
            raise ClusterError(answer.error)
        return answer.result

    def report(self, job: str) -> JobReport:
        answer = self.call(lambda session: session.ask(AskReport, job), Patience(_REPORT_PATIENCE))
        if not isinstance(answer.result, JobReport):
            raise ClusterError(answer.error)
        return answer.result

    def dashboard_link(self) -> str:
        if not (address := self.status().driver.dashboard):
            raise ClusterError("the scheduler has no dashboard: start it with --http HOST:PORT")
        credential = ClusterFile.read(self.cluster_file).credential
        return f"{address}#token={http_token(credential.principal, credential.key)}"

    def pull(self, session: Session, graph: int, blob: int) -> bytes | None:
        """One of a graph's blobs, or None if it or its session is gone."""

        async def from_its_session(current: Session) -> bytes | None:
            return await session.pull(graph, blob) if current is session else None

        return self.call(from_its_session, Patience(_PULL_PATIENCE))

    def stop_submitting(self) -> Session | None:
        self._closed = True
        return self._session

    def close(self) -> None:
        if os.getpid() == self._pid:
            self._closed = True
            self.post(self._stop.set)
            if threading.current_thread() is not self._thread:  # as it can be in a finalizer
                self._thread.join()

    # On the loop.

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._serve())

    async def _serve(self) -> None:
        self._dialer = client_dialer(self.cluster_file, self, self._limit)
        await self._stop.wait()
        for remote in list(self._session.graphs.values()) if self._session else []:
            remote.abandon()
        if self._session is not None:
            await self._session.settle(timeout=1.0)
        await self._dialer.close(timeout=1.0 if self._dialer.connected else 0.0)
        self.ended("the client was closed")

    def hello(self) -> ClientHello:
        return ClientHello(self._user, library_versions(), processes.own_name())

    def joined(self, welcome: Welcome) -> None:
        try:
            self._session, self._defect = Session(self._dialer, welcome), None
        except Exception as error:  # which would otherwise pass for the scheduler's silence
            self._defect = error
            raise
        self.is_cluster_closed = False
        self.link_changed(True)

    def rejoined(self, welcome: Welcome) -> None:
        assert self._session is not None
        self._session.rejoin(welcome)
        self.link_changed(self._session is not None)

    def received(self, messages: list[SchedulerToClient]) -> None:
        assert self._session is not None
        for message in messages:
            if self._compares_versions or type(message) is not WorkerVersions:
                self._session.received(message)

    def link_changed(self, up: bool) -> None:
        if up:
            if self.waiting:
                logger.warning("Tidegraph's scheduler is back, and work goes on.")
            self._trouble, self.waiting = None, False
            self._linked.set()
        else:
            self._linked.clear()

    def ended(self, reason: str) -> None:
        self._linked.clear()
        session, self._session, self.waiting = self._session, None, False
        if session is not None:
            session.end(reason)

    def dial_failed(self, error: OSError) -> None:
        self._trouble = error
        session, welcome = self._session, self._dialer.welcome
        is_news = not (self.waiting or self.is_cluster_closed)
        if session and session.graphs and welcome and welcome.state_dir and is_news:
            self.waiting = True
            logger.warning(
                "Tidegraph's scheduler is away; waiting up to %g s for it to come back%s (%s).",
                self.outage_timeout,
                ", or longer if it is only out of reach" if self._limit is None else "",
                error,
            )


def _login_name() -> str:
    try:
        return getpass.getuser()
    except (KeyError, OSError):  # a container's user may have no name
        return f"uid-{os.getuid()}"
