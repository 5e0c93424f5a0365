"""Have a run take turns at the files whose names its modules drew: see ``drawn_names``."""

import os
import re

from tidegraph.runtime.executor.files import programs, recording
from tidegraph.usercode.environment import Image

drawn = ""
"""The pattern of those names, for the running graph."""

_holders: tuple[tuple[str, str], ...] = ()  # as ``Image.drawn``


class NoTurns(RuntimeError):
    pass


def switch(image: Image | None) -> None:
    global drawn, _holders
    _holders = image.drawn if image else ()
    if _holders and not recording.is_on:
        name, _holders, drawn = _holders[0][1], (), ""
        raise NoTurns(
            f"this worker may not trace its tasks, so they could not take turns at a file that is "
            f"named after {name}, which is the script's in every task. Draw that name in the "
            "function, or allow ptrace there"
        )
    drawn = "|".join(pattern for pattern, _ in _holders)


def explained(path: str) -> str:
    """The end of an error about that file, or nothing."""
    holder = next((name for pattern, name in _holders if re.search(pattern, path)), "")
    return holder and f". It is named after {holder}, which is the script's in every task"


def start_run(*, may_have_open: bool) -> None:
    """Nobody is told of writes to a file that is open already, so its turn is taken now.

    To close any other kind of descriptor would drop the locks of a database.
    """
    recording.ask(recording.Drawn(os.fsencode(drawn)))
    for path in programs.Outputs([os.getpid()]).updated() if may_have_open else ():
        if re.search(os.fsencode(drawn), path) and os.path.isfile(path):
            os.close(os.open(path, os.O_PATH | os.O_RDWR))


def note_read(name: str | bytes) -> None:
    if re.search(os.fsencode(drawn), os.fsencode(os.path.abspath(name))):
        recording.ask(recording.ReadsBack(os.fsencode(os.path.realpath(name))))
