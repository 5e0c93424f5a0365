"""What has been confirmed is not given up, and what was refused or closed does not start."""

import pytest
from msgspec.structs import replace

from tests.scheduler.stepping import Stepper
from tidegraph import at_most_once
from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.safety import lifecycle
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan

LARGE = 100_000


def cluster(workers, memory_cap=0, slots=1, **settings):
    world = World(Conditions(scheduler=io.SchedulerSettings(**settings), memory_cap=memory_cap))
    for n in range(workers):
        world.add_worker(Machine(f"w{n}", f"host{n}", slots=slots))
    return world


def draws(name, count=4, **options):
    shape = [[]] * count, [0.1] * count, [LARGE] * count, [0] * count
    return Plan(name, *shape, random=set(range(count)), **options)


def left_finished(world, plan):
    """A detached job that was done after its client had gone."""
    client = world.add_client()
    job = client.submit(plan)
    world.run_for(0.05)
    client.leave()
    world.run_for(2.0)
    assert world.scheduler.core.graphs[job.graph].reported
    return job


def collected(world, job):
    world.add_client().attach(job)
    world.run_for(40.0)
    return job.outcome == "answered" and max(job.starts) == 1


@pytest.mark.parametrize("options", [{"persist": True}, {"keep_seconds": 1e3}])
def test_a_source_that_fails_takes_no_finished_importer_with_it(options):
    world = cluster(2)
    client = world.add_client()
    source = Plan("source", [[], []], [0.1, 5.0], [LARGE] * 2, [0, 1], raises={1: 1}, persist=True)
    failing = client.submit(source)
    shape = [[], [0]], [0.0, 0.1], [LARGE] * 2, [0, 1]
    done = client.submit(Plan("done", *shape, imports={0: (source, 0)}, **options))
    waiting = client.submit(Plan("waiting", *shape, imports={0: (source, 1)}, persist=True))
    world.run_for(0.05)
    if "keep_seconds" in options:
        del client.subscriptions[done.graph]  # or it would collect the job, and free it
    world.run_for(10.0)
    assert failing.failure and waiting.failure.ending is jobs.Ending.SOURCE_LOST
    assert not done.removed


def test_an_importer_fails_once_it_needs_a_source_that_has_failed():
    world = cluster(1)
    client = world.add_client()
    source = Plan("source", [[], []], [0.1, 5.0], [LARGE] * 2, [0, 1], raises={1: 1}, persist=True)
    client.submit(source)
    shape = [[], [0]], [0.0, 0.1], [LARGE] * 2, [0, 1]
    done = client.submit(Plan("done", *shape, imports={0: (source, 0)}, persist=True))
    world.add_worker(Machine("other", "other"))
    world.run_for(10.0)
    assert done.outcome == "persisted" and not done.removed
    for worker in world.living_workers():
        worker.kill()
    world.run_for(5.0)
    assert done.dropped[1].ending is jobs.Ending.SOURCE_LOST


def test_collecting_during_a_pause_gives_up_nothing():
    world = cluster(2)
    job = left_finished(world, draws("job", keep_seconds=1e3))
    for worker in world.living_workers():
        worker.freeze()
        world.outside.after(14.5, worker.thaw)
    assert collected(world, job)


@pytest.mark.parametrize("seconds", [0.0, 6.0], ids=["not yet silent", "silent"])
@pytest.mark.parametrize("paused", [0, 1])
def test_a_drain_does_not_count_on_a_worker_that_has_stopped(paused, seconds):
    world = cluster(2)
    job = left_finished(world, draws("job", keep_seconds=1e3))
    workers = world.living_workers()
    world.add_worker(Machine("third", "third"))
    world.run_for(1.0)
    workers[paused].freeze()
    world.run_for(seconds)
    world.scheduler.post(io.DrainOrdered(workers[1 - paused].id, 30.0))
    world.run_for(25.0)
    assert not workers[1 - paused].alive and collected(world, job)


def test_results_are_copied_even_without_checkpoints():
    world = cluster(2, checkpoint_seconds=0.0)
    job = left_finished(world, draws("job", keep_seconds=1e3))
    world.living_workers()[0].kill()
    assert collected(world, job)


def test_saved_results_need_no_worker():
    world = cluster(2, shelves=True)
    job = left_finished(world, draws("job", keep_seconds=1e3))
    for worker in world.living_workers():
        worker.kill()
    assert collected(world, job)


@pytest.mark.parametrize("shelves", [False, True])
def test_a_cap_ends_no_finished_job(shelves):
    world = cluster(2, memory_cap=LARGE, shelves=shelves)
    job = left_finished(world, draws("job", keep_seconds=1e3))
    world.run_for(30.0)
    assert bool(world.scheduler.core.graphs[job.graph].tally.held_bytes) != shelves
    assert collected(world, job)


def test_a_user_whose_finished_data_is_over_the_cap_can_add_no_more():
    world = cluster(2, memory_cap=LARGE)
    client = world.add_client()
    kept = client.submit(draws("kept", persist=True))
    world.run_for(30.0)
    for number in range(3):
        more = client.submit(draws(f"more{number}", persist=True))
        world.run_for(2.0)
        assert more.failure.ending is jobs.Ending.OVER_CAP
    assert not kept.removed


def test_a_full_cluster_ends_unfinished_work_first():
    world = World(Conditions())
    worker = world.add_worker(Machine("w0", "host", memory_limit=100 << 20))
    worker.store.full = world.disk_filled = True
    kept = world.add_client("ada").submit(Plan("kept", [[]], [0.1], [50 << 20], [0], persist=True))
    world.run_for(1.0)
    shape = [[]] * 8, [0.1] * 8, [15 << 20] * 8, [0] * 8
    newer = world.add_client("bob").submit(Plan("newer", *shape, persist=True))
    world.run_for(30.0)
    assert newer.failure.ending is jobs.Ending.NO_SPACE and not kept.removed


def test_a_closed_graph_makes_only_what_its_importers_need():
    world = cluster(2)
    client, count = world.add_client(), 20
    shape = [[]] * count + [[task] for task in range(count)]
    columns = [1.0] * 2 * count, [LARGE] * 2 * count, [0] * 2 * count
    source = Plan("source", shape, *columns, at_most_once={count + 5}, persist=True)
    closed = client.submit(source)
    reads = {0: (source, 2 * count - 1)}
    reader = Plan("reader", [[], [0]], [0.0, 0.1], [LARGE, 8], [0, 1], imports=reads, persist=True)
    job = client.submit(reader)
    world.run_for(0.5)
    before = list(closed.starts)
    client.close(closed)
    world.run_for(60.0)
    assert job.outcome == "persisted"
    started = [task for task, runs in enumerate(closed.starts) if runs > before[task]]
    assert set(started) <= {count - 1, 2 * count - 1}


def sent(instructions):
    return [m for x in instructions if isinstance(x, io.ToWorker) for m in x.messages]


def test_a_tentative_graph_waits_for_its_start_and_goes_with_its_client():
    stepper = Stepper(1)
    first, second = (stepper.submit("ada", {"x": (abs, 1)}, ["x"]) for _ in range(2))
    for g in (first, second):
        g.tentative, g.submit = True, replace(g.submit, keep_seconds=1e3)
    assert not stepper.step(1, lambda _: 1)
    stepper.stimuli += [
        io.FromClient(1, [jobs.Start(first.id)]),
        io.ClientLeft(1),
        io.ClientLeft(2),
    ]
    assert [order.graph for _, order in stepper.step(2, lambda _: 1)] == [first.id]
    assert second.id not in stepper.core.graphs


def test_no_start_is_granted_to_a_closed_graph():
    stepper = Stepper(1)
    g = stepper.submit("ada", {"x": (at_most_once(abs), 1)}, ["x"])
    ((worker, order),) = stepper.step(1, lambda _: 1)
    asks = io.FromWorker(worker, [control.MayStart(g.id, order.tasks, [order.first])])
    orders = sent(stepper.core.step(2, [io.FromClient(1, [jobs.Close(g.id)]), asks]))
    (cancel,) = (x for x in orders if isinstance(x, control.Cancel))
    stopped = io.FromWorker(worker, [control.Stopped(g.id, cancel.ticket)])
    orders += sent(stepper.core.step(3, [asks, stopped]))
    assert control.DropGraph(g.id) in orders and control.Grant(order.first) not in orders


def wide(inputs, readers):
    loads = {("load", i): (abs, i) for i in range(inputs)}
    scores = {("score", j): (max, j, list(loads)) for j in range(readers)}
    return loads | scores, list(scores)


def test_a_block_is_bounded_by_its_inputs(monkeypatch):
    monkeypatch.setattr(tuning, "BLOCK_INPUTS", 2000)
    stepper = Stepper(1)
    g = stepper.submit("ada", *wide(1000, 100))
    orders = [order for n in range(200) for _, order in stepper.step(n / 100, lambda _: 1)]
    assert not g.tally.outputs_left and max(len(order.inputs) for order in orders) < 3000


def test_a_task_too_wide_to_assign_fails_its_graph(monkeypatch):
    monkeypatch.setattr(lifecycle, "MOST_INPUTS", 999)
    stepper = Stepper(1)
    g = stepper.submit("ada", *wide(1000, 1))
    assert not stepper.step(1, lambda _: 1)
    assert (g.failure.ending, g.failure.amount) == (jobs.Ending.TOO_WIDE, 1000)


def test_checkpoints_can_be_turned_off_at_a_restart():
    world = cluster(2, durable=True)
    job = world.add_client().submit(draws("kept", 40, persist=True))
    world.run_for(5.0)
    scheduler = world.scheduler
    scheduler.core.settings = replace(scheduler.core.settings, checkpoint_seconds=0.0)
    scheduler.restart()
    scheduler.thaw()
    world.run_for(20.0)
    assert job.outcome == "persisted" and not job.removed
