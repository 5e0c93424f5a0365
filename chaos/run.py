"""A run: storms of faults, each followed by a quiet phase in which promise 4 must hold.

Most quiet phases are *silent*: nothing new is submitted, so no later traffic can shake a stuck
graph loose, and they end as soon as every graph has. The last of each round is *loaded*: clients
carry on beside a backlog of runnable tasks, until well past the 60 seconds, when no slot may idle.
"""

import asyncio
import contextlib
import time
from dataclasses import dataclass
from pathlib import Path

from chaos import analyst, history, lending, tasks
from chaos.checks.liveness import RECOVERY
from chaos.cluster import LEASE, Cluster
from chaos.history import (
    Accepted,
    Answered,
    Backlog,
    Began,
    Counted,
    Fault,
    Finished,
    Raised,
    Sample,
    Submitted,
)
from chaos.nemesis import Nemesis
from tidegraph import ClusterError
from tidegraph.client.connection import Patience
from tidegraph.protocol.job_ids import parse_job_id
from tidegraph.protocol.jobs import Close
from tidegraph.protocol.wire import AskCancel
from tidegraph.runtime.checkpoints.folders import MARKER

_WATCHED = 10.0  # how long a loaded phase goes on after the 60 seconds
_LOADED = RECOVERY + _WATCHED
_ROUND = 360.0
_STORM = 75.0
_STUCK = RECOVERY + 45.0  # no graph here has this much compute
_RELEASE = 60.0  # for a dead client's graphs to be freed
_BACKLOG_TASK = 0.1


@dataclass(frozen=True)
class Options:
    folder: Path
    seconds: float
    seed: int
    clients: int
    large_clients: int
    analysis_clients: int
    script_clients: int
    heavy_clients: int
    outages: bool
    storage: bool
    workers: int
    faults: int
    restarts: int
    cluster_file: Path | None
    writers: bool


class Stuck(Exception):
    """There is no point in going on. The checker will say why."""


class Run:
    def __init__(self, options: Options) -> None:
        self._options = options
        self._cluster = Cluster(options.folder, options.seed, options.cluster_file, options.writers)
        if options.storage:
            self._cluster.storage = options.folder / "checkpoints"
        self._nemesis = Nemesis(
            self._cluster, options.seed, options.restarts / max(options.faults, 1), options.outages
        )
        self._reader = history.Reader(options.folder / history.FILE)
        self._open: dict[str, Submitted] = {}
        self._killed: set[str] = set()
        self._uncollected: dict[str, str] = {}  # detached jobs' ids, once they have them
        self._ended = 0
        self._hold = options.folder / analyst.HOLD
        self._began = time.time()

    async def go(self) -> None:
        cluster = self._cluster
        neighbours = ["hostile", "careless"] if cluster.owned else []
        cluster.record(Began(self._began, self._options.seed, LEASE, cluster.owned, neighbours))
        with contextlib.ExitStack() as stack:
            stack.callback(cluster.destroy)
            if cluster.owned:
                await cluster.start_scheduler()
                await cluster.add_neighbours(neighbours)
                for _ in range(self._options.workers):
                    await cluster.add_worker()
            self._observer = analyst.connect(cluster.file)
            stack.callback(self._observer.close)
            stack.callback(asyncio.create_task(self._sample()).cancel)
            for kind, count in {
                "client": self._options.clients,
                history.LARGE_CLIENT: self._options.large_clients,
                history.ANALYSIS_CLIENT: self._options.analysis_clients,
                history.SCRIPT_CLIENT: self._options.script_clients,
                history.HEAVY_CLIENT: self._options.heavy_clients,
            }.items():
                for _ in range(count):
                    await cluster.add_client(kind)
            try:
                await (self._rounds() if cluster.owned else self._look_on())
                await self._silence()
            except Stuck:
                status = await asyncio.to_thread(self._observer.status)
                (cluster.folder / "stuck.txt").write_text(f"{self._open}\n\n{status}\n")
                cluster.record(Finished(time.time(), 0, [], ["the run was cut short"]))
            else:
                await self._finish()

    async def _rounds(self) -> None:
        options, nemesis = self._options, self._nemesis
        rounds = max(1, round(options.seconds / _ROUND))
        stormy = max(options.seconds - rounds * _LOADED, 30)
        gap = 0.55 * stormy / max(options.faults, 1)  # the rest goes on waiting for things to heal
        await asyncio.sleep(3)
        for number in range(1, rounds + 1):
            until = self._began + options.seconds * number / rounds - _LOADED
            faults = options.faults * number / rounds
            restarts = options.restarts * number // rounds
            while (
                (left := until - time.time()) > 10
                or nemesis.count < faults - 1
                or nemesis.restarts < restarts
            ):
                await nemesis.storm(
                    min(_STORM, max(left - 25, gap * max(faults - nemesis.count, 1))), gap
                )
                await asyncio.sleep(2)  # for refused clients to have graphs in flight again
                await nemesis.last_blow()
                await self._silence()
                self._hold.unlink()
            await asyncio.sleep(2)
            await self._load()

    async def _look_on(self) -> None:
        await asyncio.sleep(max(0.0, self._options.seconds - _LOADED))
        self._say("faults should stop now")
        await self._load()

    async def _silence(self) -> None:
        self._hold.touch()
        began = time.time()
        await asyncio.sleep(1)  # a client may be about to submit what it has built
        await self._await_graphs(began, float("inf"))
        self._say(f"silent for {time.time() - began:.0f} s")

    async def _load(self) -> None:
        status = await asyncio.to_thread(self._observer.status)
        slots = max(sum(w.slots for w in status.cluster.workers), 3 * len(self._cluster.workers))
        count = int(1.5 * slots * _LOADED / _BACKLOG_TASK)
        graph = {("rest", i): (tasks.rest, _BACKLOG_TASK) for i in range(count)}
        job = await asyncio.to_thread(self._observer.submit, graph, list(graph), priority=-1)
        began = time.time()
        if self._cluster.owned:
            await self._nemesis.last_blow()
        calm = time.time()
        await asyncio.sleep(_LOADED)
        until, progress = time.time(), await asyncio.to_thread(job.progress)
        if not job.done() and progress.total - progress.done > slots:
            pids = [worker.process.pid for worker in self._cluster.workers]
            self._cluster.record(Backlog(began, until, pids))
        await asyncio.to_thread(job.cancel)
        await self._await_graphs(calm, calm)
        self._say("loaded phase over")

    async def _await_graphs(self, calm: float, submitted_by: float) -> None:
        while True:
            for event in self._reader.more():
                if isinstance(event, Submitted):
                    self._open[event.job] = event
                    if event.kind.startswith("detached"):
                        self._uncollected[event.job] = ""
                elif isinstance(event, Accepted) and event.job in self._uncollected:
                    self._uncollected[event.job] = event.id
                elif isinstance(event, Answered | Raised):
                    del self._open[event.job]
                    self._uncollected.pop(event.job, None)
                    self._ended += 1
                elif isinstance(event, Fault) and event.kind == "client_kill":
                    self._killed.add(event.client)
            self._open = {job: e for job, e in self._open.items() if e.client not in self._killed}
            if all(event.time > submitted_by for event in self._open.values()):
                return
            if time.time() > calm + _STUCK:
                raise Stuck
            await asyncio.sleep(0.2)

    async def _sample(self) -> None:
        while True:
            with contextlib.suppress(ClusterError):
                status = await asyncio.to_thread(self._observer.status)
                view = status.cluster
                counters = view.counters | status.driver.worker_counters
                self._cluster.record(Counted(time.time(), status.driver.origin, counters))
                slots = {worker.worker: worker.slots for worker in view.workers}
                unassigned = [worker.worker for worker in view.workers if not worker.assigned]
                ready = sum(graph.ready for graph in view.graphs)
                self._cluster.record(Sample(time.time(), slots, unassigned, ready))
            await asyncio.sleep(0.5)

    async def _finish(self) -> None:
        cluster = self._cluster
        for client in cluster.clients + cluster.neighbours:
            client.process.doomed = True
            client.process.hang_up()
        # One that has failed is rightly kept for its killed collector, but is in no status.
        status = await asyncio.to_thread(self._observer.status)
        for origin, number in map(parse_job_id, filter(None, self._uncollected.values())):
            if origin == status.driver.origin:
                await asyncio.to_thread(self._cancel, number)
        deadline = time.time() + _RELEASE
        while True:
            await asyncio.sleep(2)  # which is also time for workers to act on the last releases
            status = await asyncio.to_thread(self._observer.status)
            view = status.cluster
            for dataset in view.datasets:  # rightly still there, as are detached jobs
                await asyncio.to_thread(lending.give_back, self._observer, dataset.name)
            for graph in view.graphs:
                if graph.detached and not graph.name.startswith("dataset "):
                    await asyncio.to_thread(self._cancel, graph.graph)
            leftovers = [f"graph {graph.graph}, {graph.state}" for graph in view.graphs]
            leftovers += ["a dormant graph"] * view.dormant_graphs
            leftovers += [f"work for worker {w.worker}" for w in view.workers if w.assigned]
            leftovers += [f"spill of worker {w.worker}" for w in view.workers if w.spilled]
            leftovers += [f"{status.driver.spooled} spooled bytes"] * bool(status.driver.spooled)
            if cluster.storage:
                stored = (x for x in cluster.storage.glob("*/*") if not x.match("state-*"))
                leftovers += [str(x) for x in stored if x.name != MARKER]
            if not leftovers or time.time() > deadline:
                break
        await asyncio.sleep(1)
        workers = [worker.worker for worker in view.workers]
        cluster.record(Finished(time.time(), status.driver.origin, workers, leftovers))

    def _cancel(self, graph: int) -> None:
        """As ``Job.cancel`` does. Unless it is closed too, its error is kept for a collector."""
        connection = self._observer._connection
        connection.ask(AskCancel, graph)
        connection.post(connection.session(Patience()).send, Close(graph))

    def _say(self, news: str) -> None:
        elapsed, faults = time.time() - self._began, self._nemesis.count
        print(f"{elapsed:5.0f} s: {faults} faults, {self._ended} graphs; {news}", flush=True)
