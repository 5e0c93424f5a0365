"""Spools give back what they were given, from memory and from disk."""

import contextlib
import random
import time
from array import array
from pathlib import Path

import msgspec
import pytest

from tidegraph.net.failures import ProtocolError
from tidegraph.protocol.wire import MISSING, PIECE_BYTES, BlobPiece, PullBlob, RecipeChunk, Uploaded
from tidegraph.runtime.scheduler.spools import (
    MEMORY_BYTES,
    BlobSpool,
    Disk,
    RecipeSpool,
    Spool,
    UploadSpool,
)


@pytest.fixture
def disk(tmp_path):
    with contextlib.closing(Disk(tmp_path)) as disk:
        yield disk


def chunk(recipes):
    return RecipeChunk(1, len(recipes), array("I", map(len, recipes)).tobytes(), b"".join(recipes))


@pytest.mark.parametrize("longest", [10, 1000, 30_000])
def test_any_tasks_get_their_own_recipes(disk, longest):
    rng = random.Random(longest)
    recipes = [rng.randbytes(rng.randrange(longest)) for _ in range(1000)]
    spool = RecipeSpool(disk, len(recipes))
    for start in range(0, 1000, 130):
        spool.add(chunk(recipes[start : start + 130]))
    for tasks in ([0], [999], [999, 0], range(400, 450), rng.sample(range(1000), 600)):
        messages = spool.messages(70, list(tasks))
        found = {run: r for m in messages for run, r in enumerate(m.recipes, m.first)}
        assert found == {run: recipes[task] for run, task in enumerate(tasks, 70)}
        assert all(sum(map(len, m.recipes)) < PIECE_BYTES + longest for m in messages)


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
def test_recipes_that_do_not_add_up_are_refused(disk, nonsense):
    with pytest.raises(ProtocolError):
        RecipeSpool(disk, 2).add(nonsense)


def test_interleaved_blobs_can_be_pulled_once_they_are_whole(disk):
    blobs = {1: b"small", 2: random.Random(1).randbytes(2 * PIECE_BYTES + 5), 3: b""}
    spool = BlobSpool(disk)
    assert not spool.add(BlobPiece(9, 1, 0, 5, b"sm"))
    assert not spool.add(BlobPiece(9, 2, 0, len(blobs[2]), blobs[2][:777]))
    assert spool.piece(PullBlob(9, 1, 0)).size == spool.piece(PullBlob(9, 4, 0)).size == MISSING
    assert spool.add(BlobPiece(9, 1, 2, 5, b"all"))
    assert spool.add(BlobPiece(9, 3, 0, 0, b""))
    assert spool.add(BlobPiece(9, 2, 777, len(blobs[2]), blobs[2][777:]))
    for name, data in blobs.items():
        pieces = [spool.piece(PullBlob(9, name, n * PIECE_BYTES)) for n in range(4)]
        assert b"".join(piece.data for piece in pieces) == data
        assert {piece.size for piece in pieces} == {len(data)}


@pytest.mark.parametrize(("offset", "size", "data"), [(0, 4, b"a"), (2, 5, b"a"), (2, 4, b"abc")])
def test_pieces_that_do_not_fit_are_refused(disk, offset, size, data):
    spool = BlobSpool(disk)
    spool.add(BlobPiece(9, 1, 0, 4, b"ab"))
    with pytest.raises(ProtocolError):
        spool.add(BlobPiece(9, 1, offset, size, data))


def test_uploads_come_back_in_order_a_few_at_a_time(disk):
    uploads = [Uploaded(1, [n], [bytes(n * 7)]) for n in range(500)]
    spool, read = UploadSpool(disk), []
    for upload in uploads:
        spool.add(upload)
    while len(read) < len(spool):
        read += spool.read(len(read), 2000)
    assert [msgspec.msgpack.decode(raw, type=Uploaded) for raw in read] == uploads


def test_a_file_has_no_name_and_closes_with_its_spool(disk, tmp_path):
    def is_open():
        return any(path.resolve().parent == tmp_path for path in Path("/proc/self/fd").iterdir())

    spool = Spool(disk)
    spool.append(bytes(MEMORY_BYTES))
    assert not is_open()
    spool.append(b"!")
    assert is_open() and not list(tmp_path.iterdir())
    del spool
    deadline = time.monotonic() + 30
    while is_open():
        assert time.monotonic() < deadline
        time.sleep(0.01)
