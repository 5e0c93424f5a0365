"""Files that runs have begun and not finished, which a rerun must not take for results.

A run tells the scheduler before it creates or empties a file, and again once that is whole. It
waits until each is durable. So whatever becomes of the run, the scheduler knows what it has left.

The task's next run is its *heir*. That first sets aside the files that were new, and fails unless
it writes the others again. If there is to be no next run, some worker sets the new ones aside.
"""

import enum
from typing import Final, NamedTuple

from tidegraph.protocol.names import Record

LONGEST_PATH: Final = 4096


class Start(enum.IntEnum):
    NEW = 0  # nothing was there, and all that is there now is this run's unfinished work
    EMPTIED = 1  # it was there before, and what it held is gone
    PARTIAL = 2  # it was new, but may hold finished work, or other runs'


class Place(NamedTuple):
    """Where a path means what it does. It is blank for storage that machines share."""

    host: str = ""
    disk: str = ""  # the same in every container of a machine, until that restarts


class BegunFile(NamedTuple):
    path: bytes  # a real one. A Zarr store's folder counts as one file
    place: Place
    start: Start
    time: float  # on its run's clock: when it was begun, or once that run is lost, when that was


class Run(NamedTuple):
    graph: int
    task: int
    assignment: int


class Event(enum.IntEnum):
    INHERITS = 0  # it is one of the ``Heirs``, and about to start
    BEGINS = 1  # the file
    FINISHED = 2  # the file
    ADDS = 3  # to the file, which is then no longer ``NEW`` for any run. This has no answer
    RETURNED = 4  # so all its files are finished
    RAISED = 5  # so they stay as they are, as in a serial run, unless it is retried
    DIED = 6  # says its worker


class FileNews(Record):
    run: Run
    event: Event
    file: BegunFile | None = None
    request: int = 0  # a worker fills it in


class FileNewsHeard(Record):
    request: int
    is_superseded: bool = False
    inherited: list[BegunFile] = []


class Heirs(Record):
    """It precedes the ``Assign`` of these runs."""

    graph: int
    assignments: list[int]


class SetAside(Record):
    """The worker has an executor do it, with a task's rights, and then sends this back."""

    ticket: int
    files: list[BegunFile]
