"""Refer from a graph to an output of a persisted one, or to the value of a future."""

from collections.abc import Hashable, Iterable, Mapping
from typing import Any, Final, Self

from dask._task_spec import Alias, DataNode, Task, TaskRef

from tidegraph.errors import GraphError

CHOSEN_KEYS: Final[set[str]] = set()
"""Those that users have given to futures. Any other future's key is unlike every task's."""


class OutsideKey(str):
    """A key that leads to its value.

    Dask's optimisers discard or rewrite handles, but carry a key that is not in the graph
    through unchanged, however deeply they fuse its readers.
    """

    __slots__ = ()

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        return str, (str.__str__(self),)


class FutureKey(OutsideKey):
    __slots__ = ()

    def source(self) -> object:
        """A ``PersistedKey``, a literal, the future's error, or None if it is pending."""
        raise NotImplementedError


class PersistedKey(OutsideKey):
    graph: int
    task: int
    owner: object

    def __new__(cls, graph: int, task: int, owner: object = None) -> Self:
        # The owner tells apart equal graph ids from different clusters or epochs.
        self = super().__new__(cls, f"persisted-{id(owner):x}-{graph:x}-{task}")
        self.graph, self.task, self.owner = graph, task, owner
        return self


class Persisted(TaskRef):
    """Put this in a graph, as ``{key: Persisted(graph, task, owner)}``, to read that output.

    ``owner`` stays alive as long as any graph refers to the output, so it can free the persisted
    graph when it is collected. It is listed in ``CompiledGraph.owners``.
    """

    __slots__ = ()

    def __init__(self, graph: int, task: int, owner: object = None) -> None:
        super().__init__(PersistedKey(graph, task, owner))

    def result(self) -> Any:
        """Fetch the value. Dask expects this of whatever stands for a persisted chunk."""
        key: Any = self.key
        return key.owner.fetch(self)


def refuse_namesakes(keys: Iterable[Hashable], graph: Mapping[Any, Any]) -> None:
    """Raise if a graph reads a future, and has one of these keys for a task of the same name."""
    names = CHOSEN_KEYS.intersection(keys) if CHOSEN_KEYS else ()
    taken = {name for name in names if not _is_future(graph[name], name)}
    pending = list(graph.values()) if taken else []
    while pending:
        if isinstance(item := referent(pending.pop()), FutureKey) and item in taken:
            reason = f"{str(item)!r} is the key of both a future and a task: rename one of them"
            raise GraphError(reason, str(item))
        if isinstance(item, Task):
            pending += (*item.args, *item.kwargs.values())
        elif type(item) in (tuple, list, set, dict):
            pending += item.values() if type(item) is dict else item


def _is_future(task: Any, name: Hashable) -> bool:
    return isinstance(key := referent(task), FutureKey) and key == name


def referent(item: Any) -> Any:
    """The key that this stands for, or else itself."""
    if isinstance(item, DataNode) and isinstance(item.value, TaskRef):
        item = item.value
    return (
        item.target if isinstance(item, Alias) else item.key if isinstance(item, TaskRef) else item
    )
