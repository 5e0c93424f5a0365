"""Checksummed frames in an append-only file.

A frame is ``size, ~size, time, mark, payload, checksum``. The size is there twice so that the
reader can tell a frame that was cut short, which is how a killed writer leaves its file, from a
damaged size that merely points past the end.
"""

import os
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO, Final, NamedTuple

from xxhash import xxh3_64_digest

from tidegraph.errors import TidegraphError

_HEAD: Final = struct.Struct("<IIdQ")
_CHECKSUM_BYTES: Final = 8
_ALL_ONES: Final = 0xFFFFFFFF


class LogError(TidegraphError):
    """A log is damaged, or does not hold what was asked for."""


class Frame(NamedTuple):
    time: float
    mark: int  # a step's digest, or the graph that some names belong to
    payload: bytes

    @property
    def size(self) -> int:
        """In its file."""
        return _HEAD.size + len(self.payload) + _CHECKSUM_BYTES


def create(path: Path) -> int:
    """Open a new file to append frames to."""
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_APPEND, 0o644)


def encode(time: float, mark: int, payload: bytes) -> bytes:
    size = len(payload)
    frame = _HEAD.pack(size, size ^ _ALL_ONES, time, mark) + payload
    return frame + xxh3_64_digest(frame)


class FrameReader:
    """The frames of a file. Once they have all been read, ``torn`` is the bytes left over."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.torn = 0

    def __iter__(self) -> Iterator[Frame]:
        with self.path.open("rb") as file:
            # The writer may still be appending: stop where the file ended when we began.
            end = os.fstat(file.fileno()).st_size
            offset = 0
            while end - offset >= _HEAD.size:
                head = file.read(_HEAD.size)
                size, inverse, time, mark = _HEAD.unpack(head)
                if size ^ inverse != _ALL_ONES:
                    self._require_blank_tail(file, offset, head[4:8])
                    break
                following = offset + _HEAD.size + size + _CHECKSUM_BYTES
                if following > end:
                    break
                payload = file.read(size)
                checksum = file.read(_CHECKSUM_BYTES)
                if checksum != xxh3_64_digest(head + payload):
                    self._require_blank_tail(file, offset, checksum)
                    break
                yield Frame(time, mark, payload)
                offset = following
            self.torn = end - offset

    def _require_blank_tail(self, file: BinaryIO, offset: int, check: bytes) -> None:
        """After a power cut a file can end in zeros. Any other bad frame is damage."""
        rest = check
        while rest:
            if rest.strip(b"\0"):
                raise LogError(f"{self.path} is corrupt in the record at byte {offset}")
            rest = file.read(1 << 20)
