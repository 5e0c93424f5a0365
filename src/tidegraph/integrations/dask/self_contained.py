"""Whether a graph of calls is sure to give the same on copies as on its caller's own objects.

It is if its tasks can reach nothing that could be changed. Whatever is not listed here could be.
"""

import builtins
import dis
import os
import sys
import time
from collections import Counter
from collections.abc import Iterable, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any, Final

from dask._task_spec import Alias, DataNode, Task, TaskRef, convert_legacy_graph

from tidegraph.graph.recipes.known_code import is_known

_ATOMS: Final = frozenset({type(None), bool, int, float, complex, str, bytes, range})
_READING: Final = isinstance, print, os.getpid, time.sleep, time.time, time.monotonic
_REACHING: Final = frozenset(
    {"STORE_GLOBAL", "DELETE_GLOBAL", "STORE_ATTR", "DELETE_ATTR", "IMPORT_NAME", "LOAD_NAME"}
)


def reaches_nothing_changeable(graph: Mapping[Any, Any]) -> bool:
    """By its functions and literals."""
    seen: dict[int, object] = {}
    return all(_is_fixed(x, seen) for x in _nodes(graph).values())


def shares_nothing_changeable(graph: Mapping[Any, Any], outputs: Iterable[Any]) -> bool:
    """No task could change a value that another task reads too, or the caller."""
    nodes = _nodes(graph)
    readers = Counter([*outputs, *(key for x in nodes.values() for key in x.dependencies)])
    shared = (nodes[key] for key, count in readers.items() if count > 1)
    return all(isinstance(x, DataNode) and _is_fixed(x, {}) for x in shared)


def _nodes(graph: Mapping[Any, Any]) -> Mapping[Any, Any]:
    convert: Any = convert_legacy_graph
    nodes: Mapping[Any, Any] = convert(graph)
    return nodes


def _is_fixed(x: Any, seen: dict[int, object]) -> bool:
    if type(x) in _ATOMS or id(x) in seen or isinstance(x, Alias | TaskRef):
        return True
    seen[id(x)] = x
    if isinstance(x, Task):
        parts = [x.func, *x.args, *x.kwargs.values()]
    elif isinstance(x, DataNode):
        parts = [x.value]
    elif type(x) in (tuple, frozenset):
        parts = list(x)
    elif type(x) is FunctionType and not is_known(x):
        try:
            parts = [cell.cell_contents for cell in x.__closure__ or ()]
            parts += [x.__defaults__, *(x.__kwdefaults__ or {}).values(), *vars(x).values()]
            parts += _named_by(x.__code__, x.__globals__, x.__code__.co_freevars)
        except (LookupError, ValueError):
            return False
    else:
        return any(x is each for each in _READING) or (_is_a_global(x) and is_known(x))
    return all(_is_fixed(part, seen) for part in parts)


def _is_a_global(x: Any) -> bool:
    """Of its own module. A wrapper that a library has made may hold anything."""
    home = sys.modules.get(getattr(x, "__module__", None) or type(x).__module__)
    return callable(x) and getattr(home, str(getattr(x, "__name__", "")), None) is x


def _named_by(code: CodeType, named: dict[str, Any], outer: tuple[str, ...]) -> list[Any]:
    """Its globals, or what it takes from those that are modules. Raises if it could get further."""
    found: list[Any] = []
    is_module = False  # the last instruction gave one
    for step in dis.get_instructions(code):
        name, is_attribute = step.argval, step.opname in ("LOAD_ATTR", "LOAD_METHOD")
        rebinds = step.opname in ("STORE_DEREF", "DELETE_DEREF") and name in outer
        if step.opname in _REACHING or rebinds or (is_attribute and name.startswith("_")):
            raise ValueError(step.opname)
        if step.opname == "LOAD_GLOBAL":
            found.append(named[name] if name in named else vars(builtins)[name])
        elif is_attribute and is_module:
            found[-1] = vars(found[-1])[name]
        else:
            is_module = False
            continue
        is_module = type(found[-1]) is ModuleType
    inner = (x for x in code.co_consts if type(x) is CodeType)
    return found + [x for each in inner for x in _named_by(each, named, outer)]
