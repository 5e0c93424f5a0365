"""Let a script's classes and sentinels stand for those of its earlier runs that had their names.

So a dataset or a job that is opened after a restart means what a pickle in a file would. A client
looks each name up in its script, and tells the tasks that may meet it what it found: see
``client.kept_classes``.
"""

import sys
from typing import Any, Final, NamedTuple

from tidegraph.errors import GraphError
from tidegraph.values import authors

names: Final[dict[str, str]] = {}
"""In a client, by the id that another process gave: a name in the script."""

of_graph: dict[str, Any] = {}
"""In an executor, by the same ids: what the running graph's client has, or only its name."""

has_unnamed = False
"""A script with sentinels has opened data of 0.2.0, which may hold them without their names."""

UNNAMED: Final = "unnamed"
"""The id by which an executor is told that."""


class Namesake(NamedTuple):
    """Tells an executor what stands for these ids. A name alone says that it could not be sent."""

    ids: list[str]
    thing: Any

    def __reduce__(self) -> Any:
        return _note, tuple(self)


def _note(ids: list[str], thing: Any) -> None:
    of_graph.update(dict.fromkeys(ids, thing))


def find(identity: str) -> Any:
    """What stands for another process's class or sentinel here, or None."""
    if identity in names:
        return in_script(names[identity])
    if type(found := of_graph.get(identity)) is str:
        raise GraphError(
            f"this data holds the {found} of an earlier run of the script, and the present one is "
            "too large to be sent in its place, or cannot be. Make the data again"
        )
    return found


def refuse_unnamed(token: str) -> None:
    """For a sentinel's, if it is of an earlier release and nothing stands for it."""
    if (has_unnamed or UNNAMED in of_graph) and token not in names:
        raise GraphError(
            "this data holds a sentinel that Tidegraph 0.2.0 stored without its name, so there is "
            "no telling whether it is one of this script's. Make the data again, or open it in a "
            "script that has no sentinels"
        )


def in_script(path: str) -> Any:
    found: Any = sys.modules["__main__"]
    for name in path.split("."):
        found = getattr(found, name, None)
    return found if _is_scripts(found, path) else None


def all_in_script() -> dict[str, Any]:
    found: list[tuple[str, Any]] = [("", sys.modules["__main__"])]
    for path, holder in found:  # which grows
        for name, value in getattr(holder, "__dict__", {}).copy().items():
            if _is_scripts(value, inner := f"{path}.{name}".lstrip(".")):
                found.append((inner, value))
    return dict(found[1:])


def _is_scripts(value: Any, path: str) -> bool:
    if not issubclass(type(value), type):
        return type(value) is object
    return bool(value.__module__ in authors.SCRIPT and value.__qualname__ == path)
