"""A persisted output that cannot be made again takes with it only what needs it."""

import pytest

from tests.sim.test_keeping import LARGE, cluster
from tidegraph.protocol.jobs import Ending
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan


def persisted(inputs, workers=1, **options):
    world, count = cluster(workers, checkpoint_seconds=0.0, durable=True), len(inputs)
    shape = inputs, [1.0] * count, [LARGE] * count, [0] * count
    job = (client := world.add_client()).submit(Plan("kept", *shape, persist=True, **options))
    world.run_for(20.0)
    assert job.outcome == "persisted"
    return world, client, job


def lose(world, job, task):
    holder = world.scheduler.core.graphs[job.graph].holder[task]
    world.scheduler.workers[holder].kill()
    world.add_worker(Machine(f"after{holder}", "new"))
    world.run_for(30.0)


def read(world, client, job, task, **options):
    shape = [[], [0]], [0.0, 0.1], [LARGE, LARGE], [0, 1]
    name = f"reader{len(world.jobs)}"
    reader = client.submit(Plan(name, *shape, imports={0: (job.plan, task)}, **options))
    world.run_for(10.0)
    return reader


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("ending", [Ending.UNSTABLE, Ending.NOT_REPEATABLE, Ending.RAISED])
def test_the_others_are_made_again_and_a_reader_is_told_the_cause(ending, restarts):
    kinds = {Ending.UNSTABLE: {"random": {0}}, Ending.NOT_REPEATABLE: {"at_most_once": {0}}}
    world, client, job = persisted([[], [0], [], [2]], **kinds.get(ending, {}))
    if ending is Ending.RAISED:
        job.plan.raises[0] = 100
    lose(world, job, 1)
    if restarts:
        world.scheduler.restart()
        world.scheduler.thaw()
    assert read(world, client, job, 3).outcome == "answered"
    cause = read(world, client, job, 1).failure.cause
    assert (cause.graph, cause.ending, cause.task) == (job.graph, ending, ending is Ending.UNSTABLE)
    lose(world, job, 3)
    assert read(world, client, job, 3).outcome == "answered"


@pytest.mark.parametrize("harmless", [False, True])
def test_an_intact_output_of_the_same_random_value_stays(harmless):
    world, client, job = persisted([[], *[[0]] * 8], 2, random={0}, harmless=harmless)
    holders = world.scheduler.core.graphs[job.graph].holder
    intact = next(task for task in range(2, 9) if holders[task] != holders[1])
    lose(world, job, 1)
    assert read(world, client, job, intact).outcome == "answered" and job.starts[intact] == 1
    assert read(world, client, job, 1).failure.cause.task == 0


def test_the_cause_passes_through_another_persisted_graph():
    world, client, job = persisted([[], []], random={0})
    middle = read(world, client, job, 0, persist=True)
    lose(world, job, 0)
    cause = read(world, client, middle, 1).failure.cause
    assert (cause.graph, cause.ending, cause.task) == (job.graph, Ending.UNSTABLE, 0)


@pytest.mark.parametrize("random", [set(), {0}], ids=["steady", "random"])
@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_a_dataset_is_confirmed_only_once_its_chunks_are_at_hand(fault, random):
    """J132: its holder is silent, or it is being made again."""
    world, client, job = persisted([[], [0], [1], [2], [3], [4]], random=random)
    getattr(world.scheduler.workers[1], fault)()
    world.add_worker(Machine("new", "new", slots=2))
    world.run_for(4.5)
    plan = Plan("dataset", [[]], [0.001], [8], [0], publishes={job.plan: [5]}, keep_seconds=1e3)
    dataset = client.submit(plan)
    world.run_for(60.0)
    assert world.scheduler.witness.histories[dataset.graph].called_done == (not random)
