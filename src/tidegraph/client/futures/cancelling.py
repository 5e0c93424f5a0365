"""A cancellation returns once its call has ended, or that could undo what comes next.

In a loop of them, each freed slot would start a call that is about to be cancelled too, and the
loop would wait for them all. So while it lasts, the calls that were pending as it began are paused.
"""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from contextvars import ContextVar
from typing import ClassVar, Final

from tidegraph.client.call_state import Call, Graph
from tidegraph.client.session import Session
from tidegraph.protocol.jobs import Pause
from tidegraph.protocol.views import GraphView
from tidegraph.protocol.wire import Answer, AskProgress, Rejoin

_LOOP: Final = 3  # cancellations, with at most this between one's return and the next:
_GAP_SECONDS: Final = 0.2

_cancelled: Final = ContextVar[dict[Graph, set[int]] | None]("cancelled", default=None)


def cancel(call: Call, force: bool = False) -> bool:
    """Gives whether it was pending."""
    with together(force) as cancelled:
        return call.cancel(lambda graph, task: cancelled.setdefault(graph, set()).add(task))


@contextlib.contextmanager
def together(force: bool = False) -> Iterator[dict[Graph, set[int]]]:
    """The calls that this thread cancels in the block are waited for at its end."""
    if (cancelled := _cancelled.get()) is not None:
        yield cancelled
        return
    token = _cancelled.set(cancelled := {})
    try:
        yield cancelled
    finally:
        _cancelled.reset(token)
        for graph, tasks in cancelled.items():
            graph.await_stop(tasks, force)


class Series:
    """Cancellations that follow each other closely. Methods run on the connection's loop."""

    current: ClassVar[dict[Session, "Series"]] = {}

    def __init__(self, session: Session, graphs: set[int]) -> None:
        self._graphs = graphs  # none once it has ended. A later one would let it last for ever
        self._session = session
        self._under_way: dict[int, set[int]] = {}  # by paused graph: no other call can start
        self._count = self._waiting = 0
        self._last_at = time.monotonic()
        self.current[session] = self
        session.spawn(self._await_end()).add_done_callback(lambda _: self.current.pop(session))

    def holds_back(self, graph: int, tasks: set[int]) -> bool:
        """For any thread, which has just cancelled these. Whether none can have started."""
        if is_held := tasks.isdisjoint(self._under_way.get(graph, tasks)):
            self._last_at = time.monotonic()
        return is_held

    @contextlib.contextmanager
    def waiting(self, graph: int) -> Iterator[None]:
        def note(answer: Answer) -> None:
            view = answer.result
            if self._graphs and isinstance(view, GraphView) and view.calls_under_way is not None:
                self._under_way[graph] = set(view.calls_under_way)

        if graph not in self._graphs:
            yield
            return
        self._count += 1
        for paused in self._graphs if self._count == _LOOP else ():
            self._session.send(Pause(paused))
        if self._count >= _LOOP:
            self._session.send(AskProgress(self._session.expect(note), graph))
        self._waiting += 1
        try:
            yield
        finally:
            self._waiting -= 1
            self._last_at = time.monotonic()

    def end(self) -> None:
        self._graphs, self._under_way = set(), {}

    async def _await_end(self) -> None:
        while self._graphs and (self._waiting or time.monotonic() < self._last_at + _GAP_SECONDS):
            await asyncio.sleep(_GAP_SECONDS / 4)
        self.end()
        for _ in range(2):  # turns of the loop, in which a call that was held back is forgotten
            await asyncio.sleep(0)
        if self._count >= _LOOP and not self._session.is_closing:
            self._session.send(Rejoin([]))  # which ends every pause
