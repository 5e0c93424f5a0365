"""Decide whether this script's tasks need its hash secret, by which sets of text get their order.

Executors that have it cannot share the libraries that others have imported. So only a script
whose own code may show the order of a set asks for such executors: see ``shown_orders``.
"""

import ast
import contextlib
import dis
import functools
import logging
import sys
import threading
import tokenize
import traceback
import warnings
from collections.abc import Iterator, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any, Final

from tidegraph.client.shown_orders import MAKERS, VIEWS, Text, first_doubt
from tidegraph.graph.recipes import imports
from tidegraph.values import authors, set_tables, unsent

logger = logging.getLogger(__name__)

_UNREADABLE: Final = OSError, SyntaxError, ValueError, RecursionError

_texts: Final[dict[str, tuple[object, Text | None]]] = {}  # by module, with that import's spec
_doubted: Final[set[str]] = set()  # clients, for good: a list may outlast the code that made it


def for_client(client: str, own: Mapping[str, ModuleType]) -> bytes:
    """The secret, or nothing if every executor will do."""
    if client not in _doubted and (place := doubt(own)):
        logger.info("The order of a set may matter in %s, so tasks start more slowly", place)
        _doubted.add(client)
    return set_tables.hash_secret() if client in _doubted else b""


def doubt(own: Mapping[str, ModuleType]) -> str:
    """Where these modules or the script may show an order, if anywhere."""
    if not sys.flags.hash_randomization:
        return ""
    spaces = {name: ModuleType.__getattribute__(x, "__dict__") for name, x in own.items()}
    texts = {name: _text_of(name, spaces[name], x) for name, x in own.items()}
    if not str((script := authors.script_globals()).get("__file__")).startswith(imports.NOT_OWN):
        spaces["__main__"] = script
        texts |= _of_the_script(script)
    if unknown := [name for name, text in texts.items() if text is None]:
        return f"{unknown[0]}, whose source is not as it was run"
    held = set[str]()
    for named in spaces.values():
        held |= _sets_in(named)
        libraries = (vars(x).get("__name__") for x in list(named.values()) if type(x) is ModuleType)
        held.update(*map(_sets_of_library, libraries))
    return _judged(tuple(filter(None, texts.values())), frozenset(held))


@functools.lru_cache(1)
def _judged(texts: tuple[Text, ...], held: frozenset[str]) -> str:
    try:
        return first_doubt(list(texts), held)
    except _UNREADABLE as error:
        return f"code that cannot be read ({error})"


def is_edited(named: dict[str, Any]) -> bool:
    """Of an own module's globals: whether its file was, before a graph first needed it."""
    module = sys.modules.get(name := named["__name__"])
    return _text_of(name, named, module) is None


def _sets_in(named: dict[str, Any]) -> set[str]:
    return {str(k) for k, x in named.copy().items() if issubclass(type(x), (set, frozenset))}


@functools.lru_cache(1024)
def _sets_of_library(name: str) -> set[str]:
    return _sets_in(getattr(sys.modules.get(name), "__dict__", {}))


def _text_of(name: str, named: dict[str, Any], module: ModuleType | None = None) -> Text | None:
    spec = named.get("__spec__")
    if name not in _texts or _texts[name][0] is not spec:
        _texts[name] = spec, None
        with contextlib.suppress(*_UNREADABLE), warnings.catch_warnings(action="ignore"):
            _texts[name] = spec, _read(named, module)
    return _texts[name][1]


def _read(named: dict[str, Any], module: ModuleType | None) -> Text | None:
    if not (file := getattr(named.get("__spec__"), "origin", None) or named.get("__file__")):
        return Text("", "")  # a namespace package
    with tokenize.open(file) as source:
        text = source.read()
    code = imports.code_of(module) if module else compile(text, file, "exec", dont_inherit=True)
    codes = unsent.codes_in(code) if code else []
    ran = {x for x in _code_in_use(named) if x.co_filename == file}
    is_as_run = codes and ran.issubset(codes) and not (module and imports.was_edited(module))
    return Text(file, text, may_make_sets=any(map(_may_make, codes))) if is_as_run else None


def _code_in_use(named: dict[str, Any]) -> Iterator[CodeType]:
    values = list(named.values())
    values += [y for x in values if issubclass(type(x), type) for y in vars(x).values()]
    yield from (x.__code__ for x in values if type(x) is FunctionType and x.__globals__ is named)
    if main := sys._current_frames().get(threading.main_thread().ident or 0):
        yield from (x.f_code for x, _ in traceback.walk_stack(main) if x.f_globals is named)


def _may_make(code: CodeType) -> bool:
    """This saves parsing most modules."""
    steps = code.co_code[::2]
    if dis.opmap["BINARY_OP"] in steps and not VIEWS.isdisjoint(code.co_names):
        return True
    is_written = dis.opmap["BUILD_SET"] in steps or frozenset in map(type, code.co_consts)
    return is_written or not MAKERS.isdisjoint(code.co_names)


def _of_the_script(named: dict[str, Any]) -> dict[str, Text | None]:
    if type(cells := named.get("_ih")) is list:  # IPython's
        return {x.text: x for cell in list(cells) for x in _in_cell(cell)}
    if (file := named.get("__file__")) and file != "<stdin>":
        return {"the script": _text_of(file, named)}
    command = sys.orig_argv
    texts = _in_cell(command[command.index("-c") + 1]) if "-c" in command[:-1] else ()
    return {"the script": next(iter(texts), None)}


@functools.cache
def _in_cell(source: str) -> tuple[Text, ...]:
    """With the code that it gives to a magic such as ``%%time``. None, if it could not have run."""
    try:
        nodes = (cell := Text("the script", source)).parents
    except SyntaxError:
        return ()
    magics = (x for x in nodes if getattr(getattr(x, "func", 0), "attr", "").endswith("_magic"))
    given = (y.value for x in magics for y in x.args[1:] if isinstance(y, ast.Constant))
    return cell, *(y for x in given for y in _in_cell(str(x)))
