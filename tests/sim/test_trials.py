"""A pack that no worker can read is kept, whatever comes of computing its values again."""

from tests.sim.test_keeping import LARGE, cluster
from tidegraph.protocol import jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan


def saved_by_a_drain(random):
    world = cluster(1, storage=True)
    client = world.add_client()
    shape = [[], [], [0], [1]], [0.1] * 4, [LARGE] * 4, [0, 0, 1, 1]
    source = client.submit(Plan("source", *shape, random=random, persist=True))
    world.run_for(2.0)
    world.scheduler.post(io.DrainOrdered(1, 10.0))
    world.run_for(12.0)
    world.scheduler.storage.failing = True
    world.add_worker(Machine("bare", "bare"))
    return world, client, source


def reader(source, name):
    imports = {0: (source.plan, 2), 1: (source.plan, 3)}
    return Plan(name, [[], [], [0, 1]], [0.0, 0.0, 0.1], [LARGE] * 3, [0, 0, 1], imports=imports)


def test_a_reader_fails_for_want_of_storage_but_the_value_is_kept():
    world, client, source = saved_by_a_drain(random={0})
    early = client.submit(reader(source, "early"))
    world.run_for(55.0)
    assert early.failure.ending is jobs.Ending.UNREADABLE and not source.removed
    world.scheduler.storage.failing = False
    late = client.submit(reader(source, "late"))
    world.run_for(10.0)
    assert late.outcome == "answered"


def test_a_value_that_can_be_made_again_does_not_wait_for_storage_for_ever():
    world, client, source = saved_by_a_drain(random=set())
    early = client.submit(reader(source, "early"))
    world.run_for(55.0)
    assert early.outcome == "answered"


def test_a_retry_fails_for_want_of_storage_but_an_at_most_once_result_is_kept():
    """J126."""
    world = cluster(1, storage=True)
    plan = Plan("job", [[], [0]], [0.1] * 2, [LARGE] * 2, [0, 1], at_most_once={0}, random={0})
    plan.raises[1], plan.retry_seconds, plan.retry_pauses = 1, 1e3, (20.0, 20.0)
    job = world.add_client().submit(plan)
    world.run_for(2.0)
    world.scheduler.post(io.DrainOrdered(1, 10.0))
    world.run_for(12.0)
    world.scheduler.storage.failing = True
    world.add_worker(Machine("bare", "bare"))
    world.run_for(50.0)
    assert world.scheduler.core.graphs[job.graph].setback.report.ending is jobs.Ending.UNREADABLE
    world.scheduler.storage.failing = False
    world.run_for(30.0)
    assert job.outcome == "answered" and job.starts[0] == 1
