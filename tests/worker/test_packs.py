"""Packs are written from a real store, to folders that a real scheduler's part makes."""

import asyncio
import os
import threading

import pytest

from tidegraph.protocol.wire import PIECE_BYTES
from tidegraph.runtime.checkpoints.folders import Folders
from tidegraph.runtime.checkpoints.packs import PackName
from tidegraph.runtime.checkpoints.places import SharedFolder
from tidegraph.runtime.checkpoints.transfers import PackTransfers
from tidegraph.runtime.worker.store import Store
from tidegraph.values.segments import view_of

EPOCH, GRAPH, PACK = 5, 7, 9


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


def scenario(play, root, patience=60.0):
    async def run():
        folders = Folders(root, EPOCH, delay=0)
        folders.expect(GRAPH)
        await until(lambda: os.listdir(root))
        store = Store(EPOCH, 1 << 30, None, lambda _: None, lambda _: 1)
        try:
            packs = PackTransfers(SharedFolder(root), EPOCH, store.pool, patience, [b"key"])
            await play(folders, store, packs)
        finally:
            store.close()

    asyncio.run(run())


def test_values_are_saved_from_memory_and_from_disk(tmp_path):
    sizes = [1, PIECE_BYTES, 2 * PIECE_BYTES + 1] * 2
    values = {name: os.urandom(size) for name, size in enumerate(sizes, 1)}

    async def play(_, store, packs):
        store.add(values)
        store.spill(1, [4, 5, 6])
        await until(lambda: store.has_spilled)
        store.evict([4, 5, 6])
        assert await packs.save(GRAPH, PACK, list(values), store.pieces_of)
        restored = await packs.restore(GRAPH, PACK, [*values, 99])
        assert {name: bytes(view_of(stored)) for name, stored in restored.items()} == values
        assert not await packs.save(GRAPH, PACK + 1, [98, 99], store.pieces_of)
        assert [path.name for path in tmp_path.glob("*/*")] == [f"{PACK}.pack"]

    scenario(play, tmp_path)


def test_a_value_that_cannot_be_had_is_left_out_and_the_rest_are_saved(tmp_path):
    values = {1: b"first", 2: os.urandom(PIECE_BYTES + 1), 3: b"third"}

    async def play(_, store, packs):
        def pieces_of(value):
            yield from store.pieces_of(value)
            if value == 2:
                raise OSError("the rest cannot be read back")

        store.add(values)
        for pack, names in enumerate(([99, 1, 2, 3], [1, 3, 2]), PACK):
            assert await packs.save(GRAPH, pack, names, pieces_of) == {1, 3}
            restored = await packs.restore(GRAPH, pack, names)
            assert {x: bytes(view_of(y)) for x, y in restored.items()} == {1: b"first", 3: b"third"}

    scenario(play, tmp_path)


def test_a_folder_that_is_not_yet_due_is_made_for_a_save(tmp_path):
    async def run():
        folders = Folders(tmp_path, EPOCH, delay=3600)
        for graph in (GRAPH, GRAPH + 1):
            folders.expect(graph)
        folders.remove(GRAPH + 1)
        for graph in (GRAPH + 1, GRAPH, GRAPH):
            folders.hurry(graph)
        await until(lambda: os.listdir(tmp_path))
        assert os.listdir(tmp_path) == [f"{EPOCH}-{GRAPH}"]

    asyncio.run(run())


def test_no_damage_to_a_pack_gives_a_wrong_value(tmp_path):
    values = {1: b"first", 2: b"second"}
    path = PackName(EPOCH, GRAPH, PACK).path(tmp_path)

    async def play(_, store, packs):
        store.add(values)
        assert await packs.save(GRAPH, PACK, list(values), store.pieces_of)
        whole = path.read_bytes()
        for at, byte in enumerate(whole):
            for damaged in whole[:at], whole[:at] + bytes([byte ^ 1]) + whole[at + 1 :]:
                path.write_bytes(damaged)
                try:
                    restored = await packs.restore(GRAPH, PACK, list(values))
                except OSError:
                    continue
                assert len(restored) == 1
                assert all(stored == values[name] for name, stored in restored.items())
        path.write_bytes(whole)
        with pytest.raises(OSError, match="another pack"):
            path.rename(PackName(EPOCH, GRAPH, PACK + 1).path(tmp_path))
            await packs.restore(GRAPH, PACK + 1, [1])

    scenario(play, tmp_path)


def test_a_pack_that_no_worker_wrote_is_refused(tmp_path):
    async def play(_, store, packs):
        forger = PackTransfers(SharedFolder(tmp_path), EPOCH, store.pool, 60.0, [b"a guess"])
        assert await forger.save(GRAPH, PACK, [1], lambda _: [memoryview(b"a pickle")])
        with pytest.raises(OSError, match="forged"):
            await packs.restore(GRAPH, PACK, [1])

    scenario(play, tmp_path)


@pytest.mark.parametrize("late_for", ["its patience", "its graph"])
def test_a_late_writer_fails_and_leaves_nothing(tmp_path, late_for):
    hanging, released = threading.Event(), threading.Event()

    def hang(_):
        hanging.set()
        released.wait(60)
        yield memoryview(b"late")

    async def play(folders, _, packs):
        saving = asyncio.ensure_future(packs.save(GRAPH, PACK, [1], hang))
        await until(hanging.is_set)
        if late_for == "its graph":
            folders.remove(GRAPH)
            await until(lambda: not os.listdir(tmp_path))
        else:
            await saving
        released.set()
        assert not await saving
        await until(lambda: not list(tmp_path.glob("*/*")))

    scenario(play, tmp_path, patience=60.0 if late_for == "its graph" else 0.5)


def test_syncs_of_names_hold_up_no_writer(tmp_path, monkeypatch):
    """Nor does a pack count as saved before them."""
    synced, release = [], threading.Event()

    def sync_folder(folder):
        release.wait(120)
        synced.append(folder)

    async def play(_, store, packs):
        store.add({1: b"one"})
        saves = [asyncio.create_task(packs.save(GRAPH, n, [1], store.pieces_of)) for n in range(6)]
        try:
            await until(lambda: len(list(tmp_path.glob("*/*.pack"))) == len(saves))
            assert not any(save.done() for save in saves)
        finally:
            release.set()
        assert all(await asyncio.gather(*saves))

    monkeypatch.setattr("tidegraph.runtime.checkpoints.places.sync_folder", sync_folder)
    scenario(play, tmp_path)
    assert set(synced) == {*tmp_path.iterdir(), tmp_path, tmp_path.parent}
