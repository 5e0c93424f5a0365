"""Keep the running graph's library settings in force, and no other graph's.

Only a change of settings costs anything: it undoes the old and applies the new. Some libraries'
settings come with every graph, and importing xarray only to configure it would cost more than most
graphs do. So if such a library is not yet loaded, it gets its settings at the end of its import.

Pint's registry may take seconds to import, as xclim's does. So it waits until the executor first
unpickles something other than plain arithmetic and data, which have no way to reach it.
"""

import contextlib
import functools
import importlib
import pickle
import sys
import warnings
from collections.abc import Sequence
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

from tidegraph.graph.recipes.known_code import is_self_contained
from tidegraph.graph.recipes.settings import LIBRARIES, Values
from tidegraph.values import codec


class Settings:
    def __init__(self) -> None:
        self._in_force: tuple[bytes, object] | None = None
        self._awaiting_import: dict[str, Values] = {}
        self._refusing: dict[str, ModuleType] = {}  # imported, but would not take their settings
        self._undo = contextlib.ExitStack()
        self._is_fresh = True  # no task has run
        sys.meta_path.insert(0, self)

    def switch(self, captured: bytes, modules: object) -> None:
        """Call this after switching ``modules``, which may hold the analyst's copy of a library.

        If it raises, it will try again for the graph's next task.
        """
        if (captured, modules) == self._in_force:
            return
        self._in_force, self._awaiting_import = None, {}
        is_plain_so_far = self._is_fresh or codec.before_lookup is not None
        self._is_fresh, codec.before_lookup = False, None
        while self._refusing:  # Python forgot them, but cannot import them a second time
            sys.modules.setdefault(*self._refusing.popitem())
        with warnings.catch_warnings(action="ignore"):
            self._undo.close()
        for name, values in (pickle.loads(captured) if captured else {}).items():
            if name == "pint" and name in sys.modules and is_plain_so_far:
                codec.before_lookup = functools.partial(self._before_lookup, values)
            # A task might import the library in a thread of its own, too late for this one.
            elif name in sys.modules or LIBRARIES[name].per_thread:
                self._apply(name, importlib.import_module(name), values)
            else:
                self._awaiting_import[name] = values
        self._in_force = captured, modules

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        """As an import hook: find a library in the usual way, and have its loader report back."""
        if name not in self._awaiting_import:
            return None
        later = sys.meta_path[sys.meta_path.index(self) + 1 :]
        spec = next(filter(None, (finder.find_spec(name, path, target) for finder in later)), None)
        if spec is not None and spec.loader is not None:
            loader: Any = spec.loader
            execute = loader.exec_module

            def execute_and_apply(module: ModuleType) -> None:
                execute(module)
                if module.__name__ == name and name in self._awaiting_import:
                    try:
                        self._apply(name, module, self._awaiting_import[name])
                    except Exception:
                        self._in_force, self._refusing[name] = None, module
                        raise

            loader.exec_module = execute_and_apply
        return spec

    def _before_lookup(self, units: Values, module: str, name: str) -> None:
        if is_self_contained(module, name):
            return
        waiting, codec.before_lookup = codec.before_lookup, None
        try:
            self._apply("pint", sys.modules["pint"], units)
        except BaseException:
            codec.before_lookup = waiting
            raise

    def _apply(self, name: str, module: ModuleType, values: Values) -> None:
        quiet = warnings.catch_warnings(action="ignore")  # the client was told of any deprecation
        with contextlib.nullcontext() if module is warnings else quiet:  # which restores filters
            self._undo.enter_context(LIBRARIES[name].applied(module, values))
