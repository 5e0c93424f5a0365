"""flox makes three partials for each cohort, such as each day of a resampling. Send one of each.

They differ only in an index of the cohort's groups, which is then all that the others carry.
"""

import functools
import sys
from collections.abc import Hashable
from typing import Any, NamedTuple

from tidegraph.graph.recipes.interpreter import load_shared
from tidegraph.values.arrays import is_plain


class Variant(NamedTuple):
    """Is unpickled as a shared partial with these further keywords."""

    reference: int
    cohorts: dict[str, tuple[list[int], str]]

    def __reduce__(self) -> Any:
        return _load, tuple(self)


def _load(reference: int, cohorts: dict[str, tuple[list[int], str]]) -> Any:
    model = load_shared(reference)
    indexes = {name: sys.modules["pandas"].Index(*index) for name, index in cohorts.items()}
    return functools.partial(model, **indexes)


def is_aggregation(value: Any) -> bool:
    return type(value).__name__ == "Aggregation" and type(value).__module__ == "flox.aggregations"


def take_apart(function: Any) -> tuple[Hashable, dict[str, Any], dict[str, Any]]:
    """A name for the other keywords, good while they live; those keywords; and the cohorts."""
    names: list[Any] = [id(function.func)]
    common, cohorts, index = {}, {}, sys.modules["pandas"].Index
    for name, value in function.keywords.items():
        if type(value) is index and value.name is None and _are_numbers(groups := value.values):
            cohorts[name] = groups.tolist(), groups.dtype.str
            continue
        is_fresh = type(value).__name__ == "ReindexStrategy"  # an equal one for each cohort
        names += name, tuple(map(id, vars(value).values())) if is_fresh else id(value)
        common[name] = value
    return tuple(names), common, cohorts


def _are_numbers(groups: Any) -> bool:
    return is_plain(groups) and groups.dtype.kind == "i"
