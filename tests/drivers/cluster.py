"""A whole cluster of the real drivers, on one virtual event loop.

The scheduler, the workers and the clients' connections are production code from their sockets to
their cores. Replaced are the kernel, the clock, threads and executors.
"""

import asyncio
import functools
import itertools
import logging
import random
import sys
import threading
import time
from types import SimpleNamespace

import msgspec

from tests.drivers.slots import VirtualPool, VirtualSlot
from tests.drivers.state_disk import LONGEST_SYNC, StateDisk
from tests.drivers.witness import Witness
from tests.support.virtual_network import Network
from tests.support.virtual_time import Process, current
from tidegraph.client import connection
from tidegraph.client.session import Session
from tidegraph.core.files import FilesCore
from tidegraph.core.scheduler import views
from tidegraph.eventlog import LoggedCore, LogSettings
from tidegraph.net import processes
from tidegraph.net.auth import clusterfile
from tidegraph.net.stream import dialer
from tidegraph.net.transfer import fetcher as transfer
from tidegraph.protocol import control, wire
from tidegraph.protocol.scheduler_io import WakeAt
from tidegraph.runtime.executor import journal
from tidegraph.runtime.scheduler import SchedulerConfig, standby
from tidegraph.runtime.scheduler import process as scheduler_process
from tidegraph.runtime.scheduler.driver import Driver
from tidegraph.runtime.scheduler.sessions import outbox, workers
from tidegraph.runtime.scheduler.storage import disk
from tidegraph.runtime.worker import incarnation
from tidegraph.runtime.worker import process as worker_process
from tidegraph.runtime.worker.config import WorkerConfig

# Limits that small graphs would never reach. Each is lowered in half of the seeds.
_LOWERED = {
    "net.transfer.gathering._BATCH_BYTES": 10_000,
    "net.transfer.gathering._CONNECTIONS": 1,
    "client.upload._FRAME_BYTES": 20_000,
    "core.scheduler.safety.lifecycle.CHUNK_ITEMS": 5,
    "net.stream.dialer.WINDOW": 100_000,
    "net.stream.sessions._BULK_PER_TURN": 1,
    "net.transfer.fetcher.MOST_VALUES": 2,
    "net.transfer.relay._VALUES_PER_PULL": 2,
    "net.transfer.server._VALUES_PER_READ": 2,
    "runtime.scheduler.storage.disk._BEHIND_BYTES": 100_000,
    "runtime.scheduler.storage.disk.MEMORY_BYTES": 1000,
    "runtime.scheduler.inbox.BATCH_COST": 10,
    "runtime.scheduler.sessions.outbox._AT_ONCE_BYTES": 100,
    "runtime.scheduler.sessions.outbox._UPLOAD_BYTES": 1000,
    "runtime.scheduler.sessions.outbox.WINDOW": 70_000,
    "runtime.scheduler.sessions.postponing._BUSY_INSTRUCTIONS": 1,
    "runtime.scheduler.sessions.relay._HEDGES_AT_ONCE": 1,
    "runtime.scheduler.storage.spools._MANY_TASKS": 2,
    "runtime.scheduler.sessions.workers._JOINED_COST": 5,
}

# Threads that never start. What they would have done is done on the loop.
_THREADLESS = SimpleNamespace(
    **vars(threading) | {"Thread": lambda **_: SimpleNamespace(start=lambda: None)}
)


class Cluster:
    def __init__(self, seed, folder, monkeypatch, caplog, durable=False):
        self.net, self.rng, self.witness = Network(seed), random.Random(seed), Witness()
        self.folder, self.file = folder, folder / "cluster.json"
        self.state_dir = folder / "state" if durable else None
        self.workers, self.clients, self.drained = [], [], []
        self.client_added = lambda process: None
        self.scheduler = self.driver = self.state_disk = None
        self._drivers, self._alarms, self._caplog = [], {}, caplog
        self._names = itertools.count(1)
        self.memory = self.rng.choice([1 << 30, 24 << 20, 14 << 20])
        self._share = self.rng.random() < 0.25
        self._replace_the_outside(monkeypatch, seed)
        self._vary(monkeypatch)
        self._watch(monkeypatch)

    def run(self, work):
        def close_workers():
            for _, ending in self.witness.incarnations.values():
                if not ending._closed:
                    ending._store._writer.calls.clear()  # their loop has closed
                    ending._store.close()
                    ending._core.close()

        try:
            self.net.complete(work, close_workers)
        finally:
            for ending in self._drivers:
                ending.logged.close()
            if self.state_disk:
                self.state_disk.release_lock()
            # The first complaint is the cause of whatever else went wrong.
            assert not self.witness.complaints, self.witness.complaints[0]
        errors = [r.getMessage() for r in self._caplog.records if r.levelno >= logging.ERROR]
        assert not errors

    # Processes.

    client_wait = SchedulerConfig.client_wait

    def start_scheduler(self):
        async def serve():
            log = LogSettings(self.folder / "logs")
            options = {"state_dir": self.state_dir, "client_wait": self.client_wait}
            config = SchedulerConfig(self.file, "scheduler:1", tls=False, log=log, **options)
            async with scheduler_process.scheduler(config) as driver:
                await driver.stopped

        self.scheduler = Process("scheduler")
        self.scheduler.spawn(serve())

    def kill_scheduler(self):
        self.net.kill(self.scheduler)
        if self.state_disk:
            self.state_disk.release_lock()

    def add_worker(self, host=None):
        """Given a dead worker's host, it takes the same address."""
        process = Process(host or f"worker-{next(self._names)}")
        config = WorkerConfig(
            self.file,
            slots=self.rng.randint(1, 2),
            memory_limit=self.memory,
            host=process.host,
            ports=(1, 1),
            machine=process.host,
            share_memory=self._share,
            spill_dir=self.folder,
        )
        process.name, process.worker = None, worker_process._Worker(config)
        self.workers.append(process)

        async def work():
            await process.worker.run()
            self.kill(process)

        process.spawn(work())

    def add_client(self):
        process = Process(f"client-{next(self._names)}")
        process.connection = connection.Connection(self.file, "ada")
        process.spawn(process.connection._serve())
        self.clients.append(process)
        self.client_added(process)

    def kill(self, process):
        self.net.kill(process)
        for members in (self.workers, self.clients):
            if process in members:
                members.remove(process)

    # What production code is given in place of the real thing.

    def _replace_the_outside(self, patch, seed):
        net = self.net
        patch.setattr(processes, "own_name", lambda: current.get().host)
        patch.setattr(processes, "has_ended", lambda x: all(x != p.host for p in self.clients))

        async def nobody_answers(*_, **__):
            raise ConnectionRefusedError

        patch.setattr(time, "monotonic", net.time)
        real_clock = journal.clock
        for name, module in list(sys.modules.items()):
            if name.startswith("tidegraph.") and vars(module).get("clock") is real_clock:
                patch.setattr(module, "clock", net.time)
            if name.startswith("tidegraph.") and vars(module).get("random") is random:
                patch.setattr(module, "random", random.Random(seed))
        patch.setattr(clusterfile.os, "fsync", lambda _: None)
        patch.setattr("tidegraph.runtime.scheduler.stalls._TICK", 5.0)
        patch.setattr(scheduler_process, "listen", net.listen)
        patch.setattr(standby, "identify", nobody_answers)
        patch.setattr(worker_process, "listen", net.listen)
        patch.setattr(worker_process, "library_versions", dict)
        patch.setattr(connection, "library_versions", dict)
        patch.setattr(incarnation, "private_bytes", lambda _: 0)
        patch.setattr(incarnation, "reap_orphans", lambda: None)  # our children are the scheduler's
        patch.setattr(incarnation, "ExecutorPool", VirtualPool)
        patch.setattr(incarnation, "Slot", functools.partial(VirtualSlot, self.witness))
        patch.setattr(connection, "uvloop", SimpleNamespace(new_event_loop=lambda: net))
        patch.setattr(connection, "threading", _THREADLESS)
        for end in ("fetcher", "server"):  # as when every porter is out
            patch.setattr(f"tidegraph.net.transfer.{end}.lend", lambda *_: None)
        run_spools_on(net, patch)
        if self.state_dir:
            self.state_disk = StateDisk(net, patch, self.witness.synced)
        # Sets of these are walked, and their addresses would make a seed run differently each time.
        numbers = itertools.count(1)
        for kind in (workers.WorkerSession, transfer._Connection):
            patch.setattr(kind, "__hash__", lambda o: vars(o).setdefault("_hash", next(numbers)))

    def _vary(self, patch):
        rng = self.rng
        for name, value in _LOWERED.items():
            if rng.random() < 0.5:
                patch.setattr(f"tidegraph.{name}", value)
        self.leisurely = rng.random() < 0.5
        if self.leisurely:  # as a large and busy cluster is
            patch.setattr(views, "leisure", lambda _: rng.choice([0.0, 0.005, 0.005]))
        coldness = rng.choice([0, 0, 0.3])
        self.disk_wait = 0.5 * bool(coldness) + LONGEST_SYNC * bool(self.state_dir)

        def sometimes_cold(read):
            def attempt(spool, start, end, wait=True):
                if not wait and rng.random() < coldness:
                    self.witness.seen["cold"] += 1
                    raise BlockingIOError
                return read(spool, start, end, wait)

            return attempt

        patch.setattr(disk.Spool, "read", sometimes_cold(disk.Spool.read))

    def _watch(self, patch):
        witness = self.witness
        step, send = LoggedCore.step, workers.WorkerSession.send
        begin, join = incarnation.Incarnation.__init__, outbox.Outbox.join
        upload, hear, start = Session.send, Session.received, Driver.start

        def stepping(core, now, stimuli):
            given = msgspec.msgpack.encode(stimuli)
            instructions = step(core, now, stimuli)
            witness.expect(given == msgspec.msgpack.encode(stimuli), "a core changed a stimulus")
            if type(core.core) is FilesCore:  # which ``test_seeded_files`` judges
                return instructions
            if current.get() is not self.scheduler:
                instructions = self._with_early_alarms(core, now, instructions)
            witness.stepped(core, now, instructions)
            if current.get() is self.scheduler:
                witness.scheduler_stepped(self.driver.origin, stimuli, instructions)
            else:
                witness.worker_stepped(current.get().name, stimuli, instructions)
            return instructions

        def sending(session, messages):
            witness.sent_to_worker(
                (session.welcome.origin, session.id), messages, self._longest_wait
            )
            send(session, messages)

        def joining(rotation, party):
            witness.expect(party.stream.backlog < outbox.WINDOW, "bulk data did not wait")
            join(rotation, party)

        def uploading(session, *messages):
            if isinstance(messages[0], wire.RecipeChunk | wire.BlobPiece):
                witness.expect(session.dialer.backlog < dialer.WINDOW, "an upload did not wait")
            upload(session, *messages)

        def hearing(session, message):
            witness.client_heard(session.origin, session.client, message)
            hear(session, message)

        def starting(driver, *arguments):
            self.driver = driver
            self._drivers.append(driver)
            if self.state_dir:
                witness.clock_offsets[driver.logged] = driver._clock_offset
            return start(driver, *arguments)

        def beginning(new, *arguments, **options):
            begin(new, *arguments, **options)
            current.get().name = name = new.epoch, new.worker
            witness.incarnations[name] = current.get(), new

        patch.setattr(Driver, "start", starting)
        patch.setattr(LoggedCore, "step", stepping)
        patch.setattr(outbox.Outbox, "join", joining)
        patch.setattr(Session, "send", uploading)
        patch.setattr(Session, "received", hearing)
        patch.setattr(workers.WorkerSession, "send", sending)
        patch.setattr(incarnation.Incarnation, "__init__", beginning)
        patch.setattr(incarnation.own_mounts, "describe", lambda _: {})  # others change the real

    def _with_early_alarms(self, core, now, instructions):
        """A worker's core seldom brings its alarm forward, so now and then this does."""
        wanted, early = self._alarms.get(core, (0.0, None))
        for instruction in instructions:
            if isinstance(instruction, WakeAt):
                wanted, early = instruction.time, None
        if early is not None and early <= now < wanted:
            instructions, early = [*instructions, WakeAt(wanted)], None
        elif early is None and now + 0.05 < wanted and self.rng.random() < 0.05:
            instructions = [*instructions, WakeAt(early := now + 0.05)]
        self._alarms[core] = wanted, early
        return instructions

    def _longest_wait(self, order):
        if self.net.time() < self.scheduler.thawed_at + 2:
            return float("inf")
        if self.leisurely and isinstance(order, control.Release | control.Replicate):
            return 1.1 + self.disk_wait  # for the next ping
        return 0.11 * isinstance(order, control.Release) + self.disk_wait


def run_spools_on(loop, patch):
    patch.setattr(disk, "threading", _THREADLESS)
    patch.setattr(disk, "queue", SimpleNamespace(SimpleQueue=lambda: _DiskQueue(loop)))


class _DiskQueue:
    """Does the spools' writing in order, and a little later."""

    def __init__(self, net):
        self._net, self._last = net, 0.0

    def put(self, job):
        if job is not None and job.func.__name__ == "close":
            job()  # the collector decides when, so it must draw nothing from the seed
        elif job is not None:
            self._last = max(self._last, self._net.time()) + self._net.rng.choice([1e-4, 0.01])
            asyncio.get_running_loop().call_at(self._last, job)
