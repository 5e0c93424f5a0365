"""Refer to an output of a persisted graph from a later one."""

from typing import Any, Self

from dask._task_spec import TaskRef


class PersistedKey(str):
    """A key that says where its value is.

    Dask's optimisers discard or rewrite handles, but carry a key that is not in the graph
    through unchanged, however deeply they fuse its readers.
    """

    graph: int
    task: int
    owner: object

    def __new__(cls, graph: int, task: int, owner: object = None) -> Self:
        # The owner tells apart equal graph ids from different clusters or epochs.
        self = super().__new__(cls, f"persisted-{id(owner):x}-{graph:x}-{task}")
        self.graph, self.task, self.owner = graph, task, owner
        return self

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        return str, (str.__str__(self),)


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
