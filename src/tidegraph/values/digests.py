"""Tell whether an object has changed, within one process, by pickling it to nowhere."""

import contextlib
import functools
import itertools
import marshal
import math
import pickle
import sys
import types
import weakref
from typing import Any, Final

import cloudpickle
from xxhash import xxh3_128

from tidegraph.values import arrays, definitions, randomness
from tidegraph.values.foreign import reduce_foreign

_IMMUTABLE_TYPE: Final = 1 << 8
_CACHING: Final = frozenset({"pandas", "xarray", "scipy", "dask"})  # in private attributes
_NO_CACHES: Final = frozenset(
    {"_variables", "_variable", "_coords", "_attrs", "_name", "_encoding", "_shape"}
)
_CONTAINERS: Final = (dict, list, tuple, set)
_ATOMS: Final = frozenset({int, float, bool, str, bytes, type(None)})
_ATTEMPTS: Final = (1 << 18, True), (1 << 27, False), (math.inf, True)
"""Bytes of objects. A memo takes most of a pickler's time, but cycles and much sharing need it."""

_counter: Final = itertools.count()
_numbers: Final = weakref.WeakKeyDictionary[Any, int]()  # since an id may be used again


class Digest:
    """Of a value, less the insides of functions and classes.

    One that is ``outward`` also leaves out where objects keep their caches, which reading fills.
    """

    def __init__(self, value: Any, *, outward: bool = False) -> None:
        self.value: bytes | None = None  # if it can be pickled
        for limit, has_memo in _ATTEMPTS:
            reader = (_Outward if outward else _Reader)(_Sink(limit))
            reader.fast = not has_memo
            try:
                reader.dump(value)
                self.value = reader.sink.state.digest()
            except Exception as error:
                if isinstance(error, _TooLarge) or not has_memo:
                    continue
            break
        self.functions, self.has_graph = reader.functions, reader.has_graph
        self.size, self.buffers = reader.sink.size, reader.sink.buffers


def ids_within(value: Any, of_objects: float) -> set[int]:
    """Of what it holds, as far as the limit, other than through functions and classes."""
    reader = _Reader(_Sink(of_objects), reads_arrays=False)
    with contextlib.suppress(Exception):
        reader.dump(value)
    return set(reader.memo.copy())


class _TooLarge(Exception):
    pass


class _Sink:
    def __init__(self, of_objects: float) -> None:
        self.state = xxh3_128()
        self.buffers: set[bytes] = set()  # a digest of each
        self._for_objects, self.size = of_objects, 0

    def write(self, data: Any) -> None:
        self._for_objects -= len(data)
        self.size += len(data)
        if self._for_objects < 0:
            raise _TooLarge
        self.state.update(data)

    def add(self, buffer: pickle.PickleBuffer) -> None:
        self.size += len(data := buffer.raw())
        self.buffers.add(digest := xxh3_128(data).digest())
        self.state.update(digest)


class _Reader(pickle.Pickler):
    """Unlike the picklers that send values, it gives no names to what it meets."""

    dispatch_table = cloudpickle.Pickler.dispatch_table

    def __init__(self, sink: _Sink, reads_arrays: bool = True) -> None:
        super().__init__(sink, 5, buffer_callback=sink.add if reads_arrays else lambda _: None)
        self.sink, self._reads_arrays = sink, reads_arrays
        self.functions: list[Any] = []
        self.has_graph = False  # whether it has met one of Dask's collections

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if obj is int:
            return NotImplemented
        if kind is definitions.CACHED:
            return int, (obj.__wrapped__,), definitions.entries_of(obj)
        if issubclass(kind, type | types.FunctionType | types.ModuleType):
            self.functions += [obj] * (kind is types.FunctionType)
            registry = vars(obj).get("registry") if kind is types.FunctionType else None
            dispatched = dict(registry) if type(registry) is types.MappingProxyType else None
            return int, (_numbers.setdefault(obj, next(_counter)),), dispatched
        if issubclass(kind, getattr(sys.modules.get("numpy"), "ndarray", ())):
            if not (self._reads_arrays or obj.dtype.hasobject):
                return int, ()
            is_objects = obj.dtype.kind == "O" and kind.__name__ == "ndarray"
            if is_objects and set(map(type, items := obj.ravel().tolist())) <= _ATOMS:
                return int, (pickle.PickleBuffer(marshal.dumps([obj.shape, items], 2)),)
            return arrays.reduce_array(obj)
        if randomness.is_generator(obj) or randomness.is_copy(obj):
            return int, (randomness.save(obj),)
        if str(kind.__module__).startswith("dask.") and hasattr(kind, "__dask_graph__"):
            self.has_graph = True
        return reduce_foreign(obj) if kind.__module__ == "h5py._hl.dataset" else NotImplemented


class _Outward(_Reader):
    """Sees all but cached properties and some libraries' caches, which are filled but not changed.

    So its ``buffers`` are those libraries' numbers and text, as a whole digest's are arrays.
    """

    def __init__(self, sink: _Sink) -> None:
        super().__init__(sink, reads_arrays=False)

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if (reduced := super().reducer_override(obj)) is not NotImplemented:
            return reduced
        is_standard = str(kind.__module__).partition(".")[0] in sys.stdlib_module_names
        if is_standard or kind.__flags__ & _IMMUTABLE_TYPE or issubclass(kind, _CONTAINERS):
            return NotImplemented
        caches = any(str(x.__module__).partition(".")[0] in _CACHING for x in kind.__mro__)
        hooks = "__getstate__", "__reduce__", "__reduce_ex__"
        if not caches and any(getattr(kind, x) is not getattr(object, x) for x in hooks):
            return NotImplemented
        state: Any = object.__getstate__(obj)
        parts = state if type(state) is tuple else (state,)
        items = [item for part in parts for item in (part or {}).items()]
        self.sink.buffers.update(
            xxh3_128(marshal.dumps(item, 2)).digest()
            for item in items
            if caches and item[1] is not None and type(item[1]) in _ATOMS
        )
        public = [
            (name, value)
            for name, value in items
            if not (caches and name[:1] == "_")
            or (name in _NO_CACHES and (type(value) is not dict or value))
            if value is not None
            and type(getattr(kind, name, None)) is not functools.cached_property
        ]
        axes = obj.axes if caches and "_mgr" in getattr(obj, "__dict__", ()) else ()
        return int, (), (public, [(list(x.names), getattr(x, "_range", None)) for x in axes])
