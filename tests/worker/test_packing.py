"""Pieces are compressed only where that pays, and arrive whole or not at all."""

import random
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from tests.support.loops import on_loop
from tests.support.proxy import Proxy
from tests.worker.rig import Holder, put
from tests.worker.test_transfers import PRIVATE, contents, through
from tidegraph.net.transfer import packing, porters
from tidegraph.net.transfer.frames import TransferError
from tidegraph.net.transfer.packing import Pace, Packer, SpareCores
from tidegraph.protocol.names import BALLAST
from tidegraph.protocol.wire import PIECE_BYTES

FIELD = (np.sin(np.arange(1_500_000) / 999) * 9 + 280).round(1).astype("f4").tobytes()
NOISE = random.Random(0).randbytes(2 * PIECE_BYTES)
VALUES = {
    1: FIELD,
    2: FIELD[: PIECE_BYTES + 1],
    3: b"small",
    4: FIELD[: 2 * PIECE_BYTES - 4],
    5: bytes(3 * PIECE_BYTES + 600_001),  # several frames come in one read
    6: FIELD[:PIECE_BYTES] + NOISE + FIELD,
}


@pytest.fixture
def slow_link(monkeypatch):
    monkeypatch.setattr(Pace, "read", lambda *_: 1e-3)


def filled(holder):
    for value, data in VALUES.items():
        put(holder.store, value, data)
    return holder


@pytest.mark.usefixtures("slow_link")
@pytest.mark.parametrize("tls", [False, True])
@pytest.mark.parametrize("has_porter", [False, True])
@on_loop
async def test_packed_values_arrive_whole_in_fewer_bytes(tls, has_porter, monkeypatch):
    if not has_porter:
        monkeypatch.setattr("tidegraph.net.transfer.fetcher.lend", lambda *_: None)
    with filled(Holder(tls=tls)) as holder:
        await holder.spill([4, 6])
        async with Proxy(holder.peer.address) as proxy:
            fetcher = holder.fetcher(PRIVATE, share_memory=False, idle_slots=lambda: 1)
            assert contents(await fetcher.fetch(through(proxy), [*VALUES], 30)) == VALUES
            total = sum(map(len, VALUES.values()))
            assert total <= fetcher.bytes_received < total + 100
            assert 0 < len(proxy.seen) - (total - fetcher.bytes_packed_away) < 20_000
            assert len(proxy.seen) < total / 2


@pytest.mark.usefixtures("slow_link")
@pytest.mark.parametrize("why", ["busy reader", "busy holder", "one machine", "ballast"])
@on_loop
async def test_nothing_is_packed_even_for_a_slow_link(why, monkeypatch):
    monkeypatch.delenv("TIDEGRAPH_SHARE_MEMORY", raising=False)
    with Holder() as holder:
        put(holder.store, value := BALLAST if why == "ballast" else 1, FIELD)
        await holder.spill([value])
        holder.spare_cores = SpareCores(lambda: why != "busy holder")
        fetcher = holder.fetcher(
            PRIVATE, share_memory=why == "one machine", idle_slots=lambda: why != "busy reader"
        )
        assert contents(await fetcher.fetch(holder.peer, [value], 30)) == {value: FIELD}
        assert (fetcher.bytes_received, fetcher.bytes_packed_away) == (len(FIELD), 0)


@pytest.mark.usefixtures("slow_link")
@pytest.mark.parametrize("tls", [False, True])
@on_loop
async def test_damage_to_a_packed_piece_fails_the_fetch(tls):
    with filled(Holder(tls=tls)) as holder:
        async with Proxy(holder.peer.address) as proxy:
            fetcher = holder.fetcher(PRIVATE, share_memory=False, idle_slots=lambda: 1)
            await fetcher.fetch(through(proxy), [1], 30)
            assert fetcher.bytes_packed_away
            proxy.tamper = lambda x: x[:500] + bytes([x[500] ^ 1]) + x[501:] if x[500:] else x
            with pytest.raises(TransferError, match="corrupt"):
                await fetcher.fetch(through(proxy), [1], 30)


@pytest.mark.parametrize("wrong", ["longer", "shorter", "cut", "empty", "garbled"])
def test_a_piece_that_is_not_what_its_frame_says_is_refused(wrong):
    packed = packing.pack(memoryview(FIELD)[: porters.HEAVY])
    garbled = packed[:16] + b"\xff" * (len(packed) - 16)
    packed = {"cut": packed[:-1], "empty": b"", "garbled": garbled}.get(wrong, packed)
    room = bytearray(porters.HEAVY + {"longer": -8, "shorter": 8}.get(wrong, 0))
    with pytest.raises(TransferError):
        packing.unpack(memoryview(packed), memoryview(room))


class Link:
    """A socket whose kernel has counted a piece at these rates before each reading."""

    def __init__(self, rate, readers_rate=1e15):
        self.rate, self.readers_rate, self.counts = rate, readers_rate, np.zeros(3)

    def getsockopt(self, *_):
        unread = 1e6 / self.readers_rate
        self.counts += PIECE_BYTES * np.array([1, 1e6 / self.rate + unread, unread])
        return packing._TCP_INFO.pack(*map(int, self.counts))


@pytest.fixture
def tries(monkeypatch):
    """Packing takes a millisecond, and leaves as much of a piece as the first item says."""
    made = [0.6]

    def pack(piece):
        made.append(piece)
        return bytes(int(made[0] * len(piece)))

    monkeypatch.setattr(packing, "pack", pack)
    monkeypatch.setattr(packing, "time", SimpleNamespace(monotonic=lambda: len(made) / 1000))
    return made


def packed_of(count, packer, link):
    piece, cores = memoryview(FIELD)[:PIECE_BYTES], SpareCores(lambda: 1)
    return sum(bool(packer.packed(piece, link, cores)) for _ in range(count))


@pytest.mark.parametrize(
    ("link", "left", "least", "most_tries"),
    [
        ((5e6,), 0.6, 299, 299),
        ((200e6,), 0.6, 280, 300),
        ((400e6,), 0.6, 0, 15),  # which is as quick as packing
        ((5e6,), 0.999, 0, 15),
        ((3e9,), 0.1, 0, 0),
        ((3e9, 5e6), 0.1, 0, 0),  # its reader is what is slow
    ],
)
def test_packing_goes_on_only_while_it_pays(link, left, least, most_tries, tries):
    tries[0] = left
    assert least <= packed_of(300, Packer(), Link(*link)) <= len(tries) - 1 <= most_tries


@pytest.mark.usefixtures("tries")
def test_packing_follows_a_link_that_changes():
    packer, link = Packer(), Link(3e9)
    assert not packed_of(1000, packer, link)
    link.rate = 50e6
    packed_of(50, packer, link)
    assert packed_of(100, packer, link) == 100
    link.rate = 3e9
    packed_of(200, packer, link)
    assert not packed_of(100, packer, link)


def test_no_more_threads_pack_than_slots_are_idle():
    cores, entered = SpareCores(lambda: 2), threading.Event()

    def third():
        with cores:
            entered.set()

    with cores:
        with cores:
            threading.Thread(target=third).start()
            assert not entered.wait(0.1)
        assert entered.wait(30)


@on_loop
async def test_the_kernels_counts_are_where_they_are_looked_for(monkeypatch):
    seen, read = [], Pace.read

    def watched(pace, sock):
        seen.append((read(pace, sock), pace._last)[1])
        return 0.0

    monkeypatch.setattr(Pace, "read", watched)
    with Holder() as holder:
        put(holder.store, 1, FIELD)
        fetcher = holder.fetcher(PRIVATE, share_memory=False, idle_slots=lambda: 1)
        for _ in range(2):
            await fetcher.fetch(holder.peer, [1], 30)
    acked, micros = seen[len(seen) // 2]
    assert len(FIELD) < acked < len(FIELD) + 5000
    assert 0 <= micros < 60e6
