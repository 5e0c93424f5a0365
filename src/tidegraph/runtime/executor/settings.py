"""Keep the running graph's library settings in force, and no other graph's.

A change of settings undoes the old and applies the new. So does a turn to another graph after a
task has set an option. Some libraries'
settings come with every graph, and importing xarray only to configure it would cost more than most
graphs do. So if such a library is not yet loaded, it gets its settings at the end of its import.

Pint's registry may take seconds to import, as xclim's does. So it waits until the executor first
unpickles something other than plain arithmetic and data, which have no way to reach it.
"""

import contextlib
import ctypes
import functools
import importlib
import sys
import threading
import warnings
from collections.abc import Sequence
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any, Final

from tidegraph.graph.recipes.known_code import is_self_contained
from tidegraph.runtime.executor.own_modules import module_generators
from tidegraph.usercode import options, settings
from tidegraph.values import codec, moved

_callbacks: Final[list[Any]] = []  # which C code holds no reference to


class Settings:
    def __init__(self) -> None:
        self._in_force: tuple[bytes, object] | None = None
        self._awaiting_import: dict[str, dict[str, Any]] = {}  # by module, and then by key
        self._refusing: dict[str, ModuleType] = {}  # imported, but would not take their settings
        self._undo, self._undo_filters = contextlib.ExitStack(), contextlib.ExitStack()
        self._is_fresh = True  # no task has run
        self._graph = 0  # the last
        self._as_applied: dict[str, settings.Values] = {}  # by module: see ``settings.in_force``
        self._imports = 0  # of own modules, by then
        sys.meta_path.insert(0, self)

    def forget_if_changed(self, graph: int) -> bool:
        """What a task has set must not outlast its graph. What an import has set does."""
        is_other, self._graph = graph != self._graph, graph
        if not is_other or self._in_force is None:
            return False
        if self._imports != module_generators.imports:
            self.accept()
        names = {*self._as_applied, *settings.defaulted()} & sys.modules.keys()
        pairs = ((settings.in_force(x), self._as_applied.get(x, {})) for x in names)
        if has_changed := any(options.differ(*x) for x in pairs):
            self._in_force = None
        return has_changed

    def accept(self) -> None:
        """The options as they are now, which a module's set-up or import may have changed."""
        names = {*self._as_applied, *settings.defaulted()} & sys.modules.keys()
        self._as_applied = {name: settings.in_force(name) for name in names}
        self._imports = module_generators.imports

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
        self._undo_filters.close()
        with warnings.catch_warnings(action="ignore"):
            self._undo.close()
            settings.restore_defaults()
        self._as_applied, self._imports = {}, module_generators.imports
        for key, values in (moved.loads(captured) if captured else {}).items():
            name, library = settings.module_of(key), settings.LIBRARIES.get(key)
            if key == "pint" and name in sys.modules and is_plain_so_far:
                codec.before_lookup = functools.partial(self._before_lookup, values)
            elif key == "warnings":
                self._undo_filters.enter_context(settings.applied(key, warnings, values))
            elif name in sys.modules or (library and library.per_thread):
                self._apply(importlib.import_module(name), {key: values})
            else:
                self._awaiting_import.setdefault(name, {})[key] = values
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
                        self._apply(module, self._awaiting_import[name])
                    except Exception:
                        self._in_force, self._refusing[name] = None, module
                        raise
                    if threading.current_thread() is not threading.main_thread():
                        self._repeat_in_main_thread(module, self._awaiting_import[name])

            loader.exec_module = execute_and_apply
        return spec

    def _before_lookup(self, units: Any, module: str, name: str) -> None:
        if is_self_contained(module, name):
            return
        waiting, codec.before_lookup = codec.before_lookup, None
        try:
            self._apply(sys.modules["pint"], {"pint": units})
        except BaseException:
            codec.before_lookup = waiting
            raise

    def _apply(self, module: ModuleType, by_key: dict[str, Any]) -> None:
        with warnings.catch_warnings(action="ignore"):  # the client was told of any deprecation
            for key, values in by_key.items():
                self._undo.enter_context(settings.applied(key, module, values))
                if key == module.__name__:
                    self._as_applied[key] = settings.in_force(key)

    def _repeat_in_main_thread(self, module: ModuleType, by_key: dict[str, Any]) -> None:
        """Options may be each thread's own, as scikit-learn's are. Python calls this back there."""

        def repeat(_: object) -> int:
            in_force, self._in_force = self._in_force, None
            with contextlib.suppress(Exception):  # or else the next task will try, and raise
                self._apply(module, by_key)
                self._in_force = in_force
            return 0

        _callbacks.append(ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_void_p)(repeat))
        ctypes.pythonapi.Py_AddPendingCall(_callbacks[-1], None)
