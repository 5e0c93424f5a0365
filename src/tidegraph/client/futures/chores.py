"""What is done in the background for finished futures, and what must end before a client closes.

The standard library's pools take no work once the main thread has ended, though others go on.
"""

import concurrent.futures
import logging
import os
import queue
import threading
import weakref
from collections.abc import Callable
from typing import Any, Final

from tidegraph.client import notices
from tidegraph.client.connection import TICK
from tidegraph.client.job import Job

logger = logging.getLogger(__name__)

_WHILE_CLOSING: Final = (
    "closing the client cancels {} of its executor's calls: call the executor's shutdown() first"
)

_Work = queue.SimpleQueue[Callable[[], object] | None]


class Pool:
    """Threads that last as long as this does."""

    def __init__(self, most: int, name: str, delays_exit: bool = False) -> None:
        self._most, self._name, self._delays_exit = most, name, delays_exit
        self._threads = 0
        self._lock = threading.Lock()
        self._work: _Work = queue.SimpleQueue()
        weakref.finalize(self, self._work.put, None).atexit = False

    def prepare(self) -> None:
        """Call this some time before each ``put``: Python starts no thread while it exits."""
        with self._lock:
            if self._threads < self._most:
                threading.Thread(None, _serve, self._name, (self._work,), daemon=True).start()
                self._threads += 1
                if self._delays_exit:  # the newest finalizer runs first, so before the client's
                    weakref.finalize(self, _catch_up_at_exit, weakref.ref(self), os.getpid())

    def put(self, work: Callable[[], object]) -> None:
        self._work.put(work)

    def catch_up(self) -> None:
        """Wait until all that was put has been started, and with one thread has ended."""
        if self._threads:
            self.put((reached := threading.Event()).set)
            reached.wait()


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

    def await_at_close(self, job: Job, owner: object) -> None:
        job._on_retry = lambda retried: self.await_at_close(retried, retried)
        if not job.done() and (self._jobs.get(job) is None or owner is not job):
            self._watcher.prepare()
            self._jobs[job] = owner
            self._watcher.put(self._watch)

    def finish(self) -> None:
        """Before the client closes. As with any executor, exiting waits for its calls."""
        for job in list(self._jobs):
            job._done.wait()
        main = threading.main_thread()
        if threading.current_thread() is main and not main.is_alive():
            while unfinished := list(self.of_executors):
                concurrent.futures.wait(unfinished, TICK)
            self.callbacks.catch_up()

    def warn_of_unfinished(self) -> None:
        if count := sum(not future.done() for future in list(self.of_executors)):
            notices.warn_ignored(_WHILE_CLOSING.format(count))

    def _watch(self) -> None:
        """Let go of each job once it has ended."""
        while jobs := list(self._jobs):
            jobs[0]._done.wait(TICK)
            for job in filter(Job.done, jobs):
                self._jobs.pop(job, None)
