"""Units spare the stores and the scheduler, and keep nobody waiting for long."""

import pytest

from tidegraph.core.scheduler.policy.assigning import balance
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan

MB = 1 << 20
SLOTS = 8


def cluster():
    world = World(Conditions(audit_stride=200))
    for n in range(2):
        world.add_worker(Machine(f"w{n}", f"host{n}", slots=SLOTS // 2, memory_limit=16_000 * MB))
    world.run_for(2.0)
    return world


def smoothing(name, chunks, seconds=0.005, **options):
    """Each load is read by its neighbours too, and the results are summed in a tree."""
    inputs, groups, loads, levels = [[]], [0], [0], [[]]

    def add(sources, group):
        inputs.append(sources)
        groups.append(group)
        return len(inputs) - 1

    for _ in range(chunks):
        loads.append(add([], 0))
        levels[0].append(add(loads[-3:], 1))
        for depth, level in enumerate(levels):
            if len(level) == 4:
                levels += [[]] * (depth + 1 == len(levels))
                levels[depth + 1].append(add(level.copy(), 2))
                level.clear()
    add(sorted(task for level in levels for task in level), 2)
    return Plan(name, inputs, [seconds] * len(inputs), [4 * MB] * len(inputs), groups, **options)


def seconds_to_answer(world, job):
    began = world.now
    while not job.outcome and world.now < began + 100:
        world.run_for(0.02)
    assert job.outcome == "answered"
    return world.now - began


@pytest.mark.parametrize("options", [{}, {"retries": 2}], ids=["plain", "retried"])
def test_most_values_of_a_wide_graph_are_never_stored(options):
    world = cluster()
    job = world.add_client().submit(plan := smoothing("wide", 1500, **options))
    assert seconds_to_answer(world, job) < 1.25 * sum(plan.seconds) / SLOTS
    assert len(job.passed_on) > 0.6 * len(plan.inputs)
    assert max(job.starts) == 1


@pytest.mark.parametrize("harmless", [False, True])
def test_tasks_that_prove_slow_are_spread_over_the_slots_again(harmless):
    """Harmless ones may be restarted, once, as stragglers."""
    world, plan = cluster(), smoothing("uneven", 1500, harmless=harmless)
    for task in [task for task, group in enumerate(plan.groups) if group == 1][500:508]:
        plan.seconds[task] = 10.0
    job = world.add_client().submit(plan)
    assert seconds_to_answer(world, job) < 25
    assert max(job.starts) <= 1 + harmless


def test_a_small_graph_does_not_wait_for_the_queues_of_many_large_ones():
    world = cluster()
    jobs = [world.add_client(f"user{n}").submit(smoothing(f"large{n}", 300)) for n in range(12)]
    client, waits = world.add_client("by hand"), []
    world.run_for(1.0)
    for n in range(5):
        small = Plan(f"small{n}", [[], [], [0, 1]], [1e-4] * 3, [8] * 3, [0] * 3)
        waits.append(seconds_to_answer(world, client.submit(small)))
    assert world.scheduler.core.pool.unit_micros and not all(job.outcome for job in jobs)
    assert max(waits) < 0.4 and sum(waits) < 0.75


def test_a_small_graph_does_not_wait_for_the_scheduler_to_get_to_its_worker(monkeypatch):
    """Each step's budget is spent before any worker's turn comes."""
    world = cluster()
    for n in range(12):
        world.add_client(f"user{n}").submit(smoothing(f"large{n}", 300))
    client = world.add_client("by hand")
    world.run_for(1.0)
    dispatch = balance.dispatch

    def with_no_budget(s):
        budget, s.budget = s.budget, 0
        dispatch(s)
        s.budget = budget

    monkeypatch.setattr(balance, "dispatch", with_no_budget)
    world.run_for(2.0)
    small = Plan("small", [[], [], [0, 1]], [1e-4] * 3, [8] * 3, [0] * 3)
    job = client.submit(small)
    world.run_for(0.4)
    assert job.outcome
