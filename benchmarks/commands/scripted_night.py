"""Sixty users' xarray graphs on a real scheduler, with ten thousand slots that only take time."""

# mypy: allow-untyped-calls

import asyncio
import gc
import os
import signal
import time
from collections.abc import Awaitable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import click
import dask.array as da
import pandas as pd
import uvloop
import xarray as xr

from benchmarks.support import options
from benchmarks.support.report import Row, benchmark, figure, percentile
from benchmarks.support.scripted import Rig, ScriptedClient, on_loop, workers_port
from benchmarks.support.scripted_worker import ScriptedWorker
from benchmarks.workloads import sharing
from tidegraph.client.compile.compiler import CompiledGraph, compile_graph
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.protocol.jobs import Close, Outputs, Start
from tidegraph.protocol.wire import StatusReport

_SHAPE = 32, 64


def _eddy_fluxes(chunks: int) -> Any:
    hours = {"time": pd.date_range("2000", periods=chunks, freq="h", unit="s")}
    fields = {
        name: (("time", "lat", "lon"), da.ones((chunks, *_SHAPE), chunks=(1, -1, -1), name=name))
        for name in "UVWT"
    }
    data = xr.Dataset(fields, hours)
    eddies = data - (zonal := data.mean("lon"))
    fluxes = xr.Dataset({a + b: eddies[a] * eddies[b] for a, b in ("UV", "VT", "UW")})  # type: ignore[has-type, misc]
    return zonal.merge(fluxes.mean("lon")).resample(time="D").mean()


def _graphs(tasks: int) -> list[CompiledGraph]:
    """Three kinds, each with roughly so many tasks."""
    collections = (
        _eddy_fluxes(tasks // 28),
        sharing.overlap(tasks // 6, _SHAPE, 2),
        sharing.anomaly(tasks // 5, _SHAPE, 1),
    )
    return [compile_graph(*Arguments((lazy,), True).graph()) for lazy in collections]


async def _be_workers(path: Path, count: int, slots: int) -> None:
    gc.disable()
    async with workers_port(path) as address:
        hosts = (f"host-{os.getpid()}-{number}" for number in range(count))
        _workers = [ScriptedWorker(path, address, host, slots) for host in hosts]
        await asyncio.Future()


async def _work_by_hand(client: ScriptedClient, waits: list[float]) -> None:
    parts = {("part", number): (abs, number) for number in range(8)}
    small = compile_graph({**parts, "total": (sum, list(parts))}, "total")
    while True:
        await asyncio.sleep(0.2)
        began = time.monotonic()
        graph = await client.upload(small, micros=100)
        client.dialer.send([Start(graph)])
        await client.expect(Outputs)
        waits.append(time.monotonic() - began)
        client.dialer.send([Close(graph)])


async def _run(client: ScriptedClient, upload: Awaitable[int]) -> None:
    client.dialer.send([Start(graph := await upload)])
    await client.expect(Outputs)
    client.dialer.send([Close(graph)])


def _has_arrived_or_queues(upload: asyncio.Task[int], status: StatusReport) -> bool:
    """Those that the scheduler has no memory for yet are uploaded while the clock runs."""
    return upload.done() or any(graph.state == "queued" for graph in status.cluster.graphs)


async def _keep_killing(rig: Rig, slots: int, gap: float, going: asyncio.Event) -> None:
    """One worker has a process of its own, which is killed and replaced."""
    watcher = ScriptedClient(rig.path)
    while True:
        victim = rig.start(on_loop, _be_workers, rig.path, 1, slots)
        await going.wait()
        await asyncio.sleep(gap)
        os.kill(victim, signal.SIGKILL)
        status = await watcher.status()
        done, driver = status.cluster.counters["tasks finished"], status.driver
        click.echo(f"{driver.uptime:.0f} s: {done:,} tasks, {driver.memory / 1e9:.2f} GB", err=True)


async def _night(
    rig: Rig, jobs: list[CompiledGraph], workers: int, slots: int, micros: int, gap: float
) -> list[Row]:
    watcher, waits, going = ScriptedClient(rig.path), list[float](), asyncio.Event()
    killing = asyncio.create_task(_keep_killing(rig, slots, gap, going))
    await watcher.until(lambda status: len(status.cluster.workers) == workers)
    clients = [ScriptedClient(rig.path) for _ in jobs]
    graphs = []
    for client, job in zip(clients, jobs, strict=True):
        graphs.append(upload := asyncio.create_task(client.upload(job, micros)))
        await watcher.until(partial(_has_arrived_or_queues, upload), 0.02)
    await watcher.until(lambda status: all(x.state != "arriving" for x in status.cluster.graphs))
    by_hand, began = asyncio.create_task(_work_by_hand(watcher, waits)), rig.clocks()
    going.set()
    await asyncio.gather(*map(_run, clients, graphs))
    wall, processor, stepping = rig.clocks() - began
    by_hand.cancel()
    killing.cancel()
    status, tasks = await watcher.status(), sum(job.tasks for job in jobs)
    assert status.cluster.counters["tasks finished"] >= tasks
    return [
        figure("tasks", tasks),
        figure("seconds", wall),
        figure("... over the ideal", wall * workers * slots / (tasks * micros / 1e6), "<=", 1.25),
        figure("recomputed, a task", status.cluster.counters.get("tasks recomputed", 0) / tasks),
        figure("tasks a second", tasks / wall),
        figure("scheduler's us a task", 1e6 * processor / tasks, "<=", 5),
        figure("... in its core and log", 1e6 * stepping / tasks),
        figure("tasks an Assign", tasks / status.driver.sent["Assign"]),
        figure("tasks a batch", tasks / status.driver.received["Finished"]),
        figure("handed back, a task", status.cluster.counters.get("tasks handed back", 0) / tasks),
        figure("tasks a step", tasks / status.driver.steps),
        figure("small graph's median, ms", 1e3 * percentile(waits or [wall], 50)),
        figure("small graph's p99, ms", 1e3 * percentile(waits or [wall], 99), "<=", 250),
        figure("longest stall, ms", 1e3 * status.driver.longest_stall, "<=", 100),
        figure("scheduler's GB", status.driver.memory / 1e9),
    ]


@benchmark
@options.tasks("100k")
@options.workers(1000)
@options.one("--slots", int, "10", "Of each worker.")
@options.one("--users", int, "60", "Each has one graph.")
@options.task_ms(100)
@options.one("--gap", float, "inf", "Seconds between deaths. Progress is printed at each.")
@options.one("--memory-budget", options.size, "12GiB", "The scheduler's. Past it, graphs queue.")
def scripted_night(
    tasks: int, workers: int, slots: int, users: int, task_ms: float, gap: float, memory_budget: int
) -> Iterator[Row]:
    """The scheduler's cost and pace at full size, with its state and its log on."""
    kinds = _graphs(tasks)
    with Rig(tls=False, durable=True, memory_budget=memory_budget) as rig:
        rig.spread(_be_workers, workers - 1, slots, processes=len(os.sched_getaffinity(0)) * 3 // 4)
        jobs = [kinds[user % len(kinds)] for user in range(users)]
        yield from uvloop.run(_night(rig, jobs, workers, slots, round(1000 * task_ms), gap))
