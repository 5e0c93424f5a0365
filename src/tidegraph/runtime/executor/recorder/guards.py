"""The locks that a run has as it writes a file.

No two runs have one lock at once. So two that write a file under the same lock share it on purpose,
and need no turn. To wait for one with the lock in hand would be to wait for ever.

A lock is the kernel's, or else a name that only one can make, as with ``mkdir``. Such a name is
given with a slash at its end.
"""

from collections.abc import Callable, Iterable
from typing import Final

from tidegraph.runtime.executor.files import programs

_MOST_NAMES: Final = 4  # the latest that are still there


class Guards:
    def __init__(self, processes: Iterable[int], has_made: Callable[[bytes], bool]) -> None:
        self._processes, self._has_made = processes, has_made
        self._names: list[bytes] = []

    def note_name(self, path: bytes) -> None:
        """The run is about to make it, or else to fail."""
        earlier = (x for x in self._names if x != path and self._has_made(x))
        self._names = [*earlier, path][-_MOST_NAMES:]

    def names(self, path: bytes) -> tuple[bytes, ...]:
        """Those that cost nothing to find. A folder is no lock for what is in it."""
        names = (x + b"/" for x in self._names if self._has_made(x))
        return tuple(x for x in names if not (path + b"/").startswith(x))

    def of(self, path: bytes) -> tuple[bytes, ...]:
        return tuple(sorted({*self.names(path), *programs.Outputs(self._processes).locked()}))
