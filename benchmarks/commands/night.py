"""The whole night: many analysts' largest graphs through one scheduler, as workers die."""

import gc
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack
from multiprocessing.synchronize import Semaphore

import click

from benchmarks.support import options
from benchmarks.support.clusters import (
    add_user,
    longest_stall_ms,
    meanwhile,
    resident_bytes,
    status,
)
from benchmarks.support.processes import SPAWN, Child
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.saboteur import Saboteur
from benchmarks.support.trials import deadline, require_right, trace_file
from benchmarks.workloads.graphs import SHAPES, Graph
from benchmarks.workloads.tasks import read_trace
from tidegraph import Client, LocalCluster
from tidegraph.runtime.executor import heap

_TRACED_TASKS = 200  # of each graph: enough to see when it was running


def analyst(
    cluster_file: str, turn: Semaphore, shape: str, blank: Graph, tasks: int
) -> Iterator[int]:
    """Yield the graph's size when it is submitted, and again when its answer proves right."""
    with Client(cluster_file) as client:
        with turn:
            graph = SHAPES[shape](blank, tasks)
            expected, size = graph.serial_answer(), len(graph.tasks)
            job = client.submit(graph.tasks, graph.outputs)
            del graph
            gc.collect()  # which empties the lists of spare tuples, scattered over the heap
            heap.trim()
        yield size
        require_right(list(job.result()) == expected)
    yield size


def _submit_and_leave(
    cluster_file: str, shape: str, blank: Graph, tasks: int
) -> Iterator[tuple[str, list[bytes], int]]:
    graph = SHAPES[shape](blank, tasks)
    with Client(cluster_file) as client:
        job = client.submit(graph.tasks, graph.outputs, detach=True)
    yield job.id, graph.serial_answer(), len(graph.tasks)


def _detached_analyst(
    cluster_file: str, turn: Semaphore, shape: str, blank: Graph, tasks: int
) -> Iterator[int]:
    """Like ``analyst``, but the graph is detached, and another process collects it."""
    with turn, Child(_submit_and_leave, cluster_file, shape, blank, tasks) as submitter:
        job_id, expected, size = submitter.receive()
    with Client(cluster_file) as client:
        job = client.job(job_id)
        yield size
        require_right(list(job.result()) == expected)
    yield size


def _wait_until_parked(cluster_file: object) -> float:
    """Uploads may go on after ``submit`` returns. Return the bytes spooled once they stop."""
    before, spooled = -1, 0
    while spooled != before:
        time.sleep(3)
        before, spooled = spooled, status(cluster_file)["scheduler"]["spooled"]
    return spooled


def _fewest_running(spans: list[tuple[float, float]], since: float, until: float) -> int:
    moments = [since, *(end for _, end in spans if since < end < until)]
    return min(sum(start <= moment < end for start, end in spans) for moment in moments)


@benchmark
@options.one("--clients", int, "60", "Client processes, each a different user.")
@options.tasks("2M")
@options.one("--builders", int, "12", "Clients that may build and submit a graph at once.")
@click.option("--parked", is_flag=True, help="Submit every graph before any worker joins.")
@options.one("--gap", float, "5", "Seconds between killing, and replacing, a worker.")
@options.workers()
@options.timeout(3600)
@options.seed
def night(
    clients: int,
    tasks: int,
    builders: int,
    parked: bool,
    gap: float,
    workers: int,
    timeout: float,
    seed: int,
) -> Iterator[Row]:
    """Each client submits one zero-work graph. The clock includes building and checking them."""
    os.environ["TIDEGRAPH_SHARE_MEMORY"] = "0"
    shapes, turn = list(SHAPES), SPAWN.Semaphore(builders)
    with ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(0 if parked else workers))
        traces = [stack.enter_context(trace_file()) for _ in range(clients)]
        files = [add_user(cluster.cluster_file, t.parent, f"a{i}") for i, t in enumerate(traces)]
        stack.enter_context(deadline(timeout))
        began, analysts = time.time(), []
        for i, (theirs, trace) in enumerate(zip(files, traces, strict=True)):
            blank = Graph(seed + i, trace=trace, trace_every=max(1, tasks // _TRACED_TASKS))
            role = _detached_analyst if parked else analyst
            child = Child(role, theirs, turn, shapes[i % len(shapes)], blank, tasks)
            analysts.append(stack.enter_context(child))

        def hear_from_all() -> int:
            return sum(child.receive() for child in analysts)

        if parked:
            hear_from_all()
            yield figure("spooled once parked, GB", _wait_until_parked(cluster.cluster_file) / 1e9)
            yield figure("seconds to park", time.time() - began)
            cluster.add_workers(workers)
        saboteur = Saboteur(cluster, seed)
        with meanwhile(saboteur.over, lambda: saboteur.drizzle(gap)):
            if not parked:
                hear_from_all()  # submitted
            total = hear_from_all()  # answered
            seconds = time.time() - began
        _, peak = resident_bytes(cluster.scheduler_pid)
        stall = longest_stall_ms(cluster.cluster_file)
        counters = status(cluster.cluster_file)["counters"]
        runs = [read_trace(trace) for trace in traces]

    spans = [(min(run.start for run in each), max(run.end for run in each)) for each in runs]
    first, last = min(start for start, _ in spans), max(end for _, end in spans)
    quarter = (last - first) / 4
    running = _fewest_running(spans, first + quarter, last - quarter)
    yield figure("tasks, every answer right", total)
    yield figure("workers killed", saboteur.struck)
    yield figure("tasks recomputed", counters.get("tasks recomputed", 0))
    yield figure("seconds", seconds, "<=", 3600)
    yield figure("tasks/s", total / seconds)
    yield figure("scheduler's peak, GB", peak / 1e9, "<=", 16)
    yield figure("longest stall, ms", stall, "<=", 100)
    yield figure("fewest graphs running in the middle half", running, ">=", clients // 3)
