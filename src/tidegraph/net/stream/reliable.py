"""A stream of messages that outlives its connection: exactly once, and in order.

Each end numbers its frames from 1 and keeps them until they are acknowledged. Every frame
carries the sender's latest acknowledgement, so a busy stream needs no frames just for that.
On a new connection each end says how far it got, and the other sends the rest again.

Frames numbered 0 are about the stream and not part of it. They hold a ``Signal``, or nothing
but their acknowledgement.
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

_T = TypeVar("_T")


class Open(Record):
    """The dialer's first frame. It names the session, so a lost ``Welcome`` can be repeated."""

    token: bytes
    epoch: int  # 0 until it has been welcomed
    hello: Hello
    mark: Mark | None = None  # the last that it was given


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

    __slots__ = ("_owed", "_unacked", "acked", "backlog", "link", "received")

    def __init__(self) -> None:
        self.link: Link | None = None
        self.received = 0
        self.backlog = 0  # bytes sent and not yet acknowledged
        self.acked = 0
        self._unacked: deque[bytes] = deque()
        self._owed = 0  # bytes received and not yet acknowledged

    def send(self, messages: Sequence[Record | msgspec.Raw]) -> None:
        payload = _encode(messages)
        if len(payload) > MAX_FRAME:
            if len(messages) == 1:
                raise ValueError(f"a {type(messages[0]).__name__} message is too large to send")
            half = len(messages) // 2
            self.send(messages[:half])
            self.send(messages[half:])
            return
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
                self.backlog -= len(unacked.popleft())
            self.acked = ack
        if not number:
            return []
        if number > self.received + 1:
            raise FramesLost("a gap in the stream")
        if number <= self.received:
            payloads = payloads[self.received + 1 - number :]
        self.received += len(payloads)
        self._owed += sum(map(len, payloads))
        if self._owed >= _ACK_BYTES:
            self.acknowledge()
        return payloads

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
