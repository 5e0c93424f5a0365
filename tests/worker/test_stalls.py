"""A spill disk that hangs is told from one that is slow, and holds nobody up for ever."""

import asyncio
import threading

import pytest

from tests.support.loops import on_loop, until
from tests.worker.rig import Holder, put
from tidegraph.protocol.wire import MISSING
from tidegraph.protocol.worker_io import Loaded, SpillDamaged, Spilled, SpillStalled
from tidegraph.runtime.worker import spill


class Disk:
    def __init__(self):
        self.entered, self.answering = threading.Event(), threading.Event()
        self.now = 0

    def hanging(self, operation):
        def hang(*arguments):
            self.entered.set()
            self.answering.wait(60)
            return operation(*arguments)

        return hang

    async def hang_for(self, store, seconds):
        await until(self.entered.is_set)
        for _ in range(seconds):
            self.now += 1
            store.tick(self.now)
            await asyncio.sleep(0)


@pytest.fixture
def disk(monkeypatch):
    disk = Disk()
    read = disk.hanging(spill.os.preadv)
    monkeypatch.setattr(spill.os, "preadv", lambda *given: 0 if given[3] else read(*given))
    yield disk
    disk.answering.set()


async def spilled(holder):
    for value in (1, 2, 3):
        put(holder.store, value, bytes([value]) * 1000)
    await holder.spill([1, 2])
    return holder.store


@on_loop
async def test_nothing_is_lost_if_the_disk_comes_back(tmp_path, disk):
    with Holder(tmp_path) as holder:
        store = await spilled(holder)
        reading = asyncio.ensure_future(store.read([1], 0))
        await disk.hang_for(store, 9)
        assert not holder.news
        await disk.hang_for(store, 30)
        assert holder.news
        assert all(news == SpillStalled([1]) for news in holder.news)
        store.spill(5, [3])
        await disk.hang_for(store, 2)
        assert all(news == SpillStalled([1]) for news in holder.news)
        disk.answering.set()
        assert [bytes(data) for _, data in await reading] == [b"\1" * 1000]
        await disk.hang_for(store, 1)
        await until(lambda: Spilled(5, True) in holder.news)


@on_loop
async def test_a_wait_ends_when_its_value_is_released(tmp_path, disk):
    with Holder(tmp_path) as holder:
        store = await spilled(holder)
        reading = asyncio.ensure_future(store.read([1], 0))
        await disk.hang_for(store, 15)
        store.delete([1])
        assert [size for size, _ in await reading] == [MISSING]


@on_loop
async def test_a_disk_that_hangs_for_three_leases_has_lost_its_values(tmp_path, disk):
    with Holder(tmp_path) as holder:
        store = await spilled(holder)
        store.load(7, [1])
        await disk.hang_for(store, 15)
        store.spill(5, [3])
        await disk.hang_for(store, 35)
        assert Spilled(5, False) in holder.news
        assert Loaded(7, [1]) in holder.news
        assert [size for size, _ in await store.read([2], 0)] == [MISSING]
        assert holder.news[-1] == SpillDamaged([2])


@on_loop
async def test_a_write_that_hangs_counts_as_failed(tmp_path, disk, monkeypatch):
    monkeypatch.setattr(spill, "write_at", disk.hanging(spill.write_at))
    with Holder(tmp_path) as holder:
        put(holder.store, 1, bytes(1000))
        holder.store.spill(5, [1])
        await disk.hang_for(holder.store, 40)
        assert not holder.news
        await disk.hang_for(holder.store, 10)
        assert holder.news == [Spilled(5, False)]


@on_loop
async def test_one_read_error_loses_nothing(tmp_path, monkeypatch):
    def fail_once(*given):
        if given[3] or next(errors, None):
            raise OSError("input/output error")
        return read(*given)

    read, errors = spill.os.preadv, iter([True])
    with Holder(tmp_path) as holder:
        store = await spilled(holder)
        monkeypatch.setattr(spill.os, "preadv", fail_once)
        assert [bytes(data) for _, data in await store.read([1], 0)] == [b"\1" * 1000]
