"""Large values cross in threads, sealed if the cluster is encrypted, and damage is still caught."""

import asyncio
import os
import threading
import tracemalloc

import numpy as np
import pytest

from tests.support.loops import on_loop, until
from tests.support.proxy import Proxy
from tests.worker.rig import Holder, open_files_under, put
from tests.worker.test_transfers import PRIVATE, contents, fill, read_uncached, through
from tidegraph.net.connections import dial
from tidegraph.net.transfer import porters, sealing
from tidegraph.net.transfer.frames import Checksummed, Kind, Request, TransferError, frame
from tidegraph.net.transfer.sealing import Sealed
from tidegraph.protocol.control import Slice
from tidegraph.protocol.wire import PIECE_BYTES
from tidegraph.runtime.worker.slicing import Slicer
from tidegraph.values.pieces import Bundles, Pieces, flatten

both_ways = pytest.mark.parametrize("tls", [False, True])


def ends(secret=b"s" * 32, salt=b"t" * 32):
    return Sealed(secret, salt, is_dialer=True), Sealed(secret, salt, is_dialer=False)


def record(end):
    return memoryview(end.wrap(Kind.WAIT, b"", (0, 0, 0))[0])


def test_a_record_opens_only_in_its_own_place():
    dialer, holder = ends()
    first, second = record(dialer), record(dialer)
    holder.open_header(first)
    wrong = {
        "repeated": (holder, first),
        "moved": (ends()[1], second),
        "reflected": (ends()[0], first),
        "another secret": (ends(secret=bytes(32))[1], first),
        "another salt": (ends(salt=bytes(32))[1], first),
    }
    for end, wire in wrong.values():
        with pytest.raises(TransferError):
            end.open_header(wire)


def test_a_dialer_cannot_make_a_holder_use_a_key_twice():
    assert len({bytes(record(sealing.answer_secret(bytes(32))[0])) for _ in range(5)}) == 5


def test_both_ends_change_keys_together(monkeypatch):
    steady, _ = ends()
    under_one_key = [record(steady) for _ in range(10)]
    monkeypatch.setattr(sealing, "_RECORDS_PER_KEY", 3)
    dialer, holder = ends()
    for number, other in enumerate(under_one_key):
        holder.open_header(wire := record(dialer))
        assert (wire == other) == (number < 3)


@both_ways
@on_loop
async def test_the_network_can_read_values_only_without_tls(tls):
    with Holder(tls=tls) as holder:
        for value, count in enumerate([1, 10_000, 300_000], 1):
            put(holder.store, value, b"confidential" * count)
        async with Proxy(holder.peer.address) as proxy:
            fetcher = holder.fetcher(PRIVATE, share_memory=False)
            assert len(await fetcher.fetch(through(proxy), [1, 2, 3], 30)) == 3
            assert (b"confidential" in proxy.seen) != tls


@on_loop
async def test_a_request_inside_tls_is_not_answered():
    """A porter would write past TLS, in the clear."""

    class Asker(asyncio.Protocol):
        lost = False

        def connection_made(self, transport):
            transport.write(frame(Kind.REQUEST, Request(holder.epoch, holder.worker, [1], "")))

        def connection_lost(self, exc):
            self.lost = True

    with Holder(tls=True) as holder:
        fill(holder, [PIECE_BYTES])
        asker = await dial(holder.peer.address, holder.cluster.worker_ticket(), lambda _: Asker())
        await until(lambda: asker.lost)
        assert not holder.bytes_sent


@both_ways
@pytest.mark.parametrize("where", ["memory", "cache", "disk"])
@on_loop
async def test_the_loop_touches_no_large_values_bytes(tls, where, monkeypatch):
    on_the_loop, kind = [], Sealed if tls else Checksummed

    def watched(method):
        def call(self, first, payload, *rest):
            if threading.current_thread() is loops_thread:
                on_the_loop.append(len(payload))
            return method(self, first, payload, *rest)

        return call

    loops_thread = threading.current_thread()
    for name in ("wrap", "open_payload"):
        monkeypatch.setattr(kind, name, watched(getattr(kind, name)))
    with Holder(tls=tls) as holder:
        values = fill(holder, [3_900_000, 10, porters.HEAVY, PIECE_BYTES])
        if where != "memory":
            await holder.spill([*values])
        if where == "disk":
            monkeypatch.setattr(os, "preadv", read_uncached)
        fetcher = holder.fetcher(PRIVATE, share_memory=False)
        assert contents(await fetcher.fetch(holder.peer, [*values], 30)) == values
    assert 0 < sum(on_the_loop) < 1000


@both_ways
@on_loop
async def test_the_loop_does_the_work_when_every_porter_is_out(tls, monkeypatch):
    monkeypatch.setattr(porters, "_hire", lambda: threading.main_thread().start())  # which raises
    with Holder(tls=tls) as holder:
        values = fill(holder)
        fetcher = holder.fetcher(PRIVATE, share_memory=False)
        assert contents(await fetcher.fetch(holder.peer, [*values], 30)) == values


@on_loop
async def test_a_value_that_finds_no_porter_is_not_given_room_twice(monkeypatch):
    monkeypatch.setattr(porters, "_hire", lambda: threading.main_thread().start())
    with Holder() as holder:
        fill(holder, [size := 16 * PIECE_BYTES])
        fetcher = holder.fetcher(PRIVATE, share_memory=False)
        tracemalloc.start()
        try:
            await fetcher.fetch(holder.peer, [1], 30)
            assert size < tracemalloc.get_traced_memory()[1] < 1.5 * size
        finally:
            tracemalloc.stop()


@on_loop
async def test_a_porters_unforeseen_error_ends_its_connection(monkeypatch):
    monkeypatch.setattr(porters.Porter, "send", lambda *_: 1 / 0)
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    with Holder() as holder:
        fill(holder, [PIECE_BYTES])
        with pytest.raises(TransferError, match="closed the connection"):
            await holder.fetcher(PRIVATE, share_memory=False).fetch(holder.peer, [1], 10)


@both_ways
@pytest.mark.parametrize("damage", ["flip", "drop", "cut"])
@on_loop
async def test_damage_to_a_large_value_fails_the_fetch(tls, damage):
    with Holder(tls=tls) as holder:
        values = fill(holder, [PIECE_BYTES + 5000])
        async with Proxy(holder.peer.address) as proxy:
            fetcher = holder.fetcher(PRIVATE, share_memory=False)
            # The request, each header, payload and tag, and the end.
            places = [20, 80, 500_000, *(PIECE_BYTES + x for x in (80, 120, 150, 3000, 5150))]
            for place in places + [PIECE_BYTES + 5210, PIECE_BYTES + 5240] * tls:
                proxy.tamper = lambda data: data
                assert contents(await fetcher.fetch(through(proxy), [1], 30)) == values
                proxy.seen.clear()

                def tamper(data, place=place):
                    at = place - (len(proxy.seen) - len(data))
                    if not 0 <= at < len(data):
                        return data if at > 0 or damage != "cut" else b""
                    if damage == "cut":
                        asyncio.get_running_loop().call_soon(proxy.cut)
                        return data[:at]
                    middle = bytes([data[at] ^ 4]) if damage == "flip" else b""
                    return data[:at] + middle + data[at + 1 :]

                proxy.tamper = tamper
                with pytest.raises(TransferError):
                    await fetcher.fetch(through(proxy), [1], 0.25)


@both_ways
@on_loop
async def test_a_piece_that_takes_longer_than_the_patience_is_still_progress(tls):
    with Holder(tls=tls) as holder:
        values = fill(holder, [PIECE_BYTES])
        fetcher = holder.fetcher(PRIVATE, share_memory=False)
        async with Proxy(holder.peer.address) as proxy:
            await fetcher.fetch(through(proxy), [], 30)
            proxy.pause = 0.1
            assert contents(await fetcher.fetch(through(proxy), [1], 0.75)) == values


@both_ways
@on_loop
async def test_a_value_that_is_given_up_half_way_does_not_spoil_the_next(tls, tmp_path):
    with Holder(tmp_path, tls) as holder:
        values = fill(holder, [3_000_000, 2_000_000])
        await holder.spill([1])
        with open(*open_files_under(tmp_path), "r+b") as file:
            file.seek(2_500_000)
            file.write(b"damage")
        fetched = await holder.fetcher(PRIVATE, share_memory=False).fetch(holder.peer, [1, 2], 30)
        assert contents(fetched) == {2: values[2]}


@both_ways
@on_loop
async def test_hanging_up_frees_the_porters_of_a_stuck_link(tls):
    def out():
        return len(porters._everyone) - len(porters._idle)

    with Holder(tls=tls) as holder:
        put(holder.store, 1, bytes(64 << 20))
        fetcher = holder.fetcher(PRIVATE, share_memory=False)
        async with Proxy(holder.peer.address) as proxy:
            await fetcher.fetch(through(proxy), [], 30)
            proxy.pause = 3600
            fetching = fetcher.fetch(through(proxy), [1], 3600)
            await until(lambda: out() == 2)
            fetching.cancel()
            await until(lambda: out() == 1)
            holder.servers[0].hang_up()
            await until(lambda: out() == 0)


@pytest.mark.parametrize("piece", [500, 150_000])
@pytest.mark.parametrize("where", ["memory", "cache", "disk"])
@on_loop
async def test_a_bundle_is_the_same_whichever_thread_cuts_it(piece, where, monkeypatch):
    data = np.random.default_rng(0).integers(1, 256, (12, 3, piece), np.uint8)
    with Holder(tls=True) as holder:
        for name, split in enumerate(data, 1):
            pieces = Pieces(np.arange(3), piece * np.arange(4), split.ravel())
            put(holder.store, name, b"".join(flatten(pieces)))
        if where != "memory":
            await holder.spill([5, 6])
        if where == "disk":
            monkeypatch.setattr(os, "preadv", read_uncached)
        slicer = Slicer(holder.store)
        holder.source = lambda _, bundle: slicer.source(bundle)
        holder.read_bundle = lambda *asked: asyncio.gather(slicer.read(*asked))
        wanted = Slice(np.arange(1, 13).tobytes(), np.arange(12, dtype="i4").tobytes(), 1, 3, 10**8)
        fetcher = holder.fetcher(PRIVATE)
        for got in await slicer.fetch(1, wanted), await fetcher.fetch(holder.peer, [1], 30, wanted):
            for part in (1, 2):
                taken = Bundles([contents(got)[1]]).take(part)
                assert taken.data.tobytes() == data[:, part].tobytes()
        holder.store.delete([12])
        assert await slicer.fetch(1, wanted) == {}
        assert await fetcher.fetch(holder.peer, [1], 30, wanted) == {}


@on_loop
async def test_threads_take_turns_at_cutting_many_short_ranges():
    with Holder() as holder:
        pieces = Pieces(np.arange(4), 8192 * np.arange(5), np.ones(4 * 8192, np.uint8))
        for name in range(1, 101):
            put(holder.store, name, b"".join(flatten(pieces)))
        await holder.spill([100])  # or the kernel would gather them
        read, inside, most = holder.store.read_at_once, [], []

        def slowly(ranges, room):
            inside.append(room)
            most.append(len(inside))
            threading.Event().wait(0.02)
            inside.pop()
            return read(ranges, room)

        slicer, names = Slicer(holder.store), np.arange(1, 101)
        wanted = Slice(names.tobytes(), names.astype("i4").tobytes(), 0, 1, 10**8)
        source = await slicer.source(wanted)
        holder.store.read_at_once = slowly
        rooms = [memoryview(bytearray(PIECE_BYTES)) for _ in range(4)]
        await asyncio.gather(*[asyncio.to_thread(list, source.pieces(0, x)) for x in rooms])
        assert most == [1] * 4
