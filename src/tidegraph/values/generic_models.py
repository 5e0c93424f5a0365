"""Pydantic makes a class for each ``Box[int]``, and knows it again only by a cache of its own."""

import operator
import sys
from typing import Any


def subscript_of(kind: type) -> tuple[Any, tuple[Any, ...]] | None:
    """What such a class was made from."""
    described = vars(kind).get("__pydantic_generic_metadata__")
    is_made = type(described) is dict and described.get("origin") is not None
    return (described["origin"], described["args"]) if is_made else None  # type: ignore[index]


def reduce(origin: Any, arguments: tuple[Any, ...]) -> Any:
    return operator.getitem, (origin, arguments if arguments[1:] else arguments[0])


def note(kind: Any) -> None:
    """Of a copy in an image."""
    if issubclass(type(kind), type) and (made := subscript_of(kind)):
        generics = sys.modules["pydantic._internal._generics"]
        generics.set_cached_generic_type(*made, kind, *made)
