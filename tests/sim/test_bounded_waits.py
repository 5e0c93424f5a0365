"""Promise 4 on a crowded cluster: a graph's time depends on its share, not on others' backlogs."""

import random

import pytest

from tests.bugs.marks import expect
from tests.sim.test_sharing_slots import flat
from tidegraph.sim.cluster.liveness import GRACE
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan


def bound(plan, slots):
    """The minute, its work on its share of the slots, and its longest chain."""
    ends = []
    for inputs, seconds in zip(plan.inputs, plan.seconds, strict=True):
        ends.append(max([ends[x] for x in inputs], default=0.0) + seconds)
    return GRACE + sum(plan.seconds) / slots + max(ends)


def chains(rng):
    width, depth = rng.choice((1, 8, 100)), rng.choice((1, 5))
    inputs = [[task - 1] * bool(task % depth) for task in range(width * depth)]
    seconds, count = rng.choice((0.01, 0.3, 2.0)) / (1 + (width == 100) * 4), len(inputs)
    return Plan("judged", inputs, [seconds] * count, [8] * count, [0] * count)


def ends_within(world, job, seconds):
    deadline = world.now + seconds
    while world.now < deadline and not job.outcome:
        world.run_for(min(1.0, deadline - world.now))
    return job.outcome == "answered"


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(160))
def test_a_graph_ends_within_its_bound_beside_endless_work(seed):
    rng = random.Random(seed)
    world, slots = World(Conditions(audit_stride=100_000)), rng.choice((1, 2, 4))
    machines = [Machine(f"w{n}", f"host{n}", slots=slots) for n in range(rng.choice((2, 3, 5)))]
    victim, *others = map(world.add_worker, machines)
    weights = [rng.choice((1.0, 1.0, 3.0)) for _ in range(rng.choice((1, 4, 20)))]
    for n, weight in enumerate(weights):
        seconds, harmless = rng.choice((0.25, 4.0, 40.0, 3000.0)), rng.random() < 0.5
        world.add_client(f"user{n}", weight).submit(flat(f"o{n}", 4000, seconds, harmless=harmless))
    world.run_for(rng.choice((0.0, 30.0)))
    client, own = world.add_client("ada"), rng.choice((0, 0, 2))
    for n in range(own):
        client.submit(flat(f"own{n}", 4000, rng.choice((0.25, 4.0))))
    job = client.submit(plan := chains(rng))
    world.run_for(1.0)
    victim.kill()
    share = len(others) * slots / (1 + sum(weights)) / (1 + own)
    expect(ends_within(world, job, bound(plan, share)), "it is still waiting for its turns")


def deep(width, steps, depth):
    """Layers of quick tasks, which read their neighbours at these steps in the layer before."""
    inputs = [
        sorted({task - task % width - width + (task + x) % width for x in steps}) * (task >= width)
        for task in range(width * depth)
    ]
    count = len(inputs)
    return Plan("deep", inputs, [4e-4] * count, [8] * count, [0] * count, harmless=False)


SHAPES = {"stencil": (160, (-1, 0, 1), 50), "chains": (160, (0,), 50), "a chain": (1, (0,), 3000)}


def beside_long_tasks(machines, slots, seconds):
    world = World(Conditions(audit_stride=100_000, latency=5e-4, jitter=1.0))
    for n in range(machines):
        world.add_worker(Machine(f"w{n}", f"host{n}", slots=slots))
    world.add_client("bob").submit(flat("long", int(400 / seconds), seconds, harmless=False))
    world.run_for(3.3)
    return world


@pytest.mark.parametrize("seconds", [0.1, 1.0, 5.0])
@pytest.mark.parametrize(("machines", "slots"), [(4, 1), (2, 4)])
@pytest.mark.parametrize("shape", SHAPES)
def test_quick_tasks_keep_their_slots_between_blocks(shape, machines, slots, seconds):
    """It may first have to wait for the two long tasks that each slot has been given."""
    world, plan = beside_long_tasks(machines, slots, seconds), deep(*SHAPES[shape])
    on_its_share = bound(plan, machines * slots / 2) - GRACE
    job = world.add_client("ada").submit(plan)
    assert ends_within(world, job, 2 * seconds + 1.5 * on_its_share)


def test_a_graph_that_mostly_waits_for_round_trips_pays_for_the_slot_that_it_keeps():
    world = World(Conditions(audit_stride=100_000, latency=4e-3))
    world.add_worker(Machine("w", "host"))
    world.add_client("bob").submit(flat("long", 100, 0.2, harmless=False))
    plan = deep(8, range(8), 800)
    plan.seconds[:] = [1e-5] * len(plan.seconds)
    job = world.add_client("ada").submit(plan)
    world.run_for(6.0)
    assert not job.outcome
    assert 6.0 / 3 < world.work < 6.0 * 2 / 3
