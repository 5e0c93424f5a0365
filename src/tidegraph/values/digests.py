"""Tell whether an object has changed, within one process, by pickling it to nowhere."""

import contextlib
import itertools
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

_counter: Final = itertools.count()
_numbers: Final = weakref.WeakKeyDictionary[Any, int]()  # since an id may be used again


class Digest:
    """Of a value, less the insides of functions and classes.

    Objects take far longer than the memory of arrays, so each has a limit, in bytes.
    """

    def __init__(
        self, value: Any, of_objects: float = math.inf, of_arrays: float = math.inf
    ) -> None:
        self.value: bytes | None = None  # if it can be pickled, within the limits
        self.is_large = False
        reader = _Reader(_Sink(of_objects, of_arrays))
        try:
            reader.dump(value)
            self.value = reader.sink.state.digest()
        except Exception as error:
            self.is_large = isinstance(error, _TooLarge)
        self.functions, self.buffers = reader.functions, reader.sink.buffers
        self.has_graph = reader.has_graph


def ids_within(value: Any, of_objects: float) -> set[int]:
    """Of what it holds, as far as the limit, other than through functions and classes."""
    reader = _Reader(_Sink(of_objects, math.inf), reads_arrays=False)
    with contextlib.suppress(Exception):
        reader.dump(value)
    return set(reader.memo.copy())


class _TooLarge(Exception):
    pass


class _Sink:
    def __init__(self, of_objects: float, of_arrays: float) -> None:
        self.state = xxh3_128()
        self.buffers: set[bytes] = set()  # a digest of each
        self._for_objects, self.for_arrays = of_objects, of_arrays

    def write(self, data: Any) -> None:
        self._for_objects -= len(data)
        if self._for_objects < 0:
            raise _TooLarge
        self.state.update(data)

    def add(self, buffer: pickle.PickleBuffer) -> None:
        self.for_arrays -= len(data := buffer.raw())
        if self.for_arrays < 0:
            raise _TooLarge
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
            if arrays.without_repeats(obj).nbytes > self.sink.for_arrays:
                raise _TooLarge
            return arrays.reduce_array(obj)
        if randomness.is_generator(obj) or randomness.is_copy(obj):
            return int, (randomness.save(obj),)
        if str(kind.__module__).startswith("dask.") and hasattr(kind, "__dask_graph__"):
            self.has_graph = True
        return reduce_foreign(obj) if kind.__module__ == "h5py._hl.dataset" else NotImplemented
