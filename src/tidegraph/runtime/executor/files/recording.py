"""Speak to this executor's ``recorder``, from any of a task's threads or processes.

A request is a call of ``unlinkat`` with a descriptor that cannot exist. The recorder reads it from
the caller's memory, and leaves its reply there.
"""

import contextlib
import ctypes
import os
import threading
from collections.abc import Iterator
from typing import Any, Final

import msgspec

from tidegraph import kernel
from tidegraph.protocol.begun import Debt, Filling, Run
from tidegraph.protocol.names import Record
from tidegraph.runtime.executor.files import system_calls
from tidegraph.runtime.executor.files.left_files import Meeting
from tidegraph.usercode.environment import Unfinished

NAME: Final = b"tidegraph-files"  # of the process
_ROOM: Final = 1 << 12


class Exempt(Record):
    """This thread's calls are Tidegraph's own, or are so no longer."""

    is_on: bool


class Watch(Record):
    """For a run that is about to start. All but what it inherits hold for later ones."""

    run: Run
    cache: bytes
    watched: list[bytes]
    inherited: list[bytes] = []
    debts: list[Debt] = []
    filling: Filling = Filling()
    veils: list[bytes] = []
    temporary: bytes = b""  # the folder for such files
    stranded: tuple[bytes, ...] = ()  # see ``stranded_files.out_of_sight``


class Fenced(Record):
    """Later runs are of a graph with these fences, by folder. See ``filesystem.witnesses``."""

    by_folder: dict[bytes, bytes]


class Updates(Record):
    """The run has read this file, and is about to write it."""

    path: bytes


class Locks(Record):
    """The run is about to open this file by a library that fails if another has it open."""

    path: bytes


class Drawn(Record):
    """The paths in which this pattern is found may be the run's scratch files."""

    pattern: bytes


class ReadsBack(Record):
    """The run is about to read one of those, which it may have added to."""

    path: bytes


class Keep(Record):
    paths: list[bytes]  # or else all


class Report(Record):
    run: Run
    has_returned: bool
    is_connected: bool = False  # perhaps since before the run


class Discard(Record):
    """The run's log has ended, and what it kept may go."""


class HasOutlets(Record):
    """See ``outlets``."""


class Near(Record):
    """Places near the running graph's modules: see ``near_modules``."""

    lacking: list[bytes]
    copies: list[bytes]  # folders of shipped modules
    searched: list[bytes]  # for modules, among those that are lacking
    beside: tuple[bytes, ...]
    disks: dict[str, set[bytes]] = {}  # which are among the lacking


class Writing(Record):
    """Later runs may not read the targets of these: see ``early_reads``."""

    unfinished: tuple[Unfinished, ...]


class Missed(Record):
    """Gives, once and as ``misread``, the refusal of a look at one of those places."""


class Unseen(Record):
    """Gives the reads that ``unseen_paths`` has noted. With a path, only withdraws one of those."""

    path: bytes = b""


class HasUnclosed(Record):
    """Whether a file that the run has opened for writing is still open."""


class Account(Record):
    met: list[Meeting] = []
    misread: bytes = b""
    contested: bytes = b""
    owed: list[Debt] = []
    litter: list[bytes] = []  # a lost run's temporary files, which are still there
    written: list[bytes] = []  # by one that has raised
    has_log: bool = False
    has_kept: bool = False
    has_unclosed: bool = False
    unseen: list[tuple[bytes, bool]] = []  # each with whether another Python was listing it
    disputed: list[bytes] = []  # see ``rerouting``
    unrevealed: list[bytes] = []  # the disk refused to put the run's files in their places
    listed: dict[bytes, bool] = {}  # folders among the ``stranded``, and whether it made each


Request = (
    Exempt
    | Watch
    | Fenced
    | Updates
    | Locks
    | Drawn
    | ReadsBack
    | Keep
    | Report
    | Discard
    | HasOutlets
    | HasUnclosed
    | Near
    | Writing
    | Missed
    | Unseen
)


class _Thread(threading.local):
    exempt_in = 0  # a process, since a fork has its parent's value and is not exempt


is_on = False  # this process has a recorder
has_targets = False  # it has been told of some, by ``Writing``
is_waived = False  # its operator lets it run analysts' code without one
_thread: Final = _Thread()


def is_a_request(arguments: list[int]) -> bool:
    return arguments[0] == system_calls.NO_DESCRIPTOR and not arguments[1]


def ask(request: Request, room: int = _ROOM) -> Any:
    encoded = msgspec.msgpack.encode(request)
    buffer = ctypes.create_string_buffer(encoded, max(room, len(encoded)))
    place = ctypes.addressof(buffer), len(encoded), len(buffer)
    number = system_calls.machine().calls["unlinkat"]
    if (size := kernel.call("syscall", number, system_calls.NO_DESCRIPTOR, 0, 0, *place)) > len(
        buffer
    ):
        return ask(request, size)
    return msgspec.msgpack.decode(buffer.raw[:size], type=Account | bool)


@contextlib.contextmanager
def unrecorded() -> Iterator[None]:
    """What this thread does to paths meanwhile is not the run's, and is never undone."""
    if not is_on or _thread.exempt_in == os.getpid():
        yield
        return
    ask(Exempt(True))
    _thread.exempt_in = os.getpid()
    try:
        yield
    finally:
        _thread.exempt_in = 0
        ask(Exempt(False))


def keep_files(*paths: str | os.PathLike[str]) -> None:
    """Keep what this task has done to files so far, even if it is lost and runs again.

    Call it in a long loop after each finished file, or after making a mark that stands for
    something outside, such as a sent message. With ``paths``, only those files are kept.
    Outside a cluster's task it does nothing.
    """
    if is_on and not ask(Keep([os.fsencode(os.path.realpath(path)) for path in paths])):
        raise InterruptedError("this run has been cancelled or replaced, so may keep no file")
