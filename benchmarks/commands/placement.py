"""What placing tasks costs: the scheduler's processor time, and bytes between workers."""

import os
import time
from collections.abc import Iterator

import click

from benchmarks.support import options
from benchmarks.support.clusters import run, warm_cluster
from benchmarks.support.processes import process_tree
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.trials import trace_file
from benchmarks.workloads.graphs import Graph, stencil
from benchmarks.workloads.tasks import read_trace
from tidegraph import Client

_SECONDS_TO_REPORT = 3  # workers send their counters about once a second


def _processor_seconds(pid: int) -> float:
    """Of a process and its descendants, living or ended."""
    return sum(sum(process.cpu_times()[:4]) for process in process_tree(pid))


@benchmark
@options.one("--layers", int, "150", "Each has four tasks for each worker.")
@click.option("--keep-state", is_flag=True, help="As a scheduler that can be restarted does.")
@options.task_ms(100)
@options.workers(800)
@options.timeout()
@options.seed
def scheduler_cost(
    layers: int, keep_state: bool, task_ms: float, workers: int, timeout: float, seed: int
) -> Iterator[Row]:
    """Processor time for each task of a stencil, in all of the scheduler's processes."""
    os.environ["TIDEGRAPH_SHARE_MEMORY"] = "0"
    settings = {"memory_limit": "2GB"} | ({"keep_state": True} if keep_state else {})
    with trace_file() as trace, warm_cluster(workers, **settings) as (cluster, client):
        width = 4 * workers
        graph = stencil(Graph(seed, seconds=task_ms / 1000, trace=trace), layers * width, width)
        expected = graph.serial_answer()
        before = _processor_seconds(cluster.scheduler_pid)
        seconds = run(client, graph, timeout, expected)
        used = _processor_seconds(cluster.scheduler_pid) - before
        runs = read_trace(trace)
    work = sum({label: end - start for label, start, end in runs}.values())
    span = max(end for _, _, end in runs) - min(start for _, start, _ in runs)
    yield figure("seconds", seconds)
    yield figure("scheduler's processor time, us a task", 1e6 * used / len(graph.tasks), "<=", 40)
    yield figure("slots busy from the call, %", 100 * work / workers / seconds, ">=", 95)
    yield figure("slots busy from the first task, %", 100 * work / workers / span)
    yield figure("rerun, %", 100 * (len(runs) / len(graph.tasks) - 1))


def _bytes_fetched(client: Client) -> int:
    time.sleep(_SECONDS_TO_REPORT)
    counters = client.status().driver.worker_counters
    return sum(counters.get(f"bytes_{how}", 0) for how in ("received", "relayed", "shared"))


@benchmark
@options.one("--chunks", int, "128", "For each worker.")
@options.one("--size", options.size, "8MB", "Bytes in each chunk, and in each partial result.")
@options.one("--fan-in", int, "4", "Inputs of each step. Dask's reductions have four.")
@options.task_ms(50)
@options.workers(48)
@options.repeats(3)
@options.timeout()
@options.seed
def reduction_bytes(
    chunks: int,
    size: int,
    fan_in: int,
    task_ms: float,
    workers: int,
    repeats: int,
    timeout: float,
    seed: int,
) -> Iterator[Row]:
    """Bytes that workers fetch during a tree reduction of large chunks, copies included."""
    os.environ["TIDEGRAPH_SHARE_MEMORY"] = "0"
    with warm_cluster(workers, memory_limit="2GB") as (_, client):
        for salt in range(seed, seed + repeats):
            graph = Graph(salt, size, task_ms / 1000)
            graph.finish(graph.reduce([graph.add("map") for _ in range(chunks * workers)], fan_in))
            before = _bytes_fetched(client)
            seconds = run(client, graph, timeout)
            moved = (_bytes_fetched(client) - before) / size / workers
            yield figure(f"seed {salt}: seconds", seconds)
            yield figure(f"seed {salt}: partial results moved a worker", moved, "<=", 5)
