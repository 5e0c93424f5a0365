"""What an executor and its worker say while a task's own graph runs on the cluster.

The worker has the session with the scheduler, and the executor is its client in all else. They
share a socket for this alone, on which each message follows its length.
"""

import struct
from typing import Final

import msgspec

from tidegraph.protocol.jobs import Close, Locate, Start, Structure, Submit
from tidegraph.protocol.names import Record
from tidegraph.protocol.wire import (
    AskProgress,
    BlobPiece,
    Description,
    Preamble,
    RecipeChunk,
    Rejoin,
    SchedulerToClient,
    Welcome,
)

LENGTH: Final = struct.Struct("<Q")

_Upload = Submit | Description | Preamble | Structure | RecipeChunk | BlobPiece
FromTask = _Upload | Start | Locate | Close | AskProgress | Rejoin
"""All that such a session may send, and only about its own graphs."""


class Send(Record):
    epoch: int  # it is dropped if the scheduler has been restarted since, and so is sent again
    messages: list[FromTask]


class Gather(Record):
    """Answered by ``Gathered``, in order."""

    holder: int
    sizes: dict[int, int]  # by value


class Heard(Record):
    messages: list[SchedulerToClient]


class Gathered(Record):
    """The bytes of these values follow."""

    sizes: dict[int, int]


class Over(Record):
    reason: str


ToWorker = Send | Gather
ToTask = Welcome | Heard | Gathered | Over


def framed(message: Record) -> bytes:
    data = msgspec.msgpack.encode(message)
    return LENGTH.pack(len(data)) + data
