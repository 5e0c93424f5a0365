"""A call that a run is about to make, and what its ``run_log`` has on record for that."""

import os
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final, NamedTuple

from tidegraph.protocol.begun import BegunFile, Change, How, Sight
from tidegraph.runtime.executor.files.system_calls import NO_FOLLOW, WRITING, Kind

_BUSY_FROM: Final = 4  # openings of one file


class Call(NamedTuple):
    kind: Kind  # any way of opening a file is ``OPEN``
    path: bytes
    source: bytes = b""
    flags: int = 0
    mode: int = 0

    @property
    def only_makes(self) -> bool:
        """It fails if anything is there."""
        if self.kind is Kind.OPEN:
            return bool(self.flags & os.O_EXCL and self.flags & os.O_CREAT)
        return self.kind in (Kind.MKDIR, Kind.LINK, Kind.SYMLINK)

    @property
    def is_a_look(self) -> bool:
        """It changes no name and no contents."""
        is_a_read = self.kind is Kind.OPEN and not self.flags & WRITING
        return is_a_read or self.kind in (Kind.LOOK, Kind.TOUCH)

    @property
    def is_a_trial(self) -> bool:
        """It may be HDF5's, which tries to open a file so before it empties it."""
        others = os.O_CREAT | os.O_TRUNC | os.O_APPEND | os.O_CLOEXEC
        return self.kind is Kind.OPEN and self.flags & (os.O_RDWR | others) == os.O_RDWR

    @property
    def follows(self) -> bool:
        """A link at the end of its path."""
        if self.kind is Kind.OPEN:
            return not self.flags & (os.O_EXCL | os.O_NOFOLLOW)
        return self.kind in (Kind.LOOK, Kind.TOUCH) and not self.flags & NO_FOLLOW


@dataclass(slots=True, eq=False)
class Written:
    """What the run has made or opened for writing, under its present name."""

    path: bytes
    change: Change
    listing: int = -1  # the descriptor of the list that has it, in place of the scheduler
    mark: BegunFile | None = None  # while it is unfinished
    opening: int = 0  # calls that are under way
    opened_at: float = 0.0
    is_there: bool = False  # one of those has succeeded
    may_be_mapped: bool = False
    is_shared: bool = False  # it has been added to without a turn

    @property
    def is_own(self) -> bool:
        return self.change.how is How.MAKE

    @property
    def is_busy(self) -> bool:
        """It is opened again and again, so stays on record as unfinished while that goes on."""
        is_counted = self.change.how is How.EDIT or self.change.is_afresh
        return self.change.rewrites >= _BUSY_FROM and not is_counted


class Plan(NamedTuple):
    """What is on record for one call."""

    sights: list[tuple[bytes, Sight | None]]  # on which that rests
    done: Callable[[bool], None]  # to be told whether the call succeeded
    opens: Written | None = None
    is_listed: bool = False  # it need not be followed, and may be taken to succeed
    must_stay: bool = False  # if those sights do not hold, the run would build on another's work
