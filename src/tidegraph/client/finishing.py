"""Wait for the runs that go on after they were cancelled, dropped or closed.

One that has acted outside its process is left to finish: see ``core.scheduler.safety.stopping``.
Whatever the script did meanwhile could meet its work. So each of those calls returns only once no
such run is left, or else raises ``StillRunning``.
"""

import asyncio
import contextlib
import ctypes
import math
import os
import sys
import threading
import time
import weakref
from collections.abc import Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any, Final

from tidegraph.client.connection import PATIENCE, TICK, Connection
from tidegraph.client.remote_graph import RemoteGraph
from tidegraph.client.replaced_data import Work
from tidegraph.client.session import Session
from tidegraph.errors import StillRunning
from tidegraph.protocol.views import Stops, StopView, describe_stops
from tidegraph.protocol.wire import AskCancel, AskKill, AskStopping

EXIT_WAIT: Final = "TIDEGRAPH_EXIT_WAIT"
EXIT_THREAD: Final = "tidegraph-exit"  # in a child that ``multiprocessing`` has forked

_EXIT_SECONDS: Final = 300.0  # unless that variable is set
_FIRST_PAUSE, _LONGEST_PAUSE = 0.005, 0.2
_QUIET_SECONDS: Final = 2.0
_RESTART_SECONDS: Final = 7.0  # besides a lease, for a scheduler to come back
_NOTHING: Final = Work(has_effects=False)

connections: Final[weakref.WeakSet[Connection]] = weakref.WeakSet()
"""Of this process's clients."""


def say(text: str) -> None:
    if sys.stderr is not None:
        print(text, file=sys.stderr, flush=True)


class Wait:
    """For the cancelled runs of ``graphs``, or with none for all of this session's.

    ``watch`` runs on the connection's loop, and the rest in the thread that has cancelled them.
    """

    def __init__(
        self,
        connection: Connection,
        session: Session,
        graphs: list[int],
        *,
        tasks: set[int] | None = None,
        force: bool = False,
    ) -> None:
        self._connection, self._session = connection, session
        self._graphs, self._tasks, self._force = graphs, tasks, force
        self._doubted: list[int] = []  # graphs whose unknown code is not yet known to have ended
        self._stops: list[StopView] = []
        self._asked_at = math.inf  # while the scheduler owes an answer

    def until_over(
        self,
        work: Callable[[], Coroutine[Any, Any, None]] | None = None,
        *,
        timeout: float = math.inf,
        outage: float = math.inf,
    ) -> None:
        """``work`` is to call ``watch``. ``outage`` is for how long the scheduler may be silent.

        That includes what earlier waits have spent, since one statement can drop many graphs.
        """
        connection, tasks = self._connection, list[asyncio.Task[None]]()
        over = threading.Event()

        def begin() -> None:
            tasks.append(self._session.spawn((work or self.watch)()))
            tasks[0].add_done_callback(lambda _: over.set())

        connection.post(begin)
        try:
            self._outlast(over, timeout, outage)
        except KeyboardInterrupt:
            self._force = True
            if not over.wait(PATIENCE):
                say(self._doubt("it is not yet known to have been killed"))
            raise
        finally:
            connection.post(lambda: tasks[0].cancel())
        if over.is_set() and not tasks[0].cancelled():
            tasks[0].result()
        elif (self._doubted or self._stops) and not self._is_anothers_to_tell():
            raise StillRunning(self._doubt("the scheduler cannot be heard"))

    def _is_anothers_to_tell(self) -> bool:
        """Another thread has closed the client or its cluster, and has waited for all runs."""
        return self._connection.is_cluster_closed or not self._connection.is_alive

    def _outlast(self, over: threading.Event, timeout: float, outage: float) -> None:
        began, has_spoken = time.monotonic(), False
        while not over.wait(TICK) and self._connection.is_alive:
            now, dialer = time.monotonic(), self._session.dialer
            silence = now - self._asked_at
            if not (self._doubted or self._stops):
                if silence > _QUIET_SECONDS or (silence > 0 and not dialer.connected):
                    return
            elif now > self._session.silent_since + outage or self._session.ended is not None:
                return
            elif now > began + timeout and (self._stops or silence > _QUIET_SECONDS):
                raise StillRunning(self._doubt(f"it has not ended after {timeout:g} s"))
            elif now > began + _QUIET_SECONDS and not has_spoken and not self._force:
                has_spoken, limit = True, "" if timeout == math.inf else f" up to {timeout:g} s"
                say(
                    f"Waiting{limit} for {self.described()}, which may be writing. "
                    "Ctrl-C kills it, and may leave files half written."
                )

    async def watch(self) -> None:
        session, pause = self._session, _FIRST_PAUSE
        graphs = list(self._graphs)
        for graph in graphs:  # which grows by the dropped data that may end with it
            sources = session.unconfirmed.get(graph, _NOTHING).sources
            new = sorted(sources.intersection(session.unconfirmed).difference(graphs))
            graphs += [x for x in new if getattr(session.graphs.get(x), "is_dropped", True)]
        asked = graphs or list(session.unconfirmed)
        self._doubted = [x for x in asked if session.unconfirmed.get(x, _NOTHING).has_effects]
        while True:
            workers, self._asked_at = [stop.worker for stop in self._stops], time.monotonic()
            session.silent_since = min(session.silent_since, self._asked_at)
            found = (await session.ask(AskStopping, graphs, workers)).result
            assert isinstance(found, Stops)
            self._asked_at = math.inf
            if found.unheard:
                self._stops = [stop for stop in self._stops if stop.worker in found.unheard]
                raise StillRunning(self._doubt("its worker cannot be heard"))
            self._stops = [own for stop in found.going_on if (own := self._own_part(stop))]
            if not self._stops:
                break
            for stop in self._stops if self._force else ():
                is_of_calls = self._tasks is not None and stop.graph == self._graphs[0]
                if stop.tasks or not is_of_calls:
                    await session.ask(AskKill, stop.graph, stop.tasks if is_of_calls else [])
            await asyncio.sleep(pause)
            pause = min(1.5 * pause, _LONGEST_PAUSE)
        dropped = found.wanted if self._tasks is None else ()  # and may yet have runs to stop
        for graph in set(asked).difference(dropped, (stop.graph for stop in found.going_on)):
            session.unconfirmed.pop(graph, None)

    def _own_part(self, stop: StopView) -> StopView | None:
        if self._tasks is not None and stop.tasks and stop.graph == self._graphs[0]:
            stop.tasks = sorted(self._tasks.intersection(stop.tasks))
            return stop if stop.tasks else None
        return stop

    def described(self) -> str:
        return describe_stops(self._session.origin, self._stops or map(StopView, self._doubted))

    def _doubt(self, why: str) -> str:
        advice = "`tidegraph cancel --force JOB` kills it"
        return f"{self.described()} may still be writing: {why}. {advice}"


def after_cancelling(connection: Connection, remote: RemoteGraph, *, force: bool = False) -> None:
    """It outlasts an outage for as long as the session does."""
    if connection.can_wait() and remote.graph and remote.session.ended is None:
        Wait(connection, remote.session, [remote.graph], force=force).until_over()


def drop(connection: Connection, remote: RemoteGraph, how: Callable[[], None]) -> None:
    """The finalizer of persisted data, whose error Python can only print."""
    may_act = remote.work.has_effects and not remote.settled.is_set()
    connection.post(how)
    if may_act and connection.can_wait() and connection.is_responsive():
        outage = remote.session.lease + _RESTART_SECONDS
        Wait(connection, remote.session, [remote.graph]).until_over(outage=outage)


def before_closing(connection: Connection, *, force: bool, timeout: float) -> None:
    """Cancel all but the detached graphs."""
    could_wait = connection.can_wait()
    if (session := connection.stop_submitting()) and could_wait:
        wait = Wait(connection, session, [], force=force)

        async def work() -> None:
            session.is_closing = True
            own = list(session.graphs.values())
            for remote in own:
                remote.abandon()
            has_submitted = next(session.jobs) > 1  # a finished graph's replaced runs may go on
            if has_submitted or session.unconfirmed or any(hasattr(x, "work") for x in own):
                await wait.watch()

        outage = PATIENCE if force else session.lease + _RESTART_SECONDS
        wait.until_over(work, timeout=timeout, outage=outage)


def before_closing_cluster(cluster_file: Path, *, force: bool, timeout: float) -> None:
    """Cancel the graphs of this process's clients, since the cluster's end kills every run."""
    own = [x for x in list(connections) if x.cluster_file == os.path.realpath(cluster_file)]
    try:
        for connection in () if force else own:
            if connection.can_wait() and (session := connection.linked_session()):
                _cancel_all(connection, session, timeout)
    finally:
        for connection in own:
            connection.is_cluster_closed = True


def _cancel_all(connection: Connection, session: Session, timeout: float) -> None:
    graphs: list[int] = []
    wait = Wait(connection, session, graphs)

    async def work() -> None:
        for remote in reversed(session.graphs.values()):  # readers before their sources
            if isinstance(remote, RemoteGraph) and remote.is_wanted and remote.work.has_effects:
                session.send(AskCancel(session.expect(bool), remote.graph))
                session.note_unconfirmed(remote.graph, remote.work)
        graphs.extend(session.unconfirmed)
        if graphs:
            await wait.watch()

    try:
        wait.until_over(work, timeout=timeout, outage=PATIENCE)
    except StillRunning:
        if timeout < math.inf:
            raise
        say(f"The cluster closes, and kills {wait.described()}, which cannot be heard.")


@contextlib.contextmanager
def unasked() -> Iterator[float]:
    """Around a closing that a finalizer does. Gives for how long it may wait."""
    if not is_exiting():
        yield math.inf
        return
    try:
        yield _patience_at_exit()
    except StillRunning as error:
        say(f"tidegraph.StillRunning: {error}")
        # Python ignores what an exit hook raises, and ``os._exit`` would lose unflushed files.
        libc = ctypes.CDLL(None)
        libc["__cxa_atexit"](libc.exit, ctypes.c_void_p(1), None)
        if threading.current_thread().name == EXIT_THREAD:  # such a child ends by ``os._exit``
            end = os._exit
            vars(os)["_exit"] = lambda status: end(status or 1)


def is_exiting() -> bool:
    main, own = threading.main_thread(), threading.current_thread()
    return own.name == EXIT_THREAD or (own is main and not main.is_alive())


def _patience_at_exit() -> float:
    """Without a terminal there is nobody to press Ctrl-C."""
    if (given := os.environ.get(EXIT_WAIT)) is not None:
        with contextlib.suppress(ValueError):
            if float(given) >= 0:
                return float(given)
        say(f"{EXIT_WAIT} is ignored, since {given!r} is not a number of seconds")
    return math.inf if os.isatty(0) and os.isatty(2) else _EXIT_SECONDS
