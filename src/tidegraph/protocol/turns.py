"""Turns at writing, and the doubt that one can leave. See ``core.turns`` and ``core.doubts``."""

from enum import IntEnum
from typing import NamedTuple

import msgspec

from tidegraph.protocol.targets import Targets


class Risk(IntEnum):
    """What a request that is under way can do to a later write, if it arrives after it."""

    NONE = 0  # a fence or a lock stops it
    AVOIDABLE = 1  # nothing, if the later writer spoils its condition or its rename
    CERTAIN = 2


class Exposure(msgspec.Struct, array_like=True):
    """What a turn writes with no fence. The trees among these targets are ones that it empties."""

    targets: Targets
    of_runs: Risk = Risk.NONE
    of_granted: Risk = Risk.NONE  # runs that are ``at_most_once``, and have been told to start


class Writer(msgspec.Struct, array_like=True, frozen=True):
    """A worker, or a client's call."""

    name: str
    host: str
    place: str  # a worker's address, or what tells a client's process from any other
    worker: int = 0


class Caution(NamedTuple):
    """What a turn is told about earlier ones at the same targets."""

    is_wary: bool = False  # their requests may yet arrive
    silent: tuple[Writer, ...] = ()  # and these may send one at any time


class _Entry(msgspec.Struct, array_like=True, tag=True):
    """A part of the scheduler's state."""

    name: str  # of the turn


class TurnEntry(_Entry):
    client: int
    user: str
    caller: Writer
    targets: Targets
    has_unfenced: bool
    exposure: Exposure
    has_graph: bool = False
    is_wanted: bool = True  # by its client
    risk: Risk = Risk.NONE  # of what its client is sending by itself


class TurnEnded(_Entry):
    pass


class DoubtBegan(_Entry):
    turn: TurnEntry
    silent: dict[str, tuple[Writer, Risk]] = {}  # by name


class DoubtChanged(_Entry):
    silent: dict[str, tuple[Writer, Risk]]


class DoubtEnded(_Entry):
    pass


TurnNote = TurnEntry | TurnEnded | DoubtBegan | DoubtChanged | DoubtEnded
