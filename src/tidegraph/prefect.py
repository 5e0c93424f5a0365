"""Run the tasks of a Prefect 3 flow on a cluster.

Prefect's own engine runs each task, in an executor, and so does its retries, caching and logging.
A task's value there is its final ``State``, which is what Prefect expects of an upstream future.
"""

import asyncio
import concurrent.futures
import copyreg
import functools
import uuid
from collections.abc import Iterable
from typing import Any, Self

from prefect.context import serialize_context
from prefect.events.worker import EventsWorker
from prefect.futures import PrefectConcurrentFuture, PrefectFuture
from prefect.logging.handlers import APILogWorker
from prefect.task_engine import run_task_async, run_task_sync
from prefect.task_runners import TaskRunner
from prefect.utilities.annotations import BaseAnnotation
from prefect.utilities.collections import visit_collection

from tidegraph.client.current import get_client
from tidegraph.client.futures.executor import copy_outcome
from tidegraph.client.futures.future import Future

# Their default pickles wrap the value in one more tuple, which would change a task's argument.
for _kind in BaseAnnotation.__subclasses__():
    copyreg.pickle(_kind, lambda wrapper: (type(wrapper), (wrapper.unwrap(),)))


class TidegraphTaskRunner(TaskRunner):  # type: ignore[misc]
    """Sends what a flow submits or maps to the newest ``Client`` that is open then.

    A task that waits for another takes no slot. Workers need Prefect, and must reach its server.

    Args:
        options: those of ``Client.submit``, such as ``resources`` or ``priority``.
    """

    def __init__(self, **options: Any) -> None:
        super().__init__()
        self._options = options
        self._unfinished: set[concurrent.futures.Future[Any]] = set()

    def __reduce__(self) -> tuple[Any, ...]:
        """It travels with its flow."""
        return functools.partial(type(self), **self._options), ()

    def duplicate(self) -> Self:
        return type(self)(**self._options)

    def submit(
        self,
        task: Any,
        parameters: dict[str, Any],
        wait_for: Iterable[Any] | None = None,
        dependencies: dict[str, Any] | None = None,
    ) -> Any:
        run = uuid.uuid4()
        assets = {"task": task, "task_run_id": run, "task_inputs": dependencies}
        given = {
            "task_run_id": run,
            "parameters": visit_collection(parameters, _sendable, return_data=True),
            "wait_for": visit_collection(wait_for, _sendable, return_data=True),
            "dependencies": dependencies,
            "context": serialize_context(assets | {"copy_to_child_ctx": True}),
        }
        own = get_client().submit(_run, task, given, key=f"{task.name}-{run}", **self._options)
        outer: concurrent.futures.Future[Any] = concurrent.futures.Future()
        self._unfinished.add(outer)
        outer.add_done_callback(self._unfinished.discard)
        own.add_done_callback(functools.partial(copy_outcome, outer=outer))
        future = PrefectConcurrentFuture(run, outer)
        future.on_cluster = own
        return future

    def __exit__(self, *raised: Any) -> None:
        """Like Prefect's own runners, it lets tasks finish that the flow did not wait for."""
        concurrent.futures.wait(self._unfinished.copy())
        super().__exit__(*raised)


def _sendable(item: Any) -> Any:
    if not isinstance(item, PrefectFuture):
        return item
    if isinstance(own := getattr(item, "on_cluster", None), Future):
        return own
    item.wait()  # another runner's
    return item.state


def _run(task: Any, given: dict[str, Any]) -> Any:
    try:
        if task.isasync:
            return asyncio.run(run_task_async(task, return_type="state", **given))
        return run_task_sync(task, return_type="state", **given)
    finally:  # an idle executor may be ended, so the server must have heard by now
        EventsWorker.drain_all()
        APILogWorker.drain_all()
