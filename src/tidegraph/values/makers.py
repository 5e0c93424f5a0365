"""Name an object of a result after the task that made it, so that every run gives the same name."""

from collections.abc import Callable
from typing import Final

PREFIX: Final = "made-"

running: Callable[[], tuple[str, int]] | None = None
"""Set by an executor. Gives a name that only the running task has, and the number of this run."""

_names: Final[dict[int, tuple[str, object]]] = {}  # by id, in the latest run that named any
_run: tuple[str, int] | None = None


def name_of(obj: object) -> str | None:
    """None outside an executor."""
    global _run
    if running is None:
        return None
    if (run := running()) != _run:
        _run = run
        _names.clear()
    return _names.setdefault(id(obj), (f"{PREFIX}{run[0]}-{len(_names)}", obj))[0]
