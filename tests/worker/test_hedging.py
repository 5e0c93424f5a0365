"""A small fetch that is slow also tries the relay, which can only make it end sooner."""

import asyncio
import contextlib

import pytest

from tests.support.loops import on_loop, until
from tests.support.proxy import Proxy
from tests.worker.rig import EPOCH, Holder, put
from tidegraph.net.transfer.fetcher import PrivateMemory
from tidegraph.net.transfer.frames import TransferError
from tidegraph.net.transfer.hedge import HedgedFetcher
from tidegraph.net.transfer.relay import RelayFetcher
from tidegraph.protocol.control import Peer
from tidegraph.protocol.wire import RelayPiece, RelayRefused

PRIVATE = PrivateMemory(EPOCH)
FOR_EVER = 3600


class Routes:
    """A holder behind a proxy, and a relay whose pulls the test answers."""

    def __init__(self, holder, proxy):
        put(holder.store, 1, b"direct")
        self.holder, self.proxy, self.pulls = holder, proxy, []
        self.peer = Peer(1, proxy.address, "there")
        self.direct = holder.fetcher(PRIVATE)
        self.relay = RelayFetcher(self.pulls.append, PRIVATE)
        self.hedged = HedgedFetcher(self.direct, self.relay)

    def fetch(self, patience=FOR_EVER, peer=None):
        return asyncio.ensure_future(self.hedged.fetch(peer or self.peer, [1], patience))

    async def silence(self):
        await self.direct.fetch(self.peer, [1], FOR_EVER)
        self.proxy.silence()

    async def answer(self, refuse=False):
        await until(lambda: self.pulls)
        pull = self.pulls.pop(0)
        assert pull.hedge
        piece = RelayPiece(pull.ticket, [7], b"relayed")
        self.relay.answered(RelayRefused(pull.ticket) if refuse else piece)


@contextlib.asynccontextmanager
async def two_routes():
    with Holder() as holder:
        async with Proxy(holder.peer.address) as proxy:
            routes = Routes(holder, proxy)
            yield routes
            routes.direct.close()
            routes.hedged.close()


@on_loop
async def test_a_slow_handshake_is_overtaken_and_still_leaves_a_connection():
    async with two_routes() as routes:
        routes.proxy.pause = 0.3
        fetch = routes.fetch()
        await routes.answer()
        assert await fetch in ({1: b"relayed"}, {1: b"direct"})
        routes.proxy.pause = 0
        await until(lambda: routes.direct.is_connected(routes.peer))
        assert await routes.fetch() == {1: b"direct"}
        assert routes.holder.connections == 1


@on_loop
async def test_a_stuck_connection_gets_no_second_until_the_relay_fails_too():
    async with two_routes() as routes:
        await routes.silence()
        for _ in range(3):
            fetch = routes.fetch()
            await routes.answer()
            assert await fetch == {1: b"relayed"}
        assert routes.holder.connections == 1
        fetch = routes.fetch()
        await routes.answer(refuse=True)
        assert await fetch == {1: b"direct"}


@on_loop
async def test_without_the_relay_a_fetch_fails_as_it_would_have():
    async with two_routes() as routes:
        await routes.silence()
        fetch = routes.fetch(patience=1)
        await routes.answer(refuse=True)
        with pytest.raises(TransferError, match="is silent") as caught:
            await fetch
        assert caught.value.timed_out


@on_loop
async def test_few_pulls_are_outstanding_even_if_their_fetches_have_ended():
    async with two_routes() as routes:
        routes.proxy.tamper = lambda data: b""
        peers = [Peer(worker, routes.proxy.address, "there") for worker in range(1, 11)]
        fetches = [routes.fetch(peer=peer) for peer in peers]
        await until(lambda: len(routes.pulls) == 4)
        for fetch in fetches:
            fetch.cancel()
        last = routes.fetch()
        await asyncio.sleep(0.3)
        assert len(routes.pulls) == 4
        for _ in range(5):
            await routes.answer()
        assert await last == {1: b"relayed"}
        assert not routes.pulls
