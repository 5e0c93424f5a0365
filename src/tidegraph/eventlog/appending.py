"""A file of frames that keeps in memory what its disk will not take yet."""

import contextlib
import os
import time
from collections import deque
from collections.abc import Callable
from typing import Final

_CHECK_BYTES: Final = 256 << 10
_RETRY_SECONDS: Final = 0.25
_SLICE_SECONDS: Final = 0.02  # of catching up at a time, since the caller has other work


class Appender:
    """No method raises because of the disk. The caller decides how much may be ``held``.

    A write that is cut short is carried on from the same byte, so the file only ever grows, and
    at any moment it is whole frames and at most a torn tail.
    """

    def __init__(self, create: Callable[[], int], check: Callable[[], object] = bool) -> None:
        """``check`` is called now and then, and raises if the disk is to count as full."""
        self.held = 0  # bytes
        self.error: OSError | None = None  # set for as long as any are
        self._create, self._check = create, check
        self._unchecked = _CHECK_BYTES
        self._fd: int | None = None
        self._frames: deque[bytes] = deque()
        self._retry_at = 0.0

    @property
    def unwritten(self) -> int:
        """How many of the latest frames are not wholly in the file."""
        return len(self._frames)

    def append(self, frame: bytes) -> None:
        """Unless something is ``held`` afterwards, the frame now survives the process."""
        self._frames.append(frame)
        self.held += len(frame)
        if self.error is None:
            self._write_oldest()

    def catch_up(self) -> None:
        if (now := time.monotonic()) >= self._retry_at:
            while self._frames and self._write_oldest():
                if time.monotonic() > now + _SLICE_SECONDS:
                    return

    def close(self, seconds: float = 0.0) -> None:
        """Whatever cannot be written in so long is lost, and still counts as ``unwritten``."""
        deadline = time.monotonic() + seconds
        while self._frames and time.monotonic() < deadline and self._write_oldest():
            pass
        if self._fd is not None:
            with contextlib.suppress(OSError):
                os.close(self._fd)
            self._fd = None

    def _write_oldest(self) -> bool:
        frames = self._frames
        try:
            if self._unchecked >= _CHECK_BYTES:
                self._check()
                self._unchecked = 0
            if self._fd is None:
                self._fd = self._create()
            while (size := os.write(self._fd, frames[0])) < len(frames[0]):
                self.held -= size
                frames[0] = frames[0][size:]
        except OSError as error:
            self.error = OSError(error.errno, error.strerror)
            self._retry_at = time.monotonic() + _RETRY_SECONDS
            return False
        self.held -= size
        self._unchecked += size
        frames.popleft()
        if not frames:
            self.error = None
        return True
