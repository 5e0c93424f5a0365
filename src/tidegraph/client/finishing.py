"""A task's error must not cut other tasks short, though it ends the script that submitted them.

The scheduler sees to that within a graph. Futures and other jobs go on beside a failure, until
their client or their local cluster closes. So closing first waits for those that have started.
"""

import asyncio
import contextlib
import logging
import os
import sys
import threading
import time
import weakref
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any, Final

from tidegraph.client.connection import Connection, Patience
from tidegraph.client.remote_graph import RemoteGraph
from tidegraph.client.session import Session
from tidegraph.errors import ClusterError
from tidegraph.protocol.jobs import Pause
from tidegraph.protocol.views import GraphView
from tidegraph.protocol.wire import AskCancel, AskProgress, AskUnwinding
from tidegraph.protocol.worker_io import UNWIND_SECONDS

logger = logging.getLogger(__name__)

_POLL_SECONDS: Final = 0.1
_ANSWER_SECONDS: Final = 2.0
_QUIET_SECONDS: Final = 2.0
_CLOSING_SECONDS: Final = 17.0 + UNWIND_SECONDS  # by default, a silent worker is given up by then

connections: Final[weakref.WeakSet[Connection]] = weakref.WeakSet()
"""Of this process's clients."""


def say_why(reason: str) -> None:
    if sys.stderr is not None:
        advice = "Waiting for the tasks that have started to finish. Ctrl-C stops them."
        print(f"{reason}\n{advice}", file=sys.stderr, flush=True)


def await_unwinding(connection: Connection, remote: RemoteGraph) -> None:
    """After a cancellation, or its tasks' clean-up could undo what the script does next."""

    async def watch() -> None:
        stopped, seen = [remote], set[int]()
        for graph in stopped:  # which grows by the dropped data that went with it
            sources = map(remote.session.graphs.get, graph.work.sources - seen)
            dropped = [x for x in sources if isinstance(x, RemoteGraph) and x.is_dropped]
            stopped += filter(_has_tasks_left, dropped)
            seen |= graph.work.sources
        await asyncio.gather(*map(unwound, stopped))

    wait_for(connection, remote.session, watch)


def _has_tasks_left(remote: RemoteGraph) -> bool:
    return not remote.settled.is_set() and bool(getattr(remote, "pending", True))


async def abandon(session: Session, is_patient: bool) -> None:
    """Closing cancels too. Even if it is patient, it waits out only a short outage."""
    own = [x for x in session.graphs.values() if isinstance(x, RemoteGraph) and not x.detached]
    stopped = [x for x in own if x.work.has_effects and _has_tasks_left(x)]
    for remote in list(session.graphs.values()):
        remote.abandon()

    async def watch() -> None:
        if session.let_go and (is_patient or session.dialer.connected):
            with contextlib.suppress(TimeoutError):
                limit = None if is_patient else _ANSWER_SECONDS
                stopped.extend(await asyncio.wait_for(_stop_dropped(session), limit))
        await asyncio.gather(*(unwound(x, is_patient) for x in stopped))

    await asyncio.wait([session.spawn(watch())], timeout=_CLOSING_SECONDS)


async def _stop_dropped(session: Session) -> list[RemoteGraph]:
    """The scheduler would do so only once we had gone. What a detached job reads is not failing."""
    graphs = sorted(set(session.let_go), reverse=True)  # readers before their sources
    answers = await asyncio.gather(*(session.ask(AskProgress, x) for x in graphs))
    left = [x for x, answer in zip(graphs, answers, strict=True) if answer.result]
    for graph in left:
        if getattr((await session.ask(AskProgress, graph)).result, "state", "") == "failing":
            await session.ask(AskCancel, graph)
    return [RemoteGraph(session, graph) for graph in left]


async def unwound(remote: RemoteGraph, is_patient: bool = True) -> None:
    """Its runs unwind only when they hear, so this outlasts an outage, or a worker's silence.

    The time limit is for a run that cannot even be killed.
    """
    session = remote.session
    patience = UNWIND_SECONDS + _ANSWER_SECONDS + session.lease * is_patient
    may_unwind = is_patient and remote.work.has_effects and not remote.tentative
    while patience > 0 and (may_unwind or session.dialer.connected):
        began, question = time.monotonic(), session.spawn(session.ask(AskUnwinding, remote.graph))
        if not (await asyncio.wait([question], timeout=_ANSWER_SECONDS))[0]:
            if not may_unwind:
                return
            logger.warning("Cancelling waits for the scheduler to stop job %s's tasks.", remote.id)
        if not (await question).result:
            return
        await asyncio.sleep(_POLL_SECONDS / 10)
        patience -= min(time.monotonic() - began, _ANSWER_SECONDS)


def wait_for(
    connection: Connection, session: Session, watch: Callable[[], Coroutine[Any, Any, None]]
) -> None:
    if connection.is_cluster_closed or not connection.can_wait():
        return
    over = threading.Event()
    connection.post(lambda: session.spawn(watch()).add_done_callback(lambda _: over.set()))
    while not (over.wait(_POLL_SECONDS) or connection.closed):
        pass


def before_closing_cluster(cluster_file: Path) -> None:
    for connection in list(connections):
        if connection.cluster_file == os.path.realpath(cluster_file):
            try:
                before_closing(connection)
            finally:
                connection.is_cluster_closed = True


def before_closing(connection: Connection) -> None:
    if not connection.has_work_beside_a_failure():
        return
    speak_at = time.monotonic() + _QUIET_SECONDS
    with contextlib.suppress(ClusterError):
        while connection.call(_pause, Patience()):
            if time.monotonic() > speak_at:
                say_why("A task has failed, and the client is closing.")
                speak_at = float("inf")
            time.sleep(_POLL_SECONDS)


async def _pause(session: Session) -> bool:
    """Gives whether some of the graphs that were open at the failure still have such runs."""
    session.is_closing = True
    own = [
        x.graph for x in session.graphs.values() if isinstance(x, RemoteGraph) and not x.detached
    ]
    own += session.let_go
    for graph in own:
        session.send(Pause(graph))
    for graph in filter(session.beside_failure.__ge__, own):
        view = (await session.ask(AskProgress, graph)).result
        if isinstance(view, GraphView) and (view.has_effects_under_way or view.state == "failing"):
            return True
    return False
