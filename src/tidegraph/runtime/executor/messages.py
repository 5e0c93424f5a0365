"""What a worker and its executor say over their socket. Results go by the ``journal`` instead."""

import struct
from typing import Final

import msgspec

from tidegraph.protocol.names import Record
from tidegraph.protocol.wire import Printed

LENGTH: Final = struct.Struct("<Q")
"""Precedes each message. A length of 0 from the executor says that its batch ended well."""

SegmentAt = tuple[int, int]
"""A segment, by the worker's descriptor for it and its size."""


class OpenGraph(Record):
    graph: int
    preamble: bytes


class CloseGraph(Record):
    graph: int


class Batch(Record):
    graph: int
    tasks: list[int]
    assignments: list[int]
    recipes: list[bytes]
    inputs: list[list[int]]
    values: dict[int, bytes | SegmentAt]  # every input that the batch does not make itself
    spares: list[SegmentAt]  # for large results; the batch ends when they run out
    workspace: int  # how many freed bytes may be kept for the next task


class Blob(Record):
    data: bytes | SegmentAt | None  # None if it cannot be had


class Rest(Record):
    """There has been no work for a while, so give freed memory back to the system."""


class Raised(Record):
    """The batch has ended, because the run after the last finished one raised this."""

    failure: bytes


class WantBlob(Record):
    graph: int
    blob: int


ToExecutor = OpenGraph | CloseGraph | Batch | Blob | Rest
FromExecutor = Raised | WantBlob | Printed

BLOB_STAMP: Final = 0
"""Stands for an assignment in the stamp of a segment that holds a blob."""


def pack(encoder: msgspec.msgpack.Encoder, message: Record) -> bytearray:
    packed = bytearray(LENGTH.size)
    encoder.encode_into(message, packed, LENGTH.size)
    LENGTH.pack_into(packed, 0, len(packed) - LENGTH.size)
    return packed
