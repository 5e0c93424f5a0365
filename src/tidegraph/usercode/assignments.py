"""What the script assigns in a library, such as ``Image.MAX_IMAGE_PIXELS = None``, is a setting.

The script's code says where to look, and tasks get whatever is there when a graph is submitted.
"""

import contextlib
import dis
import functools
import io
import linecache
import pickle
import pkgutil
import re
import sys
import warnings
from collections.abc import Iterator
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, ModuleType
from typing import Any, Final, NamedTuple

from cloudpickle import cloudpickle

from tidegraph.usercode import imports
from tidegraph.values import authors, unsent

SCRIPT_ONLY: Final = "# tidegraph: script only"
"""A comment, on a statement that tasks can do without."""

_NOT_SENT: Final = re.compile(  # executors run on these, or they travel in another way
    r"(asyncio|builtins|concurrent|fcntl|gc|importlib|io|logging|multiprocessing|os|pathlib|pickle"
    r"|posixpath|random|select|signal|socket|subprocess|sys|tempfile|threading|time|warnings"
    r"|cloudpickle|dask\.config|msgspec|numba|tidegraph)\b"
)
_DATA: Final = re.compile(r"(collections|datetime|decimal|pathlib|re)\b|numpy(\.dtypes)?$")
_WRAPPERS: Final = functools.partial, property, staticmethod, classmethod
_MOST_BYTES: Final = 1 << 19  # they go in the preamble
_ABSENT: Final = object()

_NAME, _GLOBAL, _ATTRIBUTE, _SET, _CONSTANT, _SET_ITEM = _OPERATIONS = [
    dis.opmap[x]
    for x in ("LOAD_NAME", "LOAD_GLOBAL", "LOAD_ATTR", "STORE_ATTR", "LOAD_CONST", "STORE_SUBSCR")
]
_STEP: Final = re.compile(rb"(?s)\x%02x*[^\0]" % dis.EXTENDED_ARG)
_STATEMENT: Final = re.compile(
    b"(?:%b|%b)(?:%b)*(?:%b|%b%b)"
    % tuple(rb"\x%02x*\x%02x\0*" % (dis.EXTENDED_ARG, x) for x in _OPERATIONS)
)


class _Target(NamedTuple):
    path: tuple[str, ...]  # a global of the script, and attributes
    key: Any
    is_item: bool


_targets: Final[dict[_Target, None]] = {}


def note(script: CodeType | str) -> None:
    """Some of the script's code, or a notebook's cell."""
    with contextlib.suppress(SyntaxError, ValueError), warnings.catch_warnings(action="ignore"):
        whole = compile(script, "", "exec") if isinstance(script, str) else script
        for code in unsent.codes_in(whole):
            if found := list(_targets_in(code)):
                is_cell, numbers = isinstance(script, str), [x[0] for x in code.co_positions()]
                lines = str(script).split("\n") if is_cell else linecache.getlines(code.co_filename)
                skipped = {at for at, x in enumerate(lines, 1) if SCRIPT_ONLY in x}
                _targets.update((x, None) for at, x in found if numbers[at] not in skipped)


def _targets_in(code: CodeType) -> Iterator[tuple[int, _Target]]:
    """Each with the number of its instruction. ``dis`` takes far longer."""
    operations, arguments = code.co_code[::2], code.co_code[1::2]
    for statement in _STATEMENT.finditer(operations):
        found = []
        for step in _STEP.finditer(operations, *statement.span()):
            operation, at = step[0][-1], int.from_bytes(arguments[slice(*step.span())])
            at >>= operation == _GLOBAL or (operation == _ATTRIBUTE and sys.version_info >= (3, 12))
            if operation != _SET_ITEM:
                found.append((code.co_consts if operation == _CONSTANT else code.co_names)[at])
        if type(found[-1]) in (str, int):
            yield statement.start(), _Target(tuple(found[:-1]), found[-1], operation == _SET_ITEM)


def read() -> dict[str, dict[str, Any]]:
    """By package, and by how the script writes each: its holder, its key and its value."""
    found: dict[str, dict[str, Any]] = {}
    script = authors.script_globals() if _targets else {}
    for path, key, is_item in list(_targets):
        holder, place = _holder(script, path)
        if not place or _NOT_SENT.match(place) or (type(holder) is dict) != is_item:
            continue
        is_dunder = type(holder) is ModuleType and key.startswith("__")
        if not is_dunder and (value := _entries(holder).get(key, _ABSENT)) is not _ABSENT:
            written = ".".join(path) + (f"[{key!r}]" if is_item else f".{key}")
            found.setdefault(re.split("[.:]", place)[0], {})[written] = place, key, _Value(value)
    return found


def _holder(script: dict[str, Any], path: tuple[str, ...]) -> tuple[Any, str]:
    """With its place in a library, if it has one."""
    holder, place = script, ""
    for name in path:
        holder = _entries(holder).get(name)
        if issubclass(type(holder), ModuleType):
            place = f"{holder.__name__}:" if _is_librarys(holder.__name__) else ""
        elif issubclass(type(holder), type) and not place:
            is_named = _is_librarys(holder.__module__) and "<" not in holder.__qualname__
            place = f"{holder.__module__}:{holder.__qualname__}" if is_named else ""
        elif place:
            place += name if place.endswith(":") else f".{name}"
    return holder, place


def _is_librarys(module: Any) -> bool:
    return module in sys.modules and module not in authors.SCRIPT and imports.is_library(module)


def _entries(holder: Any) -> Any:
    if issubclass(type(holder), type):
        return vars(holder)
    with contextlib.suppress(AttributeError):
        return holder if type(holder) is dict else object.__getattribute__(holder, "__dict__")
    return {}


class _Value(NamedTuple):
    """Pickles as its bytes, or raises if a copy might not do. Then the script gets a warning."""

    value: Any

    def __reduce__(self) -> Any:
        _Pickler(file := io.BytesIO(), 5).dump(self.value)
        if file.tell() > _MOST_BYTES:
            raise TypeError(f"it takes over {_MOST_BYTES >> 10} kB")
        return bytes, (file.getvalue(),)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Takes data, what a name finds, and the script's functions."""

    def reducer_override(self, obj: Any) -> Any:
        if (kind := type(obj)) is FunctionType or issubclass(kind, type):
            is_scripts = kind is FunctionType and obj.__globals__ is authors.script_globals()
            is_named = obj.__module__ == "builtins" or cloudpickle._should_pickle_by_reference(obj)
            is_fit = is_scripts or is_named
        else:
            is_code = kind in (ModuleType, CodeType, CellType, BuiltinFunctionType, slice)
            is_fit = is_code or kind in _WRAPPERS or _DATA.match(str(kind.__module__))
        if not is_fit:
            raise TypeError(f"it holds {obj!r:.80}. Set it in a module's __tidegraph_setup__")
        return super().reducer_override(obj)


@contextlib.contextmanager
def applied(values: dict[str, Any]) -> Iterator[None]:
    """In an executor, once their package has been imported."""
    loaded = [(pkgutil.resolve_name(x), key, pickle.loads(y)) for x, key, y in values.values()]
    with contextlib.ExitStack() as undo:
        for holder, key, value in loaded:
            before = _entries(holder).get(key, _ABSENT)
            if type(holder) is ModuleType and before is not _ABSENT:
                undo.callback(_take_back, set(sys.modules), key, value, before)
            undo.callback(_put, holder, key, before)
            _put(holder, key, value)
        yield


def _put(holder: Any, key: Any, value: Any) -> None:
    if not issubclass(type(holder), type):
        _entries(holder)[key] = value
        if value is _ABSENT:
            del _entries(holder)[key]
    elif value is not _ABSENT:
        type.__setattr__(holder, key, value)
    elif key in vars(holder):
        type.__delattr__(holder, key)


def _take_back(earlier: set[str], name: str, value: Any, before: Any) -> None:
    """From the libraries that have said ``from library import name`` since."""
    for module in filter(_is_librarys, sys.modules.keys() - earlier):
        if (named := _entries(sys.modules[module])).get(name, _ABSENT) is value and callable(value):
            named[name] = before
