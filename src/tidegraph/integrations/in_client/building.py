"""While a client is open, Dask builds large layers with less overhead, and the same outcome."""

import inspect
import sys
from contextvars import ContextVar
from functools import partial
from typing import Any, Final

import dask.config

from tidegraph.graph.collector import collector_paused
from tidegraph.integrations.dask.releases import KNOWN_FLOX, installed_is_known
from tidegraph.library_hooks import Hooks

_FEWEST_COHORTS: Final = 8

_cohorts: Final[ContextVar[Any]] = ContextVar("cohorts", default=None)
"""Within one of flox's reductions that is being made as tables."""


def build_quickly(wanted: bool) -> None:
    _hooks.activate(wanted)


def _uncollected(original: Any, *arguments: Any, **keywords: Any) -> Any:
    with collector_paused(building=True):
        return original(*arguments, **keywords)


def _tabulated(name: str, /, *arguments: Any, **keywords: Any) -> Any:
    if not installed_is_known():
        return None
    from tidegraph.integrations.dask.layers import tabulating  # which imports Dask's arrays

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


@collector_paused(building=True)
def _group(original: Any, *arguments: Any, **keywords: Any) -> Any:
    is_known = installed_is_known() and sys.modules["flox"].__version__.startswith(KNOWN_FLOX)
    is_long = len(keywords.get("chunks_cohorts") or ()) >= _FEWEST_COHORTS
    is_watched = dask.config.get("array_plugins", None)  # which would see the layer unfilled
    if is_watched or not (is_known and is_long and keywords.get("method") == "cohorts"):
        return original(*arguments, **keywords)
    from tidegraph.integrations.dask.layers.cohorts import Cohorts

    before = _cohorts.set(cohorts := Cohorts())
    try:
        result, groups = original(*arguments, **keywords)
    finally:
        _cohorts.reset(before)
    cohorts.fill(result.dask)
    return result, groups


def _noted(name: str, original: Any, /, *arguments: Any, **keywords: Any) -> Any:
    if (cohorts := _cohorts.get()) is None:
        return original(*arguments, **keywords)
    return getattr(cohorts, name)(original, *arguments, **keywords)


_hooks: Final = Hooks(
    {
        "dask.array._reductions_generic": {"partial_reduce": _reduce},
        "dask.array._shuffle": {"_shuffle": _take},
        "dask.array.rechunk": {"_compute_rechunk": _rechunk},
        "dask.array.slicing": {"slice_with_newaxes": _slice},
        "flox.cohorts": {"find_group_cohorts": _uncollected},
        "flox.dask": {"dask_groupby_agg": _group, "subset_to_blocks": partial(_noted, "subset")},
        "flox.dask_array_ops": {"_tree_reduce": partial(_noted, "tree")},
    }
)
