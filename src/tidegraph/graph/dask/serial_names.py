"""Give a persisted dataframe the name that it would have serially, while divisions are chosen.

Dask seeds its sample of a column with the column's name. Serially, a persisted frame is named after
its partitions' contents, and here after their handles. So the contents are digested where they are.
"""

# mypy: allow-untyped-calls

from collections.abc import Callable
from typing import Any

from dask._task_spec import Task
from dask.tokenize import normalize_token

from tidegraph.graph.dask.persisted import Persisted


class _Digested(Persisted):
    """A handle that Dask tokenizes as it would the partition."""

    __slots__ = ("_digest",)

    def __init__(self, handle: Persisted, digest: str) -> None:
        self.key, self._digest = handle.key, digest

    def __dask_tokenize__(self) -> Any:
        return _Text(self._digest)


class _Text(str):
    __slots__ = ()

    def __repr__(self) -> str:
        return str.__str__(self)


def as_named_serially(expression: Any, get_of: Callable[[Any], Callable[..., Any]]) -> Any:
    """Keep it briefly: Dask would take it for any other expression of that name.

    ``get_of`` gives the scheduler that can read the handles of an owner.
    """
    from dask.dataframe.dask_expr.io.io import FromGraph  # which needs pandas

    for source in list(expression.find_operations(FromGraph)):
        layer = source.operand("layer")
        handles = list(layer.values())
        if handles and all(type(handle) is Persisted for handle in handles):
            keys = [("tokenize", place) for place in range(len(handles))]
            graph = {k: Task(k, digest_of, handle) for k, handle in zip(keys, handles, strict=True)}
            digests = get_of(handles[0].key.owner)(graph, keys)
            named = dict(zip(layer, map(_Digested, handles, digests), strict=True))
            twin = source.substitute_parameters({"layer": named})
            expression = expression.substitute(source, twin)
    return expression


def digest_of(partition: Any) -> str:
    return repr(normalize_token(partition))
