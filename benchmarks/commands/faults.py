"""Makespan while workers die, drain and freeze. Values always cross the network."""

import os
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial

import click

from benchmarks.support import options
from benchmarks.support.clusters import live_workers, meanwhile, run, warm_cluster
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.saboteur import Outcome, Saboteur
from benchmarks.support.trials import trace_file, wait_for_runs
from benchmarks.workloads.graphs import SHAPES, Graph, stencil
from benchmarks.workloads.tasks import read_trace


@dataclass(frozen=True)
class Fault:
    act: Callable[[Saboteur], None]
    progress: float  # the share of the graph's tasks that run before it starts
    target: float | None = None


FAULTS = {
    "wave": Fault(Saboteur.wave, 1 / 3, 1.25),
    "wave-notice": Fault(Saboteur.wave_with_notice, 1 / 3, 1.25),
    "drizzle": Fault(Saboteur.drizzle, 0, 1.25),
    "freeze": Fault(Saboteur.freeze, 1 / 3),
}


Build = Callable[[Graph], Graph]


def _endure(fault: Fault, blank: Graph, build: Build, workers: int, timeout: float) -> Outcome:
    os.environ["TIDEGRAPH_SHARE_MEMORY"] = "0"
    with trace_file() as trace, warm_cluster(workers) as (cluster, client):
        graph = build(replace(blank, trace=trace))
        expected = graph.serial_answer()
        saboteur = Saboteur(cluster, graph.seed)
        over = saboteur.over
        slots = [(0.0, workers)]

        def strike() -> None:
            wait_for_runs(trace, fault.progress * len(graph.tasks), over)
            if not over.is_set():
                fault.act(saboteur)

        def count_slots() -> None:
            while not over.wait(0.05):
                slots.append((time.monotonic() - called, len(live_workers(cluster))))

        called = time.monotonic()
        with meanwhile(over, strike, count_slots):
            seconds = run(client, graph, timeout, expected)
        runs = read_trace(trace)
    work = sum(end - start for _, start, end in runs)
    return Outcome(seconds, work, len(runs) / len(graph.tasks) - 1, saboteur.struck, slots)


def _measure(
    faults: dict[str, Fault], blank: Graph, build: Build, workers: int, timeout: float
) -> Iterator[Row]:
    calm = _endure(Fault(Saboteur.none, 0), blank, build, workers, timeout)
    for name, fault in {"no fault": None, **faults}.items():
        outcome = _endure(fault, blank, build, workers, timeout) if fault else calm
        if fault and not outcome.struck:
            raise click.ClickException(f"the graph ended before {name} began: use more tasks")
        yield figure(f"{name} ({outcome.struck} struck): seconds", outcome.seconds)
        if blank.seconds:
            target = ("<=", fault.target) if fault and fault.target else ("", 0)
            ratio = outcome.seconds / outcome.time_for(calm.work)
            yield figure(f"{name}: makespan over work on live slots", ratio, *target)
        yield figure(f"{name}: recomputed, %", 100 * outcome.recomputed)


@benchmark
@options.many("--faults", click.Choice(FAULTS), ",".join(FAULTS), "Each gets a new cluster.")
@options.shape
@options.tasks("32k")
@options.task_ms(20)
@options.one("--size", options.size, "1kB", "Bytes in each value.")
@options.workers()
@options.timeout()
@options.seed
def faults(
    faults: list[str],
    shape: str,
    tasks: int,
    task_ms: float,
    size: int,
    workers: int,
    timeout: float,
    seed: int,
) -> Iterator[Row]:
    """A wave (25% lost, with or without notice), a drizzle (replaced) and a freeze (10%)."""
    chosen = {name: FAULTS[name] for name in faults}
    blank = Graph(seed, size, task_ms / 1000)
    return _measure(chosen, blank, lambda graph: SHAPES[shape](graph, tasks), workers, timeout)


@benchmark
@options.tasks("64k")
@options.one("--width", int, "128", "Tasks in each layer.")
@options.task_ms(10)
@options.one("--size", options.size, "1kB", "Bytes in each value.")
@options.workers()
@options.timeout()
@options.seed
def late_loss(
    tasks: int, width: int, task_ms: float, size: int, workers: int, timeout: float, seed: int
) -> Iterator[Row]:
    """One worker killed nine tenths of the way through a deep stencil."""
    build = partial(stencil, tasks=tasks, width=width)
    blank = Graph(seed, size, task_ms / 1000)
    return _measure({"late loss": Fault(Saboteur.one, 0.9)}, blank, build, workers, timeout)


@benchmark
@options.shape
@options.tasks("100k")
@options.workers()
@options.timeout()
@options.seed
def last_worker(shape: str, tasks: int, workers: int, timeout: float, seed: int) -> Iterator[Row]:
    """All workers but one killed, a third of the way through a zero-work graph."""
    chosen = {"all but one": Fault(Saboteur.all_but_one, 1 / 3)}
    return _measure(chosen, Graph(seed), lambda g: SHAPES[shape](g, tasks), workers, timeout)
