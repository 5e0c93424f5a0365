"""Give a persisted dataframe the name that it would have serially, while divisions are chosen.

Dask seeds its sample of a column with the column's name. Serially, a persisted frame is named after
its partitions' contents, and here after their handles. So the contents are digested where they are.
"""

# mypy: allow-untyped-calls

import weakref
from collections.abc import Callable
from typing import Any, Final

from dask._task_spec import Task
from dask.tokenize import normalize_token

from tidegraph.errors import ClusterError, TaskError
from tidegraph.graph.dask.persisted import Persisted

_serial_keys: Final["weakref.WeakKeyDictionary[Any, dict[Any, Any]]"] = weakref.WeakKeyDictionary()
"""By the owner of a frame's handles: what each of its keys would be serially."""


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
            serial = _serial_keys.get(handles[0].key.owner, {})
            names = [serial.get(key, key) for key in layer]
            named = dict(zip(names, map(_Digested, handles, digests), strict=True))
            outputs = [serial.get(key, key) for key in source.operand("keys")]
            twin = source.substitute_parameters({"layer": named, "keys": outputs})
            expression = expression.substitute(source, twin)
    return expression


def note_serial_keys(given: Any, persisted: Any, get_of: Callable[[Any], Any]) -> None:
    """A frame's keys are part of its name, and are named after any persisted frame that it read.

    That one is digested now, since it may be gone by the time that divisions are chosen.
    """
    from dask.dataframe.dask_expr.io.io import FromGraph

    if not isinstance(source := persisted.expr, FromGraph):
        return
    handles = list(source.operand("layer").values())
    if not handles or any(type(handle) is not Persisted for handle in handles):
        return
    try:
        twin = as_named_serially(given.expr, get_of)
    except (ClusterError, TaskError):  # the new frame may need nothing of what cannot be read
        return
    if twin is not given.expr:
        keys, serial = source.operand("keys"), twin.optimize().__dask_keys__()
        if len(keys) == len(serial):
            _serial_keys.setdefault(handles[0].key.owner, {}).update(zip(keys, serial, strict=True))


def digest_of(partition: Any) -> str:
    return repr(normalize_token(partition))
