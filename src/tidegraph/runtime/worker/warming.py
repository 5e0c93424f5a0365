"""What a script's executors imported and compiled, so that its user's next script starts warm.

When a script ends, new executors repeat that and wait. They are confined like any other, and serve
only that user, and only a script that has imported the same packages and set the same variables.
"""

import contextlib
from typing import Final

import msgspec

from tidegraph.errors import PythonMismatch
from tidegraph.protocol.wire import Preamble
from tidegraph.runtime.executor.messages import Compiled, Imported, WarmUp
from tidegraph.usercode.environment import unpack_preamble

_WORTHWHILE_MODULES: Final = 100  # which take a few tenths of a second
_MOST_CHARACTERS: Final = 1 << 20


class Script:
    """One client."""

    def __init__(self, first: Preamble) -> None:
        self._user = first.owner
        self._packages: frozenset[str] = frozenset()
        self._needed: set[str] = set()  # those of them that the rest belong to
        self._modules: dict[str, None] = {}  # in order
        self._compiled: dict[Compiled, None] = {}
        self._room = _MOST_CHARACTERS
        self.variables: tuple[bytes, ...] = ()  # which libraries may read as they are imported
        with contextlib.suppress(PythonMismatch, ValueError, msgspec.DecodeError):
            environment = unpack_preamble(first.data)[1]
            names, self.variables = environment.packages, environment.variables
            self._packages = frozenset(names[:_MOST_CHARACTERS].split())

    def note(self, news: Imported) -> None:
        for module in (*news.modules, *(each.module for each in news.compiled)):
            if module not in self._modules and self._admits(module, len(module)):
                self._modules[module] = None
        for each in news.compiled:
            if each not in self._compiled and self._admits(each.module, sum(map(len, each))):
                self._compiled[each] = None

    def inherit(self, earlier: "Script") -> None:
        self.note(Imported([], list(earlier._modules), list(earlier._compiled)))

    def warm_up(self) -> WarmUp | None:
        if self._compiled or len(self._modules) >= _WORTHWHILE_MODULES:
            return WarmUp(list(self._modules), list(self._compiled), self._user)
        return None

    def may_follow(self, earlier: "Script") -> bool:
        is_alike = (self._user, self.variables) == (earlier._user, earlier.variables)
        return is_alike and self._packages >= earlier._needed

    def _admits(self, module: str, characters: int) -> bool:
        """A package that only a task imported may have been set up by that task beforehand."""
        if (package := module.partition(".")[0]) not in self._packages or characters > self._room:
            return False
        self._room -= characters
        self._needed.add(package)
        return True
