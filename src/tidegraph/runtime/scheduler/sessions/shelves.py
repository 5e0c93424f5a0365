"""Save detached jobs' results to disk, and serve them from there. See the core's ``shelving``.

A shelf goes in its graph's checkpoint folder if there is one that works, and otherwise with the
state. Its values come from the workers through the relay, so they need not see either.
For the second, see ``state.kept_files``.
"""

import asyncio
import contextlib
import errno
import logging
import os
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable, Collection, Coroutine, Sequence
from functools import partial
from operator import methodcaller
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
from tidegraph.runtime.scheduler.state.identities import drawn_name
from tidegraph.runtime.scheduler.state.kept_files import KeptFiles, discard
from tidegraph.runtime.scheduler.state.mirror import NoMirror
from tidegraph.runtime.scheduler.state.shelf_files import Damaged, Reader, Writer, check_room
from tidegraph.runtime.scheduler.state.stakes import packs_with_state

logger = logging.getLogger(__name__)

_WITH_STATE: Final = "state"  # as a place, since that folder is renamed at each start
_THREADS: Final = 4
_VALUES_PER_PULL: Final = 4096
_PAUSE_SECONDS: Final = 0.1
_LEASES_OF_PATIENCE: Final = 2  # for workers that hand nothing over, and are not given up either

_T = TypeVar("_T")


class _Lost(Exception):
    """One of the values no longer exists."""


class _Withheld(Exception):
    """Its workers do not hand a value over."""


def storage_in_use(core: SchedulerCore) -> set[Path]:
    places = {g.shelf.place for g in core.graphs.values()} - {"", _WITH_STATE}
    return {_folder_of(place).parent for place in places}


def kept_lacking(core: SchedulerCore, state: Path) -> list[str]:
    """The names of the ``kept_files`` that the state refers to, and does not have."""
    saved = (g.id for g in core.graphs.values() if g.shelf.saved and g.shelf.place == _WITH_STATE)
    names = *map(results_name, saved), *packs_with_state(core)
    return [name for name in names if not os.path.exists(state / name)]


def _folder_of(place: str) -> Path:
    return Path(place.rpartition("#")[0])


def _place_of(folder: Path) -> str:
    """It says which root this is, since a bare mount point can have another of the same name.

    And which folder that is in, if that too proves that the storage is mounted. And the name that
    was drawn for that root, which a backup of it has too.
    """
    if (root := identity(str(folder.parent))) is None:
        raise OSError(f"{folder.parent} is not there")
    above = identity(str(folder.parent.parent))
    proofs = [root, above] if above and above[0] == root[0] and above[2] else [root]
    # The device's number may change with each mount.
    words = *(f"{number}-{birth.hex()}" for _, number, birth in proofs), drawn_name(folder.parent)
    return f"{folder}#" + ",".join(filter(None, words))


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
        originals: Collection[str] = (),
    ) -> None:
        """``storage`` is the checkpoint folder that was asked for, even if that failed.

        Nothing is deleted in the ``originals``, of which this cluster's folders are copies.
        """
        self.inherited = storage_in_use(core)
        self._storage, self._keys = storage, keys
        self._turns: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)  # by holder
        self._promised: Counter[bool] = Counter()  # bytes of shelves that are being written
        self._core, self._origin, self._relay, self._post = core, origin, relay, post
        self._folders, self._originals = folders, originals
        # Storage that hangs must not take the threads that the state's disk needs.
        self._pools = {own: DaemonPool(_THREADS, "tidegraph-shelves") for own in (False, True)}
        self._places = {g.id: {g.shelf.place} for g in core.graphs.values() if g.shelf.place}
        self._readers: dict[int, tuple[int, Reader]] = {}  # by graph, with the shelf's ticket
        self._saving: dict[int, asyncio.Task[None]] = {}
        self._complained: set[int] = set()
        self.kept = KeptFiles(state, mirror, keys, origin)
        own = (graph for graph, places in self._places.items() if _WITH_STATE in places)
        self.kept.resume([*map(results_name, own), *packs_with_state(core)])

    def close(self) -> None:
        self.kept.close()
        for task in self._saving.values():
            task.cancel()

    def remove_leftovers(self) -> None:
        """Of packs too. A living graph's results may have been saved just before the end."""
        self.kept.remove_leftovers({*map(results_name, self._core.graphs)}.__contains__)

    def remove(self, graph: int) -> None:
        self._readers.pop(graph, None)
        self._complained.discard(graph)
        if (task := self._saving.pop(graph, None)) is not None:
            task.cancel()
        if results_name(graph) in self.kept:
            self.kept.remove(results_name(graph))
        for folder in map(_folder_of, self._places.pop(graph, set()) - {_WITH_STATE}):
            if str(folder.parent) not in self._originals:
                self._pools[False].run(partial(discard, folder / results_name(graph)))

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
        ways += [(x.parent, partial(self._save_with_state, x)) for x in self.kept.folders()]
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
        await self._write(place, folder, order)
        return place

    async def _save_with_state(self, folder: Path, order: Shelve) -> str:
        self.kept.expect(name := results_name(order.graph))
        await self._write(_WITH_STATE, folder, order)
        await self.kept.written(folder, [name])
        return _WITH_STATE

    async def _write(self, place: str, folder: Path, order: Shelve) -> None:
        self._places.setdefault(order.graph, set()).add(place)
        path = folder / results_name(order.graph)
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
        finally:
            self._promised[own] -= left
            is_removed = order.graph not in self._places
            self._pools[own].run(partial(_discard, writer, path) if is_removed else writer.close)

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
        paths = [path := _folder_of(place) / results_name(graph)]
        if self._storage is not None:
            paths.append(self._storage.resolve().joinpath(*path.parts[-3:]))
        for candidate in paths:
            with contextlib.suppress(FileNotFoundError):
                return Reader(candidate, self._keys, self._origin, graph)
        if not (_is_mounted(place) or self._is_restored(place)):
            raise OSError(f"{path.parent.parent} is not the folder that it was. Is it mounted?")
        raise Damaged(f"{path} is missing")

    def _is_restored(self, place: str) -> bool:
        """This blocks. Whether the start accepted a backup of that root in its place."""
        root, proofs = _folder_of(place).parent, place.rpartition("#")[2].split(",")
        return bool(self._folders and self._folders.root == root and drawn_name(root) in proofs)

    async def read(self, pull: RelayPull) -> RelayPiece | RelayRefused:
        """The requester may have this graph's values."""
        g = self._core.graphs.get(graph := -pull.holder)
        if g is None or not (g.shelf.saved and g.shelf.place):
            return RelayRefused(pull.ticket)
        place, ticket = g.shelf.place, g.shelf.ticket
        known, reader = self._readers.get(graph, (0, None))

        last = reader if known == ticket else None
        piece = methodcaller("piece", pull.assignments, pull.offset)

        def read_from_storage() -> tuple[Reader, tuple[list[int], bytes]]:
            with contextlib.suppress(FileNotFoundError, Damaged):
                if last is not None:
                    return last, piece(last)
            return (own := self._open(place, graph)), piece(own)

        try:
            if place == _WITH_STATE:
                reader, contents = await self.kept.read(results_name(graph), last, piece)
            else:
                reader, contents = await self._on_disk(place, read_from_storage)
        except OSError as error:
            job = format_job_id(self._origin, graph)
            logger.error("cannot read the saved results of job %s: %s", job, error)
            if isinstance(error, Damaged):
                self._post(ShelfDamaged(graph, ticket, place != _WITH_STATE))
            return RelayRefused(pull.ticket)
        if graph in self._places:
            self._readers[graph] = ticket, reader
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

    @property
    def problem(self) -> str:
        return self.kept.problem

    def tick(self) -> None:
        self.kept.tick()

    def check_copies(self) -> None:
        self.kept.check_copies()


def _discard(writer: Writer, path: Path) -> None:
    """It may have been finished in another thread just as its graph was removed."""
    writer.close()
    discard(path)
