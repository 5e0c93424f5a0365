"""Tell a graph's ``witnesses`` what its own tasks take away.

The recorder sees all of that. Without one, Python's audit events show a task's own removals, and
that it starts a program, which may remove anything until the run ends.
"""

import contextlib
import functools
import os
import sys
from typing import Any, Final

from tidegraph.filesystem import witnesses
from tidegraph.runtime.executor.files import recording

_FOLDER_AT: Final = {"os.remove": 1, "os.rename": 2, "os.rmdir": 1}  # among an event's arguments
STARTS: Final = frozenset({"subprocess.Popen", "os.system", "os.posix_spawn", "os.fork"})

lent: Final[dict[str, str]] = {}  # those fences that the run under way has borrowed

_fences: dict[str, str] = {}  # by folder
_excuses = witnesses.Excuses({})


def mind(by_folder: dict[str, str]) -> None:
    """Later runs are of a graph with these fences."""
    global _fences, _excuses
    named = {os.fsencode(x): os.fsencode(y) for x, y in by_folder.items()}
    if not recording.is_on:
        _fences, _excuses = by_folder, witnesses.Excuses(named)
        _listen()
    elif named:
        recording.ask(recording.Fenced(named))


def end_run() -> None:
    while lent:
        folder, fence = lent.popitem()
        with contextlib.suppress(OSError):  # it has served
            witnesses.take_back(fence, folder)


@functools.cache
def _listen() -> None:
    sys.addaudithook(_heard)


def _heard(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _FOLDER_AT:
        within = arguments[_FOLDER_AT[event]]
        with contextlib.suppress(OSError, ValueError):  # the call says what is wrong with it
            folder, name = os.path.split(os.fsdecode(arguments[0]).rstrip("/"))
            folder = os.path.join(f"/proc/self/fd/{within}" if within >= 0 else ".", folder)
            _excuses.allow_for(os.path.join(os.path.realpath(folder), name))
    elif event in STARTS:
        for folder in _fences.keys() - lent.keys():
            witnesses.lend(lent.setdefault(folder, _fences[folder]))
