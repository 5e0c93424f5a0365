"""A stream of messages that outlives its connection: exactly once, and in order.

Each end numbers its frames from 1 and keeps them until they are acknowledged. Every frame
carries the sender's latest acknowledgement, so a busy stream needs no frames just for that.
On a new connection each end says how far it got, and the other sends the rest again.

Frames numbered 0 are about the stream and not part of it. They hold a ``Signal``, or nothing
but their acknowledgement.

A message that is too long for one frame goes in several, if the other end takes those. All begin
with a byte that msgpack never uses, and then one that says whether more will follow.
"""

from collections import deque
from collections.abc import Sequence
from typing import TypeVar

import msgspec

from tidegraph.net.failures import FramesLost, ProtocolError
from tidegraph.net.stream.frames import MAX_FRAME, Link, Payload
from tidegraph.protocol.names import Record
from tidegraph.protocol.wire import Hello, Mark, Welcome

_ACK_BYTES = 64 << 10  # received bytes that are worth an acknowledgement of their own

_MORE, _LAST = b"\xc1\x01", b"\xc1\x00"

_T = TypeVar("_T")


class Open(Record):
    """The dialer's first frame. It names the session, so a lost ``Welcome`` can be repeated."""

    token: bytes
    epoch: int  # 0 until it has been welcomed
    hello: Hello
    mark: Mark | None = None  # the last that it was given
    forsaken: list[bytes] = []  # tokens of sessions that its process left, perhaps unheard


class Beat(Record):
    """Shows whether the last frames went missing. The scheduler answers one with its own."""

    sent: int


class End(Record):
    """The session is over, or will not begin."""

    reason: str
    final: bool = False  # joining again will not help


Signal = Open | Welcome | Beat | End

_encode = msgspec.msgpack.Encoder().encode
_signals: "msgspec.msgpack.Decoder[Signal]" = msgspec.msgpack.Decoder(Signal)


def decode(decoder: "msgspec.msgpack.Decoder[_T]", payload: Payload) -> _T:
    try:
        return decoder.decode(payload)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise ProtocolError(f"undecodable message: {error}") from None


def decode_signal(payload: Payload) -> Signal:
    return decode(_signals, payload)


def send_signal(link: Link, signal: Signal, ack: int = 0) -> None:
    link.write(0, ack, _encode(signal))


class Stream:
    """One end. Messages may be sent whether or not it has a link."""

    __slots__ = (
        "_owed",
        "_parts",
        "_sends_long",
        "_takes_long",
        "_unacked",
        "acked",
        "backlog",
        "link",
        "moved",
        "received",
    )

    def __init__(self, sends_long: bool = True, takes_long: bool = True) -> None:
        """A client's messages must each fit a frame, which bounds the memory that it can pin."""
        self._sends_long, self._takes_long = sends_long, takes_long
        self._parts: list[bytes] = []
        self.link: Link | None = None
        self.received = 0
        self.backlog = 0  # bytes sent and not yet acknowledged
        self.acked = 0
        self.moved = 0  # bytes that have arrived, at either end
        self._unacked: deque[bytes] = deque()
        self._owed = 0  # bytes received and not yet acknowledged

    def send(self, messages: Sequence[Record | msgspec.Raw]) -> None:
        payload = _encode(messages)
        if len(payload) <= MAX_FRAME:
            self._send_frame(payload)
        elif len(messages) > 1:
            half = len(messages) // 2
            self.send(messages[:half])
            self.send(messages[half:])
        elif self._sends_long:
            size = MAX_FRAME // 4
            for start in range(0, len(payload), size):
                mark = _MORE if start + size < len(payload) else _LAST
                self._send_frame(mark + payload[start : start + size])
        else:
            raise ValueError(f"a {type(messages[0]).__name__} message is too large to send")

    def _send_frame(self, payload: bytes) -> None:
        self._unacked.append(payload)
        self.backlog += len(payload)
        if self.link is not None:
            self._owed = 0
            self.link.write(self.acked + len(self._unacked), self.received, payload)

    def resume(self, link: Link, ack: int) -> None:
        """Carry on over ``link``, whose other end has everything up to ``ack``."""
        self.arrived(0, ack, [])
        self.link = link
        for number, payload in enumerate(self._unacked, self.acked + 1):
            link.write(number, self.received, payload)

    def arrived(self, number: int, ack: int, payloads: list[Payload]) -> list[Payload]:
        """Account for frames from ``number`` on, and give those that the stream has not had."""
        if ack > self.acked:
            unacked = self._unacked
            if ack > self.acked + len(unacked):
                raise ProtocolError("acknowledgement of a frame that was never sent")
            for _ in range(ack - self.acked):
                self.backlog -= (size := len(unacked.popleft()))
                self.moved += size
            self.acked = ack
        if not number:
            return []
        if number > self.received + 1:
            raise FramesLost("a gap in the stream")
        if number <= self.received:
            payloads = payloads[self.received + 1 - number :]
        self.received += len(payloads)
        self._owed += (size := sum(map(len, payloads)))
        self.moved += size
        if self._owed >= _ACK_BYTES:
            self.acknowledge()
        for payload in payloads if self._takes_long else ():
            if payload and payload[0] == _MORE[0]:
                return self._joined(payloads)
        return payloads

    def _joined(self, payloads: list[Payload]) -> list[Payload]:
        whole: list[Payload] = []
        for payload in payloads:
            if (mark := bytes(payload[:2])) not in (_MORE, _LAST):
                whole.append(payload)
                continue
            self._parts.append(bytes(payload[2:]))
            if mark == _LAST:
                whole.append(b"".join(self._parts))
                self._parts = []
        return whole

    def acknowledge(self) -> None:
        if self.link is not None:
            self._owed = 0
            self.link.write(0, self.received, b"")

    def beat(self) -> None:
        self.signal(Beat(self.acked + len(self._unacked)))

    def check(self, beat: Beat) -> None:
        if beat.sent > self.received:
            raise FramesLost("the end of the stream is missing")

    def signal(self, signal: Signal) -> None:
        if self.link is not None:
            send_signal(self.link, signal, self.received)
