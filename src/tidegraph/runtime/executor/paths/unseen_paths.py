"""What a task cannot see must never look empty.

Code often takes a path that is refused or missing for one that holds nothing. So each is judged as
it is used, and a run fails if confinement kept it from data, or its machine lacks a mount that it
is set up to have. That holds even if the task catches the error.

Hooks judge Python's calls. The recorder judges all else that is opened or listed. Without one, no
user's code runs where confinement could refuse it a read.
"""

import contextlib
import os
import re
import sys
from collections.abc import Callable
from typing import Final

from tidegraph.filesystem.anchors import HOME
from tidegraph.runtime.confinement import refusals
from tidegraph.runtime.confinement.paths import is_within
from tidegraph.runtime.executor.files import own_reads, recording
from tidegraph.runtime.executor.files.file_watch import unwatched
from tidegraph.runtime.executor.files.system_calls import JUDGED
from tidegraph.runtime.executor.journal import UNSEEN
from tidegraph.runtime.executor.paths import due_mounts, path_uses
from tidegraph.runtime.executor.paths.path_uses import Outcome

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
        self.is_known = self._is_watching_closely = False
        self._due: list[str] = []
        self.empty: list[str] = []  # of those
        self._words, self._lacking_cwd = words, lacking_cwd
        own_reads.watch(words)
        path_uses.watch(self._judge)
        os.register_at_fork(after_in_child=self._disown)

    def start_batch(self, *, is_known: bool) -> None:
        self.is_known, due = is_known, due_mounts.lacking()
        self.empty = [x for x in due if not (is_known or _NO_DATA.search(x)) and _is_empty(x)]
        self._due = due  # only now, since those looks are no task's
        if self._due and not self._is_watching_closely:
            self._is_watching_closely = True
            path_uses.watch_closely(self._judge)
        own_reads.may_stop = recording.is_on and not is_known
        if own_reads.may_stop and refusals.are_possible():
            path_uses.watch_imports(self._judge)
            own_reads.stop()

    def require_sight(self) -> None:
        """Before a batch's first run."""
        if self.is_known or recording.is_on:
            return
        if not recording.is_waived:
            raise UnseenPathError(
                "this worker may not trace its tasks, so a file that your code left half written "
                "could pass for a result. Allow ptrace there, or give up the promises about files "
                "by starting workers with --allow-untraced, or with TIDEGRAPH_ALLOW_UNTRACED=1"
            )
        if refusals.are_possible():
            raise UnseenPathError(
                "this worker may not trace its tasks, so it could not tell if your code went on "
                "without a file that confinement refuses. Allow ptrace there, or let tasks read "
                "all but secrets by starting workers with --read-only /"
            )

    def end_batch(self) -> None:
        self._due = []

    def _disown(self) -> None:
        """Only the recorder can report on a task's fork."""
        self._due = []

    def take(self) -> str:
        """After a run: why it must not succeed, if it must not."""
        noted = recording.ask(recording.Unseen()).unseen if self._words[UNSEEN] else []
        reason, self.reason = self.reason, ""
        searched = *sys.path, *os.environ.get("PYTHONPATH", "").split(os.pathsep)
        for path, is_pythons in ((os.fsdecode(x), own) for x, own in noted):
            if not (is_pythons and any(_is_at(x, path) for x in searched)):
                reason = reason or _refused(path)
        return reason

    def _judge(self, named: str, outcome: Outcome) -> None:
        may_be_refused = outcome is Outcome.REFUSED
        if not (may_be_refused or self._due):
            return
        if not path_uses.is_tasks():
            if self._words[UNSEEN] and may_be_refused:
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

    def minds(self, flags: int) -> bool:
        is_judged = flags & (os.O_PATH | JUDGED)
        return not is_judged and len(self.noted) < _MOST_NOTED and refusals.are_possible()

    def note(self, thread: int, opened: bytes | None, flags: int) -> bool:
        if opened is None or opened.endswith((b".py", b".pyc")):  # as for a traceback
            return False
        path = os.fsdecode(os.path.realpath(opened) if os.path.islink(opened) else opened)
        if not _refused(path):
            return False
        is_listing = self.lists(thread, path, flags)
        if not is_listing and os.path.isdir(path):
            return False
        is_pythons = is_listing and not self._is_the_executors(thread) and _is_python(thread)
        self.noted.append((os.fsencode(path), is_pythons))
        return True

    def lists(self, thread: int, folder: str, flags: int) -> bool:
        """Not as ``find`` keeps its working folder, or as another Python searches its own."""
        if not flags & os.O_DIRECTORY:
            return False
        is_pythons = not self._is_the_executors(thread) and _is_python(thread)
        return not (is_pythons and _is_at(f"/proc/{thread}/cwd", folder))

    def take(self, withdrawn: bytes) -> list[tuple[bytes, bool]]:
        if not withdrawn:
            noted, self.noted = self.noted, []
            return noted
        for entry in [x for x in self.noted if x[0] == withdrawn][-1:]:
            self.noted.remove(entry)
        return []

    def _is_the_executors(self, thread: int) -> bool:
        return os.path.exists(f"{self._threads}/{thread}")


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
    with unwatched(), contextlib.suppress(OSError):
        return not os.path.exists(folder) or set(os.listdir(folder)) <= {HOME}
    return False
