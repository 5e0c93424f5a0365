"""The scheduler's process alone, with real connections from scripted workers and clients.

Scripted workers check each recipe and report its task finished at once, so the scheduler is the
bottleneck. Its event log is on. Processor time is given beside rates, since on a busy machine
only the former means much.
"""

import asyncio
import os
import signal
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click
import numpy as np
import uvloop

from benchmarks.support import options
from benchmarks.support.processes import SPAWN
from benchmarks.support.report import Row, benchmark
from benchmarks.support.scripted import (
    FAN_IN,
    RECIPE_WORDS,
    Party,
    Rig,
    ScriptedClient,
    on_loop,
    workers_port,
)
from tidegraph.net.stream.dialer import worker_dialer
from tidegraph.protocol import wire
from tidegraph.protocol.control import Assign, Finished, Ping, Pong, Retract, Retracted
from tidegraph.protocol.jobs import Outputs

tls_option = click.option("--tls", is_flag=True, help="Encrypt every link.")


class _Worker(Party):
    def __init__(self, path: Path, address: str, singly: bool) -> None:
        super().__init__()
        self._address, self._singly = address, singly
        self._recipes: list[bytes] = []
        self._dialer = worker_dialer(path, self)

    def hello(self) -> wire.WorkerHello:
        return wire.WorkerHello(self._address, "here", 1, 16 << 30, time.monotonic(), 0, {})

    def received(self, messages: list[Any]) -> None:
        for message in messages:
            match message:
                case wire.Recipes():
                    self._recipes += message.recipes
                case Assign():
                    self._finish(message)
                case Ping():
                    self._dialer.send([Pong(message.sent, time.monotonic(), 0, 0)])
                case Retract():
                    self._dialer.send([Retracted(message.ticket)])

    def _finish(self, assign: Assign) -> None:
        tasks, recipes, self._recipes = assign.tasks, self._recipes, []
        assert recipes == [task.to_bytes(8, "little") * RECIPE_WORDS for task in tasks]
        runs = list(range(assign.first, assign.first + len(tasks)))
        if self._singly:  # and said to be slow, so that they are assigned one by one too
            for task, run in zip(tasks, runs, strict=True):
                self._dialer.send([Finished(assign.graph, [task], [run], [8192], [1], [50_000])])
        else:
            sizes, prints, micros = ([value] * len(tasks) for value in (8192, 1, 20))
            self._dialer.send([Finished(assign.graph, tasks, runs, sizes, prints, micros)])


async def _be_workers(path: Path, count: int, singly: bool) -> None:
    async with workers_port(path) as address:
        _workers = [_Worker(path, address, singly) for _ in range(count)]
        await asyncio.Future()


async def _be_uploaders(path: Path, count: int, tasks: int, go: Any) -> None:
    clients = [ScriptedClient(path) for _ in range(count)]
    await asyncio.to_thread(go.wait)
    await asyncio.gather(*(client.upload_tree(tasks) for client in clients))
    await asyncio.Future()


async def _throughput(workers: int, tasks: int, singly: bool, tls: bool) -> Row:
    with Rig(tls) as rig:
        rig.spread(_be_workers, workers, singly)
        client = ScriptedClient(rig.path)
        joined = await client.until(lambda status: len(status.cluster.workers) == workers)
        began = rig.clocks()
        await client.upload_tree(tasks)
        await client.expect(Outputs)
        wall, processor, stepping = rig.clocks() - began
        status = await client.status()
        await client.dialer.close()
    finished, reports = (
        status.cluster.counters["tasks finished"],
        status.driver.received["Finished"],
    )
    assert finished == (tasks - 1) // FAN_IN * FAN_IN + 1
    return {
        "tasks/s": finished / wall,
        "reports/s": reports / wall,
        "tasks a report": finished / reports,
        "tasks an Assign": finished / status.driver.sent["Assign"],
        "core and log us/task": 1e6 * stepping / finished,
        "driver us/task": 1e6 * (processor - stepping) / finished,
        "stall ms, joining": 1e3 * joined.driver.longest_stall,
        "stall ms": 1e3 * status.driver.longest_stall,
    }


@benchmark
@options.tasks("1M")
@options.workers(800)
@tls_option
def messages(tasks: int, workers: int, tls: bool) -> Iterator[Row]:
    """Tasks a second with reports in batches, then with one task to a message."""
    yield uvloop.run(_throughput(workers, tasks, False, tls))
    yield uvloop.run(_throughput(workers, tasks // 4, True, tls))


async def _ingest(clients: int, tasks: int, tls: bool) -> Row:
    size = 8 * RECIPE_WORDS * ((tasks - 1) // FAN_IN * FAN_IN + 1)
    with Rig(tls) as rig:
        go = SPAWN.Event()
        rig.spread(_be_uploaders, clients, tasks, go)
        client = ScriptedClient(rig.path)
        empty = await client.until(lambda status: len(status.cluster.users) == clients + 1)
        go.set()
        began, waits = rig.clocks(), []
        while True:
            asked = time.monotonic()
            status = await client.status()
            waits.append(time.monotonic() - asked)
            states = {graph.state for graph in status.cluster.graphs}
            if status.driver.spooled == clients * size and states == {"running"}:
                break
            await asyncio.sleep(0.02)
        wall, processor, stepping = rig.clocks() - began
        for graph in status.cluster.graphs:
            client.dialer.send([wire.AskCancel(0, graph.graph)])
            await client.expect(wire.Answer)
        after = await client.status()
        await client.dialer.close()
    return {
        "seconds": wall,
        "core and log s": stepping,
        "driver s": processor - stepping,
        "stall ms": 1e3 * status.driver.longest_stall,
        "query ms, median": 1e3 * float(np.median(waits)),
        "worst": 1e3 * max(waits),
        "B/task": (status.driver.memory - empty.driver.memory) / (clients * tasks),
        "stall ms, cancelled": 1e3 * after.driver.longest_stall,
        "B/task after": (after.driver.memory - empty.driver.memory) / (clients * tasks),
    }


@benchmark
@options.tasks("2M")
@options.one("--clients", int, "60", "Clients that upload a graph at the same moment.")
@tls_option
def uploads(tasks: int, clients: int, tls: bool) -> Iterator[Row]:
    """Stalls and memory while many large graphs arrive, and are then cancelled."""
    yield uvloop.run(_ingest(clients, tasks, tls))


async def _detect(repeats: int, tls: bool) -> Row:
    delays = []
    with Rig(tls) as rig:
        client = ScriptedClient(rig.path)
        for _ in range(repeats):
            pid = rig.start(on_loop, _be_workers, rig.path, 1, False)
            await client.until(lambda status: bool(status.cluster.workers))
            killed = time.monotonic()
            os.kill(pid, signal.SIGKILL)
            status = await client.until(lambda status: not status.cluster.workers)
            delays.append(1e3 * (status.cluster.deaths[-1].time - killed))
        await client.dialer.close()
    return {"ms, median": float(np.median(delays)), "worst": max(delays)}


@benchmark
@options.repeats(10)
@tls_option
def detection(repeats: int, tls: bool) -> Iterator[Row]:
    """From SIGKILL to the step in which the core hears that the worker has gone."""
    yield uvloop.run(_detect(repeats, tls))
