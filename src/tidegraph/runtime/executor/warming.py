"""Say what installed code tasks have imported and compiled, and repeat that in a new executor.

Only names pass from one to the other, so it gets nothing that a script has made or changed.
``runtime.worker.warming`` decides when, and for whom.
"""

import contextlib
import importlib
import json
import os
import pickle
import sys
import time
from collections.abc import Iterator
from types import ModuleType
from typing import Any

from tidegraph.graph.recipes import inherited, surroundings
from tidegraph.graph.recipes.environment import unpack_preamble
from tidegraph.graph.recipes.library_hooks import Hook, Hooks
from tidegraph.runtime.executor import kernels, libraries
from tidegraph.runtime.executor.edits import SITES, edits
from tidegraph.runtime.executor.messages import Compiled, Imported, WarmUp


class Warmth:
    def __init__(self) -> None:
        self.is_warmed = False
        self._count = len(sys.modules)
        self._compiled: list[tuple[Any, tuple[Any, ...]]] = []  # functions, with their types
        hooks: dict[str, Hook] = {"_DispatcherBase.add_overload": self._note}
        Hooks({"numba.core.dispatcher": hooks}, everywhere=False).activate(True)

    def news(self) -> Imported | None:
        """Since the last call."""
        before, self._count = self._count, len(sys.modules)
        if self._count <= before and not self._compiled:
            return None
        newest = libraries.uninherited()[: max(self._count - before, 0)]
        modules = list(filter(_is_installed, reversed(newest)))
        return Imported(libraries.imported(), modules, list(self._described()))

    def warm_up(self, order: WarmUp) -> bool:
        """False if a library was upgraded meanwhile. Other errors are left for a task to meet."""
        self.is_warmed, began = True, time.monotonic()
        variables = surroundings.unlisted(order.variables)
        before = {name: os.environ.get(name) for name in variables}
        surroundings.assign(variables)
        for module in order.modules:
            with contextlib.suppress(Exception), inherited.noting_reads():
                importlib.import_module(module)
        for module, name, types in order.compiled:
            with contextlib.suppress(Exception):
                vars(sys.modules[module])[name].compile(kernels.decoded(json.loads(types)))
        surroundings.assign(before)
        try:
            edits.look(age=time.monotonic() - began)
        except ImportError:
            return False
        return True

    def is_unfit_for(self, preamble: bytes) -> bool:
        """Whether a library took a variable, as it was imported, that this script has otherwise."""

        def read() -> Any:
            with contextlib.suppress(Exception):  # which the graph's first task will report
                return pickle.loads(pickle.loads(unpack_preamble(preamble)[1].settings)["os"])
            return {}

        return inherited.was_misread(read)

    def _note(self, original: Any, function: Any, result: Any) -> Any:
        self._compiled.append((function, tuple(result.signature.args)))
        return original(function, result)

    def _described(self) -> Iterator[Compiled]:
        compiled, self._compiled = self._compiled, []
        for function, types in compiled:
            with contextlib.suppress(Exception):  # it has no name, or takes more than arrays
                module, name = function.__module__, function.__name__
                if _is_installed(module) and vars(sys.modules[module])[name] is function:
                    text = json.dumps(kernels.encoded(types))
                    if kernels.decoded(json.loads(text)) == types:
                        yield Compiled(module, name, text)


def _is_installed(name: str) -> bool:
    module = sys.modules.get(name)
    if type(module) is not ModuleType or vars(module).get("__name__") != name:
        return False
    return str(vars(module).get("__file__")).startswith(SITES) and not name.endswith("__main__")
