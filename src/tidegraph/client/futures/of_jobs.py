"""Futures for the values of a job, which ``Client.compute`` gives if it is not to wait.

They end together, as their job does. The values then rest in this process, where none can be lost.
"""

import threading
from typing import Any, cast

from tidegraph.client import kept_classes
from tidegraph.client.call_state import Graph
from tidegraph.client.futures import freezing
from tidegraph.client.futures.future import Future, Key
from tidegraph.client.job import Job
from tidegraph.errors import FutureCancelled, JobCancelled
from tidegraph.values import classes


def futures_for(job: Job, keys: list[Key]) -> list[Future]:
    """The job's result must have an item for each key."""
    place = cast("Graph", _Place(job, len(keys)))
    for number, key in enumerate(keys):
        key.call.place = place, number
    threading.Thread(target=_follow, args=(job, keys), name="tidegraph-job", daemon=True).start()
    return list(map(Future, keys))


def _follow(job: Job, keys: list[Key]) -> None:
    job._done.wait()
    try:
        for key, value in zip(keys, job.result(), strict=True):
            _settle(key, value)
    except JobCancelled as error:
        _fail(keys, FutureCancelled(str(error)))
    except Exception as error:
        _fail(keys, error)


def _settle(key: Key, value: Any) -> None:
    sent: set[type] = set()
    try:
        with classes.noting(sent):
            encoded = freezing.supplied(value)
        if encoded is None:
            raise TypeError("a future is hidden in what was computed: gather it by itself")
    except Exception as error:
        _fail([key], error)
    else:
        key.classes, key.call.place = kept_classes.note_kept(sent), None
        key.call.finish(encoded)


def _fail(keys: list[Key], error: Exception) -> None:
    for key in keys:
        key.call.place = None
        key.call.fail(error)


class _Place:
    """What a call asks of its ``Graph`` to be shown or cancelled. The last one cancels the job."""

    def __init__(self, job: Job, calls: int) -> None:
        self.id, self._job, self._wanted = job.id, job, set(range(calls))

    def forget(self, task: int) -> None:
        self._wanted.discard(task)
        if not self._wanted:
            self._job._begin_to_cancel()

    def await_stop(self, tasks: set[int], force: bool) -> None:
        if not self._wanted:
            self._job.cancel(force)
