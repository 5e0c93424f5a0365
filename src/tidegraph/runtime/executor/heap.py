"""Decide when the C heap's free pages go back to the system. Without glibc this does nothing."""

import ctypes
import functools
from typing import Final

_libc = ctypes.CDLL(None)
_IS_GLIBC: Final = hasattr(_libc, "malloc_trim")

_TRIM_THRESHOLD, _MMAP_THRESHOLD, _ARENA_MAX = -1, -3, -8  # for ``mallopt``
_KEPT: Final = 32 << 20
_MOST_KEPT: Final = 128 << 20

HUGE_PAGES: Final = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
"""An environment in which ``malloc`` asks for huge pages, as numpy does for its own arrays.

Without them, the faults on a decompressor's buffers take as long as the decompressing.
"""


def tune() -> None:
    """Keep a few small chunks' worth of freed pages, and give larger blocks back at once.

    Left alone, glibc gives back and gets again the pages of every few small chunks. It also keeps
    some for each thread, and Zarr reads in many.
    """
    if _IS_GLIBC:
        _libc.mallopt(_ARENA_MAX, 1)
        _libc.mallopt(_MMAP_THRESHOLD, _KEPT)
        _libc.mallopt(_TRIM_THRESHOLD, _KEPT)


@functools.lru_cache(maxsize=1)
def allow(workspace: int) -> None:
    """Keep more until the next ``trim``, if this slot has a large share of memory.

    The kernel zeroes each new page, which takes about as long as simple arithmetic on it. Larger
    blocks still go back at once, since they would leave large holes.
    """
    if _IS_GLIBC:
        _libc.mallopt(_TRIM_THRESHOLD, max(_KEPT, min(workspace // 2, _MOST_KEPT)))


def trim() -> None:
    if _IS_GLIBC:
        _libc.malloc_trim(0)
