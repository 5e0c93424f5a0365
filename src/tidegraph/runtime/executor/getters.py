"""A module's getter keeps a value, and may set something up as it makes that.

Tasks need the script's value and their own process's set-up, which waits until one of them asks.
"""

import ast
import contextlib
import copy
import threading
from collections.abc import Callable
from types import CodeType, FunctionType
from typing import Any, Final

from tidegraph.graph.recipes import library_hooks
from tidegraph.graph.recipes.module_memos import SetUp
from tidegraph.graph.recipes.module_values import CACHED, kept_by
from tidegraph.runtime.executor import spared_files

_OURS: Final = "__tidegraph_getter__"
_MOST_TRIED: Final = 1024


def amend(cached: Any, match: Callable[[Any], Any] | None) -> None:
    """``match`` changes what a cached getter returns here to the script's, if that has one."""

    def get(_: Any, /, *args: Any, **named: Any) -> Any:
        value, latest = cached.__wrapped__(*args, **named), vars(cached)[_OURS]
        return latest(value) if latest and not (args or named) else value

    def clear() -> None:
        setattr(cached, _OURS, None)  # a task wants a new one
        CACHED.cache_clear(cached)

    if _OURS not in vars(cached):
        if match is None:
            return
        inner, cached.__wrapped__ = cached.__wrapped__, library_hooks.copy_of(cached.__wrapped__)
        _divert(inner, get)
        cached.cache_clear = clear
    setattr(cached, _OURS, match)
    if match:
        for value in kept_by(cached):
            match(value)


def await_set_up(named: dict[str, Any], set_up: SetUp) -> None:
    """Call this before the getter's global becomes the script's, which would have it skip that."""
    getter = named.get(set_up.start.name)
    if type(getter) is not FunctionType or getter.__closure__:
        return
    if _OURS in vars(getter):
        vars(getter)[_OURS].keep_entries()
    elif getter.__globals__ is named and getter.__code__.co_firstlineno == set_up.start.lineno:
        _divert(getter, preparing := _Preparing(getter, set_up))
        setattr(getter, _OURS, preparing)


def _divert(function: Any, hook: library_hooks.Hook) -> None:
    original = library_hooks.copy_of(function)

    def call(*args: Any, **named: Any) -> Any:
        original.__defaults__ = function.__defaults__  # which may have been matched since
        return hook(original, *args, **named)

    library_hooks.Diversion(function, call, function.__module__, function.__qualname__).apply(True)


class _Preparing:
    """Runs the start of a getter with the script's value hidden, and then puts that back."""

    def __init__(self, getter: FunctionType, set_up: SetUp) -> None:
        self._named, self._name, self._stored = getter.__globals__, set_up.name, set_up.stored
        self._by_key = set_up.by_key
        code = compile(ast.Module([set_up.start], []), getter.__code__.co_filename, "exec")
        codes = (x for x in code.co_consts if type(x) is CodeType)
        self._code = next(x for x in codes if x.co_name == set_up.start.name)
        self._done = self._filled()  # by this process
        self._tried: set[str] = set()  # arguments
        self._lock = threading.RLock()
        self.keep_entries()

    def keep_entries(self) -> None:
        """Matching drops those that the script lacks, and they must not be set up twice."""
        self._kept = {x: self._named[self._name][x] for x in self._filled() if self._by_key}

    def __call__(self, original: Any, /, *args: Any, **named: Any) -> Any:
        with self._lock:
            if self._kept and type(entries := self._named.get(self._name)) is dict:
                entries |= {
                    x: self._kept[x] for x in self._kept if x in self._done - entries.keys()
                }
            self._kept = {}
            if scripts := self._filled() - self._done:
                given = [x if type(x) in (str, int) else id(x) for x in (*args, *named.values())]
                if repr(given) not in self._tried and len(self._tried) < _MOST_TRIED:
                    self._tried.add(repr(given))
                    start = library_hooks.copy_of(original)
                    start.__code__ = self._code
                    self._run(lambda: start(*args, **named), scripts)
        try:
            return original(*args, **named)
        finally:
            self._done |= self._filled() - scripts

    def _filled(self) -> set[Any]:
        value = self._named.get(self._name)
        if self._by_key:
            return set(value) if type(value) is dict else set()
        return set() if value is None else {None}

    def _run(self, start: Callable[[], Any], hidden: set[Any]) -> None:
        named, name = self._named, self._name
        before = {x: named[x] for x in self._stored & named.keys()}
        named |= {x: copy.copy(own) for x, own in before.items() if type(own) in (dict, list, set)}
        named[name] = None
        if self._by_key:
            named[name] = {key: x for key, x in before[name].items() if key not in hidden}
        try:
            # It may fail for want of what the script gave it, which the task does not need.
            with contextlib.suppress(Exception), spared_files.sparing(True):
                start()
            self._done |= self._filled() if self._by_key else hidden
            for key, made in named[name].items() if self._by_key else ():
                before[name].setdefault(key, made)
        finally:
            named |= before
