"""Refuse to start an ``at_most_once`` task only so that Dask can plan a later step.

To choose divisions, sizes or categories, Dask computes a collection's steps, and gives back one
that is going to compute them again. The program has asked for them only once.
"""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar
from functools import partial
from typing import Any, Final

from tidegraph.errors import GraphError
from tidegraph.library_hooks import Hook, Hooks

_purpose: Final = ContextVar("purpose", default="")


@contextlib.contextmanager
def previewing(purpose: str) -> Iterator[None]:
    token = _purpose.set(_purpose.get() or purpose)
    try:
        yield
    finally:
        _purpose.reset(token)


def refuse_marked() -> None:
    """For a graph that has such a task."""
    if purpose := _purpose.get():
        raise GraphError(
            f"an at_most_once step would run twice, since it is first computed to {purpose}. "
            "Nothing was started: persist that step first"
        )


def _preview(purpose: str, original: Any, /, *args: Any, **named: Any) -> Any:
    with previewing(purpose):
        return original(*args, **named)


def _each(purpose: str, *names: str) -> dict[str, Hook]:
    return dict.fromkeys(names, partial(_preview, purpose))


_LENGTHS, _TYPES, _CATEGORIES = "count its rows", "learn its types", "find its categories"
hooks: Final = Hooks(
    {
        "dask.array.core": _each(_LENGTHS, "Array.compute_chunk_sizes"),
        "dask.dataframe.dask_expr._collection": {
            **_each(_LENGTHS, "FrameBase.to_dask_array", "FrameBase.to_records"),
            **_each(_CATEGORIES, "DataFrame.categorize"),
            **_each(_TYPES, "from_map"),
        },
        "dask.dataframe.dask_expr._categorical": _each(
            _CATEGORIES,
            "CategoricalAccessor.as_known",
            "CategoricalAccessor.remove_unused_categories",
        ),
        "dask.dataframe.dask_expr.io._delayed": _each(_TYPES, "from_delayed"),
    }
)
