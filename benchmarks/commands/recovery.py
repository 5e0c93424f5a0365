"""What losses cost a long graph, by the tasks' own record. Values always cross the network."""

import os
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import click

from benchmarks.support import options
from benchmarks.support.clusters import live_workers, meanwhile, run, warm_cluster
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.saboteur import Outcome, Saboteur
from benchmarks.support.trials import trace_file, wait_for_runs
from benchmarks.workloads.graphs import Graph, random_layers, separate_outputs, stencil
from benchmarks.workloads.tasks import read_trace

Script = list[tuple[float, Callable[[Saboteur], None]]]
"""Faults in order, each with the number of runs that precede it, as a share of the tasks."""

_LAYERED = {"stencil": stencil, "random": random_layers}
_LOSSES: dict[str, Script] = {
    "none": [],
    "silent": [(0.5, Saboteur.silence_tenth), (0.7, partial(Saboteur.silence_tenth, of=0.9))],
    "half-then-all": [
        (0.4, partial(Saboteur.replace_at_once, share=0.5)),
        (0.7, partial(Saboteur.replace_at_once, share=1.0)),
    ],
}
_SMALL_VALUE = 1024


@dataclass(frozen=True)
class _Trial:
    blank: Graph
    build: Callable[[Graph], Graph]
    workers: int
    timeout: float
    cluster: dict[str, Any] = field(default_factory=dict)  # more arguments of LocalCluster

    def endure(self, script: Script) -> Outcome:
        """A graph that does not end in time takes infinitely many seconds."""
        os.environ["TIDEGRAPH_SHARE_MEMORY"] = "0"
        with trace_file() as trace, warm_cluster(self.workers, **self.cluster) as (cluster, client):
            graph = self.build(replace(self.blank, trace=trace))
            expected = graph.serial_answer()
            saboteur = Saboteur(cluster, graph.seed)
            over, pending = saboteur.over, list(script)
            slots = [(0.0, self.workers)]

            def strike() -> None:
                for progress, act in script:
                    wait_for_runs(trace, progress * len(graph.tasks), over)
                    if not over.is_set():
                        pending.pop()
                        act(saboteur)

            def count_slots() -> None:
                while not over.wait(max(0.05, self.workers / 1000)):
                    slots.append((time.monotonic() - called, len(live_workers(cluster))))

            called = time.monotonic()
            with meanwhile(over, strike, count_slots):
                try:
                    seconds = run(client, graph, self.timeout, expected)
                except TimeoutError:
                    seconds = float("inf")
            if pending and seconds < self.timeout:
                raise click.ClickException("the graph ended before its faults: use more tasks")
            runs = read_trace(trace)
        first_runs = {label: end - start for label, start, end in reversed(runs)}
        reruns = (len(runs) - len(first_runs)) / len(graph.tasks)
        return Outcome(seconds, sum(first_runs.values()), reruns, saboteur.struck, slots)


@benchmark
@options.many("--losses", click.Choice(_LOSSES), "silent", "Each gets a new cluster.")
@options.one("--shape", click.Choice(_LAYERED), "stencil", "The graph's shape.")
@options.one("--layers", int, "450", "Each has four tasks for each worker.")
@options.task_ms(100)
@options.one("--size", options.size, "8B", "Bytes in each value.")
@options.workers(800)
@options.one("--memory", options.size, "2GB", "Each worker's limit.")
@click.option("--checkpoint-dir", metavar="FOLDER", help="Let the cluster write checkpoints here.")
@options.timeout(1200)
@options.seed
def waves(
    losses: list[str],
    shape: str,
    layers: int,
    task_ms: float,
    size: int,
    workers: int,
    memory: int,
    checkpoint_dir: str | None,
    timeout: float,
    seed: int,
) -> Iterator[Row]:
    """Twice a tenth of the workers go silent for good; or half are killed, and later all.

    Killed workers are replaced. With --checkpoint-dir, the loss "none" is also run without it.
    """
    width = 4 * workers
    build = partial(_LAYERED[shape], tasks=layers * width, width=width)
    blank = Graph(seed, size, task_ms / 1000)
    trial = plain = _Trial(blank, build, workers, timeout, {"memory_limit": memory})
    if checkpoint_dir:
        trial = replace(plain, cluster=plain.cluster | {"checkpoint_dir": checkpoint_dir})
    yield figure("all values over the cluster's memory", layers * width * size / workers / memory)
    for name in losses:
        outcome = trial.endure(_LOSSES[name])
        small = name == "silent" and size <= _SMALL_VALUE
        most = {"silent": 5 if small else 15, "half-then-all": 10}.get(name)
        yield figure(f"{name} ({outcome.struck} struck): seconds", outcome.seconds)
        ratio = outcome.seconds / outcome.time_for(outcome.work)
        yield figure(f"{name}: makespan over work on live slots", ratio, "<=" * small, 1.25)
        yield figure(f"{name}: rerun, %", 100 * outcome.recomputed, "<=" * bool(most), most or 0)
        if name == "none" and checkpoint_dir:
            ratio = outcome.seconds / plain.endure([]).seconds
            yield figure("none: seconds over those without the folder", ratio, "<=", 1.1)


@benchmark
@options.many("--cases", click.Choice(["outputs", "random"]), "outputs,random", "See above.")
@options.one("--scale", float, "1", "Multiplies the number of tasks.")
@options.timeout(240)
@options.seed
def steady_deaths(cases: list[str], scale: float, timeout: float, seed: int) -> Iterator[Row]:
    """A worker is killed and replaced every few seconds, for as long as the graph runs.

    outputs: 200 separate results of 40 kB and 0.2 s, on 2 workers, with a death every 4 s.
    random: 40 layers of 5,000 tasks of 1 ms, on 6 workers, with a death every 5 s.
    """
    outputs = partial(separate_outputs, tasks=int(200 * scale))
    layers = partial(random_layers, tasks=int(200_000 * scale), width=5000)
    trials = {
        "outputs": (_Trial(Graph(seed, 40_000, 0.2), outputs, 2, timeout), 4),
        "random": (_Trial(Graph(seed, 8, 0.001), layers, 6, timeout, {"memory_limit": "700MB"}), 5),
    }
    for name in cases:
        trial, gap = trials[name]
        calm, stormy = trial.endure([]), trial.endure([(0, partial(Saboteur.drizzle, gap=gap))])
        if not stormy.struck:
            raise click.ClickException(f"{name} ended before the first death: raise --scale")
        yield figure(f"{name}: calm seconds", calm.seconds)
        yield figure(f"{name} ({stormy.struck} struck): seconds", stormy.seconds)
        yield figure(f"{name}: over the calm time", stormy.seconds / calm.seconds, "<=", 2)
        yield figure(f"{name}: rerun, %", 100 * stormy.recomputed)
