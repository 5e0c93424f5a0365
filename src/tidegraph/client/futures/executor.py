"""The standard library's ``Executor``, on a cluster."""

import concurrent.futures
import functools
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from tidegraph.client.futures import cancelling
from tidegraph.client.futures.chores import Chores, Pool
from tidegraph.client.futures.future import Future
from tidegraph.errors import TaskError

_T = TypeVar("_T")

_FETCHERS = 4


class ClientExecutor(concurrent.futures.Executor):
    """Its futures count as pending until they are done, so even one that runs can be cancelled.

    But one that is cancelled while a task's error is being handled, as by ``map`` or joblib, is
    left to finish if it has started. So is one that ``shutdown`` cancels after a failure.
    """

    def __init__(
        self, start: Callable[[Any, tuple[Any, ...], dict[str, Any]], Future], chores: Chores
    ) -> None:
        self._start = start
        self.awaited = chores.of_executors  # when the process exits
        self._lock = threading.Condition(threading.Lock())
        self._unfinished: set[concurrent.futures.Future[Any]] = set()
        self._fetchers = Pool(_FETCHERS, "tidegraph-executor")
        self._shut = self._has_failed = self._is_sparing = False

    def submit(
        self, fn: Callable[..., _T], /, *args: Any, **kwargs: Any
    ) -> concurrent.futures.Future[_T]:
        outer: concurrent.futures.Future[_T] = concurrent.futures.Future()
        with self._lock:
            if self._shut:
                raise RuntimeError("cannot schedule new futures after shutdown")
            self._fetchers.prepare()
            inner = self._start(fn, args, kwargs)
            self._unfinished.add(outer)
            self.awaited.add(outer)
        pass_on = functools.partial(self._pass_on, inner, outer)
        outer.add_done_callback(lambda _: self._end(inner))
        inner.key.call.watch(lambda _: self._fetchers.put(pass_on))
        return outer

    def map(self, fn: Callable[..., _T], *iterables: Any, **options: Any) -> Iterator[_T]:
        return self._patiently(super().map(fn, *iterables, **options))

    def _patiently(self, results: Any) -> Iterator[Any]:
        """That generator cancels what is left, however it ends."""
        try:
            while True:
                yield cancelling.together()(next)(results)
        except StopIteration:
            return
        except Exception:
            self.await_cancelled()
            raise
        finally:
            with cancelling.together():
                results.close()

    def await_cancelled(self) -> None:
        """Wait for those calls that were left to finish."""
        with self._lock:
            cancelled = [outer for outer in self._unfinished if outer.cancelled()]
        concurrent.futures.wait(cancelled)

    def _end(self, inner: Future) -> None:
        is_for_failure = self._is_sparing or isinstance(sys.exception(), TaskError)
        if is_for_failure and not inner.done():
            inner.key.call.withdraw()
        else:
            inner.cancel()  # which also frees its value

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._lock:
            self._shut = True
            unfinished = list(self._unfinished)
        with cancelling.together():
            self._is_sparing = self._has_failed
            for outer in unfinished if cancel_futures else ():
                outer.cancel()
            self._is_sparing = False
        if wait:
            concurrent.futures.wait(unfinished)
            with self._lock:  # and for their callbacks, unless this is one
                self._lock.wait_for(lambda: self._fetchers.is_current() or not self._unfinished)

    def _pass_on(self, inner: Future, outer: concurrent.futures.Future[Any]) -> None:
        self._has_failed |= inner.status == "error"
        try:
            copy_outcome(inner, outer)
        finally:
            self.awaited.discard(outer)
            with self._lock:
                self._unfinished.discard(outer)
                self._lock.notify_all()


def copy_outcome(inner: Future, outer: concurrent.futures.Future[Any]) -> None:
    if inner.cancelled():
        outer.cancel()
    if outer.set_running_or_notify_cancel():
        try:
            value = inner.result()
        except BaseException as error:
            outer.set_exception(error)
        else:
            outer.set_result(value)
