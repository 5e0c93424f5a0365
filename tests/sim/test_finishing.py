"""A run that may have effects finishes, unless its user stops it. Nothing meets it meanwhile."""

from dataclasses import replace

import pytest

from tests.sim.test_keeping import LARGE, cluster
from tidegraph.protocol import jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.sim.model.plans import Plan


def one_bad_input(seconds=20.0, **options):
    """Task 0 raises while task 1 runs. The rest are yet to start."""
    shape = [[]] * 6, [1.0, *[seconds] * 5], [LARGE] * 6, [0] * 6
    return Plan("correct", *shape, raises={0: 1}, **{"harmless": False} | options)


def running(world):
    return [run for w in world.scheduler.members() for e in w.executors if (run := e.running())]


@pytest.mark.parametrize("retry_seconds", [0.0, 100.0])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_failure_is_reported_once_the_other_runs_have_finished(retry_seconds, restarts):
    world = cluster(1, slots=2, durable=restarts)
    job = world.add_client().submit(one_bad_input(retry_seconds=retry_seconds))
    world.run_for(5.0)
    started = list(job.starts)
    if restarts:
        world.scheduler.restart()
        world.scheduler.thaw()
    world.run_for(10.0)
    assert running(world) and not (job.failure or job.suspensions)
    while not (job.failure or job.suspensions):
        assert world.now < 60
        world.run_for(0.001)
    assert not running(world) and not +job.interrupted
    assert list(job.starts) == started and sum(started) <= 3


def test_a_harmless_graph_fails_at_once():
    world = cluster(1, slots=2)
    job = world.add_client().submit(one_bad_input(harmless=True))
    world.run_for(2.0)
    assert job.failure.ending is jobs.Ending.RAISED and not running(world)


@pytest.mark.parametrize("retry_seconds", [0.0, 100.0])
@pytest.mark.parametrize("force", [False, True])
def test_a_failing_graph_can_still_be_cancelled(retry_seconds, force):
    acts = dict.fromkeys(range(6), 0.0 if force else 1.0)
    world = cluster(1, slots=2)
    job = world.add_client().submit(one_bad_input(1e6, retry_seconds=retry_seconds, acts=acts))
    world.run_for(5.0)
    world.scheduler.post(io.CancelRequested(job.graph))
    world.run_for(1.0)
    if force:
        assert running(world)
        world.scheduler.post(io.KillRequested(job.graph))
    world.run_for(6.0)
    assert job.failure.ending is jobs.Ending.RAISED and not running(world)


def test_a_kill_that_is_asked_for_again_and_again_ends_on_a_late_worker():
    world = cluster(1, slots=2)
    job = world.add_client().submit(one_bad_input(1e6, acts=dict.fromkeys(range(6), 0.0)))
    world.run_for(5.0)
    world.scheduler.members()[0].up.lag = 2.0
    world.scheduler.post(io.CancelRequested(job.graph))
    while not job.removed:
        assert world.now < 30
        world.scheduler.post(io.KillRequested(job.graph))
        world.run_for(0.5)


def test_no_task_queues_behind_a_run_that_is_left_to_finish():
    world = cluster(2)
    plan = Plan("failing", [[], []], [1.0, 1e3], [LARGE] * 2, [0, 1], raises={0: 1}, harmless=False)
    world.add_client().submit(plan)
    world.run_for(5.0)
    assert len(running(world)) == 1
    later = world.add_client().submit(Plan("later", [[]] * 4, [1.0] * 4, [8] * 4, [0] * 4))
    world.run_for(10.0)
    assert later.outcome == "answered"


def with_a_stray_run():
    """A power cut makes the scheduler forget that it has assigned a long task."""
    world = cluster(2, durable=True)
    world.scheduler.stop_syncing()
    shape = [[], *[[0]] * 7], [1.0, 200.0, *[3.0] * 6], [LARGE] * 8, [0, 1, *[2] * 6]
    job = world.add_client().submit(Plan("night", *shape, writes={0}, harmless=False))
    world.run_for(2.0)
    assert job.starts[1]
    world.scheduler.restart()
    world.scheduler.thaw()
    world.run_for(100.0)
    assert world.scheduler.core.counters["stray runs cancelled"]
    return world, job


def test_a_run_that_a_restart_has_forgotten_is_left_to_finish():
    world, job = with_a_stray_run()
    world.run_for(400.0)
    assert job.outcome == "answered" and not +job.interrupted


def test_its_other_tasks_go_on_meanwhile():
    _, job = with_a_stray_run()
    assert all(job.starts) and job.starts[1] == 1


def test_other_roots_go_on_beside_a_forgotten_one():
    world = cluster(2, durable=True)
    seconds = [200.0 if task == 9 else 1.0 for task in range(40)]
    plan = Plan("files", [[]] * 40, seconds, [LARGE] * 40, [0] * 40, harmless=False)
    job = world.add_client().submit(plan)
    world.run_for(0.5)
    world.scheduler.stop_syncing()
    while not job.starts[9]:
        world.run_for(0.1)
    world.scheduler.restart()
    world.scheduler.thaw()
    world.run_for(100.0)
    assert world.scheduler.core.counters["stray runs cancelled"]
    assert all(job.starts) and job.starts[9] == 1
    world.run_for(400.0)
    assert job.outcome == "answered" and not +job.interrupted


def writer(acts, seconds=50.0, **options):
    return Plan("writer", [[]], [seconds], [8], [0], harmless=False, acts={0: acts}, **options)


def end(world, client, job, how):
    if how == "cancel":
        world.scheduler.post(io.CancelRequested(job.graph))
    else:
        client.leave() if how == "leave" else getattr(client, how)(job)


@pytest.mark.parametrize("how", ["cancel", "close", "retire", "leave"])
@pytest.mark.parametrize("restart_at", [None, "before", "after"])
@pytest.mark.parametrize("acts", [0.0, 0.9])
def test_a_cancelled_run_finishes_only_if_it_has_acted(how, restart_at, acts):
    world = cluster(1, durable=True)
    job = (client := world.add_client()).submit(writer(acts, persist=True))
    world.run_for(5.0)
    if restart_at == "before":
        world.scheduler.restart()
    end(world, client, job, how)
    if restart_at == "after":
        world.run_for(1.0)
        world.scheduler.restart()
    world.scheduler.thaw()
    world.run_for(10.0)
    assert bool(running(world)) == (job.graph in world.scheduler.core.graphs) == (acts == 0)
    world.run_for(50.0)
    assert not world.scheduler.core.graphs and sum(job.interrupted.values()) == (acts != 0)


@pytest.mark.parametrize("micros", range(-3000, 3001, 250))
def test_a_run_that_acts_as_it_is_cancelled_is_killed_first_or_not_at_all(micros):
    world = cluster(1)
    job = (client := world.add_client()).submit(writer(0.5, 10.0))
    while not running(world):
        world.run_for(0.0001)
    batch = world.scheduler.members()[0].executors[0].batch
    world.run_for(5.0 + micros / 1e6)
    client.close(job)
    world.run_for(20.0)
    assert not running(world) and batch.has_leave != bool(+job.interrupted)


def test_force_kills_a_run_that_has_acted_though_a_restart_loses_the_order():
    world = cluster(1, durable=True)
    job = (client := world.add_client()).submit(writer(0.0))
    world.run_for(5.0)
    client.close(job)
    world.run_for(5.0)
    world.scheduler.restart()
    world.scheduler.post(io.KillRequested(job.graph))
    world.scheduler.thaw()
    world.run_for(10.0)
    assert +job.interrupted and not world.scheduler.core.graphs


def test_cancelling_waits_for_a_worker_that_may_have_a_run_which_a_restart_has_forgotten():
    world = cluster(1, durable=True)
    world.scheduler.stop_syncing()
    shape = [[], [0]], [1.0, 50.0], [LARGE] * 2, [0, 1]
    plan = Plan("night", *shape, writes={0}, harmless=False, acts={1: 0.0})
    job = (client := world.add_client()).submit(plan)
    world.run_for(2.0)
    world.scheduler.restart()
    client.close(job)
    world.scheduler.thaw()
    world.run_for(20.0)
    assert running(world) and job.graph in world.scheduler.core.graphs
    world.run_for(50.0)
    assert not (+job.interrupted or world.scheduler.core.graphs)


def test_a_later_graph_with_effects_comes_after_a_cancelled_writer():
    world = cluster(2)
    job = (client := world.add_client()).submit(writer(0.0))
    world.run_for(5.0)
    client.close(job)
    world.run_for(1.0)
    later = client.submit(Plan("later", [[]], [1.0], [8], [0], harmless=False))
    pure = client.submit(Plan("pure", [[]], [1.0], [8], [0]))
    world.run_for(30.0)
    assert pure.outcome == "answered" and not any(later.starts)
    world.run_for(30.0)
    assert later.outcome == "answered"


def writers(count, seconds=100.0, **options):
    shape = [[]] * count, [seconds] * count, [8] * count, [0] * count
    return Plan("writers", *shape, harmless=False, acts=dict.fromkeys(range(count), 0.0), **options)


@pytest.mark.parametrize("how", ["cancel", "fail"])
@pytest.mark.parametrize("workers", [1, 3])
def test_runs_that_are_left_to_finish_count_against_the_cap_until_they_end(how, workers):
    world = cluster(workers, slots=6 // workers)
    world.conditions = replace(world.conditions, slot_cap=3)
    job = world.add_client().submit(writers(2))
    world.run_for(5.0)
    world.scheduler.post((io.CancelRequested if how == "cancel" else io.SpoolFailed)(job.graph))
    later = world.add_client().submit(Plan("later", [[]] * 9, [30.0] * 9, [8] * 9, [0] * 9))
    world.run_for(20.0)
    assert (len(running(world)), sum(later.starts)) == (3, 1)
    world.run_for(85.0)
    assert [owner for owner, _ in running(world)] == [later] * 3


@pytest.mark.parametrize("comes", ["before", "after"])
def test_runs_that_are_left_to_finish_starve_no_other_user(comes):
    world = cluster(2)
    job = (ada := world.add_client("ada")).submit(writers(2, 1000.0))
    world.run_for(5.0)
    plan = Plan("other", [[]] * 60, [1.0] * 60, [8] * 60, [0] * 60)
    if comes == "after":
        ada.close(job)
    other = world.add_client("bob").submit(plan)
    world.run_for(20.0)
    assert any(other.starts)
    if comes == "before":
        ada.close(job)
    world.run_for(70.0)
    assert other.outcome == "answered" and not +job.interrupted


def test_force_kills_the_runs_of_a_failing_graph_that_is_kept_for_its_readers():
    world = cluster(1, slots=3)
    shape = [[]] * 3, [0.1, 2.0, 1e6], [LARGE] * 3, [0, 1, 2]
    options = {"raises": {1: 1}, "acts": {2: 0.0}, "retry_seconds": 1e3, "persist": True}
    job = (client := world.add_client()).submit(
        plan := Plan("a", *shape, harmless=False, **options)
    )
    shape = [[], [0]], [0.0, 30.0], [LARGE, 8], [0, 1]
    reader = client.submit(Plan("reader", *shape, imports={0: (plan, 0)}))
    world.run_for(5.0)
    client.close(job)
    world.run_for(5.0)
    assert (job, 2) in running(world)
    world.scheduler.post(io.KillRequested(job.graph))
    world.run_for(2.0)
    assert running(world) == [(reader, 1)]
    world.run_for(30.0)
    assert reader.outcome == "answered"
