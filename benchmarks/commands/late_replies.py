"""Stealing and deaths, on a flooded scheduler some of whose links deliver seconds late.

The scheduler is a real process. Each worker is the production core on a real connection, with
imaginary executors, so that a few processes can stand in for hundreds of machines. A value is
nothing but its size, which is a hash of its task and of its inputs' sizes. So a reader that is
given the wrong input, or a report credited to the wrong run, changes the answer.
"""

import asyncio
import os
import random
import signal
import time
from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
import uvloop

from benchmarks.support import options
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.scripted import FAN_IN, Rig, ScriptedClient, on_loop, workers_port
from benchmarks.support.trials import require_right
from tidegraph.core.worker import WorkerCore
from tidegraph.net.stream.dialer import worker_dialer
from tidegraph.protocol import wire
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.jobs import Close, Outputs
from tidegraph.protocol.scheduler_io import WakeAt

_PROCESSES = 16
_DOOMED_WORKERS = 4  # in each process that is killed
_CLAIMED_MICROS = 50_000  # slow enough that tasks are assigned and reported one by one
_SMALLEST, _SIZES = 5000, 25_013  # too large to upload, and too small to attract readers
_SLOW_ONE_IN, _SLOW_SECONDS = 499, 1.0
_MEMORY = 1 << 40


def _value(task: int, inputs: int) -> int:
    """A task's value, from the sum of its inputs' values. Works on arrays too."""
    return _SMALLEST + (task * 7919 + inputs * 31) % _SIZES


def _serial_answer(tasks: int) -> int:
    parents = (tasks - 1) // FAN_IN
    leaves = parents * (FAN_IN - 1) + 1
    values = _value(np.arange(leaves), 0).tolist()
    for parent in range(parents):
        values.append(_value(len(values), sum(values[parent * FAN_IN : (parent + 1) * FAN_IN])))
    return values[-1]


class _Lag:
    """One direction of a link: everything passes, in order, this many seconds late."""

    def __init__(self, seconds: float, deliver: Callable[[Any], None]) -> None:
        self._seconds, self._deliver = seconds, deliver
        self._waiting: deque[Any] = deque()

    def send(self, messages: Any) -> None:
        if self._seconds:
            self._waiting.append(messages)
            asyncio.get_running_loop().call_later(self._seconds, self._arrive)
        else:
            self._deliver(messages)

    def _arrive(self) -> None:
        self._deliver(self._waiting.popleft())


class _Worker:
    def __init__(self, path: Path, address: str, up: float, down: float) -> None:
        self._address = address
        self._loop = asyncio.get_running_loop()
        self._dialer = worker_dialer(path, self)
        self._up, self._down = _Lag(up, self._dialer.send), _Lag(down, self._hear)

    def hello(self) -> wire.WorkerHello:
        return wire.WorkerHello(self._address, self._address, 1, _MEMORY, time.monotonic(), 0, {})

    def joined(self, welcome: wire.Welcome) -> None:
        self._core = WorkerCore(io.WorkerSettings(welcome.id, 1, _MEMORY, welcome.lease))

    def received(self, messages: list[Any]) -> None:
        self._down.send(messages)

    def link_changed(self, up: bool) -> None:
        pass

    def dial_failed(self, error: OSError) -> None:
        pass

    def ended(self, reason: str) -> None:
        self._dialer.retire()  # it counts as one more death, and the report shows it

    def _hear(self, messages: list[Any]) -> None:
        control = [m for m in messages if not isinstance(m, wire.Recipes | wire.Preamble)]
        self._step(io.FromScheduler(control))

    def _step(self, *stimuli: io.WorkerStimulus) -> None:
        for instruction in self._core.step(time.monotonic(), stimuli):
            match instruction:
                case io.Report():
                    self._up.send(instruction.messages)
                case io.Execute():
                    self._start(instruction)
                case io.Fetch():
                    self._loop.call_soon(
                        self._step, io.Fetched(instruction.fetch, instruction.values)
                    )
                case io.KillExecutor(slot, generation):
                    self._loop.call_soon(self._step, io.ExecutorDied(slot, generation, 0, -9))
                case WakeAt():
                    self._loop.call_later(instruction.time - time.monotonic() + 0.002, self._step)

    def _start(self, batch: io.Execute) -> None:
        """Most tasks take no time. Behind the few that do, a queue is worth stealing."""
        if batch.assignments[0] % _SLOW_ONE_IN:
            self._loop.call_soon(self._step, self._execute(batch))
        else:
            self._loop.call_later(_SLOW_SECONDS, self._step, self._execute(batch))

    def _execute(self, batch: io.Execute) -> io.Executed:
        made: dict[int, int] = {}
        held = self._core.values
        for task, name, inputs in zip(batch.tasks, batch.assignments, batch.inputs, strict=True):
            made[name] = _value(task, sum([made.get(x) or held[x].size for x in inputs]))
        sizes, micros = list(made.values()), [_CLAIMED_MICROS] * len(made)
        prints = [2 * size for size in sizes]
        return io.Executed(0, batch.generation, batch.assignments, sizes, prints, micros, [])


async def _be_workers(path: Path, delays: list[tuple[float, float]]) -> None:
    async with workers_port(path) as address:
        _workers = [_Worker(path, address, up, down) for up, down in delays]
        await asyncio.Future()


async def _be_fickle_client(path: Path) -> None:
    """Cancel graphs midway, so that whatever the late links say about them is stale."""
    while True:
        client = ScriptedClient(path)
        graph = await client.upload_tree(20_000)
        await asyncio.sleep(0.3)
        client.dialer.send([Close(graph)])
        await client.dialer.close()
        await asyncio.sleep(2)


async def _compute(client: ScriptedClient, tasks: int) -> Outputs:
    await client.upload_tree(tasks)
    return await client.expect(Outputs)


async def _measure(tasks: int, workers: int, late: float, deaths: int, seed: int) -> list[Row]:
    draw = random.Random(seed)

    def links(count: int, share: float) -> list[tuple[float, float]]:
        """A late link is late one way. Both ways at 10 s would outlast the lease."""
        lags = [draw.uniform(1, 10) * (draw.random() < share) for _ in range(count)]
        return [draw.choice([(lag, 0.0), (0.0, lag)]) for lag in lags]

    lasting = workers - deaths * _DOOMED_WORKERS
    groups = [links(len(range(i, lasting, _PROCESSES)), late) for i in range(_PROCESSES)]
    groups += [links(_DOOMED_WORKERS, 0.5) for _ in range(deaths)]
    with Rig(tls=False) as rig:
        doomed = [rig.start(on_loop, _be_workers, rig.path, group) for group in groups][_PROCESSES:]
        client = ScriptedClient(rig.path)
        await client.until(lambda status: len(status.cluster.workers) == workers)
        await asyncio.sleep(11)  # the joins' stalls are forgotten, and late pongs have begun
        rig.start(on_loop, _be_fickle_client, rig.path)
        watcher, began = ScriptedClient(rig.path), time.monotonic()
        answer = asyncio.ensure_future(_compute(client, tasks))
        samples, killed_at = [await watcher.status()], []
        while not (await asyncio.wait([answer], timeout=1))[0]:
            samples.append(status := await watcher.status())
            done = max([view.done for view in status.cluster.graphs], default=0)
            while doomed and done > 0.8 * tasks * (deaths - len(doomed) + 1) / deaths:
                os.kill(doomed.pop(), signal.SIGKILL)
                killed_at.append(len(samples) - 1)
        seconds = time.monotonic() - began
        samples.append(last := await watcher.status())
        await client.dialer.close()
        await watcher.dialer.close()
    require_right(np.frombuffer(answer.result().sizes, "<i8").tolist() == [_serial_answer(tasks)])

    received = np.array([sum(status.driver.received.values()) for status in samples])
    rates = np.diff(received) / np.diff([status.cluster.now for status in samples])
    counters = last.cluster.counters
    return [
        figure(
            "messages/s around the deaths, median", float(np.median(rates[killed_at])), ">=", 50_000
        ),
        figure("messages/s, the busiest second", float(rates.max())),
        figure("late links", sum(any(link) for group in groups for link in group)),
        figure("workers killed", len(killed_at) * _DOOMED_WORKERS),
        *(
            figure(name, counters.get(name, 0))
            for name in ("workers gone", "retractions", "tasks handed back", "tasks recomputed")
        ),
        *(figure(name, counters[name]) for name in sorted(counters) if "stale" in name),
        figure("fingerprint mismatches", counters.get("fingerprint mismatches", 0), "<=", 0),
        figure("longest stall, ms", 1e3 * max(s.driver.recent_stall for s in samples), "<=", 100),
        figure("seconds to the right answer", seconds),
    ]


@benchmark
@options.tasks("1M")
@options.workers(800)
@options.one("--late", float, "0.05", "The share of links that deliver 1 to 10 s late.")
@options.one("--deaths", int, "8", f"How often {_DOOMED_WORKERS} workers are killed.")
@options.seed
def late_replies(tasks: int, workers: int, late: float, deaths: int, seed: int) -> Iterator[Row]:
    """The answer, the message rate and what the staleness gate dropped."""
    yield from uvloop.run(_measure(tasks, workers, late, deaths, seed))
