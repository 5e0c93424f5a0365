"""What each process must have its own of, by type, for ``images``. Each entry gives a reduction."""

import ast
import concurrent.futures
import contextvars
import functools
import gc
import logging
import pkgutil
import struct
import sys
import threading
import types
import typing
import weakref
from collections.abc import Callable, Container
from typing import Any, Final

from tidegraph.values import units
from tidegraph.values.imaging import image_numba, open_files

IsWhole = Callable[[Any], bool]

on_entry: list[Callable[[], object]] = []
"""In an executor: what the thread that runs tasks calls when this image becomes the running one."""


def reduce(obj: Any, own: Container[str], is_whole: IsWhole) -> Any:
    """A reduction, or ``NotImplemented``. Raises ``TypeError`` for what must not be copied."""
    if issubclass(kind := type(obj), type):
        registry = vars(obj).get("_REGISTRY") if obj.__module__.startswith("pint") else None
        return NotImplemented if registry is None else (getattr, (registry, obj.__name__))
    if issubclass(kind, threading.local):
        return _local(obj, is_whole)
    if (entry := _entry_for(kind)) is _registry:
        return _registry(obj, own)
    return entry(obj) if entry else NotImplemented


def has_entry(kind: type) -> bool:
    return _entry_for(kind) is not None


def _entry_for(kind: type) -> Any:
    names = (f"{str(x.__module__).partition('.')[0]}.{x.__name__}" for x in kind.__mro__)
    return next(filter(None, map(_TABLE.get, names)), None)


def _refused(why: str) -> Callable[[Any], Any]:
    def refuse(_: Any) -> Any:
        raise TypeError(why)

    return refuse


def _path(path: Any) -> Any:
    """As one text, for ``image_loading.PATH``."""
    is_plain = type(path).__module__.partition(".")[0] == "pathlib"
    return (type(path), (str(path),)) if is_plain else NotImplemented


def _proxy(proxy: Any) -> Any:
    return types.MappingProxyType, tuple(gc.get_referents(proxy))


def _file_handler(handler: Any) -> Any:
    return object.__new__, (type(handler),), vars(handler) | {"mode": "a"}


def _logger(logger: Any) -> Any:
    if logger is logging.root:
        return logging.getLogger, ()
    if logging.root.manager.loggerDict.get(name := logger.name) is logger:
        return logging.getLogger, (name,)
    return object.__new__, (type(logger),), vars(logger) | {"_cache": {}}


def _logurus(core: Any) -> Any:
    """Which ``logger.bind`` shares, and whose sinks travel as settings."""
    is_shared = core is sys.modules["loguru"].logger._core
    return (pkgutil.resolve_name, ("loguru:logger._core",)) if is_shared else NotImplemented


def _local(local: Any, is_whole: IsWhole) -> Any:
    """Tasks have the submitting thread's values. They make any others again, as a thread would."""
    state = {name: x for name, x in vars(local).items() if is_whole(x)}
    is_partial = len(state) < len(vars(local))
    return _new_local, (type(local),), (state, is_partial), None, None, _fill_local


def _new_local(kind: Any) -> Any:
    return threading.local.__new__(kind)


def _fill_local(local: Any, how: tuple[dict[str, Any], bool]) -> None:
    def fill() -> None:
        if how[1]:
            local.__init__()
        vars(local).update(how[0])

    on_entry.append(fill)


def _variable(variable: Any) -> Any:
    try:
        named = {"default": contextvars.Context().run(variable.get)}
    except LookupError:
        named = {}
    values = [variable.get()] if variable in contextvars.copy_context() else []
    make: Any = functools.partial(contextvars.ContextVar, **named)
    return make, (variable.name,), values, None, None, _fill_variable


def _fill_variable(variable: Any, values: list[Any]) -> None:
    on_entry.extend(functools.partial(variable.set, x) for x in values)


def _threads(pool: Any) -> Any:
    how = pool._max_workers, pool._thread_name_prefix, pool._initializer, pool._initargs
    return concurrent.futures.ThreadPoolExecutor, how


def _queue(queue: Any) -> Any:
    """No thread would read the copy."""
    if queue.not_empty._waiters:
        raise TypeError("a thread of the script reads it")
    return NotImplemented


def _registry(registry: Any, own: Container[str] = ()) -> Any:
    pint = sys.modules["pint"]
    if registry is pint.get_application_registry().get():
        home = units.read(pint).get("home", "").partition(":")[0]
        if home not in own:
            return _application_registry, ()
    names = [x for x in units._OPTIONS if hasattr(type(registry), x) or x in vars(registry)]
    changes = {x: getattr(registry, x) for x in names}, units._changes(registry)
    usual = units._pristine()._contexts
    added = {x.name: x for x in registry._contexts.values() if x.name not in usual}
    active = [(x.name, x.defaults) for x in reversed(registry._active_ctx.contexts)]
    rest = registry.formatter.default_format, registry.preprocessors, [*added.values()], active
    made = registry.non_int_type, *changes, registry._filename != ""
    return _new_registry, made, rest, None, None, _fill_registry


def _fill_registry(registry: Any, rest: tuple[str, Any, list[Any], list[Any]]) -> None:
    registry.formatter.default_format, registry.preprocessors, added, active = rest
    for context in added:
        registry.add_context(context)
    for name, defaults in active:
        registry.enable_contexts(name, **defaults)


def _application_registry() -> Any:
    import pint

    return pint.get_application_registry().get()  # type: ignore[no-untyped-call]


def _new_registry(numbers: type, *changes: Any) -> Any:
    import pint

    registry: Any = pint.UnitRegistry(non_int_type=numbers)
    units._install(registry, *changes)
    return registry


def _weak(reference: Any) -> Any:
    """One that is dead refers to something that dies at once."""
    if (held := reference()) is None:
        return weakref.ref, (set(),)
    return weakref.WeakMethod if type(reference) is weakref.WeakMethod else weakref.ref, (held,)


def _weak_table(table: Any) -> Any:
    return type(table), (), None, None, iter(list(table.items()))


def _wrapper(wrapper: Any) -> Any:
    """One of wrapt's, which passes for the function in it. Its own attributes have a prefix."""
    if wrapper._self_parent is not None:
        raise TypeError("it is a bound method under a wrapt decorator")
    own = (x for x in gc.get_referents(wrapper) if type(x) is dict)
    state = {k: x for each in own for k, x in each.items() if k.startswith("_self_")}
    made = type(wrapper), wrapper.__wrapped__, wrapper._self_wrapper, wrapper._self_enabled
    return _new_wrapper, made, (None, state) if state else None


def _new_wrapper(kind: Any, *arguments: Any) -> Any:
    base = [x for x in kind.__mro__ if x.__name__ == "FunctionWrapper"][-1]
    base.__init__(made := base.__new__(kind), *arguments)
    return made


def _type_parameter(parameter: Any) -> Any:
    """Its own pickle is only a name."""
    if parameter.__module__ == "typing" and getattr(typing, parameter.__name__, 0) is parameter:
        return NotImplemented
    names = "bound", "covariant", "contravariant", "infer_variance"
    named = {x: y for x in names if (y := getattr(parameter, f"__{x}__", None))}
    given = parameter.__name__, *getattr(parameter, "__constraints__", ())
    state = {"__module__": parameter.__module__}
    kind: Any = type(parameter)
    return functools.partial(kind, **named), given, (None, state)


def _type_alias(alias: Any) -> Any:
    kind: Any = type(alias)
    make = functools.partial(kind, type_params=alias.__type_params__)
    return make, (alias.__name__, alias.__value__)


_FILES: Final = "TextIOWrapper", "BufferedReader", "BufferedWriter", "BufferedRandom", "FileIO"
_TYPE_PARAMETERS: Final = "TypeVar", "ParamSpec", "TypeVarTuple"

_TABLE: Final[dict[str, Callable[[Any], Any]]] = {
    "_thread.lock": lambda _: (threading.Lock, ()),
    "_thread.RLock": lambda _: (threading.RLock, ()),
    "multiprocessing.Lock": lambda _: (threading.Lock, ()),
    "multiprocessing.RLock": lambda _: (threading.RLock, ()),
    "_contextvars.ContextVar": _variable,
    "threading.Thread": _refused("it runs in the script"),
    "queue.Queue": _queue,
    "subprocess.Popen": _refused("it is the script's child"),
    "concurrent.ThreadPoolExecutor": _threads,
    "concurrent.ProcessPoolExecutor": _refused("its processes are the script's"),
    "ctypes.CDLL": _refused("C code keeps its state in the script's process"),
    "botocore.BaseClient": _refused("it has the script's credentials and connections"),
    "tidegraph.Client": _refused("it is the script's link to the cluster"),
    "tidegraph.LocalCluster": _refused("its processes are the script's"),
    "weakref.ReferenceType": _weak,
    "weakref.WeakKeyDictionary": _weak_table,
    "weakref.WeakValueDictionary": _weak_table,
    **dict.fromkeys([f"typing.{x}" for x in _TYPE_PARAMETERS], _type_parameter),
    "typing.TypeAliasType": _type_alias,
    **dict.fromkeys([f"_io.{x}" for x in _FILES], open_files.reduce_file),
    "_csv.writer": open_files.reduce_csv_writer,
    "pathlib.PurePath": _path,
    "builtins.mappingproxy": _proxy,
    "_struct.Struct": lambda x: (struct.Struct, (x.format,)),
    "random.SystemRandom": lambda x: (type(x), ()),
    "itertools.count": lambda x: (type(x), ast.literal_eval(f"({repr(x)[6:-1]},)")),
    "logging.Logger": _logger,
    "logging.FileHandler": _file_handler,
    "loguru.Core": _logurus,
    "sqlite3.Connection": open_files.reduce_database,
    "sqlite3.Cursor": open_files.reduce_cursor,
    "numpy.ndarray": open_files.reduce_mapped,
    "h5py.File": open_files.reduce_hdf5,
    "h5py.Group": open_files.reduce_hdf5_group,
    "netCDF4.Dataset": open_files.reduce_netcdf,
    "netCDF4.Variable": open_files.reduce_netcdf_variable,
    **dict.fromkeys(("numba.Dict", "numba.List"), image_numba.reduce_container),
    "numba._CustomPickled": image_numba.reduce_definition,
    "numba.CFunc": image_numba.reduce_callback,
    "numba.StencilFunc": image_numba.reduce_stencil,
    "numba.BaseContext": _refused("it holds compiled code"),
    "llvmlite.ObjectRef": _refused("it holds compiled code"),
    **dict.fromkeys(("wrapt.FunctionWrapper", "_wrappers.FunctionWrapper"), _wrapper),
    "pint.UnitRegistry": _registry,
    "pint.PlainQuantity": lambda x: (type(x), (x._magnitude, x._units)),
    "pint.PlainUnit": lambda x: (type(x), (x._units,)),
}
"""By a class's top-level package and its name. A subclass has its base's entry."""
