"""A segment holds the same bytes, and no more memory, whether or not it has huge pages."""

import ctypes
import os
import random

import pytest

from tidegraph.values import segments

HUGE = 2 << 20
SIZES = [HUGE - 65, HUGE - 64, HUGE - 63, 3 * HUGE - 64, 3 * HUGE + 5]


@pytest.fixture(params=["granted", "refused"])
def pool(request, monkeypatch):
    monkeypatch.setattr(segments, "_huge_pages", segments._HugePages())
    monkeypatch.setattr(segments, "_HUGE_STRIDE", 2 * HUGE)
    if request.param == "refused":
        monkeypatch.setattr(segments, "_COLLAPSE", 9999)  # as unknown as it is to an old kernel
    pool = segments.SegmentPool(1, 1 << 30, 10, lambda fds: list(map(os.close, fds)), lambda _: 1)
    yield pool
    pool.close()


def check(fd, data):
    assert segments.read_segment(os.getpid(), fd, 1, 7, len(data)) == data
    assert 512 * os.fstat(fd).st_blocks < len(data) + 8192


def test_a_spare_is_filled_with_values_of_any_size(pool):
    ((fd, _),) = spares = pool.lend(1, 1)
    for size in SIZES + SIZES[::-1]:
        data = b"\x01" + random.randbytes(size - 1)
        segments.fill_segment(fd, 1, 7, size, [data[:99], data[99:]])
        check(fd, data)
    pool.discard(spares)


@pytest.mark.parametrize(("size", "pages"), [(2_073_600, 1), (4_000_000, 2), (3_900_000, 0)])
def test_a_value_is_rounded_up_to_huge_pages_only_if_that_wastes_little(pool, size, pages):
    segment, room = pool.allocate(7, size)
    assert len(room) == size
    assert os.fstat(segment.fd).st_size == (pages * HUGE or size + 64)


@pytest.mark.parametrize("size", SIZES)
def test_a_mapping_begins_at_a_huge_page_and_leaves_nothing_behind(pool, size):
    def mapped_pages():
        with open("/proc/self/statm") as sizes:
            return int(sizes.read().split()[0])

    segment, _ = pool.allocate(7, size)
    before = mapped_pages()
    views = [segment.view() for _ in range(2000)]
    assert {ctypes.addressof(ctypes.c_ubyte.from_buffer(x)) % HUGE for x in views} == {64}
    del views
    assert (mapped_pages() - before) * os.sysconf("SC_PAGESIZE") < 100 * HUGE


@pytest.mark.parametrize("piece", [HUGE // 2, HUGE - 64, 700_001, 5 * HUGE])
@pytest.mark.parametrize("size", SIZES)
def test_a_value_arrives_in_pieces(pool, size, piece):
    data = random.randbytes(size).replace(b"\0", b"\1")
    segment, room = pool.allocate(7, size)
    for start in range(0, size, piece):
        segments.prefault(room[start : start + piece])
        room[start : start + piece] = data[start : start + piece]
    pool.seal(7, segment)
    check(segment.fd, data)


def test_a_batch_is_lent_spares_of_each_size_and_leaves_the_rest(pool):
    held = [pool.allocate(7, size)[0] for size in (HUGE, HUGE, HUGE, 2 * HUGE, 2 * HUGE)]
    for segment in held:
        pool.seal(7, segment)
    del held, segment
    first, second = pool.lend(1, 16, results=1), pool.lend(1, 16, results=2)
    assert sorted(size for _, size in first) == [0, HUGE, 2 * HUGE]
    assert sorted(size for _, size in second) == [0, 0, HUGE, HUGE, 2 * HUGE]
    pool.discard(first + second)


@pytest.mark.parametrize("count", [1, 1024, 1025, 2500])
def test_ranges_of_segments_and_of_the_heap_are_gathered_in_order(pool, count):
    rng, length = random.Random(count), 3 * HUGE // count
    data = rng.randbytes(4 * HUGE)
    source, room = pool.allocate(6, len(data))
    room[:] = data
    sources = source, data, bytearray(data)
    ranges = [(sources[n % 3], rng.randrange(HUGE), length) for n in range(count)]
    segment, _ = pool.allocate(7, count * length)
    assert not segment.gather([*ranges[1:], (source, len(data) - length + 1, length)])
    assert segment.gather(ranges)
    pool.seal(7, segment)
    expected = b"".join([data[at : at + length] for _, at, _ in ranges])
    assert bytes(segments.read_segment(os.getpid(), segment.fd, 1, 7, len(expected))) == expected


def test_a_large_segment_is_used_again_only_by_the_worker_and_with_room(pool, monkeypatch):
    monkeypatch.setattr(segments, "_has_huge_pages", lambda: True)
    inodes = set()
    for size in 6 * HUGE - 64, 8 * HUGE + 5, 5 * HUGE + 5:
        data = random.Random(size).randbytes(size)
        segment, room = pool.allocate(7, size)
        for start in range(0, size, HUGE):
            segments.prefault(room[start : start + HUGE])
            room[start : start + HUGE] = data[start : start + HUGE]
        pool.seal(7, segment)
        check(segment.fd, data)
        inodes.add(os.fstat(segment.fd).st_ino)
        del segment, room
    assert len(inodes) == 1

    ((fd, warm),) = pool.lend(1, 16, results=1)
    assert (warm, pool.idle_bytes) == (0, size)
    os.close(pool.open_for(1, fd, writable=True))
    pool.hold(fd, size)
    pool.collect()
    assert pool.idle_bytes == size

    pool.idle_limit = 15 * size
    pool.allocate(7, size)
    pool.collect()
    assert pool.idle_bytes == 0
