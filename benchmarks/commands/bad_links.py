"""A stencil on machines that all reach the scheduler, but not always each other.

Each worker has a network namespace of its own. Their packets meet in one more, the hub, where the
scheduler runs and nftables loses some of those that pass between workers. It needs util-linux,
iproute2 and nftables, and leaves the machine's own network alone.
"""

import itertools
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import click

from benchmarks.support import options
from benchmarks.support.clusters import await_workers, meanwhile, run
from benchmarks.support.monitor import monitor
from benchmarks.support.processes import signal_tree
from benchmarks.support.report import Row, benchmark
from benchmarks.support.trials import deadline, warm_up
from benchmarks.workloads.graphs import Graph, stencil
from tidegraph import Client
from tidegraph.eventlog.reader import Log, find_logs
from tidegraph.eventlog.replay import Replay
from tidegraph.protocol.worker_io import Fetch

_HUB = "10.0.0.1"
_IN_HUB = "BENCHMARK_IN_HUB"
_PAIR = "ip saddr . ip daddr"
_FORGET_SECONDS = 30
_FLAP_SECONDS = 2
_LOGS_READ = 8

LINKS = {
    "sound": "nothing is lost",
    "holed": "a fifth of the pairs of workers never hear each other",
    "walled": "a tenth of the workers hear no other worker",
    "cold": f"a pair that was quiet for {_FORGET_SECONDS} s hears nothing for 1 to 3 s",
    "flapping": f"every {_FLAP_SECONDS} s, another twentieth of the pairs falls silent",
}


def _nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def _silence(hosts: list[str], share: float, draw: random.Random) -> None:
    _drop([pair for pair in itertools.combinations(hosts, 2) if draw.random() < share])


def _drop(pairs: list[tuple[str, str]]) -> None:
    elements = "".join(f"add element t silent {{ {a} . {b}, {b} . {a} }}\n" for a, b in pairs)
    _nft(f"flush set t silent\n{elements}")


def _spoil(links: str, hosts: list[str], draw: random.Random) -> None:
    kind = "type ipv4_addr . ipv4_addr; size 1000000; flags dynamic, timeout;"
    # TCP tries again after 1 s and 3 s, so these two silences make those two delays.
    cold = f"""
        {_PAIR} != @warm numgen random mod 2 == 0 add @silent {{ {_PAIR} timeout 2500ms }}
        {_PAIR} != @warm add @silent {{ {_PAIR} timeout 500ms }}
        update @warm {{ {_PAIR} timeout {_FORGET_SECONDS}s }}
        update @warm {{ ip daddr . ip saddr timeout {_FORGET_SECONDS}s }}
    """
    _nft(f"""flush ruleset
        table t {{
            set silent {{ {kind} }}
            set warm {{ {kind} }}
            chain between {{
                type filter hook forward priority 0;
                {cold if links == "cold" else ""}
                {_PAIR} @silent drop
            }}
        }}""")
    if links == "holed":
        _silence(hosts, 0.2, draw)
    elif links == "walled":
        walled = set(draw.sample(hosts, len(hosts) // 10))
        _drop([pair for pair in itertools.combinations(hosts, 2) if walled.intersection(pair)])


def _flap(hosts: list[str], draw: random.Random, over: threading.Event) -> None:
    while not over.wait(_FLAP_SECONDS):
        _silence(hosts, 0.05, draw)


def _start(stack: ExitStack, *command: object) -> subprocess.Popen[bytes]:
    process = subprocess.Popen([*map(str, command)], stdin=subprocess.PIPE)
    stack.enter_context(process)
    stack.callback(signal_tree, process.pid, signal.SIGKILL)
    return process


def _tidegraph(role: str, cluster_file: Path) -> list[object]:
    arguments = [role, f"--cluster-file={cluster_file}", "--message-level=error"]
    return [sys.executable, "-m", "tidegraph", *arguments]


def _add_machine(stack: ExitStack, host: str, cluster_file: Path) -> None:
    plug_in = (
        f"read _; ip link set lo up; ip link set eth0 up; ip address add {host} dev eth0; "
        f'ip route add default via {_HUB} dev eth0 onlink; exec "$@"'
    )
    worker = _tidegraph("worker", cluster_file)
    worker += [f"--machine={host}", "--no-share-memory", "--memory-limit=1GB"]
    machine = _start(stack, "unshare", "--net", "sh", "-ec", plug_in, "sh", *worker)
    while os.readlink(f"/proc/{machine.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.001)
    wire = f"wire{machine.pid}"
    wiring = (
        f"link add name {wire} type veth peer name eth0 netns {machine.pid}\n"
        f"link set {wire} up\nroute replace {host} dev {wire}\n"
    )
    subprocess.run(["ip", "-batch", "-"], input=wiring, text=True, check=True)
    assert machine.stdin is not None
    machine.stdin.write(b"\n")
    machine.stdin.close()


def _fetched_from(log: Log) -> list[int]:
    instructions = (each for _, _, step in Replay(log) for each in step)
    return [each.peer.worker for each in instructions if isinstance(each, Fetch)]


def _trial(links: str, workers: int, graph: Graph, timeout: float, seed: int) -> Row:
    hosts = [f"10.1.{number // 250}.{number % 250 + 1}" for number in range(workers)]
    draw, over, expected = random.Random(seed), threading.Event(), graph.serial_answer()
    seen: Row = {}
    with tempfile.TemporaryDirectory(prefix="bench-") as folder, ExitStack() as stack:
        cluster_file, logs = Path(folder, "cluster.json"), Path(folder, "logs")
        _spoil("sound", hosts, draw)
        scheduler = _tidegraph("scheduler", cluster_file)
        _start(stack, *scheduler, f"--listen={_HUB}:0", f"--log-dir={logs}")
        for host in hosts:
            _add_machine(stack, host, cluster_file)
        with deadline(timeout):
            while not cluster_file.exists():
                time.sleep(0.1)
            client = stack.enter_context(Client(cluster_file, progress=False))
            await_workers(client, workers)
            warm_up(client.get, workers)
        _spoil(links, hosts, draw)
        if links == "flapping":
            stack.enter_context(meanwhile(over, partial(_flap, hosts, draw, over)))
        with monitor(str(cluster_file), seen):
            seconds = run(client, graph, timeout, expected)
        sampled = [log for log in find_logs(logs) if log.worker][:_LOGS_READ]
        fetches = [_fetched_from(log) for log in sampled]
    return {
        "links": links,
        "seconds": seconds,
        "slots busy": len(graph.tasks) * graph.seconds / workers / seconds,
        "scheduler's core": seen["scheduler_core_used"],
        "multiplexer's core": seen["multiplexer_core_used"],
        "fetches a worker": statistics.mean(map(len, fetches)),
        "from peers": statistics.mean(len(set(peers)) for peers in fetches),
        "relayed, in all": seen["counters"].get("received RelayPull", 0),
        "handed back": seen["counters"].get("tasks handed back", 0),
        "isolated": seen["counters"].get("workers isolated", 0),
        "deaths": len(seen["deaths"]),
    }


@benchmark
@options.workers(120)
@options.tasks("20k")
@options.task_ms(100)
@options.many(
    "--links",
    click.Choice(LINKS),
    ",".join(LINKS),
    " ".join(f"{name}: {meaning}." for name, meaning in LINKS.items()),
)
@options.timeout(300)
@options.seed
def bad_links(
    workers: int, tasks: int, task_ms: float, links: list[str], timeout: float, seed: int
) -> Iterator[Row]:
    """A stencil of 1 kB values, four times as wide as the slots, over faulty links."""
    if not os.environ.get(_IN_HUB):
        command = ["unshare", "--map-root-user", "--net", sys.executable, *sys.orig_argv[1:]]
        os.execvpe("unshare", command, os.environ | {_IN_HUB: "1"})
    subprocess.run(f"ip link set lo up && ip address add {_HUB} dev lo", shell=True, check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    graph = stencil(Graph(seed, size=1000, seconds=task_ms / 1000), tasks, 4 * workers)
    for kind in links:
        yield _trial(kind, workers, graph, timeout, seed)
