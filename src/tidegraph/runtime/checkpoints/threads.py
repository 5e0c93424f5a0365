"""Threads for calls that may never return."""

import asyncio
import threading
from collections import OrderedDict
from collections.abc import Callable
from concurrent.futures import Executor, Future
from functools import partial
from typing import Any, Final, TypeVar

from tidegraph.runtime.checkpoints.packs import Progress

T = TypeVar("T")

BRIEFLY: Final = 0.5
"""A ``linger`` for pools that a drain gives thousands of short calls."""


class DaemonPool(Executor):
    """Like ``ThreadPoolExecutor``, whose threads would keep the process from exiting.

    Calls start in order. A thread ends when it finds nothing to do, so there is nothing to close.
    It first waits ``linger`` seconds for more, since starting another holds up the caller.
    """

    def __init__(self, threads: int, name: str, linger: float = 0.0) -> None:
        self._spare, self._idle, self._linger = threads, 0, linger
        self._name = name
        self._queue: OrderedDict[Future[Any], Callable[[], Any]] = OrderedDict()
        self._lock = threading.Condition(threading.Lock())

    def run(self, call: Callable[[], T]) -> asyncio.Future[T]:
        """Cancelling the result drops the call, unless it has started."""
        return asyncio.wrap_future(self.submit(call))

    def submit(self, call: Callable[..., T], /, *args: Any, **named: Any) -> Future[T]:
        future: Future[T] = Future()
        future.add_done_callback(self._drop)
        with self._lock:
            self._queue[future] = partial(call, *args, **named)
            self._lock.notify()
            if self._spare and len(self._queue) > self._idle:
                threading.Thread(target=self._work, name=self._name, daemon=True).start()
                self._spare -= 1
        return future

    def _drop(self, future: Future[Any]) -> None:
        if future.cancelled():
            with self._lock:
                self._queue.pop(future, None)

    def _work(self) -> None:
        while True:
            with self._lock:
                if self._linger:
                    self._idle += 1
                    self._lock.wait_for(lambda: self._queue, self._linger)
                    self._idle -= 1
                if not self._queue:
                    self._spare += 1
                    return
                future, call = self._queue.popitem(last=False)
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(call())
                except Exception as error:
                    future.set_exception(error.with_traceback(None))  # its frames hold values


class Lane:
    """Threads for one purpose. A call fails once none of them has got anywhere for a while."""

    def __init__(self, threads: int, name: str, patience: float) -> None:
        self._pool = DaemonPool(threads, name, linger=BRIEFLY)
        self._patience = patience
        self._steps = 0

    async def run(self, call: Callable[[Progress], T]) -> T:
        abandoned = False

        def progress() -> None:
            if abandoned:
                raise TimeoutError("nobody is waiting any more")
            self._steps += 1

        future, seen = self._pool.run(lambda: call(progress)), self._steps
        try:
            while not (await asyncio.wait([future], timeout=self._patience))[0]:
                if seen == self._steps:
                    raise TimeoutError(f"no progress for {self._patience:g} s")
                seen = self._steps
            return future.result()
        finally:
            abandoned = True
            future.cancel()
