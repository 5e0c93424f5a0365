"""Find the text that an own module gives to ``exec`` or its like, so that it can be judged too."""

import ast
import contextlib
import os
import pathlib
import sys
import textwrap
import tokenize
from collections.abc import Callable
from types import ModuleType
from typing import Any, Final

_RUNNERS: Final = frozenset({"run_path", "run_module", "exec_module", "load_module"})
_PURE: Final = (
    *(os.path.join, os.path.dirname, os.path.abspath, os.path.realpath, os.path.expanduser),
    *(os.fspath, os.getenv, pathlib.Path, str),
)
_OF_PATHS: Final = frozenset({"resolve", "absolute", "joinpath", "with_name", "with_suffix"})
_LARGEST: Final = 1 << 20

Lookup = Callable[[str], list[Any]]
"""Gives all the expressions that a name is ever given."""


class UnknownText(Exception):
    pass


def reads_a_file(call: ast.Call) -> bool:
    names = {getattr(x, "attr", getattr(x, "id", "")) for x in ast.walk(call)}
    return not names.isdisjoint({"read", "read_text", "read_bytes", *_RUNNERS})


def is_a_runner(callee: ast.expr) -> bool:
    name = getattr(callee, "id", None)
    return name in ("exec", "eval") or getattr(callee, "attr", name) in _RUNNERS


class Reader:
    """It works out texts and paths, and calls nothing else."""

    def __init__(self, lookup: Lookup, named: dict[str, Any]) -> None:
        self._lookup, self._named = lookup, named

    def texts(self, call: ast.Call, runner: str) -> list[str]:
        """Raises ``UnknownText`` unless those are all that it may have run."""
        if not call.args or runner not in ("exec", "eval", "run_path"):
            raise UnknownText
        try:
            found = self._values(call.args[0])
            found = [_contents(x) for x in found] if runner == "run_path" else found
            return [str.strip(x) for x in found]
        except (
            Exception
        ):  # such as a file that has gone, or a name that is given in terms of itself
            raise UnknownText from None

    def _values(self, node: Any) -> list[Any]:
        match node:
            case ast.Constant(value):
                return [value]
            case ast.Tuple(parts) | ast.List(parts):  # which a loop goes through
                return [y for x in parts for y in self._values(x)]
            case ast.Name(name) if given := self._lookup(name):
                if all(isinstance(x, ast.expr) for x in given):
                    return [y for x in given for y in self._values(x)]
                if all(type(x) is tuple for x in given):  # it is imported
                    return [self._named[name]]
            case ast.Name("__file__"):
                return [self._named["__file__"]]
            case ast.Name("str"):
                return [str]
            case ast.Call(ast.Name("compile" | "open"), [first, *_]):
                return self._values(first)
            case ast.Call(ast.Attribute(file, "read" | "read_text" | "read_bytes")):
                return [_contents(x) for x in self._values(file)]
            case ast.Call(ast.Attribute(file, "open")):
                return self._values(file)
            case ast.Call(ast.Attribute(path, name), arguments, []) if name in _OF_PATHS:
                method = getattr(pathlib.Path, name)
                return [method(self._one(path), *map(self._one, arguments))]
            case ast.Call(callee, arguments, []):
                if any((function := self._one(callee)) is x for x in (*_PURE, textwrap.dedent)):
                    return [function(*map(self._one, arguments))]
            case ast.Attribute(whole, name):
                if isinstance(found := self._one(whole), pathlib.Path | type(os)):
                    return [getattr(found, name)]
            case ast.Subscript(ast.Attribute(path, "parents"), ast.Constant(int(steps))):
                return [pathlib.Path(self._one(path)).parents[steps]]
            case ast.BinOp(left, ast.Add(), right):
                return [x + y for x in self._values(left) for y in self._values(right)]
            case ast.BinOp(left, ast.Div(), right):
                return [x / y for x in self._values(left) for y in self._values(right)]
            case ast.JoinedStr(parts):
                return ["".join(str(self._one(x)) for x in parts)]
            case ast.FormattedValue(value, -1, None):
                return self._values(value)
        raise UnknownText

    def _one(self, node: Any) -> Any:
        (value,) = self._values(node)
        return value


def _contents(path: Any) -> str:
    if not os.path.isfile(path := os.fspath(path)) or os.path.getsize(path) > _LARGEST:
        raise UnknownText
    with tokenize.open(path) as file:
        return file.read()


def held(named: dict[str, Any]) -> set[str]:
    """The modules among these globals, and in the namespaces among them."""
    values = [x for name, x in named.copy().items() if name != "__builtins__"]
    loose = [x for x in values if type(x) is ModuleType and x.__name__ not in sys.modules]
    for inner in (*map(vars, loose), *(x for x in values if type(x) is dict)):
        values += list(inner.values())
    return {x.__name__ for x in values if type(x) is ModuleType}


def at_hand(tree: ast.AST, named: dict[str, Any]) -> tuple[list[str], list[str]]:
    """The texts that a module holds and the files that it names, of which it may have run any."""
    words = {x.value for x in ast.walk(tree) if type(x) is ast.Constant and type(x.value) is str}
    words |= {os.environ.get(x, "") for x in words if x.isidentifier()}
    words |= {str(x) for x in named.copy().values() if issubclass(type(x), str | pathlib.Path)}
    files = []
    folders = "", os.path.dirname(own := str(named.get("__file__")))
    for path in {os.path.abspath(os.path.join(x, word)) for x in folders for word in words} - {own}:
        with contextlib.suppress(UnknownText, OSError, SyntaxError, ValueError):
            files.append(_contents(path))
    return sorted(x.strip() for x in words if "(" in x or "=" in x), files
