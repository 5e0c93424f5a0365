"""The standard library's ``Executor``, on a cluster."""

import concurrent.futures
import functools
import threading
from collections.abc import Callable
from typing import Any, TypeVar

from tidegraph.client.futures.chores import Chores, Pool
from tidegraph.client.futures.future import Future

_T = TypeVar("_T")

_FETCHERS = 4


class ClientExecutor(concurrent.futures.Executor):
    """Its futures count as pending until they are done, so even one that runs can be cancelled."""

    def __init__(
        self, start: Callable[[Any, tuple[Any, ...], dict[str, Any]], Future], chores: Chores
    ) -> None:
        self._start = start
        self.awaited = chores.of_executors  # when the process exits
        self._lock = threading.Lock()
        self._unfinished: set[concurrent.futures.Future[Any]] = set()
        self._fetchers = Pool(_FETCHERS, "tidegraph-executor")
        self._shut = False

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
        outer.add_done_callback(lambda _: inner.cancel())  # which also frees its value
        inner.key.call.watch(lambda _: self._fetchers.put(pass_on))
        return outer

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._lock:
            self._shut = True
            unfinished = list(self._unfinished)
        for outer in unfinished if cancel_futures else ():
            outer.cancel()
        if wait:
            concurrent.futures.wait(unfinished)

    def _pass_on(self, inner: Future, outer: concurrent.futures.Future[Any]) -> None:
        try:
            _copy_outcome(inner, outer)
        finally:
            self.awaited.discard(outer)
            with self._lock:
                self._unfinished.discard(outer)


def _copy_outcome(inner: Future, outer: concurrent.futures.Future[Any]) -> None:
    if inner.cancelled():
        outer.cancel()
    if outer.set_running_or_notify_cancel():
        try:
            value = inner.result()
        except BaseException as error:
            outer.set_exception(error)
        else:
            outer.set_result(value)
