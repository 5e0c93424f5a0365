"""What workers on late links cost, in the simulator's virtual seconds.

    python -m benchmarks.parts.late_workers

Each graph runs with every link prompt, without the late workers, and with them. A good schedule
takes no longer with them than without, and makes use of them where there is enough to do.
"""

from random import Random
from statistics import median

from tidegraph.sim.cluster.world import World
from tidegraph.sim.generate import shapes
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan

WORKERS = 12
SEEDS = range(5)
# Each has a shape, a number of tasks, and their mean duration in seconds.
GRAPHS = [
    (shapes.stencil, 2000, 0.002),
    (shapes.stencil, 2000, 0.1),
    (shapes.stencil, 600, 20.0),
    (shapes.tangle, 2000, 0.1),
    (shapes.shuffle, 2000, 0.1),
    (shapes.tree, 2000, 0.01),
    (shapes.tree, 2000, 1.0),
    (shapes.chains, 600, 20.0),
]
LAGS = {"one, 10 s": [10.0], "three, 1-10 s": [1.5, 4.0, 10.0], "half, 2 s": [2.0] * 6}


def makespan(plan: Plan, workers: int, lags: list[float]) -> float:
    world = World(Conditions(audit_stride=1000))
    for index in range(workers):
        world.add_worker(Machine(f"w{index}", f"w{index}", 1, 16 << 30))
    world.run_for(1.0)
    for worker, lag in zip(world.workers.values(), lags, strict=False):
        worker.troubled, worker.up.lag = True, lag
    began = world.now
    job = world.add_client().submit(plan)
    while not job.outcome:
        world.run_for(0.02)
    assert job.answer is not None, job.outcome  # the simulator has checked it
    return world.now - began


def draw(shape, tasks: int, mean: float, seed: int) -> Plan:
    rng = Random(seed)
    inputs = shapes.depth_first(shape(rng, tasks))
    seconds = [mean * rng.lognormvariate(-0.125, 0.5) for _ in inputs]
    return Plan("graph", inputs, seconds, [8000] * len(inputs), [0] * len(inputs))


def main() -> None:
    print("graph | late | all prompt | without them | with them | worst ratio to without")
    for shape, tasks, mean in GRAPHS:
        plans = [draw(shape, tasks, mean, seed) for seed in SEEDS]
        prompt = [makespan(plan, WORKERS, []) for plan in plans]
        for label, lags in LAGS.items():
            without = [makespan(plan, WORKERS - len(lags), []) for plan in plans]
            late = [makespan(plan, WORKERS, lags) for plan in plans]
            medians = " | ".join(f"{median(each):.1f}" for each in (prompt, without, late))
            worst = max(a / b for a, b in zip(late, without, strict=True))
            print(f"{shape.__name__} of {mean} s | {label} | {medians} | {worst:.2f}", flush=True)


if __name__ == "__main__":
    main()
