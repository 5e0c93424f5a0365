"""Workers and clients that speak the protocol by hand to a real scheduler."""

import asyncio
import contextlib
import itertools
import socket
import struct
import time
from array import array

from tests.support.dialing import Recorder
from tests.support.loops import until
from tidegraph.eventlog import LogSettings
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.handshake import Identity
from tidegraph.net.connections import Listener
from tidegraph.net.sockets import listen
from tidegraph.net.stream.dialer import client_dialer, worker_dialer
from tidegraph.protocol.control import Assign, Cancel, Finished, Ping, Pong, Stopped
from tidegraph.protocol.jobs import Admitted, Outputs, Structure, Submit
from tidegraph.protocol.names import INLINE, OUTPUT, SMALL_GRAPH, graph_id
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.protocol.wire import (
    Answer,
    Preamble,
    RecipeChunk,
    Recipes,
    Uploaded,
    WorkerHello,
)
from tidegraph.runtime.scheduler import SchedulerConfig
from tidegraph.runtime.scheduler.process import scheduler


class Scripted(Recorder):
    def of(self, kind):
        return [message for message in self.messages if isinstance(message, kind)]

    async def first(self, kind):
        return (await until(lambda: self.of(kind)))[0]

    def send(self, *messages):
        self.dialer.send(messages)

    @property
    def id(self):
        return self.welcomes[-1].id


class Answering(asyncio.Protocol):
    def __init__(self, transports):
        self.connection_made = transports.append


class Worker(Scripted):
    """Each task's value is its recipe. Unless ``working``, it accepts tasks and never ends them."""

    def __init__(self, path, working=True, versions=None):
        super().__init__()
        self.working = working
        self._versions = versions or {}
        self._recipes = {}
        sock = listen("127.0.0.1")
        self._address = f"127.0.0.1:{sock.getsockname()[1]}"
        self.identity = Identity()
        door = ClusterFile.read(path).worker_door(lambda: self.identity)
        self.callers = []
        self.listener = Listener(sock, door, lambda _: Answering(self.callers))
        self.dialer = worker_dialer(path, self)

    def close_port(self, reset=False):
        """Refuse callers and hang up: as a process does when it ends, or as a firewall does."""
        self.listener.close()
        for transport in self.callers:
            if reset:
                sock = transport.get_extra_info("socket")
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            transport.abort()

    def hello(self):
        return WorkerHello(self._address, "here", 1, 1 << 30, time.monotonic(), 0, self._versions)

    def joined(self, welcome):
        super().joined(welcome)
        self.identity = Identity(welcome.epoch, welcome.id)

    def received(self, messages):
        super().received(messages)
        for message in messages:
            match message:
                case Ping():
                    self.send(Pong(message.sent, time.monotonic(), 0, 0))
                case Cancel():
                    self.send(Stopped(message.graph, message.ticket))
                case Recipes():
                    self._recipes.update(enumerate(message.recipes, message.first))
                case Assign() if self.working:
                    self._finish(message)

    def _finish(self, assign):
        assert all(flags & INLINE for flags in assign.flags)
        runs = list(range(assign.first, assign.first + len(assign.tasks)))
        values = [self._recipes.pop(run) for run in runs]
        sizes, ones = list(map(len, values)), [1] * len(runs)
        self.send(
            Uploaded(assign.graph, runs, values),
            Finished(assign.graph, assign.tasks, runs, sizes, ones, ones),
        )


class Client(Scripted):
    def __init__(self, path):
        super().__init__()
        self._numbers = itertools.count(1)
        self.dialer = client_dialer(path, self)

    async def submit(self, recipes, *extras, **options):
        """Submit independent tasks, all outputs. Each of ``extras`` makes a message from the id."""
        graph, count = graph_id(self.id, next(self._numbers)), len(recipes)
        self.send(Submit(graph, count, 0, 1, **options), Preamble(graph, b"preamble"))
        if count > SMALL_GRAPH:
            await until(lambda: Admitted(graph) in self.messages)
        lengths = array("I", map(len, recipes)).tobytes()
        self.send(
            Structure(graph, bytes(4 * count), bytes(2 * count), bytes([OUTPUT]) * count, b""),
            *(extra(graph) for extra in extras),
            RecipeChunk(graph, count, lengths, b"".join(recipes)),
        )
        return graph

    async def result(self, graph):
        """The outputs, from nothing but what was uploaded before they were announced."""
        await until(lambda: [m for m in self.of(Outputs) if m.graph == graph])
        uploads = {}
        for message in self.of(Uploaded | Outputs):
            if message.graph == graph and isinstance(message, Outputs):
                return [uploads[run] for run in array("q", message.assignments)]
            if message.graph == graph:
                uploads.update(zip(message.assignments, message.values, strict=True))

    async def ask(self, kind, *arguments):
        request = next(self._numbers)
        self.send(kind(request, *arguments))
        return (await until(lambda: [a for a in self.of(Answer) if a.request == request]))[0]


class Crowd:
    """Starts workers and clients, and closes them all at the end."""

    def __init__(self, path):
        self.path = path
        self._members = []

    async def worker(self, path=None, **options):
        return await self._join(Worker(path or self.path, **options))

    async def client(self, path=None):
        return await self._join(Client(path or self.path))

    def copy(self, name, file):
        file.write(self.path.with_name(name))
        return self.path.with_name(name)

    async def _join(self, member):
        self._members.append(member)
        await until(lambda: member.welcomes or member.failures)
        return member

    async def aclose(self):
        await asyncio.gather(*(member.dialer.close(timeout=0.1) for member in self._members))
        for member in self._members:
            if isinstance(member, Worker):
                member.close_port()


@contextlib.asynccontextmanager
async def running(folder, lease=15.0, **options):
    config = SchedulerConfig(
        folder / "cluster.json",
        settings=SchedulerSettings(lease=lease),
        log=LogSettings(folder / "logs"),
        **options,
    )
    async with (
        scheduler(config) as driver,
        contextlib.aclosing(Crowd(config.cluster_file)) as crowd,
    ):
        yield driver, crowd
        if driver.stopped.done():
            driver.stopped.result()
