"""What modules often set up in tqdm, PyYAML, loguru and Iris, as ``settings`` reads and applies it.

Each is read from the library's own state, so it does not matter who has set it, or how.
"""

import contextlib
import copy
import functools
import importlib
import importlib.util
import inspect
import logging
import sys
import types
from collections.abc import Iterator
from typing import Any, Final

Values = dict[str, Any]

_ABSENT: Final = object()
_YAMLS: Final = "constructor", "representer", "resolver"  # the modules that fill its tables
_USUAL_LEVELS: Final = 7
_OF_LOGURU: Final = (
    *("levels", "levels_ansi_codes", "levels_lookup", "min_level", "handlers_count"),
    *("extra", "patcher", "activation_list", "activation_none"),
)


@contextlib.contextmanager
def _updated(table: dict[Any, Any], entries: dict[Any, Any]) -> Iterator[None]:
    before = {key: table.get(key, _ABSENT) for key in entries}
    table.update(entries)
    try:
        yield
    finally:
        for key, value in before.items():
            table.pop(key, None) if value is _ABSENT else table.update({key: value})


def read_iris(iris: Any) -> Values:
    return dict(vars(iris.FUTURE))


def iris_applied(iris: Any, values: Values) -> Any:
    return _updated(vars(iris.FUTURE), values)


def read_progress(pandas: Any) -> Values:
    """Of ``tqdm.pandas()``. A notebook's bars cannot be drawn in a task."""
    method = vars(pandas.DataFrame).get("progress_apply")
    if not str(getattr(method, "__module__", "")).startswith("tqdm."):
        return {}
    held = inspect.getclosurevars(method).nonlocals
    is_widget = any(x.__module__ == "tqdm.notebook" for x in held["cls"].__mro__)
    kind = sys.modules["tqdm"].tqdm if is_widget else held["cls"]
    return {"kind": kind, "options": dict(held["tqdm_kwargs"])}


@contextlib.contextmanager
def progress_applied(_: Any, values: Values) -> Iterator[None]:
    """Its methods stay, which no other script's tasks have reason to call."""
    values["kind"].pandas(**values["options"])
    yield


def read_yaml(yaml: Any) -> Values:
    """By class and table: the entries that its import did not make. An image has a YAMLObject's."""
    found = {}
    for kind, name, table in _tables_of(yaml):
        if (usual := _usual_tables().get((kind.__name__, name))) is None:
            above = (vars(x)[name] for x in kind.__mro__[1:] if name in vars(x))
            usual = _described(next(above, {}))
        if (now := _described(table)) == usual:
            continue
        new = {k: x for k, x in table.items() if now[k] != usual.get(k) and not _is_a_class(x)}
        if new:
            found[f"{kind.__module__} {kind.__name__} {name}"] = new
    return found


def _tables_of(*modules: Any) -> Iterator[tuple[type, str, dict[Any, Any]]]:
    for kind, name, own in _places(*modules):
        if name in own:
            yield kind, name, own[name]


@functools.cache
def _places(*modules: Any) -> list[tuple[type, str, Any]]:
    """Each class that has a table or may get its own, with that one's name and its attributes."""
    kinds = {y for m in modules for x in vars(m).values() if type(x) is type for y in x.__mro__}
    pairs = ((x, name) for x in sorted(kinds, key=repr) for name in dir(x) if name[:5] == "yaml_")
    return [(x, name, vars(x)) for x, name in pairs if type(getattr(x, name)) is dict]


@functools.cache
def _usual_tables() -> dict[tuple[str, str], dict[Any, Any]]:
    """From new copies of those modules."""
    modules = []
    for spec in (sys.modules[f"yaml.{x}"].__spec__ for x in _YAMLS):
        modules.append(module := importlib.util.module_from_spec(spec))  # type: ignore[arg-type]
        spec.loader.exec_module(module)  # type: ignore[union-attr]
    return {(kind.__name__, name): _described(x) for kind, name, x in _tables_of(*modules)}


def _described(table: dict[Any, Any]) -> dict[Any, Any]:
    """So that it is equal for a copy of a module."""
    return {k: x.__code__ if type(x) is types.FunctionType else x for k, x in table.items()}


def _is_a_class(entry: Any) -> bool:
    return isinstance(getattr(entry, "__self__", None), sys.modules["yaml"].YAMLObjectMetaclass)


@contextlib.contextmanager
def yaml_applied(_: Any, values: Values) -> Iterator[None]:
    with contextlib.ExitStack() as undo:
        for place, entries in values.items():
            module, title, name = place.split()
            kind = getattr(importlib.import_module(module), title)
            if name not in vars(kind):  # it has had its base's until now
                setattr(kind, name, {k: copy.copy(x) for k, x in getattr(kind, name).items()})
                undo.callback(_share_again, kind, name)
            undo.enter_context(_updated(vars(kind)[name], entries))
        yield


def _share_again(kind: Any, name: str) -> None:
    """Unless an import has added to it."""
    if vars(kind)[name] == getattr(super(kind, kind), name):
        delattr(kind, name)


def read_loguru(loguru: Any) -> Values:
    core = loguru.logger._core
    is_usual = list(core.handlers) == [0] and not (
        core.extra or core.patcher or core.activation_list
    )
    if is_usual and len(core.levels) == _USUAL_LEVELS:
        return {}
    handlers = {f"handler {number}": _Handler(x) for number, x in core.handlers.items()}
    return {name: getattr(core, name) for name in _OF_LOGURU} | handlers


class _Handler:
    """Pickles as one that writes for itself, and leaves it to the script to rotate its file."""

    def __init__(self, handler: Any) -> None:
        self._handler = handler

    def __reduce__(self) -> Any:
        sink, state = self._handler._sink, self._handler.__getstate__()
        if type(sink).__name__ == "FileSink":
            sink = _File(sink._file_path or sink._create_path(), sink.encoding)
        elif hasattr(getattr(sink, "_stream", None), "isatty"):
            sink = _stream_sink(sink)
        unqueued = {k: None for k in state if "queue" in k or k.startswith(("_confirm", "_owner"))}
        state |= unqueued | {"_sink": sink, "_enqueue": False, "_multiprocessing_context": None}
        return object.__new__, (type(self._handler),), state


def _stream_sink(sink: Any) -> Any:
    stream = sink._stream
    if stream in (sys.stdout, sys.__stdout__, sys.stderr, sys.__stderr__):
        return _Console("stdout" if stream in (sys.stdout, sys.__stdout__) else "stderr")
    return _File(stream.name, stream.encoding)


class _Console:
    def __init__(self, name: str) -> None:
        self._name = name

    def write(self, message: str) -> None:
        print(message, end="", file=getattr(sys, self._name), flush=True)

    def stop(self) -> None:
        pass

    def tasks_to_complete(self) -> list[Any]:
        return []


class _File(_Console):
    """Through ``logging``, whose lines are never undone or taken for a result."""

    def __init__(self, path: str, encoding: str) -> None:
        self._path, self._encoding = path, encoding

    def write(self, message: str) -> None:
        with contextlib.closing(logging.FileHandler(self._path, "a", self._encoding, True)) as log:
            log.terminator = ""
            with contextlib.suppress(OSError):  # a log that a worker cannot open fails no task
                log.handle(logging.makeLogRecord({"msg": str(message)}))


def loguru_applied(loguru: Any, values: Values) -> Any:
    handlers = {int(k.split()[1]): x for k, x in values.items() if k.startswith("handler ")}
    state = {name: values[name] for name in _OF_LOGURU if name in values}
    return _updated(vars(loguru.logger._core), state | {"handlers": handlers, "enabled": {}})
