"""Give what a module's cached getter returns the script's changes, as to ``get_settings()``.

The getter still runs here, and only once a task asks, since it may also set something up.
"""

import functools
from collections.abc import Callable
from typing import Any, Final

from tidegraph.graph.recipes import library_hooks
from tidegraph.graph.recipes.module_values import CACHED, kept_by

_PENDING: Final = "__tidegraph_pending__"


def amend(getter: Any, match: Callable[[Any], Any] | None) -> None:
    """``match`` changes this process's value to the script's, if that has one."""
    pending = vars(getter).get(_PENDING)
    if pending is None:
        if match is None:
            return
        pending = vars(getter)[_PENDING] = _divert(getter)
    pending[:] = [match] if match else []
    for kept in kept_by(getter) if match else ():
        pending[0](kept)


def _divert(getter: Any) -> list[Callable[[Any], Any]]:
    pending: list[Callable[[Any], Any]] = []
    original = library_hooks.copy_of(function := getter.__wrapped__)

    def get(*args: Any, **named: Any) -> Any:
        value = original(*args, **named)
        return pending.pop()(value) if pending and not (args or named) else value

    @functools.wraps(CACHED.cache_clear)
    def clear() -> None:
        pending.clear()  # a task wants a new one
        CACHED.cache_clear(getter)

    library_hooks.Diversion(function, get, function.__module__, function.__qualname__).apply(True)
    getter.cache_clear = clear
    return pending
