"""How the C heap treats array temporaries. These calls do nothing without glibc."""

import ctypes
import os
from typing import Final

_TRIM_THRESHOLD: Final = -1
_MMAP_THRESHOLD: Final = -3

_libc = ctypes.CDLL(None)


def keep_freed_pages(memory_limit: int) -> None:
    """Let the next temporary reuse the last one's pages, instead of faulting in new ones."""
    if hasattr(_libc, "mallopt") and not any(name.startswith("MALLOC_") for name in os.environ):
        kept = min(memory_limit // 16, 64 << 20)
        _libc.mallopt(_MMAP_THRESHOLD, kept // 2)
        _libc.mallopt(_TRIM_THRESHOLD, kept)


def trim() -> None:
    """Give the heap's free pages back to the system."""
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)
