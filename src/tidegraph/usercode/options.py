"""Find, read and set the options of a library that follows one of the ecosystem's conventions.

The client and the executor each look at their own copy of the library, so only values travel.
"""

import contextlib
import copy
import functools
import inspect
import sys
from collections.abc import Callable, Iterator, Mapping, MutableMapping
from types import FunctionType, ModuleType
from typing import Any, Final, NamedTuple

from tidegraph.errors import GraphError
from tidegraph.usercode import imports

Values = dict[str, Any]

_HOMES: Final = frozenset({"options", "_options", "config", "_config"})  # besides a package's top
_PAIRS: Final = ("set_options", "get_options"), ("set_config", "get_config")


class Options(NamedTuple):
    holder: Any  # what a script calls or changes to set them
    read: Callable[[], Values]
    applied: Callable[[Values], contextlib.AbstractContextManager[Any]]


class Registered(NamedTuple):
    read: Callable[[], Mapping[str, Any]]
    write: Callable[[Values], object]


registered: Final[dict[str, Registered]] = {}


def register_options(
    module: str, read: Callable[[], Mapping[str, Any]], write: Callable[[Values], object]
) -> None:
    """Have tasks see a library's settings as they are when each graph is submitted.

    A library with ``set_options``, ``set_config``, ``rcParams`` or donfig needs no such call.

    Args:
        module: the library's name, as it is imported.
        read: gives its settings, as a dictionary that can be pickled.
        write: is given such a dictionary, and puts it in force. An executor calls it once it has
            imported the library, and later to restore what ``read`` gave there.
    """
    if not (isinstance(module, str) and all(map(str.isidentifier, module.split(".")))):
        raise TypeError(f"a library is given by its module's name, and not by {module!r:.200}")
    if not (callable(read) and callable(write)):
        raise TypeError("read and write must be functions")
    registered[module] = Registered(read, write)


@contextlib.contextmanager
def registered_applied(options: Registered, values: Values) -> Iterator[None]:
    before = copied(dict(options.read()))
    try:
        options.write(values)
        yield
    finally:
        options.write(before)


def is_imported(module: Any) -> bool:
    """Another thread may be halfway through importing it."""
    return module is not None and not getattr(module.__spec__, "_initializing", False)


def loaded() -> dict[str, Options]:
    """By the name of the module that has them, or of the outermost if several do."""
    names = list(sys.modules)
    found, is_final = _among(len(names), names[-1])
    if not is_final:
        _among.cache_clear()
    return found


@functools.lru_cache(maxsize=1)
def _among(_count: int, _last: str) -> tuple[dict[str, Options], bool]:
    found, is_final, every = dict[int, tuple[str, Options]](), True, sys.modules.copy()
    names = (x for x in every if type(x) is str and ("." not in x or x.split(".")[-1] in _HOMES))
    for name in sorted(
        set(names) - imports.own_modules().keys() - {"__main__"}, key=lambda x: (len(x), x)
    ):
        if not issubclass(type(module := every[name]), ModuleType):
            continue
        named = _namespace(module)
        if named.get("__name__") != name:
            continue
        if getattr(named.get("__spec__"), "_initializing", False):
            is_final = False
        elif options := _of(module):
            found.setdefault(id(options.holder), (name, options))
    return dict(found.values()), is_final


def applied(module: ModuleType, values: Values) -> contextlib.AbstractContextManager[Any]:
    if (options := _of(module)) is None:
        raise GraphError(f"this worker's version of {module.__name__} cannot take its options")
    return options.applied(values)


def in_force(module: ModuleType) -> Values:
    return {} if (options := _of(module)) is None else copied(options.read())


def _namespace(module: ModuleType) -> Values:
    """Asking a lazy module for anything would import it."""
    return object.__getattribute__(module, "__dict__")  # type: ignore[no-any-return]


@functools.cache
def _of(module: ModuleType) -> Options | None:
    named = _namespace(module)
    package = named["__name__"].partition(".")[0]
    for setter, getter in _PAIRS:
        if _takes_only_options(write := named.get(setter)) and _home_of(write) == package:
            home = _namespace(sys.modules.get(write.__module__, module))
            if _takes_only_options(home.get(getter)):
                return _by_call(write, home[getter])
            if isinstance(home.get("OPTIONS"), Mapping):
                return _by_call(write, functools.partial(home.get, "OPTIONS"))
    kind = type(named.get("rcParams"))
    if issubclass(kind, MutableMapping) and _home_of(kind) in (package, "builtins"):
        return _by_item(named["rcParams"], named.get("rcParamsDefault", {}))
    config: Any = named.get("config")
    if any(_home_of(x) == "donfig" for x in type(config).__mro__):
        return Options(config, lambda: dict(config.config), functools.partial(nested, config))
    return None


def _home_of(definition: Any) -> str:
    return str(definition.__module__).partition(".")[0]


def _takes_only_options(function: Any) -> bool:
    """One that demands an argument follows no convention, and may write to the user's files."""
    if issubclass(type(function), FunctionType | type):
        with contextlib.suppress(TypeError, ValueError):
            return bool(inspect.signature(function).bind())
    return False


def _by_call(write: Any, get: Callable[[], Any]) -> Options:
    """Those of xarray, xclim and scikit-learn, say."""
    takes = inspect.signature(write).parameters
    takes_any = any(x.kind is x.VAR_KEYWORD for x in takes.values())

    def read() -> Values:
        values = now if isinstance(now := get(), Mapping) else {}
        return {k: v for k, v in values.items() if type(k) is str and (takes_any or k in takes)}

    def write_each(values: Values) -> None:
        for name, value in values.items():
            # A thread may have None for one that it has never set, which cannot be set again.
            with contextlib.suppress(*[Exception] * (value is None)):
                write(**{name: value})

    return Options(write, read, functools.partial(_changed, read, write_each))


def _by_item(params: Any, defaults: Any) -> Options:
    """Those of Matplotlib, say, whose backend is chosen for a screen as soon as it is asked for."""

    def every(source: Any) -> Values:
        values = dict(dict.items(source) if isinstance(source, dict) else source)
        values.pop("backend", None)
        return values

    def read() -> Values:
        usual = every(defaults)
        return {k: v for k, v in every(params).items() if k not in usual or differ(usual[k], v)}

    def applied(values: Values) -> Any:
        return _changed(lambda: every(params), params.update, every(defaults) | values)

    return Options(params, read, applied)


@contextlib.contextmanager
def _changed(
    read: Callable[[], Values], write: Callable[[Values], object], values: Values
) -> Iterator[None]:
    """Only those that differ are set, since a deprecated one may refuse even its default."""

    def install(wanted: Values) -> None:
        now = read()
        write({k: copied(v) for k, v in wanted.items() if k in now and differ(now[k], v)})

    before = copied(read())
    try:
        install(values)
        yield
    finally:
        install(before)


def copied(value: Any) -> Any:
    """A library may change its nested dictionaries in place."""
    return {k: copied(v) for k, v in value.items()} if type(value) is dict else value


def differ(one: Any, other: Any) -> bool:
    try:
        return one is not other and bool(one != other)
    except Exception:  # such as arrays
        return True


@contextlib.contextmanager
def nested(owner: Any, values: Values) -> Iterator[None]:
    """For Dask and donfig, which keep nested dictionaries that imports add defaults to."""

    def install(sections: Values) -> None:
        config.update(sections)
        for defaults in owner.defaults:
            _fill_in(config, defaults)

    config = owner.config
    before = {name: config[name] for name in values if name in config}
    install(values)
    try:
        yield
    finally:
        for name in values:
            config.pop(name, None)
        install(before)


def _fill_in(config: Values, defaults: Values) -> None:
    for name, default in defaults.items():
        if name not in config:
            config[name] = copy.deepcopy(default)
        elif isinstance(default, dict) and isinstance(config[name], dict):
            _fill_in(config[name], default)
