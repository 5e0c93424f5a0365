"""Capture the analyst's own modules as the script has them: see ``executor.module_replay``."""

import pickle
import sys
import threading
import zlib
from types import ModuleType
from typing import Any, Final

from tidegraph.graph.recipes import imports
from tidegraph.graph.recipes.environment import ModuleState
from tidegraph.graph.recipes.module_values import Watch, attributes_of, describe, shrunk

_MOST_BYTES: Final = 2 << 20  # of one module's copies


class _State:
    """Of one module. Only the globals that have changed are described again."""

    def __init__(self, module: ModuleType, own: set[str], earlier: "_State | None") -> None:
        self.module = module
        self._globals: dict[str, tuple[Any, Any, Watch]] = {}
        (names := Watch()).add(vars(module).keys(), vars(module).values())
        for name, value in attributes_of(module).items():
            if sys.modules.get(f"{module.__name__}.{name}", self) is value:
                continue  # a task imports the submodules that it needs
            known = earlier._globals.get(name) if earlier else None
            if known is None or known[0] is not value or known[2].has_changed():
                known = value, *describe(value, own)
            self._globals[name] = known
        self.watch = Watch([names, *(x[2] for x in self._globals.values())])
        described = {name: x[1] for name, x in self._globals.items()}
        number, source, *context = imports.latest(module)
        if len(pickled := pickle.dumps((*context, described))) > _MOST_BYTES:
            pickled = pickle.dumps((*context, {name: shrunk(x) for name, x in described.items()}))
        packed = zlib.compress(pickled, 1)
        self.sent = ModuleState(vars(module)["__spec__"].name, number, source, packed)


class _States:
    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._imported: object = None
        self._own: dict[str, ModuleType] = {}
        self._states: dict[str, _State] = {}

    def capture(self) -> tuple[ModuleState, ...]:
        with self._lock:
            imported = len(sys.modules), id(list(sys.modules.values())[-1])
            if imported != self._imported:
                self._imported, self._own = imported, imports.own_modules()
            self._states = {name: self._state_of(name, x) for name, x in self._own.items()}
            return tuple(state.sent for state in self._states.values())

    def _state_of(self, name: str, module: ModuleType) -> _State:
        state = self._states.get(name)
        if state is None or state.module is not module or state.watch.has_changed():
            return _State(module, set(self._own), state)
        return state


capture: Final = _States().capture
