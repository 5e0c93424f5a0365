"""Whether a graph is sure to give the same on copies as on its caller's own objects.

It is if its tasks can reach nothing that could be changed. Whatever is not listed here could be.
"""

import builtins
import dis
import enum
import operator
import os
import sys
import time
from collections import Counter
from collections.abc import Iterable, Mapping
from types import CodeType, FunctionType, ModuleType, SimpleNamespace
from typing import Any, Final

import cloudpickle
import numpy as np
from dask._task_spec import Alias, DataNode, NestedContainer, Task, TaskRef, convert_legacy_graph

from tidegraph.graph.recipes.known_code import Survey, is_known

_ATOMS: Final = frozenset({type(None), bool, int, float, complex, str, bytes, range})
_READING: Final = isinstance, os.getpid, time.sleep, time.time
_REACHING: Final = frozenset(
    {"STORE_GLOBAL", "DELETE_GLOBAL", "STORE_ATTR", "DELETE_ATTR", "IMPORT_NAME", "LOAD_NAME"}
)
_IN_PLACE: Final = frozenset(
    id(vars(operator)[name])
    for name in """setitem delitem iadd iand iconcat ifloordiv ilshift imatmul imod imul ior ipow
    irshift isub itruediv ixor""".split()  # noqa: SIM905
)
_WITH_STATE: Final = bytearray, np.random.BitGenerator, np.random.Generator, np.random.RandomState


def changes_only_arrays(graph: Mapping[Any, Any]) -> bool:
    """If anything: it has known code, and no array that could not be sent read-only."""
    try:
        _Look().dump(_nodes(graph))
    except Exception:
        return False
    return True


class _Look(cloudpickle.Pickler):  # type: ignore[misc]
    """Raises at the first doubt. It reads no array's elements."""

    def __init__(self) -> None:
        super().__init__(SimpleNamespace(write=bool))
        self._code = Survey()

    def persistent_id(self, x: Any) -> int | None:
        if type(x) in _ATOMS or x is NestedContainer.to_container:
            return 0
        self._code.meet(x)
        if not self._code.harmless or id(x) in _IN_PLACE or isinstance(x, _WITH_STATE):
            raise ValueError
        if type(x).__module__ == "fsspec.implementations.memory":  # each process has its own
            raise ValueError
        if (
            isinstance(x, np.ndarray)
            and x.size
            and (type(x) is not np.ndarray or x.dtype.hasobject)
        ):
            raise ValueError
        return 0 if isinstance(x, np.ndarray | enum.Enum) else None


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


def _is_definition(x: Any) -> bool:
    return callable(x) or type(x) is ModuleType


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
            if type(found[-1]) is not float and not _is_definition(found[-1]):
                raise ValueError(name)  # ``library_patches`` might not see a change of it
        else:
            is_module = False
            continue
        is_module = type(found[-1]) is ModuleType
    inner = (x for x in code.co_consts if type(x) is CodeType)
    return found + [x for each in inner for x in _named_by(each, named, outer)]
