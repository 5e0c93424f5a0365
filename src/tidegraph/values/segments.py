"""Large values live in anonymous shared memory, one *segment* (a memfd) each.

A segment is written once and then only read. An executor is sent a descriptor for it, and a worker
or client on the same machine opens it through ``/proc/<pid>/fd``. So passing a value copies
nothing, and the kernel frees it when the last user has gone, however they went.

Writing to pages that a segment already has is several times faster than getting new ones, so
released segments are used again, unless they take many huge pages, which are cheap in bulk.
Even those are, if the worker filled them itself: bundles and fetched inputs come and go steadily.
Two rules make that safe with readers in other processes:

* Every opening holds a shared ``flock``, and a mapping keeps its opening alive. A segment is
  recycled only by a process that wins the exclusive lock, which proves that nothing maps it.
* The first bytes are a stamp that names the value. Recycling erases it, and a reader checks it
  after taking its lock, so a late reader finds nothing instead of the wrong value.

Executors are not trusted, and may keep a descriptor for ever. Four more rules limit that:

* A segment is used again only for the client that it has been used for. So a task can read or
  spoil no value but its own client's.
* A descriptor for reading can be opened again for writing, and a segment may have the end of an
  earlier value. So a task that reads another user's dataset is given only copies of those.
* A segment is sealed against shrinking, which would kill a worker that has it mapped.
* A task can stamp its own segments as it likes, and a descriptor's number is soon used again. So a
  holder names the inode too, and a reader in another process checks that.
"""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import functools
import mmap
import os
import resource
import struct
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from itertools import chain, islice, zip_longest
from typing import Final

from tidegraph import kernel

LARGE: Final = 64 << 10
"""From this many bytes a value is worth a segment. Smaller ones are copied."""

HUGE: Final = 1 << 30
"""From this many it gets one whatever the budget, since a message could not carry it."""

_NAME: Final = "tidegraph-value"
_STAMP: Final = struct.Struct("<QQQ40x")  # epoch, value, size; padded to keep arrays aligned
_HEADER: Final = _STAMP.size
_COPY_BELOW: Final = 256 << 10  # reading this little is cheaper than mapping it
_MOST_SEGMENTS: Final = 50_000  # one task may map them all, and Linux allows 65,530 mappings
_ALIKE: Final = 16 << 10  # sizes this close are equally good fits
_MOST_PARTS: Final = 1024  # IOV_MAX
_POPULATE_WRITE: Final = 23  # MADV_POPULATE_WRITE, which older kernels refuse harmlessly
_COLLAPSE: Final = 25  # MADV_COLLAPSE, likewise
_MAP_FIXED: Final = 0x10
_RESERVATION: Final = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
_HUGE_PAGE: Final = 2 << 20
_MOST_WASTE: Final = 1 / 16  # of a value's size, which the worker does not count
_MOST_WARM: Final = 64
_RECYCLED_BELOW: Final = 5 * _HUGE_PAGE  # where there are huge pages
_FEWEST_LARGE: Final = 16  # a larger one is recycled only if there is room for so many
_HUGE_STRIDE: Final = 16 << 20  # each request waits for every processor, so ask for several
_HUGE_SLOW_SECONDS: Final = 0.05  # for a stride: more than twice what small pages take
_HUGE_RETRY_SECONDS: Final = 5.0
_PUNCH_HOLE: Final = 3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE

UNKNOWN_CLIENT: Final = -1
"""A segment that was used for an unknown client, or for several, is never used again."""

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


def _map_aligned(fd: int, start: int, length: int, protection: int, flags: int) -> int:
    """Like ``mmap``. A huge page is mapped whole only at a multiple of its size."""
    if length < _HUGE_PAGE:
        return int(_libc.mmap(None, length, protection, flags, fd, start))
    length += -length % mmap.PAGESIZE
    base: int = _libc.mmap(None, length + _HUGE_PAGE, 0, _RESERVATION, -1, 0)
    if base == -1:
        return -1
    before = -base % _HUGE_PAGE
    if _libc.mmap(base + before, length, protection, flags | _MAP_FIXED, fd, start) == -1:
        _libc.munmap(base, length + _HUGE_PAGE)
        return -1
    if before:
        _libc.munmap(base, before)
    _libc.munmap(base + before + length, _HUGE_PAGE - before)
    return base + before


def _extent(size: int) -> int:
    """The length of a value's segment: whole huge pages, if that wastes little."""
    length = _HEADER + size
    waste = -length % _HUGE_PAGE
    return length + waste if waste <= _MOST_WASTE * length else length


def _map(fd: int, size: int, flags: int, owner: object = None) -> memoryview:
    length = _extent(size)
    address = _map_aligned(fd, 0, length, mmap.PROT_READ | mmap.PROT_WRITE, flags)
    if address == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    mapping = _Mapping.from_address(address)
    mapping.extent = (address, length)
    mapping.owner = owner
    return memoryview(mapping).cast("B")[_HEADER : _HEADER + size]


def map_new_file(fd: int, size: int) -> memoryview:
    """Its space is taken now, since a write to a mapping that finds none kills the process."""
    os.posix_fallocate(fd, 0, _extent(size))
    return _map(fd, size, mmap.MAP_SHARED, owner=fd)


def is_private_mapping(thing: object) -> bool:
    """Whether this is the memory behind a buffer that ``read_opened`` gave."""
    return type(thing) is _Mapping and thing.owner is None


def prefault(view: memoryview) -> None:
    """Get the pages under a view at once, instead of one fault each.

    Neither it nor anything after it may have been written yet.
    """
    address = ctypes.addressof(ctypes.c_ubyte.from_buffer(view))
    if isinstance(mapping := view.obj, _Mapping) and isinstance(mapping.owner, Segment):
        start, size = address - mapping.extent[0], mapping.extent[1]
        _huge_pages.back(
            mapping.owner.fd, 0 if start == _HEADER else start, start + len(view), size
        )
    slack = address % mmap.PAGESIZE
    _libc.madvise(address - slack, len(view) + slack, _POPULATE_WRITE)


class _HugePages:
    """Asks for huge pages, which are about four times as quick to get, write, map and free.

    Few machines give them to shared memory unasked, but Linux 6.1 and later do on request. That
    fails where they are forbidden, and may be slow where they are scarce, so we then wait a while.
    """

    def __init__(self) -> None:
        self._next_try = 0.0

    def back(self, fd: int, start: int, end: int, size: int) -> bool:
        """Get each stride that begins in this range, of a file that is unwritten from ``start``."""
        start += -start % _HUGE_STRIDE
        end = min(end + -end % _HUGE_STRIDE, size - size % _HUGE_PAGE)
        if (length := end - start) <= 0 or (began := time.monotonic()) < self._next_try:
            return False
        if is_backed(fd, 0, size - size % _HUGE_PAGE):  # a request is slow even if it gets nothing
            return False
        for offset in range(start, end, _HUGE_PAGE):
            os.pwrite(fd, b"\0", offset)  # a range with no page in it is refused
        if (address := _map_aligned(fd, start, length, mmap.PROT_READ, mmap.MAP_SHARED)) == -1:
            return False
        granted = bool(_libc.madvise(address, length, _COLLAPSE) == 0)
        _libc.munmap(address, length)
        if not granted or time.monotonic() - began > _HUGE_SLOW_SECONDS * (
            1 + length / _HUGE_STRIDE
        ):
            self._next_try = time.monotonic() + _HUGE_RETRY_SECONDS
        return granted


_huge_pages: Final = _HugePages()


@functools.cache
def _has_huge_pages() -> bool:
    with contextlib.suppress(OSError), open(kernel.memfd_create("probe"), "wb") as probe:
        probe.truncate(_HUGE_PAGE)
        return _HugePages().back(probe.fileno(), 0, _HUGE_PAGE, _HUGE_PAGE)
    return False


def punch_hole(fd: int, start: int, length: int) -> None:
    """Give back a part of a file's space, where the file system can."""
    _libc.fallocate(fd, _PUNCH_HOLE, ctypes.c_int64(start), ctypes.c_int64(length))


def reserve(fd: int, start: int, length: int) -> None:
    """Get a file's blocks at once, where the file system can. Writing them is then cheaper."""
    _libc.fallocate(fd, 0, ctypes.c_int64(start), ctypes.c_int64(length))


def is_backed(fd: int, start: int, end: int) -> bool:
    """Whether a file is long enough, and has pages enough, for this range to have been written."""
    status = os.fstat(fd)
    return start < end <= status.st_size and end - start <= 512 * status.st_blocks


def _make_room(fd: int, size: int) -> None:
    """Make a segment long enough for a value, and free whatever lies beyond."""
    end, length = _extent(size), os.fstat(fd).st_size
    if end > length:
        os.ftruncate(fd, end)
    elif end < length:
        punch_hole(fd, end, length - end + -length % mmap.PAGESIZE)


def machine_id() -> str:
    """Equal for processes that can expect to open each other's segments."""
    with contextlib.suppress(FileNotFoundError), open("/proc/sys/kernel/random/boot_id") as boot:
        return f"{boot.read().strip()}/{os.stat('/proc/self/ns/pid').st_ino}/{os.geteuid()}"
    return os.urandom(16).hex()  # as for a client on macOS, which can open none


def _open(pid: int, fd: int, inode: int | None, access: int) -> int | None:
    path = f"/proc/{pid}/fd/{fd}"
    with contextlib.suppress(OSError):
        if os.readlink(path).startswith(f"/memfd:{_NAME}"):
            own = os.open(path, access | os.O_NONBLOCK | os.O_NOCTTY)
            if inode in (None, os.fstat(own).st_ino):
                return own
            os.close(own)
    return None


def _lock(own: int, epoch: int, value: int, size: int) -> bool:
    """Keep the segment from being recycled, and say whether it still holds this value."""
    try:
        fcntl.flock(own, fcntl.LOCK_SH | fcntl.LOCK_NB)
        return os.pread(own, _HEADER, 0) == _STAMP.pack(epoch, value, size)
    except OSError:
        return False


def read_opened(own: int, epoch: int, value: int, size: int) -> bytearray | memoryview | None:
    """A writable buffer with the value in it, whose changes nobody else will see."""
    if not _lock(own, epoch, value, size):
        return None
    if size >= _COPY_BELOW:
        return _map(own, size, mmap.MAP_PRIVATE)
    copy = bytearray(size)
    return copy if os.preadv(own, [copy], _HEADER) == size else None


def read_segment(
    pid: int, fd: int, epoch: int, value: int, size: int, inode: int | None = None
) -> bytearray | memoryview | None:
    """Like :func:`read_opened`, given some process's descriptor. Another's needs the ``inode``."""
    if (own := _open(pid, fd, inode, os.O_RDONLY)) is None:
        return None
    try:
        return read_opened(own, epoch, value, size)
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
    fd: int, epoch: int, value: int, size: int, parts: Iterable[bytes | memoryview]
) -> None:
    """Write a value into a spare segment that a worker has lent."""
    _make_room(fd, size)
    _huge_pages.back(fd, 0, _extent(size), _extent(size))
    offset = _HEADER
    for part in parts:
        offset = write_at(fd, part, offset)
    os.pwrite(fd, _STAMP.pack(epoch, value, size), 0)


def copy_of(segment: Segment) -> int:
    """A descriptor of a new file, with only its stamp and its value."""
    own, end = kernel.unshrinkable_memory(_NAME), _HEADER + segment.size
    try:
        done = 0
        while done < end and (more := os.sendfile(own, segment.fd, done, end - done)):
            done += more
        os.ftruncate(own, _extent(segment.size))
    except OSError:
        os.close(own)
        raise
    return own


def is_filled(fd: int, size: int) -> bool:
    """Whether a spare can hold a value of the size that an executor claims."""
    return size > 0 and is_backed(fd, 0, _HEADER + size)


Spare = tuple[int, int]
"""A segment that holds no value: its descriptor, and how many bytes of pages it has."""


def best_spare(spares: list[Spare], size: int) -> Spare:
    """The nearest in size. Ties always go the same way, so that those we can do without expire."""
    return min(spares, key=lambda spare: (abs(spare[1] - size) // _ALIKE, spare[0]))


def _is_bulk(spare: Spare) -> bool:
    return spare[1] >= _RECYCLED_BELOW and _has_huge_pages()


class Segment:
    """A held value. It goes back to its pool when the last reference to it is dropped."""

    __slots__ = ("__weakref__", "_mapped", "_pool", "fd", "size")

    def __init__(self, fd: int, size: int, pool: SegmentPool) -> None:
        self.fd = fd
        self.size = size
        self._pool = pool
        self._mapped: memoryview | None = None

    def __len__(self) -> int:
        return self.size

    def __del__(self) -> None:
        # This can run in any thread, so the pool does the rest in its own time.
        self._pool.release((self.fd, self.size))

    def view(self) -> memoryview:
        return _map(self.fd, self.size, mmap.MAP_SHARED, owner=self)

    def read_into(self, room: memoryview, offset: int) -> bool:
        """Short ranges come from a lasting mapping, since each system call lets go of the GIL."""
        if not len(room) < _COPY_BELOW <= self.size:
            return os.preadv(self.fd, [room], _HEADER + offset) == len(room)
        if is_whole := len(part := self._lasting_view()[offset : offset + len(room)]) == len(room):
            room[:] = part
        return is_whole

    def gather(self, ranges: list[tuple[Stored, int, int]]) -> bool:
        """Write each (value, offset, length) here in turn. False unless that fills it exactly.

        The kernel copies a thousand at a time, without the GIL. ``ranges`` keeps their segments
        from being recycled meanwhile.
        """
        _huge_pages.back(self.fd, 0, _extent(self.size), _extent(self.size))
        end = _HEADER
        for first in range(0, len(ranges), _MOST_PARTS):
            parts = [
                (x._lasting_view() if isinstance(x, Segment) else memoryview(x))[at : at + length]
                for x, at, length in ranges[first : first + _MOST_PARTS]
            ]
            end += os.pwritev(self.fd, parts, end)
        return end == _HEADER + self.size

    def _lasting_view(self) -> memoryview:
        if self._mapped is None:
            self._mapped = _map(self.fd, self.size, mmap.MAP_SHARED, owner=self._pool)
        return self._mapped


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
    ``client_of`` says whose a value is, or gives ``UNKNOWN_CLIENT``.
    """

    def __init__(
        self,
        epoch: int,
        idle_limit: int,
        budget: int,
        dispose: Callable[[list[int]], object],
        client_of: Callable[[int], int],
    ) -> None:
        self.epoch = epoch
        self.idle_bytes = 0
        self.released: deque[Spare] = deque()
        self.idle_limit = idle_limit
        self._budget = budget
        self._dispose = dispose
        self._client_of = client_of
        self._used_for: dict[int, int] = {}  # the client, by descriptor; none for a new segment
        self._allocated: set[int] = set()  # those that the worker last filled itself
        self._closed = False
        self._warm: list[Spare] = []  # oldest first
        self._blank: list[Spare] = []
        self._period = 0
        self._released_in: dict[int, int] = {}  # the period, by descriptor

    def hold(self, fd: int, size: int) -> Segment:
        """A lent spare has been filled."""
        self._allocated.discard(fd)
        return Segment(fd, size, self)

    def allocate(self, value: int, size: int) -> tuple[Stored, memoryview]:
        """Room for a value, and a view to write it through before anyone is told of it."""
        fd = self._best_fit(self._client_of(value), size) if size >= LARGE else None
        if fd is None:
            room = bytearray(size)
            return room, memoryview(room)
        segment = self.hold(fd, size)
        self._allocated.add(fd)
        _make_room(fd, size)
        return segment, segment.view()

    def seal(self, value: int, stored: Stored) -> None:
        """An allocated value is whole, and other processes may open it from now on."""
        if isinstance(stored, Segment):
            os.pwrite(stored.fd, _STAMP.pack(self.epoch, value, stored.size), 0)

    def adopt(self, pid: int, fd: int, value: int, size: int, inode: int) -> Stored | None:
        """Hold another worker's segment too. It outlives that worker."""
        if self._budget <= 0 or (own := _open(pid, fd, inode, os.O_RDWR)) is None:
            return None
        if not _lock(own, self.epoch, value, size):
            os.close(own)
            return None
        self._budget -= 1
        self._used_for[own] = self._client_of(value)
        return self.hold(own, size)

    def open_for(self, client: int, fd: int, writable: bool) -> int:
        """A new descriptor for one of this client's executors: of a lent spare, or of a value."""
        if self._used_for.setdefault(fd, client) != client:
            self._used_for[fd] = UNKNOWN_CLIENT
        if writable:
            return os.dup(fd)
        return os.open(f"/proc/self/fd/{fd}", os.O_RDONLY | os.O_NONBLOCK)

    def is_own(self, client: int, fd: int) -> bool:
        return self._used_for.get(fd) == client

    def lend(self, client: int, count: int, results: int = _MOST_WARM) -> list[Spare]:
        """Up to ``count`` spares for an executor. Each comes back by ``hold`` or ``take_back``.

        It gets some of each size, but no more than it has ``results``: other slots want them too.
        """
        if self.released:
            self.collect()
        sizes = defaultdict[int, list[Spare]](list)
        for spare in reversed(self._warm_for(client)):
            if not _is_bulk(spare):
                sizes[spare[1] // _ALIKE].append(spare)
        rounds = islice(zip_longest(*sizes.values()), results)
        spares: list[Spare] = [*filter(None, chain.from_iterable(rounds))][: count - 1]
        if spares:
            lent = set(spares)
            self._warm = [spare for spare in self._warm if spare not in lent]
            self.idle_bytes -= sum(size for _, size in spares)
        count = min(count, len(spares) + results)
        while len(spares) < count and (blank := self._take_blank(client)):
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
            for fd in fds:
                self._used_for.pop(fd, None)
            self._dispose(fds)

    def collect(self) -> None:
        """Keep some of the released segments for reuse, and free the others."""
        unwanted = []
        while self.released:
            spare = self.released.popleft()
            known = self._used_for[spare[0]] != UNKNOWN_CLIENT
            recurs = spare[0] in self._allocated and _FEWEST_LARGE * spare[1] <= self.idle_limit
            is_cheap = _is_bulk(spare) and not recurs
            if known and not is_cheap and spare[1] <= self.idle_limit and self._recycle(spare[0]):
                self._released_in[spare[0]] = self._period
                self.take_back([spare])
            else:
                unwanted.append(spare)
        oldest = 0
        while self.idle_bytes > self.idle_limit or len(self._warm) - oldest > _MOST_WARM:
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

    def _warm_for(self, client: int) -> list[Spare]:
        return [spare for spare in self._warm if self._used_for[spare[0]] == client]

    def _best_fit(self, client: int, size: int) -> int | None:
        self.collect()
        best = best_spare(warm, size) if (warm := self._warm_for(client)) else None
        if best is not None and best[1] < 2 * size:
            self._warm.remove(best)
            self.idle_bytes -= best[1]
        elif (best := self._take_blank(client, size >= HUGE)) is None:
            return None
        self._used_for[best[0]] = client
        return best[0]

    def _take_blank(self, client: int, overdraw: bool = False) -> Spare | None:
        while self._blank:
            blank = self._blank.pop()
            if self._used_for.get(blank[0], client) == client:
                return blank
            self.discard([blank])
        if self._budget <= 0 and not overdraw:
            return None
        try:
            fd = kernel.unshrinkable_memory(_NAME)
        except OSError:
            return None
        fcntl.flock(fd, fcntl.LOCK_SH)
        self._budget -= 1
        return fd, 0
