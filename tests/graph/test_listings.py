import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

from fsspec.asyn import AsyncFileSystem
from zarr.core.sync import sync

from tidegraph.integrations.fsspec import listings


class Remote(AsyncFileSystem):
    cachable = False

    def invalidate_cache(self, path=None):
        self.dircache.clear()


def test_a_listing_is_not_dropped_under_code_that_has_just_seen_it(monkeypatch):
    async def ls():
        assert "a" in remote.dircache
        has_seen.set()
        is_forgotten.wait(0.3)
        return remote.dircache["a"]

    monkeypatch.setattr(listings, "_PATIENCE", 60)
    remote, has_seen, is_forgotten = Remote(), threading.Event(), threading.Event()
    remote.dircache["a"] = ["b"]
    listing = asyncio.run_coroutine_threadsafe(ls(), remote.loop)
    assert has_seen.wait(60)
    listings.forget([remote])
    assert "a" not in remote.dircache
    is_forgotten.set()
    assert listing.result() == ["b"]


def test_nor_under_code_on_zarrs_event_loop(monkeypatch):
    async def ls():
        assert "a" in remote.dircache
        has_seen.set()
        is_forgotten.wait(0.3)
        return remote.dircache["a"]

    monkeypatch.setattr(listings, "_PATIENCE", 60)
    remote, has_seen, is_forgotten = Remote(asynchronous=True), threading.Event(), threading.Event()
    remote.dircache["a"] = ["b"]
    with ThreadPoolExecutor(1) as pool:
        listing = pool.submit(sync, ls())
        assert has_seen.wait(60)
        listings.forget([remote])
        assert "a" not in remote.dircache
        is_forgotten.set()
        assert listing.result() == ["b"]
