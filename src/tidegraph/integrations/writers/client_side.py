"""Run in the client the tasks that need its own objects, and all the tasks that follow them.

An open handle, an array in memory or a target under a lock cannot be written from anywhere else.
The cluster computes everything that those tasks read, and they run once all of it exists. So a
graph that fails has not touched them.
"""

import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Mapping
from typing import Any

from tidegraph.errors import GraphError, JobCancelled, task_error
from tidegraph.integrations.dask.numbering import order_tasks
from tidegraph.integrations.dask.scan import Scan
from tidegraph.integrations.dask.task_spec import Alias, DataNode, convert_legacy_graph
from tidegraph.integrations.dask.unfusing import inputs_first


class ClientTasks:
    """``inputs`` are what the cluster is asked for instead of ``wanted``, as tasks to be added."""

    def __init__(
        self,
        graph: Mapping[Any, Any],
        seeds: Iterable[Hashable],
        wanted: list[Hashable],
        stopping: threading.Event,
        conclude: Callable[[float], None],
    ) -> None:
        """``conclude`` is called after the last of the ``seeds``, with the time of the start."""
        scan = Scan(graph)
        order_tasks(scan, scan.find(wanted))  # to refuse cycles and missing keys
        nodes = convert_legacy_graph(graph)
        order = inputs_first(nodes, wanted)
        readers = defaultdict(list)
        for key in order:
            for read in nodes[key].dependencies:
                readers[read].append(key)
        here, pending = set(), [key for key in seeds if key in order]
        self._seeds, self._conclude = set(pending), conclude
        while pending:
            if (key := pending.pop()) not in here:
                here.add(key)
                pending += readers[key]

        self._wanted = wanted
        self._tasks = {key: nodes[key] for key in order if key in here}
        reads = {read: None for task in self._tasks.values() for read in task.dependencies}
        outside = [key for key in reads | dict.fromkeys(wanted) if key not in here]
        # A literal may be a target, which must not be swapped for a copy.
        self._literals = {k: nodes[k].value for k in outside if isinstance(nodes.get(k), DataNode)}
        self._fetched: list[Any] = [key for key in outside if key not in self._literals]
        names = [("for-the-client", number) for number in range(len(self._fetched))]
        self.inputs = {n: Alias(n, key) for n, key in zip(names, self._fetched, strict=True)}
        self._stopping = stopping

    def __reduce__(self) -> Any:
        raise GraphError("its target can be written only by this process, which must stay")

    def __call__(self, inputs: list[Any]) -> list[Any]:
        """From the values of ``inputs`` to those of ``wanted``."""
        values = self._literals | dict(zip(self._fetched, inputs, strict=True))
        uses = Counter(self._wanted)
        uses.update(read for task in self._tasks.values() for read in task.dependencies)
        seeds, began = set(self._seeds), time.time()
        for key, task in self._tasks.items():
            if self._stopping.is_set():
                raise JobCancelled("the job was cancelled while its target was being written")
            try:
                values[key] = task({read: values[read] for read in task.dependencies})
            except Exception as error:
                raise task_error(key, f"raised {type(error).__name__}: {error}", error) from error
            if key in seeds:
                seeds.remove(key)
                if not seeds:
                    self._conclude(began)
            for read in task.dependencies:
                uses[read] -= 1
                if not uses[read]:
                    del values[read]
        return [values[key] for key in self._wanted]
