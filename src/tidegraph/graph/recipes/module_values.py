"""Describe the values that the analyst's own modules hold, so that executors can match them.

A description is made of built-in types alone, so reading one imports nothing. A number, a short
text or ``None`` stands for itself. Anything else is a tuple that starts with one of these kinds.
"""

import collections
import contextlib
import copy
import enum
import functools
import gc
import importlib
import io
import itertools
import operator
import os
import pickle
import sys
import types
import zlib
from collections.abc import Container, Iterable, Iterator
from typing import Any, Final, NamedTuple

from xxhash import xxh3_64

from tidegraph.graph.recipes import class_defaults

COPY: Final = 0  # with its pickle, and its identity if it can change
LARGE: Final = 1  # with its digest and its identity
LOCAL: Final = 2  # with its class's name and its identity. It cannot be compared, as a lock cannot
HOLDER: Final = 3  # with its class, its items, its attributes and its identity
CODE: Final = 4  # a function or a class: with its name, how to import it, its values and identity
ABOVE: Final = 5  # with the identity of something that holds it, as a method's class does

KEPT: Final = "()"  # among a cached getter's values: what it returns
CACHED: Final[Any] = type(functools.cache(len))

MOST_BYTES: Final = 1 << 20  # of one global's description
_SMALLEST_BYTES: Final = 4096
_MOST_SETTINGS: Final = 2000  # items in what a getter keeps
_MOST_LOADED: Final = 32 << 20  # bytes of an open dataset's variable, that are watched
_PART_BYTES: Final = 100  # what each part counts for, beside its own size
_ATOMS: Final = frozenset({type(None), bool, int, float, complex, str, bytes})
_DICTS: Final = dict, collections.OrderedDict, collections.defaultdict, collections.Counter
_OPEN: Final = frozenset({"argparse.Namespace", "types.SimpleNamespace"})
_MODELS: Final = frozenset({"pydantic.main.BaseModel", "pydantic_settings.main.BaseSettings"})
_OF_MODELS: Final = "__pydantic_fields_set__", "__pydantic_extra__", "__pydantic_private__"
_DATA: Final = "ndarray", "MaskedArray", "DataFrame", "Series"  # which no reading changes
_SCRIPT: Final = "__main__", "__mp_main__"  # as in ``values.authors``, which is slow to import
_PARSERS: Final = frozenset({"configparser.ConfigParser", "configparser.RawConfigParser"})
_STEADY: Final = frozenset(  # packages whose equal values have equal pickles
    {"builtins", "collections", "datetime", "decimal", "fractions", "pathlib", "re", "uuid"}
    | {"zoneinfo", "array", "functools", "operator", "string", "time", "pickle", "numpy", "types"}
)
_BOUND: Final = "tidegraph.", "numpy.random.", "numba.", "matplotlib.figure", "h5py.", "pint."
_DEFINED: Final = type, types.FunctionType, types.BuiltinFunctionType, enum.Enum
_CALLS: Final = functools.partial, types.MethodType, types.BuiltinMethodType, type([].__len__)
_WRAPPERS: Final = staticmethod, classmethod, CACHED

_sorted_entries: Final[dict[Any, tuple[int, Any]]] = {}  # digests, by those of the stored ones


class _TooLargeError(Exception):
    pass


class Part(NamedTuple):
    """Something in a global that is described as a whole."""

    value: Any
    described: Any
    attribute: str  # the innermost that leads to it, if any does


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
            or any(
                (_by_contents if x[0] == LOCAL else leaf)(value) != x for value, x in self.leaves
            )
        )


class Global(NamedTuple):
    value: Any
    described: Any
    watch: Watch
    parts: dict[int, Part]  # by identity


def describe(value: Any, own: Container[str]) -> Global:
    """``own`` names the analyst's modules."""
    walk = _Walk(own)
    try:
        return Global(value, walk.describe(value), walk.watch, walk.parts)
    except (_TooLargeError, RecursionError):
        described = *leaf(value), id(value)
        return Global(
            value, described, _watch_all(value, own), {id(value): Part(value, described, "")}
        )


def _watch_all(value: Any, own: Container[str]) -> Watch:
    """For a value with too many parts to describe each."""
    watch, items, seen = Watch(), [value], set()
    for item in items:  # which grows
        if type(item) in _ATOMS or id(item) in seen:
            continue
        seen.add(id(item))
        views: list[Any] = []
        if issubclass(kind := type(item), dict):
            views += dict.keys(item), dict.values(item)
        elif issubclass(kind, list | tuple | set | frozenset):
            views.append(item)
        if kind.__module__ in own and (named := _dictionary_of(item)):
            views += named.keys(), named.values()
        if not (views or _is_fixed(item)) and has_digest(described := leaf(item)):
            watch.leaves.append((item, described))
        watch.add(*views)
        items += itertools.chain(*views)
    return watch


def is_whole(described: Any, sent: Container[int] = ()) -> bool:
    """Whether the value can be made from its description, and the parts with these identities."""
    if type(described) is not tuple or described[0] in (COPY, ABOVE):
        return True
    if described[0] == CODE:
        return is_whole(described[2], sent)
    if described[0] != HOLDER:
        return described[-1] in sent
    _, kind, items, attributes, _ = described
    return all(is_whole(x, sent) for x in (kind, *itertools.chain(*items), *attributes.values()))


def identities(described: Any) -> Iterator[int]:
    """Of the value and all that it holds, where their descriptions have them."""
    items = [described]
    for item in items:  # which grows
        if type(item) is tuple and item[2:]:
            yield item[-1]
            items += item[3].values() if item[0] in (HOLDER, CODE) else ()
            items += itertools.chain(*item[2]) if item[0] == HOLDER else ()


def shrunk(described: Any) -> Any:
    """With digests in place of all but the smallest copies."""
    if type(described) is not tuple:
        return described
    if described[0] == COPY and len(described[1]) > _SMALLEST_BYTES:
        return LARGE, xxh3_64(described[1]).intdigest(), (*described, 0)[2]
    if described[0] != HOLDER:
        return described
    _, kind, items, attributes, identity = described
    held = {name: shrunk(x) for name, x in attributes.items()}
    return HOLDER, kind, [(key, shrunk(x)) for key, x in items], held, identity


def merged(
    imported: Any, scripts: Any, edited: Any, caches: Container[str] | None, parts: dict[int, Part]
) -> Any:
    """The edited description, with the changes that the script has made to the imported one.

    ``caches`` are given if the edit bears on the value. What reading may have changed then goes.
    ``parts`` are the edited value's.
    """
    if type(imported) is type(scripts) and shrunk(imported) == shrunk(scripts):
        return edited
    three = imported, scripts, edited
    if not all(type(x) is tuple for x in three) or imported[-1] != scripts[-1]:
        return scripts  # it is another object
    if not all(x[0] in (HOLDER, CODE) and x[1] == edited[1] for x in three):
        is_assigned = caches is None or (edited[-1] in parts and is_data(parts[edited[-1]].value))
        return scripts if is_assigned or shrunk(imported)[:2] == shrunk(edited)[:2] else edited
    if caches is not None and "default_factory" in scripts[3]:
        return edited

    def entries(old: Any, own: Any, new: Any) -> dict[Any, Any]:
        return {
            key: merged(old[key], x, new[key], caches, parts) if key in old and key in new else x
            for key, x in own.items()
        } | {key: x for key, x in new.items() if key not in old and key not in own}

    items = scripts[2]
    if scripts[0] == HOLDER and scripts[1] in map(leaf, _DICTS):
        with contextlib.suppress(TypeError):  # a key that is a tuple
            items = list(entries(*(dict(x[2]) for x in three)).items())
    old, own = ({k: x for k, x in each[3].items() if k not in (caches or ())} for each in three[:2])
    return *scripts[:2], items, entries(old, own, edited[3]), scripts[-1]


def is_database(value: Any) -> bool:
    return name_of(type(value)) == "sqlite3.Connection"


def is_data(value: Any) -> bool:
    """An array or a table."""
    return type(value).__name__ in _DATA


def name_of(defined: Any) -> str:
    """Lambdas differ only in their lines, or in their code once an edit has moved those."""
    name = f"{defined.__module__}.{defined.__qualname__}"
    if type(defined) is not types.FunctionType:
        return name
    code = defined.__code__
    words = ascii([code.co_names, [x for x in code.co_consts if type(x) in _ATOMS]]).encode()
    return f"{name}:{code.co_firstlineno}:{zlib.crc32(code.co_code + words)}"


def unwrapped(value: Any) -> Any:
    while type(value) in _WRAPPERS:
        value = value.__wrapped__
    return value.dispatcher if type(value) is functools.singledispatchmethod else value


def is_generic(value: Any) -> bool:
    """Whether ``singledispatch`` made it."""
    is_wrapper = type(value) is types.FunctionType and value.__globals__ is vars(functools)
    return is_wrapper and "registry" in vars(value)


def attributes_of(value: Any) -> dict[str, Any]:
    """What a module, a class or an object holds, or a function, with its defaults and cells."""
    if is_generic(value):
        return {"<cases>": gc.get_referents(value.registry)[0]}
    if type(value) is types.FunctionType:
        found = {x: held for x in ("__defaults__", "__kwdefaults__") if (held := getattr(value, x))}
        found |= {name: x for name, x in vars(value).items() if str(name)[:2] != "__"}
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
    kept = () if issubclass(kind, type) else _OF_MODELS
    named = ((k, x) for k, x in found.items() if type(k) is str)
    found = {k: x for k, x in named if k in kept or not k[:2] == "__" == k[-2:]}
    return found | class_defaults.read(value) if issubclass(kind, type) else found


def is_getter(value: Any) -> bool:
    """Whether it is a cached function that needs no argument."""
    return type(value) is CACHED and needs_nothing(value.__wrapped__)


def needs_nothing(function: Any) -> bool:
    """Neither an argument nor a closure."""
    if type(function) is not types.FunctionType or function.__closure__:
        return False
    return function.__code__.co_argcount <= len(function.__defaults__ or ())


def kept_by(getter: Any) -> list[Any]:
    """What it would return, if it has that. Only the collector can see its entries."""
    parts = gc.get_referents(getter)
    if CACHED.cache_info(getter).maxsize is None:
        return [x[()] for x in parts if type(x) is dict and () in x]
    links = parts[1 : 1 + 3 * CACHED.cache_info(getter).currsize]
    return [x for key, x in zip(links[::3], links[1::3], strict=False) if key == ()]


def _dictionary_of(value: Any) -> Any:
    if issubclass(type(value), type):
        return vars(value)
    try:
        return object.__getattribute__(value, "__dict__")
    except AttributeError:
        return {}


class _Walk:
    def __init__(self, own: Container[str]) -> None:
        self.watch = Watch()
        self.parts: dict[int, Part] = {}
        self._attribute = ""
        self._own = own
        self._room = MOST_BYTES
        self._above: set[int] = set()

    def describe(self, value: Any) -> Any:
        self._spend(len(value) if type(value) in (str, bytes) else 0)
        if type(value) in _ATOMS:
            return value
        if id(value) in self._above:
            return ABOVE, id(value)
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
            home = inner.__module__ if is_generic(inner) else inner.__globals__.get("__name__")
            if home not in self._own:
                return None
            self.watch.add_cells(*inner.__closure__ or ())
        elif inner.__module__ not in self._own:
            return None
        held = self._attributes(inner)
        if is_getter(value):
            self.watch.add_cells(value)
            self.watch.add(*(x.values() for x in gc.get_referents(value) if type(x) is dict))
            for kept in filter(self._are_settings, kept_by(value)):
                held[KEPT] = self.describe(kept)
        return CODE, name_of(inner), self._definition(value), held, id(inner)

    def _are_settings(self, value: Any) -> bool:
        """Whether it can change, and is small and plain. Data would be digested for every graph."""
        items = [value]
        for item in items:  # which grows
            if self._bases_if_holder(item) is not None:
                items += dict.items(item) if issubclass(type(item), dict) else ()
                items += item if issubclass(type(item), list | tuple | set | frozenset) else ()
                items += attributes_of(item).values()
            elif item is value or not _is_plain(item):
                return False
            if len(items) > _MOST_SETTINGS:
                return False
        return True

    def _bases_if_holder(self, value: Any) -> list[Any] | None:
        """Those that are not the analyst's."""
        kind = type(value)
        bases = [x for x in kind.__mro__[:-1] if x.__module__ not in ("abc", "typing")]
        others: list[Any] = [x for x in bases if x.__module__ not in self._own]
        if not bases or not (
            name_of(kind) in _PARSERS
            or (kind in (set, frozenset) and self._has_known_members(value))
            or all(x in (*_DICTS, list, tuple) or name_of(x) in _OPEN | _MODELS for x in others)
        ):
            return None
        return others

    def _holder(self, value: Any) -> Any:
        if (others := self._bases_if_holder(value)) is None:
            return None
        kind = type(value)
        items: list[tuple[Any, Any]] = []
        if issubclass(kind, dict):
            self.watch.add(dict.keys(value), dict.values(value))
            items = list(others[0].items(value))
        elif issubclass(kind, list | tuple | set | frozenset):
            self.watch.add(value)
            items = list(enumerate(value))
        described = [(self.describe(key), self.describe(item)) for key, item in items]
        return HOLDER, leaf(kind), described, self._attributes(value), id(value)

    def _has_known_members(self, members: Any) -> bool:
        """Others may be equal only to themselves, as ``nan`` is, and have no place to go by."""
        parts = (x for each in members for x in (each if type(each) is tuple else [each]))
        is_plain = all(type(x) in _ATOMS and x == x for x in parts)
        return is_plain or any(type(x).__module__ in self._own for x in members)

    def _attributes(self, value: Any) -> dict[str, Any]:
        if type(value) not in (dict, list, tuple):
            self.watch.add((named := _dictionary_of(value)).keys(), named.values())
            self.watch.add_cells(*[value] * hasattr(type(value), "__slots__"))
        outer, found = self._attribute, {}
        for name, held in attributes_of(value).items():
            self._attribute = name
            found[name] = self.describe(held)
        self._attribute = outer
        return found

    def _definition(self, value: Any) -> Any:
        return described if (described := leaf(value))[0] == COPY else self._part(value, described)

    def _leaf(self, value: Any) -> Any:
        described, is_fixed = leaf(value), _is_fixed(value)
        if has_digest(described) and not is_fixed:
            self.watch.leaves.append((value, described))
        self._spend(len(described[1]) if described[0] == COPY else 0)
        return described if is_fixed and described[0] == COPY else self._part(value, described)

    def _part(self, value: Any, described: Any) -> Any:
        self.parts[id(value)] = part = Part(value, (*described, id(value)), self._attribute)
        return part.described


def _is_plain(value: Any) -> bool:
    if type(value) in _ATOMS or name_of(type(value)) == "numpy.ndarray":
        return max(sys.getsizeof(value), getattr(value, "nbytes", 0)) < _SMALLEST_BYTES
    return _is_fixed(value) and leaf(value)[0] == COPY


def _is_fixed(value: Any) -> bool:
    if name_of(kind := type(value)) == "numpy.ndarray":
        return bool(value.nbytes > MOST_BYTES and not value.flags.writeable)
    if kind in _CALLS and not isinstance(getattr(value, "__self__", 0), types.ModuleType | type):
        return False  # for what it holds
    is_hashed = kind.__hash__ is not None and package_of(value) in {*_STEADY, "logging"}
    return is_hashed or issubclass(kind, _DEFINED)


def package_of(value: Any) -> str:
    return str(type(value).__module__).partition(".")[0]


def leaf(value: Any) -> tuple[int, Any]:
    """Describe a value as a whole."""
    sink = _Sink()
    try:
        _Pickler(sink).dump(value)
    except _TooLargeError:
        return _by_contents(value)
    except Exception:
        return _as_local(value)
    if sink.size <= MOST_BYTES:
        return COPY, b"".join(sink.parts)
    return LARGE, sink.digest.intdigest()


def _by_contents(value: Any) -> tuple[int, Any]:
    """For a large value whose pickle may differ from an equal one's."""
    with contextlib.suppress(Exception):
        contents, is_comparable = _contents_of(value)
        if (described := leaf(contents))[0] != LOCAL:
            digest = xxh3_64(pickle.dumps(described)).intdigest()
            mark = f"{name_of(type(value))} {_outline_of(value)} {digest}"
            return (LARGE, digest) if is_comparable else (LOCAL, mark)
    return _as_local(value)


def _as_local(value: Any) -> tuple[int, Any]:
    """With a database's count of changes, or a digest of what xarray has loaded so far."""
    if is_database(value):
        with contextlib.suppress(Exception):  # it has been closed
            return LOCAL, f"{name_of(type(value))} {value.total_changes}"
    if package_of(value) != "xarray":
        return LOCAL, name_of(type(value))
    with contextlib.suppress(Exception):
        variables, contents = _variables_of(value).values(), [value.attrs]
        for x in variables:
            is_watched = x._in_memory and x.nbytes <= _MOST_LOADED
            contents += x.attrs, x.values if is_watched else x.chunks and x.data.name
        digest = xxh3_64(ascii([shrunk(leaf(x)) for x in contents]).encode()).intdigest()
        return LOCAL, f"{name_of(type(value))} {_outline_of(value)} {digest} open"
    return LOCAL, name_of(type(value))


def _outline_of(value: Any) -> int:
    """A digest of what loading does not change."""
    variables = _variables_of(value).items() if package_of(value) == "xarray" else ()
    outline = [(name, x.dims, x.shape, x.encoding.get("source")) for name, x in variables]
    return zlib.crc32(ascii(outline).encode())


def _variables_of(value: Any) -> dict[Any, Any]:
    variables = {**value.coords.variables, **getattr(value, "variables", {})}
    return variables | ({"": value.variable} if type(value).__name__ == "DataArray" else {})


def is_altered(before: Any, now: Any) -> bool:
    """Whether a ``LOCAL`` has changed in place, and not merely by being loaded."""
    if before[0] != LOCAL or not has_digest(before):
        return False
    telling = slice(2 if before[1].endswith(" open") else None)
    return bool(before[1].split()[telling] != now[1].split()[telling])


def has_digest(described: Any) -> bool:
    """A ``LOCAL`` may have one after its class's name, which shows only whether it has changed."""
    return bool(described[0] != LOCAL or " " in described[1])


def _contents_of(value: Any) -> tuple[Any, bool]:
    """Of a large table, labelled or sparse array or model, and whether another's would be equal.

    Each process loads as much of a file as it needs. Raises for anything else.
    """
    if package_of(value) == "pandas":
        rows = sys.modules["pandas"].util.hash_pandas_object(value).to_numpy()
        return (rows, list(map(str, getattr(value, "columns", ())))), True
    if type(value).__module__.startswith("scipy.sparse._"):
        return _entries_of(value), False
    if hasattr(type(value), "fit"):
        steps = [value, *dict(vars(value).get("steps", ())).values()]
        return [id(x) for step in steps for x in vars(step).values()], False
    variables = _variables_of(value)
    if not all(x._in_memory for x in variables.values()):
        raise ValueError("it has not been loaded")
    is_read = any("source" in x.encoding for x in variables.values())
    notes = (x for holder in (value, *variables.values()) for x in holder.attrs.items())
    steady = [(name, x) for name, x in notes if name == "units" or type(x) is int]
    return [steady, *((name, x.dims, x.values) for name, x in variables.items())], not is_read


def _entries_of(matrix: Any) -> tuple[int, Any]:
    """A sparse one's, as they will be once a reader has had SciPy sort them and sum duplicates."""

    def as_stored(each: Any) -> Any:
        places = each.coords if each.format == "coo" else (each.indices, each.indptr)
        return shrunk(leaf([each.shape, each.data, *places]))

    stored = as_stored(matrix)
    if stored not in _sorted_entries:
        if not (tidy := copy.copy(matrix)).has_canonical_format:
            (tidy := copy.deepcopy(matrix)).sum_duplicates()
        _sorted_entries[stored] = as_stored(tidy)
    return _sorted_entries[stored]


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
        if kind in (set, frozenset) or kind.__module__ == "tidegraph.values.sets":
            return set if issubclass(kind, set) else frozenset, sorted(value, key=repr)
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
        if issubclass(kind, type) and _decorated(place := name_of(value)) is value:
            return _decorated, place
        if not (issubclass(kind, _DEFINED) or package_of(value) in _STEADY):
            self._sink.is_steady = False
        return None


def _decorated(place: str) -> Any:
    """The class whose name a decorator has given to something that holds it, as for a singleton."""
    module, _, name = place.rpartition(".")
    holder = _dictionary_of(sys.modules.get(module)).get(name)
    held = () if issubclass(type(holder), type) else attributes_of(holder).values()
    return next((x for x in held if issubclass(type(x), type) and name_of(x) == place), None)


def is_scripts(value: Any) -> bool:
    """Whether the script has defined it or its class. A wrapper may claim another module."""
    if type(inner := unwrapped(value)) is types.FunctionType:
        return inner.__module__ in _SCRIPT or inner.__globals__.get("__name__") in _SCRIPT
    return bool((inner if issubclass(type(inner), type) else type(inner)).__module__ in _SCRIPT)


def _is_bound(value: Any) -> bool:
    """To its process, so that a copy would not do in its place."""
    if issubclass(kind := type(value), _DEFINED):
        return is_scripts(value)
    package, name = package_of(value), name_of(kind)
    if kind is object or package in _SCRIPT or name.startswith((*_BOUND, "numpy.memmap")):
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


def open_log(path: str, encoding: str, is_closed: bool) -> io.TextIOWrapper:
    """One that the script has open. An executor never closes it, so nothing is held back."""
    file = io.FileIO(os.open(os.devnull if is_closed else path, os.O_WRONLY | os.O_APPEND), "a")
    file.name = path
    log = io.TextIOWrapper(file, encoding, write_through=True)
    if is_closed:
        log.close()
    return log
