"""What holds bytes, against a dictionary, while the seed decides when each slow operation ends.

In a cluster these races are rare, and the bytes that they spoil are seldom read again.
"""

import asyncio
import errno
import os
import random
from types import SimpleNamespace

import pytest

from tests.drivers.cluster import run_spools_on
from tests.drivers.seeds import seeds
from tests.support.virtual_time import VirtualLoop
from tests.worker.rig import EPOCH, MEMORY, content, put
from tidegraph.protocol.wire import MISSING, PIECE_BYTES, BlobPiece
from tidegraph.protocol.worker_io import Loaded, Spilled
from tidegraph.runtime.scheduler.storage import disk
from tidegraph.runtime.worker.graphs import Blobs
from tidegraph.runtime.worker.store import Store
from tidegraph.values.segments import LARGE


@pytest.mark.parametrize("seed", seeds(10, 40))
def test_a_store_holds_what_it_was_told_to_however_its_operations_overlap(seed, tmp_path):
    rng, held, spilled, operations = random.Random(seed), {}, set(), {}

    def ended(stimulus):
        if isinstance(stimulus, Spilled):
            assert stimulus.ok
            spilled.update(held.keys() & operations.pop(stimulus.spill))
        else:
            assert isinstance(stimulus, Loaded) and not held.keys() & stimulus.lost
            assert held.keys() & operations.pop(stimulus.load) <= store.memory.keys()

    def some(values):
        return [value for value in sorted(values) if rng.random() < 0.4]

    async def serve(values):
        before = dict(held)
        for value, (size, data) in zip(values, await store.read(values, 0), strict=False):
            if size != MISSING or value in held:
                assert (size, bytes(data)) == (len(before[value]), before[value])

    async def run():
        nonlocal store
        store, readers = Store(EPOCH, MEMORY, tmp_path, ended, lambda _: 1), []
        for number in range(1, 300):
            busy = {value for values in operations.values() for value in values}
            match rng.choice(["add", "add", "delete", "spill", "evict", "load", "serve", "wait"]):
                case "add":
                    held[number] = rng.randbytes(rng.choice([1, 5000, LARGE, 300_000]))
                    put(store, number, held[number])
                case "delete":
                    store.delete(doomed := some(held))
                    for value in doomed:
                        del held[value]
                case "spill":
                    operations[number] = some(store.memory.keys() - busy)
                    store.spill(number, operations[number])
                case "evict":
                    store.evict(some(spilled & store.memory.keys() - busy))
                case "load":
                    operations[number] = some(held.keys() - store.memory.keys() - busy)
                    store.load(number, operations[number])
                case "serve":
                    readers.append(asyncio.create_task(serve(some(held))))
                case "wait":
                    await asyncio.sleep(rng.choice([0.002, 0.06]))
            assert all(content(stored) == held.get(v) for v, stored in store.memory.items())
        store.delete(list(held))
        held.clear()
        await asyncio.gather(asyncio.sleep(1), *readers)
        assert not (operations or store.memory or store.has_spilled or store.heap_bytes)
        store.close()

    store = None
    VirtualLoop(seed).complete(run())


@pytest.mark.parametrize("seed", seeds(10, 40))
def test_a_spool_reads_back_the_same_on_a_disk_that_comes_and_goes(seed, tmp_path, monkeypatch):
    rng, loop, refusals = random.Random(seed), VirtualLoop(seed), 0.2

    def pwrite(file, data, at):
        if rng.random() < refusals:
            raise OSError(errno.ENOSPC, "full")
        return os.pwrite(file, data[: rng.choice([700, len(data)])], at)

    run_spools_on(loop, monkeypatch)
    monkeypatch.setattr(disk, "MEMORY_BYTES", 1000)
    monkeypatch.setattr(disk, "os", SimpleNamespace(**vars(os) | {"pwrite": pwrite}))

    async def run():
        nonlocal refusals
        writer, failures, model = disk.Disk(tmp_path, 1 << 30), [], b""
        spool = disk.Spool(writer, failures.append)
        for _ in range(200):
            spool.append(data := rng.randbytes(rng.choice([1, 400, 1500])))
            model += data
            await asyncio.sleep(rng.choice([0, 0, 0, 0.005, 0.3]))
            a, b, c, d = sorted(rng.randint(0, len(model)) for _ in range(4))
            assert spool.read(a, d) == model[a:d]
            assert spool.read_each([a, c], [b, d], True) == model[a:b] + model[c:d]
        refusals = 0
        await asyncio.sleep(5)
        assert spool.read(0, len(model)) == model and spool.in_memory <= 1000
        assert not (failures or writer.backlog or writer.stranded)

    loop.complete(run())


@pytest.mark.parametrize("seed", seeds(10, 40))
def test_a_blob_arrives_whole_or_not_at_all_among_answers_to_failed_pulls(seed):
    rng, asked, outcomes = random.Random(seed), [], []
    blobs = [rng.randbytes(size) for size in (10, PIECE_BYTES, 3 * PIECE_BYTES + 1)]

    def answer(pull):
        blob = blobs[pull.blob]
        size, data = len(blob), blob[pull.offset : pull.offset + PIECE_BYTES]
        if rng.random() < 0.15:
            size, data = MISSING, b""
        cache.received(BlobPiece(pull.graph, pull.blob, pull.offset, size, data))

    def waiter(blob):
        """It is given the blob, or the reason that there is none."""
        return lambda got: outcomes.append(isinstance(got, str) or content(got) == blobs[blob])

    async def run():
        nonlocal cache
        store = Store(EPOCH, MEMORY, None, lambda _: None, lambda _: 1)
        cache = Blobs(asked.append, store.pool, rng.choice([4, 16, 64]) * PIECE_BYTES)
        for _ in range(40):
            cache.get(1, blob := rng.choice([0, 1, 2, 2, 2]), waiter(blob))
            while asked and rng.random() < 0.5:
                answer(asked.pop(0))
        while asked:
            answer(asked.pop(0))
        cache.drop(1)
        assert outcomes == [True] * 40 and not cache.segment_bytes()
        store.close()

    cache = None
    VirtualLoop(seed).complete(run())
