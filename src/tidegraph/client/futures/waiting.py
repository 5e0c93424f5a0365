"""Wait for many futures, or for whatever holds them."""

import contextlib
import copy
import itertools
import queue
import sys
import threading
from collections import deque
from collections.abc import (
    Callable,
    Iterable,
    Iterator,
    KeysView,
    Mapping,
    MutableSequence,
    Set,
    ValuesView,
)
from concurrent.futures import ALL_COMPLETED, FIRST_COMPLETED, FIRST_EXCEPTION
from typing import Any, Final, NamedTuple, Self

from dask.base import is_dask_collection

from tidegraph.client.call_state import Call
from tidegraph.client.futures.future import (
    Deadline,
    Future,
    Key,
    as_settled,
    begin_to_seal,
    results,
    seal,
)
from tidegraph.client.job import Job, PersistedOutputs
from tidegraph.client.progress import Progress, open_bar
from tidegraph.errors import FutureCancelled
from tidegraph.integrations.dask.frames.unknowns import unjudged
from tidegraph.integrations.dask.persisted import OutsideKey, Persisted, PersistedKey
from tidegraph.integrations.dask.task_spec import DataNode, GraphNode, TaskRef
from tidegraph.values import authors
from tidegraph.values.codec import ATOMS
from tidegraph.values.computed import AMBIGUOUS, Computed, ComputedList

_CONTAINERS: Final = (dict, list, tuple, set, frozenset, deque, Iterator, KeysView, ValuesView)
_OF_CONTAINERS: Final = "builtins", "collections", "weakref"
_SKIPPED: Final = object()


class Chunk(NamedTuple):
    """Stands for a chunk of a persisted collection, among those that ``wait`` says are done."""

    key: PersistedKey
    status: str = "finished"

    def done(self) -> bool:
        return True

    def exception(self, timeout: float | None = None) -> None:
        return None

    def result(self, timeout: float | None = None) -> Any:
        return Persisted(self.key.graph, self.key.task, self.key.owner).result()


class DoneAndNotDone(NamedTuple):
    done: set[Future | Job | Chunk]
    not_done: set[Future]


def futures_of(holder: Any) -> list[Future]:
    """The futures in nested lists, dictionaries and other containers, or in a Dask collection."""
    handles = list(handles_in(holder))
    if any(isinstance(item, Job) for item in handles):
        raise TypeError(
            "a job or a persisted collection has no futures: "
            "give it to wait or cancel as it is, and read its chunks through to_delayed()"
        )
    return futures_in(handles)


def futures_in(holder: Any) -> list[Future]:
    """Like ``futures_of``, but passing over jobs and persisted chunks."""
    return list(dict.fromkeys(item for item in handles_in(holder) if isinstance(item, Future)))


def handles_in(holder: Any) -> Iterator[Future | Job]:
    for item in _leaves(holder, spares_inputs=True):
        yield item if isinstance(item, Future) else _job_of(item)


def to_cancel(holder: Any) -> list[Future | Job]:
    """A finished job keeps what was persisted together until all of that has been cancelled."""
    items = list(_leaves(holder, spares_inputs=True))
    for key in (x.key for x in items if isinstance(x, Chunk)):
        _job_of(Chunk(key))._cancelled_outputs.add(key.task)
    whole = {x for x in items if isinstance(x, Job)}
    handles = dict.fromkeys(x if isinstance(x, Future) else _job_of(x) for x in items)
    return [
        x for x in handles if isinstance(x, Future) or x in whole or not x._has_wanted_outputs()
    ]


def _leaves(
    holder: Any, *, is_given: bool = True, spares_inputs: bool = False
) -> Iterator[Future | Job | Chunk]:
    """With ``spares_inputs``, either a mapping's keys count or its values."""
    if isinstance(holder, Future | Job | Chunk):
        yield holder
    elif not isinstance(holder, _CONTAINERS) and is_dask_collection(holder):
        with unjudged():
            tasks = list(holder.__dask_graph__().values())
        yield from _read_by(tasks)
    elif len(sides := _contents(holder, is_given)) > 1 and spares_inputs:
        yield from _outputs_among(*sides)
    else:
        for item in itertools.chain(*sides):
            if type(item) not in ATOMS:
                yield from _leaves(item, is_given=False, spares_inputs=spares_inputs)


def _outputs_among(values: Iterable[Any], keys: Iterable[Any]) -> list[Future | Job | Chunk]:
    """Of ``{input: output}`` or ``{output: input}``."""

    def found(side: Iterable[Any]) -> list[Future | Job | Chunk]:
        return list(_leaves(iter(side), is_given=False, spares_inputs=True))

    in_values, in_keys = found(values), found(keys)
    read = {text for x in in_keys if isinstance(x, Future) for text in x.key.call.inputs}
    if any(isinstance(x, Job) for x in in_keys):  # whose inputs had finished before it began
        futures = (x for x in in_values if isinstance(x, Future))
        read |= {str.__str__(x.key) for x in futures if x.key.call.status == "finished"}
    outputs = [x for x in in_values if not (isinstance(x, Future) and str.__str__(x.key) in read)]
    sources = {source for x in in_keys if isinstance(x, Job) for source in x._sources}
    outputs = [x for x in outputs if not (isinstance(x, Chunk) and _job_of(x) in sources)]
    are_runs = not in_values or len(outputs) < len(in_values)
    return [x for x in in_keys if are_runs or isinstance(x, Job)] + outputs


def _contents(holder: Any, is_given: bool) -> list[Iterable[Any]]:
    """Going through a library's mapping may read files, and so may an analyst's iterable."""
    kind = type(holder)
    package = str(kind.__module__).partition(".")[0]
    is_own = is_given and isinstance(holder, Iterable) and authors.is_analysts(kind)
    is_own = is_own and package not in sys.stdlib_module_names
    if _is_tree(holder):
        return [[node.variables.values() for node in holder.subtree]]
    if isinstance(holder, Mapping):
        is_plain = is_own or isinstance(holder, dict) or package in _OF_CONTAINERS
        return [holder.values(), holder.keys()] if is_plain else []
    if package in ("numpy", "pandas") and hasattr(kind, "ndim"):
        columns = [x for _, x in holder.items()] if kind.__name__ == "DataFrame" else [holder]
        objects = (x for x in columns if getattr(x, "dtype", None) == "O")
        return [itertools.chain(*(sys.modules["numpy"].asarray(x).flat for x in objects))]
    is_listed = isinstance(holder, (*_CONTAINERS, Set, MutableSequence))
    return [holder] if is_own or (is_listed and not isinstance(holder, bytearray)) else []


def _is_tree(holder: Any) -> bool:
    """Unlike xarray's other objects, it is no Dask collection."""
    return isinstance(holder, getattr(sys.modules.get("xarray"), "DataTree", ()))


def _read_by(parts: list[Any]) -> Iterator[Future | Chunk]:
    """Dask's tasks keep only a handle's key."""
    seen = set()
    for part in parts:  # which grows
        if isinstance(part, Future):
            yield part
        elif isinstance(part, Key):
            yield Future(part)
        elif isinstance(part, PersistedKey):
            if isinstance(part.owner, PersistedOutputs):
                yield Chunk(part)
        elif isinstance(part, TaskRef):
            parts.append(part.key)
        elif isinstance(part, DataNode):
            parts += [part.value] * isinstance(part.value, TaskRef)
        elif isinstance(part, GraphNode):
            parts += (key for key in part.dependencies if isinstance(key, OutsideKey))
        elif type(part) in (tuple, list, dict) and id(part) not in seen:  # of an older task
            seen.add(id(part))
            items = part.values() if type(part) is dict else part
            parts += (item for item in items if type(item) not in ATOMS)


def _job_of(item: Job | Chunk) -> Job:
    if isinstance(item, Job):
        return item
    assert isinstance(item.key.owner, PersistedOutputs)
    return item.key.owner.job


def wait(
    futures: Any, timeout: float | str | None = None, return_when: str = ALL_COMPLETED
) -> DoneAndNotDone:
    """Wait for futures, jobs or persisted collections, without fetching their values.

    A future's error is not raised, unless it was cancelled. That of a job or a collection is.
    ``return_when`` may also be ``"FIRST_COMPLETED"`` or ``"FIRST_EXCEPTION"``. Raises
    ``TimeoutError`` if the time runs out.
    """
    if return_when not in (ALL_COMPLETED, FIRST_COMPLETED, FIRST_EXCEPTION):
        raise ValueError(f"return_when cannot be {return_when!r}")
    deadline, found = Deadline(timeout), dict.fromkeys(_leaves(futures))
    waited = [item for item in found if isinstance(item, Future)]
    others = [item for item in found if not isinstance(item, Future)]
    for job in dict.fromkeys(map(_job_of, others)):
        if return_when != ALL_COMPLETED:
            raise ValueError(f"{return_when} is only for futures, which submit(function) returns")
        job.wait(deadline.left)
    done: set[Future] = set()

    def is_enough(call: Call) -> bool:
        is_first_error = (return_when, call.status) == (FIRST_EXCEPTION, "error")
        return is_first_error or return_when == FIRST_COMPLETED

    while len(done) < len(waited) and not any(is_enough(x.key.call) for x in done):
        for call in as_settled([x.key for x in waited if x not in done], deadline):
            if is_enough(call):
                break
        done = {x for x in waited if x.key.call.status != "pending"}  # unless it was retried
    seal([future.key for future in waited if future in done], deadline)
    if cancelled := [str(future.key) for future in done if future.cancelled()]:
        raise FutureCancelled(f"{len(cancelled)} futures were cancelled, such as {cancelled[0]}")
    return DoneAndNotDone({*done, *others}, set(waited) - done)


def progress(*futures: Any, **_: Any) -> None:
    """Like ``wait``, and show a bar meanwhile."""
    waited, deadline = futures_in(futures), Deadline(None)
    if waited and (bar := open_bar(True)) is not None:
        done, due = 0, Deadline(0)
        try:
            for done, _call in enumerate(as_settled([item.key for item in waited], deadline), 1):
                if not due.left:
                    bar.show(Progress(done, len(waited), "running"))
                    due = Deadline(0.1)
        finally:
            bar.close(Progress(done, len(waited), "running"))
    wait(futures)


def fire_and_forget(futures: Any) -> None:
    """Have these futures, jobs or persisted collections run to their end.

    Closing their client, or exiting, waits for them. A detached job needs no such thing.
    """
    for item in _leaves(futures):
        if isinstance(item, Future):
            item.key.owner.await_at_close(item.key)
        elif not (job := _job_of(item))._remote.detached:
            client: Any = job._client
            client._dispatcher.chores.await_at_close(job, item)


def gather(holder: Any, errors: str) -> Any:
    if errors not in ("raise", "skip"):
        raise ValueError(f"errors cannot be {errors!r}")
    by_key: dict[Key, Any] = {}
    make = _maker(holder, by_key) or (lambda: holder)
    if not (by_key or is_dask_collection(holder) or _is_tree(holder)):
        items = itertools.chain(*_contents(holder, False))  # which stay, but must have ended
        by_key = dict.fromkeys(x.key for x in items if isinstance(x, Future))
    keys = list(by_key)
    values = results(keys, Deadline(None), _SKIPPED if errors == "skip" else None)
    by_key.update(zip(keys, values, strict=True))
    return None if (gathered := make()) is _SKIPPED else gathered


def _maker(holder: Any, by_key: dict[Key, Any]) -> Callable[[], Any] | None:
    """A way to copy it with values in place of handles, or None if it can stay as it is.

    The futures' keys are added to ``by_key``, for the caller to fill in. No value is looked into.
    """
    if isinstance(holder, Future):
        by_key[key := holder.key] = None
        return lambda: by_key[key]
    if isinstance(holder, Job | Chunk | Computed | ComputedList):
        return holder.result
    if not isinstance(holder, _CONTAINERS):
        return None
    items = list(holder.values() if isinstance(holder, dict) else holder)
    makers = [_maker(item, by_key) for item in items]
    if not any(makers) and not isinstance(holder, Iterator | KeysView | ValuesView):
        return None
    return lambda: _like(holder, [m() if m else x for m, x in zip(makers, items, strict=True)])


def _like(holder: Any, items: list[Any]) -> Any:
    """A container of the same type with these items, less those that are skipped."""
    if isinstance(holder, dict):
        made = copy.copy(holder)
        for key, item in zip(holder, items, strict=True):
            if item is _SKIPPED:
                del made[key]
            else:
                made[key] = item
        return made
    items = [item for item in items if item is not _SKIPPED]
    if isinstance(holder, list):
        listed = copy.copy(holder)
        listed[:] = items
        return listed
    if isinstance(holder, deque):
        return deque(items, holder.maxlen)
    if isinstance(holder, tuple) and hasattr(holder, "_make"):
        return holder._make(items)
    if isinstance(holder, set | frozenset):
        with contextlib.suppress(TypeError):  # as for the arrays of the futures in ``wait().done``
            return type(holder)(items)
    return type(holder)(items) if isinstance(holder, tuple) else items


class as_completed:
    """Iterate over futures in the order in which they end. More may be added meanwhile.

    ``with_results`` gives ``(future, value)`` pairs. Then a failure is raised or, without
    ``raise_errors``, given as ``(type, error, traceback)``. A cancelled future gives its error.
    """

    def __init__(
        self,
        futures: Iterable[Future] = (),
        *,
        with_results: bool = False,
        raise_errors: bool = True,
        timeout: float | str | None = None,
    ) -> None:
        self._with_results = with_results
        self._raise_errors = raise_errors
        self._deadline = Deadline(timeout)
        self._lock = threading.Lock()
        self.clear()
        self.update(futures or ())

    def update(self, futures: Iterable[Future]) -> None:
        if isinstance(futures, Computed | ComputedList):
            raise TypeError(AMBIGUOUS)
        for future in futures:
            self.add(future)

    def add(self, future: Future) -> None:
        if not isinstance(future, Future):
            raise TypeError(f"as_completed takes futures, which submit(function) gives: {future!r}")
        with self._lock:
            self._count += 1
            self._owner = future.key.owner
            self._futures.setdefault(future.key.call, deque()).append(future)
            future.key.call.watch(self._unsealed.append)
            future.key.call.watch(self._arrivals.put)

    def clear(self) -> None:
        with self._lock:
            self._count = 0
            self._futures: dict[Call, deque[Future]] = {}
            self._arrivals: queue.SimpleQueue[Call] = queue.SimpleQueue()
            self._unsealed: deque[Call] = deque()  # arrivals since the last was given

    def count(self) -> int:
        """How many have yet to be given."""
        return self._count

    def is_empty(self) -> bool:
        return not self._count

    def has_ready(self) -> bool:
        return not self._arrivals.empty()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Any:
        while self._count:
            if (call := self._deadline.take(self._arrivals, self._owner)) is not None:
                return self._give(call)
        raise StopIteration

    def next_batch(self, block: bool = True) -> list[Any]:
        """All that are ready, and with ``block`` at least one."""
        batch = [next(self)] if block else []
        try:
            for _ in range(self._arrivals.qsize()):
                batch += [next(self)]
        except BaseException:
            self.update(x[0] if self._with_results else x for x in batch)
            raise
        return batch

    def batches(self) -> Iterator[list[Any]]:
        while self._count:
            yield self.next_batch()

    def _give(self, call: Call) -> Any:
        with self._lock:
            self._count -= 1
            future = self._futures[call].popleft()
            if not self._futures[call]:
                del self._futures[call]
            begin_to_seal([self._unsealed.popleft() for _ in range(len(self._unsealed))])
        try:
            return self._outcome(future)
        except BaseException as error:
            is_late = isinstance(error, TimeoutError) and not self._with_results
            if is_late or not isinstance(error, Exception):  # so it has yet to be given
                self.add(future)
            raise

    def _outcome(self, future: Future) -> Any:
        if not self._with_results:
            seal([future.key], self._deadline)
            self._owner.attend()
            return future
        try:
            return future, future.result()
        except FutureCancelled as error:
            return future, error
        except Exception as error:
            if self._raise_errors:
                raise
            return future, (type(error), error, error.__traceback__)
