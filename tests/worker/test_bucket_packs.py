"""Packs on an S3 server, which tasks can reach with the workers' own credentials."""

import asyncio
import os
import threading

import fsspec
import pytest

from tests.support import s3
from tests.worker.test_packs import EPOCH, GRAPH, PACK, until
from tidegraph.runtime.checkpoints import buckets, sweeper
from tidegraph.runtime.checkpoints.drain_packs import Bequests
from tidegraph.runtime.checkpoints.packs import PackName
from tidegraph.runtime.checkpoints.transfers import PackTransfers
from tidegraph.runtime.worker.store import Store
from tidegraph.values.segments import view_of

HEAD = f"root/{EPOCH}-{GRAPH}/{PACK}/head"


@pytest.fixture(scope="module")
def server():
    pytest.importorskip("moto")
    pytest.importorskip("s3fs")
    yield (front := s3.Front())
    front.close()


@pytest.fixture
def bucket(server, monkeypatch):
    monkeypatch.setitem(fsspec.config.conf, "s3", server.options)
    monkeypatch.setattr(buckets, "_BLOCK", 300_001)
    server.rule = lambda request: None
    return s3.Bucket(server.options)


class Worker:
    def __init__(self, bucket, keys=(b"key",), patience=60.0):
        self.store = Store(EPOCH, 1 << 30, None, lambda _: None, lambda _: 1)
        self.place = buckets.Bucket(f"{bucket.url}/root")
        self.packs = PackTransfers(self.place, EPOCH, self.store.pool, patience, keys)

    async def save(self, values, pack=PACK, graph=GRAPH):
        return await self.packs.save(graph, pack, list(values), lambda x: [memoryview(values[x])])

    async def restore(self, names, pack=PACK):
        restored = await self.packs.restore(GRAPH, pack, list(names))
        return {name: bytes(view_of(stored)) for name, stored in restored.items()}


@pytest.fixture
def play(bucket):
    def run(scene):
        async def closing():
            workers = []
            try:
                await scene(lambda **how: workers.append(Worker(bucket, **how)) or workers[-1])
            finally:
                for worker in workers:
                    worker.store.close()

        asyncio.run(closing())

    return run


@pytest.mark.parametrize("sizes", [[5], [140_000], [17, 1_000_003, 3, 300_001], [40] * 4000])
def test_another_worker_reads_any_of_the_values_even_after_a_new_key(play, sizes):
    values = {name: os.urandom(size) for name, size in enumerate(sizes, 1)}

    async def scene(worker):
        assert await worker().save(values) == values.keys()
        assert await worker(keys=[b"new", b"key"]).restore(values) == values
        assert await worker().restore([last := len(sizes)]) == {last: values[last]}
        assert await worker().packs.has(GRAPH, PACK, list(values))

    play(scene)


def test_the_bucket_alone_lets_nobody_read_or_forge_a_pack(play, bucket):
    values, files = {1: b"secret" * 50_000, 2: b"secret" * 50_000}, bucket.files()

    async def scene(worker):
        await worker().save(values)
        await worker().save(values, PACK + 1)
        stored = bucket.contents()
        assert not any(b"secret" in x for x in stored.values())
        assert len({x[-32:] for x in stored.values()}) == len(stored)

        block = HEAD.replace("head", "0")
        files.pipe(f"{bucket.name}/{block}", bytes([stored[block][0] ^ 1]) + stored[block][1:])
        assert await worker().restore(values) == {2: values[2]}
        another = stored[HEAD.replace(f"/{PACK}/", f"/{PACK + 1}/")]
        for head in (b"", stored[HEAD][:80], stored[HEAD][:-1], another):
            files.pipe(f"{bucket.name}/{HEAD}", head)
            with pytest.raises(OSError, match=r"damaged|another pack"):
                await worker().restore(values)
        await worker(keys=[b"a guess"]).save({1: b"forged"})
        with pytest.raises(OSError, match="forged"):
            await worker().restore(values)

    play(scene)


def test_a_bucket_that_fails_or_hangs_is_given_up_and_used_again_later(play, bucket, server):
    values, woken = {1: os.urandom(700_000)}, threading.Event()

    async def scene(worker):
        server.rule = lambda request: request["PATH_INFO"].endswith("head") and (403, "No")
        assert not await worker().save(values)
        assert not bucket.contents()

        server.rule = lambda request: woken.wait(60) and None
        hasty = worker(patience=0.1)
        assert not await hasty.save(values, PACK + 1)
        with pytest.raises(TimeoutError):
            await hasty.restore(values)
        woken.set()
        assert await worker().save(values)
        assert await worker().restore(values) == values

    play(scene)


def test_only_a_workers_own_notes_are_believed(play, bucket):
    async def scene(worker):
        heir, woken = worker(), asyncio.Event()
        await heir.packs.bequeath(GRAPH, PACK, [1], lambda _: [memoryview(b"kept")], None)
        await heir.save({2: b"of another history"}, PACK + 1)
        note = f"root/{EPOCH}-{GRAPH}-{PACK}.left"
        forged = note.replace(f"{PACK}.left", f"{PACK + 1}.left")
        bucket.files().pipe(f"{bucket.name}/{forged}", bucket.contents()[note])

        bequests = Bequests(heir.place, EPOCH, [b"key"], 180.0, woken.set)
        bequests.tick(misses_workers=True)
        await woken.wait()
        assert bequests.take() == [(PackName(EPOCH, GRAPH, PACK), [1], None)]
        assert forged not in bucket.contents()

    play(scene)


def test_a_sweep_deletes_what_came_late_but_only_while_in_charge(play, bucket, monkeypatch):
    monkeypatch.setattr(sweeper, "_SWEEP_SECONDS", 0.05)
    kept = {f"{EPOCH}-1", f"{EPOCH}-70", f"{EPOCH + 1}-3", "in-use"}
    unwanted = {f"{EPOCH - 1}-1", f"{EPOCH}-7"}
    for name in (kept | unwanted) - {"in-use"}:
        bucket.files().pipe(f"{bucket.name}/root/{name}/1/head", b"x")

    async def scene(worker):
        place, asked = worker().place, []
        keeper = sweeper.Sweeper(place, EPOCH, resumed=[1])
        keeper.start(lambda graph: graph == 70, asked.append)
        await until(lambda: len(asked) > len(unwanted))
        assert set(place.names()) == kept | unwanted
        for action in asked:
            action()
        await until(lambda: set(place.names()) == kept)
        keeper.close()

    play(scene)
