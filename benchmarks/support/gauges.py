"""Notes on a night, as lines of JSON: what each machine could do, and what it did.

They come from the kernel's counters, so that no engine is taken on trust. ``account`` reads them.
"""

# mypy: allow-untyped-calls

import itertools
import json
import os
import select
import socket
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from multiprocessing.synchronize import Barrier, Event
from pathlib import Path
from typing import Any, NamedTuple

import psutil

from benchmarks.support.processes import SPAWN, Child
from benchmarks.support.report import Row

PERIOD = 0.25
_PROBE_SECONDS = 0.5
_TICKS = os.sysconf("SC_CLK_TCK")


def note(file: Path, what: str, **fields: object) -> None:
    with file.open("a") as lines:
        lines.write(json.dumps({"is": what, **fields}) + "\n")


def _probe(together: Barrier) -> Iterator[Row]:
    import numcodecs

    from benchmarks.workloads.fields import maps

    chunks = [maps(0, "f8", 360, 16, block, None) for block in range(4)]
    day, zstd = chunks[0][0].copy(), numcodecs.Zstd()
    packed = zstd.encode(day)
    steps: dict[str, tuple[Callable[[Any], object], int]] = {
        "read": (lambda chunk: chunk.view("i8").max(), chunks[0].nbytes),
        "write": (lambda chunk: chunk.fill(1), chunks[0].nbytes),
        "decompress": (lambda _: zstd.decode(packed), day.nbytes),
        "compress": (lambda _: zstd.encode(day), day.nbytes),
    }
    rates = {}
    for name, (step, size) in steps.items():
        together.wait()
        began = time.monotonic()
        for count in itertools.count(1):
            step(chunks[count % len(chunks)])
            if (seconds := time.monotonic() - began) > _PROBE_SECONDS:
                rates[name] = count * size / seconds
                break
    yield rates


def probe(slots: int) -> Row:
    """Bytes a second that one slot can read, write, compress and decompress while all do."""
    together = SPAWN.Barrier(slots)
    with ExitStack() as stack:
        children = [stack.enter_context(Child(_probe, together)) for _ in range(slots)]
        rates = [child.receive() for child in children]
    return {name: statistics.mean(each[name] for each in rates) for name in rates[0]}


class Watched(NamedTuple):
    """A scheduler or a worker. One that is not ``alone`` shares its machine with the others."""

    name: str
    pid: int
    slots: int  # none for a scheduler
    alone: bool
    runs_tasks: bool = False  # in its own process, as Dask's do


def _family(pid: int) -> dict[int, tuple[str, float, float]]:
    """Each process's state, its processor seconds and its ended children's, the root first."""
    found, pids = {}, [pid]
    for each in pids:
        with suppress(OSError):
            fields = Path(f"/proc/{each}/stat").read_text().rpartition(")")[2].split()
            user, kernel, *ended = (int(ticks) / _TICKS for ticks in fields[11:15])
            found[each] = fields[0], user + kernel, sum(ended)
            for children in Path(f"/proc/{each}/task").glob("*/children"):
                pids += map(int, children.read_text().split())
    return found


def _totals(watched: Watched, family: dict[int, tuple[str, float, float]]) -> Row:
    own = 0 if watched.runs_tasks or watched.pid not in family else family[watched.pid][1]
    used = sum(seconds + ended for _, seconds, ended in family.values())
    totals = {"worker": own, "executors": used - own}
    if not watched.alone:
        return totals | {"blocked": sum(state == "D" for state, *_ in family.values())}
    machine, memory = psutil.cpu_times(), psutil.virtual_memory()
    busy = machine.user + machine.nice + machine.system + machine.irq + machine.softirq
    links = [link for name, link in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    disks = psutil.disk_io_counters()
    return totals | {
        "elsewhere": busy - used,
        "stolen": machine.steal,
        "disk": machine.iowait,
        # A tunnel's bytes are counted again by the link that carries it.
        "sent": max((link.bytes_sent for link in links), default=0),
        "received": max((link.bytes_recv for link in links), default=0),
        "written": disks.write_bytes if disks else 0,
        "memory": memory.total - memory.available,
    }


def stack_inlet() -> socket.socket:
    """Have the workers that are started from now on send their executors' stacks here."""
    inlet = socket.socket(type=socket.SOCK_DGRAM)
    inlet.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    inlet.bind(("127.0.0.1", 0))
    os.environ["BENCHMARK_STACKS"] = str(inlet.getsockname()[1])
    paths = [str(Path(__file__).with_name("sampled")), os.environ.get("PYTHONPATH", "")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    return inlet


def _stacks_until(end: float, inlet: socket.socket | None) -> list[list[Any]]:
    seconds: dict[tuple[Any, ...], tuple[float, float]] = defaultdict(lambda: (0, 0))
    while select.select([inlet] if inlet else [], [], [], max(0, end - time.time()))[0] and inlet:
        *where, user, kernel = json.loads(inlet.recv(4096))
        before = seconds[tuple(where)]
        seconds[tuple(where)] = round(before[0] + user, 2), round(before[1] + kernel, 2)
    return [[*where, *used] for where, used in seconds.items()]


def watch(
    file: Path, everyone: list[Watched], rates: Row, inlet: socket.socket | None, over: Event
) -> Iterator[None]:
    """Note their running totals four times a second. It yields once it has begun."""
    addresses = [each.address for link in psutil.net_if_addrs().values() for each in link]
    for watched in everyone:
        note(file, "machine", **watched._asdict(), addresses=addresses, rates=rates)
    yield
    while not over.is_set():
        stacks = _stacks_until(time.time() + PERIOD, inlet)
        for watched in everyone:
            family = _family(watched.pid)
            totals = {name: round(n, 2) for name, n in _totals(watched, family).items()}
            theirs = [stack for stack in stacks if watched.alone or stack[0] in family]
            note(file, "tick", name=watched.name, time=time.time(), stacks=theirs, **totals)


def watch_scheduler(file: Path, cluster_file: str, over: Event) -> Iterator[None]:
    """Note what the scheduler has handed out and what it could, from its public status."""
    from tidegraph import Client, SchedulerUnavailable

    with Client(cluster_file, progress=False) as client:
        yield
        while not over.wait(2 * PERIOD):
            with suppress(SchedulerUnavailable):
                status = client.status()
                view, pids = status.cluster, status.driver.worker_pids
                note(
                    file,
                    "status",
                    time=time.time(),
                    workers=[
                        [w.address.rpartition(":")[0], pids.get(w.worker), w.assigned, w.state]
                        for w in view.workers
                    ],
                    ready=sum(graph.ready for graph in view.graphs),
                    finished=view.counters["tasks finished"],
                    fetched=status.driver.worker_counters.get("bytes_received", 0),
                    spilled=sum(worker.spilled for worker in view.workers),
                    deaths=len(view.deaths),
                )
