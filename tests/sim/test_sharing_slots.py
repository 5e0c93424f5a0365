"""Caps and reserves keep slots for others, and do not leave them idle for nothing."""

import pytest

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


def beside_unstoppable_tasks():
    world = cluster(4)
    ada, bob, cy = map(world.add_client, ["ada", "bob", "cy"])
    world.run_for(0.1)
    ada.submit(flat("training", 3, 1e3, at_most_once={0, 1, 2}))
    world.run_for(1.0)
    return world, bob, cy


def test_a_write_has_the_slot_that_is_kept_from_unstoppable_tasks():
    world, bob, _ = beside_unstoppable_tasks()
    job = bob.submit(flat("write", 4, 0.1, writes={0, 1, 2, 3}))
    world.run_for(2.0)
    assert job.outcome == "answered" and job.starts == [1] * 4


def test_a_long_write_gives_that_slot_up_to_whoever_needs_it():
    world, bob, cy = beside_unstoppable_tasks()
    write = bob.submit(flat("write", 1, 1e3, writes={0}))
    world.run_for(1.0)
    job = cy.submit(flat("small", 1, 0.1))
    world.run_for(30.0)
    assert job.outcome == "answered" and write.starts == [1]
