"""Several analysts on one cluster, each in a process of their own."""

import time
from collections.abc import Iterator
from contextlib import ExitStack
from multiprocessing.synchronize import Event

import click

from benchmarks.support import options
from benchmarks.support.clusters import add_user, meanwhile, warm_cluster
from benchmarks.support.processes import SPAWN, Child
from benchmarks.support.report import Row, benchmark, figure, percentile
from benchmarks.support.saboteur import Saboteur
from benchmarks.support.trials import deadline, require_right, timed_get, trace_file
from benchmarks.workloads.graphs import Graph, stencil, tree
from benchmarks.workloads.tasks import Run, read_trace
from tidegraph import Client

_SMALL_GRAPH = 100
_LOAD_SECONDS = 0.01


def _analyst(cluster_file: str, go: Event, blanks: list[Graph], tasks: int) -> Iterator[None]:
    """Yield once when ready, and again when every graph has given the right answer."""
    graphs = [(tree if blank.seconds else stencil)(blank, tasks) for blank in blanks]
    expected = [graph.serial_answer() for graph in graphs]
    with Client(cluster_file) as client:
        yield
        go.wait()
        jobs = [client.submit(graph.tasks, graph.outputs) for graph in graphs]
        require_right([list(job.result()) for job in jobs] == expected)
    yield


@benchmark
@options.tasks("2M")
@options.one("--seconds", float, "30", "How long small graphs are timed for.")
@options.workers()
@options.timeout()
@options.seed
def latency(tasks: int, seconds: float, workers: int, timeout: float, seed: int) -> Iterator[Row]:
    """100-task graphs while 10 ms tasks fill the cluster, a big graph arrives, a worker dies."""
    with ExitStack() as stack:
        cluster, client = stack.enter_context(warm_cluster(workers))
        folder = stack.enter_context(trace_file()).parent
        stack.enter_context(deadline(timeout))

        def analyst(name: str, blank: Graph, n: int) -> tuple[Child[None], Event]:
            theirs, go = add_user(cluster.cluster_file, folder, name), SPAWN.Event()
            return stack.enter_context(Child(_analyst, theirs, go, [blank], n)), go

        saboteur = Saboteur(cluster, seed)

        def kill_one() -> None:
            saboteur.over.wait(seconds / 3)
            saboteur.one()

        filling = int(workers * (seconds + 5) / _LOAD_SECONDS)
        load, start_load = analyst("load", Graph(seed, seconds=_LOAD_SECONDS), filling)
        big, start_big = analyst("big", Graph(seed + 1), tasks)
        load.receive()
        big.receive()
        start_load.set()
        time.sleep(2)
        start_big.set()
        samples: list[float] = []
        end = time.monotonic() + seconds
        with meanwhile(saboteur.over, kill_one):
            while time.monotonic() < end:
                small = tree(Graph(seed + 2 + len(samples)), _SMALL_GRAPH)
                samples.append(1000 * timed_get(client.get, small))
                time.sleep(0.02)
        load.receive()
        big.receive()
    yield figure("small graphs", len(samples))
    yield figure("median ms", percentile(samples, 50))
    yield figure("p99 ms", percentile(samples, 99), "<=", 250)
    yield figure("slowest ms", max(samples))


def _slot_seconds(runs: list[Run], since: float, until: float) -> float:
    return sum(max(0.0, min(end, until) - max(start, since)) for _, start, end in runs)


@benchmark
@options.one("--seconds", float, "10", "How long each analyst's work would take alone.")
@options.one("--weight", float, "2", "The third analyst's weight; the others have 1.")
@options.workers()
@options.timeout()
@options.seed
def fairness(
    seconds: float, weight: float, workers: int, timeout: float, seed: int
) -> Iterator[Row]:
    """Shares of slot time, while three analysts with very different graphs all have work."""
    # name: (weight, graphs, seconds a task)
    analysts = {"many-graphs": (1, 100, 0.01), "long-tasks": (1, 1, 0.1), "one": (weight, 1, 0.01)}
    with ExitStack() as stack:
        cluster, _ = stack.enter_context(warm_cluster(workers))
        traces = {name: stack.enter_context(trace_file()) for name in analysts}
        stack.enter_context(deadline(timeout))
        go, children = SPAWN.Event(), []
        for name, (share, graphs, each) in analysts.items():
            theirs = add_user(cluster.cluster_file, traces[name].parent, name, share)
            blanks = [Graph(seed + i, seconds=each, trace=traces[name]) for i in range(graphs)]
            tasks = int(workers * seconds / each / graphs)
            children.append(stack.enter_context(Child(_analyst, theirs, go, blanks, tasks)))
        for child in children:
            child.receive()
        go.set()
        for child in children:
            child.receive()
        runs = {name: read_trace(trace) for name, trace in traces.items()}

    # From the last analyst's first task, until one of them is down to their last tenth.
    starts = [sorted(start for _, start, _ in theirs) for theirs in runs.values()]
    since = max(times[0] for times in starts)
    until = min(times[len(times) * 9 // 10] for times in starts)
    if until <= since:
        raise click.ClickException("one analyst was starved until another had finished")
    used = {name: _slot_seconds(theirs, since, until) for name, theirs in runs.items()}
    for name, (share, _, _) in analysts.items():
        due = share / (2 + weight)
        got = used[name] / sum(used.values())
        # No figure is promised for "fair"; it is read here as four fifths of what is due.
        yield figure(f"{name}: {got:.1%} of slot time over {due:.1%} due", got / due, ">=", 0.8)
    yield figure("slots busy, %", 100 * sum(used.values()) / (workers * (until - since)))
