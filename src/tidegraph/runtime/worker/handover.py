"""Give an executor descriptors for the segments that its batch names, and for no others.

A confined executor cannot open its worker's descriptors. So inputs are sent to it opened for
reading, and spares for writing. A message carries only so many, and it asks for the rest.
"""

import itertools
from collections.abc import Iterable
from typing import Final

from tidegraph.runtime.executor.messages import MOST_ATTACHED, SegmentAt
from tidegraph.values.segments import Segment, SegmentPool, Spare, copy_of

_NOTHING: Final[dict[int, int]] = {}


class Handover:
    """For one executor. Methods give new descriptors, by the worker's number for each segment."""

    def __init__(self, pool: SegmentPool) -> None:
        self.pinned: list[Segment] = []  # what the executor may read, even if it is deleted
        self.starved = False  # the worker has run out of descriptors
        self.borrows = False  # its batch's graph reads another user's dataset
        self._pool = pool
        self._to_copy: dict[int, Segment] = {}  # one at a time, when it asks
        self._inputs: dict[int, None] = {}  # named to the executor, and not yet sent
        self._spares: list[Spare] = []  # likewise
        self._needs_spares = False  # many executors never make a large value

    def pin(self, segment: Segment) -> SegmentAt:
        self.pinned.append(segment)
        self._inputs[segment.fd] = None
        return segment.fd, segment.size

    def begin_batch(self, client: int, spares: list[Spare]) -> dict[int, int]:
        """Once the batch's inputs have been pinned."""
        self._spares = spares
        for segment in self.pinned if self.borrows else ():
            if not self._pool.is_own(client, segment.fd):
                self._inputs.pop(segment.fd, None)
                self._to_copy[segment.fd] = segment
        return self.more(client) if self._inputs or self._needs_spares else _NOTHING

    def more(self, client: int, wanted: int = -1) -> dict[int, int]:
        """The ``wanted`` one if the executor may have it, and as many others as will fit."""
        self._needs_spares |= any(fd == wanted for fd, _ in self._spares)
        opened = {}
        if self._needs_spares:
            opened = self._open(client, [fd for fd, _ in self._spares], writable=True)
            self._spares = []
        opened |= self.input(client, wanted)
        others = list(itertools.islice(self._inputs, MOST_ATTACHED - len(opened)))
        for fd in others:
            opened |= self.input(client, fd)
        return opened

    def input(self, client: int, fd: int) -> dict[int, int]:
        if not (fd in self._inputs or fd in self._to_copy) or not (
            opened := self._open(client, [fd], writable=False)
        ):
            return {}
        self._inputs.pop(fd, None)
        self._to_copy.pop(fd, None)
        return opened

    def end_batch(self) -> None:
        self._inputs.clear()
        self._to_copy.clear()
        self._spares = []
        self.pinned.clear()

    def _open(self, client: int, fds: Iterable[int], writable: bool) -> dict[int, int]:
        opened = {}
        for fd in fds:
            try:
                lent = self._to_copy.get(fd)
                opened[fd] = copy_of(lent) if lent else self._pool.open_for(client, fd, writable)
            except OSError:  # an executor that needs it ends, as in a crash
                self.starved = True
        return opened
