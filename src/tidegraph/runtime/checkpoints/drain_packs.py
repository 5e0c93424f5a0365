"""Packs that a draining worker writes unasked, since no scheduler can record its saves.

It leaves a note of each beside the graphs' folders. A note is named after its pack and holds only
the worker's last mark, so all that a scheduler believes of it is signed.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

import msgspec

from tidegraph.protocol.wire import Mark
from tidegraph.runtime.checkpoints import packs
from tidegraph.runtime.checkpoints.packs import PackName, Progress
from tidegraph.runtime.checkpoints.places import Place
from tidegraph.runtime.checkpoints.threads import DaemonPool, Lane

logger = logging.getLogger(__name__)


class Bequest(NamedTuple):
    name: PackName
    assignments: list[int]
    mark: Mark | None


def first_pack_of(worker: int) -> int:
    """Far above the scheduler's own numbers, and apart from every other worker's."""
    return 1 << 60 | worker << 28


class Bequests:
    """A scheduler's watch for notes. ``wake`` is called when a look has ended."""

    def __init__(
        self,
        place: Place,
        epoch: int,
        keys: Sequence[bytes],
        lease: float,
        wake: Callable[[], None],
    ) -> None:
        self._place, self._epoch, self._keys, self._wake = place, epoch, keys, wake
        self._longest_absence = lease / 7  # a worker waits longer before it gives up on us
        self._reader = Lane(1, "tidegraph-bequests", lease / 3)
        self._deleter = DaemonPool(1, "tidegraph-delete")
        self._read: set[PackName] = set()
        self._unread: set[PackName] = set()  # after the latest look
        self._found: list[Bequest] = []
        self._looking: asyncio.Task[None] | None = None
        self._awake_at = -math.inf
        self._is_awaited = self._is_failing = False

    @property
    def may_lack_some(self) -> bool:
        return self._is_failing or bool(self._unread)

    def tick(self, *, misses_workers: bool) -> None:
        if self._looking is None and (misses_workers or self.may_lack_some):
            self._looking = asyncio.create_task(self._look())

    def must_wait(self) -> bool:
        """Ask on every turn. A worker that has left in our absence must not be mourned first."""
        before, self._awake_at = self._awake_at, time.monotonic()
        if self._awake_at > before + self._longest_absence and not self._is_failing:
            self._is_awaited = True
            self.close()
            self.tick(misses_workers=True)
        return self._is_awaited

    def take(self) -> list[Bequest]:
        return [self._found.pop() for _ in range(len(self._found))]

    def remove_note(self, name: PackName) -> None:
        self._deleter.submit(self._place.remove_note, name)

    def close(self) -> None:
        if self._looking is not None:
            self._looking.cancel()
            self._looking = None

    async def _look(self) -> None:
        try:
            await self._reader.run(self._read_notes)
            self._is_failing = False
        except OSError as error:
            if not self._is_failing:
                logger.warning("cannot look for what drained workers have saved: %s", error)
            self._is_failing = True
        if self._is_awaited:
            self._awake_at = time.monotonic()
        self._looking, self._is_awaited = None, False
        self._wake()

    def _read_notes(self, progress: Progress) -> None:
        names = self._place.notes()
        for name in names - self._read:
            progress()
            with contextlib.suppress(OSError, msgspec.DecodeError):  # until the next look
                self._read_note(name)
        self._unread = {name for name in names - self._read if name.epoch == self._epoch}

    def _read_note(self, name: PackName) -> None:
        if (note := self._place.read_note(name, self._keys)) is None:
            self._place.remove_note(name)
        elif name.epoch == self._epoch:
            mark = msgspec.json.decode(note, type=Mark | None)
            with self._place.open(name, self._keys) as file:
                assignments = packs.assignments_in(file, self._keys, name)
            self._found.append(Bequest(name, assignments, mark))
            self._read.add(name)
