"""Append-only bytes that move to disk in the background once there are enough of them.

A small spool never leaves memory. A large one is a nameless file, so a killed scheduler leaves
nothing behind. Even a write to the page cache can block for a tenth of a second, so one thread
does all the writing, and bytes stay readable in memory until it has. Each page has a checksum in
memory, so that damage is an error and never another answer.

So a disk that is full or failing costs memory, and writing is tried again until it succeeds. Only
a spool that grows when that memory is used up fails.

Each file costs a descriptor, so past a share of those, new spools put their blocks in a common one.
"""

import asyncio
import contextlib
import errno
import functools
import logging
import operator
import os
import queue
import resource
import tempfile
import threading
import weakref
from array import array
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable
from itertools import repeat
from pathlib import Path
from typing import Final

from xxhash import xxh3_64_intdigest

from tidegraph.values.segments import punch_hole

logger = logging.getLogger(__name__)

MEMORY_BYTES: Final = 256 << 10
_BEHIND_BYTES = 32 << 20
_RETRY_SECONDS = 0.5
_POLL_SECONDS = 0.001
_COMMON_BYTES = 1 << 34  # the space is given back, but offsets are not, so another file follows
_PAGE = 4096


def most_files() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4


class _Common:
    """A file that many spools share."""

    def __init__(self) -> None:
        self.file = -1
        self.no_wait = 0
        self.end = 0


class Disk:
    """The writing thread, how far behind it is, and the spools that it could not write."""

    def __init__(self, folder: Path | None, most_stranded: int) -> None:
        if folder is not None:
            folder.mkdir(parents=True, exist_ok=True)
        self.backlog = 0
        self.failure: OSError | None = None  # of the latest spool that failed
        self.leaves: Callable[[int], int] = lambda _: 0  # bytes free, on the disk of this file
        self._folder = folder
        self._most_stranded = most_stranded
        self._refused: weakref.WeakSet[Spool] = weakref.WeakSet()
        self._owners: weakref.WeakSet[Spool] = weakref.WeakSet()  # of files
        self._common: weakref.ref[_Common] | None = None
        self._retry: asyncio.TimerHandle | None = None
        self._waiting: deque[Callable[[], None]] = deque()
        self._jobs: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._loop = asyncio.get_running_loop()
        threading.Thread(target=self._work, name="spool-writer", daemon=True).start()

    @property
    def stranded(self) -> int:
        """Bytes that are in memory because the disk would not take them."""
        return sum(spool.in_memory for spool in self._refused)

    def has_room_in_memory(self) -> bool:
        return self.stranded <= self._most_stranded

    def is_behind(self) -> bool:
        return self.backlog > _BEHIND_BYTES

    def when_caught_up(self, callback: Callable[[], None]) -> None:
        assert self.is_behind()
        self._waiting.append(callback)

    async def keep_up(self, fully: bool = False) -> None:
        """For filling spools with what must not be lost. Raises ``OSError`` if one has failed."""
        while self.backlog if fully else self.is_behind():
            await asyncio.sleep(_POLL_SECONDS)
        if self.failure is not None:
            folder = self._folder or tempfile.gettempdir()
            raise OSError(f"it does not fit in the spool folder, {folder} ({self.failure})")

    def write(self, spool: "Spool", start: int, blocks: list[bytearray]) -> None:
        """Write these in order, as far as the disk allows, and then tell the spool."""
        if spool.common is None and spool not in self._owners:
            self._house(spool)
        spool.place(start, blocks)
        size = sum(map(len, blocks))
        self.backlog += size
        self._jobs.put(functools.partial(self._write, spool, start, blocks, size))

    def _house(self, spool: "Spool") -> None:
        if len(self._owners) < most_files():
            self._owners.add(spool)
            return
        common = self._common() if self._common else None
        if common is None or common.end > _COMMON_BYTES:
            self._common = weakref.ref(common := _Common())
        spool.common = common
        weakref.finalize(spool, self._jobs.put, functools.partial(_vacate, common, spool.places))

    def try_later(self, spool: "Spool", error: OSError) -> None:
        if not self._refused:
            logger.warning("cannot write to the spool disk; using memory instead: %s", error)
        self._refused.add(spool)
        self._retry = self._retry or self._loop.call_later(_RETRY_SECONDS, self._try_again)

    def forget(self, spool: "Spool") -> None:
        self._refused.discard(spool)

    def close(self) -> None:
        self._refused.clear()
        self._jobs.put(None)

    def _try_again(self) -> None:
        self._retry = None
        for spool in list(self._refused):
            spool.write_some()

    def _written(
        self, spool: "Spool", start: int, size: int, blocks: int, error: OSError | None
    ) -> None:
        self.backlog -= size
        spool.written(start, blocks, error)
        while self._waiting and not self.is_behind():
            self._waiting.popleft()()

    # On the thread.

    def _work(self) -> None:
        while (job := self._jobs.get()) is not None:
            job()
            del job  # it may be the last to refer to its spool

    def _write(self, spool: "Spool", start: int, blocks: list[bytearray], size: int) -> None:
        position, count, failure = start, 0, None
        try:
            if (owner := spool.common or spool).file < 0:
                with tempfile.TemporaryFile(prefix="tidegraph-spool-", dir=self._folder) as file:
                    owner.file = os.dup(file.fileno())
                owner.no_wait = _no_wait_flag(owner.file)
                # Freeing a large file's pages is slow too.
                weakref.finalize(owner, self._jobs.put, functools.partial(os.close, owner.file))
            spool.file, spool.no_wait = owner.file, owner.no_wait
            kept_free = self.leaves(spool.file)
            for block in blocks:
                if kept_free and _free_bytes(spool.file) < len(block) + kept_free:
                    raise OSError(errno.ENOSPC, "No space left, beside what the state needs")
                view, done = memoryview(block), 0
                ((offset, _),) = spool.locate(position, position + len(view))
                while done < len(view):
                    done += os.pwrite(spool.file, view[done:], offset + done)
                position += done
                count += 1
        except OSError as error:
            failure = OSError(error.errno, error.strerror)  # no traceback, which holds the spool
        with contextlib.suppress(RuntimeError):  # the loop has closed
            self._loop.call_soon_threadsafe(self._written, spool, start, size, count, failure)


class Spool:
    """Once it has failed the rest stays in memory, so reads are right while its graph ends."""

    def __init__(self, disk: Disk, on_failure: Callable[[OSError], bool]) -> None:
        self.size = 0
        self.file = -1
        self.no_wait = 0
        self.common: _Common | None = None  # unless it has the file to itself
        self.places: list[tuple[int, int, int]] = []  # there: each block's start, end and offset
        self.failed = False
        self.on_disk = 0  # what follows is in the blocks, the last of which is still growing
        self._disk = disk
        self._on_failure = on_failure
        self._blocks = [bytearray()]
        self._starts = [0]
        self._page = min(_PAGE, MEMORY_BYTES)
        self._sums = array("Q")  # of each page of the full blocks, which have only whole ones
        self._handed = 0  # blocks that the disk has been asked to write
        self._refusal: OSError | None = None  # of the latest write

    @property
    def in_memory(self) -> int:
        return self.size - self.on_disk

    def append(self, data: bytes) -> None:
        tail = self._blocks[-1]
        tail += data
        self.size += len(data)
        if len(tail) > MEMORY_BYTES and not self.failed:
            self._blocks.append(tail[(whole := len(tail) - len(tail) % self._page) :])
            self._starts.append(self.size - len(self._blocks[-1]))
            del tail[whole:]
            self._sums += _checksums(tail, self._page)
            if self._refusal is None:
                self.write_some()
            else:
                self._claim_memory(self._refusal)

    def write_some(self) -> None:
        """Hand over the full blocks that the disk does not have in hand already."""
        if blocks := self._blocks[self._handed : -1]:
            self._disk.write(self, self._starts[self._handed], blocks)
            self._handed += len(blocks)

    def place(self, start: int, blocks: list[bytearray]) -> None:
        """Find room in the common file for those of these blocks that have none."""
        if self.common is not None:
            for size in map(len, blocks):
                if not self.places or start == self.places[-1][1]:
                    self.places.append((start, start + size, self.common.end))
                    self.common.end += size + -size % _PAGE
                start += size

    def locate(self, start: int, end: int) -> list[tuple[int, int]]:
        """Where a span is in the file, as offsets with lengths."""
        if self.common is None:
            return [(start, end - start)]
        found, index = [], bisect_right(self.places, start, key=operator.itemgetter(1))
        while start < end:
            left, right, offset = self.places[index]
            found.append((offset + start - left, min(right, end) - start))
            start, index = right, index + 1
        return found

    def written(self, start: int, blocks: int, error: OSError | None) -> None:
        if self.failed or start != self.on_disk:
            return  # an earlier block was refused, and these will be written again after it
        del self._blocks[:blocks], self._starts[:blocks]
        self.on_disk = self._starts[0]
        known, self._refusal = self._refusal, error
        if error is None:
            self._handed -= blocks
            self._disk.forget(self)
            self.write_some()
        else:
            self._handed = 0
            self._disk.try_later(self, error)
            if known is None:
                self._claim_memory(error)

    def _claim_memory(self, refusal: OSError) -> None:
        if not self._disk.has_room_in_memory():
            self._disk.failure = refusal
            if not self._on_failure(refusal):  # or else its graph lives on, and adds no more
                self.failed = True
                self._disk.forget(self)  # its memory is about to be freed, so no other need fail

    def read(self, start: int, end: int, wait: bool = True) -> bytes:
        """Unless it may ``wait`` for the disk, it raises ``BlockingIOError`` instead."""
        if end <= self.on_disk:
            return self._read_file(start, end, wait)
        starts = self._starts
        parts: list[bytes | bytearray] = [self._read_file(start, self.on_disk, wait)]
        for index in range(max(bisect_right(starts, start) - 1, 0), bisect_left(starts, end)):
            parts.append(self._blocks[index][max(0, start - starts[index]) : end - starts[index]])
        return b"".join(parts)

    def read_each(self, starts: list[int], ends: list[int], wait: bool) -> bytes:
        """Like ``read``, for spans in ascending order, which it gives end to end."""
        return b"".join(map(self.read, starts, ends, repeat(wait)))

    async def warm(self, starts: list[int], ends: list[int]) -> None:
        """Have a thread bring these spans into the page cache."""

        def read_through(on_disk: int) -> None:
            with Path(os.devnull).open("wb") as nowhere:
                for start, end in zip(starts, ends, strict=True):
                    for offset, size in self.locate(start, min(end, on_disk)):
                        if size > 0:
                            os.sendfile(nowhere.fileno(), self.file, offset, size)

        with contextlib.suppress(OSError):  # if the disk is at fault, the read will say so
            await asyncio.to_thread(read_through, self.on_disk)

    def _read_file(self, start: int, end: int, wait: bool) -> bytes:
        if start >= end:
            return b""
        page = self._page
        left, right = start - start % page, end + -end % page
        data, flags = bytearray(right - left), 0 if wait else self.no_wait
        rest = memoryview(data)
        for offset, size in self.locate(left, right):
            if os.preadv(self.file, (rest[:size],), offset, flags) != size:
                raise _cut_short(flags)
            rest = rest[size:]
        if _checksums(data, page) != self._sums[left // page : right // page]:
            raise OSError(errno.EIO, "a spool has been damaged on its disk")
        return bytes(memoryview(data)[start - left : end - left])


def _checksums(data: bytearray, page: int) -> "array[int]":
    with memoryview(data) as view:
        return array(
            "Q", [xxh3_64_intdigest(view[x : x + page]) for x in range(0, len(view), page)]
        )


def _free_bytes(file: int) -> int:
    disk = os.fstatvfs(file)
    return disk.f_bavail * disk.f_frsize


def _vacate(common: _Common, places: list[tuple[int, int, int]]) -> None:
    for start, end, offset in places if common.file >= 0 else ():
        punch_hole(common.file, offset, end - start + (start - end) % _PAGE)


def _cut_short(no_wait: int) -> OSError:
    if no_wait:
        return BlockingIOError("only part of it is in the page cache")
    return OSError("a spool is shorter than what was written to it")


def _no_wait_flag(file: int) -> int:
    """The flag for a read that must not wait for the disk, or 0 if its file system has none."""
    try:
        os.preadv(file, (bytearray(1),), 0, os.RWF_NOWAIT)
    except (AttributeError, NotImplementedError, OSError):
        return 0
    return os.RWF_NOWAIT
