"""A scheduler that hears nobody does not give up what only its workers have."""

import pytest

from tests.bugs.marks import expect, open_bug
from tests.sim.test_keeping import cluster, draws
from tests.sim.test_losing_singly import read
from tidegraph.sim.model.nodes import Machine

ONE_MACHINE = open_bug("J105: the only machine is given up after a lease")


def persisted(machines, plan):
    world = cluster(machines)
    job = (client := world.add_client()).submit(plan)
    world.run_for(5.0)
    return world, client, job


@pytest.mark.parametrize("machines", [3, pytest.param(1, marks=ONE_MACHINE)])
def test_values_outlast_a_long_cut(machines):
    world, client, job = persisted(machines, draws("kept", persist=True))
    for n, worker in enumerate(world.living_workers()):
        worker.drop_link()
        world.outside.after(100.0 + 3 * n, worker.restore_link)
    world.run_for(120.0)
    outcomes = {read(world, client, job, task).outcome for task in job.plan.outputs}
    expect(outcomes == {"answered"}, f"its readers have {outcomes}")


def test_machines_that_have_gone_are_given_up_once_another_joins():
    (plan := draws("kept", persist=True)).random.clear()
    world, client, job = persisted(3, plan)
    for worker in world.living_workers():
        worker.freeze()
    world.run_for(100.0)
    world.add_worker(Machine("new", "new"))
    world.run_for(15.0)
    assert len(world.scheduler.members()) == 1
    assert read(world, client, job, 0).outcome == "answered"
