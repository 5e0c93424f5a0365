"""Move this process's memory into huge pages, so that forking it is quick.

A fork copies an entry for each page, which takes a fifth of a second for 9 GB of small ones.
Linux 6.1 and later can merge pages while the process runs. Elsewhere this does nothing.
"""

import contextlib
import ctypes
import mmap
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Final

HEAVY_BYTES: Final = 1 << 30  # a core that takes about 25 ms to fork

_COLLAPSE: Final = 25  # MADV_COLLAPSE
_HUGE_PAGE: Final = 2 << 20
_STRETCH: Final = 16 * _HUGE_PAGE  # each call has to win the GIL back afterwards
_PASSES: Final = 4
_DENSE: Final = 0.9  # merging fills in the pages that were never touched, which costs memory


def merge() -> None:
    """Takes a second or two for each gigabyte, so call it on a thread. It changes no byte."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            # Later passes find what has been allocated meanwhile, and what the kernel had no
            # huge page for at the time. They take no time over the rest.
            for _ in range(_PASSES):
                _pass()


def _pass() -> None:
    libc = ctypes.CDLL(None)
    for start, length in _stretches():
        span = ctypes.c_void_p(start), ctypes.c_size_t(length)
        resident = ctypes.create_string_buffer(length // mmap.PAGESIZE)
        # Either call fails if the memory has been freed meanwhile, and that does no harm.
        if not libc.mincore(*span, resident) and resident.raw.count(1) >= _DENSE * len(resident):
            libc.madvise(*span, _COLLAPSE)


def _stretches() -> Iterator[tuple[int, int]]:
    """The whole huge pages of private memory that belongs to no file."""
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        addresses, rights, _, _, inode, *_ = line.split()
        if rights == b"rw-p" and inode == b"0":
            low, high = (int(address, 16) for address in addresses.split(b"-"))
            high -= high % _HUGE_PAGE
            for start in range(low + -low % _HUGE_PAGE, high, _STRETCH):
                yield start, min(_STRETCH, high - start)
