"""Large values live in anonymous shared memory, one *segment* (a memfd) each.

A segment is written once and then only read. Another process of the same user opens it through
``/proc/<pid>/fd``, so passing a value to an executor or to a worker on the same machine copies
nothing, and the kernel frees it when the last user has gone, however they went.

Writing to pages that a segment already has is several times faster than getting new ones, so
released segments are used again. Two rules make that safe with readers in other processes:

* Every opening holds a shared ``flock``, and a mapping keeps its opening alive. A segment is
  recycled only by a process that wins the exclusive lock, which proves that nothing maps it.
* The first bytes are a stamp that names the value. Recycling erases it, and a reader checks it
  after taking its lock, so a late reader finds nothing instead of the wrong value.
"""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import mmap
import os
import resource
import struct
from collections import deque
from collections.abc import Callable, Iterable
from typing import Final

LARGE: Final = 64 << 10
"""From this many bytes a value is worth a segment. Smaller ones are copied."""

_NAME: Final = "tidegraph-value"
_STAMP: Final = struct.Struct("<QQQ40x")  # epoch, value, size; padded to keep arrays aligned
_HEADER: Final = _STAMP.size
_COPY_BELOW: Final = 256 << 10  # reading this little is cheaper than mapping it
_MOST_SEGMENTS: Final = 50_000  # one task may map them all, and Linux allows 65,530 mappings
_ALIKE: Final = 16 << 10  # sizes this close are equally good fits
_POPULATE_WRITE: Final = 23  # MADV_POPULATE_WRITE, which older kernels refuse harmlessly

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_int64)
_libc.munmap.argtypes = (ctypes.c_void_p, ctypes.c_size_t)
_libc.madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


class _Mapping(ctypes.Array[ctypes.c_ubyte]):
    """Unmaps with its last view. Unlike ``mmap.mmap``, it uses up no file descriptor."""

    _type_ = ctypes.c_ubyte
    _length_ = 1 << 46
    extent: tuple[int, int]
    owner: object

    def __del__(self, unmap: Callable[[int, int], int] = _libc.munmap) -> None:
        unmap(*self.extent)


def _map(fd: int, size: int, flags: int, owner: object = None) -> memoryview:
    length = _HEADER + size
    address = _libc.mmap(None, length, mmap.PROT_READ | mmap.PROT_WRITE, flags, fd, 0)
    if address == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    mapping = _Mapping.from_address(address)
    mapping.extent = (address, length)
    mapping.owner = owner
    return memoryview(mapping).cast("B")[_HEADER:length]


def prefault(view: memoryview) -> None:
    """Get the pages under a writable view in one call, instead of one fault each."""
    address = ctypes.addressof(ctypes.c_ubyte.from_buffer(view))
    slack = address % mmap.PAGESIZE
    _libc.madvise(address - slack, len(view) + slack, _POPULATE_WRITE)


def machine_id() -> str:
    """Equal for processes that can expect to open each other's segments."""
    with open("/proc/sys/kernel/random/boot_id") as boot:
        return f"{boot.read().strip()}/{os.stat('/proc/self/ns/pid').st_ino}/{os.geteuid()}"


def open_segment(pid: int, fd: int, epoch: int, value: int, size: int) -> int | None:
    """Open and lock another process's segment, if it still holds this value."""
    path = f"/proc/{pid}/fd/{fd}"
    try:
        if not os.readlink(path).startswith(f"/memfd:{_NAME}"):
            return None
        own = os.open(path, os.O_RDWR | os.O_NONBLOCK | os.O_NOCTTY)
    except OSError:
        return None
    with contextlib.suppress(OSError):
        fcntl.flock(own, fcntl.LOCK_SH | fcntl.LOCK_NB)
        if os.pread(own, _HEADER, 0) == _STAMP.pack(epoch, value, size):
            return own
    os.close(own)
    return None


def read_segment(
    pid: int, fd: int, epoch: int, value: int, size: int
) -> bytearray | memoryview | None:
    """A writable buffer with the value in it, whose changes nobody else will see."""
    own = open_segment(pid, fd, epoch, value, size)
    if own is None:
        return None
    try:
        if size >= _COPY_BELOW:
            return _map(own, size, mmap.MAP_PRIVATE)
        copy = bytearray(size)
        return copy if os.preadv(own, [copy], _HEADER) == size else None
    finally:
        os.close(own)


def write_at(fd: int, data: bytes | bytearray | memoryview, offset: int) -> int:
    """Write all of ``data``, and return the offset that follows it."""
    rest = memoryview(data)
    while rest:
        written = os.pwrite(fd, rest, offset)
        offset += written
        rest = rest[written:]
    return offset


def fill_segment(
    pid: int, fd: int, epoch: int, value: int, size: int, parts: Iterable[bytes | memoryview]
) -> None:
    """Write a value into a spare segment that another process has lent."""
    own = os.open(f"/proc/{pid}/fd/{fd}", os.O_RDWR)
    try:
        os.ftruncate(own, _HEADER + size)
        offset = _HEADER
        for part in parts:
            offset = write_at(own, part, offset)
        os.pwrite(own, _STAMP.pack(epoch, value, size), 0)
    finally:
        os.close(own)


Spare = tuple[int, int]
"""A segment that holds no value: its descriptor, and how many bytes of pages it has."""


def best_spare(spares: list[Spare], size: int) -> Spare:
    """The nearest in size. Ties always go the same way, so that those we can do without expire."""
    return min(spares, key=lambda spare: (abs(spare[1] - size) // _ALIKE, spare[0]))


class Segment:
    """A held value. It goes back to its pool when the last reference to it is dropped."""

    __slots__ = ("_pool", "fd", "size")

    def __init__(self, fd: int, size: int, pool: SegmentPool) -> None:
        self.fd = fd
        self.size = size
        self._pool = pool

    def __len__(self) -> int:
        return self.size

    def __del__(self) -> None:
        # This can run in any thread, so the pool does the rest in its own time.
        self._pool.release((self.fd, self.size))

    def view(self) -> memoryview:
        return _map(self.fd, self.size, mmap.MAP_SHARED, owner=self)


Stored = bytes | bytearray | Segment


def view_of(stored: Stored) -> memoryview:
    return stored.view() if isinstance(stored, Segment) else memoryview(stored)


def descriptor_budget() -> int:
    """How many segments this process can afford, leaving descriptors for sockets and files."""
    limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return min(limit - min(limit // 2, 4096), _MOST_SEGMENTS)


class SegmentPool:
    """Makes and recycles one worker's segments. Only one thread may call it.

    Past ``budget`` descriptors it makes no more, and large values live on the heap instead:
    slower, but there is no limit to how many a worker can hold.

    Freeing pages takes a while, so ``dispose`` is given descriptors to close elsewhere.
    """

    def __init__(
        self, epoch: int, idle_limit: int, budget: int, dispose: Callable[[list[int]], object]
    ) -> None:
        self.epoch = epoch
        self.idle_bytes = 0
        self.released: deque[Spare] = deque()
        self.idle_limit = idle_limit
        self._budget = budget
        self._dispose = dispose
        self._closed = False
        self._warm: list[Spare] = []  # oldest first
        self._blank: list[Spare] = []
        self._period = 0
        self._released_in: dict[int, int] = {}  # the period, by descriptor

    def hold(self, fd: int, size: int) -> Segment:
        """A lent spare has been filled."""
        return Segment(fd, size, self)

    def allocate(self, value: int, size: int) -> tuple[Stored, memoryview]:
        """Room for a value, and a view to write it through before anyone is told of it."""
        fd = self._best_fit(size) if size >= LARGE else None
        if fd is None:
            room = bytearray(size)
            return room, memoryview(room)
        segment = self.hold(fd, size)
        os.ftruncate(fd, _HEADER + size)
        return segment, segment.view()

    def seal(self, value: int, stored: Stored) -> None:
        """An allocated value is whole, and other processes may open it from now on."""
        if isinstance(stored, Segment):
            os.pwrite(stored.fd, _STAMP.pack(self.epoch, value, stored.size), 0)

    def adopt(self, pid: int, fd: int, value: int, size: int) -> Stored | None:
        """Hold another worker's segment too. It outlives that worker."""
        own = open_segment(pid, fd, self.epoch, value, size) if self._budget > 0 else None
        if own is None:
            return None
        self._budget -= 1
        return self.hold(own, size)

    def lend(self, count: int) -> list[Spare]:
        """Up to ``count`` spares for an executor. Each comes back by ``hold`` or ``take_back``."""
        if self.released:
            self.collect()
        spares = self._warm[1 - count :]
        if spares:
            del self._warm[1 - count :]
            self.idle_bytes -= sum(size for _, size in spares)
        while len(spares) < count and (blank := self._take_blank()):
            spares.append(blank)
        return spares

    def take_back(self, spares: Iterable[Spare]) -> None:
        for spare in spares:
            if not spare[1]:
                self._blank.append(spare)
            elif self._released_in[spare[0]] < self._period - 1:
                self.discard([spare])
            else:
                self._warm.append(spare)
                self.idle_bytes += spare[1]

    def discard(self, spares: Iterable[Spare]) -> None:
        fds = [fd for fd, _ in spares]
        if fds:
            self._budget += len(fds)
            self._dispose(fds)

    def collect(self) -> None:
        """Keep some of the released segments for reuse, and free the others."""
        unwanted = []
        while self.released:
            spare = self.released.popleft()
            if spare[1] <= self.idle_limit and self._recycle(spare[0]):
                self._released_in[spare[0]] = self._period
                self.take_back([spare])
            else:
                unwanted.append(spare)
        oldest = 0
        while self.idle_bytes > self.idle_limit or len(self._warm) - oldest > 64:
            self.idle_bytes -= self._warm[oldest][1]
            oldest += 1
        self.discard(unwanted + self._warm[:oldest])
        del self._warm[:oldest]

    def age(self) -> None:
        """Begin a new period, and free the spares that nothing found a use for in the last one."""
        self._period += 1
        spares, self._warm, self.idle_bytes = self._warm, [], 0
        self.take_back(spares)
        self.collect()

    def trim(self) -> None:
        """Free every segment that is not in use."""
        self.collect()
        self.discard(self._warm + self._blank)
        self._warm, self._blank, self.idle_bytes = [], [], 0

    def close(self) -> None:
        """Free everything now, and each segment still in use as soon as it is released."""
        self._closed = True
        self.trim()

    def release(self, spare: Spare) -> None:
        if self._closed:
            self._dispose([spare[0]])
        else:
            self.released.append(spare)

    @staticmethod
    def _recycle(fd: int) -> bool:
        try:
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.pwrite(fd, bytes(_HEADER), 0)
            fcntl.flock(fd, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except OSError:
            return False
        return True

    def _best_fit(self, size: int) -> int | None:
        self.collect()
        best = best_spare(self._warm, size) if self._warm else None
        if best is not None and best[1] < 2 * size:
            self._warm.remove(best)
            self.idle_bytes -= best[1]
        else:
            best = self._take_blank()
        return None if best is None else best[0]

    def _take_blank(self) -> Spare | None:
        if self._blank:
            return self._blank.pop()
        if self._budget <= 0:
            return None
        try:
            fd = os.memfd_create(_NAME)
        except OSError:
            return None
        fcntl.flock(fd, fcntl.LOCK_SH)
        self._budget -= 1
        return fd, 0
