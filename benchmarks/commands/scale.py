"""How well slots are used, and how the scheduler copes as graphs and clusters grow."""

import statistics
import time
from collections.abc import Iterator
from contextlib import contextmanager

from benchmarks.support import options
from benchmarks.support.clusters import (
    connect,
    longest_stall_ms,
    meanwhile,
    resident_bytes,
    run,
    warm_cluster,
)
from benchmarks.support.processes import Sampler
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.saboteur import Saboteur
from benchmarks.support.trials import deadline, timed_get, trace_file, wait_for_runs, warm_up
from benchmarks.workloads.graphs import SHAPES, Graph, chain_beside_tree, irregular, tree
from benchmarks.workloads.tasks import read_trace
from tidegraph import Client

_SECONDS_TO_RETURN_MEMORY = 5


@benchmark
@options.tasks("20k")
@options.task_ms(10)
@options.workers()
@options.repeats(3)
@options.timeout()
@options.seed
@options.cluster_file
def efficiency(
    tasks: int,
    task_ms: float,
    workers: int,
    repeats: int,
    timeout: float,
    seed: int,
    cluster_file: str | None,
) -> Iterator[Row]:
    """Makespan over max(critical path, work / slots)."""
    with connect(cluster_file, workers) as client:
        warm_up(client.get, workers)
        for salt in range(seed, seed + repeats):
            graphs = {
                "heavy tail": irregular(Graph(salt, seconds=task_ms / 1000), tasks),
                "critical path": chain_beside_tree(
                    Graph(salt, seconds=task_ms / 1000), tasks, workers
                ),
            }
            for name, graph in graphs.items():
                seconds, bound = run(client, graph, timeout), graph.shortest_makespan(workers)
                what = f"{name}, seed {salt}: {seconds:.2f} s over a bound of {bound:.2f} s"
                yield figure(what, seconds / bound, "<=", 1.15)


@benchmark
@options.tasks("2M")
@options.task_ms(50)
@options.workers(800)
@options.timeout()
@options.seed
@options.cluster_file
def busy(
    tasks: int, task_ms: float, workers: int, timeout: float, seed: int, cluster_file: str | None
) -> Iterator[Row]:
    """The share of many slots' time that goes to tasks, from the call to the result."""
    graph = tree(Graph(seed, seconds=task_ms / 1000), tasks)
    with connect(cluster_file, workers) as client:
        warm_up(client.get, workers)
        seconds = run(client, graph, timeout)
    yield figure("seconds", seconds)
    work = len(graph.tasks) * graph.seconds
    yield figure("slots busy, %", 100 * work / (workers * seconds), ">=", 85)


@benchmark
@options.many("--tasks", options.count, "100k,500k,2M", "Sizes of graph, each on a new cluster.")
@options.shape
@options.workers()
@options.repeats(3)
@options.timeout()
@options.seed
def growth(
    tasks: list[int], shape: str, workers: int, repeats: int, timeout: float, seed: int
) -> Iterator[Row]:
    """Time and scheduler memory for each task, as zero-work graphs grow."""
    costs = []
    for n in sorted(tasks):
        with warm_cluster(workers) as (cluster, client):
            before, _ = resident_bytes(cluster.scheduler_pid)
            micros = []
            for salt in range(seed, seed + repeats):
                graph = SHAPES[shape](Graph(salt), n)
                micros.append(1e6 * run(client, graph, timeout) / len(graph.tasks))
            time.sleep(_SECONDS_TO_RETURN_MEMORY)
            after, peak = resident_bytes(cluster.scheduler_pid)
            stall = longest_stall_ms(cluster.cluster_file)
        costs.append(statistics.median(micros))
        target = ("<=", 200) if n == max(tasks) else ("", 0)
        yield figure(f"{n:,}: median us a task (worst {max(micros):.3g})", costs[-1])
        yield figure(f"{n:,}: scheduler's peak, B a task", (peak - before) / n, *target)
        yield figure(f"{n:,}: not returned afterwards, B a task", (after - before) / n)
        yield figure(f"{n:,}: longest stall, ms", stall, "<=", 100)
    yield figure("cost a task, largest over smallest", costs[-1] / costs[0], "<=", 1.3)


def _probe(cluster_file: str) -> Iterator[float]:
    with Client(cluster_file) as client:
        while True:
            yield timed_get(client.get, tree(Graph(time.time_ns()), 1))


@benchmark
@options.tasks("2M")
@options.shape
@options.workers()
@options.one("--joiners", int, "800", "Workers that join at once, at the end.")
@options.timeout()
@options.seed
def stalls(
    tasks: int, shape: str, workers: int, joiners: int, timeout: float, seed: int
) -> Iterator[Row]:
    """Time to the first task, and stalls in ingesting, cancelling, a death and a mass join.

    The scheduler's own record of its longest stall only grows from one phase to the next.
    A second client's slowest one-task graph bounds it from outside, queueing included.
    """
    rows: list[Row] = []
    with trace_file() as trace, warm_cluster(workers) as (cluster, client):
        graph = SHAPES[shape](Graph(seed, trace=trace), tasks)
        expected = graph.serial_answer()

        saboteur = Saboteur(cluster, seed)

        def kill_one() -> None:
            wait_for_runs(trace, tasks // 3, saboteur.over)
            saboteur.one()

        @contextmanager
        def phase(name: str) -> Iterator[None]:
            trace.unlink(missing_ok=True)
            with Sampler(_probe, 0.01, str(cluster.cluster_file)) as probe, deadline(timeout):
                yield
                slowest = max(probe.stop()[1:])  # the first one includes connecting
            stall = longest_stall_ms(cluster.cluster_file)
            rows.append(figure(f"{name}: longest stall so far, ms", stall, "<=", 100))
            rows.append(figure(f"{name}: slowest round trip beside it, ms", 1000 * slowest))

        with phase("ingest"):
            called = time.time()
            timed_get(client.get, graph, expected)
        first = min(start for _, start, _ in read_trace(trace))
        yield figure("call to first task, s", first - called, "<=", 10)
        with phase("cancel"):
            job = client.submit(graph.tasks, graph.outputs)
            wait_for_runs(trace, tasks // 3, saboteur.over)
            job.cancel()
            time.sleep(2)  # the scheduler frees a cancelled graph in the background
        with phase("death"), meanwhile(saboteur.over, kill_one):
            timed_get(client.get, graph, expected)
        with phase("join"):
            cluster.add_workers(joiners)
            warm_up(client.get, workers + joiners)
    yield from rows
