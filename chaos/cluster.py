"""The run's processes: clients, and unless it was given one, a cluster started by its commands.

Every link of that cluster goes through a proxy. A worker listens on 127.0.0.1 and advertises
127.0.0.2, where its proxy has the same port; and each worker and client gets a copy of the cluster
file that names a proxy of its own as the scheduler.
"""

import asyncio
import contextlib
import functools
import itertools
import json
import random
import socket
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from chaos import history
from chaos.history import Event, Exited
from chaos.links import Cut, Link
from chaos.neighbours import MEMORY_LIMIT
from chaos.processes import Process
from tidegraph.runtime import confinement

LEASE = 15.0  # the default, which the scheduler is left to choose
_REAL, _ADVERTISED = "127.0.0.1", "127.0.0.2"
_LOG_LIMIT = "64GiB"  # so that nothing is pruned before it is checked


@functools.cache
def _can_hide() -> bool:
    """Inside the working folder. A worker that is told to and cannot does not start."""
    return confinement.probe()[0].mounts


@dataclass(eq=False)
class Member:
    """A worker or a client."""

    process: Process
    control: Link | None  # to the scheduler
    peers: Link | None = None  # to a worker's own port
    troubled: bool = False  # a fault has it
    slots: int = 0


class Cluster:
    def __init__(self, folder: Path, seed: int, given: Path | None, writers: bool) -> None:
        self.folder = folder
        self.file = given or folder / "cluster.json"
        self.owned = given is None
        self.storage: Path | None = None  # for checkpoints
        self.scheduler: Process | None = None
        self.workers: list[Member] = []
        self.clients: list[Member] = []
        self.neighbours: list[Member] = []  # no fault is aimed at these
        self._cuts: set[Cut] = set()
        self._seed = seed
        self._writers = writers
        self._numbers = itertools.count(1)
        self._watchers: dict[Process, asyncio.Task[None]] = {}
        self._port = 0
        for name in ("messages", "tmp", "files"):
            (folder / name).mkdir()

    def record(self, event: Event) -> None:
        history.append(self.folder / history.FILE, event)

    async def start_scheduler(self, standby: bool = False) -> None:
        """Return once it has written the cluster file. A standby has a port of its own."""
        if standby or not self._port:
            self._reserved = _reserve_port()
            self._port = self._reserved.getsockname()[1]
        before = self.file.read_bytes() if self.file.exists() else b""
        self.scheduler = process = Process(
            *(self.folder, "scheduler", "chaos.power", "scheduler", "--cluster-file", self.file),
            *("--listen", f"{_REAL}:{self._port}", "--log-dir", self.folder / "logs"),
            *("--log-limit", _LOG_LIMIT),
            *(("--checkpoint-dir", self.storage) if self.storage else ()),
            *["--standby"] * standby,
        )
        self._watch(Member(process, None))
        while not self.file.exists() or self.file.read_bytes() == before:
            if not process.alive:
                raise RuntimeError(f"the scheduler did not start; see {self.folder}/messages")
            await asyncio.sleep(0.01)
        for member in self.workers + self.clients:  # as a name that follows the scheduler would
            if member.control:
                member.control.target = _REAL, self._port

    @contextlib.contextmanager
    def scheduler_cut_off(self, ways: list[str]) -> Iterator[None]:
        """From workers and clients, even new ones. A successor is not."""
        self._cuts.update((self._port, way) for way in ways)
        try:
            yield
        finally:
            self._cuts.clear()

    async def add_worker(self, port: int = 0) -> None:
        """Start one, if possible at a dead one's ``port``."""
        number = next(self._numbers)
        name, listener = f"worker-{number}", _reserve_port(port)
        port = listener.getsockname()[1]
        peers = await Link(listener, (_REAL, port)).open()
        control, file = await self._route(name, self.folder / "cluster.json.private/worker.json")
        slots = (1, 1, 2, 4)[number % 4]
        if not any(x.slots > 1 and not (x.troubled or x.process.doomed) for x in self.workers):
            slots = max(slots, 2)  # for tasks that take two
        process = Process(
            *(self.folder, name, "tidegraph", "worker", "--cluster-file", file),
            *("--listen", f"{_REAL}:{port}", "--advertise", _ADVERTISED, "--machine", name),
            *("--slots", slots, "--memory-limit", MEMORY_LIMIT),
            *(("--resources", "GPU=1,site=4") if number % 4 else ()),
            *(("--hide", self.folder / "files") if _can_hide() else ()),
            *("--log-dir", self.folder / "logs", "--log-limit", _LOG_LIMIT),
        )
        self.workers.append(self._watch(Member(process, control, peers, slots=slots)))

    async def add_client(self, kind: str = "client") -> None:
        name = f"{kind}-{next(self._numbers)}"
        control, file = await self._route(name, self.file) if self.owned else (None, self.file)
        arguments = file, self.folder, name, self._seed, int(self._writers)
        process = Process(self.folder, name, "chaos.analyst", *arguments)
        self.clients.append(self._watch(Member(process, control)))

    async def add_neighbours(self, users: list[str]) -> None:
        for user in users:
            adding = Process(self.folder, "users", "tidegraph", "user", "add", user)
            await asyncio.to_thread(adding.popen.wait)
            adding.hang_up()
        await asyncio.sleep(2)  # for the scheduler to read its list of users
        for user in users:
            arguments = self.folder / f"{user}.json", self.folder, user
            process = Process(self.folder, user, "chaos.neighbours", *arguments)
            self.neighbours.append(self._watch(Member(process, None)))

    async def ended(self, member: Member) -> None:
        if watcher := self._watchers.get(member.process):
            await asyncio.shield(watcher)

    def destroy(self) -> None:
        for process in list(self._watchers):
            process.destroy()

    async def _route(self, name: str, original: Path) -> tuple[Link, Path]:
        listener = socket.create_server((_REAL, 0))
        link = await Link(listener, (_REAL, self._port), self._cuts).open()
        content = json.loads(original.read_text()) | {"address": f"{_REAL}:{link.port}"}
        file = self.folder / "files" / f"{name}.json"
        file.touch(0o600)
        file.write_text(json.dumps(content))
        return link, file

    def _watch(self, member: Member) -> Member:
        self._watchers[member.process] = asyncio.create_task(self._see_out(member))
        return member

    async def _see_out(self, member: Member) -> None:
        process = member.process
        while process.alive:
            await asyncio.sleep(0.02)
        if not process.doomed:
            how = f"ended by itself, with status {process.popen.returncode}"
            self.record(Exited(time.time(), process.name, how))
        process.hang_up()
        for link in filter(None, (member.control, member.peers)):
            link.heal()
            link.refuse()
        for members in (self.workers, self.clients, self.neighbours):
            if member in members:
                members.remove(member)
        del self._watchers[process]


def _reserve_port(wish: int = 0) -> socket.socket:
    """Listen at the advertised host, on a port that is also free at the real one.

    It is below the ports that the kernel hands out, so it stays free while a process starts.
    """
    while True:
        port, wish = wish or random.randrange(15_000, 32_000), 0
        try:
            socket.create_server((_REAL, port)).close()
            return socket.create_server((_ADVERTISED, port))
        except OSError:
            continue
