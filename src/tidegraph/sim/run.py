"""One seeded run: a fault phase, a quiet phase, and the count of what it reached."""

import traceback
from collections import Counter
from dataclasses import dataclass, field, fields
from random import Random
from typing import Final

from tidegraph.sim.cluster.liveness import await_calm, await_jobs, settle
from tidegraph.sim.cluster.world import World
from tidegraph.sim.generate.faults import Nemesis
from tidegraph.sim.generate.workload import Workload
from tidegraph.sim.model import moves
from tidegraph.sim.model.environment import Observer
from tidegraph.sim.model.timeline import Violation

IDLE_SLOT_RUNS: Final = "runs that judged an idle slot"


@dataclass
class Failure:
    seed: int
    time: float
    complaint: str
    stack: str  # empty unless a core or the simulator itself raised


@dataclass
class Results:
    """Of one run, or of many added together."""

    moves: Counter[str] = field(default_factory=Counter)
    paths: Counter[str] = field(default_factory=Counter)  # the cores' own counters
    natural: Counter[str] = field(default_factory=Counter)  # stale messages
    injected: Counter[str] = field(default_factory=Counter)
    tally: Counter[str] = field(default_factory=Counter)
    failures: list[Failure] = field(default_factory=list)

    @property
    def transitions(self) -> int:
        return self.moves.total()

    def add(self, other: "Results") -> None:
        for part in fields(self):
            getattr(self, part.name).__iadd__(getattr(other, part.name))


def run_seed(seed: int, observer: Observer | None = None) -> Results:
    """The same seed always gives the same run, whether or not it is observed.

    A negative seed has the workload of its opposite, and a scheduler that crashes and resumes.
    """
    moves.take_counts()
    rng = Random(seed)
    workload = Workload(rng, durable=seed < 0)
    world = World(workload.conditions, rng.getrandbits(64), observer)
    world.narrate(f"{workload.conditions}; {workload.plans}; with {workload.features}")
    failures = []
    try:
        nemesis = Nemesis(world, workload, rng)
        nemesis.run(workload.start(world))
        world.narrate("the quiet phase begins")
        await_jobs(world, nemesis.last_fault)
        await_calm(world, nemesis.last_fault)
        world.narrate("a slow graph tries what the faults have left")
        workload.submit_slow_graph(world)
        if workload.theme == "caps":
            await_jobs(world, nemesis.last_fault)
            workload.cancel_slow_writers(world)
        settle(world, nemesis.last_fault)
    except Violation as violation:
        failures.append(Failure(seed, world.now, str(violation), ""))
    except Exception as error:
        failures.append(Failure(seed, world.now, repr(error), traceback.format_exc(-6)))
    return _results(world, failures)


def _results(world: World, failures: list[Failure]) -> Results:
    paths: Counter[str] = Counter()
    for driver in world.drivers:
        for name, count in driver.core.counters.items():
            if not name.startswith("stale "):
                paths[f"{driver.kind}: {name}"] += count
    tally = world.tally
    tally.update(f"graph {job.outcome}" for job in world.jobs.values() if job.outcome)
    tally.update(runs=1, steps=world.steps, audits=world.audits)
    tally["runs audited at every step"] += world.conditions.audit_stride == 1
    tally[IDLE_SLOT_RUNS] += world.idle_slot_judged
    tally["runs that judged fair shares"] += bool((s := world.scheduler.shares) and s.judged)
    tally["tasks started"] += world.starts
    tally["virtual seconds"] += int(world.now)
    return Results(moves.take_counts(), paths, world.natural, world.injected, tally, failures)
