"""Put the script's warning filters in force in an executor, in place of its own.

They do not judge what a serial run's tasks would not do: importing a module that the script has
imported already, and packing values.
"""

import contextlib
import functools
import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any, SupportsIndex


class _ByName(type):
    """Stands for a category, whose module an executor may not need, or even have."""

    def __subclasscheck__(cls, category: type) -> bool:
        return cls.__name__ in map(_name, category.__mro__)


class _Unasked(type):
    """Stands for every category, while the executor is at work of its own."""

    imported: frozenset[str]

    def __subclasscheck__(cls, _: type) -> bool:
        return _is_executors_own(cls.imported)


class _Filters(list[Any]):
    """The script has the filters that its libraries' imports added, in their right places."""

    imported = frozenset[str]()

    def insert(self, index: SupportsIndex, entry: Any) -> None:
        if not _is_executors_own(self.imported):
            super().insert(index, entry)


def _is_executors_own(imported: frozenset[str]) -> bool:
    frame: FrameType | None = sys._getframe(1)
    while frame is not None:
        module, function = frame.f_globals.get("__name__"), frame.f_code.co_name
        if (
            function == "<module>"
            and frame.f_back
            and "importlib" in frame.f_back.f_code.co_filename
        ):
            return str(module).partition(".")[0] in imported
        if module == "tidegraph.values.codec":
            return True
        frame = frame.f_back
    return False


def _name(category: type) -> str:
    return f"{category.__module__}.{category.__name__}"


@functools.lru_cache(maxsize=1)
def _imported(_count: int) -> str:
    return " ".join(x for x in list(sys.modules) if type(x) is str and "." not in x)


def read(warnings: Any) -> dict[str, Any]:
    named = [
        (action, text, _name(category), module, line)
        for action, text, categories, module, line in list(warnings.filters)
        for category in (categories if isinstance(categories, tuple) else [categories])
    ]
    can_raise = any(action == "error" for action, *_ in named)
    return {"filters": named, "imported": _imported(len(sys.modules)) if can_raise else ""}


@contextlib.contextmanager
def applied(warnings: Any, values: dict[str, Any]) -> Iterator[None]:
    """A job that 0.3.0 stored has no ``imported``, and its filters follow the executor's."""
    before = warnings.filters
    filters = _Filters(() if "imported" in values else before)
    if imported := frozenset(values.get("imported", "").split()):
        filters.imported = imported
        filters.append(
            ("ignore", None, _Unasked("Any", (Warning,), {"imported": imported}), None, 0)
        )
    filters += [(*x[:2], _ByName(x[2], (Warning,), {}), *x[3:]) for x in values["filters"]]
    warnings.filters = filters
    warnings._filters_mutated()
    try:
        yield
    finally:
        warnings.filters = before
        warnings._filters_mutated()
