"""Decide when the C heap's free pages go back to the system. Without glibc this does nothing."""

import ctypes
import time
from typing import Final

_libc = ctypes.CDLL(None)
_libc.malloc.restype = ctypes.c_void_p
_IS_GLIBC: Final = hasattr(_libc, "malloc_trim")

_TRIM_THRESHOLD, _TOP_PAD, _MMAP_THRESHOLD, _MMAP_MAX = -1, -2, -3, -4  # for ``mallopt``
_USUAL_PAD: Final = 128 << 10
_USUAL_MMAP_MAX: Final = 65536
_ALWAYS_MAPPED: Final = 32 << 20  # glibc learns by itself to keep blocks smaller than this
_MOST_KEPT: Final = 1 << 30
_KEPT_FOR: Final = 1.0  # seconds


def trim() -> None:
    if _IS_GLIBC:
        _libc.malloc_trim(0)


class Workspace:
    """Room at the top of the heap that is kept from one task with large arrays to the next.

    Otherwise each such array is mapped afresh, and getting its pages can take longer than the
    arithmetic on it. Whatever does not fit in the room is still mapped and unmapped as usual.
    """

    def __init__(self) -> None:
        self.size = 0
        self._needed_at = 0.0

    def note_result(self, size: int, limit: int) -> None:
        """Expect the next task to make as much again, and a temporary of the same size."""
        if not (_IS_GLIBC and _ALWAYS_MAPPED <= size <= limit):
            return
        self._needed_at = time.monotonic()
        self.size = max(self.size, min(2 * size + _ALWAYS_MAPPED, limit, _MOST_KEPT))
        _set_padding(self.size)
        # Only a block that may not be mapped makes the heap grow. No page of it is touched.
        _libc.mallopt(_MMAP_MAX, 0)
        _libc.free(ctypes.c_void_p(_libc.malloc(ctypes.c_size_t(self.size))))
        _libc.mallopt(_MMAP_MAX, _USUAL_MMAP_MAX)

    def expire(self) -> None:
        if time.monotonic() > self._needed_at + _KEPT_FOR:
            self.release()

    def release(self) -> None:
        if self.size:
            self.size = 0
            _set_padding(_USUAL_PAD)
        trim()


def _set_padding(size: int) -> None:
    _libc.mallopt(_TOP_PAD, size)
    # That stops glibc adapting these two, so they are put where it would have ended up.
    _libc.mallopt(_MMAP_THRESHOLD, _ALWAYS_MAPPED)
    _libc.mallopt(_TRIM_THRESHOLD, 2 * _ALWAYS_MAPPED)
