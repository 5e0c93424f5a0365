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

from tidegraph.values import arrays, definitions, randomness, sharing
from tidegraph.values.foreign import reduce_foreign

_CACHES: Final = {
    "pandas": "_cache",
    "xarray": "_cache",
    "scipy": "_has_sorted_indices _has_canonical_format _transform _vertex_to_simplex "
    "_vertex_neighbor_vertices",
    "dask": "_cached_keys _cached_dict _dims _to_dict _all_external_keys",
}
"""The attributes that these libraries fill when an object is read. Any other change counts."""

_CONTAINERS: Final = (dict, list, tuple, set)
_ATOMS: Final = frozenset({int, float, bool, str, bytes, type(None)})
_ATTEMPTS: Final = (1 << 18, True), (1 << 27, False), (math.inf, True)
"""Bytes of objects. A memo takes most of a pickler's time, but cycles and much sharing need it."""

# For more than this xxhash lets other threads run. To wait for them after each of a model's many
# arrays would take far longer than the hashing.
_HELD_BYTES: Final = 1 << 16
_LONG_BYTES: Final = 1 << 24

_counter: Final = itertools.count()
_numbers: Final = weakref.WeakKeyDictionary[Any, int]()  # since an id may be used again


class Digest:
    """Of a value, less the insides of functions and classes.

    One that is ``outward`` also leaves out where objects keep their caches, which reading fills.
    One that is ``raw`` is quicker, but also changes with the padding in an array's records.
    """

    def __init__(
        self, value: Any, *, outward: bool = False, raw: bool = False, reads_files: bool = True
    ) -> None:
        self.value: bytes | None = None  # if it can be pickled
        for limit, has_memo in _ATTEMPTS:
            reader = (_Outward if outward else _Raw if raw else _Reader)(_Sink(limit))
            reader.fast, reader.reads_files = not has_memo, reads_files
            try:
                reader.dump(value)
                self.value = reader.sink.state.digest()
            except Exception as error:
                if isinstance(error, _TooLarge) or not has_memo:
                    continue
            break
        self.functions, self.has_graph = reader.functions, reader.has_graph
        self.size = reader.sink.size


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
        self._for_objects, self.size = of_objects, 0

    def write(self, data: Any) -> None:
        self._for_objects -= len(data)
        self.size += len(data)
        if self._for_objects < 0:
            raise _TooLarge
        self.state.update(data)

    def add(self, buffer: pickle.PickleBuffer) -> None:
        self.size += len(data := buffer.raw())
        own, step = xxh3_128(), _HELD_BYTES if len(data) < _LONG_BYTES else len(data)
        for start in range(0, len(data), step):
            own.update(data[start : start + step])
        self.state.update(own.digest())


class _Reader(pickle.Pickler):
    """Unlike the picklers that send values, it gives no names to what it meets."""

    dispatch_table = cloudpickle.Pickler.dispatch_table
    reads_files = True  # that are mapped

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
            if not self.reads_files and type(sharing.owner(obj)).__name__ == "memmap":
                return int, (obj.shape,)
            is_objects = obj.dtype.kind == "O" and kind.__name__ == "ndarray"
            if is_objects and set(map(type, items := obj.ravel().tolist())) <= _ATOMS:
                return int, (pickle.PickleBuffer(marshal.dumps([obj.shape, items], 2)),)
            return arrays.reduce_array(obj)
        if randomness.is_generator(obj) or randomness.is_copy(obj):
            return int, (randomness.save(obj),)
        if str(kind.__module__).startswith("dask.") and hasattr(kind, "__dask_graph__"):
            self.has_graph = True
        return reduce_foreign(obj) if kind.__module__ == "h5py._hl.dataset" else NotImplemented


class _Raw(_Reader):
    def reducer_override(self, obj: Any) -> Any:
        is_array = type(obj) is getattr(sys.modules.get("numpy"), "ndarray", None)
        return (
            NotImplemented
            if is_array and not obj.dtype.hasobject
            else super().reducer_override(obj)
        )


class _Outward(_Reader):
    """Sees all but cached properties and some libraries' caches."""

    def reducer_override(self, obj: Any) -> Any:
        kind = type(obj)
        if (reduced := super().reducer_override(obj)) is not NotImplemented:
            return reduced
        is_standard = str(kind.__module__).partition(".")[0] in sys.stdlib_module_names
        if is_standard or issubclass(kind, _CONTAINERS) or kind in self.dispatch_table:
            return NotImplemented
        if type(reduced := obj.__reduce_ex__(5)) is str or len(reduced) < 3:
            return reduced
        packages = {str(x.__module__).partition(".")[0] for x in kind.__mro__}
        caches = [name for x in packages for name in _CACHES.get(x, "").split()]

        def matters(name: Any, value: Any) -> bool:
            if caches and (name in caches or value is None or (type(value) is dict and not value)):
                return False
            return type(getattr(kind, str(name), None)) is not functools.cached_property

        parts = reduced[2] if type(reduced[2]) is tuple else (reduced[2],)
        state = [[y for y in x.items() if matters(*y)] if type(x) is dict else x for x in parts]
        state = [x for x in state if x is not None and (type(x) is not list or x)]
        return *reduced[:2], state, *reduced[3:]
