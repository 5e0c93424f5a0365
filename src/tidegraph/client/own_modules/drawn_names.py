"""Find the names that own modules have drawn for their process, as from ``getpid`` or ``mkdtemp``.

Each process that imported the module would draw others, so its author may keep a task's scratch
file under one. All tasks have the script's, and take turns at such files: see ``run_log``.
A name that is wrongly taken for one costs those turns, and chooses nothing that a task sees.
"""

import contextlib
import functools
import gc
import os
import re
import sys
from collections.abc import Iterable, Iterator
from pathlib import PurePath
from types import FunctionType, ModuleType
from typing import Any, Final

import psutil

from tidegraph.client.own_modules.own_source import Source
from tidegraph.writes.abandoned import birth_time

_DRAWS: Final = re.compile(
    r"\b(?:(?P<process>getpid|pid)|(?P<hex>uuid[1-8]|token_hex|urandom)|(?P<name>mktemp)"
    r"|(?P<file>mk[ds]temp|TemporaryDirectory|NamedTemporaryFile))\b"
)
_HEX: Final = re.compile(r"([0-9a-f]{6})[0-9a-f]*")
_TEMPORARY: Final = re.compile(r"[a-z0-9_]{8}")
_SLACK_SECONDS: Final = 60  # since a file server has a clock of its own
_DEEPEST, _MOST_VALUES, _MOST_NAMES, _LONGEST = 5, 5000, 200, 4096


def patterns(sources: Iterable[Source]) -> tuple[tuple[str, str], ...]:
    """For a search of a path, each with a global that holds it."""
    every = list(sources)
    drawers = {f"{x.module.__name__}.": kinds for x in every if (kinds := _kinds(x.text))}
    found: dict[str, str] = {}
    for source in every if drawers else ():
        near = (y for k, y in drawers.items() if any(x.startswith(k) for x in source.imported))
        if kinds := _kinds(source.text).union(*near):
            given = f"{source.text} {vars(source.module).get('__file__')} {_inherited()}"
            for name, text in _held(source):
                for pattern in _drawn(text, kinds, given):
                    found.setdefault(pattern, f"{source.module.__name__}.{name}")
    return tuple(found.items())[:_MOST_NAMES]


@functools.cache
def _inherited() -> str:
    """The variables that the script began with, such as its home and its temporary folder."""
    return " ".join(psutil.Process().environ().values())


@functools.lru_cache(maxsize=4096)
def _kinds(text: str) -> frozenset[str | None]:
    return frozenset(x.lastgroup for x in _DRAWS.finditer(text))


def _held(source: Source) -> Iterator[tuple[str, str]]:
    """As text, the paths and ids among its globals, with what their defaults and caches hold."""
    named, ids = vars(source.module), getattr(sys.modules.get("uuid"), "UUID", PurePath)
    level, seen = [x for x in named.copy().items() if str(x[0])[:2] != "__"], {id(named)}
    for _ in range(_DEEPEST):
        inner: list[Any] = []
        for name, value in level:
            if (kind := type(value)) is str or issubclass(kind, (PurePath, ids)):
                if len(text := str(value)) < _LONGEST:
                    yield name, text
            elif kind is int and value == os.getpid():
                yield name, str(value)
            elif id(value) not in seen and not issubclass(kind, ModuleType):
                seen.add(id(value))
                parts = _within(value, source.module.__name__)[: _MOST_VALUES - len(inner)]
                inner += ((name, x) for x in parts)
        level = inner


def _within(value: Any, module: str) -> list[Any]:
    if type(value) is FunctionType:
        return [value.__defaults__, value.__kwdefaults__, value.__closure__]
    if issubclass(type(value), type):
        named = vars(value).items() if value.__module__ == module else ()
        return [x for name, x in named if name == "__init__" or name[:2] != "__"]
    return gc.get_referents(value)


def _drawn(text: str, kinds: frozenset[str | None], given: str) -> Iterator[str]:
    """What is ``given`` would be the same in any process."""
    if "process" in kinds and re.search(number := rf"(?<!\d){os.getpid()}(?!\d)", text):
        yield number
    if "hex" in kinds:
        yield from (x for x in _HEX.findall(text) if x not in given)
    for path in (PurePath(text), *PurePath(text).parents) if "/" in text else ():
        if _TEMPORARY.search(path.name) and path.name not in given:
            is_unmade = "name" in kinds and path == PurePath(text)
            if is_unmade or ("file" in kinds and _is_temporary(path)):
                yield re.escape(path.name)


def _is_temporary(path: PurePath) -> bool:
    """``tempfile`` makes each for its user alone."""
    with contextlib.suppress(OSError, ValueError):
        found = os.stat(path)
        made = birth_time(str(path)) or found.st_ctime
        return not found.st_mode & 0o077 and made > psutil.Process().create_time() - _SLACK_SECONDS
    return False
