"""Spools give back what they were given, from memory and from disk."""

import asyncio
import contextlib
import itertools
import os
import random
from array import array
from pathlib import Path

import msgspec
import pytest

from tests.eventlog.test_log_files import files_limited_to
from tests.support.loops import on_loop, until
from tidegraph.net.auth.credentials import ADMIN
from tidegraph.net.failures import ProtocolError
from tidegraph.protocol.wire import (
    MISSING,
    PIECE_BYTES,
    BlobPiece,
    Description,
    Preamble,
    PullBlob,
    RecipeChunk,
    Uploaded,
)
from tidegraph.runtime.scheduler.storage import disk as storage
from tidegraph.runtime.scheduler.storage.disk import MEMORY_BYTES, Disk, Spool
from tidegraph.runtime.scheduler.storage.graphs import GraphData
from tidegraph.runtime.scheduler.storage.spools import BlobSpool, RecipeSpool, UploadSpool


@pytest.fixture
def spool(tmp_path):
    """One whose loop is not running, so it never hears that a block has been written."""

    async def make_disk():
        return Disk(tmp_path, 0)

    with contextlib.closing(asyncio.run(make_disk())) as disk:
        yield Spool(disk, pytest.fail)


def chunk(recipes):
    return RecipeChunk(1, len(recipes), array("I", map(len, recipes)).tobytes(), b"".join(recipes))


@pytest.mark.parametrize("longest", [10, 1000, 30_000])
def test_any_tasks_get_their_own_recipes(spool, longest):
    rng = random.Random(longest)
    recipes = [rng.randbytes(rng.randrange(longest)) for _ in range(1000)]
    store = RecipeSpool(spool, len(recipes))
    for start in range(0, 1000, 130):
        store.add(chunk(recipes[start : start + 130]))
    for tasks in ([0], [999], [999, 0], range(400, 450), rng.sample(range(1000), 600)):
        messages = store.messages(70, list(tasks))
        found = {run: r for m in messages for run, r in enumerate(m.recipes, m.first)}
        assert found == {run: recipes[task] for run, task in enumerate(tasks, 70)}
        assert all(sum(map(len, m.recipes)) < PIECE_BYTES + longest for m in messages)


@on_loop
async def test_any_run_of_a_graphs_messages_can_be_read_back(tmp_path):
    rng, encode = random.Random(0), msgspec.msgpack.encode
    messages = [
        Description(1, "name", ["f"], [12], 0.5),
        Preamble(1, b"setup", ADMIN.id),
        chunk([]),
    ]
    for n in range(4):
        messages += [
            chunk([rng.randbytes(size) for size in (100_000, 0, 7)]),
            BlobPiece(1, n % 2, n // 2 * 200_000, 400_000, rng.randbytes(200_000), n % 2 == 1),
            Uploaded(1, [n], [rng.randbytes(100_000)]),
        ]
    with contextlib.closing(Disk(tmp_path, 0)) as disk:
        data = GraphData(1, 12, ADMIN, "user", lambda: Spool(disk, pytest.fail))
        for message in messages:
            data.add(message)
        await until(lambda: all(spool.on_disk for spool in data.spools))
        for start, stop in itertools.combinations(range(len(messages) + 1), 2):
            right = [*map(encode, data.added(start, stop))] == [*map(encode, messages[start:stop])]
            assert right, (start, stop)


@on_loop
async def test_clusters_of_recipes_are_read_from_disk_and_memory_alike(tmp_path):
    rng = random.Random(6)
    recipes = [rng.randbytes(rng.choice([0, 0, 40, 300])) for _ in range(20_000)]
    with contextlib.closing(Disk(tmp_path, 0)) as disk:
        store = RecipeSpool(Spool(disk, pytest.fail), len(recipes))
        for start in range(0, len(recipes), 500):
            store.add(chunk(recipes[start : start + 500]))
        await until(lambda: not disk.backlog)
        assert store.spool.on_disk and store.spool.in_memory
        for count in range(1, 200):
            centres = rng.sample(range(len(recipes) - 9), count)
            tasks = list({centre + rng.randrange(10) for centre in centres * 3})
            assert store.messages(1, tasks)[0].recipes == [recipes[task] for task in tasks]


@pytest.mark.parametrize(
    "nonsense",
    [
        chunk([b"a", b"b", b"c"]),
        RecipeChunk(1, 1, b"\1", b"a"),
        RecipeChunk(1, -1, b"", b""),
        RecipeChunk(1, 0, b"", b"a"),
        RecipeChunk(1, 2, array("I", [2**32 - 1, 2]).tobytes(), b"a"),
    ],
)
def test_recipes_that_do_not_add_up_are_refused(spool, nonsense):
    with pytest.raises(ProtocolError):
        RecipeSpool(spool, 2).add(nonsense)


def test_interleaved_blobs_can_be_pulled_once_they_are_whole(spool):
    blobs = {1: b"small", 2: random.Random(1).randbytes(2 * PIECE_BYTES + 5), 3: b""}
    store = BlobSpool(spool)
    assert not store.add(BlobPiece(9, 1, 0, 5, b"sm"))
    assert not store.add(BlobPiece(9, 2, 0, len(blobs[2]), blobs[2][:777]))
    assert store.piece(PullBlob(9, 1, 0)).size == store.piece(PullBlob(9, 4, 0)).size == MISSING
    assert store.add(BlobPiece(9, 1, 2, 5, b"all"))
    assert store.add(BlobPiece(9, 3, 0, 0, b""))
    assert store.add(BlobPiece(9, 2, 777, len(blobs[2]), blobs[2][777:]))
    for name, data in blobs.items():
        pieces = [store.piece(PullBlob(9, name, n * PIECE_BYTES)) for n in range(4)]
        assert b"".join(piece.data for piece in pieces) == data
        assert {piece.size for piece in pieces} == {len(data)}


@pytest.mark.parametrize(("offset", "size", "data"), [(0, 4, b"a"), (2, 5, b"a"), (2, 4, b"abc")])
def test_pieces_that_do_not_fit_are_refused(spool, offset, size, data):
    store = BlobSpool(spool)
    store.add(BlobPiece(9, 1, 0, 4, b"ab"))
    with pytest.raises(ProtocolError):
        store.add(BlobPiece(9, 1, offset, size, data))


def test_uploads_come_back_in_order_a_few_at_a_time(spool):
    uploads = [Uploaded(1, [n], [bytes(n * 7)]) for n in range(500)]
    store, read = UploadSpool(spool), []
    for upload in uploads:
        store.add(upload)
    while len(read) < len(store):
        read += store.read(len(read), 2000)
    assert [msgspec.msgpack.decode(raw, type=Uploaded) for raw in read] == uploads


@pytest.mark.parametrize("disk_works", [True, False])
@on_loop
async def test_reads_are_right_before_during_and_after_writes(tmp_path, disk_works):
    rng, failures, whole = random.Random(4), [], b""
    with contextlib.closing(Disk(tmp_path, 0)) as disk:
        if not disk_works:
            tmp_path.rmdir()
        spool = Spool(disk, failures.append)
        for _ in range(100):
            data = rng.randbytes(rng.choice([0, 9, 5000, 100_000, 300_000]))
            spool.append(data)
            whole += data
            if rng.random() < 0.2:
                await until(lambda: not disk.backlog)
            for reach in (10_000, 1_000_000, len(whole)):
                bounds = (rng.randint(max(0, len(whole) - reach), len(whole)) for _ in range(2))
                start, end = sorted(bounds)
                assert spool.read(start, end) == whole[start:end]
        assert len(failures) == (0 if disk_works else 1)


@on_loop
async def test_what_a_full_disk_refused_is_written_when_it_has_room(tmp_path):
    rng, whole = random.Random(5), b""
    with contextlib.closing(Disk(tmp_path, 1 << 30)) as disk:
        spool = Spool(disk, pytest.fail)
        for room in (0, 700_000, 7_000_000):
            with files_limited_to(room):
                for _ in range(20):
                    whole += (data := rng.randbytes(200_000))
                    spool.append(data)
                await until(lambda: not disk.backlog)
                assert disk.stranded >= len(whole) - room
                assert spool.read(0, len(whole)) == whole
        await until(lambda: not disk.stranded and not disk.backlog)
        assert spool.in_memory <= MEMORY_BYTES
        assert spool.read(0, len(whole)) == whole


@on_loop
async def test_a_file_has_no_name_and_closes_with_its_spool(tmp_path):
    def is_open():
        return any(path.resolve().parent == tmp_path for path in Path("/proc/self/fd").iterdir())

    with contextlib.closing(Disk(tmp_path, 0)) as disk:
        spool = Spool(disk, pytest.fail)
        spool.append(bytes(MEMORY_BYTES))
        assert not disk.backlog
        spool.append(b"!")
        await until(lambda: not disk.backlog)
        assert is_open() and not list(tmp_path.iterdir())
        del spool
        await until(lambda: not is_open())


@on_loop
async def test_any_number_of_spools_takes_a_share_of_the_descriptors(tmp_path, monkeypatch):
    monkeypatch.setattr(storage, "most_files", lambda: 3, raising=False)
    rng = random.Random(0)
    with contextlib.closing(Disk(tmp_path, 0)) as disk:
        spools = {Spool(disk, pytest.fail): bytearray() for _ in range(20)}
        for _ in range(5):
            for spool, content in spools.items():
                content += (data := rng.randbytes(MEMORY_BYTES + rng.randrange(1, 9000)))
                spool.append(data)
        await until(lambda: not disk.backlog)
        assert len({spool.file for spool in spools}) == 4
        common = spool.file
        taken = os.fstat(common).st_blocks
        spools = dict(list(spools.items())[1::2])
        await until(lambda: os.fstat(common).st_blocks < 0.6 * taken)
        for spool, content in spools.items():
            a, b, c, d = sorted(rng.sample(range(len(content)), 4))
            await spool.warm([a], [d])
            assert spool.read(0, len(content)) == content
            assert spool.read_each([a, c], [b, d], True) == content[a:b] + content[c:d]
