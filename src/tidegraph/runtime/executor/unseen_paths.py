"""What a task cannot see must never look empty.

Code often takes a path that is refused or missing for one that holds nothing. So each is judged as
it is used, and a run fails if confinement kept it from data, or its machine lacks a mount that it
is set up to have. That holds even if the task catches the error.

Hooks judge Python's calls. The recorder judges C code's listings, and all that a program opens.
"""

import contextlib
import os
import re
import sys
from collections.abc import Callable
from typing import Final

from tidegraph.graph.recipes.anchors import HOME
from tidegraph.runtime.confinement import refusals
from tidegraph.runtime.confinement.paths import is_within
from tidegraph.runtime.executor import due_mounts, path_uses, recording
from tidegraph.runtime.executor.journal import UNSEEN
from tidegraph.runtime.executor.path_uses import Outcome
from tidegraph.runtime.executor.system_calls import stop_at_reads

_MOST_NOTED: Final = 1000
# Libraries try such places for their own settings, and rightly do without.
_NO_DATA: Final = re.compile(
    r"^/(proc|sys|dev|run|etc|usr|boot|var/(?!tmp)\w+)?(/|$)|/\.|/matplotlibrc$"
)


class UnseenPathError(RuntimeError):
    """It is no ``OSError``, which ``glob`` and ``exists`` would swallow."""


class UnseenPaths:
    def __init__(self, words: memoryview, lacking_cwd: Callable[[], str]) -> None:
        """Those words are ``Journal.run``."""
        self.reason = ""  # why the run under way must not succeed
        self._is_watching_closely = self._is_tracing = False
        self._due: list[str] = []
        self._words, self._lacking_cwd = words, lacking_cwd
        path_uses.watch(self._judge)
        if not recording.is_on:
            path_uses.watch_commands(self._judge)
        os.register_at_fork(after_in_child=self.end_batch)

    def start_batch(self, *, is_known: bool) -> None:
        self._due = due_mounts.lacking()
        if self._due and not self._is_watching_closely:
            self._is_watching_closely = True
            path_uses.watch_closely(self._judge)
        if not (is_known or self._is_tracing) and recording.is_on and _may_be_any():
            self._is_tracing = True
            path_uses.watch_imports(self._judge)
            stop_at_reads()

    def end_batch(self) -> None:
        self._due = []

    def take(self) -> str:
        """After a run: why it must not succeed, if it must not."""
        noted = recording.ask(recording.Unseen()).unseen if self._words[UNSEEN] else []
        reason, self.reason = self.reason, ""
        searched = *sys.path, *os.environ.get("PYTHONPATH", "").split(os.pathsep)
        for path, is_pythons in ((os.fsdecode(x), own) for x, own in noted):
            if not (is_pythons and any(_is_at(x, path) for x in searched)):
                reason = reason or _refused(path) or _lacked(path, due_mounts.lacking())
        return reason

    def _judge(self, named: str, outcome: Outcome) -> None:
        may_be_refused = outcome in (Outcome.REFUSED, Outcome.GIVEN)
        if not (may_be_refused or self._due):
            return
        if not path_uses.is_tasks():
            if self._words[UNSEEN] and outcome in (Outcome.REFUSED, Outcome.MISSING):
                recording.ask(recording.Unseen(os.fsencode(os.path.realpath(named))))
            return
        path = os.path.realpath(os.path.join(self._lacking_cwd(), named))
        if may_be_refused:
            self.reason = _refused(path) or self.reason
        if reason := _lacked(path, self._due):
            self.reason = reason
            if outcome is not Outcome.MISSING:  # or the call has an error of its own
                raise UnseenPathError(reason)


class Reads:
    """In the recorder: those of a run that cannot have found what a serial run would."""

    def __init__(self, executor: int) -> None:
        self.noted: list[tuple[bytes, bool]] = []
        self._threads = f"/proc/{executor}/task"

    def minds(self, thread: int, flags: int) -> bool:
        if flags & os.O_PATH or len(self.noted) >= _MOST_NOTED or not _may_be_any():
            return False
        return bool(flags & os.O_DIRECTORY) or not self._is_the_executors(thread)

    def note(self, thread: int, opened: bytes | None, flags: int) -> bool:
        if opened is None or opened.endswith((b".py", b".pyc")):  # as for a traceback
            return False
        path = os.fsdecode(os.path.realpath(opened) if os.path.islink(opened) else opened)
        is_own, is_listing = self._is_the_executors(thread), bool(flags & os.O_DIRECTORY)
        if not (_refused(path) or (not is_own and _lacked(path, due_mounts.lacking()))):
            return False
        if not is_listing and os.path.isdir(path):  # as `find` keeps its working folder
            return False
        is_pythons = is_listing and not is_own and _is_python(thread)
        if is_pythons and _is_at(f"/proc/{thread}/cwd", path):
            return False
        self.noted.append((os.fsencode(path), is_pythons))
        return True

    def take(self, withdrawn: bytes) -> list[tuple[bytes, bool]]:
        if not withdrawn:
            noted, self.noted = self.noted, []
            return noted
        for entry in [x for x in self.noted if x[0] == withdrawn][-1:]:
            self.noted.remove(entry)
        return []

    def _is_the_executors(self, thread: int) -> bool:
        return os.path.exists(f"{self._threads}/{thread}")


def _may_be_any() -> bool:
    return refusals.are_possible() or bool(due_mounts.lacking())


def _refused(path: str) -> str:
    advice = "" if _NO_DATA.search(path) else refusals.advice_for(path)
    return advice and f"this task went on without {path}, which it may not read. {advice}"


def _lacked(path: str, due: list[str]) -> str:
    lacked = (x for x in due if is_within(path, [x]) and not _NO_DATA.search(path) and _is_empty(x))
    return next((f"this worker cannot see {path}: it lacks the mount {x}" for x in lacked), "")


def _is_at(folder: object, real: str) -> bool:
    return isinstance(folder, str) and os.path.realpath(folder) == real


def _is_python(thread: int) -> bool:
    """It lists each folder in which it may find a module."""
    with contextlib.suppress(OSError):
        return os.path.basename(os.readlink(f"/proc/{thread}/exe")).startswith("python")
    return False


def _is_empty(folder: str) -> bool:
    with contextlib.suppress(PermissionError):
        return not os.path.exists(folder) or set(os.listdir(folder)) <= {HOME}
    return False
