"""The standard library's ``Executor``, on a cluster."""

import concurrent.futures
import contextlib
import threading
from collections.abc import Callable
from typing import Any, TypeVar

from tidegraph.client.call_state import Call
from tidegraph.client.futures.future import Future

_T = TypeVar("_T")

_FETCHERS = 4


class ClientExecutor(concurrent.futures.Executor):
    """Its futures count as pending until they are done, so even one that runs can be cancelled."""

    def __init__(self, start: Callable[[Any, tuple[Any, ...], dict[str, Any]], Future]) -> None:
        self._start = start
        self._lock = threading.Lock()
        self._unfinished: set[concurrent.futures.Future[Any]] = set()
        self._fetchers = concurrent.futures.ThreadPoolExecutor(_FETCHERS, "tidegraph-executor")
        self._shut = False

    def submit(
        self, fn: Callable[..., _T], /, *args: Any, **kwargs: Any
    ) -> concurrent.futures.Future[_T]:
        outer: concurrent.futures.Future[_T] = concurrent.futures.Future()
        with self._lock:
            if self._shut:
                raise RuntimeError("cannot schedule new futures after shutdown")
            inner = self._start(fn, args, kwargs)
            self._unfinished.add(outer)

        def on_settled(_: Call) -> None:
            with contextlib.suppress(RuntimeError):  # the interpreter is exiting
                self._fetchers.submit(self._pass_on, inner, outer)

        outer.add_done_callback(lambda _: inner.cancel())  # which also frees its value
        inner.key.call.watch(on_settled)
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
        if inner.cancelled():
            outer.cancel()
        if outer.set_running_or_notify_cancel():
            try:
                value = inner.result()
            except Exception as error:
                outer.set_exception(error)
            else:
                outer.set_result(value)
        with self._lock:
            self._unfinished.discard(outer)
