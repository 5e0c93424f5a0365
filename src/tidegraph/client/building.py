"""While a client is open, Dask builds large layers with less overhead, and the same outcome."""

import inspect
from typing import Any, Final

from tidegraph.graph.collector import collector_paused
from tidegraph.graph.dask.releases import installed_is_known
from tidegraph.graph.recipes.library_hooks import Hooks


def build_quickly(wanted: bool) -> None:
    _hooks.activate(wanted)


def _uncollected(original: Any, *arguments: Any, **keywords: Any) -> Any:
    with collector_paused(building=True):
        return original(*arguments, **keywords)


def _take(original: Any, *arguments: Any) -> Any:
    if not installed_is_known():
        return original(*arguments)
    from tidegraph.graph.dask.layers import spreading

    return spreading.repeated_take(inspect.unwrap(original), *arguments) or original(*arguments)


@collector_paused(building=True)
def _rechunk(original: Any, array: Any, chunks: Any) -> Any:
    if not installed_is_known():
        return original(array, chunks)
    from tidegraph.graph.dask.layers import spreading

    divided = spreading.divided(array, chunks)
    return original(array, chunks) if divided is None else divided


_hooks: Final = Hooks(
    {
        "dask.array._shuffle": {"_shuffle": _take},
        "dask.array.rechunk": {"_compute_rechunk": _rechunk},
        "dask.array.reductions": {"partial_reduce": _uncollected},
        "flox.dask": {"dask_groupby_agg": _uncollected},
    }
)
