"""Describe the values that the analyst's own modules hold, so that executors can match them.

A description is made of built-in types alone, so reading one imports nothing. A number, a short
text or ``None`` stands for itself. Anything else is a tuple that starts with one of these kinds.
"""

import collections
import contextlib
import enum
import functools
import gc
import importlib
import io
import itertools
import operator
import pickle
import sys
import types
from collections.abc import Iterable
from typing import Any, Final

from xxhash import xxh3_64

COPY: Final = 0  # with its pickle, and its identity if it can change
LARGE: Final = 1  # with its digest
LOCAL: Final = 2  # with its class's name. Each process has its own, as of a lock or an open file
HOLDER: Final = 3  # with its class, its items, its attributes and its identity
CODE: Final = 4  # a function or a class: with its name, how to import it, its values and identity

MOST_BYTES: Final = 1 << 20  # of one global's description
_SMALLEST_BYTES: Final = 4096
_PART_BYTES: Final = 100  # what each part counts for, beside its own size
_ATOMS: Final = frozenset({type(None), bool, int, float, complex, str, bytes})
_DICTS: Final = dict, collections.OrderedDict, collections.defaultdict, collections.Counter
_OPEN: Final = frozenset({"argparse.Namespace", "types.SimpleNamespace"})
_PARSERS: Final = frozenset({"configparser.ConfigParser", "configparser.RawConfigParser"})
_STEADY: Final = frozenset(  # packages whose equal values have equal pickles
    {"builtins", "collections", "datetime", "decimal", "fractions", "pathlib", "re", "uuid"}
    | {"zoneinfo", "array", "functools", "operator", "string", "time", "pickle", "numpy", "types"}
)
_BOUND: Final = "tidegraph.", "numpy.random.", "numba.", "matplotlib.figure", "h5py.", "pint."
_DEFINED: Final = type, types.FunctionType, types.BuiltinFunctionType, enum.Enum
_WRAPPERS: Final = staticmethod, classmethod, type(functools.cache(len))


class _TooLargeError(Exception):
    pass


class Watch:
    """Tells cheaply whether anything that was described has changed."""

    def __init__(self, others: Iterable["Watch"] = ()) -> None:
        self.views: list[Any] = []  # lists, and dictionaries' keys and values
        self.cells: list[Any] = []  # and objects with slots
        self.leaves: list[tuple[Any, Any]] = []  # that can change, with their descriptions
        self._sizes: list[int] = []
        self._items: list[Any] = []
        self._contents: list[Any] = []
        for other in others:
            for name, part in vars(self).items():
                part += vars(other)[name]

    def add(self, *views: Any) -> None:
        self.views += views
        self._sizes += map(len, views)
        self._items += itertools.chain(*views)

    def add_cells(self, *cells: Any) -> None:
        self.cells += cells
        self._contents += gc.get_referents(*cells)

    def has_changed(self) -> bool:
        contents = gc.get_referents(*self.cells)
        return (
            list(map(len, self.views)) != self._sizes
            or any(map(operator.is_not, itertools.chain(*self.views), self._items))
            or len(contents) != len(self._contents)
            or any(map(operator.is_not, contents, self._contents))
            or any(leaf(value) != described for value, described in self.leaves)
        )


def describe(value: Any, own: Iterable[str]) -> tuple[Any, Watch]:
    """One global. ``own`` names the analyst's modules."""
    walk = _Walk(own)
    try:
        return walk.describe(value), walk.watch
    except (_TooLargeError, RecursionError):
        return leaf(value), walk.watch


def is_whole(described: Any) -> bool:
    """Whether the value can be made from its description alone."""
    if type(described) is not tuple:
        return True
    if described[0] != HOLDER:
        return bool(described[0] == COPY or (described[0] == CODE and is_whole(described[2])))
    _, kind, items, attributes, _ = described
    return all(map(is_whole, [kind, *itertools.chain(*items), *attributes.values()]))


def shrunk(described: Any) -> Any:
    """With digests in place of all but the smallest copies."""
    if type(described) is not tuple:
        return described
    if described[0] == COPY and len(described[1]) > _SMALLEST_BYTES:
        return LARGE, xxh3_64(described[1]).intdigest()
    if described[0] != HOLDER:
        return described
    _, kind, items, attributes, identity = described
    held = {name: shrunk(x) for name, x in attributes.items()}
    return HOLDER, kind, [(key, shrunk(x)) for key, x in items], held, identity


def name_of(defined: Any) -> str:
    """Lambdas differ only in where they are."""
    line = f":{defined.__code__.co_firstlineno}" if type(defined) is types.FunctionType else ""
    return f"{defined.__module__}.{defined.__qualname__}{line}"


def unwrapped(value: Any) -> Any:
    while type(value) in _WRAPPERS:
        value = value.__wrapped__
    return value


def attributes_of(value: Any) -> dict[str, Any]:
    """What a module, a class or an object holds, or a function's defaults and closure."""
    if type(value) is types.FunctionType:
        found = {x: held for x in ("__defaults__", "__kwdefaults__") if (held := getattr(value, x))}
        cells = zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
        return found | {name: x for name, cell in cells for x in gc.get_referents(cell)}
    if issubclass(type(value), enum.EnumType):
        return {name: member._value_ for name, member in value.__members__.items()}
    found = dict(_dictionary_of(value))
    if name_of(kind := type(value)) in _PARSERS:
        return {name: found[name] for name in ("_defaults", "_sections") if name in found}
    for base in (x for x in kind.__mro__ if "__slots__" in vars(x) or x is collections.defaultdict):
        for name, slot in vars(base).items():
            if type(slot) is types.MemberDescriptorType:
                with contextlib.suppress(AttributeError):
                    found[name] = slot.__get__(value)
    return {k: x for k, x in found.items() if type(k) is str and not k[:2] == "__" == k[-2:]}


def _dictionary_of(value: Any) -> Any:
    if issubclass(type(value), type):
        return vars(value)
    try:
        return object.__getattribute__(value, "__dict__")
    except AttributeError:
        return {}


class _Walk:
    def __init__(self, own: Iterable[str]) -> None:
        self.watch = Watch()
        self._own = own
        self._room = MOST_BYTES
        self._above: set[int] = set()

    def describe(self, value: Any) -> Any:
        self._spend(len(value) if type(value) in (str, bytes) else 0)
        if type(value) in _ATOMS:
            return value
        if id(value) in self._above:
            return LOCAL, "" if issubclass(type(value), type) else name_of(type(value))
        self._above.add(id(value))
        described = self._code(value) or self._holder(value) or self._leaf(value)
        self._above.remove(id(value))
        return described

    def _spend(self, size: int) -> None:
        self._room -= size + _PART_BYTES
        if self._room < 0:
            raise _TooLargeError

    def _code(self, value: Any) -> Any:
        kind = type(inner := unwrapped(value))
        if not issubclass(kind, type | types.FunctionType):
            return None
        if kind is types.FunctionType:
            if inner.__globals__.get("__name__") not in self._own:
                return None
            self.watch.add_cells(*inner.__closure__ or ())
        elif inner.__module__ not in self._own:
            return None
        return CODE, name_of(inner), leaf(value), self._attributes(inner), id(inner)

    def _holder(self, value: Any) -> Any:
        kind = type(value)
        bases = [x for x in kind.__mro__[:-1] if x.__module__ not in ("abc", "typing")]
        others: list[Any] = [x for x in bases if x.__module__ not in self._own]
        if not bases or not (
            name_of(kind) in _PARSERS
            or (kind in (set, frozenset) and any(type(x).__module__ in self._own for x in value))
            or all(x in (*_DICTS, list, tuple) or name_of(x) in _OPEN for x in others)
        ):
            return None
        items: list[tuple[Any, Any]] = []
        if issubclass(kind, dict):
            self.watch.add(dict.keys(value), dict.values(value))
            items = list(others[0].items(value))
        elif issubclass(kind, list | tuple | set | frozenset):
            self.watch.add(value)
            items = list(enumerate(value))
        described = [(self.describe(key), self.describe(item)) for key, item in items]
        return HOLDER, leaf(kind), described, self._attributes(value), id(value)

    def _attributes(self, value: Any) -> dict[str, Any]:
        if type(value) not in (dict, list, tuple, types.FunctionType):
            self.watch.add((named := _dictionary_of(value)).keys(), named.values())
            self.watch.add_cells(*[value] * hasattr(type(value), "__slots__"))
        return {name: self.describe(x) for name, x in attributes_of(value).items()}

    def _leaf(self, value: Any) -> Any:
        described, identity = leaf(value), tuple[int, ...]()
        is_fixed = type(value).__hash__ is not None and _package_of(value) in {*_STEADY, "logging"}
        if described[0] == LARGE and name_of(type(value)) == "numpy.ndarray":
            is_fixed = not value.flags.writeable
        if described[0] != LOCAL and not (is_fixed or issubclass(type(value), _DEFINED)):
            self.watch.leaves.append((value, described))
            identity = (id(value),) * (described[0] == COPY)
        self._spend(len(described[1]) if described[0] == COPY else 0)
        return described + identity


def _package_of(value: Any) -> str:
    return str(type(value).__module__).partition(".")[0]


def leaf(value: Any) -> tuple[int, Any]:
    """Describe a value as a whole."""
    sink = _Sink()
    try:
        _Pickler(sink).dump(value)
    except _TooLargeError:
        with contextlib.suppress(Exception):
            if (contents := leaf(_contents_of(value)))[0] != LOCAL:
                return LARGE, xxh3_64(pickle.dumps(contents)).intdigest()
        return LOCAL, name_of(type(value))
    except Exception:
        return LOCAL, name_of(type(value))
    if sink.size <= MOST_BYTES:
        return COPY, b"".join(sink.parts)
    return LARGE, sink.digest.intdigest()


def _contents_of(value: Any) -> Any:
    """Of a large table or labelled array, without its caches. Raises for anything else."""
    if _package_of(value) == "pandas":
        rows = sys.modules["pandas"].util.hash_pandas_object(value).to_numpy()
        return rows, list(map(str, getattr(value, "columns", ())))
    variables = {**value.coords.variables, **getattr(value, "variables", {})}
    variables |= {"": value.variable} if type(value).__name__ == "DataArray" else {}
    if any("source" in x.encoding or not x._in_memory for x in variables.values()):
        raise ValueError("each process loads as much of it as it needs")
    return [(name, x.dims, x.values) for name, x in variables.items()]


class _Sink:
    def __init__(self) -> None:
        self.parts: list[bytes] = []
        self.size, self.digest, self.is_steady = 0, xxh3_64(), True

    def write(self, data: Any) -> None:
        view = pickle.PickleBuffer(data).raw()
        self.size += len(view)
        if self.size <= MOST_BYTES:
            self.parts.append(bytes(view))
        elif not self.is_steady:
            raise _TooLargeError
        self.digest.update(view)


class _Pickler(pickle.Pickler):
    """Equal values give equal bytes, whatever they share and however their sets are ordered."""

    def __init__(self, sink: _Sink) -> None:
        super().__init__(sink, protocol=5)
        self.fast, self._sink = True, sink

    def persistent_id(self, value: Any) -> Any:
        if (kind := type(value)) in _ATOMS or kind in (tuple, list, dict):
            return None
        if kind in (set, frozenset):
            return kind, sorted(value, key=repr)
        if issubclass(kind, types.ModuleType):
            return importlib.import_module, value.__name__
        if name_of(kind) in ("numpy.ma.MaskedArray", "numpy.ma.core.MaskedArray"):
            named = {
                "mask": value._mask,
                "fill_value": value.fill_value,
            }  # which it sets when asked
            return functools.partial(value.__class__, hard_mask=value.hardmask, **named), value.data
        if _is_bound(value):
            raise pickle.PicklingError
        if not (issubclass(kind, _DEFINED) or _package_of(value) in _STEADY):
            self._sink.is_steady = False
        return None


def _is_bound(value: Any) -> bool:
    """To its process, so that a copy would not do in its place."""
    if issubclass(kind := type(value), _DEFINED):
        return getattr(value, "__module__", "") == "__main__"
    package, name = _package_of(value), name_of(kind)
    if kind is object or package == "__main__" or name.startswith((*_BOUND, "numpy.memmap")):
        return True
    if package in _STEADY or name in (*_OPEN, "logging.Logger", "logging.RootLogger"):
        return False
    homes = (getattr(sys.modules.get(x), "__dict__", {}) for x in (package, kind.__module__))
    return package in sys.stdlib_module_names or any(
        id(value) in map(id, home.values()) and "-packages/" in str(home.get("__file__"))
        for home in homes  # a library's one object, such as Matplotlib's ``rcParams``
    )


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, call: Any) -> Any:
        return call[0](call[1])


def load(pickled: bytes) -> Any:
    return _Unpickler(io.BytesIO(pickled)).load()
