"""Have a warning raise in its task if the script's filters make it an error, so it can be caught.

These filters come after an executor's own. So they change only warnings that it would otherwise
send to the client, to be raised there.
"""

import contextlib
from collections.abc import Iterator
from typing import Any


class _ByName(type):
    """Stands for a category, whose module an executor may not need, or even have."""

    def __subclasscheck__(cls, category: type) -> bool:
        return cls.__name__ in map(_name, category.__mro__)


def _name(category: type) -> str:
    return f"{category.__module__}.{category.__name__}"


def read(warnings: Any) -> dict[str, Any]:
    filters = list(warnings.filters)
    while filters and filters[-1][0] != "error":
        filters.pop()
    named = [
        ("error" if action == "error" else "default", text, _name(category), module, line)
        for action, text, categories, module, line in filters
        for category in (categories if isinstance(categories, tuple) else [categories])
    ]
    return {"filters": named} if named else {}


@contextlib.contextmanager
def applied(warnings: Any, values: dict[str, Any]) -> Iterator[None]:
    added = [(*x[:2], _ByName(x[2], (Warning,), {}), *x[3:]) for x in values["filters"]]
    filters = warnings.filters
    filters += added
    warnings._filters_mutated()
    try:
        yield
    finally:
        filters[:] = [x for x in filters if x not in added]
        warnings._filters_mutated()
