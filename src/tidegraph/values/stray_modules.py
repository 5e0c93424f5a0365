"""Send by value a module that its name does not find. Saved jobs name the functions here."""

import builtins
import sys
import types
from typing import Any

from tidegraph.values import authors, own_definitions


def is_stray(module: Any) -> bool:
    """Whether it is the analyst's, and its name would not find it, as one loaded from a path."""
    named = types.ModuleType.__getattribute__(module, "__dict__")
    name = named.get("__name__")
    kind: Any = type(module)
    has_pickle = kind.__reduce__ is not object.__reduce__
    if name in authors.SCRIPT or sys.modules.get(name) is module or has_pickle:
        return False
    as_ever = own_definitions.running and name not in sys.modules  # so results keep their bytes
    return not as_ever and authors.are_analysts(named)


def reduce_stray(module: Any) -> tuple[Any, ...]:
    named = types.ModuleType.__getattribute__(module, "__dict__")
    return reduce_module(module, {k: x for k, x in named.copy().items() if k != "__builtins__"})


def reduce_module(module: Any, state: dict[str, Any]) -> tuple[Any, ...]:
    return _new_module, (type(module), module.__name__), state, None, None, _fill_module


def _new_module(kind: Any, name: str) -> Any:
    module = types.ModuleType.__new__(kind)
    vars(module).update(__name__=name, __builtins__=vars(builtins))
    return module


def _fill_module(module: Any, state: dict[str, Any]) -> None:
    vars(module).update(state)
