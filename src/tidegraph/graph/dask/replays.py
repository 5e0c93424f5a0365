"""Make a persisted frame again in the client, Dask's own way, to see how it lies in memory.

Dask's digest of a column of text covers all of the Arrow buffer that the column is a slice of,
which no worker is sent. So this is the only way to learn it. It is taken if the frame's data was in
this process to begin with, and only if no code of the user's would run.
"""

# mypy: allow-untyped-calls

import functools
from collections.abc import Callable
from typing import Any, Final

import dask.local
from dask._expr import Expr
from dask._task_spec import Task, TaskRef
from dask.sizeof import sizeof

from tidegraph.graph import once
from tidegraph.graph.dask.shuffles import as_dask_would

_MOST_STEPS: Final = 500
_MOST_GIVEN: Final = 256 << 20  # bytes, which are kept for as long as the frame is
_MOST_MADE: Final = 2 << 30  # bytes, by all its tasks together
_LIBRARIES: Final = frozenset({"dask", "pandas", "numpy", "datetime", "operator", "_operator"})


class _TooLarge(Exception):
    pass


def of(expression: Any, sources: list[tuple[Any, Any]]) -> Any:
    """What to run, or None. ``sources`` are the persisted frames in it, each with its own."""
    from dask.dataframe.dask_expr.io.io import FromPandas  # pandas is optional

    if any(replay is None for _, replay in sources):
        return None
    for source, replay in sources:
        expression = expression.substitute(source, replay)
    steps = steps_of(expression)
    leaves = [step for step in steps if is_leaf(step)]
    if len(steps) > _MOST_STEPS or not all(isinstance(leaf, FromPandas) for leaf in leaves):
        return None
    if not _is_ours([step.operands for step in steps if not is_leaf(step)]):
        return None
    if not any(_has_arrow(step._meta) for step in steps):
        return None
    given = {id(data := leaf.operand("frame")._data): sizeof(data) for leaf in leaves}
    return expression if sum(given.values()) <= _MOST_GIVEN else None


def steps_of(expression: Any) -> list[Any]:
    """Those that are fused too."""
    found, pending = {}, [expression]
    while pending:
        if (step := pending.pop())._name not in found:
            found[step._name] = step
            pending += _parts(step)
    return list(found.values())


def is_leaf(step: Any) -> bool:
    return not _parts(step)


def _parts(step: Any) -> list[Any]:
    listed = [item for operand in step.operands if type(operand) is list for item in operand]
    return [item for item in (*step.operands, *listed) if isinstance(item, Expr)]


def _has_arrow(meta: Any) -> bool:
    columns = [column for _, column in meta.items()] if getattr(meta, "ndim", 0) == 2 else [meta]
    parts = *columns, getattr(meta, "index", None)
    return any(hasattr(getattr(part, "array", None), "_pa_array") for part in parts)


def _is_ours(item: Any) -> bool:
    """Whether it holds no function or object but those of Dask and the libraries under it."""
    if type(item) in (list, tuple, set, dict):
        return all(map(_is_ours, item.values() if type(item) is dict else item))
    if type(item) is functools.partial:
        return _is_ours([item.func, item.args, item.keywords])
    if isinstance(item, Task | TaskRef) or once.is_marked(item):
        return False
    module = getattr(item, "__module__", None) if callable(item) else None
    home = str(module or type(item).__module__).partition(".")[0]
    if home == "builtins":
        return not callable(item) or type(item) is type
    return home in _LIBRARIES


def run(expressions: list[Any], digest: Callable[[Any], str]) -> list[list[str]]:
    """The digests of each one's partitions, or none if they are too large to be made here."""
    made = 0

    def count(_key: Any, result: Any, *_: Any) -> None:
        nonlocal made
        if (made := made + sizeof(result)) > _MOST_MADE:
            raise _TooLarge

    graph: dict[Any, Any] = {}
    keys: list[Any] = []
    with as_dask_would():
        for step in {x._name: x for each in expressions for x in each.walk()}.values():
            graph |= step._layer()
    for number, expression in enumerate(expressions):
        keys.append([("tokenize", number, place) for place in range(expression.npartitions)])
        for key, partition in zip(keys[-1], expression.__dask_keys__(), strict=True):
            graph[key] = Task(key, digest, TaskRef(partition))
    try:
        found = dask.local.get_sync(graph, keys, callbacks=[(None, None, None, count, None)])
    except (_TooLarge, MemoryError):
        return [[] for _ in expressions]
    return list(map(list, found))
