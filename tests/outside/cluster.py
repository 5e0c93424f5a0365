"""The product's own commands, each on a *machine*: a network namespace on a private bridge."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

import tidegraph
from tests.outside.disks import Disk
from tests.outside.record import Recorder

ROOT = Path(__file__).resolve().parents[2]
TIDEGRAPH = [sys.executable, "-P", "-m", "tidegraph"]
USERS = "ada", "bob", "cy"
BUCKET = "lab"
OUT_OF_REACH = Path("/srv")  # of confined tasks. Only our own mount namespace sees what is there


def shell(command: str, prefix=(), text: str | None = None) -> None:
    subprocess.run([*prefix, "sh", "-ec", command], input=text, text=True, check=True)


def send(processes: list[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def until(condition, seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return bool(met)


class Machine:
    def __init__(self, folder: Path, name: str, number: int):
        self.folder, self.name, self.ip = folder, name, f"10.91.0.{number}"
        self.output = folder / "output" / name
        self.busy = threading.Lock()  # held by the fault that is acting on it
        self.command, self.process, self.lives = [], None, 0
        self._holder = subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE)
        pid, ours = self._holder.pid, os.readlink("/proc/self/ns/net")
        assert until(lambda: os.readlink(f"/proc/{pid}/ns/net") != ours, 30)
        self._enter = ["nsenter", "--target", str(pid), "--net"]
        shell(f"ip link add v{name} type veth peer name eth0 netns {pid}")
        shell(f"ip link set v{name} master br0 up")
        up = f"ip link set lo up; ip addr add {self.ip}/24 dev eth0; ip link set eth0 up"
        shell(up, self._enter)

    def said(self) -> str:
        """In its latest life."""
        return self.output.read_bytes()[self._said_before :].decode(errors="replace")

    def start(self, *command) -> None:
        """With no command, the last one again."""
        self.command, self.lives = list(map(str, command)) or self.command, self.lives + 1
        own = {"OUTSIDE_PROCESS": f"{self.name}.{self.lives}", "PYTHONPATH": str(ROOT)}
        own |= {"TMPDIR": str(self.folder / "tmp"), "OMP_NUM_THREADS": "1"}
        own |= {"OUTSIDE_SHELL": f"{self.name}'s", f"OUTSIDE_ONLY_{self.name[0].upper()}": "1"}
        with self.output.open("a") as output:
            self._said_before = output.tell()
            self.process = subprocess.Popen(
                [*self._enter, *self.command],
                env=os.environ | own,
                cwd=self.folder / "data",
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )

    def has_ended(self) -> bool:
        return self.process is None or self.process.poll() is not None

    def family(self) -> list[psutil.Process]:
        with contextlib.suppress(psutil.NoSuchProcess):
            if not self.has_ended():
                first = psutil.Process(self.process.pid)
                return [first, *first.children(recursive=True)]
        return []

    def kill(self) -> None:
        send(self.family(), signal.SIGSTOP)
        send(self.family(), signal.SIGKILL)
        until(self.has_ended, 30)

    def cut(self, addresses: str = "0.0.0.0/0") -> None:
        """Drop the packets to and from these, as ``nft`` writes them."""
        rules = f"""table ip cut {{
            chain i {{ type filter hook input priority 0; iif eth0 ip saddr {addresses} drop; }}
            chain o {{ type filter hook output priority 0; oif eth0 ip daddr {addresses} drop; }}
        }}\n"""
        shell("nft -f -", self._enter, rules)

    def mend(self) -> None:
        shell("nft delete table ip cut", self._enter)

    def close(self) -> None:
        self.kill()
        self._holder.kill()
        self._holder.wait()


class Cluster:
    """Make one only in a network namespace of its own."""

    def __init__(self, folder: Path, options):
        for name in "record", "output", "tmp", "private", "board":
            (folder / name).mkdir(parents=True)
        self.folder, self.options, self.note = folder, options, Recorder(folder, "cluster")
        self.file, self.logs = folder / "private" / "cluster.json", folder / "private" / "logs"
        self.machines: list[Machine] = []
        self._closed = threading.Event()
        shell(f"mount -t tmpfs none {OUT_OF_REACH}")
        shell("ip link set lo up; ip link add br0 type bridge")
        shell("ip addr add 10.91.0.1/24 dev br0; ip link set br0 up")
        self.schedulers = [self._machine(x) for x in ["s", "standby"][: 1 + options.standby]]
        self.scheduler, self._starts = self.schedulers[0], Counter()  # the last one to listen
        self.disks: dict[str, list[Disk]] = defaultdict(list)
        self.workers = [self._machine(f"w{i}") for i in range(options.workers)]
        self.clients = [self._machine(f"c{i}") for i in range(options.clients)]
        self.bucket = self._machine("bucket") if options.bucket else None
        self.users = [*USERS, *[f"analyst-{i}" for i in range(len(USERS), options.clients)]]
        if options.data_disk:
            (folder / "data").symlink_to(self._folder("data", "data", options.data_disk))
        else:
            (folder / "data").mkdir()

    def _machine(self, name: str) -> Machine:
        self.machines.append(Machine(self.folder, name, 2 + len(self.machines)))
        return self.machines[-1]

    def _folder(self, role: str, name: str, megabytes: int | None) -> Path:
        if not megabytes:
            (self.folder / name).mkdir()
            return self.folder / name
        self.disks[role].append(disk := Disk(self.folder, name, megabytes))
        return disk.folder

    def command(self, *words) -> subprocess.CompletedProcess:
        command = [*TIDEGRAPH, *map(str, words)]
        command += [] if words[0] == "replay" else ["--cluster-file", str(self.file)]
        return subprocess.run(command, capture_output=True, text=True, timeout=300)

    def _start_bucket(self) -> None:
        """A mock of S3, which every process that is started later will use."""
        url = f"http://{self.bucket.ip}:9000"
        os.environ.update(FSSPEC_S3_KEY="any", FSSPEC_S3_SECRET="any", FSSPEC_S3_ENDPOINT_URL=url)
        self.bucket.start(sys.executable, "-m", "moto.server", "-H", self.bucket.ip, "-p", 9000)
        assert until(lambda: "Running on" in self.bucket.said(), 60)
        make = f"import fsspec; fsspec.filesystem('s3').mkdir({BUCKET!r})"
        subprocess.run([sys.executable, "-c", make], check=True)

    def _add_user(self, user: str) -> None:
        file = self.file.with_name(f"{user}.json")
        self.command("user", "add", user, "-o", file).check_returncode()

    def start(self) -> None:
        options, for_workers = self.options, self.file.with_name("worker.json")
        flags = ["--lease", options.lease]
        for flag, role, is_given in [
            ("--state-dir", "state", options.disks),
            ("--state-mirror", "mirror", options.mirror),
            ("--checkpoint-dir", "checkpoints", options.storage),
        ]:
            flags += [flag, self._folder(role, role, options.disks)] if is_given else []
        if self.bucket:
            self._start_bucket()
            flags += ["--checkpoint-bucket", f"s3://{BUCKET}/checkpoints"]
        flags += ["--standby"] * options.standby
        flags += ["--direct-connections", 0] * options.multiplexer
        flags += ["--cluster-file", self.file, "--log-dir", self.logs]
        threading.Thread(target=self._watch_schedulers, daemon=True).start()
        for machine in self.schedulers:
            machine.start(*TIDEGRAPH, "scheduler", "--listen", f"{machine.ip}:7786", *flags)
            assert until(lambda: self.starts() and self.file.exists(), 60)
        self.command("worker-file", "-o", for_workers).check_returncode()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self._add_user, self.users))
        for worker in self.workers:
            flags = ["--slots", options.slots, "--memory-limit", options.memory_limit]
            flags += ["--machine", worker.name, "--no-share-memory", "--read-only", ROOT]
            flags += ["--cluster-file", for_workers, "--log-dir", self.logs]
            flags += ["--machine-variables", "OUTSIDE_PROCESS"]
            if options.spill_disks:
                flags += ["--spill-dir", self._folder("spill", worker.name, options.spill_disks)]
            worker.start(*TIDEGRAPH, "worker", *flags)
        client = tidegraph.Client(self.file, default=False, progress=False)
        client.wait_for_workers(len(self.workers), 120)
        ear = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        ear.bind(str(self.folder / "data" / "ear"))
        threading.Thread(target=self._hear_tasks, args=(ear,), daemon=True).start()
        threading.Thread(target=self._watch_workers, args=(client,), daemon=True).start()
        threading.Thread(target=self._watch_processes, daemon=True).start()

    def starts(self) -> int:
        """How often a scheduler has begun to listen."""
        return self._starts.total()

    def _watch_schedulers(self) -> None:
        while not self._closed.wait(0.05):
            for x in [x for x in self.schedulers if x.output.exists()]:
                if (starts := x.output.read_bytes().count(b"scheduler at ")) > self._starts[x.name]:
                    self.scheduler, self._starts[x.name] = x, starts
                    self.note("leads", machine=x.name)

    def _hear_tasks(self, ear: socket.socket) -> None:
        note = Recorder(self.folder, "tasks")
        while True:
            note(**json.loads(ear.recv(1 << 17)))

    def _watch_workers(self, client: tidegraph.Client) -> None:
        """Record which machine each worker is on, and when the scheduler is seen to give it up."""
        names, joined, gone = {x.ip: x.name for x in self.workers}, set(), set()
        before, offset = {}, None
        while not self._closed.wait(0.25):
            try:
                report = client.status()
            except tidegraph.ClusterError:
                continue
            # The scheduler's time stands still while it is down, so each life has its own offset.
            view, earlier = report.cluster, offset
            offset, started = time.time() - view.now, view.now - report.driver.uptime
            states = {x.worker: x.state for x in view.workers}
            if states != before:
                held = {x.worker: [x.memory, x.spilled] for x in view.workers}
                self.note("states", states=(before := states), held=held)
            for x in [*view.workers, *view.deaths]:
                if x.worker not in joined:
                    joined.add(x.worker)
                    self.note("joined", worker=x.worker, machine=names[x.address.split(":")[0]])
            for x in view.deaths:
                if x.worker not in gone:
                    gone.add(x.worker)
                    when = x.time + (earlier if earlier and x.time <= started else offset)
                    self.note("gone", t=when, worker=x.worker, reason=x.reason)

    def _watch_processes(self) -> None:
        while not self._closed.wait(0.5):
            for machine in *self.schedulers, *self.workers:
                if machine.has_ended() and machine.busy.acquire(blocking=False):
                    if machine.has_ended() and not self._closed.is_set():
                        status, said = machine.process.returncode, machine.said()
                        self.note("exited", machine=machine.name, status=status, said=said)
                        machine.start()
                    machine.busy.release()

    def close(self) -> None:
        self._closed.set()
        for disk in [disk for disks in self.disks.values() for disk in disks]:
            disk.close()
        for machine in self.machines:
            machine.close()
