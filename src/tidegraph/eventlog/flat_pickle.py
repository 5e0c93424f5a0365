"""Pickle a core breadth first.

Pickle recurses, and a worker's runs and values refer to each other in chains as long as its
queue. So each plain object is first written as an empty shell, and filled in by a later round.

Whoever can write to a log folder chooses what is unpickled, and an administrator is the one who
reads it. So loading can make only containers and instances of the cores' own classes, which do no
I/O, and can change only what it has made.
Anything else is refused when it is written too, or a snapshot could replace a log and not load.
"""

import array
import enum
import functools
import importlib
import pickle
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Mapping
from types import BuiltinFunctionType, FunctionType
from typing import TYPE_CHECKING, Any, BinaryIO, Final

if TYPE_CHECKING:
    from _typeshed import SupportsWrite

_PURE_PACKAGES: Final = ("tidegraph.core.", "tidegraph.protocol.")
_SHARED: Final = (type, FunctionType, enum.Enum)  # what loading can reach, and did not make

Fill = Callable[[tuple[object, dict[str, Any]]], None]


def dump(root: object, file: "SupportsWrite[bytes]") -> None:
    pickler = _Pickler(file)
    pickler.dump(root)
    while True:
        fillings, pickler.owed = pickler.owed, []
        pickler.dump(fillings)
        if not fillings:
            return


def load(file: BinaryIO, *, trusted: bool = False) -> Any:
    """One that is ``trusted``, as the scheduler's own state is, loads several times faster."""
    return _load_rounds(_Unpickler(file) if trusted else _WaryUnpickler(file))


def load_inert(file: BinaryIO) -> Any:
    """For another release's core. It needs none of the classes, which each become ``Inert``."""
    return _load_rounds(_InertUnpickler(file))


def load_changed(file: BinaryIO, classes: Mapping[str, object], fill: Fill) -> Any:
    """For an earlier release's core. ``classes`` stand in for those with these names.

    Its plain objects are left empty: ``fill`` is given each, with its attributes.
    """

    class Filler:
        def __init__(self, shell: object) -> None:
            self._shell = shell

        def __setstate__(self, state: Any) -> None:
            own, slots = state if type(state) is tuple else (state, None)
            fill((self._shell, (own or {}) | (slots or {})))

    class Unpickler(_Unpickler):
        def find_class(self, module: str, name: str) -> Any:
            if module.startswith(_PURE_PACKAGES) and name in classes:
                return classes[name]
            return Filler if (found := super().find_class(module, name)) is _same else found

    return _load_rounds(Unpickler(file))


class Inert:
    """An object's attributes. A record's fields, or an enum's value, are its ``arguments``."""

    arguments: tuple[Any, ...]

    def __new__(cls, *arguments: object) -> "Inert":
        made = super().__new__(cls)
        made.arguments = arguments
        return made


def _load_rounds(unpickler: pickle.Unpickler | pickle._Unpickler) -> Any:
    root = unpickler.load()
    while unpickler.load():
        pass
    return root


class _Filling:
    def __init__(self, shell: object) -> None:
        self._shell = shell

    def __reduce__(self) -> tuple[Any, ...]:
        return _same, (self._shell,), self._shell.__getstate__()


class _Pickler(pickle.Pickler):
    def __init__(self, file: "SupportsWrite[bytes]") -> None:
        super().__init__(file, protocol=5)
        self.owed: list[_Filling] = []

    def reducer_override(self, obj: Any) -> Any:
        kind: type = type(obj)
        if kind is array.array:
            # An array's own way is to copy itself, and pickle keeps every copy until the end.
            return kind, (obj.typecode, pickle.PickleBuffer(obj))
        if isinstance(obj, enum.Enum):
            return kind, (obj.value,)  # some releases of Python would use ``getattr``
        if isinstance(obj, type | FunctionType | BuiltinFunctionType):
            if _find(obj.__module__ or "", obj.__qualname__) is not obj:
                raise pickle.PicklingError(f"{obj!r} is no part of a core")
        elif _is_plain(kind):
            self.owed.append(_Filling(obj))
            return _shell, (kind,)
        return NotImplemented


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        if (found := _find(module, name)) is None:
            raise pickle.UnpicklingError(f"{module}.{name} is no part of a core")
        return found


class _InertUnpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        return _HARMLESS.get((module, name), Inert)


class _WaryUnpickler(pickle._Unpickler):
    """Pickle sets attributes on whatever it is told to. Only its Python version can be stopped."""

    stack: list[object]
    find_class = _Unpickler.find_class

    def _build(self) -> None:
        if isinstance(target := self.stack[-2], _SHARED):
            raise pickle.UnpicklingError(f"a snapshot may not change {target!r}")
        pickle._Unpickler.dispatch[pickle.BUILD[0]](self)  # type: ignore[arg-type]

    dispatch = pickle._Unpickler.dispatch | {pickle.BUILD[0]: _build}  # type: ignore[assignment]


def _find(module: str, name: str) -> object:
    if (module, name) in _HARMLESS:
        return _HARMLESS[module, name]
    if module.startswith(_PURE_PACKAGES):
        importlib.import_module(module)
    # Not ``getattr``, and no dotted names: either would lead on to any object at all.
    found = getattr(sys.modules.get(module), "__dict__", {}).get(name)
    # The simulator's cores are made of subclasses.
    bases = found.__mro__ if isinstance(found, type) else ()
    return found if any(base.__module__.startswith(_PURE_PACKAGES) for base in bases) else None


@functools.cache
def _is_plain(kind: type) -> bool:
    """Whether an instance can be made, and be a key, before it has its attributes."""
    hooks = ("__new__", "__hash__", "__reduce__", "__reduce_ex__", "__setstate__")
    return all(getattr(kind, name, None) is getattr(object, name, None) for name in hooks)


def _shell(kind: type) -> object:
    return object.__new__(kind)


def _same(shell: object) -> object:
    return shell


_CONTAINERS: Final = (list, dict, set, range, array.array, Counter, OrderedDict, defaultdict, deque)
_HARMLESS: Final[dict[tuple[str, str], object]] = {
    (maker.__module__, maker.__name__): maker for maker in (*_CONTAINERS, int, float, _shell, _same)
}
