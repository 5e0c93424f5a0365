"""Size-limited, checksummed frames on one connection.

A frame has a number, an acknowledgement and a payload; ``stream`` gives the first two their
meaning. The length is sent twice, once inverted, so that a damaged one is noticed at once and
not after waiting for bytes that will never come. Any damage closes the connection.
"""

import asyncio
import logging
import struct
from collections.abc import Callable
from typing import Final, cast

from xxhash import xxh3_64_intdigest

from tidegraph.net.failures import ProtocolError
from tidegraph.net.reassembly import Reassembler
from tidegraph.net.sockets import ends_in_reset

logger = logging.getLogger(__name__)

MAX_FRAME: Final = 64 << 20

_HEADER = struct.Struct("<IIQQQ")  # length, inverted length, number, acknowledgement, checksum
_HEADER_BYTES = _HEADER.size
_ONES_32 = (1 << 32) - 1
_ONES_64 = (1 << 64) - 1
_JOIN_BELOW = 16 << 10  # copying a small payload is cheaper than a gathered write

Payload = bytes | memoryview
OnFrames = Callable[[int, int, list[Payload]], None]


def frame_header(number: int, ack: int, payload: bytes) -> bytes:
    length = len(payload)
    checksum = xxh3_64_intdigest(payload, (number << 32 ^ number >> 32 ^ ack) & _ONES_64)
    return _HEADER.pack(length, length ^ _ONES_32, number, ack, checksum)


def _begins_with_frame(data: bytes) -> bool:
    if len(data) < _HEADER_BYTES:
        return False
    length, inverted, number, ack, _ = _HEADER.unpack_from(data)
    return length ^ inverted == _ONES_32 and data.startswith(
        frame_header(number, ack, data[_HEADER_BYTES : _HEADER_BYTES + length])
    )


class Link(Reassembler):
    """One connection's frames. ``on_frames`` may raise ``ProtocolError`` to close it.

    Consecutive frames that one read brings are handed over together, which is most of what a
    small one would cost: the first number, the last acknowledgement, and the payloads. A frame
    numbered 0 comes alone.
    """

    transport: asyncio.Transport

    def __init__(
        self,
        on_frames: OnFrames,
        on_lost: Callable[["Link"], None],
    ) -> None:
        super().__init__()
        self.on_frames = on_frames
        self.on_lost = on_lost
        self.open = False
        self.heard = False  # set by any arrival; whoever watches for silence clears it
        self.was_reset = False  # by the other end
        self._holds = 0

    @property
    def mid_frame(self) -> bool:
        return bool(self._parts)

    @property
    def is_held(self) -> bool:
        return bool(self._holds)

    def write(self, number: int, ack: int, payload: bytes) -> None:
        transport = self.transport
        if transport.is_closing():
            return
        if len(payload) < _JOIN_BELOW:
            transport.write(frame_header(number, ack, payload) + payload)
        else:
            transport.writelines((frame_header(number, ack, payload), payload))

    def hold(self) -> None:
        """Stop reading until every ``hold`` has had its ``release``."""
        self._holds += 1
        if self._holds == 1 and not self.transport.is_closing():
            self.transport.pause_reading()

    def release(self) -> None:
        self._holds -= 1
        if not self._holds and not self.transport.is_closing():
            self.transport.resume_reading()

    def close(self, linger: float = 0.0) -> None:
        """Close without calling ``on_lost``. Written frames get ``linger`` seconds to leave."""
        self.open = False
        if linger:
            self.transport.close()
            asyncio.get_running_loop().call_later(linger, self.transport.abort)
        else:
            self.transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.open = True

    def eof_received(self) -> None:
        self.was_reset = ends_in_reset(self.transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.was_reset |= isinstance(exc, ConnectionResetError)
        self._parts.clear()
        if self.open:
            self.open = False
            self.on_lost(self)

    def data_received(self, data: bytes) -> None:
        self.heard = True
        try:
            if not self._parts:
                self._split(data)
            elif whole := self._rejoin(data):
                self._split(whole)
            elif _begins_with_frame(data):
                # Pings would take minutes to fill such a gap, and pass for signs of life.
                raise ProtocolError("a frame was cut short")
        except ProtocolError as error:
            logger.warning("closing a connection: %s", error)
            self.transport.abort()
            self.connection_lost(error)

    def _split(self, data: bytes) -> None:
        size, unpack = len(data), _HEADER.unpack_from
        source = data if size < _JOIN_BELOW else memoryview(data)
        payloads: list[Payload] = []
        start = first = last_ack = 0
        damage = ""
        while start < size:
            end = body = start + _HEADER_BYTES
            if body <= size:
                length, inverted, number, ack, checksum = unpack(data, start)
                if length ^ inverted != _ONES_32 or length > MAX_FRAME:
                    damage = "a frame's length is damaged or over the limit"
                    break
                end += length
            if end > size:
                self._keep(data[start:], end - size)
                break
            payload = source[body:end]
            seed = (number << 32 ^ number >> 32 ^ ack) & _ONES_64
            if xxh3_64_intdigest(payload, seed) != checksum:
                damage = "a frame's checksum is wrong"
                break
            if first and number == first + len(payloads):
                payloads.append(payload)
            else:
                if payloads and self.open:
                    self.on_frames(first, last_ack, payloads)
                first, payloads = number, [payload]
            start, last_ack = end, ack
        if payloads and self.open:
            self.on_frames(first, last_ack, payloads)
        if damage and self.open:
            raise ProtocolError(damage)
