"""Files that runs have begun and not finished, which no task must take for results.

A run tells the scheduler before it creates or empties a file, and again once that is whole. It
waits until each is durable. So whatever becomes of the run, the scheduler knows what it has left.
``core.begun`` has the rule for what follows.
"""

import enum
from typing import Final, NamedTuple

from tidegraph.protocol.names import Record

LONGEST_PATH: Final = 4096
MOST_UNAWAITED: Final = 1024  # pieces of an executor's news in a row


class Start(enum.IntEnum):
    NEW = 0  # nothing was there, and all that is there now is this run's unfinished work
    EMPTIED = 1  # it was there before, and what it held is gone
    PARTIAL = 2  # it was new, but may hold finished work, or other runs'
    # The rest are guesses, at what is written out of Python's sight.
    LIKELY = 3  # a program was to make it
    POSSIBLE = 4  # the run found it missing, or gave its name to a program

    @property
    def is_guess(self) -> bool:
        return self >= Start.LIKELY


class Place(NamedTuple):
    """Where a path means what it does. It is blank for storage that machines share."""

    host: str = ""
    disk: str = ""  # the same in every container of a machine, until that restarts


class Sight(NamedTuple):
    """How a file was at some moment. The times are its file system's, in nanoseconds."""

    inode: int
    modified: int
    size: int
    changed: int


class BegunFile(NamedTuple):
    path: bytes  # a real one, or a remote address. A Zarr store's folder counts as one file
    place: Place
    start: Start
    time: float  # on its run's clock: when it was begun, or once that run has ended, when that was
    before: Sight | None = None  # if it was there already, and whole
    left_as: Sight | None = None
    may_grow: bool = False  # its run was given up, and not seen to end
    is_named: bool = False  # in an error, which tells its user to touch it if it is whole
    was_empty: bool = False  # even before it was emptied, as a lock is
    inode: int = 0  # of what its run made, if that is known
    may_return: bool = False  # it is not there, but its run is only cut off, and may yet make it

    @property
    def is_remote(self) -> bool:
        return not self.path.startswith(b"/")


class Run(NamedTuple):
    graph: int
    task: int
    assignment: int


class Event(enum.IntEnum):
    INHERITS = 0  # it is its task's next run, and about to start
    BEGINS = 1  # the file
    FINISHED = 2  # the file
    ADDS = 3  # to the file, which is then no longer ``NEW`` for any run
    RETURNED = 4  # so all its files are finished
    RAISED = 5  # and its error names them. They stay, as in a serial run, unless it is retried
    DIED = 6  # or has unwound, having been told to stop
    ENTERS = 7  # it is about to start, and asks which paths to watch for
    MEETS = 8  # such a path, or the folder of one
    AMENDS = 9  # what it had said of the file
    CLEARS = 10  # the file that it guessed at or met: nothing half written is there
    NAMES = 11  # the file that it met, in its error
    ASKS = 12  # only whether it is superseded
    PAUSES = 13  # until its worker has room for more news
    IS_MISSED = 14  # by another run, which has found its draft and asks whether it is superseded


class FileNews(Record):
    run: Run
    event: Event
    file: BegunFile | None = None
    request: int = 0  # a worker fills it in
    is_awaited: bool = True  # by the run
    call: int = 0  # a digest of its key, which a future keeps when it is retried as another task


class FileNewsHeard(Record):
    request: int
    is_superseded: bool = False
    left: list[BegunFile] = []  # what it inherits or meets
    watched: list[bytes] = []  # for one that enters: these paths, and all that is within them
    calls: list[int] = []  # and the futures that have something to inherit


class Heirs(Record):
    """It precedes an ``Assign``, if those runs inherit, or have paths to watch for."""

    graph: int
    assignments: list[int]  # those that inherit
    edition: int = 0  # which changes whenever there is another path


class SetAside(Record):
    """The worker has an executor do it, with a task's rights, and sends back those that remain."""

    ticket: int
    files: list[BegunFile | None]  # in the answer, each is in its place, or else None


class FileEntry(Record):
    """The scheduler's record of a file."""

    user: str
    run: Run
    worker: int
    file: BegunFile
    since: float | None  # the core's time when it was begun, until its run ends
    is_running: bool = True
    has_raised: bool = False
    call: int = 0
    is_shared: bool = False  # another run has written to it, so it can never be ``NEW`` again

    @property
    def key(self) -> bytes:
        """A guess takes the place of no other record."""
        guesser = f"\0{self.run.graph}.{self.run.assignment}" * self.file.start.is_guess
        return f"{self.user}\0{self.file.place.disk}{guesser}\0".encode() + self.file.path


class FileEnded(Record):
    key: bytes
