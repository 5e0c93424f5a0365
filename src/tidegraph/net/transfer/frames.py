"""The bytes of a transfer between a holder of values and a worker or client that wants them.

A connection carries one ``REQUEST`` at a time. The reply is any number of these, then ``END``:

``SMALL``   many whole values, as one MessagePack map
``PIECE``   the next part of one large value, raw, so that it is received where it will stay
``PACKED``  the same, compressed: see ``packing``
``SHARED``  where to find segments, for a peer on the same machine
``WAIT``    nothing yet, but the holder is alive and reading its disk

A value that the reply does not complete is one that the holder does not have. Each header and
each payload has a checksum, so damage is found before a length is believed or a byte is used.
On an encrypted connection they are sealed instead: see ``sealing``.
"""

import enum
import struct
import zlib
from abc import ABC, abstractmethod
from asyncio import BaseTransport, BufferedProtocol, Transport
from collections.abc import Callable
from typing import Any, Final, NamedTuple, Protocol, cast

import msgspec
from xxhash import xxh3_64_intdigest

from tidegraph.protocol.control import Slice
from tidegraph.protocol.wire import PIECE_BYTES

MOST_PAYLOAD: Final = 4 * PIECE_BYTES
MOST_VALUES: Final = 100_000
"""In one request, which must fit in a frame."""

FIELDS: Final = struct.Struct("<BQQQIQ")
_NO_PLACE: Final = 0, 0, 0
_STAGING_BYTES: Final = 16 << 10


class Kind(enum.IntEnum):
    REQUEST = 1
    SMALL = 2
    PIECE = 3
    SHARED = 4
    WAIT = 5
    END = 6
    WRONG_HOLDER = 7  # instead of a reply: another epoch or incarnation has this address now
    SECRET = 8  # the only frame that TLS carries
    PACKED = 9


PIECES: Final = Kind.PIECE, Kind.PACKED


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
    unpacks: bool = False  # the requester has time to spare for that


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
    fields = FIELDS.pack(kind, value, size, offset, len(payload), xxh3_64_intdigest(payload))
    return fields + zlib.crc32(fields).to_bytes(4, "little")


def frame(kind: Kind, message: object) -> bytes:
    payload = msgspec.msgpack.encode(message)
    return header(kind, payload) + payload


class Wrapping(Protocol):
    """What protects a connection's frames. They must travel in the order of these calls."""

    header_bytes: int
    tag_bytes: int  # added to a payload; with none, a payload travels as it is

    def wrap(
        self,
        kind: Kind,
        payload: bytes | memoryview,
        place: tuple[int, int, int],
        spare: memoryview | None = None,
    ) -> tuple[bytes, bytes | memoryview]:
        """What to send, perhaps in ``spare``. A piece's ``place`` is its value, size and offset."""

    def open_header(self, wire: memoryview) -> memoryview:
        """Gives its fields. Like the next, it raises ``TransferError`` for damage."""

    def open_payload(self, head: Header, wire: memoryview, room: memoryview) -> None: ...


class Checksummed:
    header_bytes = FIELDS.size + 4
    tag_bytes = 0

    def wrap(
        self,
        kind: Kind,
        payload: bytes | memoryview,
        place: tuple[int, int, int],
        spare: memoryview | None = None,
    ) -> tuple[bytes, bytes | memoryview]:
        return header(kind, payload, *place), payload

    def open_header(self, wire: memoryview) -> memoryview:
        fields, check = wire[: FIELDS.size], wire[FIELDS.size :]
        if zlib.crc32(fields) != int.from_bytes(check, "little"):
            raise TransferError("a frame's header is corrupt")
        return fields

    def open_payload(self, head: Header, wire: memoryview, room: memoryview) -> None:
        if xxh3_64_intdigest(room) != head.checksum:
            raise TransferError("a frame's payload is corrupt")


class FrameReader(BufferedProtocol, ABC):
    """Reads frames. Long payloads are received, or decrypted, into the room from ``room_for``."""

    def __init__(self) -> None:
        self.wrapping: Wrapping = Checksummed()
        self._staging = memoryview(bytearray(_STAGING_BYTES))
        self._staged = 0
        self._arriving: tuple[Header, memoryview, memoryview] | None = None  # as sent, and its room
        self._arrived = 0
        self._broken = False

    @staticmethod
    def take_over(transport: BaseTransport) -> Transport:
        """uvloop notices a change to a buffered protocol only when it next starts to read."""
        stream = cast(Transport, transport)
        stream.pause_reading()
        stream.resume_reading()
        return stream

    def wrapped(self, kind: Kind, message: object = None) -> bytes:
        """A frame, which must be sent before any that is wrapped later."""
        payload = b"" if message is None else msgspec.msgpack.encode(message)
        return b"".join(self.wrapping.wrap(kind, payload, _NO_PLACE))

    def read_header(self, wire: memoryview) -> Header:
        head = Header._make(FIELDS.unpack(self.wrapping.open_header(wire)))
        if head.length > (PIECE_BYTES if head.kind in PIECES else MOST_PAYLOAD):
            raise TransferError("a frame is too long")
        return head

    def room_for(self, head: Header) -> memoryview:
        return memoryview(bytearray(head.length))

    def diverts(self, head: Header, begun: memoryview) -> bool:
        """Whether the rest of this frame will be read elsewhere, before anything more is here."""
        return False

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
        self.guarded(self._advance, nbytes)

    def guarded(self, step: Callable[[Any], object], argument: object) -> None:
        """Take a step in reading, and fail if it does."""
        if self._broken:
            return
        try:
            step(argument)
        except (OSError, MemoryError, OverflowError, msgspec.DecodeError) as error:
            self._broken, self._arriving, self._staged = True, None, 0
            kind = NoRoomError if isinstance(error, NoRoomError) else TransferError
            self.fail(kind(str(error) or type(error).__name__))

    def begin_frame(self, head: Header, staged: memoryview) -> int:
        """Gives how many of the bytes that follow its header were this frame's."""
        length = head.length and head.length + self.wrapping.tag_bytes
        begun = staged[:length]
        if len(begun) == length or not self.diverts(head, begun):
            room = self.room_for(head)
            wire = room if length == head.length else memoryview(bytearray(length))
            wire[: len(begun)] = begun
            if len(begun) == length:
                self._deliver(head, wire, room)
            else:
                self._arriving, self._arrived = (head, wire, room), len(begun)
        return len(begun)

    def _advance(self, count: int) -> None:
        if (arriving := self._arriving) is None:
            self._staged += count
            self._unstage()
            return
        self._arrived += count
        if self._arrived == len(arriving[1]):
            self._arriving = None
            self._deliver(*arriving)

    def _unstage(self) -> None:
        staging, start = self._staging, 0
        while (end := start + self.wrapping.header_bytes) <= self._staged:
            head = self.read_header(staging[start:end])
            start = end + self.begin_frame(head, staging[end : self._staged])
        rest = self._staged - start
        staging[:rest] = staging[start : self._staged]
        self._staged = rest

    def _deliver(self, head: Header, wire: memoryview, room: memoryview) -> None:
        self.wrapping.open_payload(head, wire, room)
        self.frame_received(head, room)
