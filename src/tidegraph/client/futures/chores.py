"""What is done in the background for finished futures, and what must end before a client closes.

The standard library's pools take no work once the main thread has ended, though others go on.
"""

import concurrent.futures
import logging
import math
import multiprocessing
import os
import queue
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any, Final

from tidegraph.client import finishing, notices
from tidegraph.client.call_state import Call
from tidegraph.client.connection import TICK
from tidegraph.client.job import Job

logger = logging.getLogger(__name__)

_WHILE_CLOSING: Final = (
    "closing the client cancels {} of its executor's calls: call the executor's shutdown() first"
)
_CALLBACK_SECONDS: Final = 60.0  # that closing waits for one, which may be waiting for the closer

_Work = queue.SimpleQueue[Callable[[], object] | None]


class Pool:
    """Threads that last as long as this does."""

    def __init__(self, most: int, name: str, delays_exit: bool = False) -> None:
        self._most, self._name, self._delays_exit = most, name, delays_exit
        self._threads: list[threading.Thread] = []
        self._given = 0
        self._lock = threading.Lock()
        self._work: _Work = queue.SimpleQueue()
        weakref.finalize(self, self._work.put, None).atexit = False

    def prepare(self) -> None:
        """Call this some time before each ``put``: Python starts no thread while it exits."""
        with self._lock:
            if len(self._threads) < self._most:
                thread = threading.Thread(None, _serve, self._name, (self._work,), daemon=True)
                thread.start()
                self._threads.append(thread)
                if self._delays_exit:  # the newest finalizer runs first, so before the client's
                    weakref.finalize(self, _catch_up_at_exit, weakref.ref(self), os.getpid())

    def put(self, work: Callable[[], object]) -> None:
        self._given += 1
        self._work.put(work)

    def is_current(self) -> bool:
        return threading.current_thread() in self._threads

    def catch_up(self, patience: float = math.inf) -> None:
        """Wait until all that was put has been started, and with one thread has ended.

        It gives up if nothing is started for so many seconds.
        """
        if self._threads and not self.is_current():
            self.put((reached := threading.Event()).set)
            started, since = 0, time.monotonic()
            while not reached.wait(TICK) and time.monotonic() < since + patience:
                if started != (started := self._given - self._work.qsize()):
                    since = time.monotonic()


def call_as_a_child_exits(close: Callable[[], object]) -> None:
    """One that ``multiprocessing`` has forked runs no ``atexit`` hook, but joins its threads."""

    def last() -> None:
        while others := [x for x in threading.enumerate() if _delays_exit(x)]:
            others[0].join()
        close()

    def begin(process: int) -> None:
        if process == os.getpid():
            threading.Thread(target=last, name=finishing.EXIT_THREAD, daemon=False).start()

    if multiprocessing.parent_process() is not None:
        try:
            vars(threading)["_register_atexit"](begin, os.getpid())
        except RuntimeError:  # it is joining them already
            begin(os.getpid())


def _delays_exit(thread: threading.Thread) -> bool:
    return not thread.daemon and thread.name != finishing.EXIT_THREAD and thread.is_alive()


def _catch_up_at_exit(reference: "weakref.ref[Pool]", process: int) -> None:
    if (pool := reference()) is not None and process == os.getpid():
        pool.catch_up()


def _serve(waiting: _Work) -> None:
    while (work := waiting.get()) is not None:
        try:
            work()
        except BaseException:
            logger.exception("a callback raised")
        del work
    waiting.put(None)


class Chores:
    def __init__(self) -> None:
        self.callbacks = Pool(1, "tidegraph-callbacks", delays_exit=True)
        self.of_executors: set[concurrent.futures.Future[Any]] = set()  # unfinished
        self._jobs: dict[Job, object] = {}  # each with whatever keeps its outputs wanted
        self._watcher = Pool(1, "tidegraph-awaited")
        self._promised: dict[Callable[[], object], Call] = {}  # callbacks that are yet to be put

    def call_back(self, call: Call, callback: Callable[[], object]) -> None:
        def put(_: Call) -> None:
            self.callbacks.put(callback)
            del self._promised[callback]

        self.callbacks.prepare()
        self._promised[callback] = call
        call.watch(put)

    def await_at_close(self, job: Job, owner: object) -> None:
        job._on_retry = lambda retried: self.await_at_close(retried, retried)
        if not job.done() and (self._jobs.get(job) is None or owner is not job):
            self._watcher.prepare()
            self._jobs[job] = owner
            self._watcher.put(self._watch)

    def finish(self) -> bool:
        """Before the client closes. As with any executor, exiting waits for its calls.

        Gives whether a callback has left more to wait for.
        """
        for job in list(self._jobs):
            job._done.wait()
        is_exiting = finishing.is_exiting()
        while is_exiting and (unfinished := list(self.of_executors)):
            concurrent.futures.wait(unfinished, TICK)
        if any(call.status != "pending" for call in list(self._promised.values())):
            time.sleep(TICK)  # another thread is just telling its watchers
        self.callbacks.catch_up(math.inf if is_exiting else _CALLBACK_SECONDS)
        has_jobs = not all(job._done.is_set() for job in list(self._jobs))
        return has_jobs or (is_exiting and bool(self.of_executors))

    def warn_of_unfinished(self) -> None:
        if count := sum(not future.done() for future in list(self.of_executors)):
            notices.warn_ignored(_WHILE_CLOSING.format(count))

    def _watch(self) -> None:
        """Let go of each job once it has ended."""
        while jobs := list(self._jobs):
            jobs[0]._done.wait(TICK)
            for job in filter(Job.done, jobs):
                self._jobs.pop(job, None)
