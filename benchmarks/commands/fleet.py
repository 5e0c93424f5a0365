"""Runs on a cluster of many machines, which somebody else starts and breaks.

Each command appends one line of JSON to ``--record``, whether or not the run succeeds.
"""

import os
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import click
import numpy as np

from benchmarks.commands.storm import FAULTS, READERS_PER_PEER, await_serving, storm_graph
from benchmarks.support import options
from benchmarks.support.census import census
from benchmarks.support.clusters import await_workers
from benchmarks.support.fleets import census_port, dask_options, fleet_command, join, recording
from benchmarks.support.monitor import monitor
from benchmarks.support.processes import SPAWN, Child, signal_tree
from benchmarks.support.report import Row
from benchmarks.support.trials import deadline, require_right, timed_get, warm_up
from benchmarks.workloads.graphs import SHAPES, Graph, random_layers, stencil
from benchmarks.workloads.tasks import DIGEST_SIZE
from tidegraph import Client

_TASK_REPORTS = ("Unreachable", "Returned", "Dropped", "RelayPull")
_LAYERED = {"stencil": stencil, "random-layers": random_layers}
_LARGE = 100_000  # bytes in a value, above which hashing it is worth a thread


@fleet_command
@options.tasks("2M")
@options.one("--shape", click.Choice([*SHAPES, "random-layers"]), "stencil", "The graph's shape.")
@options.one("--width", int, "4000", "Of a layer. It should be several times the slots.")
@options.one("--size", options.size, "1kB", "Of each value.")
@options.task_ms(100)
@click.option("--trace", type=Path, help="Where tasks note their runs, on each machine.")
@click.option("--gate", type=Path, help="With the graph ready, wait until this file exists.")
@census_port
@dask_options
def fleet(
    record: Path,
    notes: tuple[str, ...],
    workers: int,
    cluster_file: str,
    timeout: float,
    seed: int,
    tasks: int,
    shape: str,
    width: int,
    size: int,
    task_ms: float,
    trace: Path | None,
    gate: Path | None,
    port: int | None,
    dask: str | None,
    tls: str | None,
) -> None:
    """One graph. Run it on the scheduler's machine, to record the scheduler's use of its core."""
    blank = Graph(seed, size=size, seconds=task_ms / 1000, trace=trace)
    layered = _LAYERED.get(shape)
    graph = layered(blank, tasks, width) if layered else SHAPES[shape](blank, tasks)
    expected = graph.answer_by_layers() if layered and size > _LARGE else graph.serial_answer()
    tasks = len(graph.tasks)
    case = {"workers": workers, "tasks": tasks, "shape": shape, "task_ms": task_ms, "size": size}
    click.echo("the graph is ready", err=True)
    while gate and not gate.exists():
        time.sleep(0.1)
    with recording(record, notes, **case) as row, ExitStack() as stack:
        with deadline(timeout):
            get = stack.enter_context(join(cluster_file, dask, tls, workers, row))
            warm_up(get, workers)
        stack.callback(_judge, row)
        stack.enter_context(census(port, row))
        if not dask:
            stack.enter_context(monitor(cluster_file, row))
        row["began"] = time.time()
        click.echo("submitting", err=True)
        with deadline(timeout):
            row["seconds"] = timed_get(get, graph, expected)
        row["ended"] = row["began"] + row["seconds"]


def _judge(row: Row) -> None:
    """Add the figures that have targets. With a census, they allow for machines that were lost."""
    if not row["seconds"]:
        return
    seconds = row["task_ms"] / 1000
    row["slots_busy"] = row["tasks"] * seconds / row["workers"] / row["seconds"]
    if not row.get("runs") or "timeline" not in row:
        return
    slots_each = row["workers"] / row["machines_heard"]
    row["rerun_share"] = row["runs"] / row["tasks"] - 1
    live_seconds = row["seconds"] * row["live_machines"] * slots_each
    row["over_live_work"] = live_seconds / (row["tasks"] * seconds)
    faults = [gap[0] for gaps in row["silences"].values() for gap in gaps]
    faults += [outage["last_answer"] for outage in row.get("outages", [])]
    if faults:
        row["fault_at"] = min(faults)
    timeline = {name: np.array(column) for name, column in row["timeline"].items()}
    calm = (timeline["finished"] > 0) & (timeline["time"] < row.get("fault_at", row["ended"]))
    if calm.sum() > 1:
        rise = {name: float(np.ptp(column[calm])) for name, column in timeline.items()}
        row["calm"] = {
            "seconds": rise["time"],
            "slots_busy": rise["finished"] * seconds / row["workers"] / rise["time"],
            "scheduler_core_used": rise.get("scheduler_cpu", 0) / rise["time"] or None,
            "multiplexer_core_used": rise.get("multiplexer_cpu", 0) / rise["time"] or None,
        }


def _analyst(
    cluster_file: str, start: Any, number: int, seed: int, tasks: int
) -> Iterator[tuple[int, float]]:
    shape = list(SHAPES.values())[number % len(SHAPES)]
    graph = shape(Graph(seed + number), tasks)
    expected = graph.serial_answer()
    with Client(cluster_file, user=f"analyst-{number}", progress=False) as client:
        start.wait()
        yield len(graph.tasks), timed_get(client.get, graph, expected)


@fleet_command
@options.one("--clients", int, "60", "Client processes, each a different user.")
@options.tasks("100k")
def fleet_crowd(
    record: Path,
    notes: tuple[str, ...],
    workers: int,
    cluster_file: str,
    timeout: float,
    seed: int,
    clients: int,
    tasks: int,
) -> None:
    """Many clients submit a zero-work graph each at the same moment, in all four shapes."""
    with recording(record, notes, workers=workers, clients=clients) as row, ExitStack() as stack:
        stack.enter_context(deadline(timeout))
        await_workers(stack.enter_context(Client(cluster_file)), workers)
        start = SPAWN.Barrier(clients + 1)
        analysts = [
            stack.enter_context(Child(_analyst, cluster_file, start, number, seed, tasks))
            for number in range(clients)
        ]
        stack.enter_context(monitor(cluster_file, row))
        start.wait()
        row["began"] = time.time()
        sizes, waits = zip(*(analyst.receive() for analyst in analysts), strict=True)
        row["seconds"] = time.time() - row["began"]
        row |= {"tasks": sum(sizes), "waits": [round(wait, 1) for wait in waits]}


@fleet_command
@options.one("--keys", options.count, "40k", "How many values the holder has.")
@options.one("--held", options.size, "4GB", "Their size together.")
@options.one("--fault", click.Choice(FAULTS), "killed", "What happens to the holder.")
def fleet_storm(
    record: Path,
    notes: tuple[str, ...],
    workers: int,
    cluster_file: str,
    timeout: float,
    seed: int,
    keys: int,
    held: int,
    fault: str,
) -> None:
    """The storm, with the holder on this machine. Start the peers only when it asks for them."""
    size, readers = held // keys // DIGEST_SIZE * DIGEST_SIZE, READERS_PER_PEER * workers
    gate = record.absolute().with_name(f"gate-{seed}-{time.time_ns()}")
    graph, expected = storm_graph(keys, size, readers, Path(os.devnull), gate)
    case = {"workers": workers + 1, "tasks": len(graph), "fault": f"holder {fault}"}
    with recording(record, notes, **case) as row, ExitStack() as stack:
        stack.enter_context(deadline(timeout))
        arguments = ["worker", "--cluster-file", cluster_file, f"--memory-limit={4 * held}"]
        holder = subprocess.Popen([sys.executable, "-m", "tidegraph", *arguments]).pid
        stack.callback(signal_tree, holder, signal.SIGKILL)
        client = stack.enter_context(Client(cluster_file, progress=False))
        job = client.submit(graph, [("reader", r) for r in range(readers)])
        while job.progress().done < keys:
            time.sleep(0.1)
        if len(client.status().cluster.workers) > 1:
            raise RuntimeError("peers joined before the holder had every key")
        click.echo("start the peers", err=True)
        await_workers(client, workers + 1)
        warm_up(client.get, workers)
        stack.enter_context(monitor(cluster_file, row))

        before = client.status()
        pid = next(iter(before.driver.worker_pids.values()))
        row["began"] = time.time()
        await_serving(pid, held, gate, job)
        row["fault_at"] = time.time()
        signal_tree(holder, FAULTS[fault])
        while not (job.done() or client.status().cluster.deaths != before.cluster.deaths):
            time.sleep(0.02)
        row["fault_to_detection"] = time.time() - row["fault_at"]
        while not (job.done() or job.progress().recomputed):
            time.sleep(0.02)
        row["fault_to_recomputation"] = time.time() - row["fault_at"]
        require_right(list(job.result()) == expected)
        row["seconds"] = time.time() - row["fault_at"]
        heard = Counter(client.status().driver.received) - Counter(before.driver.received)
        row["reports"] = {kind: heard[kind] for kind in _TASK_REPORTS}
