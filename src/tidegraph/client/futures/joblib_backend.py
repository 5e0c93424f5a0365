"""A backend for joblib, and so for scikit-learn. Only this module imports joblib."""

import concurrent.futures
import contextlib
import contextvars
import functools
import itertools
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import Any, Final, NamedTuple

from dask.sizeof import sizeof
from joblib.parallel import AutoBatchingMixin, ParallelBackendBase

from tidegraph.client import kept_classes, notices
from tidegraph.client.futures import cancelling, dispatcher, freezing
from tidegraph.client.futures.random_states import Relay
from tidegraph.client.own_modules import module_images
from tidegraph.graph.recipes import entangled
from tidegraph.usercode import settings
from tidegraph.values import encode

_WORTH_SCATTERING: Final = 1 << 20  # bytes
_MOST_WORK: Final = 10_000  # for NumPy, to tell whether two views overlap


class _Caller(NamedTuple):
    """One call of a ``Parallel``, and what was in force when it began."""

    call: object
    settings: bytes
    thread: threading.Thread
    thread_values: list[tuple[Any, dict[str, Any]]]


_caller: Final = contextvars.ContextVar[_Caller]("caller")


class TidegraphBackend(AutoBatchingMixin, ParallelBackendBase):  # type: ignore[misc]
    """A large argument that several calls have in common is sent only twice."""

    default_n_jobs = -1
    supports_retrieve_callback = True

    def __init__(self, client: Any, nesting_level: int | None = None) -> None:
        super().__init__(nesting_level=nesting_level)
        self._client = client
        self._executor = client.get_executor()
        self._executor.awaited = set()  # joblib may have abandoned its calls
        self._relay = Relay()
        self._running: set[concurrent.futures.Future[Any]] = set()
        self._met: dict[int, tuple[weakref.ref[Any], bytes, Any]] = {}  # by id: a digest, a future

    def effective_n_jobs(self, n_jobs: int | None) -> int:
        """At least two unless one is asked for, since with one joblib makes the calls itself."""
        if n_jobs == 0:
            raise ValueError("n_jobs cannot be 0")
        if n_jobs is not None and n_jobs > 0:
            return n_jobs
        return max(2, sum(self._client.nthreads().values()) + 1 + (n_jobs or -1))

    def submit(self, func: Any, callback: Callable[[Any], object]) -> Any:
        """Later batches come from the callbacks of earlier ones, which pass their context on."""
        context = contextvars.copy_context()
        call = getattr(callback, "parallel_call_id", None)
        is_later = (known := context.get(_caller)) is not None and known.call == call
        if not is_later:
            captured = settings.capture(notices.warn_ignored)
            thread = threading.current_thread(), module_images.thread_values()
            context.run(_caller.set, _Caller(call, captured, *thread))
        try:
            own = context.copy()
            own.run(dispatcher.is_under_way.set, is_later)
            with _as_in_thread_of(own[_caller]):
                own.run(self._prepare, func)
            future = self._relay.submit(func, lambda *lent: own.copy().run(self._start, *lent))
        except Exception as error:  # in a callback's thread, nobody would hear of it
            future = concurrent.futures.Future()
            future.set_exception(error)
        self._running.add(future)
        future.add_done_callback(self._running.discard)
        future.add_done_callback(lambda done: context.run(callback, done))
        return future

    def retrieve_result_callback(self, out: concurrent.futures.Future[Any]) -> Any:
        return out.result()

    def abort_everything(self, ensure_ready: bool = True) -> None:
        with cancelling.together():
            for future in list(self._running):
                future.cancel()
        self._executor.await_cancelled()

    def stop_call(self) -> None:
        self._met.clear()

    def terminate(self) -> None:
        self.reset_batch_stats()

    def _prepare(self, batch: Any) -> None:
        settings.pinned.set(_caller.get().settings)
        given = {id(v): v for _, args, named in batch.items for v in (*args, *named.values())}
        parts = given | {0: [called for called, _, _ in batch.items]}
        state_of = functools.cache(lambda name: entangled.state_of(parts[name]))

        def is_alone(name: int) -> bool:
            try:
                return all(_are_apart(state_of(name), state_of(x)) for x in parts if x != name)
            except Exception:  # its call will say what is wrong
                return False

        sent = {name: self._shared(value, is_alone) for name, value in given.items()}
        batch.items = [
            (called, tuple(sent[id(v)] for v in args), {k: sent[id(v)] for k, v in named.items()})
            for called, args, named in batch.items
        ]

    def _start(self, borrower: Any, lend: freezing.Lender) -> Any:
        freezing.lender.set(lend)
        with _as_in_thread_of(_caller.get()):
            return self._executor.submit(borrower)

    def _shared(self, value: Any, is_alone: Callable[[int], bool]) -> Any:
        """A future for it, if an earlier batch had the same object with the same contents.

        That is another copy, so the rest of the batch must have nothing in common with it.
        """
        if not hasattr(value, "shape") or sizeof(value) < _WORTH_SCATTERING:
            return value
        if (digest := _digest(value)) is None:
            return value
        met, name = self._met, id(value)
        if (known := met.get(name)) is None or known[1] != digest:
            with contextlib.suppress(TypeError):
                met[name] = weakref.ref(value, lambda _: met.pop(name, None)), digest, None
            return value
        if not is_alone(name):
            return value
        if known[2] is None:
            known = met[name] = known[0], digest, self._client.scatter([value])[0]
        return known[2]


@contextlib.contextmanager
def _as_in_thread_of(caller: _Caller) -> Iterator[None]:
    """So that the modules' image has that thread's values."""
    given = caller.thread_values if caller.thread is not threading.current_thread() else []
    own = [(local, vars(local).copy()) for local, _ in given]
    _assign(given)
    try:
        yield
    finally:
        _assign(own)


def _assign(thread_values: list[tuple[Any, dict[str, Any]]]) -> None:
    for local, values in thread_values:
        vars(local).clear()
        vars(local).update(values)


def _are_apart(first: entangled.State, second: entangled.State) -> bool:
    """In memory too. Raises if that is too hard to tell."""
    numpy: Any = sys.modules.get("numpy")
    kind = getattr(numpy, "ndarray", ())
    arrays = ([x for x in state.values() if isinstance(x, kind)] for state in (first, second))
    overlaps = (numpy.shares_memory(*x, max_work=_MOST_WORK) for x in itertools.product(*arrays))
    return entangled.are_apart(first, second) and not any(overlaps)


def _digest(value: Any) -> bytes | None:
    try:
        encoded = encode(value)
    except Exception:  # it may hold a future, and otherwise its call will say what is wrong
        return None
    return kept_classes.digest_of(encoded)
