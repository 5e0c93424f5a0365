"""The scheduler's process alone, with real connections from scripted workers and clients.

Scripted workers check each recipe and report its task finished at once, so the scheduler is the
bottleneck. Its event log is on. Processor time is given beside rates, since on a busy machine
only the former means much.
"""

import asyncio
import contextlib
import multiprocessing
import os
import signal
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any

import click
import numpy as np
import psutil
import uvloop

from benchmarks import options
from benchmarks.report import Row, benchmark
from tidegraph.eventlog import LogSettings
from tidegraph.net.clusterfile import ClusterFile
from tidegraph.net.connections import Listener
from tidegraph.net.dialer import client_dialer, worker_dialer
from tidegraph.net.handshake import Identity
from tidegraph.net.sockets import listen, raise_file_limit
from tidegraph.protocol import wire
from tidegraph.protocol.control import Assign, Finished, Ping, Pong, Retract, Retracted
from tidegraph.protocol.jobs import Admitted, GraphFailed, Outputs, Structure, Submit
from tidegraph.protocol.names import CHUNK_ITEMS, OUTPUT, graph_id
from tidegraph.runtime.scheduler import SchedulerConfig, run_scheduler

_SPAWN = multiprocessing.get_context("spawn")
_RECIPE_WORDS = 6  # of 8 bytes, each the task's own number
_FAN_IN = 8
_PROCESSES = 8

tls_option = click.option("--tls", is_flag=True, help="Encrypt every link.")


class _Party:
    def __init__(self) -> None:
        self.welcome: asyncio.Future[wire.Welcome] = asyncio.get_running_loop().create_future()

    def joined(self, welcome: wire.Welcome) -> None:
        self.welcome.set_result(welcome)

    def link_changed(self, up: bool) -> None:
        pass

    def dial_failed(self, error: OSError) -> None:
        pass

    def ended(self, reason: str) -> None:
        os.kill(os.getpid(), signal.SIGTERM)  # a lost session spoils the measurement


class _Worker(_Party):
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
        assert recipes == [task.to_bytes(8, "little") * _RECIPE_WORDS for task in tasks]
        runs = list(range(assign.first, assign.first + len(tasks)))
        if self._singly:  # and said to be slow, so that they are assigned one by one too
            for task, run in zip(tasks, runs, strict=True):
                self._dialer.send([Finished(assign.graph, [task], [run], [8192], [1], [50_000])])
        else:
            sizes, prints, micros = ([value] * len(tasks) for value in (8192, 1, 20))
            self._dialer.send([Finished(assign.graph, tasks, runs, sizes, prints, micros)])


class _Client(_Party):
    def __init__(self, path: Path) -> None:
        super().__init__()
        self._inbox: asyncio.Queue[Any] = asyncio.Queue()
        self.dialer = client_dialer(path, self)

    def hello(self) -> wire.ClientHello:
        return wire.ClientHello(f"analyst-{os.getpid()}-{id(self)}")

    def received(self, messages: list[Any]) -> None:
        for message in messages:
            self._inbox.put_nowait(message)

    async def expect(self, kind: type) -> Any:
        while not isinstance(message := await self._inbox.get(), kind):
            assert not isinstance(message, GraphFailed), message
        return message

    async def status(self) -> wire.StatusReport:
        await self.welcome
        self.dialer.send([wire.AskStatus(0)])
        return (await self.expect(wire.Answer)).result

    async def until(self, done: Callable[[wire.StatusReport], bool], pause: float = 0.1) -> Any:
        while not done(status := await self.status()):
            await asyncio.sleep(pause)
        return status

    async def upload_tree(self, tasks: int) -> int:
        """Submit a reduction of about this many tasks, in which task i is read by one after it."""
        graph, parents = graph_id((await self.welcome).id, 1), (tasks - 1) // _FAN_IN
        tasks = parents * _FAN_IN + 1
        counts, flags = np.zeros(tasks, "<i4"), np.zeros(tasks, "u1")
        counts[-parents:], flags[-1] = _FAN_IN, OUTPUT
        columns = counts, np.zeros(tasks, "<u2"), flags, np.arange(tasks - 1, dtype="<i4")
        self.dialer.send([Submit(graph, tasks, tasks - 1, 1), wire.Preamble(graph, b"")])
        await self.expect(Admitted)
        for start in range(0, tasks, CHUNK_ITEMS):
            parts = [column[start : start + CHUNK_ITEMS].tobytes() for column in columns]
            await self._send_bulk(Structure(graph, *parts))
        step = wire.PIECE_BYTES // (8 * _RECIPE_WORDS)
        for start in range(0, tasks, step):
            numbers = np.arange(start, min(start + step, tasks), dtype="<i8")
            lengths = np.full(len(numbers), 8 * _RECIPE_WORDS, "<u4").tobytes()
            data = numbers.repeat(_RECIPE_WORDS).tobytes()
            await self._send_bulk(wire.RecipeChunk(graph, len(numbers), lengths, data))
        return graph

    async def _send_bulk(self, message: Any) -> None:
        await self.dialer.writable()
        self.dialer.send([message])


def _be_scheduler(folder: Path, tls: bool, stepping: Any) -> None:
    @contextlib.asynccontextmanager
    async def timing_steps(driver: Any) -> AsyncIterator[None]:
        step = driver.logged.step

        def timed(*arguments: Any) -> Any:
            began = time.thread_time()
            instructions = step(*arguments)
            stepping.value += time.thread_time() - began
            return instructions

        driver.logged.step = timed
        yield

    config = SchedulerConfig(folder / "cluster.json", tls=tls, log=LogSettings(folder / "logs"))
    run_scheduler(config, [timing_steps])


@contextlib.asynccontextmanager
async def _workers_port(path: Path) -> AsyncIterator[str]:
    """The address of a port that serves nothing, but lets a probe tell when this process goes."""
    raise_file_limit()
    while not path.exists():
        await asyncio.sleep(0.01)
    port, door = listen("127.0.0.1"), ClusterFile.read(path).worker_door(Identity)
    with contextlib.closing(Listener(port, door, lambda _: asyncio.Protocol())):
        yield f"127.0.0.1:{port.getsockname()[1]}"


async def _be_workers(path: Path, count: int, singly: bool) -> None:
    async with _workers_port(path) as address:
        _workers = [_Worker(path, address, singly) for _ in range(count)]
        await asyncio.Future()


async def _be_uploaders(path: Path, count: int, tasks: int, go: Any) -> None:
    clients = [_Client(path) for _ in range(count)]
    await asyncio.to_thread(go.wait)
    await asyncio.gather(*(client.upload_tree(tasks) for client in clients))
    await asyncio.Future()


def _on_loop(main: Callable[..., Coroutine[Any, Any, None]], *arguments: Any) -> None:
    uvloop.run(main(*arguments))


class _Rig(contextlib.ExitStack):
    """A scheduler, and other processes that are killed with it."""

    def __init__(self, tls: bool) -> None:
        super().__init__()
        folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.path = folder / "cluster.json"
        self._stepping = _SPAWN.RawValue("d")
        self._scheduler = psutil.Process(self.start(_be_scheduler, folder, tls, self._stepping))

    def start(self, target: Callable[..., None], *arguments: Any) -> int:
        process = _SPAWN.Process(target=target, args=arguments, daemon=True)
        process.start()
        self.callback(process.join)
        self.callback(process.kill)
        assert process.pid
        return process.pid

    def spread(self, main: Any, count: int, *arguments: Any) -> None:
        for index in range(min(count, _PROCESSES)):
            share = len(range(index, count, _PROCESSES))
            self.start(_on_loop, main, self.path, share, *arguments)

    def clocks(self) -> np.ndarray:
        """Seconds: on the wall, of the scheduler's processor time, and of that in logged steps."""
        processor = sum(self._scheduler.cpu_times()[:2])
        return np.array([time.monotonic(), processor, self._stepping.value])


async def _throughput(workers: int, tasks: int, singly: bool, tls: bool) -> Row:
    with _Rig(tls) as rig:
        rig.spread(_be_workers, workers, singly)
        client = _Client(rig.path)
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
    assert finished == (tasks - 1) // _FAN_IN * _FAN_IN + 1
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
    size = 8 * _RECIPE_WORDS * ((tasks - 1) // _FAN_IN * _FAN_IN + 1)
    with _Rig(tls) as rig:
        go = _SPAWN.Event()
        rig.spread(_be_uploaders, clients, tasks, go)
        client = _Client(rig.path)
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
    with _Rig(tls) as rig:
        client = _Client(rig.path)
        for _ in range(repeats):
            pid = rig.start(_on_loop, _be_workers, rig.path, 1, False)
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
