"""Segments, spill files and memory limits."""

import os
import random

import pytest

from tests.support.loops import on_loop, until
from tests.worker.rig import EPOCH, MEMORY, Holder, content, open_files_under, put
from tidegraph.protocol.worker_io import Loaded, Spilled
from tidegraph.runtime.worker.memory import cgroup_limits
from tidegraph.values.segments import read_segment

VALUES = {
    value: random.Random(value).randbytes(size)
    for value, size in enumerate([300, 2_500_000, 70_000, *[5000] * 100], 1)
}


async def load(holder, values):
    holder.store.load(2, values)
    return (await until(lambda: holder.news)).pop()


@on_loop
async def test_spilled_values_share_one_nameless_file_that_goes_with_them(tmp_path):
    with Holder(tmp_path) as holder:
        for value, data in VALUES.items():
            put(holder.store, value, data)
        await holder.spill([1, 2])
        await holder.spill(list(VALUES)[2:])
        assert (holder.memory, holder.store.heap_bytes) == ({}, 0)
        assert len(open_files_under(tmp_path)) == 1
        assert not list(tmp_path.iterdir())
        holder.store.delete([3])
        assert await load(holder, list(VALUES)) == Loaded(2, [3])
        assert all(content(stored) == VALUES[value] for value, stored in holder.memory.items())
        holder.store.delete(list(VALUES))
        await until(lambda: not open_files_under(tmp_path))


@pytest.mark.parametrize("size", [300, 5000, 48_000])
@on_loop
async def test_deleted_values_give_their_disk_back_whatever_their_size(size, tmp_path):
    draw = random.Random(size)
    values = {name: draw.randbytes(size + name % 7) for name in range(1, 4_000_000 // size)}
    with Holder(tmp_path) as holder:
        for name, data in values.items():
            put(holder.store, name, data)
        await holder.spill(list(values))
        (file,) = open_files_under(tmp_path)
        names = draw.sample(list(values), len(values))
        kept, dead = names[:3], names[3:]
        for first in range(5):
            holder.store.delete(dead[first::5])
        most = len(kept) * (size + 3 * os.stat(file).st_blksize) + 32_000
        await until(lambda: 512 * os.stat(file).st_blocks <= most)
        assert await load(holder, kept) == Loaded(2, [])
        assert [content(holder.memory[name]) for name in kept] == [values[x] for x in kept]


@pytest.mark.parametrize("truncate", [False, True])
@on_loop
async def test_damaged_values_are_lost_and_their_neighbours_are_not(truncate, tmp_path):
    with Holder(tmp_path) as holder:
        put(holder.store, 1, VALUES[1])
        put(holder.store, 2, VALUES[2])
        await holder.spill([1, 2])
        with open(*open_files_under(tmp_path), "r+b") as file:
            file.seek(2_000_000)
            file.truncate() if truncate else file.write(b"damage")
        assert await load(holder, [1, 2]) == Loaded(2, [2])
        assert content(holder.memory[1]) == VALUES[1]


@pytest.mark.parametrize("huge", [False, True])
@pytest.mark.parametrize("room", [MEMORY, 0])
@on_loop
async def test_a_freed_segment_is_kept_for_reuse_only_if_there_is_room(
    room, huge, tmp_path, monkeypatch
):
    monkeypatch.setattr("tidegraph.values.segments._has_huge_pages", lambda: huge)
    with Holder(tmp_path) as holder:
        store, size = holder.store, holder.store.pool.idle_limit // 2
        store.add({1: store.pool.allocate(1, size)[0]})
        store.limit_spares(room)
        store.delete([1])
        assert store.pool.idle_bytes == (size if room and not huge else 0)


@on_loop
async def test_a_failed_spill_is_reported_and_can_be_tried_again(tmp_path):
    (tmp_path / "spill").touch()
    with Holder(tmp_path / "spill") as holder:
        put(holder.store, 1, VALUES[2])
        holder.store.spill(1, [1])
        assert await until(lambda: holder.news) == [Spilled(1, False)]
        (tmp_path / "spill").unlink()
        await holder.spill([1])


@on_loop
async def test_a_late_reader_of_a_recycled_segment_finds_nothing():
    with Holder() as holder:
        put(holder.store, 1, VALUES[2])
        fd, size = holder.memory[1].fd, len(VALUES[2])
        assert read_segment(os.getpid(), fd, EPOCH, 1, size) == VALUES[2]
        assert read_segment(os.getpid(), fd, EPOCH + 1, 1, size) is None
        holder.store.delete([1])
        assert read_segment(os.getpid(), fd, EPOCH, 1, size) is None
        put(holder.store, 2, bytes(size))
        assert holder.memory[2].fd == fd
        assert read_segment(os.getpid(), fd, EPOCH, 1, size) is None


def test_limits_are_read_from_every_enclosing_control_group(tmp_path):
    for name, text in {
        "job/memory.max": "5000",
        "job/step/memory.max": "max",
        "job/step/memory.high": "7000",
        "memory/slurm/memory.limit_in_bytes": "9000",
    }.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    assert sorted(cgroup_limits("0::/job/step\n", tmp_path)) == [5000, 7000]
    assert list(cgroup_limits("3:cpu:/job\n2:memory:/slurm\n", tmp_path)) == [9000]
