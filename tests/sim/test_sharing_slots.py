"""A cap keeps slots for others, and does not leave its own idle for nothing."""

import random
from dataclasses import replace

import pytest

from tests.bugs.marks import expect
from tidegraph.protocol import scheduler_io as io
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan


def flat(name, count, seconds, size=8, **options):
    return Plan(name, [[]] * count, [seconds] * count, [size] * count, [0] * count, **options)


def cluster(slots, **conditions):
    world = World(Conditions(**conditions))
    world.add_worker(Machine("w", "host", slots=slots))
    return world


@pytest.mark.parametrize(("cap", "slots"), [(1, 2), (3, 8)])
def test_small_tasks_under_a_cap_do_not_wait_for_round_trips(cap, slots):
    """The simulator checks that they keep to the cap."""
    world = cluster(slots, slot_cap=cap, latency=0.005)
    job = world.add_client().submit(flat("small", 3000, 1e-4))
    world.run_for(3.0)
    assert job.outcome == "answered"


def test_a_capped_users_queue_keeps_nobody_else_waiting():
    world = cluster(2, slot_cap=1)
    plan = flat("small", 3000, 1e-4)
    plan.seconds[500] = 100.0
    world.add_client("ada").submit(plan)
    world.run_for(1.0)
    job = world.add_client("bob").submit(flat("other", 3, 0.1))
    world.run_for(3.0)
    assert job.outcome == "answered"


@pytest.mark.parametrize("harmless", [True, False])
@pytest.mark.parametrize("seed", range(40, 56))  # of which six once failed
def test_a_starved_users_tasks_do_not_go_back_behind_long_ones(seed, harmless):
    """Two others keep one slot moving, so that there is room for a task at a time."""
    rng = random.Random(seed)
    world = World(Conditions(latency=0.002, jitter=1.0, audit_stride=1000))
    for n in range(3):
        world.add_worker(Machine(f"w{n}", f"host{n}", slots=2))
    habits = {"small": (5, 0.001, 3), "capped": (12, 0.3, 0), "once": (3, 1.0, 3)}
    clients = {name: world.add_client(name) for name in ("hog", *habits)}
    world.run_for(rng.uniform(0.1, 1.1))
    world.conditions = replace(world.conditions, slot_cap=60)
    world.scheduler.post(io.UserChanged("capped", 1.0, 1, 0))
    clients["hog"].submit(flat("long", 12, 600.0, harmless=harmless))
    world.run_for(2.0)
    jobs, began, due = {}, {}, {name: world.now + rng.uniform(0, 0.1) for name in habits}
    for step in range(1500):
        if step == 280:  # its successor starts with an empty queue
            rng.choice(world.living_workers()).kill()
            world.add_worker(Machine("new", "host", slots=2))
        for name, (count, seconds, pause) in habits.items():
            if name in jobs and not jobs[name].outcome:
                due[name] = world.now + pause
                assert name != "small" or world.now < began[name] + 30
            elif world.now >= due[name]:
                once = set(range(count * (name == "once")))
                plan = flat(f"{name}{step}", count, seconds, at_most_once=once)
                jobs[name], began[name] = clients[name].submit(plan), world.now
        world.run_for(rng.uniform(0.02, 0.08))


def test_others_have_all_the_slots_that_a_capped_user_may_not():
    world = cluster(6)
    ada, bob = world.add_client("ada"), world.add_client("bob")
    world.run_for(0.1)
    world.conditions = replace(world.conditions, slot_cap=6)
    world.scheduler.post(io.UserChanged("bob", 1.0, 1, 0))
    bob.submit(flat("small", 1000, 0.02))
    world.run_for(1.0)
    job = ada.submit(flat("other", 20, 0.5))
    world.run_for(2.6)
    assert job.outcome == "answered"


@pytest.mark.parametrize("long_writers", [0, 1, 6])
def test_writers_are_served_beside_long_ones_and_leave_room_for_others(long_writers):
    world = cluster(4)
    world.add_client("ada").submit(flat("long", 3, 500.0, at_most_once={0, 1, 2}))
    world.run_for(1.0)
    for n in range(long_writers):
        world.add_client(f"user{n}").submit(flat(f"long{n}", 1, 500.0, writes={0}))
    world.run_for(20.0)
    effects = set(range(20) if long_writers < 6 else ())
    job = world.add_client("bob").submit(flat("brief", 20, 0.05, at_most_once=effects))
    world.run_for(15.0)
    assert job.outcome == "answered" and not world.scheduler.core.counters["preemptions"]


@pytest.mark.parametrize(
    ("short", "long", "tasks"), [(0.5, 8, 4), (0.5, 5, 10), (2, 8, 1), (1, 20, 2), (2, 8, 120)]
)
def test_a_user_with_many_small_jobs_has_a_share_to_within_a_machine(short, long, tasks):
    world = World(Conditions(latency=0.001, jitter=1.0, audit_stride=1000))
    for n in range(8):
        world.add_worker(Machine(f"w{n}", f"host{n}"))
    ada, bob = world.add_client("ada"), world.add_client("bob")
    world.run_for(0.5)
    steady = ada.submit(flat("steady", int(960 / short), short))
    world.run_for(0.3)
    for n in range(960 // long // tasks):
        bob.submit(flat(f"small{n}", tasks, long))
        world.run_for(0.01)
    slots = []
    for _ in range(400):
        world.run_for(0.25)
        runs = [executor.running() for w in world.workers.values() for executor in w.executors]
        slots.append(sum(run[0] is steady for run in runs if run))
    shares = [sum(slots[start : start + 120]) / 120 for start in range(280)]
    expect(min(shares) >= 3 and max(shares) <= 5, f"{min(shares)} to {max(shares)} slots of 8")


def test_a_later_user_waits_for_one_long_run_and_not_for_those_behind_it():
    world = World(Conditions(audit_stride=1000))
    for n in range(8):
        world.add_worker(Machine(f"w{n}", f"host{n}"))
    ada, bob = world.add_client("ada"), world.add_client("bob")
    for n in range(40):
        bob.submit(flat(f"small{n}", 4, 8.0, harmless=False))
    world.run_for(0.5)
    later = ada.submit(flat("later", 1000, 0.5))
    world.run_for(9.0)
    runs = [executor.running() for w in world.workers.values() for executor in w.executors]
    assert sum(run[0] is later for run in runs if run) >= 3


@pytest.mark.parametrize("seconds", [0.01, 0.02, 0.035])
def test_a_chain_of_quick_tasks_shares_a_slots_time_and_not_its_turns(seconds):
    world = cluster(1, audit_stride=1000)
    world.add_client("ada").submit(flat("steady", 2000, seconds))
    world.run_for(1.0)
    inputs = [[], *([task] for task in range(2999))]
    chain = Plan("chain", inputs, [4e-4] * 3000, [8] * 3000, [0] * 3000)
    job, began = world.add_client("bob").submit(chain), world.now
    while not job.outcome:
        world.run_for(0.05)
    assert job.outcome == "answered" and world.now - began < 1.35 * (2 * 1.2)
