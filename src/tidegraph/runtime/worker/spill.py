"""Values on disk. Whatever can block is called from the store's threads.

Spill files have no name, so they vanish with the worker however it ends. Each takes many values,
one after another, and gives back each page of the disk when the last value in it goes. Checksums
stay in memory, one for each block, so that any block can be checked without reading the rest.
"""

import contextlib
import os
import tempfile
import threading
import time
import weakref
from array import array
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Final, NamedTuple

from xxhash import xxh3_64_intdigest

from tidegraph.protocol.wire import PIECE_BYTES
from tidegraph.runtime.worker.spill_folder import SpillFolder
from tidegraph.values.headers import PIECES
from tidegraph.values.segments import Stored, punch_hole, reserve, view_of, write_at

_FILE_BYTES: Final = 256 << 20
_RESERVED_BYTES: Final = 8 * PIECE_BYTES  # at a time, since a value may be given up
_SPLIT_BLOCK: Final = 8 << 10  # a split is read in short ranges, and any other value in pieces
_LARGEST_PAGE: Final = 64 << 10  # network storage names a far larger size than it allocates by
_RETRY_PAUSES: Final = 0.0, 0.001, 0.02  # short, since a dead disk may have thousands of values


class _File:
    def __init__(self, folder: Path, dispose: Callable[[list[int]], object]) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryFile(prefix="tidegraph-spill-", dir=folder) as file:
            self.fd = os.dup(file.fileno())
        self.end = 0
        weakref.finalize(self, dispose, [self.fd]).atexit = False
        self._page = min(os.fstat(self.fd).st_blksize, _LARGEST_PAGE)
        self._ends = array("I")  # for each page, how many values begin or end there
        self._counting = threading.Lock()

    def hold(self, start: int, size: int) -> None:
        first, last = self._pages(start, size)
        with self._counting:
            self._ends.frombytes(bytes(self._ends.itemsize * max(last + 1 - len(self._ends), 0)))
            self._ends[first] += 1
            self._ends[last] += 1

    def let_go(self, start: int, size: int) -> range:
        """Gives the bytes of the pages that no other value has a part of."""
        first, last = self._pages(start, size)
        with self._counting:
            self._ends[first] -= 1
            self._ends[last] -= 1
            first, stop = first + bool(self._ends[first]), last + (not self._ends[last])
        return range(first * self._page, stop * self._page)

    def _pages(self, start: int, size: int) -> tuple[int, int]:
        return start // self._page, (start + max(size - 1, 0)) // self._page


class Place(NamedTuple):
    """Where one value is on disk. It keeps its file open."""

    file: _File
    start: int
    size: int
    checksums: "array[int]"
    block: int

    def prefetch(self, offset: int, length: int) -> None:
        """Have the disk start on a range, so that it can work on many at once."""
        low = offset - offset % self.block
        length += offset - low
        with contextlib.suppress(OSError):
            whole = length + -length % self.block
            os.posix_fadvise(self.file.fd, self.start + low, whole, os.POSIX_FADV_WILLNEED)

    def read_into(self, room: memoryview, offset: int = 0, flags: int = 0) -> bool:
        """Fill ``room`` from this offset onwards. False if the bytes are not as written."""
        block, end = self.block, offset + len(room)
        low, high = offset - offset % block, min(end + -end % block, self.size)
        if (low, high) != (offset, end):
            whole = memoryview(bytearray(high - low))
            sound = self.read_into(whole, low, flags)
            room[:] = whole[offset - low : end - low]
            return sound
        for done in range(0, len(room), PIECE_BYTES):
            piece, at = room[done : done + PIECE_BYTES], offset + done
            count = _read(self.file.fd, piece, self.start + at, flags)
            expected = self.checksums[at // block : (at + PIECE_BYTES) // block]
            if count != len(piece) or not all(map(int.__eq__, _checksums(piece, block), expected)):
                return False
        return True


def _read(fd: int, room: memoryview, offset: int, flags: int) -> int:
    """An error is no proof of damage, and this may be the only copy, so a thread tries again."""
    for pause in (0.0,) if flags else _RETRY_PAUSES:
        if pause:
            time.sleep(pause)
        with contextlib.suppress(OSError, NotImplementedError):  # conda's Python takes no flags
            return os.preadv(fd, [room], offset, flags)
    return -1


def _checksums(piece: memoryview, block: int) -> list[int]:
    return [xxh3_64_intdigest(piece[at : at + block]) for at in range(0, len(piece), block)]


def free_space(places: Iterable[Place], step: Callable[[], object] = bool) -> None:
    """Once for each place, and not during a write. It calls ``step`` before using the disk."""
    holes: list[tuple[_File, range]] = []
    for place in sorted(places, key=lambda place: (place.file.fd, place.start)):
        if hole := place.file.let_go(place.start, place.size):
            if holes and holes[-1][0] is place.file and holes[-1][1].stop == hole.start:
                hole = range(holes.pop()[1].start, hole.stop)
            holes.append((place.file, hole))
    for file, hole in holes:
        step()
        punch_hole(file.fd, hole.start, len(hole))


class SpillWriter:
    """Appends to the newest spill file. One thread at a time may use it."""

    def __init__(
        self, folder: Path | None, dispose: Callable[[list[int]], object], spare_memory: int = 0
    ) -> None:
        self._folder = SpillFolder(folder, spare_memory)
        self._dispose = dispose
        self._newest: Callable[[], _File | None] = lambda: None
        self.free = -1  # bytes, as last measured

    def measure(self) -> None:
        with contextlib.suppress(OSError):
            self.free = self._folder.free_bytes()

    def write(self, values: dict[int, Stored], is_held: Callable[[int], bool]) -> dict[int, Place]:
        """Write all of them, or raise ``OSError``. One that is no longer held is given up."""
        file = self._newest()
        if file is None or file.end >= _FILE_BYTES:
            file = _File(self._folder.path(), self._dispose)
            self._newest = weakref.ref(file)
        try:
            return _append(file, values, is_held)
        except OSError:
            # The trouble may be this file's, such as a limit on its size, so try another next.
            self._newest = lambda: None
            with contextlib.suppress(OSError):
                os.ftruncate(file.fd, file.end)
            raise


def _append(
    file: _File, values: dict[int, Stored], is_held: Callable[[int], bool]
) -> dict[int, Place]:
    places, given_up = {}, []
    written, gathered = file.end, bytearray()
    for value, stored in values.items():
        view, start, checksums = view_of(stored), written + len(gathered), array("Q")
        block = _SPLIT_BLOCK if view and view[0] == PIECES else PIECE_BYTES
        for offset in range(0, len(view), PIECE_BYTES):
            if not is_held(value):
                given_up.append(Place(file, start, offset, checksums, block))
                break
            piece = view[offset : offset + PIECE_BYTES]
            if len(piece) == PIECE_BYTES and not offset % _RESERVED_BYTES:
                reserve(file.fd, start + offset, min(len(view) - offset, _RESERVED_BYTES))
            checksums.extend(_checksums(piece, block))
            if len(gathered) + len(piece) < PIECE_BYTES // 4:
                gathered += piece
            else:
                written = write_at(file.fd, piece, write_at(file.fd, gathered, written))
                gathered = bytearray()
        else:
            places[value] = Place(file, start, len(view), checksums, block)
    file.end = write_at(file.fd, gathered, written)
    for place in (*places.values(), *given_up):
        file.hold(place.start, place.size)
    free_space(given_up)
    return places
