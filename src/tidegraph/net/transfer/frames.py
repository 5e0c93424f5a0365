"""The bytes of a transfer between a holder of values and a worker or client that wants them.

A connection carries one ``REQUEST`` at a time. The reply is any number of these, then ``END``:

``SMALL``   many whole values, as one MessagePack map
``PIECE``   the next part of one large value, raw, so that it is received where it will stay
``SHARED``  where to find segments, for a peer on the same machine
``WAIT``    nothing yet, but the holder is alive and reading its disk

A value that the reply does not complete is one that the holder does not have. Each header and
each payload has a checksum, so damage is found before a length is believed or a byte is used.
"""

import enum
import struct
import zlib
from abc import ABC, abstractmethod
from asyncio import BaseTransport, BufferedProtocol, Transport
from typing import Final, NamedTuple, cast

import msgspec
from xxhash import xxh3_64_intdigest

from tidegraph.protocol.control import Slice
from tidegraph.protocol.wire import PIECE_BYTES

MOST_PAYLOAD: Final = 4 * PIECE_BYTES
MOST_VALUES: Final = 100_000
"""In one request, which must fit in a frame."""

_FIELDS: Final = struct.Struct("<BQQQIQ")
_HEADER_BYTES: Final = _FIELDS.size + 4
_STAGING_BYTES: Final = 16 << 10


class Kind(enum.IntEnum):
    REQUEST = 1
    SMALL = 2
    PIECE = 3
    SHARED = 4
    WAIT = 5
    END = 6
    WRONG_HOLDER = 7  # instead of a reply: another epoch or incarnation has this address now


class Header(NamedTuple):
    kind: int
    value: int  # this, ``size`` and ``offset`` describe a piece
    size: int
    offset: int
    length: int
    checksum: int


class Request(msgspec.Struct, array_like=True, gc=False):
    epoch: int
    worker: int
    values: list[int]
    machine: str  # the requester's ``machine_id``, or nothing if it wants the bytes
    slice: Slice | None = None  # then the one value is this bundle, which no analyst may have


class Shared(msgspec.Struct, array_like=True, gc=False):
    pid: int
    segments: list[tuple[int, int, int, int]]  # value, descriptor, size, inode


class TransferError(ConnectionError):
    """A transfer failed. This says nothing about whether the values still exist."""

    def __init__(self, reason: str, *, timed_out: bool = False) -> None:
        super().__init__(reason)
        self.timed_out = timed_out


class NoRoomError(TransferError):
    """The reader could not get the memory for a value, which is no fault of its holder's."""


def header(
    kind: Kind, payload: bytes | memoryview = b"", value: int = 0, size: int = 0, offset: int = 0
) -> bytes:
    fields = _FIELDS.pack(kind, value, size, offset, len(payload), xxh3_64_intdigest(payload))
    return fields + zlib.crc32(fields).to_bytes(4, "little")


def frame(kind: Kind, message: object) -> bytes:
    payload = msgspec.msgpack.encode(message)
    return header(kind, payload) + payload


class FrameReader(BufferedProtocol, ABC):
    """Reads frames, receiving long payloads straight into the room that ``room_for`` gives."""

    def __init__(self) -> None:
        self._staging = memoryview(bytearray(_STAGING_BYTES))
        self._staged = 0
        self._arriving: tuple[Header, memoryview] | None = None
        self._arrived = 0
        self._broken = False

    @staticmethod
    def take_over(transport: BaseTransport) -> Transport:
        """uvloop notices a change to a buffered protocol only when it next starts to read."""
        stream = cast(Transport, transport)
        stream.pause_reading()
        stream.resume_reading()
        return stream

    def room_for(self, head: Header) -> memoryview:
        return memoryview(bytearray(head.length))

    @abstractmethod
    def frame_received(self, head: Header, payload: memoryview) -> None:
        """Raise ``TransferError`` if it makes no sense."""

    @abstractmethod
    def fail(self, error: TransferError) -> None:
        """Nothing more will be read."""

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._arriving is not None:
            return self._arriving[1][self._arrived :]
        return self._staging[self._staged :]

    def buffer_updated(self, nbytes: int) -> None:
        if self._broken:
            return
        try:
            if self._arriving is None:
                self._staged += nbytes
                self._unstage()
                return
            self._arrived += nbytes
            head, room = self._arriving
            if self._arrived == head.length:
                self._arriving = None
                self._deliver(head, room)
        except (OSError, MemoryError, OverflowError, msgspec.DecodeError) as error:
            self._broken, self._arriving, self._staged = True, None, 0
            kind = NoRoomError if isinstance(error, NoRoomError) else TransferError
            self.fail(kind(str(error) or type(error).__name__))

    def _unstage(self) -> None:
        staging, start = self._staging, 0
        while self._staged - start >= _HEADER_BYTES:
            fields = staging[start : start + _FIELDS.size]
            check = staging[start + _FIELDS.size : start + _HEADER_BYTES]
            if zlib.crc32(fields) != int.from_bytes(check, "little"):
                raise TransferError("a frame's header is corrupt")
            head = Header._make(_FIELDS.unpack(fields))
            if head.length > MOST_PAYLOAD:
                raise TransferError("a frame is too long")
            start += _HEADER_BYTES
            room = self.room_for(head)
            present = min(head.length, self._staged - start)
            room[:present] = staging[start : start + present]
            start += present
            if present == head.length:
                self._deliver(head, room)
            else:
                self._arriving, self._arrived = (head, room), present
        rest = self._staged - start
        staging[:rest] = staging[start : self._staged]
        self._staged = rest

    def _deliver(self, head: Header, payload: memoryview) -> None:
        if xxh3_64_intdigest(payload) != head.checksum:
            raise TransferError("a frame's payload is corrupt")
        self.frame_received(head, payload)
