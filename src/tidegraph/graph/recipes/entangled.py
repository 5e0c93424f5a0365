"""Find which of a call's literals have state in common, such as a model and a callback with it.

Literals are normally pickled one by one, so that each can be sent once for many tasks. These must
be pickled together, or a change through one would not show in the other. What a literal holds is
found by pickling it to nowhere, without its arrays' elements, and reading the pickler's memo.
"""

import contextlib
import enum
import functools
import sys
import types
from collections.abc import Hashable
from typing import Any, Final

from tidegraph.values import authors, own_definitions, sharing, unsent
from tidegraph.values.codec import ATOMS, ValuePickler

State = dict[Hashable, object]
"""What may change, by id, and the namespaces and names of globals that are assigned to.

It holds the objects, since pickling makes some whose ids would otherwise be used again.
"""

_MOST_REPEATED: Final = 256 << 20  # bytes
_FEW: Final = 64  # objects
_SMALL: Final = 16 << 10  # bytes that any number of calls may repeat
_NEVER_CHANGE: Final = (tuple, frozenset, slice, types.MethodType, types.BuiltinMethodType)
_BY_NAME: Final = (type, types.ModuleType)
_HANDLES: Final = frozenset({"logging", "numba", "pyarrow", "zarr"})  # nothing of a user's inside
_LIBRARIES: Final = _HANDLES | {"dask", "numpy", "pandas", "tidegraph", "xarray"}
_NOWHERE: Final = types.SimpleNamespace(write=len)


def state_of(*roots: Any) -> State:
    found = list(roots)
    for root in roots:  # most are too plain to need pickling
        kind = type(root)
        if kind in (list, tuple, dict) and len(root) <= _FEW:
            found += (*root, *root.values()) if kind is dict else root
        elif not _is_leaf(kind) and _parts(root) != []:  # type: ignore[arg-type]
            break
    else:
        if all(map(_is_leaf, map(type, found[len(roots) :]))):
            return _changeable(found)
    scout = _Scout()
    scout.dump(roots)
    return scout.assigned | _changeable([item for _, item in scout.memo.copy().values()])


def are_apart(first: State, second: State) -> bool:
    return first.keys().isdisjoint(second.keys())  # which goes through the smaller


def groups_of(states: list[State]) -> list[list[int]]:
    """The places of those that are linked, by twos or more. The largest is only looked up in."""
    places = [place for place, state in enumerate(states) if state]
    total = sum(map(len, states))
    if len(places) < 2 or (total <= _FEW and total == len(set().union(*states))):
        return []
    largest = max(places, key=lambda place: len(states[place]))
    groups = {place: [place] for place in places}
    owners: dict[Hashable, int] = {}
    for place in places:
        if place != largest:
            state = states[place]
            linked = {owners.setdefault(name, place) for name in state}
            for other in linked if are_apart(state, states[largest]) else (*linked, largest):
                if groups[other] is not groups[place]:
                    few, many = sorted((groups[other], groups[place]), key=len)
                    many += few
                    groups.update(dict.fromkeys(few, many))
    return [sorted(group) for place, group in groups.items() if group[0] == place and group[1:]]


class Allowance:
    """Calls that are each entangled with one large object must each carry a copy of it."""

    def __init__(self) -> None:
        self._bytes = 0

    def repeat(self, size: int) -> None:
        self._bytes += size if size > _SMALL else 0
        if self._bytes > _MOST_REPEATED:
            raise ValueError(
                "its function and arguments have an object in common, as do those of many other "
                f"tasks, so {size:,} bytes would be sent again for each. If none changes that "
                "object, pass a copy.deepcopy of the smaller argument, or scatter the larger"
            )


def named_by(function: Any) -> list[Any]:
    """What it has in its closure and its defaults, and the globals that it names."""
    found = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):  # it is empty
            found.append(cell.cell_contents)
    return found + list(map(function.__globals__.get, _globals(function)))


def travels_by_value(code: Any) -> bool:
    return code.__module__ in authors.SCRIPT or "<" in code.__qualname__


class _Scout(ValuePickler):
    """Meets what a real pickler would. Its pickle could not be loaded."""

    def __init__(self) -> None:
        super().__init__(_NOWHERE, 5, id)
        self.assigned: State = {}

    def reducer_override(self, obj: Any) -> Any:
        if obj is object:
            return NotImplemented
        if (parts := _parts(obj)) is None:
            return super().reducer_override(obj)
        if parts and type(obj) is types.FunctionType:
            shared = own_definitions.shared_with(obj)
            self.assigned.update((id(x), x) for x in parts if id(x) in shared)
            parts = [x for x in parts if id(x) not in shared]
            names = _assigned(obj, _globals(obj))
            self.assigned.update(dict.fromkeys((id(obj.__globals__), name) for name in names))
        return object, (), parts or None  # as its state, which may lead back to it


def _parts(item: Any) -> list[Any] | None:
    """What to look at within an object, or None for all that its pickle has."""
    kind = type(item)
    if kind is types.FunctionType:
        if _is_imported(item) or own_definitions.place_of(item):
            return []
        own = item.__closure__, item.__defaults__, item.__kwdefaults__, vars(item) or None
        names = () if own_definitions.module_of(item) else _globals(item)
        return [*own, *map(item.__globals__.get, names)]
    if _is_leaf(kind) or own_definitions.place_of(item):  # type: ignore[arg-type]
        return []
    package = str(kind.__module__).partition(".")[0]
    if package == "numpy" and isinstance(item, sys.modules["numpy"].ndarray):
        return _objects_in([item])
    # Labelled arrays share their labels freely, and pandas its memory too, until a write.
    if package == "pandas" and kind.__name__ in ("DataFrame", "Series"):
        columns = [block.values for block in item._mgr.blocks]
        plain = [x for x in columns if isinstance(x, sys.modules["numpy"].ndarray)]
        return [*_objects_in(plain), *item.attrs.values()]
    if package == "pandas" and sharing.is_pandas(item):
        return []
    if package == "xarray" and kind.__name__ in ("Dataset", "DataArray"):
        if kind.__name__ == "DataArray":
            return [item.variable]
        return [*map(item.variables.get, item.data_vars), item.attrs]
    return None


@functools.lru_cache(1024)
def _is_leaf(kind: Any) -> bool:
    """Whether such an object never holds another that a user could change."""
    if kind in (object, *ATOMS) or issubclass(kind, (*_BY_NAME, enum.Enum)):
        return True
    package = (module := str(kind.__module__)).partition(".")[0]
    if package == "numpy":
        numpy = sys.modules["numpy"]
        is_number = issubclass(kind, numpy.dtype | numpy.number | numpy.ufunc)
        return is_number or kind.__name__ == "SeedSequence"
    return package in _HANDLES or module.startswith("tidegraph.client.")


def _changeable(items: list[Any]) -> State:
    return {id(item): item for item in items if _may_change(type(item))}  # type: ignore[arg-type]


def _objects_in(arrays: Any) -> list[Any]:
    lists = [array.ravel().tolist() for array in arrays if array.dtype.hasobject]
    return [item for items in lists for item in items if type(item) not in ATOMS]


@functools.lru_cache(1024)
def _may_change(kind: Any) -> bool:
    package = str(kind.__module__).partition(".")[0]
    if kind in (object, types.FunctionType, *ATOMS) or issubclass(kind, (*_BY_NAME, enum.Enum)):
        return False
    if package in _LIBRARIES:
        return kind.__hash__ is None or kind.__module__.startswith("numpy.random")
    # What the standard library hashes by value does not change.
    is_frozen = package in sys.stdlib_module_names and kind.__hash__ not in (None, object.__hash__)
    return not (is_frozen or issubclass(kind, _NEVER_CHANGE))


def _is_imported(function: Any) -> bool:
    """A decorator may have given a closure the name of something else."""
    if travels_by_value(function):
        return False
    found = sys.modules.get(function.__module__)
    for name in function.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is function


def _globals(function: Any) -> list[str]:
    space = function.__globals__
    return [
        x for x in unsent.names_in(function.__code__).used if not _is_definition(space.get(x, type))
    ]


def _is_definition(item: Any) -> bool:
    kind = type(item)
    return issubclass(kind, _BY_NAME) or (kind is types.FunctionType and _is_imported(item))


def _assigned(function: Any, names: list[str]) -> set[str]:
    """Those of these globals that it, or another function of its script, assigns to."""
    others = list(function.__globals__.values()) if names else []
    codes = [x.__code__ for x in (function, *others) if type(x) is types.FunctionType]
    return {name for code in codes for name in unsent.names_in(code).stored if name in names}
