"""Pickle a few library objects that Dask graphs often hold, and that pickle badly or never."""

import contextlib
import functools
import gc
import importlib
import io
import operator
import os
import pkgutil
import sys
import types
from collections.abc import Callable
from typing import Any, Final, NoReturn

from tidegraph import kernel
from tidegraph.errors import GraphError
from tidegraph.values import memory_stores, units, zip_stores

# ``random.random`` and ``numpy.random.normal`` are methods of one generator in each process. Given
# a copy of the client's, every task would draw the same numbers.
_SHARED_GENERATORS: Final = {
    "Random": ("random", "_inst"),
    "RandomState": ("numpy.random.mtrand", "_rand"),
}
_MOST_SENT: Final = 1 << 30  # bytes

by_name: Final[dict[str, Callable[[Any], Any]]] = {}
"""More reducers, by the name of a class, for what only a client knows how to send."""


def reduce_foreign(obj: Any) -> Any:
    """A reduction for ``obj``, or ``NotImplemented``."""
    kind = type(obj)
    if kind.__name__ == "ufunc" and kind.__module__ == "numpy":
        if obj.__name__.endswith(" (vectorized)"):
            import numpy

            # Only the collector can see the function that ``frompyfunc`` wrapped.
            function = next(filter(callable, gc.get_referents(obj)))
            named = {} if obj.identity is None else {"identity": obj.identity}
            return functools.partial(numpy.frompyfunc, **named), (function, obj.nin, obj.nout)
    elif kind.__name__ in _SHARED_GENERATORS:
        module, name = _SHARED_GENERATORS[kind.__name__]
        if obj is getattr(sys.modules.get(module), name, None):
            return pkgutil.resolve_name, (f"{module}:{name}",)
    elif kind.__name__ == "FsspecStore" and kind.__module__.startswith("zarr."):
        if contents := memory_stores.contents(obj):
            return memory_stores.rebuild, (contents, kind, vars(obj))
    elif kind.__name__ == "ZipStore" and kind.__module__.startswith("zarr."):
        if (reduced := zip_stores.reduce(obj)) is not NotImplemented:
            return reduced
    elif kind.__name__ == "ZipFileSystem" and kind.__module__.startswith("fsspec."):
        if obj.mode != "r":
            raise GraphError(
                "a zip archive that is open for writing cannot be written from another process. "
                "Write to a folder, or call compute() first and write the result from here"
            )
    elif kind.__name__ == "S3File" and kind.__module__.startswith("s3fs."):
        # Its own pickle has neither the version that was opened, nor the condition that tells it.
        names = "version_id", "read_kw", "req_kw"
        reopen, (*given, options) = obj.__reduce__()[:2]
        if obj.version_id and obj.fs.version_aware and isinstance(options, dict):
            options = options | {"version_id": obj.version_id}  # there may be no latest one
        return reopen, (*given, options), {k: v for k, v in vars(obj).items() if k in names}
    elif kind.__module__ == "h5py._hl.dataset" and kind.__name__ == "Dataset":
        file = obj.file
        if file.mode == "r" and file.driver == "sec2":  # an ordinary file, which nobody changes
            if path := _path_of(file):
                return _open_hdf5, (path, obj.name)
            if obj.nbytes > _MOST_SENT:
                raise OSError(f"{file.filename} was replaced or removed after it was opened")
            return operator.getitem, ([obj[...]], 0)  # which only this process can still read
    elif kind is io.TextIOWrapper:
        if not obj.closed and obj.readable() and obj.seekable() and obj is not sys.stdin:
            return _reduce_text(obj)
    elif issubclass(kind, types.ModuleType) and kind is not types.ModuleType:
        if sys.modules.get(name := obj.__name__) is obj and kind.__reduce__ is object.__reduce__:
            return importlib.import_module, (name,)
    elif kind.__name__ == "Quantity" and hasattr(kind, "_REGISTRY") and "pint" in sys.modules:
        make, arguments = obj.__reduce__()
        travels = obj._REGISTRY is sys.modules["pint"].get_application_registry().get()
        redefined = {} if travels else units.redefined(obj._REGISTRY)
        return _checked_quantity, (make, arguments, _in_base_units(obj), redefined)
    return by_name[kind.__name__](obj) if kind.__name__ in by_name else NotImplemented


def newline_of(file: Any) -> str | None:
    """As it was opened, which only the collector can see."""
    found = (x for x in gc.get_referents(file) if type(x) is str and x in ("", "\n", "\r", "\r\n"))
    return next(found, None)


def _reduce_text(file: Any) -> Any:
    """A file's position counts bytes, and its copy's counts characters."""
    told, left = file.tell(), len(file.read())
    file.seek(0)
    text, newline = file.read(), newline_of(file)
    file.seek(told)
    ends = [newline] if newline is not None and "\r" in (newline or text) else []
    if not (file.writable() or ends) and told == len(text) - left:
        return NotImplemented  # cloudpickle's copy is right, and results have its bytes
    return _FileCopy, (text, len(text) - left, getattr(file, "name", None), *ends)


class _FileCopy(io.StringIO):
    """The text of an open file. cloudpickle's copy would take writes, which nobody would see."""

    def __init__(self, text: str, position: int, name: Any, *newline: str) -> None:
        # Unlike its constructor, this leaves the ends of lines as they are.
        self.__setstate__((text, *(newline or "\n"), position, None))  # type: ignore[attr-defined]
        self.name, self._newline = name, newline

    def __reduce__(self) -> Any:
        return _FileCopy, (self.getvalue(), self.tell(), self.name, *self._newline)

    def write(self, *_: Any) -> NoReturn:
        raise GraphError(
            f"this is a copy of {self.name}, which is open in another process: pass its path"
        )

    truncate = write


def _path_of(file: Any) -> str:
    """Where an open HDF5 file is now. Its old name may have come to mean another."""
    descriptor = file.id.get_vfd_handle()
    names = [os.fsdecode(file.filename)]
    with contextlib.suppress(OSError):
        names.append(kernel.path_of(descriptor))
    for name in names:
        with contextlib.suppress(OSError):
            if os.path.samestat(os.stat(name), os.fstat(descriptor)):
                return os.path.join(os.getcwd(), name) if not os.path.isabs(name) else name
    return ""


def _open_hdf5(path: str, name: str) -> Any:
    import h5py

    return h5py.File(path, "r")[name]


def _in_base_units(quantity: Any) -> str:
    factor, base = quantity._REGISTRY.get_base_units(quantity._units)
    powers = sorted((name, float(power)) for name, power in base._units.items())
    return f"{float(factor or 0):.12g} {powers}"


def _checked_quantity(
    make: Any, arguments: tuple[Any, ...], meaning: str, redefined: dict[str, str]
) -> Any:
    """Pint's pickles name only the units, which each process looks up in its own registry."""
    quantity = make(*arguments)
    known = quantity._REGISTRY._units
    checks = [(name, there, units.meaning(known.get(name))) for name, there in redefined.items()]
    for name, there, here in [(quantity.units, meaning, _in_base_units(quantity)), *checks]:
        if here != there:
            raise ValueError(
                f"the unit {name} was {there} where this quantity was made, and is {here} here. "
                "Make its registry pint's application registry"
            )
    return quantity
