"""A real scheduler's process, and what it takes to speak the protocol to it by hand."""

import asyncio
import contextlib
import itertools
import os
import signal
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import uvloop

from benchmarks.support.processes import SPAWN
from tidegraph.client.compile.compiler import CompiledGraph
from tidegraph.eventlog import LogSettings
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.handshake import Identity
from tidegraph.net.connections import Listener
from tidegraph.net.sockets import listen, raise_file_limit
from tidegraph.net.stream.dialer import client_dialer
from tidegraph.protocol import wire
from tidegraph.protocol.jobs import Admitted, GraphFailed, Structure, Submit
from tidegraph.protocol.names import CHUNK_ITEMS, OUTPUT, graph_id
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.runtime.scheduler import SchedulerConfig, run_scheduler

RECIPE_WORDS = 6  # of 8 bytes, all alike
FAN_IN = 8


class Party:
    """What scripted workers and clients share, as a dialer's handler."""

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


class ScriptedClient(Party):
    def __init__(self, path: Path) -> None:
        super().__init__()
        self._inbox: asyncio.Queue[Any] = asyncio.Queue()
        self._jobs = itertools.count(1)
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
        graph, parents = graph_id((await self.welcome).id, 1), (tasks - 1) // FAN_IN
        tasks = parents * FAN_IN + 1
        counts, flags = np.zeros(tasks, "<i4"), np.zeros(tasks, "u1")
        counts[-parents:], flags[-1] = FAN_IN, OUTPUT
        columns = counts, np.zeros(tasks, "<u2"), flags, np.arange(tasks - 1, dtype="<i4")
        self.dialer.send([Submit(graph, tasks, tasks - 1, 1), wire.Preamble(graph, b"")])
        await self.expect(Admitted)
        for start in range(0, tasks, CHUNK_ITEMS):
            parts = [column[start : start + CHUNK_ITEMS].tobytes() for column in columns]
            await self._send_bulk(Structure(graph, *parts))
        await self._send_recipes(graph, np.arange(tasks, dtype="<i8"))
        return graph

    async def upload(self, compiled: CompiledGraph, micros: int) -> int:
        """Submit a graph, to wait for a ``Start``. A recipe only says how long its task takes."""
        graph = graph_id((await self.welcome).id, next(self._jobs))
        self.dialer.send([compiled.submit(graph, tentative=True), wire.Preamble(graph, b"")])
        await self.expect(Admitted)
        for part in compiled.structure(graph):
            await self._send_bulk(part)
        await self._send_recipes(graph, np.full(compiled.tasks, micros, "<i8"))
        return graph

    async def _send_recipes(self, graph: int, words: np.ndarray) -> None:
        step = wire.PIECE_BYTES // (8 * RECIPE_WORDS)
        for start in range(0, len(words), step):
            numbers = words[start : start + step]
            lengths = np.full(len(numbers), 8 * RECIPE_WORDS, "<u4").tobytes()
            data = numbers.repeat(RECIPE_WORDS).tobytes()
            await self._send_bulk(wire.RecipeChunk(graph, len(numbers), lengths, data))

    async def _send_bulk(self, message: Any) -> None:
        await self.dialer.writable()
        self.dialer.send([message])


def _be_scheduler(
    folder: Path, tls: bool, durable: bool, settings: dict[str, Any], stepping: Any
) -> None:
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

    config = SchedulerConfig(
        folder / "cluster.json",
        tls=tls,
        settings=SchedulerSettings(**settings),
        log=LogSettings(folder / "logs"),
        state_dir=folder / "state" if durable else None,
    )
    run_scheduler(config, [timing_steps])


@contextlib.asynccontextmanager
async def workers_port(path: Path) -> AsyncIterator[str]:
    """The address of a port that serves nothing, but lets a probe tell when this process goes."""
    raise_file_limit()
    while not path.exists():
        await asyncio.sleep(0.01)
    port, door = listen("127.0.0.1"), ClusterFile.read(path).worker_door(Identity)
    with contextlib.closing(Listener(port, door, lambda _: asyncio.Protocol())):
        yield f"127.0.0.1:{port.getsockname()[1]}"


def on_loop(main: Callable[..., Coroutine[Any, Any, None]], *arguments: Any) -> None:
    uvloop.run(main(*arguments))


class Rig(contextlib.ExitStack):
    """A scheduler, and other processes that are killed with it."""

    def __init__(self, tls: bool, durable: bool = False, **settings: Any) -> None:
        super().__init__()
        folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.path = folder / "cluster.json"
        self._stepping = SPAWN.RawValue("d")
        self._scheduler = psutil.Process(
            self.start(_be_scheduler, folder, tls, durable, settings, self._stepping)
        )

    def start(self, target: Callable[..., None], *arguments: Any) -> int:
        process = SPAWN.Process(target=target, args=arguments, daemon=True)
        process.start()
        self.callback(process.join)
        self.callback(process.kill)
        assert process.pid
        return process.pid

    def spread(self, main: Any, count: int, *arguments: Any, processes: int = 8) -> None:
        for index in range(min(count, processes)):
            share = len(range(index, count, processes))
            self.start(on_loop, main, self.path, share, *arguments)

    def clocks(self) -> np.ndarray:
        """Seconds: on the wall, of the scheduler's processor time, and of that in logged steps."""
        processor = sum(self._scheduler.cpu_times()[:2])
        return np.array([time.monotonic(), processor, self._stepping.value])
