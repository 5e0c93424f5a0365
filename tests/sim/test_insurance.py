"""What is said to be insured is, and a graph's answer comes from one set of libraries."""

import pytest

from tests.bugs.marks import expect, open_bug
from tidegraph.core.scheduler.policy.copies import cuts
from tidegraph.core.scheduler.policy.copies.replication import _buddy
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.jobs import Ending
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan

LARGE = 800_000


def cluster(workers, **settings):
    world = World(Conditions(scheduler=io.SchedulerSettings(**settings)))
    for n in range(workers):
        world.add_worker(Machine(f"w{n}", f"host{n}"))
    return world


def chain(steps, **options):
    inputs = [[], *([n] for n in range(steps - 1))]
    return Plan("chain", inputs, [0.1] * steps, [LARGE] * steps, [0] * steps, **options)


def replace_all(world, **options):
    for worker in world.living_workers():
        worker.kill()
    world.add_worker(Machine("new", "new", **options))


@pytest.mark.parametrize("storage", [False, True])
def test_a_death_costs_a_chain_of_inner_values_no_more_than_was_said_to_be_at_risk(storage):
    world = cluster(3, storage=storage)
    job = world.add_client().submit(chain(400))
    world.run_for(35.0)
    said = cuts.exposed_seconds(world.scheduler.core.graphs[job.graph])
    assert job.passed_on and said < 15
    (busy,) = [w for w in world.living_workers() if w.executors[0].running()]
    busy.kill()
    world.run_for(60.0)
    assert job.outcome == "answered" and 0.1 * (sum(job.starts) - 400) < said + 2


@pytest.mark.parametrize(("seconds", "too_costly"), [(0.0005, True), (0.02, False)])
def test_values_are_too_costly_to_copy_only_if_they_were_quick_to_make(seconds, too_costly):
    world, count = cluster(2), 500
    inputs = [[]] * count + [list(range(count))]
    shape = inputs, [seconds] * count + [100.0], [30_000] * count + [8], [0] * len(inputs)
    job = world.add_client().submit(Plan("held", *shape, speculate=False))
    world.run_for(60.0)
    g = world.scheduler.core.graphs[job.graph]
    assert g.cuts.too_costly == too_costly == (cuts.exposed_seconds(g) > 0)


@pytest.mark.parametrize("workers", [1, 2])
def test_a_loop_of_persists_outlives_all_workers(workers):
    world = cluster(workers, storage=True)
    client = world.add_client()
    jobs = [client.submit(Plan("0", [[]], [0.1], [LARGE], [0], persist=True))]
    shape = [[], [0]], [0.0, 0.1], [LARGE] * 2, [0, 1]
    for n in range(1, 101):
        world.run_for(0.2)
        if n == 100:
            assert sum([len(g.copies.packs) for g in world.scheduler.core.graphs.values()]) <= 6
            replace_all(world)
        jobs.append(
            client.submit(
                Plan(str(n), *shape, imports={0: (jobs[-1].plan, int(n > 1))}, persist=True)
            )
        )
        client.retire(jobs[-2])
    world.run_for(40.0)
    assert jobs[-1].outcome == "persisted"
    assert sum([job.starts[-1] - 1 for job in jobs]) < 20


def test_a_round_of_saving_that_deaths_cut_short_leaves_the_last_one_whole():
    """The loop does not wait and its chunks differ in speed, so a step is in several rounds."""
    world, chunks = cluster(2, storage=True), 6
    client, graphs = world.add_client(), world.scheduler.core.graphs
    firsts, lasts = range(chunks), range(chunks, 2 * chunks)
    start = [[]] * chunks, [0.01] * chunks, [LARGE] * chunks, [0] * chunks
    jobs = [client.submit(Plan("0", *start, persist=True))]
    inputs, seconds = [[]] * chunks + [[x] for x in firsts], [0.02 * (1 + x) for x in firsts]
    step = inputs, [0.0] * chunks + seconds, [LARGE] * 2 * chunks, [0] * chunks + [1] * chunks
    for n in range(1, 60):
        imports = {x: (jobs[-1].plan, lasts[x] if n > 1 else x) for x in firsts}
        jobs.append(client.submit(Plan(str(n), *step, imports=imports, persist=True)))
        client.retire(jobs[-2])

    def is_saved_again(g):
        return g.copies.saving and any(map(g.pack_of, g.outputs))

    while not (all(jobs[20].starts[chunks:]) and any(map(is_saved_again, graphs.values()))):
        assert jobs[-1].outcome != "persisted"
        world.run_for(0.001)
    g = next(filter(is_saved_again, graphs.values()))
    (writer, *_), *_ = g.copies.saving.values()
    next(w for w in world.living_workers() if w.id == writer).kill()
    while g.cuts.storing:
        world.run_for(0.001)
    replace_all(world)
    world.run_for(120.0)
    assert jobs[-1].outcome == "persisted" and jobs[0].starts == [1] * chunks


@pytest.mark.parametrize("options", [{}, {"keep_seconds": 1e3}, {"persist": True}])
def test_persisted_inputs_are_kept_until_their_reader_is_safe(options):
    world = cluster(3)
    client = world.add_client()
    source = client.submit(Plan("source", [[]], [0.1], [LARGE], [0], random={0}, persist=True))
    world.run_for(1.0)
    shape = [[], [0], [1], [1]], [0.0, 0.001, 5.0, 0.001], [LARGE] * 4, [0, 1, 2, 3]
    job = client.submit(Plan("job", *shape, imports={0: (source.plan, 0)}, **options))
    client.retire(source)
    world.run_for(2.0)
    (busy,) = [w for w in world.living_workers() if w.executors[0].running()]
    busy.kill()
    world.run_for(30.0)
    assert job.outcome and not job.failure and source.starts == [1]
    g = world.scheduler.core.graphs.get(source.graph)
    assert g is None or not g.tally.held_bytes


def test_a_copy_finds_the_one_worker_that_is_large_enough():
    world = cluster(0)
    for n in range(9):
        world.add_worker(Machine(f"w{n}", f"host{n}", memory_limit=(1500 if n < 2 else 200) << 20))
    world.run_for(0.1)
    core = world.scheduler.core
    first, second, *_ = core.pool.members
    for holder, other in (first, second), (second, first):
        assert {_buddy(core, holder, 250 << 20, 250 << 20, n, 1) for n in range(6)} == {other}


def test_a_copy_goes_to_a_prompt_worker_if_there_is_one():
    world = cluster(3)
    world.run_for(0.1)
    core = world.scheduler.core
    holder, late, prompt = core.pool.members
    late.lag = 2.0
    assert {_buddy(core, holder, LARGE, LARGE, n, 1) for n in range(6)} == {prompt}


def persisted_beside_a_late_worker(place):
    world = cluster(2, **place)
    world.run_for(0.1)
    holder, late = world.living_workers()
    job = world.add_client().submit(Plan("0", [[]], [0.3], [LARGE], [0], persist=True))
    world.run_for(0.1)
    if late.executors[0].running():
        holder, late = late, holder
    late.down.hold()
    core = world.scheduler.core
    core.touched[late.id], core.workers[late.id].lag = core.workers[late.id], 2.0
    world.run_for(1.0)
    return world, job, holder, late


@pytest.mark.parametrize("place", [{"storage": True}, {"refuge": 4 * LARGE}, {"refuge": LARGE}])
def test_a_value_is_saved_rather_than_wait_for_a_late_workers_copy(place):
    """Unless it would take the half of the refuge that drains may need."""
    world, job, holder, late = persisted_beside_a_late_worker(place)
    assert world.scheduler.core.graphs[job.graph].reported == (place != {"refuge": LARGE})
    holder.kill()
    late.down.release()
    world.run_for(10.0)
    assert job.starts == [2 if place == {"refuge": LARGE} else 1]


@open_bug("H27: only the late worker's copy can make it safe")
def test_nor_does_it_wait_where_nothing_can_be_saved():
    world, job, _, _ = persisted_beside_a_late_worker({})
    g = world.scheduler.core.graphs[job.graph]
    assert g.tally.done == 1
    expect(g.reported, "a finished value waits for the late worker")


EFFECTS = [{}, {"writes": {5}}, {"at_most_once": {9}}, {"harmless": False}]


def upgrading(effects):
    world = cluster(0, storage=True)
    old = world.add_worker(Machine("old", "old", versions=(("dask", "1"),)))
    job = world.add_client().submit(chain(100, retries=1, **effects))
    world.run_for(3.0)
    world.add_worker(Machine("new", "new", versions=(("dask", "2"),)))
    world.run_for(2.5)
    return world, old, job


@pytest.mark.parametrize("ordered", [False, True])
@pytest.mark.parametrize("effects", EFFECTS)
def test_a_graph_begins_again_with_other_libraries_or_else_its_last_worker_waits(effects, ordered):
    world, old, job = upgrading(effects)
    world.scheduler.post(io.DrainOrdered(old.id, 30.0)) if ordered else old.drain(30.0)
    world.run_for(15.0)
    assert job.outcome == "answered" and not old.alive
    assert job.starts[:25] == [1 if effects else 2] * 25


@pytest.mark.parametrize("effects", EFFECTS[1:])
def test_a_graph_that_may_have_had_effects_fails_when_only_other_libraries_are_left(effects):
    world, old, job = upgrading(effects)
    old.drain(1.5)
    world.run_for(30.0)
    assert job.failure.ending == Ending.OTHER_LIBRARIES and max(job.starts) == 1


def drained_persist():
    world = cluster(1, storage=True)
    plan = Plan("kept", [[], []], [0.1] * 2, [LARGE] * 2, [0, 1], random={0, 1}, persist=True)
    job = world.add_client().submit(plan)
    world.run_for(1.0)
    return world, world.scheduler.core.graphs[job.graph]


def test_a_value_that_was_left_out_of_a_pack_is_saved_in_another():
    world, g = drained_persist()
    (worker,) = world.living_workers()
    serve = worker.store.serve

    def serve_one(names):
        return serve(names[:1])

    worker.store.serve = serve_one
    world.scheduler.post(io.DrainOrdered(worker.id, 10.0))
    world.run_for(9.0)
    packs = world.scheduler.storage.graphs[g.id]
    assert all(g.assignment[task] in packs[g.copies.saved[task]] for task in (0, 1))


@pytest.mark.parametrize("purged", [False, True])
def test_a_drain_writes_a_pack_again_only_if_it_has_gone(purged):
    world, g = drained_persist()
    seen = set()
    for turn in range(3):
        (worker,) = world.living_workers()
        world.scheduler.post(io.DrainOrdered(worker.id, 5.0))
        world.run_for(7.0)
        (pack,) = world.scheduler.storage.graphs[g.id]
        seen.add(pack)
        world.add_worker(Machine(f"next-{turn}", f"next-{turn}"))
        world.run_for(3.0)
        if purged:
            world.scheduler.storage.graphs[g.id].clear()
    assert len(seen) == (3 if purged else 1)


def test_a_saved_value_is_restored_only_where_it_fits():
    world = cluster(0, storage=True)
    large = world.add_worker(Machine("large", "large", memory_limit=2000 << 20))
    plan = Plan("job", [[], [0]], [30.0, 100.0], [300 << 20, 8], [0, 1], retries=1)
    job = world.add_client().submit(plan)
    world.run_for(60.0)
    assert world.scheduler.core.counters["packs saved"]
    small = world.add_worker(Machine("small", "small", memory_limit=200 << 20))
    large.kill()
    world.run_for(10.0)
    assert not small.core.values
    world.add_worker(Machine("another", "another", memory_limit=2000 << 20))
    world.run_for(110.0)
    assert job.outcome == "answered" and job.starts[0] == 1


@pytest.mark.parametrize("delay", [0.0, 3.0])
def test_one_death_does_not_fail_a_persist_that_is_read_early(delay):
    """A random value leads to a quick output, and by way of another value to a slow one."""
    world = cluster(3)
    client = world.add_client()
    shape = [[], [0], [0, 1], [2]], [0.5, 0.001, 0.001, 20.0], [100 * LARGE] * 4, [0, 1, 2, 3]
    source = client.submit(Plan("source", *shape, outputs={1}, random={0}, persist=True))
    world.run_for(delay)
    reader = Plan("reader", [[], [0]], [0.0, 0.001], [8, 8], [0, 1], imports={0: (source.plan, 1)})
    reading = client.submit(reader)
    world.run_for(3.0)
    assert reading.outcome == "answered"
    (busy,) = [w for w in world.living_workers() if w.executors[0].running()]
    busy.kill()
    world.run_for(60.0)
    expect(source.outcome == "persisted", source.outcome)


@pytest.mark.parametrize("victim", range(3))
@pytest.mark.parametrize("behind", ["too large to copy", "an exchange"])
def test_a_reader_waits_for_the_whole_persist_if_what_it_shares_has_no_copies(behind, victim):
    world = cluster(3)
    client = world.add_client()
    size = 2 << 30 if behind == "too large to copy" else LARGE
    inputs = [[], [], [0, 1], [0, 1]] if size > LARGE else [[], [0], [1], [1]]
    plan = Plan("source", inputs, [0.5, 0.5, 0.001, 60.0], [size, size, LARGE, LARGE], [0, 1, 2, 3])
    plan.random, plan.persist, plan.exchanges = {0}, True, {} if size > LARGE else {1: {2: 0, 3: 1}}
    source = client.submit(plan)
    reader = Plan("reader", [[], [0]], [0.0, 0.001], [8, 8], [0, 1], imports={0: (plan, 2)})
    reading = client.submit(reader)
    world.run_for(30.0)
    world.living_workers()[victim].kill()
    world.run_for(150.0)
    assert (source.outcome, reading.outcome) == ("persisted", "answered")
