"""The files of values that are with the state: detached jobs' results, and drained workers' packs.

Each is in any mirror too, and whichever copy is sound mends the other. If only the mirror takes
one, it is read from there, and is copied to the state's disk once that has room.
"""

import asyncio
import contextlib
import logging
import math
import os
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Final, TypeVar

from tidegraph.runtime.checkpoints.threads import BRIEFLY, DaemonPool
from tidegraph.runtime.scheduler.state.files import kept_graph
from tidegraph.runtime.scheduler.state.folder import SET_ASIDE, sync_path
from tidegraph.runtime.scheduler.state.mirror import NoMirror, copy_file
from tidegraph.runtime.scheduler.state.shelf_files import Damaged, Reader, check_room

logger = logging.getLogger(__name__)

_THREADS: Final = 8
_RECHECK_SECONDS: Final = 30.0

_T = TypeVar("_T")


class KeptFiles:
    """They go by their names. A file is written like this::

    kept.expect(name)
    for folder in kept.folders():
        ...  # write it there, or go on to the next
        await kept.written(folder, [name])
    """

    def __init__(
        self, state: Path | None, mirror: NoMirror, keys: Sequence[bytes], origin: int
    ) -> None:
        self._state, self._mirror, self._keys, self._origin = state, mirror, keys, origin
        self._pool = DaemonPool(_THREADS, "tidegraph-kept", linger=BRIEFLY)
        self._inspector = DaemonPool(2, "tidegraph-kept-checks")
        self._checker = DaemonPool(1, "tidegraph-mending")
        self._wanted: set[str] = set()
        self._unwritten: set[str] = set()  # of those, so that no old copy is put in their place
        self._checked_at: dict[str, float] = {}
        self._unchecked: deque[str] = deque()
        self._checking: asyncio.Task[None] | None = None
        self._lone: dict[str, int] = {}  # the bytes of each that only the mirror has
        self._is_failing = bool(mirror.problem)

    def close(self) -> None:
        if self._checking is not None:
            self._checking.cancel()

    def __contains__(self, name: str) -> bool:
        return name in self._wanted

    def resume(self, names: Sequence[str]) -> None:
        """The state refers to these."""
        self._wanted.update(names)

    def remove_leftovers(self, is_wanted: Callable[[str], bool]) -> None:
        """Those whose end a predecessor recorded, but did not live to act on, and its drafts."""
        for name in os.listdir(self._state) if self._state else ():
            if kept_graph(name) is not None and (name in self._wanted or is_wanted(name)):
                self._wanted.add(name)
            elif kept_graph(name.partition(".")[0]) is not None:
                self.remove(name)

    def remove(self, name: str) -> None:
        self._wanted.discard(name)
        self._unwritten.discard(name)
        self._checked_at.pop(name, None)
        self._lone.pop(name, None)
        self._pool.run(partial(self._delete, name))

    def _delete(self, name: str) -> None:
        discard(self._own(name))
        self._mirror.remove(name)

    def _own(self, name: str) -> Path:
        assert self._state is not None
        return self._state / name

    def _copies(self, name: str) -> list[Path]:
        """A state that gave way to its mirror may have had what that lacks."""
        if self._state is None or self._mirror.path is None:
            return []
        return [self._mirror.path / name, self._state.parent / SET_ASIDE / name]

    # Writing.

    def expect(self, name: str) -> None:
        self._wanted.add(name)
        self._unwritten.add(name)
        self._lone.pop(name, None)

    def folders(self) -> list[Path]:
        mirror = self._mirror
        may_serve = mirror.stands_in or (mirror.may_stand_in and not mirror.problem)
        return [x for x in (self._state, mirror.path if may_serve else None) if x]

    async def written(self, folder: Path, names: Sequence[str], is_hurried: bool = False) -> None:
        """Returns once the mirror has them too, unless that is failing.

        A drain is hurried. It does not wait for a mirror on the storage that was too slow for it.
        """
        is_put_off = is_hurried and bool(self._mirror.path) and not self._mirror.may_stand_in
        if folder != self._state:
            self._lone |= await self._pool.run(partial(self._leave_to_mirror, folder, names))
        elif not is_put_off:
            await self._pool.run(partial(self._mirror.keep, [folder / name for name in names]))
        self._unwritten.difference_update(names)
        for name in names:
            if name not in self._wanted:  # it was removed meanwhile
                self.remove(name)
            elif is_put_off:
                self._check_soon(name)

    def _leave_to_mirror(self, folder: Path, names: Sequence[str]) -> dict[str, int]:
        for own in filter(Path.exists, map(self._own, names)):
            own.unlink()  # of an earlier attempt
        return {name: (folder / name).stat().st_size for name in names}

    # Reading.

    async def read(
        self, name: str, last: Reader | None, use: Callable[[Reader], _T]
    ) -> tuple[Reader, _T]:
        """Gives the reader for the next time. Raises ``Damaged`` if no copy can be sound."""
        found = await self._pool.run(partial(self._read, name, last, use))
        if found[0].path.parent != self._state:
            self._check_soon(name)
        return found

    async def check(self, name: str) -> None:
        """Raises unless one copy is whole. That reads it all, so no other call waits for it."""
        await self._inspector.run(partial(self._read, name, None, Reader.check))

    def _read(
        self, name: str, last: Reader | None, use: Callable[[Reader], _T]
    ) -> tuple[Reader, _T]:
        with contextlib.suppress(OSError):
            if last is not None:
                return last, use(last)
        try:
            return (reader := self._open(self._own(name))), use(reader)
        except OSError as error:
            is_away = self._is_away(name)
            for path in self._copies(name):
                with contextlib.suppress(Damaged, FileNotFoundError):
                    return (reader := self._open(path)), use(reader)
            if is_away:
                raise OSError("they may be in the mirror, which is not in use yet") from None
            if not isinstance(error, FileNotFoundError):
                raise
            self._own(name).parent.stat()  # a successor may have renamed it
            raise Damaged(f"{self._own(name)} is missing") from None

    def _open(self, path: Path) -> Reader:
        return Reader(path, self._keys, self._origin, kept_graph(path.name) or 0)

    def _is_away(self, name: str) -> bool:
        """This blocks. A mirror that was not there at the start may have the only sound copy."""
        try:
            return any((x / name).exists() for x in self._mirror.predecessors())
        except OSError:
            return True

    # Mending.

    @property
    def problem(self) -> str:
        count = len(set(map(kept_graph, self._lone)))
        return f"the results of {count} jobs are only in its mirror" if count else ""

    def tick(self) -> None:
        was_failing, self._is_failing = self._is_failing, bool(self._mirror.problem)
        if was_failing and not self._is_failing:  # either may have missed a change
            self._checked_at.clear()
            self.check_copies()
        with contextlib.suppress(OSError):  # nor is there room for any larger one
            for name in sorted(filter(self._is_due, self._lone), key=self._lone.__getitem__):
                if not (own := self._own(name)).exists():
                    check_room(own.parent, self._lone[name])
                self._check_soon(name)

    def check_copies(self) -> None:
        """In the background, since a start cannot wait for them all to be read."""
        for name in sorted(self._wanted) if self._mirror.path else ():
            self._check_soon(name)

    def _is_due(self, name: str) -> bool:
        since = time.monotonic() - self._checked_at.get(name, -math.inf)
        return since > _RECHECK_SECONDS and name not in self._unwritten

    def _check_soon(self, name: str) -> None:
        if self._is_due(name):
            self._checked_at[name] = math.inf
            self._unchecked.append(name)
            self._checking = self._checking or asyncio.create_task(self._check_all())

    async def _check_all(self) -> None:
        while self._unchecked:
            name = self._unchecked.popleft()
            is_wanted = name in self._wanted and name not in self._unwritten
            size = await self._checker.run(partial(self._mend, name)) if is_wanted else 0
            self._checked_at[name] = time.monotonic()
            self._lone.pop(name, None)
            if size:
                self._lone[name] = size
            if name not in self._wanted:  # a copy may have outlived it
                self.remove(name)
        self._checking = None

    def _mend(self, name: str) -> int:
        """This blocks. Gives the size of a copy that the state's own disk still lacks."""
        is_away = self._is_away(name)
        sound: dict[Path, bytes] = {}
        own, mirrored, *_ = paths = self._own(name), *self._copies(name)
        for path in paths:
            with contextlib.suppress(OSError):
                sound[path] = self._open(path).check()
        if (best := next(iter(sound), None)) is None:
            return int(is_away)  # so that it is looked for again
        if sound.get(mirrored) != sound[best]:
            self._mirror.keep([best])
        if best != own:
            size = 0
            try:
                check_room(own.parent, size := best.stat().st_size)
                copy_file(best, own)
                sync_path(own.parent)
                logger.warning("took %s from its copy in %s", name, best.parent)
            except OSError as error:
                logger.error("only %s has a sound copy of %s: %s", best.parent, name, error)
                return size
        return 0


def discard(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()
