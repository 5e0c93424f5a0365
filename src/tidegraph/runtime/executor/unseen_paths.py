"""What a task cannot see must never look empty.

Code often takes a path that is refused or missing for one that holds nothing. So each is judged as
it is used, and a run fails if confinement kept it from data, or its machine lacks a mount that it
is set up to have. That holds even if the task catches the error.
"""

import os
import re
from collections.abc import Callable
from typing import Final

from tidegraph.graph.recipes.anchors import HOME
from tidegraph.runtime.confinement import refusals
from tidegraph.runtime.confinement.paths import is_within
from tidegraph.runtime.executor import due_mounts, path_uses
from tidegraph.runtime.executor.path_uses import Outcome

# Libraries try such places for their own settings, and rightly do without.
_NO_DATA: Final = re.compile(
    r"^/(proc|sys|dev|run|etc|usr|boot|var/(?!tmp)\w+)?(/|$)|/\.|/matplotlibrc$"
)


class UnseenPathError(RuntimeError):
    """It is no ``OSError``, which ``glob`` and ``exists`` would swallow."""


class UnseenPaths:
    def __init__(self, lacking_cwd: Callable[[], str]) -> None:
        self.reason = ""  # why the run under way must not succeed
        self._is_watching_closely = False
        self._due: list[str] = []
        self._lacking_cwd = lacking_cwd
        path_uses.watch(self._judge)
        os.register_at_fork(after_in_child=self.end_batch)

    def start_batch(self) -> None:
        self._due = due_mounts.lacking()
        if self._due and not self._is_watching_closely:
            self._is_watching_closely = True
            path_uses.watch_closely(self._judge)

    def end_batch(self) -> None:
        self._due = []

    def _judge(self, named: str, outcome: Outcome) -> None:
        may_be_refused = outcome in (Outcome.REFUSED, Outcome.GIVEN)
        if not (may_be_refused or self._due) or not path_uses.is_tasks():
            return
        path = os.path.realpath(os.path.join(self._lacking_cwd(), named))
        if _NO_DATA.search(path):
            return
        if may_be_refused and (advice := refusals.advice_for(path)):
            self.reason = f"this task went on without {path}, which it may not read. {advice}"
        if lacked := [x for x in self._due if is_within(path, [x]) and _is_empty(x)]:
            self.reason = f"this worker cannot see {path}: it lacks the mount {lacked[0]}"
            if outcome is not Outcome.MISSING:  # or the call has an error of its own
                raise UnseenPathError(self.reason)


def _is_empty(folder: str) -> bool:
    return not os.path.exists(folder) or set(os.listdir(folder)) <= {HOME}
