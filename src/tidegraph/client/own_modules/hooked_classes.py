"""Refuse a module whose class statement left a library more than ``class_registrations`` can send.

A hook may note a class's name, or one of its attributes, in an entry that does not show whose it
is. The libraries that we know do not.
"""

import contextlib
import inspect
import sys
from collections.abc import Collection, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any, Final

from tidegraph.client.own_modules import class_registrations, library_state, library_writes
from tidegraph.client.own_modules.library_state import ITEM, Path, at, package_of
from tidegraph.usercode import imports, usual_libraries
from tidegraph.usercode.assignments import SCRIPT_ONLY
from tidegraph.values import authors

_FURTHEST: Final = 12  # calls

_last: Final[list[dict[Any, Any]]] = [{}, {}]  # the classes, by id, and the refusals


def refusals(classes: Iterable[type], own: Collection[str]) -> dict[str, str]:
    """By the modules' names."""
    hooked = {id(x): x for x in classes if x.__module__ in own and any(_hooks(x, own))}
    if hooked.keys() != _last[0].keys():
        _last[:] = hooked, _judged(list(hooked.values()), own)
    return _last[1]


def _hooks(kind: type, own: Collection[str]) -> Iterator[Path]:
    """Those of unknown libraries that ran as it was defined."""
    names = [(x, "__init_subclass__") for x in kind.__mro__[1:-1]]
    for meta in type(kind).__mro__[:-2]:
        names += ((meta, x) for x in ("__prepare__", "__new__", "__init__"))
    for holder, name in names:
        if name in vars(holder) and (place := _place_of(holder, own)):
            yield *place, name


def _place_of(kind: type, own: Collection[str]) -> Path:
    """Nothing unless it is an unknown library's."""
    module = str(kind.__module__)
    if module in own or module in authors.SCRIPT or usual_libraries.is_known(package_of(module)):
        return ()
    return module, *kind.__qualname__.split(".")


def _judged(classes: list[type], own: Collection[str]) -> dict[str, str]:
    variables = [set(_variables(x, own)) for x in classes]
    if not (every := set[Path]().union(*variables)):
        return {}
    # A script's class is defined again in an executor, and its hook runs there.
    sent = class_registrations.entered({package_of(x[0]) for x in every}, {*own, *authors.SCRIPT})
    changed = library_state.changed([(*x, ITEM) for x in every], set(map(id, sent)))
    lost = {x[:-1] for x in library_state.repeatable(list(changed))}
    found = zip(classes, variables, strict=True)
    reasons = [(x.__module__, _message(x, min(y & lost))) for x, y in found if y & lost]
    return {module: reason for module, reason in reversed(reasons) if reason}


def _variables(kind: type, own: Collection[str]) -> Iterator[Path]:
    """That its hooks may store in: as reading shows, and any that they name but for memos."""
    above = [x for y in (*kind.__mro__, *type(kind).__mro__) if (x := _place_of(y, own))]
    for hook in _hooks(kind, own):
        if type(function := at(hook)) is not FunctionType:
            continue
        names = set(library_state.names_in(function.__code__))
        named = [(*x, name) for x in (hook[:1], *above) for name in names & _names_of(x)]
        named += ((*x, y) for x in above for y in _names_of(x) if "setattr" in names)
        named = [x for x in named if _is_data(x) and not library_writes.is_only_a_memo(x)]
        for variable in (*library_writes.settings_of(hook, _FURTHEST), *named):
            is_theirs = _is_unknown(variable[0]) and ITEM not in variable
            if is_theirs and not library_state.is_cache(variable[-1], at(variable)):
                yield variable


def _is_unknown(module: str) -> bool:
    return imports.is_library(module) and not usual_libraries.is_known(package_of(module))


def _names_of(holder: Path) -> set[str]:
    return {x for x in getattr(at(holder), "__dict__", ()) if not str(x).startswith("__")}


def _is_data(variable: Path) -> bool:
    return not issubclass(type(at(variable)), type | FunctionType | ModuleType | property)


def _message(kind: type, variable: Path) -> str:
    """Nothing if its line is excused."""
    place = str(vars(sys.modules[kind.__module__]).get("__file__"))
    with contextlib.suppress(OSError, TypeError):  # no statement made it
        lines, first = inspect.getsourcelines(kind)
        down = next(n for n, x in enumerate(lines) if x.lstrip().startswith("class "))
        if SCRIPT_ONLY in lines[down]:
            return ""
        place += f":{first + down}"
    return (
        f"{place}: defining the class {kind.__name__} may have changed {'.'.join(variable)} in "
        "your script's process, and tasks would run without that. Put the class in a module that "
        f"sets `{imports.LIBRARY} = True`, or define it in __tidegraph_setup__. If tasks do not "
        f"need that change, end the line with `{SCRIPT_ONLY}`"
    )
