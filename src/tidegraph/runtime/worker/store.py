"""The values that one incarnation holds, as opaque bytes in memory or on disk.

The core says what to keep where. Whatever might block happens in threads, and comes back to the
event loop as a stimulus.

While the disk hangs spills wait, and the core is told which values are being waited for. The
scheduler has those made again that can be, and the wait for them ends as they are deleted.
If it goes on hanging, even the others count as lost, and only then do spills fail.
"""

import asyncio
import logging
import os
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from queue import SimpleQueue
from typing import Final

from tidegraph import kernel
from tidegraph.net.transfer.server import Source
from tidegraph.protocol.wire import MISSING, PIECE_BYTES
from tidegraph.protocol.worker_io import Loaded, SpillDamaged, Spilled, SpillStalled, WorkerStimulus
from tidegraph.runtime.executor import heap
from tidegraph.runtime.worker.spill import Place, SpillWriter, free_space
from tidegraph.runtime.worker.stalls import Threads
from tidegraph.values.segments import (
    LARGE,
    Segment,
    SegmentPool,
    Stored,
    descriptor_budget,
    prefault,
    view_of,
)

logger = logging.getLogger(__name__)

_NOTHING: Final = memoryview(b"")
_MOST_IDLE_BYTES: Final = 1 << 30
_READ_PATIENCE: Final = 10.0
_HOPELESS_LEASES: Final = 3  # a worker that stood still would have lost everything after one
_USUAL_LEASE: Final = 15.0
_REMINDER_SECONDS: Final = 1.0
_MEASURE_SECONDS: Final = 0.5
_HUNG: Final = OSError("it has stopped answering")

_Read = tuple[int, Place, int, memoryview]  # a value, its place, an offset, and room to fill


class _Closer:
    """Closes descriptors off the event loop: freeing a gigabyte takes a tenth of a second."""

    def __init__(self) -> None:
        self._queue: SimpleQueue[list[int]] = SimpleQueue()
        self._once = threading.Lock()

    def __call__(self, fds: list[int]) -> None:
        self._queue.put(fds)
        if not sys.is_finalizing() and self._once.acquire(blocking=False):  # or it never starts
            threading.Thread(target=self._run, name="tidegraph-closer", daemon=True).start()

    def _run(self) -> None:
        while True:
            for fd in self._queue.get():
                try:
                    os.close(fd)
                except OSError as error:
                    logger.warning("Closing a spill file failed: %s", error)


_close_soon: Final = _Closer()


class Store:
    def __init__(
        self,
        epoch: int,
        memory_limit: int,
        spill_dir: Path | None,
        post: Callable[[WorkerStimulus], None],
        client_of: Callable[[int], int],
        lease: float = _USUAL_LEASE,
        spare_memory: int = 0,
    ) -> None:
        patience = _HOPELESS_LEASES * max(lease, _USUAL_LEASE)
        self._hopeless_after = patience - _READ_PATIENCE
        self.memory: dict[int, Stored] = {}
        self._most_idle = min(memory_limit // 8, _MOST_IDLE_BYTES)
        self.pool = SegmentPool(epoch, self._most_idle, descriptor_budget(), _close_soon, client_of)
        self.heap_bytes = 0  # of the values in memory, those that are not in segments
        self.bytes_spilled = 0
        self.bytes_loaded = 0
        self._disk: dict[int, Place] = {}
        self._heap_peak, self._heap_slack = 0, min(memory_limit // 50, 64 << 20)
        self._post = post
        self._files = SpillWriter(spill_dir, _close_soon, spare_memory)
        self._writer = Threads[dict[int, Place]](1, "tidegraph-spill", patience)
        self._readers = Threads[set[int]](2, "tidegraph-load", _READ_PATIENCE)
        self._put_off: dict[int, list[int]] = {}  # spills that wait for the disk to answer a read
        self._ticked_at = self._reminded_at = self._stalled_for = 0.0
        self._measured_at = 0.0
        self._closed = False
        self._spill_failing = False

    @property
    def has_spilled(self) -> bool:
        """Whether any value is on disk now."""
        return bool(self._disk)

    @property
    def free_disk(self) -> int:
        """As in ``MemorySampled``."""
        return self._files.free

    def _measure(self, _: Callable[[], None]) -> dict[int, Place]:
        self._files.measure()
        return {}

    def limit_spares(self, room: int) -> None:
        """Keep freed segments for reuse only as far as there is room, or else just a few.

        Otherwise dropping a large value would free nothing, and others would be spilled for it.
        """
        self.pool.idle_limit = max(self._most_idle // 4, min(room, self._most_idle))

    def add(self, values: dict[int, Stored]) -> None:
        self.memory.update(values)
        self.heap_bytes += sum([len(v) for v in values.values() if type(v) is not Segment])

    def delete(self, values: list[int]) -> None:
        self.evict(values)
        if self._disk:
            self._free([self._disk.pop(value) for value in values if value in self._disk])
            if self._readers.stalled:
                self._end_pointless_waits()

    def _free(self, places: list[Place]) -> None:
        def free(step: Callable[[], None]) -> dict[int, Place]:
            free_space(places, step)
            return {}

        if places:
            self._writer.start([], free)

    def tick(self, now: float) -> None:
        elapsed, self._ticked_at = now - self._ticked_at, now
        self._readers.tick(elapsed)
        self._writer.tick(elapsed)
        if self._writer.stalled:
            self._writer.cancel()
        elif now >= self._measured_at + _MEASURE_SECONDS:
            self._measured_at = now
            self._writer.start([], self._measure)
        if self._readers.stalled:
            self._bear_stall(now, elapsed)
        else:
            self._stalled_for = 0.0
        waiting, self._put_off = self._put_off, {}
        for spill, values in waiting.items():
            self.spill(spill, [value for value in values if value in self.memory])

    def _bear_stall(self, now: float, elapsed: float) -> None:
        if not self._stalled_for:
            logger.warning("The spill disk has stopped answering")
        self._stalled_for += min(elapsed, _REMINDER_SECONDS)
        self._end_pointless_waits()
        awaited = [v for call in self._readers.calls for v in call.values if v in self._disk]
        if self._stalled_for > self._hopeless_after:
            self._lose(awaited)
            self._end_pointless_waits()
        elif awaited and now >= self._reminded_at + _REMINDER_SECONDS:
            self._reminded_at = now
            self._post(SpillStalled(list(dict.fromkeys(awaited))))

    def _end_pointless_waits(self) -> None:
        for call in self._readers.calls:
            if not call.future.done() and self._disk.keys().isdisjoint(call.values):
                call.future.set_result(set(call.values))

    def _lose(self, values: list[int]) -> None:
        if lost := [value for value in values if self._disk.pop(value, None)]:
            self._post(SpillDamaged(lost))

    def _start_reading(self, reads: list[_Read], loading: bool) -> asyncio.Future[set[int]]:
        """Gives the values that could not be read."""
        values = list(dict.fromkeys([read[0] for read in reads]))
        if self._stalled_for > self._hopeless_after:
            (refused := asyncio.Future[set[int]]()).set_result(set(values))
            return refused
        if self._readers.stalled:
            self._post(SpillStalled(values))
        work = _load_all if loading else _read_scattered
        return self._readers.start(values, lambda step: work(reads, step))

    def evict(self, values: Iterable[int]) -> None:
        self._heap_peak = max(self._heap_peak, self.heap_bytes)
        forget = self.memory.pop
        self.heap_bytes -= sum(
            [len(stored) for v in values if type(stored := forget(v, b"")) is not Segment]
        )
        stored = b""  # or the last segment would not be released yet
        if self.pool.released:
            self.pool.collect()

    def trim_heap(self) -> None:
        """Unless the heap gives back what small values have left, it counts as in use for ever."""
        if self._heap_peak - self.heap_bytes > self._heap_slack:
            self._heap_peak = self.heap_bytes
            heap.trim()

    def whereabouts(self, values: Iterable[int]) -> dict[int, Stored | Place]:
        """Of those that it has. They outlast the store, for as long as the caller keeps them."""
        found = ((value, self.memory.get(value, self._disk.get(value))) for value in values)
        return {value: where for value, where in found if where is not None}

    def close(self) -> None:
        self._closed = True
        self._writer.cancel()
        self._readers.cancel()
        self.memory.clear()
        self._disk.clear()
        heap.trim()
        self.pool.close()

    def spill(self, spill: int, values: list[int]) -> None:
        def written(writing: asyncio.Future[dict[int, Place]]) -> None:
            if self._closed:
                return
            error = _HUNG if writing.cancelled() else writing.exception()
            if error is None:
                places = writing.result()
                self.bytes_spilled += sum([place.size for place in places.values()])
                self._disk.update((x, place) for x, place in places.items() if x in self.memory)
                self._free([place for x, place in places.items() if x not in self.memory])
            else:
                error.__traceback__ = None  # its frames would keep the values alive
                if not self._spill_failing:
                    logger.warning("Cannot spill to disk: %s", error)
            self._spill_failing = error is not None
            self._post(Spilled(spill, error is None))

        new = {value: self.memory[value] for value in values if value not in self._disk}

        def write(step: Callable[[], None]) -> dict[int, Place]:
            def is_held(value: int) -> bool:
                step()
                return value in self.memory

            return self._files.write(new, is_held)

        if self._stalled_for > self._hopeless_after or self._writer.stalled:
            self._post(Spilled(spill, False))
        elif self._readers.stalled:  # a failure would say that the worker is full
            self._put_off[spill] = values
        else:
            self._writer.start(values, write).add_done_callback(written)

    def load(self, load: int, values: list[int]) -> None:
        def read(reading: asyncio.Future[set[int]]) -> None:
            if reading.cancelled():
                return
            damaged = reading.result()
            for value, (stored, _) in rooms.items():
                if value in damaged:
                    self._disk.pop(value, None)
                elif value in self._disk and value not in self.memory:
                    self.pool.seal(value, stored)
                    self.add({value: stored})
                    self.bytes_loaded += len(stored)
            rooms.clear()
            self._post(Loaded(load, [value for value in values if value not in self.memory]))

        places = {value: self._disk[value] for value in values if value in self._disk}
        rooms = {value: self.pool.allocate(value, place.size) for value, place in places.items()}
        reads = [(value, place, 0, rooms[value][1]) for value, place in places.items()]
        self._start_reading(reads, loading=True).add_done_callback(read)

    def pieces_of(self, value: int) -> Iterator[memoryview]:
        """For another thread, since it may wait for the disk. Raises ``OSError`` if it has gone."""
        # In this order, because a value is on disk before it leaves memory.
        stored = self.memory.get(value)
        return pieces_at(self._disk.get(value) if stored is None else stored)

    async def read(self, values: list[int], offset: int) -> list[tuple[int, memoryview]]:
        """See ``Holdings.read``. Serving from disk brings nothing back into the store."""
        parts: list[tuple[int, memoryview]] = []
        reads = []
        room = PIECE_BYTES
        for value in values:
            stored, place = self.memory.get(value), self._disk.get(value)
            size = len(stored) if stored is not None else place.size if place else MISSING
            if size > room and parts:
                break
            if not 0 <= offset < size or offset % PIECE_BYTES:
                size, data = MISSING, _NOTHING
            elif stored is not None:
                data = view_of(stored)[offset : offset + room]
            else:
                assert place is not None
                data = memoryview(bytearray(min(size - offset, room)))
                # What the kernel still caches is read in less time than a thread takes to wake.
                if not place.read_into(data, offset, kernel.NO_WAIT):
                    reads.append((value, place, offset, data))
            parts.append((size, data))
            room -= len(data)
            if offset or not room:
                break
        if not reads:
            return parts
        damaged = await self._read_disk(reads)
        answered = zip(values, parts, strict=False)
        return [(MISSING, _NOTHING) if value in damaged else part for value, part in answered]

    def source(self, value: int) -> Source:
        def pieces(start: int, room: memoryview) -> Iterator[memoryview]:
            if (stored := self.memory.get(value)) is not None:
                view = view_of(stored)
                for offset in range(start, len(view), PIECE_BYTES):
                    if value not in self.memory:  # a slow reader must not keep it there
                        return
                    yield view[offset : offset + PIECE_BYTES]
            elif (place := self._disk.get(value)) is not None:
                for offset in range(start, place.size, PIECE_BYTES):
                    piece = room[: place.size - offset]
                    if not place.read_into(piece, offset, kernel.NO_WAIT):
                        return
                    yield piece

        return Source(self.size_of(value), pieces)

    def size_of(self, value: int) -> int:
        stored, place = self.memory.get(value), self._disk.get(value)
        return len(stored) if stored is not None else place.size if place else MISSING

    async def read_ranges(
        self, ranges: Iterable[tuple[int, int, int, int]], room: memoryview
    ) -> bool:
        """For each (value, offset, start, end), fill ``room[start:end]``. False if one has gone."""
        reads = self.read_at_once(ranges, room)
        return reads is not None and not (reads and await self._read_disk(reads))

    def read_at_once(
        self, ranges: Iterable[tuple[int, int, int, int]], room: memoryview
    ) -> list[_Read] | None:
        """The part of ``read_ranges`` that any thread may do. Gives what must wait for the disk."""
        memory = self.memory
        reads: list[_Read] = []
        for value, offset, start, end in ranges:
            if type(stored := memory.get(value)) is Segment:
                if not stored.read_into(room[start:end], offset):
                    return None
            elif stored is not None:
                room[start:end] = stored[offset : offset + end - start]  # type: ignore[index]
            elif (place := self._disk.get(value)) is not None:
                # Once one is not in the kernel's cache, the rest probably are not either.
                if reads or not place.read_into(room[start:end], offset, kernel.NO_WAIT):
                    reads.append((value, place, offset, room[start:end]))
            else:
                return None
        return reads

    async def _read_disk(self, reads: list[_Read]) -> set[int]:
        damaged = await self._start_reading(reads, loading=False)
        # A value that was deleted while it was being read only looks damaged.
        self._lose([v for v, place, _, _ in reads if v in damaged and self._disk.get(v) is place])
        return damaged


def _read_scattered(reads: list[_Read], step: Callable[[], None]) -> set[int]:
    for _, place, offset, room in reads[1:]:
        step()
        place.prefetch(offset, len(room))
    return _read_all(reads, step)


def _load_all(reads: list[_Read], step: Callable[[], None]) -> set[int]:
    for *_, room in reads:
        if len(room) >= LARGE:
            step()
            prefault(room)
    return _read_all(reads, step)


def _read_all(reads: list[_Read], step: Callable[[], None]) -> set[int]:
    """Gives the values that could not be read."""
    damaged = set()
    for value, place, offset, room in reads:
        for at in range(0, len(room), PIECE_BYTES):
            step()
            if not place.read_into(room[at : at + PIECE_BYTES], offset + at):
                damaged.add(value)
                break
    return damaged


def pieces_at(where: Stored | Place | None) -> Iterator[memoryview]:
    """See ``Store.pieces_of``."""
    if where is None:
        raise OSError("a value was released before it could be written")
    if not isinstance(where, Place):
        view = view_of(where)
        yield from (view[at : at + PIECE_BYTES] for at in range(0, len(view), PIECE_BYTES))
        return
    for offset in range(0, where.size, PIECE_BYTES):
        piece = memoryview(bytearray(min(where.size - offset, PIECE_BYTES)))
        if not where.read_into(piece, offset):
            raise OSError("a spilled value cannot be read back")
        yield piece
