"""A handle on a submitted graph."""

import contextlib
import copy
import functools
import itertools
import math
import os
import threading
import time
import weakref
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from typing import Any, Final, NamedTuple, NoReturn, Protocol, Self

from tidegraph.client import display, finishing, notices
from tidegraph.client.call_state import Held, error_behind
from tidegraph.client.compile.compiler import Answer, CompiledGraph
from tidegraph.client.connection import TICK, Connection, Patience
from tidegraph.client.endings import explain, note_loads, together, with_files, with_hot_key
from tidegraph.client.progress import Bar, Progress, open_bar
from tidegraph.client.remote_graph import RemoteGraph
from tidegraph.client.report import Report, write_report
from tidegraph.client.sent import sent_pickles
from tidegraph.client.session import Session
from tidegraph.errors import (
    CannotRetry,
    ClusterError,
    GraphError,
    GraphLost,
    JobCancelled,
    SchedulerUnavailable,
    task_error,
)
from tidegraph.graph.recipes import blobs
from tidegraph.integrations.dask.fusion import Fusion
from tidegraph.integrations.dask.persisted import Persisted, PersistedKey
from tidegraph.integrations.writers import reads
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.names import SMALL_GRAPH
from tidegraph.protocol.views import GraphView
from tidegraph.protocol.wire import AskProgress, AskSaved, Preamble
from tidegraph.usercode.environment import pack_amendment
from tidegraph.values import computed_text, decode
from tidegraph.writes.claims import Claims, await_end, under_way

_BAR_DELAY: Final = 0.5  # quicker graphs get no bar
_QUIET_TICKS: Final = 2  # of the scheduler, for which a failure is held back without a word
_COPY_SECONDS: Final = 10.0
_MOST_CARRIED: Final = 100_000_000  # bytes
_FETCHED_AT_ONCE: Final = SMALL_GRAPH // 4  # so as not to queue behind the graph that waits for it
_TOO_LARGE: Final = (
    f"all that was persisted with it is over {_MOST_CARRIED // 10**6} MB, or is another user's. "
    "Give the part that the task needs to a dask.delayed function, which then receives its value"
)
_AWAITS_TASKS: Final = "Waiting for the tasks that have started to finish. Ctrl-C cancels them."
_NOT_KEPT: Final = (
    "its work is not kept. That is so if no task's own error ended it, if an at_most_once task had "
    "begun and not finished, if its target has been written since, if a call that waits had yet to "
    "send it all, or once it has expired, made way or been cancelled. Submit it again"
)


class Plan(NamedTuple):
    """How a graph's end becomes the caller's result or error. A detached graph carries a copy."""

    tasks: int
    outputs: list[int]
    answer: Answer
    at_most_once: frozenset[int]
    fusion: Fusion
    restore: Callable[[Any], Any] | None
    fences: tuple[str, ...]  # for whoever sees it end to remove, once it has its turn
    writes: bool = False
    futures: Mapping[tuple[int, int], Hashable] = {}  # that it reads, by their graphs and tasks
    claims: Claims | None = None  # if it writes, and could go on after a failure

    @classmethod
    def of(cls, graph: CompiledGraph, restore: Callable[[Any], Any] | None) -> "Plan":
        once, fusion = graph.at_most_once, graph.fusion
        rest = once, fusion, restore, (), graph.files is not None
        futures = {(x.graph.graph, x.task): x.name for x in graph.owners if isinstance(x, Held)}
        claims = graph.files.claims if graph.files and graph.files.can_go_on else None
        return cls(graph.tasks, graph.outputs, graph.answer, *rest, futures, claims)

    def result(self, values: Sequence[Any]) -> Any:
        shaped = self.answer.assemble(values)
        return shaped if self.restore is None else self.restore(shaped)


class Submitter(Protocol):
    """What a job needs of its ``Client``."""

    progress: bool | None

    def get(self, dsk: Any, keys: Any) -> Any: ...

    def scatter(self, data: Any) -> Any: ...

    def _start_unnoticed(self, dsk: Any, keys: Any, is_urgent: bool = False) -> "Job": ...


class Job:
    """A graph that the cluster has accepted. Any thread may use it.

    It runs until it ends or its client closes, whether or not this handle is kept.
    """

    def __init__(
        self,
        client: Submitter,
        connection: Connection,
        remote: RemoteGraph,
        plan: Plan,
        compiled: CompiledGraph | None,
    ) -> None:
        self._client = client  # which would close if it were collected
        self._connection = connection
        self._remote = remote
        self._plan = plan
        self._kinds: frozenset[Any] = frozenset()  # if it is persisted: see ``kept_classes``
        self._cancelled_outputs: set[int] = set()  # likewise
        self._compiled = compiled  # None if another process submitted the graph
        # The persisted graphs and the futures that it reads, whose errors are its own.
        owners = compiled.owners if compiled is not None else []
        self._sources: list[Job] = [x.job for x in owners if isinstance(x, PersistedOutputs)]
        self._batches = {x.graph for x in owners if isinstance(x, Held)}
        self._read = [(x.source, x.source_tasks) for x in compiled.imports] if compiled else []
        if compiled is not None and owners:
            compiled.replace_handles(_without_value)
        self._done = remote.settled
        weakref.finalize(self, _disown, connection, remote).atexit = False
        self._lock = threading.Lock()
        self._result: tuple[Any] | None = None
        self._error: Exception | None = None
        self._retrying = threading.Lock()
        self._on_retry: Callable[[Job], object] = bool

    @property
    def id(self) -> str:
        """The name by which ``Client.job`` and the command line know it."""
        return self._remote.id

    def __repr__(self) -> str:
        return f"<Job {self.id}: {self._latest()}>"

    def _repr_html_(self) -> str:
        bar, remote = self.progress()._repr_html_(), self._remote
        name = remote.name or (remote.view.name if remote.view else "")
        facts = {"Name": name} if name else {}
        if self.done() and (error := self._failure()) is not None:
            facts["Error"] = str(error)
        page = self.id if self._plan.tasks else ""
        return display.card("Tidegraph job", facts, self._connection, page, bar)

    def __reduce__(self) -> NoReturn:
        raise TypeError("a Job cannot be sent to a task: pass its result(), or use dask.delayed")

    def done(self) -> bool:
        """Whether ``result`` would return or raise without waiting."""
        return self._done.is_set()

    def cancelled(self) -> bool:
        failure = self._remote.failure
        if isinstance(failure, GraphFailed):
            return failure.ending is Ending.CANCELLED
        return isinstance(failure, JobCancelled)

    def cancel(self, force: bool = False) -> bool:
        """Stop its tasks and free its values. Returns False if it had already ended.

        It waits for a task that may be writing, unless ``force`` or Ctrl-C kills that. It raises
        ``StillRunning`` if the task's worker cannot be heard.

        A detached job can then no longer be collected, however it ended. For one of those, this
        raises ``SchedulerUnavailable`` unless the scheduler has taken note.
        """
        remote = self._remote
        self._connection.refuse_forks()
        if self._compiled is None:
            self._failure()  # while the scheduler can still name its task
        was_running = not remote.settled.is_set()
        self._connection.post(remote.cancel)
        remote.settled.wait()
        if remote.detached:  # nothing else would end it if this process exited now
            try:
                self._connection.call(remote.free, Patience())
            except ClusterError as error:
                fate = "be kept" if remote.failure is None else "run"
                raise SchedulerUnavailable(f"job {self.id} may still {fate}: {error}") from None
        if was_running or self.cancelled():
            finishing.after_cancelling(self._connection, remote, force=force)
        return self.cancelled()

    def _has_wanted_outputs(self) -> bool:
        has_finished = self._remote.settled.is_set() and self._remote.failure is None
        return has_finished and not self._cancelled_outputs.issuperset(self._plan.outputs)

    def _begin_to_cancel(self) -> None:
        if not self._remote.detached:
            self._connection.refuse_forks()
            self._connection.post(self._remote.cancel)

    def retry(self, *, mix_libraries: bool = False) -> Self:
        """After a failure, run only what is missing, as it was submitted. Returns this job.

        Failed persisted collections that it reads are retried too. It does nothing unless the job
        has failed. ``CannotRetry`` says why it cannot go on, and leaves its error as it was.
        It first waits for those of this process's unfinished writes that the job names.

        If the workers have gained libraries meanwhile, the job begins again, or fails anew if that
        could repeat an effect. With ``mix_libraries`` it keeps the results that it made without.
        """
        self._connection.refuse_forks()
        jobs: list[Job] = [self] if self._has_failed() else []
        for job in jobs:  # which grows
            jobs += [x for x in job._sources if x._remote.failure is not None and x not in jobs]
        kept = [job for job in jobs if job is self or job._remote.is_kept]
        for job in sorted(kept, key=lambda job: job._remote.graph):
            with job._retrying:
                if job._has_failed():
                    job._await_writers()
                    job._go_on(job._suspension(), mix_libraries)
                    job._on_retry(job)
        if jobs and self._remote.detached:  # so that this process is free to exit
            self._connection.ask(AskSaved, self._remote.graph)
        return self

    def _await_writers(self) -> None:
        """Its error may name a path that a task worked out."""
        if under_way():
            self._suspension()  # so as not to wait in vain
            error = str(self._failure()).encode(errors="replace")
            sent = sent_pickles(self._connection, self._remote.graph, self._plan.tasks)
            await_end(reads.writers_before_retry(self._plan.claims, itertools.chain([error], sent)))

    def _has_failed(self) -> bool:
        """A detached one may have without this handle's knowing yet."""
        if self._remote.detached and not self.done():
            view = self._connection.ask(AskProgress, self._remote.graph).result
            if isinstance(view, GraphView) and view.state == "failed":
                self._remote.settled.wait()
        if self._remote.failure is not None:
            self._done.wait()
        return self.done() and (self._remote.failure or self._error) is not None

    def _suspension(self) -> GraphFailed:
        """Its failure as the scheduler has it now. Raises unless the graph is kept."""
        old = self._remote

        async def ask(session: Session) -> object:
            if session is not old.session and not (old.detached and session.origin == origin):
                return None
            view = (await session.ask(AskProgress, old.graph)).result
            if not isinstance(view, GraphView):
                return None
            if view.state != "failed" and old.detached:
                return CannotRetry(f"job {self.id} is {view.state}: collect it with Client.job")
            if not (old.detached and view.retry_seconds):
                return old.failure if old.is_kept else None
            return await RemoteGraph.attached(session, old.graph).outcome()

        origin = old.session.origin
        found = self._connection.call(ask, Patience())
        if not (isinstance(found, GraphFailed) and found.suspension):
            why = CannotRetry(f"job {self.id} cannot be retried: {_NOT_KEPT}")
            raise found if isinstance(found, CannotRetry) else why
        return found

    def _go_on(self, failed: GraphFailed, mix_libraries: bool) -> None:
        old, own = self._remote, [] if self._plan.claims is None else [self._plan.claims]
        amendment = pack_amendment(reads.unfinished(besides=own))

        async def send(session: Session) -> None:
            remote = RemoteGraph.attached(session, old.graph) if old.detached else old
            remote.session.send(Preamble(old.graph, amendment, retried=failed.suspension))
            remote.retry(failed.suspension, mix_libraries=mix_libraries)
            if self._done is old.settled:
                self._done = remote.settled
            if remote.failure is None:
                self._remote, self._error = remote, None

        self._connection.call(send, Patience())

    def progress(self) -> Progress:
        """How far it has got, or had got when the scheduler last answered."""
        if not (self.done() or self._connection.waiting):
            with contextlib.suppress(ClusterError):
                view = self._connection.ask(AskProgress, self._remote.graph).result
                if isinstance(view, GraphView):
                    self._remote.view = view
        return self._latest()

    def report(self, path: str | os.PathLike[str] | None = None) -> Report:
        """Write its page as one HTML file, by default ``report-ID.html``, and say what limited it.

        It may be running or have ended. The file holds keys, and whatever its tasks printed.
        """
        return write_report(self._connection.report(self.id), path)

    def result(self, timeout: float | None = None) -> Any:
        """Wait for the answer, or raise the graph's error.

        ``TimeoutError`` leaves the graph running. Ctrl-C cancels it, unless it is detached.
        """
        self._await_end(timeout)
        self._assemble()
        if self._error is not None:
            raise self._error
        assert self._result is not None
        return self._result[0]

    def wait(self, timeout: float | None = None) -> None:
        """Like ``result``, but without unpickling the answer.

        It raises ``ClusterError`` for as long as no disk will take a detached job's results.
        """
        self._await_end(timeout)
        if self._remote.was_unsaved and self._result is None:
            view = self._connection.ask(AskProgress, self._remote.graph).result
            if isinstance(view, GraphView) and view.unsaved:
                raise ClusterError(
                    f"job {self.id} has run, but is not done until its results are on disk: "
                    f"{view.unsaved}. Make room, or collect them now with result()"
                )

    def _await_end(self, timeout: float | None) -> None:
        remote = self._remote
        if not self.done():
            self._connection.refuse_forks()
        try:
            ended = self._watch(timeout)
        except KeyboardInterrupt:
            if not remote.detached:
                self._connection.post(remote.cancel)
                finishing.after_cancelling(self._connection, remote)
            raise
        if not ended:
            seen = f"; when last asked, {self._latest()}" if remote.view else ""
            raise TimeoutError(f"job {self.id} is not done after {timeout} s{seen}")
        if (error := self._failure()) is not None:
            if getattr(remote.failure, "ending", None) is Ending.SOURCE_LOST:
                self._connection.post(remote.session.note_heard, self._read)
            raise error
        if not self.done():  # another thread has retried it
            self._await_end(timeout)

    def _assemble(self) -> None:
        with self._lock:
            if self._result is None and self._error is None:
                try:
                    self._result = (self._plan.result(self._values()),)
                except Exception as error:
                    self._error = error
                if not self._remote.shared:
                    self._remote.outputs = []
                self._compiled = None
                self._sources, self._batches = [], set()

    def _keep_while_writing(self, hold: object) -> None:
        """A graph that writes must run to its end, even if nobody is left to read its outputs."""

    def _lighten(self) -> Self:
        """For a job that may outlive its graph, which a caller of ``get`` holds anyway."""
        if self._compiled is not None:
            self._compiled.let_go()
        return self

    def _watch(self, timeout: float | None) -> bool:
        remote, began = self._remote, time.monotonic()
        left = float("inf") if timeout is None else timeout
        bar: Bar | None = None
        bar_due, has_said_why = True, False
        try:
            while True:
                ended = self._done.wait(max(0.0, min(TICK, left)))
                notices.check_versions(remote.session.worker_versions)
                notices.show_printed(remote.notices)
                waited = time.monotonic() - began
                if timeout is not None:
                    left = timeout - waited
                if ended or left <= 0:
                    return ended
                if remote.failing and remote.ticks_failing > _QUIET_TICKS and not has_said_why:
                    finishing.say(f"Job {self.id} is failing: {self._explain(remote.failing)}")
                    finishing.say(_AWAITS_TASKS)
                    has_said_why = True
                if bar_due and waited >= _BAR_DELAY:
                    bar, bar_due = open_bar(self._client.progress), False
                if bar is not None:
                    self._connection.post(remote.refresh)
                    bar.show(self._latest())
        finally:
            if bar is not None:
                bar.close(self._latest())

    def _latest(self) -> Progress:
        total = self._plan.tasks
        view = self._remote.view or GraphView(0, "", "arriving", total)
        if not self.done():
            outlook = view.fraction, view.seconds_left, view.unmeasured
            state = "waiting for the scheduler" if self._connection.waiting else view.state
            return Progress(view.done, total, state, view.assigned, view.recomputed, *outlook)
        if self._remote.failure is None:
            return Progress(total, total, "done", 0, view.recomputed)
        state = "cancelled" if self.cancelled() else "failed"
        return Progress(view.done, total, state, 0, view.recomputed)

    def _failure(self) -> Exception | None:
        failure = self._remote.failure
        if not isinstance(failure, GraphFailed):
            return failure
        with self._lock:
            if self._error is None:
                self._error = together(list(map(self._explain, [failure, *failure.others])))
            return self._error

    def _explain(self, failed: GraphFailed) -> Exception:
        key: Hashable = None
        input_keys: list[Hashable] = []
        if failed.ending is Ending.UNSTABLE:
            failed = failed.cause or failed
        if failed.task >= 0:
            key = self._key(failed.task)
        if failed.ending is Ending.SOURCE_LOST:
            if error := error_behind(failed, self._batches):
                return error
            if (cause := failed.cause) and (source := self._source(cause.graph)):
                return source._explain(cause)
            if (origin := self._first_to_fail()) is not self and (error := origin._loss()):
                return error
            if (cause := failed.cause) and (cause.graph, cause.task) in self._plan.futures:
                name = self._plan.futures[cause.graph, cause.task]
                return explain(cause, self.id, name, (), None, Fusion(), False)
            if cause and self._plan.futures:  # one further back, which only its client can name
                names = ", ".join(map(repr, itertools.islice(self._plan.futures.values(), 5)))
                return GraphLost(f"job {self.id} lost a call behind the futures it reads: {names}")
        elif self._compiled is not None and failed.task >= 0:
            input_keys = list(map(_as_written, self._compiled.input_keys(failed.task)))
        blob = self._remote.blobs.get(failed.assignment)
        exception = None if blob is None else bytes(blob)
        once = failed.task in self._plan.at_most_once
        error = explain(failed, self.id, key, input_keys, exception, self._plan.fusion, once)
        if self._compiled is not None and failed.task >= 0:
            note_loads(error, failed, self._compiled.load_keys(failed.task))
        error = with_hot_key(error, failed, list(self._remote.hot_keys.values()))
        return with_files(error, failed, self._remote.session.files_left(failed))

    def _source(self, graph: int) -> "Job | None":
        """This job, or one that it reads from at any remove."""
        unvisited, seen = {self}, set()
        while unvisited:
            seen.add(job := unvisited.pop())
            if job._remote.graph == graph:
                return job
            unvisited |= set(job._sources) - seen
        return None

    def _first_to_fail(self) -> "Job":
        """Follow lost sources back, without recursion: a loop may have made thousands."""
        job = self
        while job is self or getattr(job._remote.failure, "ending", None) is Ending.SOURCE_LOST:
            failed = [source for source in job._sources if source._remote.failure is not None]
            if not failed:
                break
            job = failed[0]
        return job

    def _loss(self) -> Exception | None:
        """Why this persisted graph can no longer be read, if it cannot."""
        error = self._failure()
        if isinstance(error, JobCancelled):
            return GraphLost(f"the persisted data is gone: {error}")
        return error

    def _values(self) -> list[Any]:
        values = []
        for task, blob in zip(self._plan.outputs, self._remote.outputs, strict=True):
            try:
                if blob is not None and self._remote.shared:
                    blob = bytearray(blob)
                values.append(None if blob is None else decode(blob))
            except Exception as error:
                reason = f"returned a value that the client cannot unpickle: {error!r}"
                raise task_error(self._key(task), reason, error) from error
            computed_text.note(values[-1])
        return values

    def _key(self, task: int) -> Hashable:
        if self._compiled is not None:
            return _as_written(self._compiled.key(task))
        remote, blob = self._remote, blobs.names_blob_id(task)
        names = None
        if remote.session.ended is None:
            with contextlib.suppress(ClusterError):
                names = self._connection.pull(remote.session, remote.graph, blob)
        if names is None:
            return f"#{task}"
        return blobs.decode_names(names)[task % blobs.NAMES_PER_BLOCK]


def _disown(connection: Connection, remote: RemoteGraph) -> None:
    if not remote.settled.is_set() or remote.is_kept:
        connection.post(remote.disown)


class _Hold:
    pass


class PersistedOutputs:
    """Keeps a persisted graph's outputs. Every handle on one of them refers to this.

    Graphs that read the outputs refer only to the job. That keeps its recipes and its errors.
    """

    def __init__(self, job: Job) -> None:
        self.job = job
        self._copying: Job | None = None  # see ``kept_classes``
        self._copied_tasks: list[int] = []
        self._copies: dict[int, Any] = {}
        self._carried: dict[tuple[tuple[int, int], ...], list[Any]] = {}
        self._scattered: dict[tuple[tuple[int, int], ...], Any] = {}
        self._patience = _COPY_SECONDS
        self._hold = _Hold()
        job._keep_while_writing(self._hold)
        # At exit the client closes, which frees everything at once.
        drop = functools.partial(finishing.drop, job._connection, job._remote)
        weakref.finalize(self._hold, drop, job._remote.retire).atexit = False
        weakref.finalize(job, drop, job._remote.let_go).atexit = False

    @property
    def cluster(self) -> tuple[str, int]:
        return self.job._remote.session.address, self.job._remote.session.origin

    def handles(self) -> Any:
        """What stands for the outputs in later graphs, shaped like the keys that were asked for."""
        graph, plan = self.job._remote.graph, self.job._plan
        return plan.answer.assemble([Persisted(graph, task, self) for task in plan.outputs])

    def twin(self) -> Self:
        """Keeps the outputs too, but lets it be seen when this one is dropped."""
        return copy.copy(self)

    def get(self, dsk: Any, keys: Any) -> Any:
        return self.job._client.get(dsk, keys)

    def start_unnoticed(self, dsk: Any, keys: Any) -> Job:
        return self.job._client._start_unnoticed(dsk, keys)

    def fetch(self, handle: Persisted) -> Any:
        return self.job._client.get({"fetch": handle}, "fetch")

    def values_of(self, tasks: tuple[tuple[int, int], ...]) -> list[Any]:
        """Copies of these outputs, each a graph and a task, for tasks to carry: see ``carried``."""
        if tasks not in self._carried:
            self.job.wait()
            if (failure := self.failure()) is not None:
                raise failure
            views = [self.job._connection.ask(AskProgress, x).result for x in dict(tasks)]
            sizes = [x.held_bytes if isinstance(x, GraphView) else math.inf for x in views]
            if sum(sizes) > _MOST_CARRIED:
                raise GraphError(_TOO_LARGE)
            values = []
            for start in range(0, len(tasks), _FETCHED_AT_ONCE):
                some = tasks[start : start + _FETCHED_AT_ONCE]
                fetching = {("fetch", n): Persisted(*x, self) for n, x in enumerate(some)}
                values += self.job._client._start_unnoticed(fetching, [*fetching], True).result()
            self._carried[tasks] = values
        return self._carried[tasks]

    def future_of(self, tasks: tuple[tuple[int, int], ...]) -> Any:
        """The same, scattered."""
        known = self._scattered.get(tasks)
        if known is None or known.key.call.status == "error":
            (known,) = self.job._client.scatter([self.values_of(tasks)])
            self._scattered[tasks] = known
        return known

    def begin_to_copy(self, most_bytes: int) -> None:
        """Fetch the outputs, unless they are larger. That needs a slot, so it does not wait."""
        graph, tasks = self.job._remote.graph, self.job._plan.outputs
        view = self.job._connection.ask(AskProgress, graph).result
        if isinstance(view, GraphView) and view.state == "done" and view.held_bytes <= most_bytes:
            fetching = {("fetch", task): Persisted(graph, task, self) for task in tasks}
            self._copying = self.start_unnoticed(fetching, list(fetching))
            self._copied_tasks = [task for _, task in fetching]

    def copies(self) -> dict[int, Any]:
        """By task, if they have come. Only the first call waits for them."""
        if (copying := self._copying) is not None:
            patience, self._patience = self._patience, 0.0
            if copying._done.wait(patience):
                self._copying = None
                self._copies = dict(zip(self._copied_tasks, copying.result(), strict=True))
        return self._copies

    def loss(self, read: Mapping[int, Iterable[int]]) -> Exception | None:
        """Why one of these outputs, by graph, could not be made again, if it is ours."""
        remote = self.job._remote
        lost = filter(None, map(remote.lost.get, read.get(remote.graph, ()) if remote.lost else ()))
        if (failure := next(lost, None)) is None:
            return None
        self.job._connection.post(
            remote.session.note_heard, [(remote.graph, [*read[remote.graph]])]
        )
        return self.job._explain(failure.origin)

    def failure(self) -> Exception | None:
        """Why the data can no longer be read, if it cannot."""
        return None if self.job._remote.is_kept else self.job._loss()


class _Imported(NamedTuple):
    """Takes the place of a persisted value's key, without keeping the value."""

    job: Job
    task: int


def _without_value(key: Any) -> Hashable:
    if isinstance(key, PersistedKey) and isinstance(key.owner, PersistedOutputs):
        return _Imported(key.owner.job, key.task)
    return str.__str__(key)


def _as_written(key: Hashable) -> Hashable:
    """For a persisted value, the key of the task that made it."""
    return key.job._key(key.task) if isinstance(key, _Imported) else key
