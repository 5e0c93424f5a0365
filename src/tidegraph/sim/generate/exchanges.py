"""Seeded graphs with exchanges in them."""

from random import Random

from tidegraph.sim.generate.shapes import Shape
from tidegraph.sim.model.plans import Plan

_MOST_BARRIERS = 4
_TIGHT_BYTES = 1 << 30
_BARRIER_SIZE = 8  # of the value that it stands for in a serial run


def exchanges(rng: Random, tasks: int) -> Shape:
    """A chain of all-to-alls. Some are joins, whose merges read two barriers."""
    stages = rng.choice((1, 1, 2, 3))
    widest = max(2, tasks // stages // 2)
    shape: Shape = [[] for _ in range(rng.randint(1, widest))]
    level = list(range(len(shape)))
    for _ in range(stages):
        barriers: list[int] = []
        for _ in range(rng.choice((1, 1, 1, 2))):
            if barriers or rng.random() < 0.6:
                shape += [[x] for x in level]
                level = list(range(len(shape) - len(level), len(shape)))
            barriers.append(len(shape))
            shape.append(rng.sample(level, len(level)))
        aside = [rng.choice(level)] * (rng.random() < 0.2)
        level = list(range(len(shape), len(shape) + rng.randint(1, widest)))
        shape += [barriers + aside for _ in level]
    return [*shape, level] if rng.random() < 0.3 else shape


def add_barriers(rng: Random, plan: Plan, memory: int) -> None:
    """Make barriers of the tasks with the most edges, whatever the graph's shape."""
    readers: list[list[int]] = [[] for _ in plan.inputs]
    for task, inputs in enumerate(plan.inputs):
        for x in inputs:
            readers[x].append(task)
    plan.skew = rng.choice((1, 1, 5, 100))
    tasks = sorted(range(len(readers)), key=lambda x: -len(readers[x]) * len(plan.inputs[x]))
    for task in tasks[: rng.randint(1, _MOST_BARRIERS)]:
        inputs, merges = plan.inputs[task], readers[task]
        beside_barrier = not plan.exchanges.keys().isdisjoint(inputs + merges)
        if not (inputs and merges and plan.imports.keys().isdisjoint(inputs)) or beside_barrier:
            continue
        parts = list(range(len(merges)))
        if rng.random() < 0.3:
            parts = [rng.randrange(2 * len(merges)) for _ in merges]
        plan.exchanges[task] = dict(zip(merges, parts, strict=True))
        plan.sizes[task], plan.seconds[task] = _BARRIER_SIZE, 0.0
        if plan.skew > 1 and memory <= _TIGHT_BYTES:  # so that a few large parts fill a worker
            total = memory * len(merges) * rng.uniform(0.02, 0.15)
            for x in inputs:
                plan.sizes[x] = 1 + int(min(total / len(inputs), memory / 4))
            for x in merges:
                plan.seconds[x] = max(plan.seconds[x], 0.02)
        for quirk in (plan.outputs, plan.random, plan.unstable, plan.writes, plan.at_most_once):
            quirk.discard(task)
        if plan.random and rng.random() < 0.5:
            plan.random.add(rng.choice(inputs))
