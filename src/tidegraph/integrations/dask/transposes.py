"""Let a task that reads both an array and its transpose make the transpose itself.

Serially the two are one memory, and numpy then multiplies them by another routine than it does two
copies, with other last bits. Transposing costs nothing, and can be repeated.
"""

from collections import defaultdict
from collections.abc import Hashable, Mapping
from typing import Any, Final

import numpy as np
from dask._task_spec import Task, _execute_subgraph, convert_legacy_task
from dask.utils import methodcaller

from tidegraph.graph.probing import peek
from tidegraph.integrations.dask.calls import name_of
from tidegraph.integrations.dask.scan import Scan

_FUNCTIONS: Final = frozenset({"transpose", "swapaxes", "moveaxis", "matrix_transpose"})


def inline_transposes(graph: Mapping[Any, Any], scan: Scan) -> dict[Hashable, dict[Hashable, Any]]:
    """Replacements for such tasks."""
    edges = scan.edges

    def task_at(node: int) -> Any:
        task = scan.tasks[node]
        if type(task) is not tuple or node in scan.literals:
            return task
        return convert_legacy_task(scan.keys[node], task, graph)

    # Tasks of one kind are alike, except in which attribute they get.
    examples = np.zeros(scan.kind_count, int)
    examples[scan.kinds] = np.arange(len(scan.kinds))
    likely = [_may_transpose(scan.tasks[node]) for node in examples.tolist()]
    if not any(likely):
        return {}
    is_likely = np.array(likely)[scan.kinds]
    inlined: dict[int, dict[Any, Any]] = defaultdict(dict)
    # Only a reader of one of the view's own inputs matters, or of a literal that was inlined.
    views, readers = (x[is_likely[edges.inputs]] for x in (edges.inputs, edges.readers()))
    viewed = edges.of_each(views)
    pairs = readers[viewed.readers()] << 32 | viewed.inputs
    is_shared = np.isin(pairs, edges.readers() << 32 | edges.inputs)
    suspect = viewed.counts == 0
    suspect[viewed.readers()[is_shared | (scan.kinds[viewed.inputs] == 0)]] = True
    for source, reader in zip(views[suspect].tolist(), readers[suspect].tolist(), strict=True):
        view, task = task_at(source), task_at(reader)
        if isinstance(task, Task) and _transposes(view) and view.dependencies & task.dependencies:
            names = [key for key in task.dependencies if scan.position(key) == source]
            inlined[reader].update(dict.fromkeys(names, view))
    return {
        scan.keys[reader]: {scan.keys[reader]: task_at(reader).substitute(views)}
        for reader, views in inlined.items()
    }


def _may_transpose(task: Any) -> bool:
    if type(task) is tuple and task and callable(task[0]):  # a flat call
        task = Task(None, task[0])
    return peek(task, "func", None) is getattr or _transposes(task)


def _transposes(task: Any) -> bool:
    """Whether that is all that it does."""
    if type(task) is not Task or any(isinstance(part, Task) for part in task.args[:1]):
        return False
    function: Any = task.func
    if function is _execute_subgraph:
        return all(_transposes(step) for step in task.args[0].values() if isinstance(step, Task))
    if function is getattr:
        name = getattr(task.args[1], "value", task.args[1])
        return isinstance(name, str) and name in ("T", "mT")
    if isinstance(function, methodcaller):
        return function.method in _FUNCTIONS
    module, name = name_of(function)
    return module == "numpy" and name in _FUNCTIONS
