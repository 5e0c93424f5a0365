"""Fail a run that has done without a file which an earlier one left on another machine's disk.

Hooks say which paths Python looks for, and the recorder which folders anything else lists. They are
judged as the run ends, so a task may make a copy of its own, as of a cache. See
``core.files.stranded``.
"""

import contextlib
import fnmatch
import os
from collections.abc import Iterable
from typing import Final

from tidegraph.protocol.begun import Event, Place, Sought
from tidegraph.runtime.executor.files import half_files
from tidegraph.runtime.executor.files.file_news import Teller
from tidegraph.runtime.executor.files.file_watch import Use
from tidegraph.runtime.executor.files.left_files import listed

_MOST_IN_A_MESSAGE: Final = 64  # of each kind


class StrandedFile(RuntimeError):
    def __str__(self) -> str:
        return (
            f"this task went on without {listed(self.args[1:])}, which an earlier task left on the "
            f"own disk of another machine, {self.args[0]}. Keep on shared storage every file that "
            "is to outlast its task"
        )


class Searches:
    """Of one run."""

    def __init__(self) -> None:
        self._paths: set[bytes] = set()
        self._patterns: set[bytes] = set()

    def note(self, path: bytes, use: Use) -> None:
        if use is Use.LIST:
            self._patterns.add(path)
            path = os.path.dirname(path)
        if not os.path.lexists(path):
            self._paths.add(path)

    def conclude(self, teller: Teller, folders: dict[bytes, bool]) -> None:
        """The run has returned. Those are ``Account.listed``."""

        def is_of_others(folder: bytes, pattern: bytes = b"*") -> bool:
            """Not if the run has begun that folder afresh, and has what it wanted there."""
            with contextlib.suppress(OSError):
                return not (folders.get(folder) and fnmatch.filter(os.listdir(folder), pattern))
            return True

        unexplained = {*folders}.difference(map(os.path.dirname, self._patterns))
        kinds = (
            [x for x in self._paths if not os.path.lexists(x)],
            [x for x in self._patterns if is_of_others(*os.path.split(x))],
            [x for x in unexplained if os.path.isdir(x) and is_of_others(x)],
        )
        for start in range(0, max(map(len, kinds)), _MOST_IN_A_MESSAGE):
            sought = Sought(*(own[start : start + _MOST_IN_A_MESSAGE] for own in kinds))
            found = teller.ask(Event.HAS_SOUGHT, about=sought).stranded
            if missed := [x for x in found if not os.path.lexists(x[0]) and _is_elsewhere(*x)]:
                raise StrandedFile(missed[0][1].host, *(os.fsdecode(x) for x, _ in missed))


def out_of_sight(tops: Iterable[tuple[bytes, Place]]) -> tuple[bytes, ...]:
    """Those folders, each with a slash at its end."""
    return tuple(sorted({top + b"/" for top, place in tops if _is_elsewhere(top + b"/_", place)}))


def _is_elsewhere(path: bytes, there: Place) -> bool:
    """Not if it is shared storage here, as when that machine is the file server."""
    here = half_files.place_of(os.fsdecode(path))
    return bool(here.disk) and here != there
