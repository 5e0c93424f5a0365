"""Jobs that each fit, and together overfill the workers' memory and disks, take turns."""

from dataclasses import replace

import pytest

from tidegraph.core.scheduler import views
from tidegraph.protocol.jobs import Ending
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan

MB = 1 << 20


def cluster(disk=400 * MB):
    world = World(Conditions(audit_stride=200))
    for n in range(4):
        world.add_worker(Machine(f"w{n}", f"host{n}", memory_limit=1000 * MB, disk=disk))
    world.run_for(2.0)
    return world


def two_passes(name, chunks=40, **options):
    """Each load is read by its part of a mean, and again once the mean is known."""
    inputs = [x for n in range(chunks) for x in ([], [2 * n])]
    inputs.append(list(range(1, 2 * chunks, 2)))
    inputs += [[2 * n, 2 * chunks] for n in range(chunks)]
    groups = [0, 1] * chunks + [2] + [3] * chunks
    sizes = [8 if group else 16 * MB for group in groups]
    return Plan(name, inputs, [0.05] * len(inputs), sizes, groups, **options)


def exchange(name, chunks=40, **options):
    inputs = [[]] * chunks + [list(range(chunks))] + [[chunks]] * chunks
    groups = [0] * chunks + [1] + [2] * chunks
    sizes = [8 if group else 16 * MB for group in groups]
    parts = {chunks: {chunks + 1 + n: n for n in range(chunks)}}
    return Plan(name, inputs, [0.05] * len(inputs), sizes, groups, exchanges=parts, **options)


def finish(world, plans):
    began, jobs = world.now, [world.add_client(plan.name).submit(plan) for plan in plans]
    while not all(job.outcome for job in jobs) and world.now < began + 600:
        world.run_for(0.1)
    return jobs, world.now - began


@pytest.mark.parametrize("kind", [two_passes, exchange])
def test_twenty_jobs_take_little_longer_than_three_at_a_time(kind):
    jobs, seconds = finish(cluster(), [kind(f"u{n}", harmless=False) for n in range(21)])
    assert {job.outcome for job in jobs} == {"answered"}
    assert max(max(job.starts) for job in jobs) == 1
    assert seconds < 1.3 * 7 * finish(cluster(), [kind(f"u{n}") for n in range(3)])[1]


@pytest.mark.parametrize("veterans", [0, 3])
def test_jobs_take_turns_though_a_new_workers_disk_is_not_yet_known(veterans):
    world = World(Conditions(audit_stride=200))
    for n in range(4):
        if n == veterans:
            world.run_for(2.1)
        world.add_worker(Machine(f"w{n}", f"host{n}", memory_limit=1000 * MB, disk=400 * MB))
    plans = [two_passes(f"u{n}", harmless=False) for n in range(21)]
    jobs, _ = finish(world, [replace(x, seconds=[0.002] * len(x.seconds)) for x in plans])
    assert {job.outcome for job in jobs} == {"answered"}


def slow_at_its_peak(name, seconds, chunks=40):
    plan = exchange(name, chunks, harmless=False)
    return replace(plan, seconds=[seconds if group == 2 else 0.05 for group in plan.groups])


def test_jobs_that_have_stopped_growing_keep_their_turn():
    plans = [slow_at_its_peak(f"u{n}", 2.0) for n in range(12)]
    jobs, seconds = finish(cluster(), plans)
    assert {job.outcome for job in jobs} == {"answered"}
    assert seconds < 1.3 * sum([sum(plan.seconds) for plan in plans]) / 4


def test_a_long_job_that_holds_little_keeps_no_vast_one_waiting():
    world = cluster()
    long = world.add_client("ada").submit(slow_at_its_peak("long", 1000.0, chunks=2))
    world.run_for(2.0)
    (vast,), _ = finish(world, [two_passes("vast", 190)])
    assert vast.outcome == "answered" and not long.outcome


def test_a_small_job_does_not_wait_in_line_and_those_that_do_say_so():
    world = cluster()
    large = [world.add_client(f"u{n}").submit(two_passes(f"u{n}")) for n in range(20)]
    world.run_for(5.0)
    core = world.scheduler.core
    (*_, last) = (x for x in views.status(core).graphs if x.state == "queued")
    assert core.counters["waits for room"]
    assert "have room" in views.explain(core, last.graph, last.tasks - 1).reason
    (small,), seconds = finish(world, [two_passes("small", chunks=1)])
    assert small.outcome == "answered" and seconds < 1 and not all(job.outcome for job in large)


def test_nothing_waits_where_the_disks_are_large():
    world = cluster(disk=100_000 * MB)
    finish(world, [two_passes(f"u{n}") for n in range(10)])
    assert not world.scheduler.core.counters["waits for room"]


def test_only_a_job_that_cannot_fit_alone_fails():
    plans = [two_passes("a"), two_passes("vast", 500), two_passes("b"), two_passes("c")]
    (first, vast, *others), _ = finish(cluster(), plans)
    assert vast.failure.ending == Ending.NO_SPACE
    assert {job.outcome for job in (first, *others)} == {"answered"}


def test_a_job_makes_way_if_the_disks_fail_after_it_was_admitted():
    world = cluster(disk=100_000 * MB)
    for worker in world.living_workers():
        worker.store.full = True
    jobs, _ = finish(world, [two_passes(f"u{n}", 100) for n in range(4)])
    assert {job.outcome for job in jobs} == {"answered"}
    assert world.scheduler.core.counters["graphs that made way"]


@pytest.mark.parametrize("chunks", [55, 60, 65])
def test_a_worker_whose_disk_is_full_fetches_only_for_the_runs_that_it_has_room_for(chunks):
    world = World(Conditions(audit_stride=200))
    world.add_worker(Machine("w", "host", slots=2, memory_limit=1000 * MB, disk=400 * MB))
    (job,), _ = finish(world, [slow_at_its_peak("quick", 0.002, chunks)])
    assert job.outcome == "answered"
    assert not world.scheduler.core.counters["tasks handed back"]
