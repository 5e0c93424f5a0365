"""A handle on one call, and how to wait for many."""

import contextlib
import logging
import math
import queue
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from types import TracebackType
from typing import TYPE_CHECKING, Any, Final, NoReturn, Protocol, Self, cast

from tidegraph import unsupported
from tidegraph.client import display
from tidegraph.client.call_state import Call, Graph, Held, Lost, Status
from tidegraph.client.connection import TICK
from tidegraph.client.futures import cancelling, repeats
from tidegraph.client.futures.chores import Chores
from tidegraph.errors import FutureCancelled, task_error
from tidegraph.graph.collector import collector_paused
from tidegraph.graph.recipes.frozen import Encoded
from tidegraph.integrations.dask.persisted import FutureKey, PersistedKey
from tidegraph.integrations.dask.task_spec import TaskRef
from tidegraph.values import computed_text, decode

logger = logging.getLogger(__name__)

_GLANCE_SECONDS: Final = 1.0  # for the scheduler to answer a caller that did not ask to wait

_releasing: Final = threading.RLock()  # re-entrant, because a finalizer can release a future


class Owner(Protocol):
    """What a future needs of its client's dispatcher."""

    chores: Chores

    def attend(self) -> None: ...

    def await_at_close(self, key: "Key") -> None: ...

    def retry(self, keys: "list[Key]") -> None: ...


_NO_CLASSES: frozenset[Any] = frozenset()


class Key(FutureKey):
    __slots__ = ("call", "callbacks", "classes", "client", "generator", "leaving", "owner")
    call: Call
    owner: Owner
    client: Any  # which would close if it were collected
    classes: frozenset[Any]  # those that its value may have objects of: see ``kept_classes``
    generator: Any  # a copy of its value, if that is a scattered random generator
    callbacks: int  # that have yet to return
    leaving: "tuple[Future, ...]"  # released, but kept for those

    def __new__(cls, text: str, call: Call, owner: Owner, client: Any) -> Self:
        self = super().__new__(cls, text)
        self.call, self.owner, self.client = call, owner, client
        self.classes, self.generator = _NO_CLASSES, None
        self.callbacks, self.leaving = 0, ()
        return self

    def source(self) -> PersistedKey | Encoded | Exception | None:
        outcome = self.call.outcome
        if self.generator is not None and isinstance(outcome, Held | bytes):
            return cast("Encoded", self.generator)  # in sight, so that its readers are counted
        if isinstance(outcome, Held):
            return PersistedKey(outcome.graph.graph, outcome.task, outcome)
        if isinstance(outcome, bytes):
            return Encoded(outcome)
        return self.call.error()


class Future(TaskRef):
    """The result of a call that ``Client.submit``, ``map`` or ``scatter`` started.

    It may be an argument of another call, or part of a Dask collection, which then gets its value.
    The value is freed once nothing refers to the future or to its ``key``. The call itself runs to
    its end unless it is cancelled.
    """

    __slots__ = ("__weakref__",)
    key: Key

    def __repr__(self) -> str:
        return f"<Future: {self.key.call.status}, key: {self.key}>"

    __str__ = __repr__

    def _repr_html_(self) -> str:
        facts, call = {"Key": str(self.key), "Status": self.status}, self.key.call
        if call.status == "error":
            facts["Error"] = str(call.error())
        job = place[0].id if (place := call.place) else ""
        return display.card("Tidegraph future", facts, self.client._connection, job)

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any:
            raise unsupported.missing(self, name)

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def __reduce__(self) -> NoReturn:
        raise TypeError(
            "a Future is hidden where Dask does not look, so its task would not get the value: "
            "make it an argument by itself, or pass its result()"
        )

    def __dask_tokenize__(self) -> str:
        return f"future-{self.key}"

    @property
    def client(self) -> Any:
        return self.key.client

    @property
    def status(self) -> Status:
        """``"pending"``, ``"finished"``, ``"error"`` or ``"cancelled"``."""
        try:
            if self.key.call.status == "pending":
                return "pending"
            seal([self.key], Deadline(0))
        except TimeoutError:  # its value is being made again, or the scheduler is away
            return "pending"
        return self.key.call.status

    def done(self) -> bool:
        return self.status != "pending"

    def cancelled(self) -> bool:
        return self.key.call.status == "cancelled"

    def result(self, timeout: float | str | None = None) -> Any:
        """Wait for the value, or raise the call's error. ``TimeoutError`` leaves it running."""
        return results([self.key], Deadline(timeout))[0]

    def exception(self, timeout: float | str | None = None) -> Exception | None:
        """Wait, and return what the call raised, if anything. Raises if it was cancelled."""
        deadline, error = Deadline(timeout), None
        while error is None:  # it may be retried meanwhile
            list(as_settled([self.key], deadline))
            seal([self.key], deadline)
            if (call := self.key.call).status == "finished":
                break
            error = call.error()
        if isinstance(error, FutureCancelled):
            raise error
        if error is not None:
            repeats.note_error(self.key.call)
        return error

    def traceback(self, timeout: float | str | None = None) -> TracebackType | None:
        error = self.exception(timeout)
        return None if error is None else (error.__cause__ or error).__traceback__

    def cancel(self, force: bool = False) -> bool:
        """Stop the call or free its value, and cancel the calls that are waiting for it.

        Returns whether it was still pending, once it has ended, as ``Job.cancel`` does.
        ``Client.cancel`` stops many before it waits for any.
        """
        return cancelling.cancel(self.key.call, force)

    def retry(self) -> None:
        """If the call has failed, run it again, with the failed calls before and after it.

        Raises ``CannotRetry`` for an ``at_most_once`` call that may have begun.
        """
        self.key.owner.retry([self.key])

    def release(self) -> None:
        """Give up this handle, as deleting it would. Its callbacks still get its value first."""
        with _releasing:
            if self.key.callbacks:
                self.key.leaving += (self,)
                return
        spent = Call(self.key.call.name)
        spent.inputs = self.key.call.inputs
        spent.fail(FutureCancelled(f"future {spent.name!r} was released"))
        self.key = Key(self.key, spent, self.key.owner, self.client)

    def add_done_callback(self, function: Callable[["Future"], object]) -> None:
        """Have ``function(future)`` called once it is done, in a thread kept for callbacks."""

        def run() -> None:
            try:
                seal([self.key], Deadline(None))
                function(self)
            except BaseException:
                logger.exception("a callback of %r raised", self)
            with _releasing:
                key.callbacks -= 1
                leaving, key.leaving = key.leaving, ()
            for future in leaving:
                future.release()

        with _releasing:
            key = self.key
            key.callbacks += 1
        key.owner.chores.call_back(key.call, run)


class Deadline:
    def __init__(self, timeout: float | str | None) -> None:
        if isinstance(timeout, str):
            from dask.utils import parse_timedelta

            timeout = parse_timedelta(timeout)
        self._timeout = math.inf if timeout is None else float(timeout)
        self._end = time.monotonic() + self._timeout

    @property
    def left(self) -> float:
        return max(0.0, self._end - time.monotonic())

    def at_least(self, seconds: float) -> "Deadline":
        return self if self.left >= seconds else Deadline(seconds)

    def take(self, arrivals: queue.SimpleQueue[Any], owner: Owner) -> Any:
        """The next arrival, or None after a tick without one."""
        if not arrivals.empty():
            return arrivals.get()
        owner.attend()
        left = self.left
        with contextlib.suppress(queue.Empty):
            return arrivals.get(timeout=min(TICK, left))
        if left <= TICK:
            raise TimeoutError(f"a future is not done after {self._timeout:g} s")
        return None


def as_settled(keys: Sequence[Key], deadline: Deadline) -> Iterator[Call]:
    """The keys' calls, each as soon as it is not pending."""
    arrivals: queue.SimpleQueue[Call] = queue.SimpleQueue()
    watcher = arrivals.put
    with collector_paused():
        for key in keys:
            key.call.watch(watcher)
    left = len(keys)
    try:
        while left:
            if (call := deadline.take(arrivals, keys[0].owner)) is not None:
                left -= 1
                yield call
    finally:
        for key in keys if left else ():
            key.call.unwatch(watcher)
        if keys:
            keys[0].owner.attend()


def results(keys: Sequence[Key], deadline: Deadline, skip: object = None) -> list[Any]:
    """Each one's value. One that has none raises at once, or else gives ``skip`` if that is set."""
    while (blobs := _blobs(keys, deadline, may_skip=skip is not None)) is None:
        pass
    values = []
    for key, blob in zip(keys, blobs, strict=True):
        try:
            values.append(skip if blob is None else decode(blob))
        except Exception as error:
            reason = f"returned a value that the client cannot unpickle: {error!r}"
            raise task_error(key.call.name, reason, error) from error
    computed_text.note(values)
    return values


def _blobs(keys: Sequence[Key], deadline: Deadline, *, may_skip: bool) -> list[Any] | None:
    """None if a call that had failed has meanwhile been retried, or given back its value."""
    for call in as_settled(keys, deadline):
        if not may_skip and call.status != "finished" and (error := call.error()):
            if call.status == "error":
                repeats.note_error(call, (key.call for key in keys))
            _note_heard(call.outcome, keys)
            raise error
    outcomes = [key.call.outcome for key in keys]
    if any(outcome is None for outcome in outcomes):
        return None
    held = [outcome for outcome in outcomes if isinstance(outcome, Held)]
    fetched = _secure(held, True, deadline, keys[0].owner) if held else {}
    blobs = []
    for key, outcome in zip(keys, outcomes, strict=True):
        if isinstance(outcome, Held):
            blob = fetched[outcome.graph].get(outcome.task)
        else:
            blob = outcome if isinstance(outcome, bytes) else None
        if blob is None:
            now = key.call.outcome
            failure = now.failure() if isinstance(now, Held) else now
            if failure is None or isinstance(failure, bytes):
                return None
            if not may_skip:
                _note_heard(failure, keys)
                raise failure() if callable(failure) else failure
        blobs.append(blob)
    return blobs


def _note_heard(failure: object, keys: Sequence[Key]) -> None:
    """One lost value has failed the read of them all, so each may be given back."""
    read: dict[Graph, list[int]] = {}
    for outcome in (key.call.outcome for key in keys) if isinstance(failure, Lost) else ():
        if isinstance(held := outcome.held if isinstance(outcome, Lost) else outcome, Held):
            read.setdefault(held.graph, []).append(held.task)
    for graph, tasks in read.items():
        graph.note_heard(tasks)


def seal(keys: Iterable[Key], deadline: Deadline) -> None:
    """Before a user learns that calls have finished, and so may change the files that they read.

    A value that is lost afterwards must come out the same, or its future fails.
    """
    pairs = [(key, key.call.outcome) for key in keys]
    if held := [value for _, value in pairs if isinstance(value, Held) and not value.is_sealed]:
        _secure(held, False, deadline.at_least(_GLANCE_SECONDS), pairs[0][0].owner)


def seal_values(held: list[Held], owner: Owner) -> None:
    """Before a graph that reads them starts, since it may overwrite what they were made from."""
    _secure(held, False, Deadline(None), owner)


def begin_to_seal(calls: Iterable[Call]) -> None:
    """All at once, since each request waits for the scheduler's disk. This does not wait."""
    wanted: dict[Graph, list[int]] = {}
    for call in calls:
        if isinstance(value := call.outcome, Held) and not value.is_sealed:
            wanted.setdefault(value.graph, []).append(value.task)
    for graph, tasks in wanted.items():
        graph.secure(list(dict.fromkeys(tasks)), False, lambda _: None)


def _secure(
    held: list[Held], fetch: bool, deadline: Deadline, owner: Owner
) -> dict[Graph, dict[int, Any]]:
    wanted: dict[Graph, dict[int, None]] = {}
    for value in held:
        wanted.setdefault(value.graph, {})[value.task] = None
    arrivals: dict[Graph, queue.SimpleQueue[Any]] = {graph: queue.SimpleQueue() for graph in wanted}
    stops = [graph.secure(list(wanted[graph]), fetch, arrivals[graph].put) for graph in wanted]
    fetched = {}
    try:
        for graph in wanted:
            while (blobs := deadline.take(arrivals[graph], owner)) is None and not graph.failure:
                pass
            if isinstance(blobs, BaseException):
                raise blobs
            fetched[graph] = blobs or {}
    except BaseException:
        for stop in stops:
            stop()
        raise
    for value in held:
        value.is_sealed = True
    return fetched
