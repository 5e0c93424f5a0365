"""A cluster started from the command line, process by process, so that each can be harmed."""

import contextlib
import os
import signal
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import psutil
import pytest

from tests.faults.proxy import Proxy
from tests.faults.tasks import Diary, blend, cell
from tests.support import forks
from tests.support.waiting import eventually, holds_nothing
from tidegraph import Client, SchedulerUnavailable, StillRunning, at_most_once
from tidegraph.eventlog.reader import find_logs
from tidegraph.eventlog.replay import Replay, check
from tidegraph.net.auth.clusterfile import ClusterFile

ROOT = Path(__file__).parents[2]
PATIENCE = 90.0

BRIEF = 2.0
"""A lease for tests that wait for one to run out. Their outcomes survive a spurious death."""

AMPLE = 15.0
"""A lease for tests that assert that nobody died."""

NO_SPARES = "--checkpoint-seconds=0"
"""For tests that stage a loss, which a checkpoint would spoil."""

NO_STATE = "--no-state"
"""For tests of a scheduler that forgets everything, and so is not waited for."""


def is_served(client: Client) -> bool:
    try:
        return bool(client.status())
    except SchedulerUnavailable:
        return False


@dataclass
class Node:
    """A scheduler's or a worker's process, with any proxies in front of it."""

    process: subprocess.Popen
    link: Proxy | None = None  # between it and the scheduler
    port: Proxy | None = None  # between it and whoever fetches from it

    @property
    def pid(self) -> int:
        return self.process.pid

    def signal(self, number: int) -> None:
        """Signal it and its executors, as a fault of their machine would."""
        with contextlib.suppress(psutil.NoSuchProcess):
            parent = psutil.Process(self.pid)
            for process in [parent, *parent.children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.send_signal(number)

    def kill(self) -> None:
        if self.process.poll() is None:
            self.signal(signal.SIGKILL)
            self.process.wait()

    def listens(self) -> bool:
        sockets = psutil.Process(self.pid).net_connections()
        return any(sock.status == psutil.CONN_LISTEN for sock in sockets)

    def freeze(self) -> None:
        self.signal(signal.SIGSTOP)

    def thaw(self) -> None:
        self.signal(signal.SIGCONT)


def close_for_good(client: Client) -> None:
    """For a test that is done with its tasks, whether or not they can be heard."""
    with contextlib.suppress(StillRunning):
        client.close(force=True)


class Rig(contextlib.ExitStack):
    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder = folder
        self.cluster_file = folder / "cluster.json"
        self.diary = Diary(folder)
        self.workers: list[Node] = []
        self._has_had_scheduler = False

    def start(self, workers: int = 0, lease: float = AMPLE, *options: object, within=()) -> None:
        self._scheduler_command = ["scheduler", "--lease", lease, *options], within
        self.start_scheduler()
        self.client = self.connect()
        eventually(lambda: is_served(self.client), PATIENCE)  # it may have a multiplexer to start
        self.add_workers(workers)

    def start_scheduler(self, *options: object) -> None:
        def written() -> bytes:
            return self.cluster_file.read_bytes() if self.cluster_file.exists() else b""

        before = written()
        self.scheduler = self.launch_scheduler(*options)
        eventually(lambda: written() != before)

    def launch_scheduler(self, *options: object) -> Node:
        arguments, within = self._scheduler_command
        # One that comes back takes as long over it as a real one.
        is_first, self._has_had_scheduler = not self._has_had_scheduler, True
        return self._spawn([*arguments, *options], within, self.cluster_file, may_fork=is_first)

    def refusal(self, *options: object) -> str:
        """What a scheduler says that must not start."""
        before, said = self.cluster_file.read_bytes(), len(self.messages())
        process = self.launch_scheduler(*options).process
        eventually(lambda: process.poll() or self.cluster_file.read_bytes() != before, PATIENCE)
        assert process.poll() == 1, "it has started"
        return self.messages()[said:]

    def restart(self, *options: object) -> None:
        self.scheduler.kill()
        self.start_scheduler(*options)

    def connect(self, cluster_file: Path | None = None, **options) -> Client:
        client = Client(cluster_file or self.cluster_file, progress=False, **options)
        self.callback(close_for_good, client)
        return client

    def proxied_file(self) -> tuple[Proxy, Path]:
        """A proxy for the scheduler, and a cluster file that leads through it."""
        cluster = ClusterFile.read(self.cluster_file)
        proxy = self._proxy(cluster.address)
        path = self.folder / f"through-{proxy.address}.json"
        msgspec.structs.replace(cluster, address=proxy.address).write(path)
        return proxy, path

    def launch_worker(self, *options: object, link: bool = False, within=()) -> Node:
        proxy, path = self.proxied_file() if link else (None, self.cluster_file)
        own = ["--no-share-memory", "--memory-limit=1GB", f"--machine=m{len(self.workers)}"]
        worker = self._spawn(["worker", *own, *options], within, path, may_fork=True)
        worker.link = proxy
        self.workers.append(worker)
        return worker

    def add_workers(self, count: int, *options: object, port: bool = False, **how) -> list[Node]:
        """With ``port``, each advertises an address that a proxy answers at."""
        if port:
            options += ("--listen=127.0.0.1:0", "--advertise=127.0.0.2")
        added = [self.launch_worker(*options, **how) for _ in range(count)]
        for worker in added:
            self.await_state(worker, "active")
            if port:
                address = self.view(worker).address
                worker.port = self._proxy(address.replace("127.0.0.2", "127.0.0.1"), address)
        return added

    def add_worker(self, *options: object, **how) -> Node:
        return self.add_workers(1, *options, **how)[0]

    def command(self, *arguments: object) -> None:
        assert self._spawn(arguments, (), self.cluster_file).process.wait(PATIENCE) == 0

    # Looking on.

    def view(self, worker: Node):
        status = self.client.status()
        pids = status.driver.worker_pids
        return next((w for w in status.cluster.workers if pids.get(w.worker) == worker.pid), None)

    def await_state(self, worker: Node, *states: str) -> None:
        """The states are those that ``status`` shows, and "gone"."""
        eventually(lambda: getattr(self.view(worker), "state", "gone") in states, PATIENCE)

    def deaths(self) -> list[str]:
        return [death.reason for death in self.client.status().cluster.deaths]

    def count(self, name: str) -> int:
        status = self.client.status()
        return (status.cluster.counters | status.driver.worker_counters).get(name, 0)

    def started(self, key: Any, times: int = 1):
        """Wait until a task has started this many times, and give that run."""
        return eventually(lambda: self.diary.runs(key)[times - 1 :], PATIENCE)[0]

    def host_of(self, run) -> Node:
        return next(worker for worker in self.workers if worker.pid == run.worker)

    def core_of(self, incarnation: int):
        """A living worker's state, from its event log."""

        def replayed():
            logs = find_logs(self.folder)
            own = [log for log in logs if (log.epoch, log.worker) == (logs[-1].origin, incarnation)]
            if not own:
                return None  # it has only just joined
            replay = Replay(own[0])
            for _ in replay:
                pass
            return replay.core

        return eventually(replayed)

    def audit(self) -> None:
        """What must hold after any fault: nothing is left over, and no process met a bug."""
        close_for_good(self.client)
        self.client = self.connect()
        eventually(lambda: holds_nothing(self.client))

        def leftovers() -> list:
            views = self.client.status().cluster.workers
            cores = [self.core_of(view.worker) for view in views]
            return [core for core in cores if core.values or core.runs or core.transfers]

        eventually(lambda: not leftovers())
        assert self.count("bytes_shared") == 0
        assert "Traceback" not in self.messages()
        self.close()
        logs = find_logs(self.folder, of_files_too=True)
        assert not [error for log in logs if (error := check(log).error)]

    def messages(self) -> str:
        return (self.folder / "messages").read_text()

    def _proxy(self, *addresses: str) -> Proxy:
        return self.enter_context(contextlib.closing(Proxy(*addresses)))

    def _spawn(self, arguments, within, cluster_file: Path, may_fork=False) -> Node:
        command = [*within, sys.executable, "-m", "tidegraph", *arguments]
        command.append(f"--cluster-file={cluster_file}")
        return self.run_in_background(*command, may_fork=may_fork and not within)

    def run_in_background(self, *command: object, may_fork=False) -> Node:
        variables = {k: v for k, v in os.environ.items() if not k.startswith("TIDEGRAPH_")}
        variables["PYTHONPATH"] = os.pathsep.join([str(ROOT), os.environ.get("PYTHONPATH", "")])
        with (self.folder / "messages").open("ab") as messages:
            process = forks.popen(
                may_fork and forks.prepare(variables, flags=[()]),
                list(map(str, command)),
                stderr=messages,
                env=variables,
                cwd=self.folder,
            )
        node = Node(process)
        self.callback(node.kill)
        return node


class Stencil:
    """A graph that keeps values crossing between workers, and goes only as far as it is let.

    So a fault always finds it unfinished, however fast or slow the machine is.
    """

    def __init__(
        self, rig: Rig, width=12, depth=12, size=80_000, client=None, salt="", **options
    ) -> None:
        self._rig, self._depth = rig, depth
        graph, values = {}, {}
        for layer in range(depth):
            for i in range(width):
                reads = [(f"layer{layer - 1}", (i + j) % width) for j in (0, 1, width // 2)]
                key, label, reads = (f"layer{layer}", i), f"{salt}{layer}/{i}", reads * (layer > 0)
                graph[key] = (cell, rig.diary, layer, label, size, *reads)
                values[key] = blend(label, size, *map(values.get, reads))
        outputs = list(graph)[-width:]
        self.expected = [values[key] for key in outputs]
        self._submit(client or rig.client, graph, outputs, **options)

    def _submit(self, client: Client, graph: dict, outputs: list, **options) -> None:
        self.job = client.submit(graph, outputs, **options)

    def allow(self, layer: int) -> None:
        """Let every layer before this one finish."""
        self._rig.diary.open(*(f"layer-{n}" for n in range(layer)))

    def reach(self, layer: int) -> None:
        self.allow(layer)
        self._rig.started(f"layer{layer}")

    def finish(self) -> None:
        self.allow(self._depth)
        right = list(self.job.result(PATIENCE)) == self.expected
        assert right, "the answer differs from a serial run's"


each_form = pytest.mark.parametrize(
    "form",
    ["no speculation"]
    + [pytest.param(x, marks=pytest.mark.slow) for x in ("default", "writing", "at most once")],
)


class Outlasting(Stencil):
    """A stencil that must outlast a fault which is shorter than the lease.

    Without speculation nothing may be repeated. By default a harmless task may, but not the writes
    that one form adds to every task, nor the tasks that another marks in every second column.
    """

    def __init__(self, rig: Rig, form: str, **options) -> None:
        self._form = form
        if form == "no speculation":
            options["speculate"] = False
        super().__init__(rig, **options)

    def _submit(self, client: Client, graph: dict, outputs: list, **options) -> None:
        cells = list(graph)
        self._harmless = set() if self._form == "no speculation" else set(cells)
        if self._form == "at most once":
            graph |= {key: (at_most_once(cell), *graph[key][1:]) for key in cells[::2]}
            self._harmless -= set(cells[::2])
        elif self._form == "writing":
            writes = {("write", *key): (self._rig.diary.note, None, key) for key in cells}
            graph, outputs = graph | writes, [*outputs, *writes]
            self.expected += [None] * len(writes)
        super()._submit(client, graph, outputs, **options)

    def finish(self) -> None:
        super().finish()
        rig, repeats = self._rig, self._rig.diary.repeats()
        assert not rig.deaths()
        assert set(repeats) <= self._harmless
        causes = "runs superseded", "silent values written off", "stragglers restarted"
        assert not repeats or any(map(rig.count, causes)), "repeated, and not by speculation"
