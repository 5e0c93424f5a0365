"""Values crossing real sockets: whole or not at all, and never from the wrong holder."""

import asyncio
import gc
import os
import random
import ssl
import time
from contextlib import ExitStack

import pytest

from tests.support.dialing import new_cluster
from tests.support.loops import on_loop, until
from tests.support.proxy import Proxy
from tests.worker.rig import EPOCH, MEMORY, Holder, content, open_files_under, put
from tidegraph.net.connections import dial
from tidegraph.net.transfer.fetcher import Fetcher, PrivateMemory
from tidegraph.net.transfer.frames import Kind, TransferError, frame, header
from tidegraph.net.transfer.relay import RelayFetcher
from tidegraph.protocol.control import Peer
from tidegraph.protocol.wire import PIECE_BYTES, RelayPiece, RelayRefused
from tidegraph.protocol.worker_io import SpillDamaged
from tidegraph.runtime.worker.store import Store
from tidegraph.values.segments import LARGE, fill_segment

SIZES = [1, 100, LARGE - 1, LARGE, 5000, PIECE_BYTES, PIECE_BYTES + 1, 7, 3_500_000, *[50_000] * 50]
PRIVATE = PrivateMemory(EPOCH)


def fill(holder, sizes=SIZES):
    values = {value: random.Random(value).randbytes(size) for value, size in enumerate(sizes, 1)}
    for value, data in values.items():
        put(holder.store, value, data)
    return values


def contents(fetched):
    return {value: content(stored) for value, stored in fetched.items()}


def through(proxy):
    return Peer(1, proxy.address, "here")


@pytest.mark.parametrize("tls", [False, True])
@pytest.mark.parametrize("share", [False, True])
@pytest.mark.parametrize("spilled", [False, True])
@on_loop
async def test_values_of_every_size_arrive(tls, share, spilled, monkeypatch):
    monkeypatch.delenv("TIDEGRAPH_SHARE_MEMORY", raising=False)
    with Holder(tls=tls) as holder:
        values = fill(holder)
        if spilled:
            await holder.spill(list(values)[::2])
        store = Store(EPOCH, MEMORY, None, print, lambda _: 1)
        for landing in (PRIVATE, store.pool):
            fetcher = holder.fetcher(landing, share_memory=share)
            for _ in range(2):
                assert contents(await fetcher.fetch(holder.peer, [999, *values], 30)) == values
            assert bool(fetcher.bytes_shared) == share
        assert holder.connections == 2
        store.close()


@on_loop
async def test_the_environment_can_force_the_network(monkeypatch):
    monkeypatch.setenv("TIDEGRAPH_SHARE_MEMORY", "0")
    with Holder() as holder:
        fill(holder, [LARGE])
        fetcher = holder.fetcher(PRIVATE)
        await fetcher.fetch(holder.peer, [1], 30)
        assert (fetcher.bytes_shared, fetcher.bytes_received) == (0, LARGE)


@on_loop
async def test_a_shared_value_outlives_its_first_holders_copy(monkeypatch):
    monkeypatch.delenv("TIDEGRAPH_SHARE_MEMORY", raising=False)
    with Holder() as holder:
        values = fill(holder, [PIECE_BYTES])
        store = Store(EPOCH, MEMORY, None, print, lambda _: 1)
        fetched = await holder.fetcher(store.pool).fetch(holder.peer, [1], 30)
        holder.store.delete([1])
        put(holder.store, 2, bytes(PIECE_BYTES))
        assert contents(fetched) == values
        store.close()


@on_loop
async def test_what_cannot_be_shared_is_sent():
    with Holder() as holder:
        values = fill(holder)
        store = Store(EPOCH, MEMORY, None, print, lambda _: 1)
        store.pool._budget = 1
        assert (
            contents(await holder.fetcher(store.pool).fetch(holder.peer, [*values], 30)) == values
        )
        store.close()


@on_loop
async def test_only_the_named_incarnation_of_the_right_cluster_answers():
    with Holder() as holder:
        fill(holder, [10])
        stranger = Fetcher(new_cluster("127.0.0.1:1").worker_ticket(), EPOCH, PRIVATE)
        for fetcher, peer in [
            (holder.fetcher(PRIVATE, epoch=EPOCH + 1), holder.peer),
            (holder.fetcher(PRIVATE), Peer(2, holder.peer.address, "here")),
            (holder.fetcher(PRIVATE), Peer(1, "127.0.0.1:1", "here")),
            (stranger, holder.peer),
        ]:
            with pytest.raises(TransferError) as caught:
                await fetcher.fetch(peer, [1], 30)
            assert not caught.value.timed_out


@pytest.mark.parametrize("damage", ["flip", "drop", "cut"])
@on_loop
async def test_damage_anywhere_fails_the_fetch(damage):
    with Holder() as holder:
        values = fill(holder, [30, LARGE + 50])
        fetcher = holder.fetcher(PRIVATE, share_memory=False)
        async with Proxy(holder.peer.address) as proxy:
            await fetcher.fetch(through(proxy), [], 30)
            proxy.seen.clear()
            await fetcher.fetch(through(proxy), [*values], 30)
            length = len(proxy.seen)
            places = [*range(0, 220, 7), *range(length - 60, length - 1, 7)]
            for place in places if damage != "drop" else places[::13]:
                proxy.tamper = lambda data: data
                assert contents(await fetcher.fetch(through(proxy), [*values], 30)) == values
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
                    await fetcher.fetch(through(proxy), [*values], 0.5)


def read_uncached(fd, buffers, offset, flags=0, preadv=os.preadv):
    """The kernel's answer when nothing is cached. Evicting pages does not always bring it about."""
    if flags & os.RWF_NOWAIT:
        raise BlockingIOError
    return preadv(fd, buffers, offset, flags)


@on_loop
async def test_silence_times_out_but_our_own_stall_and_a_slow_disk_do_not(monkeypatch):
    with Holder() as holder:
        values = fill(holder, [1000])
        fetcher = holder.fetcher(PRIVATE)
        fetching = fetcher.fetch(holder.peer, [1], 1)
        time.sleep(1.2)
        assert contents(await fetching) == values

        await holder.spill([1])
        monkeypatch.setattr(os, "preadv", read_uncached)
        delays = [holder.store._readers.submit(time.sleep, 1.8) for _ in range(2)]
        assert contents(await fetcher.fetch(holder.peer, [1], 1)) == values
        assert any(delay.done() for delay in delays), "the read did not wait for the disk"

        async with Proxy(holder.peer.address) as proxy:
            fetcher = holder.fetcher(PRIVATE)
            await fetcher.fetch(through(proxy), [1], 30)
            proxy.silence()
            with pytest.raises(TransferError) as caught:
                await fetcher.fetch(through(proxy), [1], 0.25)
            assert caught.value.timed_out


@on_loop
async def test_the_pool_is_bounded_and_survives_cancellation():
    with Holder() as holder:
        values = fill(holder, [3_000_000])
        fetcher = holder.fetcher(PRIVATE, share_memory=False, connections=3)
        results = await asyncio.gather(*[fetcher.fetch(holder.peer, [1], 30) for _ in range(10)])
        assert all(contents(result) == values for result in results)
        assert holder.connections == 3
        fetches = [fetcher.fetch(holder.peer, [1], 30) for _ in range(6)]
        await asyncio.sleep(0)
        for fetch in fetches[:-1]:
            fetch.cancel()
        assert contents(await fetches[-1]) == values


@on_loop
async def test_idle_connections_keep_no_tls_buffers_even_without_the_collector():
    def buffers():
        return sum(type(x) is ssl.MemoryBIO for x in gc.get_objects())

    with ExitStack() as stack:
        first = stack.enter_context(Holder(tls=True))
        holders = [stack.enter_context(Holder(cluster=first.cluster)) for _ in range(20)]
        fetcher = first.fetcher(PRIVATE, share_memory=False)
        gc.collect()
        gc.disable()
        stack.callback(gc.enable)
        before = buffers()
        for holder in holders:
            holder.worker = 1 + holders.index(holder)
            holder.peer = Peer(holder.worker, holder.peer.address, "here")
            values = fill(holder, [PIECE_BYTES])
            assert contents(await fetcher.fetch(holder.peer, [1], 30)) == values
        await until(lambda: buffers() <= before + 4)  # the last one may be remembered
        assert all(fetcher.is_connected(x.peer) for x in holders)


@on_loop
async def test_a_cancelled_fetch_gives_its_connection_up_although_its_holder_is_stuck():
    with Holder() as stuck, Holder(cluster=stuck.cluster) as other:
        values = fill(stuck, [LARGE]) | fill(other, [LARGE])
        stuck.read = lambda *_: asyncio.Event().wait()
        fetcher = stuck.fetcher(PRIVATE, share_memory=False, connections=1)
        fetching = fetcher.fetch(stuck.peer, [1], 3600)
        await until(lambda: stuck.connections)
        fetching.cancel()
        await until((following := fetcher.fetch(other.peer, [1], 30)).done)
        assert contents(following.result()) == values


@on_loop
async def test_a_reader_that_stops_reading_stops_the_holder():
    with Holder() as holder:
        put(holder.store, 1, bytes(64 << 20))
        fetcher = holder.fetcher(PRIVATE, share_memory=False)
        async with Proxy(holder.peer.address) as proxy:
            await fetcher.fetch(through(proxy), [], 30)
            proxy.pause = 0.2
            fetching = fetcher.fetch(through(proxy), [1], 30)
            await until(lambda: holder.bytes_sent)
            await asyncio.sleep(0.3)
            assert holder.bytes_sent < 32 << 20
            fetching.cancel()


@pytest.mark.parametrize(
    "nonsense",
    [bytes(100), frame(Kind.REQUEST, "what"), header(Kind.END), header(Kind.SMALL, bytes(5 << 20))],
    ids=range(4),
)
@on_loop
async def test_nonsense_closes_only_its_own_connection(nonsense):
    class Babbler(asyncio.Protocol):
        lost = False

        def connection_made(self, transport):
            transport.write(nonsense)

        def connection_lost(self, exc):
            self.lost = True

    with Holder() as holder:
        values = fill(holder, [10])
        babbler = await dial(
            holder.peer.address, holder.cluster.worker_ticket(), lambda _: Babbler()
        )
        await until(lambda: babbler.lost)
        assert contents(await holder.fetcher(PRIVATE).fetch(holder.peer, [1], 30)) == values


@on_loop
async def test_a_value_damaged_on_disk_is_absent_and_reported(tmp_path):
    with Holder(tmp_path) as holder:
        values = fill(holder, [3_000_000, 500])
        await holder.spill([1, 2])
        with open(*open_files_under(tmp_path), "r+b") as file:
            file.seek(2_500_000)
            file.write(b"damage")
        fetched = await holder.fetcher(PRIVATE).fetch(holder.peer, [1, 2], 30)
        assert contents(fetched) == {2: values[2]}
        assert holder.news == [SpillDamaged([1])]


@on_loop
async def test_the_relay_carries_values_of_every_size():
    async def answer(pull):
        parts = await holder.read(pull.assignments, pull.offset)
        data = b"".join(data for _, data in parts)
        assert len(data) <= PIECE_BYTES
        relay.answered(RelayPiece(pull.ticket, [size for size, _ in parts], data))

    with Holder() as holder:
        values = fill(holder)
        await holder.spill(list(values)[::2])
        relay = RelayFetcher(lambda pull: asyncio.ensure_future(answer(pull)), PRIVATE)
        assert contents(await relay.fetch(holder.peer, [998, *values, 999], 30)) == values

        relay = RelayFetcher(lambda pull: relay.answered(RelayRefused(pull.ticket)), PRIVATE)
        with pytest.raises(TransferError, match="cannot reach"):
            await relay.fetch(holder.peer, [1], 30)
        with pytest.raises(TransferError, match="silent"):
            await RelayFetcher(lambda pull: None, PRIVATE).fetch(holder.peer, [1], 0.25)


@on_loop
async def test_a_segment_that_a_task_has_stamped_as_anothers_value_is_not_adopted(monkeypatch):
    """The holder lets go of the value, and its descriptor goes to a spare, before it is opened."""
    monkeypatch.delenv("TIDEGRAPH_SHARE_MEMORY", raising=False)
    store = Store(EPOCH, MEMORY, None, print, lambda _: 1)
    for landing in (PRIVATE, store.pool):
        with Holder() as holder:
            fill(holder, [LARGE])
            ((spare, _),) = holder.store.pool.lend(2, 1)
            fill_segment(spare, EPOCH, 1, LARGE, [bytes(LARGE)])
            fetcher = holder.fetcher(LateLanding(landing, holder, spare), share_memory=True)
            assert contents(await fetcher.fetch(holder.peer, [1], 30)) == {}
    store.close()


class LateLanding:
    def __init__(self, landing, holder, spare):
        self._landing, self._holder, self._spare = landing, holder, spare

    def adopt(self, pid, fd, *rest):
        self._holder.store.delete([1])
        os.dup2(self._spare, fd)
        return self._landing.adopt(pid, fd, *rest)
