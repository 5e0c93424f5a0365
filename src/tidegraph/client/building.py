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


def _tabulated(name: str, /, *arguments: Any, **keywords: Any) -> Any:
    if not installed_is_known():
        return None
    from tidegraph.graph.dask.layers import tabulating  # which imports Dask's arrays

    return getattr(tabulating, name)(*arguments, **keywords)


def _take(original: Any, *arguments: Any) -> Any:
    return _tabulated("repeated_take", inspect.unwrap(original), *arguments) or original(*arguments)


def _slice(original: Any, *arguments: Any) -> Any:
    return _tabulated("sliced", *arguments) or original(*arguments)


@collector_paused(building=True)
def _rechunk(original: Any, array: Any, chunks: Any) -> Any:
    divided = _tabulated("divided", array, chunks)
    return original(array, chunks) if divided is None else divided


@collector_paused(building=True)
def _reduce(original: Any, *arguments: Any, **keywords: Any) -> Any:
    reduced = _tabulated("reduced", original, *arguments, **keywords)
    return original(*arguments, **keywords) if reduced is None else reduced


_hooks: Final = Hooks(
    {
        "dask.array._reductions_generic": {"partial_reduce": _reduce},
        "dask.array._shuffle": {"_shuffle": _take},
        "dask.array.rechunk": {"_compute_rechunk": _rechunk},
        "dask.array.slicing": {"slice_with_newaxes": _slice},
        "flox.cohorts": {"find_group_cohorts": _uncollected},
        "flox.dask": {"dask_groupby_agg": _uncollected},
    }
)
