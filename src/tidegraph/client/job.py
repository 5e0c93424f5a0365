"""A handle on a submitted graph."""

import contextlib
import threading
import time
import weakref
from collections.abc import Callable, Hashable, Sequence
from typing import TYPE_CHECKING, Any, Final, NamedTuple, Self

from tidegraph.client import notices
from tidegraph.client.connection import TICK, Connection
from tidegraph.client.endings import explain
from tidegraph.client.flight import Flight
from tidegraph.client.progress import Bar, Progress, open_bar
from tidegraph.errors import ClusterError, GraphLost, JobCancelled, task_error
from tidegraph.graph import blobs
from tidegraph.graph.compiler import Answer, CompiledGraph
from tidegraph.graph.fusion import Fusion
from tidegraph.graph.persisted import Persisted, PersistedKey
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.views import GraphView
from tidegraph.protocol.wire import AskProgress
from tidegraph.values import decode

if TYPE_CHECKING:
    from tidegraph.client.client import Client

_BAR_DELAY: Final = 0.5  # quicker graphs get no bar


class Plan(NamedTuple):
    """How a graph's end becomes the caller's result or error. A detached graph carries a copy."""

    tasks: int
    outputs: list[int]
    answer: Answer
    at_most_once: frozenset[int]
    fusion: Fusion
    restore: Callable[[Any], Any] | None

    @classmethod
    def of(cls, graph: CompiledGraph, restore: Callable[[Any], Any] | None) -> "Plan":
        return cls(
            graph.tasks, graph.outputs, graph.answer, graph.at_most_once, graph.fusion, restore
        )

    def result(self, values: Sequence[Any]) -> Any:
        shaped = self.answer.assemble(values)
        return shaped if self.restore is None else self.restore(shaped)


class Job:
    """A graph that the cluster has accepted. Any thread may use it.

    It runs until it ends or its client closes, whether or not this handle is kept.
    """

    def __init__(
        self,
        client: "Client",
        connection: Connection,
        flight: Flight,
        plan: Plan,
        compiled: CompiledGraph | None,
    ) -> None:
        self._client = client  # which would close if it were collected
        self._connection = connection
        self._flight = flight
        self._plan = plan
        self._compiled = compiled  # None if another process submitted the graph
        self._lock = threading.Lock()
        self._result: tuple[Any] | None = None
        self._error: Exception | None = None

    @property
    def id(self) -> str:
        """The name by which ``Client.job`` and the command line know it."""
        return self._flight.id

    def __repr__(self) -> str:
        return f"<Job {self.id}: {self._latest()}>"

    def done(self) -> bool:
        """Whether ``result`` would return or raise without waiting."""
        return self._flight.settled.is_set()

    def cancelled(self) -> bool:
        failure = self._flight.failure
        if isinstance(failure, GraphFailed):
            return failure.ending is Ending.CANCELLED
        return isinstance(failure, JobCancelled)

    def cancel(self) -> bool:
        """Stop its tasks and free its values. Returns False if it had already ended."""
        flight = self._flight
        self._connection.refuse_forks()
        self._connection.post(flight.cancel)
        flight.settled.wait()
        if flight.detached:  # nothing else would end it if this process exited now
            with contextlib.suppress(ClusterError):
                self._connection.ask(AskProgress, flight.graph)
        return self.cancelled()

    def progress(self) -> Progress:
        """How far it has got, or had got when the scheduler last answered."""
        if not self.done():
            with contextlib.suppress(ClusterError):
                view = self._connection.ask(AskProgress, self._flight.graph).result
                if isinstance(view, GraphView):
                    self._flight.view = view
        return self._latest()

    def result(self, timeout: float | None = None) -> Any:
        """Wait for the answer, or raise the graph's error.

        ``TimeoutError`` leaves the graph running. Ctrl-C cancels it, unless it is detached.
        """
        self.wait(timeout)
        with self._lock:
            if self._result is None and self._error is None:
                try:
                    self._result = (self._plan.result(self._values()),)
                except Exception as error:
                    self._error = error
                self._flight.outputs, self._compiled = [], None
        if self._error is not None:
            raise self._error
        assert self._result is not None
        return self._result[0]

    def wait(self, timeout: float | None = None) -> None:
        """Like ``result``, but without unpickling the answer."""
        flight = self._flight
        if not self.done():
            self._connection.refuse_forks()
        try:
            ended = self._watch(timeout)
        except KeyboardInterrupt:
            if not flight.detached:
                self._connection.post(flight.cancel)
            raise
        if not ended:
            seen = f"; when last asked, {self._latest()}" if flight.view else ""
            raise TimeoutError(f"job {self.id} is not done after {timeout} s{seen}")
        if (error := self._failure()) is not None:
            raise error

    def _lighten(self) -> Self:
        """For a job that may outlive its graph, which a caller of ``get`` holds anyway."""
        if self._compiled is not None:
            self._compiled.let_go()
        return self

    def _watch(self, timeout: float | None) -> bool:
        flight, began = self._flight, time.monotonic()
        left = float("inf") if timeout is None else timeout
        bar: Bar | None = None
        bar_due = True
        try:
            while True:
                ended = flight.settled.wait(max(0.0, min(TICK, left)))
                notices.check_versions(flight.session.worker_versions)
                notices.show_printed(flight.notices)
                waited = time.monotonic() - began
                if timeout is not None:
                    left = timeout - waited
                if ended or left <= 0:
                    return ended
                if bar_due and waited >= _BAR_DELAY:
                    bar, bar_due = open_bar(self._client.progress), False
                if bar is not None:
                    self._connection.post(flight.refresh)
                    bar.show(self._latest())
        finally:
            if bar is not None:
                bar.close(self._latest())

    def _latest(self) -> Progress:
        total = self._plan.tasks
        view = self._flight.view or GraphView(0, "", "arriving", total)
        if not self.done():
            return Progress(view.done, total, view.state, view.assigned, view.recomputed)
        if self._flight.failure is None:
            return Progress(total, total, "done", 0, view.recomputed)
        state = "cancelled" if self.cancelled() else "failed"
        return Progress(view.done, total, state, 0, view.recomputed)

    def _failure(self) -> Exception | None:
        failure = self._flight.failure
        if not isinstance(failure, GraphFailed):
            return failure
        with self._lock:
            if self._error is None:
                self._error = self._explain(failure)
            return self._error

    def _explain(self, failed: GraphFailed) -> Exception:
        key: Hashable = None
        input_keys: list[Hashable] = []
        if failed.task >= 0:
            key = self._key(failed.task)
        if self._compiled is not None:
            if failed.ending is Ending.SOURCE_LOST:
                for source in self._compiled.owners:
                    if isinstance(source, Keeper) and (error := source.failure()):
                        return error
            elif failed.task >= 0:
                input_keys = list(map(_as_written, self._compiled.input_keys(failed.task)))
        blob = self._flight.blobs.get(failed.assignment)
        exception = None if blob is None else bytes(blob)
        once = failed.task in self._plan.at_most_once
        return explain(failed, self.id, key, input_keys, exception, self._plan.fusion, once)

    def _values(self) -> list[Any]:
        values = []
        for task, blob in zip(self._plan.outputs, self._flight.outputs, strict=True):
            try:
                values.append(None if blob is None else decode(blob))
            except Exception as error:
                reason = f"returned a value that the client cannot unpickle: {error!r}"
                raise task_error(self._key(task), reason, error) from error
        return values

    def _key(self, task: int) -> Hashable:
        if self._compiled is not None:
            return self._compiled.key(task)
        flight, blob = self._flight, blobs.names_blob_id(task)
        names = None
        if flight.session.ended is None:
            with contextlib.suppress(ClusterError):
                names = self._connection.pull(flight.session, flight.graph, blob)
        if names is None:
            return f"#{task}"
        return blobs.decode_names(names)[task % blobs.NAMES_PER_BLOCK]


class Keeper:
    """Keeps a persisted graph on the cluster. Every handle on one of its outputs refers to this."""

    def __init__(self, job: Job) -> None:
        self.cluster = (job._flight.session.address, job._flight.session.epoch)
        self._job = job
        # At exit the client closes, which frees everything at once.
        weakref.finalize(self, job._connection.post, job._flight.cancel).atexit = False

    def handles(self) -> Any:
        """What stands for the outputs in later graphs, shaped like the keys that were asked for."""
        graph, plan = self._job._flight.graph, self._job._plan
        return plan.answer.assemble([Persisted(graph, task, self) for task in plan.outputs])

    def fetch(self, handle: Persisted) -> Any:
        return self._job._client.get({"fetch": handle}, "fetch")

    def failure(self) -> Exception | None:
        """Why the data can no longer be read, if it cannot."""
        error = self._job._failure()
        if isinstance(error, JobCancelled):
            return GraphLost(f"the persisted data is gone: {error}")
        return error


def _as_written(key: Hashable) -> Hashable:
    """For a persisted value, the key of the task that made it."""
    if isinstance(key, PersistedKey) and isinstance(key.owner, Keeper):
        return key.owner._job._key(key.task)
    return key
