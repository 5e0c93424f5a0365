"""Save detached jobs' results to disk, and serve them from there. See the core's ``shelving``.

A shelf goes in its graph's checkpoint folder if there is one that works, and otherwise with the
state. Its values come from the workers through the relay, so they need not see either.
One that is with the state is in any mirror too, and whichever copy is sound mends the other.
If only the mirror has room, it goes there, and is copied to the state's disk once that has too.
"""

import asyncio
import contextlib
import errno
import logging
import math
import os
import re
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Collection, Coroutine, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Final, TypeVar

from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.protocol.job_ids import format_job_id
from tidegraph.protocol.scheduler_io import ShelfDamaged, Shelve, Shelved
from tidegraph.protocol.wire import RelayPiece, RelayPull, RelayRefused
from tidegraph.runtime.checkpoints.folders import Folders
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.confinement.paths import identity
from tidegraph.runtime.scheduler.sessions.relay import Relay
from tidegraph.runtime.scheduler.state.files import results_name
from tidegraph.runtime.scheduler.state.folder import SET_ASIDE, sync_path
from tidegraph.runtime.scheduler.state.mirror import NoMirror, copy_file
from tidegraph.runtime.scheduler.state.shelf_files import Damaged, Reader, Writer, check_room

logger = logging.getLogger(__name__)

_WITH_STATE: Final = "state"  # as a place, since that folder is renamed at each start
_NAME: Final = re.compile(r"results-(\d+)(\.\w+\.part)?")
_THREADS: Final = 4
_VALUES_PER_PULL: Final = 4096
_PAUSE_SECONDS: Final = 0.1
_RECHECK_SECONDS: Final = 30.0
_LEASES_OF_PATIENCE: Final = 2  # for workers that hand nothing over, and are not given up either

_T = TypeVar("_T")


class _Lost(Exception):
    """One of the values no longer exists."""


class _Withheld(Exception):
    """Its workers do not hand a value over."""


def storage_in_use(core: SchedulerCore) -> set[Path]:
    places = {g.shelf.place for g in core.graphs.values()} - {"", _WITH_STATE}
    return {_folder_of(place).parent for place in places}


def results_lacking(core: SchedulerCore, state: Path) -> list[str]:
    saved = (g.id for g in core.graphs.values() if g.shelf.saved and g.shelf.place == _WITH_STATE)
    return [name for name in map(results_name, saved) if not os.path.exists(state / name)]


def _folder_of(place: str) -> Path:
    return Path(place.rpartition("#")[0])


def _place_of(folder: Path) -> str:
    """It says which root this is, since a bare mount point can have another of the same name.

    And which folder that is in, if that too proves that the storage is mounted.
    """
    if (root := identity(str(folder.parent))) is None:
        raise OSError(f"{folder.parent} is not there")
    above = identity(str(folder.parent.parent))
    proofs = [root, above] if above and above[0] == root[0] and above[2] else [root]
    # The device's number may change with each mount.
    return f"{folder}#" + ",".join(f"{number}-{birth.hex()}" for _, number, birth in proofs)


def _is_mounted(place: str) -> bool:
    """This blocks. Either of the folders that it names will do."""
    root, proofs = _folder_of(place).parent, place.rpartition("#")[2].split(",")
    now = (identity(str(folder)) for folder in (root, root.parent))
    return any(x and f"{x[1]}-{x[2].hex()}" == proof for x, proof in zip(now, proofs, strict=False))


class Shelves:
    def __init__(
        self,
        core: SchedulerCore,
        origin: int,
        keys: Sequence[bytes],
        relay: Relay,
        post: Callable[[Shelved | ShelfDamaged], None],
        folders: Folders | None,
        storage: Path | None,
        state: Path | None,
        mirror: NoMirror,
    ) -> None:
        """``storage`` is the checkpoint folder that was asked for, even if that failed."""
        self.inherited = storage_in_use(core)
        self._storage, self._keys = storage, keys
        self._turns: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)  # by holder
        self._promised: Counter[bool] = Counter()  # bytes of shelves that are being written
        self._core, self._origin, self._relay, self._post = core, origin, relay, post
        self._folders, self._state, self._mirror = folders, state, mirror
        # Storage that hangs must not take the threads that the state's disk needs.
        self._pools = {own: DaemonPool(_THREADS, "tidegraph-shelves") for own in (False, True)}
        self._places = {g.id: {g.shelf.place} for g in core.graphs.values() if g.shelf.place}
        self._readers: dict[int, tuple[int, Reader]] = {}  # by graph, with the shelf's ticket
        self._saving: dict[int, asyncio.Task[None]] = {}
        self._complained: set[int] = set()
        self._checker = DaemonPool(1, "tidegraph-mending")
        self._checked_at: dict[int, float] = {}
        self._lone: dict[int, int] = {}  # the bytes of each graph that only the mirror has
        self._is_failing = bool(mirror.problem)

    def close(self) -> None:
        for task in self._saving.values():
            task.cancel()

    def remove_leftovers(self) -> None:
        """Those of graphs whose end a predecessor recorded, but did not live to act on."""
        if self._state is not None:
            for name in filter(None, map(_NAME.fullmatch, os.listdir(self._state))):
                if name[2] or int(name[1]) not in self._core.graphs:
                    _unlink(self._state / name[0])
                else:
                    self._places.setdefault(int(name[1]), set()).add(_WITH_STATE)

    def remove(self, graph: int) -> None:
        self._readers.pop(graph, None)
        self._complained.discard(graph)
        self._checked_at.pop(graph, None)
        self._lone.pop(graph, None)
        if (task := self._saving.pop(graph, None)) is not None:
            task.cancel()
        for place in self._places.pop(graph, ()):
            path = self._path(place, graph)
            self._pools[place == _WITH_STATE].run(partial(_unlink, path))
            if place == _WITH_STATE:
                self._pools[True].run(partial(self._mirror.remove, path.name))

    def _path(self, place: str, graph: int) -> Path:
        folder = self._state if place == _WITH_STATE else _folder_of(place)
        assert folder is not None
        return folder / results_name(graph)

    async def _on_disk(self, place: str, work: Callable[[], _T]) -> _T:
        call = self._pools[place == _WITH_STATE].run(work)
        # The state is waited for, as it is by everything else.
        return await (call if place == _WITH_STATE else self._in_time(call))

    async def _in_time(self, call: asyncio.Future[_T]) -> _T:
        """Counted in ticks, so that a stall of ours is not held against it."""
        try:
            for _ in range(int(self._core.settings.lease / _PAUSE_SECONDS)):
                if (await asyncio.wait([call], timeout=_PAUSE_SECONDS))[0]:
                    return call.result()
        finally:
            call.cancel()
        raise TimeoutError(f"no answer within {self._core.settings.lease:g} s")

    # Writing.

    def save(self, order: Shelve) -> None:
        self._saving[order.graph] = asyncio.create_task(self._save(order))

    async def _save(self, order: Shelve) -> None:
        report, problems = Shelved(order.graph, order.ticket), []
        ways: list[tuple[object, Callable[[Shelve], Coroutine[Any, Any, str]]]] = []
        if self._folders is not None:
            ways.append((self._folders.root, self._save_to_storage))
        if self._state is not None:
            ways.append((self._state.parent, partial(self._write, _WITH_STATE)))
        if self._mirror.stands_in or (self._mirror.may_stand_in and not self._mirror.problem):
            ways.append((self._mirror.root, self._save_to_mirror))
        try:
            for where, way in ways:
                try:
                    report.place = await way(order)
                    break
                except OSError as error:
                    problems.append(f"cannot write to {where}: {error}")
            else:
                report.problem = "; ".join(problems) or "there is no folder for them"
        except _Lost:
            pass
        except _Withheld as error:
            report.problem = str(error)
        del self._saving[order.graph]
        if not self._saving:
            self._turns.clear()
        if report.problem and order.graph not in self._complained:
            self._complained.add(order.graph)
            job = format_job_id(self._origin, order.graph)
            logger.error("the results of job %s are only on workers: %s", job, report.problem)
        self._post(report)

    async def _save_to_storage(self, order: Shelve) -> str:
        assert self._folders is not None
        folder = await self._in_time(self._folders.make_now(order.graph))
        place = await self._in_time(self._pools[False].run(partial(_place_of, folder)))
        return await self._write(place, order)

    async def _save_to_mirror(self, order: Shelve) -> str:
        """It is read from there, as if the state's own copy had been lost."""
        if await self._on_disk(_WITH_STATE, (own := self._path(_WITH_STATE, order.graph)).exists):
            await self._on_disk(_WITH_STATE, own.unlink)  # of an earlier attempt
        place = await self._write(_WITH_STATE, order, self._copies(order.graph)[0])
        self._lone[order.graph] = sum(memoryview(order.sizes).cast("q"))
        return place

    async def _write(self, place: str, order: Shelve, mirrored: Path | None = None) -> str:
        self._places.setdefault(order.graph, set()).add(place)
        path = mirrored or self._path(place, order.graph)
        own, left = place == _WITH_STATE, sum(memoryview(order.sizes).cast("q"))
        writer = Writer(
            path, self._keys[0], self._origin, order.graph, order.assignments, order.sizes
        )
        await self._promise_room(place, path.parent, left)
        try:
            await self._on_disk(place, writer.open)
            async for data in self._pieces(order):
                await self._on_disk(place, partial(writer.add, data))
                self._promised[own] -= len(data)
                left -= len(data)
            await self._on_disk(place, writer.finish)
            if own and not mirrored:
                await self._on_disk(place, partial(self._mirror.keep, path))
        finally:
            self._promised[own] -= left
            is_removed = order.graph not in self._places
            self._pools[own].run(partial(_discard, writer, path) if is_removed else writer.close)
        return place

    async def _promise_room(self, place: str, folder: Path, size: int) -> None:
        """Only what fits is counted, or results that never do would keep all others out."""
        before = self._promised[own := place == _WITH_STATE]
        more = await self._on_disk(place, partial(check_room, folder, size))
        if (others := max(before, self._promised[own])) > more:
            raise OSError(errno.ENOSPC, f"no room for {size:,} bytes, after {others:,} of others")
        self._promised[own] += size

    async def _pieces(self, order: Shelve) -> AsyncIterator[bytes]:
        """The values end to end, each from whichever worker has it by then."""
        tasks = memoryview(order.tasks).cast("i")
        names, sizes = (memoryview(x).cast("q") for x in (order.assignments, order.sizes))
        index = offset = tries = 0
        while index < len(tasks):
            holder = views.holder_of(self._core, order.graph, tasks[index], names[index])
            if holder is None:
                raise _Lost
            asked = names[index : index + _VALUES_PER_PULL].tolist()
            try:
                async with self._turns[holder]:  # or on a slow link all would time out together
                    taking = self._relay.take(RelayPull(0, holder, asked, offset))
                    piece = await self._in_time(asyncio.create_task(taking))
            except TimeoutError:  # it answers pings, but its spill disk may hang
                raise _Withheld(f"worker {holder} does not hand them over") from None
            used = 0
            for size in piece.sizes[: len(asked)] if piece else ():
                assert piece is not None
                if size != sizes[index]:  # this worker lacks it
                    break
                part = min(size - offset, len(piece.data) - used)
                used, offset = used + part, offset + part
                if offset < size:
                    break
                index, offset = index + 1, 0
            if used:
                assert piece is not None
                tries = 0
                yield piece.data[:used]
                continue
            tries += 1
            if tries * _PAUSE_SECONDS > _LEASES_OF_PATIENCE * self._core.settings.lease:
                raise _Withheld(f"worker {holder} does not hand them over")
            await asyncio.sleep(_PAUSE_SECONDS)

    # Reading.

    def _open(self, place: str, graph: int) -> Reader:
        """This blocks. The checkpoint folder may have been moved since, at a restart."""
        paths = [path := self._path(place, graph)]
        if place != _WITH_STATE and self._storage is not None:
            paths.append(self._storage.resolve().joinpath(*path.parts[-3:]))
        for candidate in paths:
            with contextlib.suppress(FileNotFoundError):
                return Reader(candidate, self._keys, self._origin, graph)
        if place == _WITH_STATE:
            path.parent.stat()  # a successor may have renamed it
        elif not _is_mounted(place):
            raise OSError(f"{path.parent.parent} is not the folder that it was. Is it mounted?")
        raise Damaged(f"{path} is missing")

    async def read(self, pull: RelayPull) -> RelayPiece | RelayRefused:
        """The requester may have this graph's values."""
        g = self._core.graphs.get(graph := -pull.holder)
        if g is None or not (g.shelf.saved and g.shelf.place):
            return RelayRefused(pull.ticket)
        place, ticket = g.shelf.place, g.shelf.ticket
        known, reader = self._readers.get(graph, (0, None))

        def read() -> tuple[Reader, tuple[list[int], bytes]]:
            with contextlib.suppress(FileNotFoundError, Damaged):
                if reader and known == ticket:
                    return reader, reader.piece(pull.assignments, pull.offset)
            own = self._open(place, graph)
            return own, own.piece(pull.assignments, pull.offset)

        def read_any() -> tuple[Reader, tuple[list[int], bytes]]:
            try:
                return read()
            except OSError:
                is_away = place == _WITH_STATE and self._is_away(graph)
                for path in self._copies(graph) if place == _WITH_STATE else ():
                    with contextlib.suppress(Damaged, FileNotFoundError):
                        copy = Reader(path, self._keys, self._origin, graph)
                        return copy, copy.piece(pull.assignments, pull.offset)
                if is_away:
                    raise OSError("they may be in the mirror, which is not in use yet") from None
                raise

        try:
            reader, contents = await self._on_disk(place, read_any)
        except OSError as error:
            job = format_job_id(self._origin, graph)
            logger.error("cannot read the saved results of job %s: %s", job, error)
            if isinstance(error, Damaged):
                self._post(ShelfDamaged(graph, ticket, place != _WITH_STATE))
            return RelayRefused(pull.ticket)
        if graph in self._places:
            self._readers[graph] = ticket, reader
            if place == _WITH_STATE and reader.path.parent != self._state:
                self._check_soon(graph)
        return RelayPiece(pull.ticket, *contents)

    async def lost_with(self, roots: Collection[Path]) -> list[ShelfDamaged]:
        """The operator has given up these folders, so what cannot be opened there is lost."""

        async def loss(graph: int, place: str, ticket: int) -> ShelfDamaged | None:
            try:
                await self._on_disk(place, partial(self._open, place, graph))
            except OSError:
                return ShelfDamaged(graph, ticket, True)
            return None

        saved = (g for g in self._core.graphs.values() if g.shelf.saved and g.shelf.place)
        there = (g for g in saved if _folder_of(g.shelf.place).parent in roots)
        found = await asyncio.gather(*(loss(g.id, g.shelf.place, g.shelf.ticket) for g in there))
        return list(filter(None, found))

    def _is_away(self, graph: int) -> bool:
        """This blocks. A mirror that was not there at the start may have the only sound copy."""
        try:
            return any((x / results_name(graph)).exists() for x in self._mirror.predecessors())
        except OSError:
            return True

    # Mending.

    @property
    def problem(self) -> str:
        count = len(self._lone)
        return f"the results of {count} jobs are only in its mirror" if count else ""

    def tick(self) -> None:
        was_failing, self._is_failing = self._is_failing, bool(self._mirror.problem)
        if was_failing and not self._is_failing:  # either may have missed a change
            self._checked_at.clear()
            self.check_copies()
        for graph, size in list(self._lone.items()):
            with contextlib.suppress(OSError):
                if not (own := self._path(_WITH_STATE, graph)).exists():
                    check_room(own.parent, size)
                if graph not in self._saving:
                    self._check_soon(graph)

    def check_copies(self) -> None:
        """In the background, since a start cannot wait for them all to be read."""
        for g in self._core.graphs.values():
            if self._mirror.path and g.shelf.place == _WITH_STATE:
                self._check_soon(g.id)

    def _check_soon(self, graph: int) -> None:
        def checked(mending: asyncio.Future[int]) -> None:
            self._checked_at[graph] = time.monotonic()
            self._lone.pop(graph, None)
            if not mending.cancelled() and (size := mending.result()):
                self._lone[graph] = size
            if graph not in self._places:  # a copy may have outlived it
                self._places[graph] = {_WITH_STATE}
                self.remove(graph)

        if time.monotonic() > self._checked_at.get(graph, -math.inf) + _RECHECK_SECONDS:
            self._checked_at[graph] = math.inf
            self._checker.run(partial(self._mend, graph)).add_done_callback(checked)

    def _copies(self, graph: int) -> list[Path]:
        """A state that gave way to its mirror may have had what that lacks."""
        if self._state is None or self._mirror.path is None:
            return []
        return [
            x / results_name(graph) for x in (self._mirror.path, self._state.parent / SET_ASIDE)
        ]

    def _mend(self, graph: int) -> int:
        """This blocks. Gives the size of a copy that the state's own disk still lacks."""
        is_away = self._is_away(graph)
        sound: dict[Path, bytes] = {}
        own, mirrored, *_ = paths = self._path(_WITH_STATE, graph), *self._copies(graph)
        for path in paths:
            with contextlib.suppress(OSError):
                sound[path] = Reader(path, self._keys, self._origin, graph).check()
        if (best := next(iter(sound), None)) is None:
            return int(is_away)  # so that it is looked for again
        if sound.get(mirrored) != sound[best]:
            self._mirror.keep(best)
        if best != own:
            size = 0
            try:
                check_room(own.parent, size := best.stat().st_size)
                copy_file(best, own)
                sync_path(own.parent)
                logger.warning("took %s from its copy in %s", own.name, best.parent)
            except OSError as error:
                logger.error("only %s has a sound copy of %s: %s", best.parent, own.name, error)
                return size
        return 0


def _discard(writer: Writer, path: Path) -> None:
    """It may have been finished in another thread just as its graph was removed."""
    writer.close()
    _unlink(path)


def _unlink(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()
