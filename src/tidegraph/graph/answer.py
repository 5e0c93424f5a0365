"""From a graph's outputs back to what the caller asked for."""

from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence
from typing import Any

from tidegraph.errors import task_error


class Answer:
    """The shape of a request. Cloudpickle can carry it to whoever collects a detached graph."""

    def __init__(self, keys: Any, finalizers: dict[Hashable, tuple[Any, list[Hashable]]]) -> None:
        self._keys = keys
        self._finalizers = finalizers  # by key: a Dask task, and the keys that it reads
        self.places: list[int] = []  # of each wanted key's value, among the outputs
        # If the client must run the last tasks: from what they read to the wanted values.
        self.client_tasks: Callable[[list[Any]], list[Any]] | None = None

    def assemble(self, values: Sequence[Any]) -> Any:
        """Given one value for each output, in task order, return them shaped like ``keys``.

        To persist, compile without finalizers and pass a handle for each output.
        """
        wanted: Iterator[Any] = map(values.__getitem__, self.places)
        if self.client_tasks is not None:
            wanted = iter(self.client_tasks(list(wanted)))
        return self._fill(self._keys, wanted)

    def _fill(self, keys: Any, values: Iterator[Any]) -> Any:
        if isinstance(keys, list):
            # Tuples, as from Dask's own schedulers.
            return tuple([self._fill(key, values) for key in keys])
        if not self._finalizers or keys not in self._finalizers:
            return next(values)
        finalize, reads = self._finalizers[keys]
        arguments = {key: next(values) for key in reads}
        try:
            return finalize(arguments)
        except Exception as error:
            raise task_error(keys, f"raised {type(error).__name__}: {error}", error) from error


def flatten_keys(keys: Any) -> list[Any]:
    if not isinstance(keys, list):
        return [keys]
    if not any(issubclass(kind, list) for kind in set(map(type, keys))):
        return keys
    return [key for part in keys for key in flatten_keys(part)]


def plan_answer(
    keys: Any, finalizers: Mapping[Hashable, tuple[Any, list[Hashable]]]
) -> tuple[list[Hashable], Answer]:
    """The keys that the cluster must compute, and how to make the answer from their values."""
    wanted = flatten_keys(keys)
    if finalizers:
        wanted = [k for key in wanted for k in (finalizers[key][1] if key in finalizers else [key])]
    return wanted, Answer(_copy(keys), dict(finalizers))


def _copy(keys: Any) -> Any:
    """The caller may reuse its lists while the graph runs."""
    if not isinstance(keys, list):
        return keys
    return [_copy(key) if isinstance(key, list) else key for key in keys]
