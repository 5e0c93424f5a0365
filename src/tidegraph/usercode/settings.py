"""The libraries' process-wide settings, which a serial run's tasks share with their caller.

The client captures them as it submits a graph, and an executor has them in force while it runs that
graph's tasks. ``options`` finds most libraries' by convention, and ``LIBRARIES`` has the rest.
Nothing here imports a library: one that the client has not imported has no settings.
"""

import contextlib
import contextvars
import functools
import importlib
import os
import pickle
import sys
import warnings
from collections.abc import Callable, Iterator
from types import FunctionType
from typing import Any, Final, NamedTuple

import cloudpickle

from tidegraph.errors import GraphError
from tidegraph.usercode import (
    accessors,
    assignments,
    common_set_ups,
    options,
    surroundings,
    warning_filters,
)
from tidegraph.values import arrow_tokens, moved, set_keys, shared_seeds, units

Values = dict[str, Any]

# These say where the client's own graphs run. A task that computes uses Dask's local schedulers.
_CLIENTS_OWN: Final = frozenset({"scheduler", "get", "pool", "distributed", "scheduler-address"})
_ACCESSORS: Final = "registered accessors"  # among a library's options
_UNCHANGED: Final = "unchanged options"  # likewise
_REGISTERED: Final = "registered options"  # likewise
_SPARED: Final = "spared the seed"  # likewise
_ASSIGNED: Final = "assigned"  # a label
_FOR_FILES: Final = "agg", "cairo", "pdf", "pgf", "ps", "svg"  # Matplotlib's backends
_FROM_THE_SHELL: Final = ("future.", "mode.copy_on_write", "mode.data_manager")  # pandas' defaults
_NUMPY_DEFAULTS: Final = {
    "errors": {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"},
    "call": None,
    "buffer": 8192,  # elements; sums that cast their input round differently with another size
}


class Library(NamedTuple):
    """Both functions are given the library's top-level module."""

    read: Callable[[Any], Values]
    applied: Callable[[Any, Values], contextlib.AbstractContextManager[Any]]
    per_thread: bool = False  # otherwise its settings are the whole process's


pinned: Final = contextvars.ContextVar("pinned", default=b"")
"""An earlier capture, while the rest of the work that it was made for is being submitted."""


def capture(warn: Callable[[str], None]) -> bytes:
    """The settings now in force, as a pickle of pickled ``Values``.

    Each goes by its module's name, with a label after a colon if that module has several.
    """
    if captured := pinned.get():
        return captured
    found = {}
    for key, library in LIBRARIES.items():
        module = sys.modules.get(module_of(key))
        if options.is_imported(module) and (values := library.read(module)):
            found[key] = values
    if "random" in found:
        found |= {f"{name}:{_SPARED}": {_SPARED: True} for name in shared_seeds.JITTERING}
    found |= {f"{name}:{_ASSIGNED}": x for name, x in assignments.read().items()}
    for name, conventional in options.loaded().items():
        found[name] = found.get(name, {}) | conventional.read()
    for name, pair in list(options.registered.items()):
        if options.is_imported(sys.modules.get(name)):
            found[f"{name}:{_REGISTERED}"] = dict(pair.read()) | {_REGISTERED: pair}
    return pickle.dumps({key: _pickled(module_of(key), x, warn) for key, x in found.items()})


def _pickled(name: str, values: Values, warn: Callable[[str], None]) -> bytes:
    with contextlib.suppress(Exception):
        return bytes(cloudpickle.dumps(values))
    for setting, value in list(values.items()):
        try:
            cloudpickle.dumps(value)
        except Exception as error:
            if setting == _REGISTERED:
                raise GraphError(f"what is registered for {name} cannot be sent: {error}") from None
            del values[setting]
            warn(f"tasks will not see {name}'s setting {setting!r}: {error}")
    return bytes(cloudpickle.dumps(values))


def module_of(key: str) -> str:
    return key.partition(":")[0]


def applied(key: str, module: Any, packed: bytes | Values) -> Any:
    """Gives a context manager. In a job that 0.3.0 stored, the values are not pickled apart."""
    values = moved.loads(packed) if isinstance(packed, bytes) else packed
    if key.endswith(f":{_ASSIGNED}"):
        return assignments.applied(values)
    if _SPARED in values:
        return shared_seeds.spared(module)
    if _REGISTERED in values:
        return options.registered_applied(values.pop(_REGISTERED), values)
    return (LIBRARIES[key].applied if key in LIBRARIES else options.applied)(module, values)


def in_force(name: str) -> Values:
    """In an executor: those of an imported library's options that tasks are likely to set."""
    module = sys.modules[name]
    if name in _DEFAULTED:
        return _DEFAULTED[name][0](module)
    if name == "dask":
        return dict(options.copied(_read_dask(module)))
    return options.in_force(module)


def defaulted() -> list[str]:
    """The imported libraries of which a graph has only the settings that are not the defaults."""
    return [name for name in _DEFAULTED if options.is_imported(sys.modules.get(name))]


def restore_defaults() -> None:
    for name in defaulted():
        read, restore = _DEFAULTED[name]
        if changed := read(sys.modules[name]):
            restore(sys.modules[name], changed)


def _read_dask(dask: Any) -> Values:
    values = {k: v for k, v in dict(dask.config.config).items() if k not in _CLIENTS_OWN}
    if values.get("temporary-directory") is None:  # a worker may have been given one
        values.pop("temporary-directory", None)
    return values


def _read_dataframes(_: Any) -> Values:
    return {} if set_keys.HASHES_AS_EXECUTORS else {"settles_keys": True}


def _dataframes_applied(dataframes: Any, _: Values) -> Any:
    return set_keys.settling(dataframes)


def _read_arrow(_: Any) -> Values:
    return {"keeps_tokens": True} if arrow_tokens.are_kept.get() else {}


def _arrow_applied(*_: Any) -> Any:
    return arrow_tokens.keeping()


def _read_numpy(numpy: Any) -> Values:
    now = {"errors": numpy.geterr(), "call": numpy.geterrcall(), "buffer": numpy.getbufsize()}
    changed = {name: value for name, value in now.items() if value != _NUMPY_DEFAULTS[name]}
    # Numpy keeps these in a context variable, so an empty context shows its defaults.
    if (printing := numpy.get_printoptions()) != contextvars.Context().run(numpy.get_printoptions):
        changed["printing"] = printing
    return changed


@contextlib.contextmanager
def _numpy_applied(numpy: Any, values: Values) -> Iterator[None]:
    errors = numpy.errstate(call=values.get("call"), **values.get("errors", {}))
    with errors, numpy.printoptions(**values.get("printing", {})):
        numpy.setbufsize(values.get("buffer", numpy.getbufsize()))  # ``errstate`` restores it
        yield


def _restore_numpy(numpy: Any, _: Values) -> None:
    numpy.seterr(**_NUMPY_DEFAULTS["errors"])  # type: ignore[arg-type]
    numpy.seterrcall(None)
    numpy.setbufsize(_NUMPY_DEFAULTS["buffer"])
    numpy.set_printoptions(**contextvars.Context().run(numpy.get_printoptions))


def _changed_in_pandas(pandas: Any) -> Values:
    return {name: x for name, x in _read_pandas(pandas).items() if name != _UNCHANGED}


def _restore_pandas(pandas: Any, changed: Values) -> None:
    for name in changed:
        pandas.set_option(name, pandas._config.config._registered_options[name].defval)


def _read_pandas(pandas: Any) -> Values:
    """Its public interface can neither list the options nor read a deprecated one silently."""
    registry = pandas._config.config
    changed: Values = {}
    for name, option in registry._registered_options.items():
        value = registry._global_config
        for part in name.split("."):
            value = value[part]
        if value is not option.defval and value != option.defval:
            changed[name] = value
        elif name.startswith(_FROM_THE_SHELL):
            changed.setdefault(_UNCHANGED, {})[name] = value
    return changed


def _pandas_applied(pandas: Any, values: Values) -> Any:
    """A worker's shell may have given it other defaults, and its version other options."""
    own, wanted = pandas._config.config._registered_options, dict(values)
    for name, value in wanted.pop(_UNCHANGED, {}).items():
        if name in own and own[name].defval != value:
            wanted[name] = value
    parts = [part for pair in wanted.items() for part in pair]
    return pandas.option_context(*parts) if parts else contextlib.nullcontext()


def _read_matplotlib(matplotlib: Any) -> Values:
    """Besides ``rcParams``. Only a backend that needs no screen. Seaborn redefines letters."""
    backend, colors = dict.get(matplotlib.rcParams, "backend"), matplotlib.colors
    named = colors.get_named_colors_mapping()
    letters = {x: named[x] for x, usual in colors.BASE_COLORS.items() if named[x] != usual}
    maps = [(k, x) for k, x in vars(matplotlib.cm).copy().items() if hasattr(x, "_rgba_under")]
    extremes = ((name, _extremes_of(x)) for name, x in maps)
    return {
        "backend": backend if str(backend).lower() in _FOR_FILES else "",
        "letters": letters,
        "epoch": getattr(sys.modules.get("matplotlib.dates"), "_epoch", None),
        "extremes": {name: x for name, x in extremes if x != ((0, 0, 0, 0), None, None)},
    }


def _extremes_of(colors: Any) -> tuple[Any, ...]:
    """What a color map gives to missing values, and to those beyond its ends."""
    found = colors._rgba_bad, colors._rgba_under, colors._rgba_over
    return tuple(None if x is None else tuple(map(float, x)) for x in found)


def _set_extremes(colors: Any, extremes: tuple[Any, ...]) -> None:
    colors._rgba_bad, colors._rgba_under, colors._rgba_over = extremes
    colors._isinit = False  # so that it makes its table again


@contextlib.contextmanager
def _matplotlib_applied(matplotlib: Any, values: Values) -> Iterator[None]:
    backend, named = (
        dict.get(matplotlib.rcParams, "backend"),
        matplotlib.colors.colorConverter.colors,
    )
    with contextlib.ExitStack() as undo:
        if values["backend"] not in ("", backend):
            matplotlib.use(values["backend"])
            undo.callback(matplotlib.use, backend if isinstance(backend, str) else "agg")
        for letter, color in values["letters"].items():
            undo.callback(named.__setitem__, letter, named[letter])
            named[letter] = color
        if epoch := values.get("epoch"):
            dates = vars(importlib.import_module("matplotlib.dates"))
            undo.callback(dates.__setitem__, "_epoch", dates["_epoch"])
            dates["_epoch"] = epoch
        for name, extremes in values.get("extremes", {}).items():
            if colors := getattr(matplotlib.cm, name, None):
                undo.callback(_set_extremes, colors, _extremes_of(colors))
                _set_extremes(colors, extremes)
        yield


def _read_numba(numba: Any) -> Values:
    """What has been assigned in ``numba.config``. A worker sizes its own threads."""
    now = vars(numba.config)
    usual = _numba_defaults(numba.config, *numba.config._env_reloader.old_environ.items())
    return {k: now[k] for k, x in usual.items() if k != "NUMBA_NUM_THREADS" and now.get(k, x) != x}


@functools.lru_cache(maxsize=1)
def _numba_defaults(config: Any, *variables: tuple[str, str]) -> Values:
    """It keeps none, so its function that sets them is run on a copy of its globals."""
    named, reloader = dict(vars(config)), config._env_reloader
    named.pop("NUMBA_NUM_THREADS", None)  # or it would object to a change
    with warnings.catch_warnings(action="ignore"):
        FunctionType(reloader.process_environ.__code__, named)(reloader, dict(variables))
    return {name: x for name, x in named.items() if name.isupper()}


@contextlib.contextmanager
def _numba_applied(numba: Any, values: Values) -> Iterator[None]:
    numba.config.reload_config()  # or a compilation would, for the script's variables
    named = vars(numba.config)
    before = {name: named[name] for name in values if name in named}
    named.update(values)
    try:
        yield
    finally:
        named.update(before)


def _read_decimal(decimal: Any) -> Values:
    context = decimal.getcontext()
    default = _usual_context(decimal)
    names = "prec", "rounding", "Emin", "Emax", "clamp", "capitals"
    now = {name: getattr(context, name) for name in names}
    changed = {name: value for name, value in now.items() if value != getattr(default, name)}
    if context.traps != default.traps:
        changed["traps"] = dict(context.traps)
    return changed


@functools.cache
def _usual_context(decimal: Any) -> Any:
    """As Python starts with. The script may have changed ``DefaultContext`` too."""
    traps = [decimal.InvalidOperation, decimal.DivisionByZero, decimal.Overflow]
    return decimal.Context(28, decimal.ROUND_HALF_EVEN, -999_999, 999_999, 1, 0, [], traps)


def _decimal_applied(decimal: Any, values: Values) -> Any:
    return decimal.localcontext(**values)


def _read_time(_: Any) -> Values:
    return {"zone": os.environ["TZ"]} if "TZ" in os.environ else {}


@contextlib.contextmanager
def _time_applied(time: Any, values: Values) -> Iterator[None]:
    before, os.environ["TZ"] = os.environ.get("TZ"), values["zone"]
    time.tzset()
    try:
        yield
    finally:
        os.environ.pop("TZ", None)
        if before is not None:
            os.environ["TZ"] = before
        time.tzset()


def _read_logging(logging: Any) -> Values:
    """What is no logger's own."""
    levels = {x: name for name, x in logging.getLevelNamesMapping().items() if x % 10 or x > 50}
    clock = vars(logging.Formatter)["converter"]
    is_usual = not levels and clock is sys.modules["time"].localtime
    return {} if is_usual else {"levels": levels, "clock": clock}


@contextlib.contextmanager
def _logging_applied(logging: Any, values: Values) -> Iterator[None]:
    """Levels keep their names, since there is no way to withdraw one."""
    for level in values["levels"].items():
        logging.addLevelName(*level)
    before, logging.Formatter.converter = logging.Formatter.converter, values["clock"]
    try:
        yield
    finally:
        logging.Formatter.converter = before


def _limit(getter: str, setter: str, usual: object) -> Library:
    """One of Python's own, which modules often raise."""

    def read(module: Any) -> Values:
        return {} if (now := getattr(module, getter)()) == usual else {"limit": now}

    @contextlib.contextmanager
    def applied(module: Any, values: Values) -> Iterator[None]:
        before = getattr(module, getter)()
        getattr(module, setter)(values["limit"])
        try:
            yield
        finally:
            getattr(module, setter)(before)

    return Library(read, applied)


def _with_accessors(others: Library) -> Library:
    def read(library: Any) -> Values:
        found = accessors.read(library)
        return others.read(library) | ({_ACCESSORS: found} if found else {})

    @contextlib.contextmanager
    def applied(library: Any, values: Values) -> Iterator[None]:
        rest = {name: value for name, value in values.items() if name != _ACCESSORS}
        with (
            others.applied(library, rest) if rest else contextlib.nullcontext(),
            accessors.applied(library, values.get(_ACCESSORS, {})),
        ):
            yield

    return Library(read, applied)


_DEFAULTED: Final[dict[str, tuple[Callable[[Any], Values], Callable[[Any, Values], object]]]] = {
    "numpy": (_read_numpy, _restore_numpy),
    "pandas": (_changed_in_pandas, _restore_pandas),
    "decimal": (_read_decimal, lambda x, _: x.setcontext(_usual_context(x).copy())),
}

LIBRARIES: Final = {
    "os": Library(lambda _: surroundings.read(), lambda _, x: surroundings.applied(**x)),
    "dask": Library(_read_dask, lambda dask, x: options.nested(dask.config, x)),
    "dask.dataframe": Library(_read_dataframes, _dataframes_applied),
    "pyarrow": Library(_read_arrow, _arrow_applied, per_thread=True),
    "numpy": Library(_read_numpy, _numpy_applied, per_thread=True),
    "pandas": _with_accessors(Library(_read_pandas, _pandas_applied)),
    "xarray": _with_accessors(Library(lambda _: {}, options.applied)),
    "pandas:progress": Library(common_set_ups.read_progress, common_set_ups.progress_applied),
    "yaml": Library(common_set_ups.read_yaml, common_set_ups.yaml_applied),
    "loguru": Library(common_set_ups.read_loguru, common_set_ups.loguru_applied),
    "iris:future": Library(common_set_ups.read_iris, common_set_ups.iris_applied),
    "matplotlib:drawing": Library(_read_matplotlib, _matplotlib_applied),
    "numba": Library(_read_numba, _numba_applied),
    "pint": Library(units.read, units.applied),
    "decimal": Library(_read_decimal, _decimal_applied, per_thread=True),
    "random": Library(shared_seeds.read_python, shared_seeds.applied),
    "numpy.random": Library(shared_seeds.read_numpy, shared_seeds.applied),
    "time": Library(_read_time, _time_applied),
    "logging": Library(_read_logging, _logging_applied),
    "sys": _limit("getrecursionlimit", "setrecursionlimit", 1000),
    "sys:digits": _limit("get_int_max_str_digits", "set_int_max_str_digits", 4300),
    "csv": _limit("field_size_limit", "field_size_limit", 128 << 10),
    "socket": _limit("getdefaulttimeout", "setdefaulttimeout", None),
    "warnings": Library(warning_filters.read, warning_filters.applied),
}
