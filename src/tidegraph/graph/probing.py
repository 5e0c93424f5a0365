"""Look at what may be a task, or else any object of the analyst's."""

from typing import Any


def peek(item: Any, name: str, default: Any) -> Any:
    """Like ``getattr``, but it runs no ``__getattr__``, which might make that attribute."""
    try:
        return object.__getattribute__(item, name)
    except AttributeError:
        return default


def class_names(*things: Any) -> set[str]:
    return {kind.__name__ for thing in things for kind in type(thing).__mro__}
