"""Processor seconds for each GB that is stored, made in an executor's heap, moved or spilled.

Run as ``python -m benchmarks.parts.byte_costs [storing] [allocating] [moving] [spilling]``.
Figures are medians of five runs. For ``allocating``, set ``heap.HUGE_PAGES`` as a worker does.
"""

import asyncio
import multiprocessing
import os
import sys
import time
from collections.abc import Awaitable, Callable
from functools import partial
from multiprocessing.connection import Connection
from typing import Any

import numpy as np
import uvloop

from tests.support.dialing import new_cluster
from tests.worker.rig import EPOCH, MEMORY, Holder
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.transfer.fetcher import Fetcher
from tidegraph.protocol.control import Peer
from tidegraph.runtime.executor import heap
from tidegraph.runtime.worker.store import Store
from tidegraph.values.headers import PIECES
from tidegraph.values.segments import fill_segment, read_segment

SIZES = 300_000, 1_000_000, 4_000_000, 4_300_000, 33_000_000
BATCH = 33_000_000
ROUNDS = 6


def _clocks() -> list[float]:
    return [time.process_time(), time.thread_time()]


async def _cost(
    batch: Callable[[], Awaitable[object]], size: int, clocks: Callable[[], list[float]] = _clocks
) -> Any:
    samples = []
    for _ in range(6):
        before = np.array(clocks())
        for _ in range(ROUNDS):
            await batch()
        samples.append((clocks() - before) / (ROUNDS * len(_names(size)) * size / 1e9))
    return np.median(samples[1:], axis=0)


def _names(size: int) -> list[int]:
    return list(range(size, size + BATCH // size))


def _put(store: Store, name: int, data: bytes) -> int:
    (fd, _), *others = store.pool.lend(1, 2)
    store.pool.take_back(others)
    os.close(store.pool.open_for(1, fd, writable=True))
    fill_segment(fd, EPOCH, name, len(data), [data])
    store.add({name: store.pool.hold(fd, len(data))})
    return fd


async def storing() -> None:
    """Write a value as an executor does, map it, touch each page, and free it."""
    store = Store(EPOCH, MEMORY, None, print, lambda _: 1)

    async def batch(data: bytes) -> None:
        for name in _names(size := len(data)):
            fd = _put(store, name, data)
            mapped: Any = read_segment(os.getpid(), fd, EPOCH, name, size)
            np.frombuffer(mapped, "u1")[::4096].sum()
            del mapped
            store.delete([name])

    for size in SIZES:
        cost, _ = await _cost(partial(batch, os.urandom(size)), size)
        print(f"storing {size / 1e6} MB: {cost:.2f}")


async def allocating() -> None:
    """Make eight chunks and their sum, and free them, beside the same in arrays that exist."""
    heap.tune()
    heap.allow(MEMORY // 4)

    async def batch(size: int, rooms: list[Any]) -> None:
        for _ in _names(size):
            chunks = [np.empty(size // 8) if room is None else room for room in rooms]
            for chunk in chunks:
                chunk.fill(1)
                chunks[0] += chunk

    for size in SIZES[2:]:
        new, _ = await _cost(partial(batch, size, [None] * 8), size)
        old, _ = await _cost(partial(batch, size, [np.empty(size // 8) for _ in range(8)]), size)
        print(f"allocating {size / 1e6} MB: {new / 8:.3f}, of which arithmetic {old / 8:.3f}")


def _hold(cluster: ClusterFile, pipe: Connection) -> None:
    async def serve() -> None:
        with Holder(cluster=cluster) as holder:
            for size in SIZES:
                for name in _names(size):
                    _put(holder.store, name, b"x" * size)
            pipe.send(holder.peer)
            while await asyncio.to_thread(pipe.recv):
                pipe.send(_clocks())

    uvloop.run(serve())


async def moving() -> None:
    """From one process's segments into another's, over loopback, with getting and freeing them."""

    async def batch(fetcher: Fetcher[Any], peer: Peer, names: list[int]) -> None:
        assert len(await fetcher.fetch(peer, names, 30)) == len(names)

    def clocks(pipe: Connection) -> list[float]:
        pipe.send(True)
        return [*np.add(pipe.recv(), _clocks()), time.perf_counter()]

    for tls in (False, True):
        cluster, (ours, theirs) = new_cluster("127.0.0.1:1", tls), multiprocessing.Pipe()
        multiprocessing.get_context("spawn").Process(target=_hold, args=(cluster, theirs)).start()
        peer, store = ours.recv(), Store(EPOCH, MEMORY, None, print, lambda _: 1)
        fetcher = Fetcher(cluster.worker_ticket(), EPOCH, store.pool, share_memory=False)
        for size in SIZES:
            fetch = partial(batch, fetcher, peer, _names(size))
            cost, loops, wall = await _cost(fetch, size, partial(clocks, ours))
            print(
                f"moving {size / 1e6} MB, {'encrypted' if tls else 'plain'}: {cost:.2f} at both "
                f"ends, {loops:.2f} on their event loops, {1 / wall:.1f} GB/s"
            )
        fetcher.close()
        ours.send(False)


async def spilling() -> None:
    """Write values that exist to a spill file, and delete them."""

    async def batch(holder: Holder, values: dict[int, Any]) -> None:
        holder.store.add(values)
        await holder.spill([*values])
        holder.store.delete([*values])

    for size in SIZES[2::2]:
        for kind, first in (("values", 0), ("splits", PIECES)):
            with Holder() as holder:
                for name in _names(size):
                    _put(holder.store, name, bytes([first]) * size)
                cost, _ = await _cost(partial(batch, holder, values := {**holder.memory}), size)
            values.clear()
            print(f"spilling {kind} of {size / 1e6} MB: {cost:.2f}")


if __name__ == "__main__":
    for part in (storing, moving, spilling, allocating):
        if part.__name__ in sys.argv[1:] or not sys.argv[1:]:
            uvloop.run(part())
