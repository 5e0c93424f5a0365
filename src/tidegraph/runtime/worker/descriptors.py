"""Shares of a worker's descriptors. Values have up to half: see ``values.segments``.

Whatever else grows with the number of clients or peers has a share here, so that some are always
left to start an executor and to hand it its inputs. With the usual limits none of them binds.
"""

import resource
from typing import Final

_PER_EXECUTOR: Final = 6


def _share(parts: int) -> int:
    return max(resource.getrlimit(resource.RLIMIT_NOFILE)[0] // parts, _PER_EXECUTOR)


def idle_executors() -> int:
    return _share(10) // _PER_EXECUTOR


def callers() -> int:
    """Connections to the worker's port. Past this, idle ones are closed."""
    return min(_share(10), 1 << 11)


def strangers() -> int:
    return min(_share(16), 1 << 10)


def dialed() -> int:
    """Connections to peers."""
    return min(_share(12), 1 << 10)
