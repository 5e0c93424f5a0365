"""Append-only bytes that move to disk in the background once there are enough of them.

A small spool never leaves memory. A large one is a nameless file, so a killed scheduler leaves
nothing behind. Even a write to the page cache can block for a tenth of a second, so one thread
does all the writing, and bytes stay readable in memory until it has.
"""

import asyncio
import contextlib
import functools
import os
import queue
import tempfile
import threading
import weakref
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Final

MEMORY_BYTES: Final = 256 << 10
_BEHIND_BYTES = 32 << 20


class Disk:
    """The writing thread, and how far behind it is."""

    def __init__(self, folder: Path | None) -> None:
        if folder is not None:
            folder.mkdir(parents=True, exist_ok=True)
        self.backlog = 0
        self._folder = folder
        self._waiting: deque[Callable[[], None]] = deque()
        self._jobs: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._loop = asyncio.get_running_loop()
        threading.Thread(target=self._work, name="spool-writer", daemon=True).start()

    def is_behind(self) -> bool:
        return self.backlog > _BEHIND_BYTES

    def when_caught_up(self, callback: Callable[[], None]) -> None:
        assert self.is_behind()
        self._waiting.append(callback)

    def write(self, spool: "Spool", start: int, block: bytearray) -> None:
        self.backlog += len(block)
        self._jobs.put(functools.partial(self._write, spool, start, block))

    def close(self) -> None:
        self._jobs.put(None)

    def _written(self, spool: "Spool", size: int, error: OSError | None) -> None:
        self.backlog -= size
        spool.block_written(error)
        while self._waiting and not self.is_behind():
            self._waiting.popleft()()

    # On the thread.

    def _work(self) -> None:
        while (job := self._jobs.get()) is not None:
            job()
            del job  # it may be the last to refer to its spool

    def _write(self, spool: "Spool", start: int, block: bytearray) -> None:
        failure = None
        try:
            if spool.file < 0:
                with tempfile.TemporaryFile(prefix="tidegraph-spool-", dir=self._folder) as file:
                    spool.file = os.dup(file.fileno())
                # Freeing a large file's pages is slow too.
                weakref.finalize(spool, self._jobs.put, functools.partial(os.close, spool.file))
            view, done = memoryview(block), 0
            while done < len(view):
                done += os.pwrite(spool.file, view[done:], start + done)
        except OSError as error:
            failure = OSError(error.errno, error.strerror)  # no traceback, which holds the spool
        with contextlib.suppress(RuntimeError):  # the loop has closed
            self._loop.call_soon_threadsafe(self._written, spool, len(block), failure)


class Spool:
    """After a failed write the rest stays in memory, so reads are right while its graph ends."""

    def __init__(self, disk: Disk, on_failure: Callable[[OSError], None]) -> None:
        self.size = 0
        self.file = -1
        self._disk = disk
        self._on_failure = on_failure
        self._failed = False
        self._on_disk = 0  # what follows is in the blocks, the last of which is still growing
        self._blocks = [bytearray()]

    def append(self, data: bytes) -> None:
        tail = self._blocks[-1]
        tail += data
        self.size += len(data)
        if len(tail) > MEMORY_BYTES and not self._failed:
            self._disk.write(self, self.size - len(tail), tail)
            self._blocks.append(bytearray())

    def block_written(self, error: OSError | None) -> None:
        if self._failed:
            return
        if error is None:
            self._on_disk += len(self._blocks.pop(0))
        else:
            self._failed = True
            self._on_failure(error)

    def read(self, start: int, end: int) -> bytes:
        position = self._on_disk
        if end <= position:
            return self._read_file(start, end)
        parts: list[bytes | bytearray] = [self._read_file(start, position)]
        for block in self._blocks:
            parts.append(block[max(0, start - position) : end - position])
            position += len(block)
            if position >= end:
                break
        return b"".join(parts)

    def _read_file(self, start: int, end: int) -> bytes:
        if start >= end:
            return b""
        data = os.pread(self.file, end - start, start)
        if len(data) != end - start:
            raise OSError("a spool is shorter than what was written to it")
        return data
