"""Keep what Dask would lose before any scheduler saw the graph.

Dataframes record no annotations. So there ``at_most_once`` is turned into a marked function, which
goes wherever its task does. ``mark_hooks`` says where.
"""

import inspect
from collections.abc import Mapping
from typing import Any, Final

from dask.base import get_annotations, is_dask_collection

from tidegraph.graph import once
from tidegraph.integrations.dask.persisted import CHOSEN_KEYS, FutureKey
from tidegraph.library_hooks import Hooks


def keep_marks(wanted: bool) -> None:
    _hooks.activate(wanted)


def applying(original: Any, /, *arguments: Any, **keywords: Any) -> Any:
    if not get_annotations().get("at_most_once"):
        return original(*arguments, **keywords)
    given = list(arguments)
    for place, name in enumerate(inspect.signature(original).parameters):
        if name not in _CALLED:  # the rest are the function's own, and must reach it as they are
            continue
        if place < len(given):
            given[place] = _marked(given[place])
        elif name in keywords:
            keywords[name] = _marked(keywords[name])
    return original(*given, **keywords)


def _marked(item: Any) -> Any:
    is_function = callable(item) and not (isinstance(item, Mapping) or is_dask_collection(item))
    return once.at_most_once(item) if is_function and not once.is_marked(item) else item


def _delayed_leaf(original: Any, leaf: Any, item: Any, key: Any, *rest: Any, **named: Any) -> None:
    """Dask would make one of ``delayed(future)`` and a task with the future's name."""
    if isinstance(key, FutureKey) and key in CHOSEN_KEYS:
        key = f"future-{key}-{id(key):x}"
    original(leaf, item, key, *rest, **named)


_CALLED: Final = (
    *("func", "function", "arg", "sort_function", "index"),
    *("chunk", "aggregate", "agg", "combine", "finalize"),
)
_hooks: Final = Hooks({"dask.delayed": {"DelayedLeaf.__init__": _delayed_leaf}})
