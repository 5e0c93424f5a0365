"""What a worker's parts cost, without a scheduler: executors, shared memory and transfers.

Run as ``python -m benchmarks.parts.worker_costs [tiny] [chunks] [confinement] [transfers]``.
Each figure is the median of five runs, unless it says otherwise.
"""

import asyncio
import multiprocessing
import operator
import os
import socket
import statistics
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import uvloop

from tests.support.dialing import new_cluster
from tests.worker.rig import EPOCH, MEMORY, Bench, Holder, Loaded, put
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.transfer.fetcher import Fetcher
from tidegraph.protocol.wire import Welcome
from tidegraph.protocol.worker_io import Execute
from tidegraph.runtime.executor.messages import Start
from tidegraph.runtime.worker.config import WorkerConfig
from tidegraph.runtime.worker.protection import Protection
from tidegraph.runtime.worker.store import Store

MB = 1_000_000


async def median_seconds(run: Callable[[], Awaitable[object]]) -> float:
    await run()
    samples = []
    for _ in range(5):
        start = time.perf_counter()
        await run()
        samples.append(time.perf_counter() - start)
    return statistics.median(samples)


class Chain:
    """Tasks that each read the one before, in batches. Values are deleted once they are read."""

    def __init__(self, bench: Bench, first: Any, step: Any, length: int, batch: int) -> None:
        dsk = {("x", i): (*step, ("x", i - 1)) if i else first for i in range(length)}
        self.bench = bench
        self.graph: Loaded = bench.load(dsk)
        self.batches = []
        for start in range(0, length, batch):
            keys = list(dsk)[start : start + batch]
            columns = (self.graph.tasks, self.graph.names, self.graph.inputs)
            self.batches.append([[column[key] for key in keys] for column in columns])

    async def in_executor(self) -> None:
        bench, graph = self.bench, self.graph
        for columns in self.batches:
            while columns[0]:
                bench.news.clear()
                bench.slot.execute(Execute(0, 0, graph.id, *columns), graph.recipes, graph.preamble)
                await bench.settled(len(columns[0]))
                done = bench.reported("assignments")
                bench.store.delete([done[0] - 1, *done[:-1]])
                columns = [column[len(done) :] for column in columns]
        bench.store.delete(done)


async def tiny() -> None:
    for batch, length in ((1, 2000), (16, 20_000), (256, 100_000)):
        async with Bench() as bench:
            chain = Chain(bench, (int,), (operator.add, 1), length, batch)
            child = psutil.Process(await bench.call(os.getpid))
            theirs, ours = sum(child.cpu_times()[:2]), time.process_time()
            wall = await median_seconds(chain.in_executor)
            theirs, ours = sum(child.cpu_times()[:2]) - theirs, time.process_time() - ours
        each = 1e6 / length
        print(
            f"batches of {batch}: {wall * each:.1f} us a task (CPU: executor "
            f"{theirs / 6 * each:.1f}, driver {ours / 6 * each:.1f})"
        )


def _arithmetic(x: Any) -> Any:
    return np.sqrt(x * x + 1) - x * 0.5


async def chunks() -> None:
    for size, length in ((MB, 300), (10 * MB, 40), (100 * MB, 6)):
        for name, step in (("x + 1", (operator.add, 1)), ("arithmetic", (_arithmetic,))):
            times = {}
            for variant in ("executor", "fresh segments"):
                async with Bench() as bench:
                    if variant == "fresh segments":
                        bench.store.pool.idle_limit = 0
                    chain = Chain(bench, (np.ones, size // 8), step, length, 1)
                    times[variant] = await median_seconds(chain.in_executor)
            figures = ", ".join(f"{how} {1e3 * t / length:.2f}" for how, t in times.items())
            print(f"{size // MB} MB, {name}, ms a task: {figures}")


async def confinement() -> None:
    """The time to a new client's first result, which includes starting its executor."""
    with tempfile.TemporaryDirectory() as folder:
        (file := Path(folder, "cluster.json")).touch()
        seconds: dict[bool, list[float]] = {False: [], True: []}
        async with Bench() as bench:
            await bench.call(int)
            for client in range(2, 202):
                config = WorkerConfig(file, confine=bool(client % 2))
                policy, _ = Protection(config).policy(
                    Welcome(EPOCH, 1, 15, "", "", str(file)), None
                )
                bench.executors.start = Start(EPOCH, policy)
                began = time.perf_counter()
                await bench.call(int, client=client)
                seconds[config.confine].append(time.perf_counter() - began)
                bench.executors.retire(client - 1)
    for confined, times in seconds.items():
        least, median = 1e3 * min(times), 1e3 * statistics.median(times)
        print(f"confined={confined}: least {least:.1f} ms, median {median:.1f} ms")


_SIZES = {1: 100, **dict.fromkeys(range(100, 132), MB), 2: 100 * MB}


def _hold(cluster: ClusterFile, pipe: Connection) -> None:
    async def serve() -> None:
        with Holder(cluster=cluster) as holder:
            for value, size in _SIZES.items():
                put(holder.store, value, os.urandom(size))
            pipe.send(holder.peer)
            await asyncio.Event().wait()

    uvloop.run(serve())


def _pour(listener: socket.socket) -> None:
    data = os.urandom(100 * MB)
    sock, _ = listener.accept()
    while sock.recv(1):
        sock.sendall(data)


async def _raw_socket_rate() -> float:
    """Blocking calls, no checksum, and a destination whose pages already exist."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        multiprocessing.get_context("spawn").Process(target=_pour, args=(listener,)).start()
        room = memoryview(bytearray(100 * MB))

        async def receive() -> None:
            for _ in range(4):
                sock.send(b"!")
                sock.recv_into(room, 0, socket.MSG_WAITALL)

        with socket.create_connection(listener.getsockname()) as sock:
            return 0.4 / await median_seconds(receive)


async def _fetch_seconds(
    fetcher: Fetcher[Any], peer: Any, values: list[int], times: int, fresh: bool
) -> float:
    async def fetch() -> None:
        for _ in range(times):
            assert len(await fetcher.fetch(peer, values, 30)) == len(values)
            if fresh:
                fetcher.landing.trim()

    return await median_seconds(fetch) / times


async def transfers() -> None:
    for tls in (False, True):
        cluster, (ours, theirs) = new_cluster("127.0.0.1:1", tls), multiprocessing.Pipe()
        holder = multiprocessing.get_context("spawn").Process(target=_hold, args=(cluster, theirs))
        holder.start()
        peer = ours.recv()
        store = Store(EPOCH, MEMORY, None, print, lambda _: 1)
        for how in ("reused pages", "fresh pages", "shared"):
            share, fresh = how == "shared", how == "fresh pages"
            fetcher = Fetcher(cluster.worker_ticket(), EPOCH, store.pool, share_memory=share)
            one = await _fetch_seconds(fetcher, peer, [1], 1000, False)
            many = await _fetch_seconds(fetcher, peer, list(range(100, 132)), 8, fresh)
            large = await _fetch_seconds(fetcher, peer, [2], 4, fresh)
            fetcher.close()
            raw = await _raw_socket_rate()  # each time, because it drifts with the machine's load
            print(
                f"{'TLS' if tls else 'plain'}, {how}: 100 B in {one * 1e6:.0f} us, "
                f"32 x 1 MB at {0.032 / many:.2f} GB/s, 100 MB at {0.1 / large:.2f} GB/s, "
                f"raw socket {raw:.2f} GB/s"
            )
        store.close()
        holder.kill()


if __name__ == "__main__":
    for part in (tiny, chunks, confinement, transfers):
        if part.__name__ in sys.argv[1:] or not sys.argv[1:]:
            uvloop.run(part())
