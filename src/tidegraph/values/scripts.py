"""Keep a script's functions attached to its globals, though they travel with copies of those.

One that comes back to its client is the script's own again, or else a function over the script's
globals. One in kept data is given those that have changed since: see ``client.kept_classes``.
That is so only while its copies are known to be as they were sent. A task may have fitted a global
model, say, and then the copy is the one that a serial run would have.
"""

import builtins
import copy
import gc
import itertools
import secrets
import sys
import types
import weakref
from typing import Any, Final

from tidegraph.values import classes

_SCRIPT: Final = secrets.token_hex(8)  # this process's
_SENT: Final = "__tidegraph_sent__"  # among copied globals: whose they are, and what they were
_ATOMS: Final = frozenset({int, float, bool, complex, type(None), str, bytes})
_DEFINITIONS: Final = (types.ModuleType, type, types.FunctionType, types.BuiltinFunctionType)
_MOST_ITEMS: Final = 1000
_LONGEST_TEXT: Final = 4096

_counter: Final = itertools.count(1)
_numbers: Final = weakref.WeakKeyDictionary[Any, int]()  # of this script's functions
_numbered: Final = weakref.WeakValueDictionary[int, Any]()
_copies: Final = weakref.WeakKeyDictionary[Any, tuple[int, list[Any] | None, list[Any]]]()
"""Of a script's functions: the number of each, and its own state and labels when it came."""


class Global:
    """Stands for one of the script's among the classes of kept data. It pickles as it now is."""

    known: Final[dict[str, "Global"]] = {}

    def __init__(self, name: str) -> None:
        self.name = self.__qualname__ = name

    def __reduce__(self) -> Any:
        now = vars(sys.modules["__main__"])
        is_plain = self.name in now and _look(now[self.name]) is not None
        return _changed, ({self.name: now[self.name]} if is_plain else {},)


def _changed(values: dict[str, Any]) -> None:
    classes.Namespace.current.globals.update(values)


def attach(function: Any, reduced: tuple[Any, ...], *, is_value: bool) -> tuple[Any, ...]:
    """Amend cloudpickle's reduction of a function. A recipe's copy is current, unlike a value's."""
    make, arguments, state, _, _, set_state = reduced
    named, script = function.__globals__, _SCRIPT
    if is_own := named is vars(sys.modules["__main__"]):
        if classes.is_noting():
            sent = state[1]["__globals__"].items()
            plain = [name for name, value in sent if _look(value) is not None]
            classes.note_sent({Global.known.setdefault(name, Global(name)) for name in plain})
    elif _SENT in named and _is_as_sent(named):
        script = named[_SENT][0]
    else:
        return reduced
    number = _number_of(function) if is_own else _number_if_unchanged(function)
    filling = script, number, is_value, set_state, state
    return _make, (script, number, is_value, make, arguments), filling, None, None, _fill


def _number_of(function: Any) -> int:
    """0 for a lambda or an inner function, of which many may be alike and are then sent once."""
    if "<" in function.__qualname__:
        return 0
    number = _numbers.setdefault(function, next(_counter))
    _numbered[number] = function
    return number


def _number_if_unchanged(function: Any) -> int:
    return _copies[function][0] if function in _copies and _is_unchanged([function]) else 0


def _is_as_sent(named: dict[str, Any]) -> bool:
    looks, met = named[_SENT][1], list[Any]()
    return all(
        (look := looks.get(name)) is not None and look == _look(value, met)
        for name, value in list(named.items())
        if not (name.startswith("__") and name.endswith("__"))  # such as ``__warningregistry__``
    ) and _is_unchanged(met)


def _is_unchanged(functions: list[Any]) -> bool:
    """Whether the copies among these, and any that they hold, have their own state as it came."""
    seen = set()
    for function in functions:  # which grows
        if function not in seen and function in _copies:
            seen.add(function)
            _, look, labels = _copies[function]
            if look is None or look != _look(_state(function), functions):
                return False
            if list(map(id, labels)) != list(map(id, _labels(function))):
                return False
    return True


def _state(function: Any) -> list[Any]:
    cells = [gc.get_referents(cell) for cell in function.__closure__ or ()]  # some are empty
    return [function.__defaults__, function.__kwdefaults__, vars(function), cells]


def _labels(function: Any) -> list[Any]:
    """The rest that a task can change. These may not be plain, so are compared by identity."""
    names = "__name__", "__qualname__", "__module__", "__doc__", "__code__"
    annotations = function.__annotations__
    return [*(getattr(function, name) for name in names), *annotations, *annotations.values()]


def _make(script: str, number: int, is_value: bool, make: Any, arguments: tuple[Any, ...]) -> Any:
    if not (is_value and script == _SCRIPT):
        return make(*arguments)
    return _numbered.get(number) or make(
        arguments[0], vars(sys.modules["__main__"]), *arguments[2:]
    )


def _fill(function: Any, definition: tuple[str, int, bool, Any, Any]) -> None:
    script, number, is_value, set_state, (attributes, slots) = definition
    named, sent = function.__globals__, slots["__globals__"]
    if function in _numbers:
        return
    if named is vars(sys.modules["__main__"]):
        set_state(function, (attributes, slots | {"__globals__": {}}))
        named["__builtins__"] = builtins  # in place of its dictionary
        return
    if is_value:
        now = classes.Namespace.current.globals
        sent.update({name: copy.deepcopy(now[name]) for name in sent.keys() & now.keys()})
    looks = named.setdefault(_SENT, (script, {}))[1]
    looks.update({name: _look(value, []) for name, value in sent.items()})
    set_state(function, (attributes, slots))
    _copies[function] = number, _look(_state(function), []), _labels(function)


def _look(value: Any, met: list[Any] | None = None) -> list[Any] | None:
    """All that there is to see of a small and plain value, and None for any other.

    With ``met`` it may hold modules, classes and functions, and the functions are added to that.
    """
    found: list[Any] = []
    items = [value]
    for item in items:  # which grows
        kind = type(item)
        if kind in (list, tuple, dict, set, frozenset) and len(items) + len(item) <= _MOST_ITEMS:
            items += [*item, *item.values()] if kind is dict else item
            found.append((kind, len(item)))
        elif kind in _ATOMS and (kind not in (str, bytes) or len(item) <= _LONGEST_TEXT):
            found.append((kind, item if item == item else "nan"))
        elif kind.__module__ == "numpy" and kind.__name__.startswith(("int", "float", "bool")):
            found.append((kind, item.tobytes()))
        elif met is not None and (issubclass(kind, _DEFINITIONS) or _is_numpys_function(kind)):
            found.append(id(item))
            met += [item] * (kind is types.FunctionType)
        else:
            return None
    return found


def _is_numpys_function(kind: type) -> bool:
    return kind.__module__ == "numpy" and kind.__name__ in ("ufunc", "_ArrayFunctionDispatcher")
