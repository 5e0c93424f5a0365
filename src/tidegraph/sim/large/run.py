"""Run one scenario, with its faults, and say what it cost."""

import math
import random
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from tidegraph.protocol.worker_io import DrainRequested
from tidegraph.sim.large.client import Client
from tidegraph.sim.large.graphs import Graph
from tidegraph.sim.large.scheduler import Scheduler
from tidegraph.sim.large.worker import Fleet, Worker
from tidegraph.sim.large.world import Scenario, SlowPipe, World

_DRAIN_GRACE = 30.0
_AWAKE_SECONDS = 2.0


@dataclass(frozen=True)
class Report:
    """All but the last three fields are the same whenever a scenario is run."""

    outcome: str  # "ok", "gave up", "WRONG", or how a graph failed
    tasks: int
    started: float  # the share of tasks that ran at all
    seconds: float  # from submission to the last answer
    waits: list[float]  # by graph
    ideal: float  # the work, over the slots that were alive
    rerun: float  # starts beyond a task's first, as a share of tasks
    busy: float  # the share of live slots' time spent in tasks
    usage: list[Counter[int]]  # by graph: microseconds of the tasks that began in each second
    moved: int  # bytes fetched by workers, from peers or from storage
    moved_per_worker: float
    copied: int  # of those, bytes that a ``Replicate`` asked for
    saved: int  # bytes written to shared storage
    spilled: int
    peak_held: int
    frames: tuple[float, float]  # to and from the scheduler, a task
    messages: tuple[float, float]
    peers: float  # that the mean worker fetched from
    relayed: float  # the share of fetches
    scheduler_busy: float  # by the cost model
    counters: dict[str, int]  # the scheduler core's
    core_micros: float  # real processor time in the scheduler's core, a task
    longest_step: float  # likewise real, in seconds
    real_seconds: float

    def __str__(self) -> str:
        outcome = self.outcome if self.outcome == "ok" else f"{self.outcome} at {self.started:.0%}"
        return (
            f"{outcome} {self.seconds:.1f}s {self.seconds / self.ideal:.2f}x"
            f" rerun={self.rerun:.1%} busy={self.busy:.0%} moved={self.moved / 1e6:.0f}MB"
            f" ({self.moved_per_worker / 1e6:.2f}/worker, copies {self.copied / 1e6:.0f})"
            f" saved={self.saved / 1e6:.0f}MB spilled={self.spilled / 1e6:.0f}MB"
            f" peak={self.peak_held / 1e6:.0f}MB frames={self.frames[0]:.2f}/{self.frames[1]:.2f}"
            f" messages={self.messages[0]:.2f}/{self.messages[1]:.2f} peers={self.peers:.1f}"
            f" relayed={self.relayed:.1%} scheduler={self.scheduler_busy:.0%}"
            f" core={self.core_micros:.1f}us longest={self.longest_step * 1e3:.0f}ms"
            f" real={self.real_seconds:.0f}s"
        )


def simulate(scenario: Scenario, make: Callable[[Scenario, int], Graph] = Graph) -> Report:
    """``make`` gives each user's graph."""
    began, world, rng = time.monotonic(), World(scenario), random.Random(scenario.seed)
    graphs = [make(scenario, user) for user in range(scenario.users)]
    work, tasks = sum(sum(g.seconds) for g in graphs), sum(len(g.seconds) for g in graphs)
    scheduler, start = Scheduler(world), scenario.start
    fleet, count = Fleet(scheduler, {}), scenario.workers
    badly_linked = set(rng.sample(range(count), round(scenario.badly_linked * count)))
    for index in range(count):
        fleet.add(index in badly_linked)
    world.run(start)
    world.now = start
    world.totals.clear()
    sick = fleet.living()[: scenario.slow_links + scenario.pausing]
    for worker in sick[: scenario.slow_links]:
        worker.slow = SlowPipe(world), SlowPipe(world)
    for worker in sick[scenario.slow_links :]:
        world.at(start + _AWAKE_SECONDS, _pause, worker, random.Random(scenario.seed + worker.id))
    clients: list[Client] = []
    for number, graph in enumerate(graphs, 1):
        when = start + graph.delay + (rng.uniform(0, scenario.arrivals) if scenario.arrivals else 0)
        world.at(when, lambda *who: clients.append(Client(fleet, *who)), number, graph)

    if scenario.victim:
        rng.seed(scenario.victim)
    calm = work / (count * scenario.slots)
    limit = start + scenario.give_up * calm + 60
    for when, share in scenario.waves:
        world.at(start + when * calm, _strike, fleet, rng, round(share * count))
    for index in range(int((limit - start) / scenario.gap) if scenario.gap else 0):
        world.at(start + (index + 1) * scenario.gap, _strike, fleet, rng, 1)
    world.run(limit)

    totals, seconds = world.totals, world.now - start
    slot_seconds = sum(slots * (world.now - max(when, start)) for when, slots in fleet.changes)
    return Report(
        outcome=next((client.outcome for client in clients if client.outcome != "ok"), "ok"),
        tasks=tasks,
        started=sum(graph.started.count(1) for graph in graphs) / tasks,
        seconds=seconds,
        waits=[world.waits.get(number, math.inf) for number in range(1, len(graphs) + 1)],
        ideal=_ideal(work, start, fleet.changes),
        rerun=totals["reruns"] / tasks,
        busy=totals["busy seconds"] / slot_seconds,
        usage=[world.usage[graph] for graph in sorted(world.usage)],
        moved=int(totals["moved"]),
        moved_per_worker=totals["moved"] / count,
        copied=int(totals["copied"]),
        saved=int(totals["saved"]),
        spilled=int(totals["spilled"]),
        peak_held=world.peak_held,
        frames=(totals["frames in"] / tasks, totals["frames out"] / tasks),
        messages=(totals["messages in"] / tasks, totals["messages out"] / tasks),
        peers=sum(len(worker.peers) for worker in fleet.workers.values()) / len(fleet.workers),
        relayed=totals["relayed"] / max(totals["fetches"], 1),
        scheduler_busy=totals["scheduler seconds"] / seconds,
        counters={**scheduler.core.counters, "dismissed alive": int(totals["dismissed alive"])},
        core_micros=totals["core seconds"] * 1e6 / tasks,
        longest_step=scheduler.longest_step,
        real_seconds=time.monotonic() - began,
    )


def _pause(worker: Worker, rng: random.Random) -> None:
    if worker.alive:
        worker.freeze(rng.uniform(3, 12))
        worker.world.at(worker.frozen_until + _AWAKE_SECONDS, _pause, worker, rng)


def _strike(fleet: Fleet, rng: random.Random, count: int) -> None:
    world, scenario = fleet.scheduler.world, fleet.scheduler.world.scenario
    living = fleet.living()[scenario.slow_links + scenario.pausing :]
    for worker in rng.sample(living, min(count, len(living))):
        if scenario.fault == "drain":
            worker.step(DrainRequested(_DRAIN_GRACE))
        else:
            worker.end(silently=scenario.fault == "silence")
        world.at(world.now + scenario.replace_after, fleet.add, worker.badly_linked)


def _ideal(work: float, start: float, changes: list[tuple[float, int]]) -> float:
    """How long the work would take if it kept every live slot busy."""
    now, slots = start, 0
    for when, change in changes:
        if when > now:
            if slots * (when - now) >= work:
                break
            work, now = work - slots * (when - now), when
        slots += change
    return now - start + work / slots if slots else math.inf
