"""Compress the pieces of large values, where that takes less time than sending them would.

A holder packs a piece only if all of these hold:

* The reader is a worker on another machine, and both have a slot with nothing to run.
* The kernel has measured that the network holds this connection up, and not its reader.
* The latest tries saved more time on the wire than packing and unpacking took, with no overlap.

A piece is packed before it is sealed or checksummed, so only sound bytes are ever unpacked.
"""

import asyncio
import functools
import math
import socket
import struct
import threading
import time
from collections.abc import Callable
from typing import Any, Final

from tidegraph.net.transfer.frames import TransferError

# Of Linux's ``tcp_info``: bytes acknowledged, and microseconds that the connection has been busy,
# and of those, waiting for its reader.
_TCP_INFO: Final = struct.Struct("=120xQ40xQQ")
_BLOSC_SIZES: Final = struct.Struct("<4xI4xI")  # unpacked, and packed
_WORDS: Final = {8: "Q", 4: "I"}  # bytes are shuffled by their place in one
_BLOCK_BYTES: Final = 256 << 10

_TICKS_REMEMBERED: Final = 5  # about a second
_EVIDENCE_SECONDS: Final = 0.05  # the kernel counts in ticks of up to 10 ms
_HALF_LIFE: Final = 32  # pieces
_ROUND_TRIP: Final = 1.5  # what packing and unpacking take, over what packing does
_KEPT_GAIN: Final = 0.75  # from piece to piece, since they differ as land does from sea
_LONGEST_REST: Final = 32  # pieces


@functools.cache
def _blosc() -> Any:
    """It is slow to load, and needed only on a slow link."""
    from numcodecs import blosc  # type: ignore[import-untyped]

    blosc.use_threads = False
    return blosc


def pack(piece: memoryview) -> bytes:
    words = piece.cast(_WORDS.get(math.gcd(len(piece), 8), "B"))  # type: ignore[call-overload]
    packed: bytes = _blosc().compress(words, b"lz4", 5, _blosc().SHUFFLE, _BLOCK_BYTES)
    return packed


def unpack(packed: memoryview, room: memoryview) -> None:
    sizes = _BLOSC_SIZES.unpack_from(packed) if len(packed) >= _BLOSC_SIZES.size else None
    if sizes != (len(room), len(packed)):
        raise TransferError("a packed piece does not fit its value")
    try:
        _blosc().decompress(packed, room)
        return
    except RuntimeError:
        pass  # as a context, its frames would hold the room
    raise TransferError("a piece cannot be unpacked")


def acknowledge(transport: asyncio.Transport) -> None:
    """A large reply has ended. If the kernel put this off, its holder would count that time too."""
    if not transport.is_closing():
        transport.get_extra_info("socket").setsockopt(socket.SOL_TCP, socket.TCP_QUICKACK, 1)


class SpareCores:
    """Lets as many threads pack at once as a worker has idle slots."""

    def __init__(self, idle_now: Callable[[], int]) -> None:
        self._idle_now = idle_now
        self._usually = 0.0
        self._packing = 0
        self._freed = threading.Condition()

    def tick(self) -> None:
        self._usually += (self._idle_now() - self._usually) / _TICKS_REMEMBERED

    def idle(self) -> int:
        """Now, or lately. Slots that wait for a link are busiest just as the next fetch begins."""
        return max(self._idle_now(), round(self._usually))

    def __enter__(self) -> None:
        with self._freed:
            self._freed.wait_for(lambda: self._packing < max(1, self.idle()))
            self._packing += 1

    def __exit__(self, *_: object) -> None:
        with self._freed:
            self._packing -= 1
            self._freed.notify()


class Pace:
    """How long the network has lately taken for each byte of one connection's large values."""

    def __init__(self) -> None:
        self._last: tuple[int, int] | None = None
        self._bytes = self._seconds = 0.0

    def read(self, sock: socket.socket) -> float:
        """Seconds a byte, or 0 for a link that is quick or not yet known. Call it once a piece."""
        info = sock.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_INFO.size)
        acked, busy, unread = _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))
        last, self._last = self._last, (acked, busy - unread)
        if last is not None:
            kept = 0.5 ** (1 / _HALF_LIFE)
            self._bytes = kept * self._bytes + acked - last[0]
            self._seconds = kept * self._seconds + (busy - unread - last[1]) / 1e6
        return self._seconds / max(1, self._bytes) if self._seconds >= _EVIDENCE_SECONDS else 0.0

    def skip(self) -> None:
        """Leave out the time since the last piece. A short reply is acknowledged late."""
        self._last = None


class Packer:
    """For one connection. One thread at a time may use it."""

    def __init__(self) -> None:
        self.pace = Pace()
        self._rest = self._resting = 0  # pieces, after tries that did not pay
        self._gain = 0.0  # seconds, by the latest tries

    def packed(self, piece: memoryview, sock: socket.socket, cores: SpareCores) -> bytes | None:
        """None if it had better go as it is."""
        if not ((pace := self.pace.read(sock)) and cores.idle()):
            return None
        if self._resting:
            self._resting -= 1
            return None
        _blosc()
        began = time.monotonic()
        with cores:
            packed = pack(piece)
        seconds, saved = _ROUND_TRIP * (time.monotonic() - began), len(piece) - len(packed)
        self._gain = _KEPT_GAIN * self._gain + max(0, saved) * pace - seconds
        if self._gain > 0:
            self._rest = 0
        else:
            self._gain, self._rest = 0.0, min(2 * self._rest + 1, _LONGEST_REST)
        self._resting = self._rest
        return packed if saved > 0 else None
