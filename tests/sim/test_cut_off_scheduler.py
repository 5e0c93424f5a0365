"""Workers that were given up for their silence bring back what cannot be made again."""

import pytest

from tests.sim.test_keeping import cluster, draws
from tests.sim.test_losing_singly import read
from tidegraph.sim.model.nodes import Machine


def cut_off(machines, plan, seconds):
    world = cluster(machines)
    job = (client := world.add_client()).submit(plan)
    world.run_for(5.0)
    for n, worker in enumerate(world.living_workers()):
        worker.drop_link()
        world.outside.after(seconds + 3 * n, worker.restore_link)
    return world, client, job


def outcomes(world, client, job):
    return {read(world, client, job, task).outcome for task in job.plan.outputs}


def kept(harmless):
    (plan := draws("kept", persist=True)).harmless = harmless
    return plan


@pytest.mark.parametrize("harmless", [False, True])
@pytest.mark.parametrize("is_one_heard", [False, True])
@pytest.mark.parametrize("seconds", [100.0, 1000.0])
@pytest.mark.parametrize("machines", [3, 1])
def test_values_outlast_a_long_cut(machines, seconds, is_one_heard, harmless):
    world, client, job = cut_off(machines, kept(harmless), seconds)
    if is_one_heard:
        world.add_worker(Machine("near", "near"))
    world.run_for(seconds + 20.0)
    assert outcomes(world, client, job) == {"answered"}
    assert not any(any(worker.remains.values()) for worker in world.living_workers())


@pytest.mark.parametrize("harmless", [False, True])
def test_a_reader_fails_meanwhile_and_destroys_nothing(harmless):
    world, client, job = cut_off(2, kept(harmless), 400.0)
    world.add_worker(Machine("near", "near"))
    world.run_for(30.0)
    assert read(world, client, job, min(job.plan.outputs)).outcome == "failed: source_lost"
    world.run_for(400.0)
    assert outcomes(world, client, job) == {"answered"}


def test_unknown_code_is_not_run_again_unasked_while_its_worker_may_return():
    world, client, job = cut_off(2, kept(harmless=False), 1000.0)
    world.add_worker(Machine("near", "near"))
    world.run_for(1020.0)
    assert outcomes(world, client, job) == {"answered"}
    assert not world.scheduler.core.counters["tasks recomputed"]


def test_what_can_be_made_again_does_not_wait_for_machines_that_have_gone():
    (plan := kept(harmless=False)).random.clear()
    world, client, job = cut_off(3, plan, 1e6)
    world.add_worker(Machine("new", "new"))
    world.run_for(25.0)
    assert len(world.scheduler.members()) == 1
    assert outcomes(world, client, job) == {"answered"}


def test_paused_workers_bring_back_many_graphs_values():
    client = (world := cluster(2)).add_client()
    jobs = [client.submit(draws(f"kept{n}", persist=True)) for n in range(30)]
    world.run_for(60.0)
    for worker in world.living_workers():
        worker.freeze()
        world.outside.after(30.0, worker.thaw)
    world.run_for(33.0)
    assert not any(g.tally.outputs_left for g in world.scheduler.core.graphs.values())
    assert outcomes(world, client, jobs[-1]) == {"answered"}


def test_a_reader_waits_for_the_first_word_of_a_worker_that_has_just_returned():
    """J110. A busy machine's offers can come well after it is listed as a worker again."""
    world, client, job = cut_off(1, kept(harmless=False), 40.0)
    (old,) = world.living_workers()
    world.add_worker(Machine("near", "near"))
    while (returned := world.workers[old.machine.name]) is old:
        world.run_for(5e-5 if world.now > 44.9 else 0.1)
    returned.up.hold()
    world.outside.after(1.5, returned.up.release)
    assert outcomes(world, client, job) == {"answered"}
