"""Give the C heap's free pages back to the system. Without glibc this does nothing."""

import ctypes

_libc = ctypes.CDLL(None)


def trim() -> None:
    if hasattr(_libc, "malloc_trim"):
        _libc.malloc_trim(0)
