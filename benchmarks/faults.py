"""Makespan while workers die, drain and freeze. Values always cross the network."""

import os
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise

import click

from benchmarks import options
from benchmarks.clusters import live_workers, meanwhile, run, warm_cluster
from benchmarks.graphs import SHAPES, Graph, stencil
from benchmarks.processes import signal_tree
from benchmarks.report import Row, benchmark, figure
from benchmarks.tasks import read_trace
from benchmarks.trials import trace_file, wait_for_runs
from tidegraph import LocalCluster

NOTICE_SECONDS = 30
FREEZE_SECONDS = 20  # longer than a lease
DRIZZLE_SECONDS = 3


class Saboteur:
    """The standard faults. Each lasts at most until ``over`` is set."""

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self.cluster = cluster
        self.draw = random.Random(seed)
        self.over = threading.Event()
        self.struck = 0

    def _strike(self, number: signal.Signals, share: float) -> list[int]:
        live = live_workers(self.cluster)
        victims = self.draw.sample(live, min(len(live) - 1, max(1, round(share * len(live)))))
        for pid in victims:
            if number == signal.SIGTERM:
                os.kill(pid, number)  # notice is for the worker, not for its executors
            else:
                signal_tree(pid, number)
        self.struck += len(victims)
        return victims

    def none(self) -> None:
        pass

    def one(self) -> None:
        self._strike(signal.SIGKILL, 0)

    def all_but_one(self) -> None:
        self._strike(signal.SIGKILL, 1)

    def wave(self) -> None:
        self._strike(signal.SIGKILL, 0.25)

    def wave_with_notice(self) -> None:
        victims = self._strike(signal.SIGTERM, 0.25)
        self.over.wait(NOTICE_SECONDS)
        for pid in set(victims) & set(live_workers(self.cluster)):
            signal_tree(pid, signal.SIGKILL)

    def freeze(self) -> None:
        victims = self._strike(signal.SIGSTOP, 0.1)
        self.over.wait(FREEZE_SECONDS)
        for pid in victims:
            signal_tree(pid, signal.SIGCONT)

    def drizzle(self, gap: float = DRIZZLE_SECONDS) -> None:
        while not self.over.wait(gap):
            self.one()
            self.cluster.add_workers(1)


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


@dataclass(frozen=True)
class Outcome:
    seconds: float
    work: float  # seconds inside tasks, as they timed themselves
    recomputed: float  # finished runs beyond one for each task, as a share of tasks
    struck: int
    slots: list[tuple[float, int]]  # (seconds since the call, live slots)

    def time_for(self, work: float) -> float:
        """When the slots that were alive, never idle, would have finished ``work``."""
        for (start, slots), (end, _) in pairwise(self.slots):
            if slots * (end - start) >= work:
                return start + work / slots
            work -= slots * (end - start)
        start, slots = self.slots[-1]
        return start + work / slots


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
