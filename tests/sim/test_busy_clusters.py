"""What a cluster that is merely busy does to a healthy worker, and to a large graph."""

import pytest

from tests.bugs.marks import expect
from tests.sim.test_sharing_slots import flat
from tidegraph.protocol.control import Flow
from tidegraph.protocol.worker_io import Knocked
from tidegraph.sim.cluster.liveness import GRACE
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine


def cluster(machines):
    world = World(Conditions(audit_stride=1000))
    return world, [world.add_worker(Machine(f"w{n}", f"host{n}")) for n in range(machines)]


@pytest.mark.parametrize("stall", [0.0, 3.3, 6.0])
def test_a_worker_that_stalls_once_is_not_isolated(stall):
    """It stalls just before its links are first tried."""
    world, (worker, *_) = cluster(6)
    world.run_for(0.3)
    worker.freeze()
    world.run_for(stall)
    worker.thaw()
    for _ in range(20):
        world.run_for(0.5)
        expect(not world.scheduler.core.workers[worker.id].isolated, "it is isolated")


@pytest.mark.parametrize(("sent", "isolated"), [(60_000_000, False), (1000, True)])
def test_a_holder_whose_link_is_too_full_for_new_callers_is_not_isolated(sent, isolated):
    world, (holder, *others) = cluster(6)
    world.run_for(3.0)
    for _ in range(5):
        holder.up.send([Flow(0.4, sent, 0, {})])
        for worker in others:
            worker.post(Knocked(holder.id, False))
        world.run_for(0.4)
    assert world.scheduler.core.workers[holder.id].isolated == isolated


@pytest.mark.parametrize("users", [1, 60])
def test_a_graph_ends_within_a_minute_of_the_last_failure_and_its_compute_time(users):
    """Every user has more work than this one, so each has an even share of the four slots left."""
    world, (worker, *_) = cluster(5)
    for n in range(1, users):
        world.add_client(f"user{n}").submit(flat(f"other{n}", 50, 0.25))
    job = world.add_client("ada").submit(plan := flat("large", 1000, 0.01))
    world.run_for(1.0)
    worker.kill()
    world.run_for(max(GRACE + sum(plan.seconds), 1.1 * sum(plan.seconds) * users / 4))
    expect(job.outcome == "answered", "it is still waiting for its turns")


@pytest.mark.parametrize(("pairs", "isolated"), [(0, True), (17, False)])
def test_failed_tries_count_for_nothing_while_fetches_trickle_all_over(pairs, isolated):
    world, (holder, *others) = cluster(35)
    world.run_for(3.0)
    for _ in range(5):
        for one, other in list(zip(others[::2], others[1::2], strict=True))[:pairs]:
            one.up.send([Flow(0.4, 10**7, 10**7, {other.id: 10**5})])
        world.run_for(0.2)
        for worker in others[:5]:
            worker.post(Knocked(holder.id, False))
        world.run_for(0.2)
    world.run_for(1.0)
    assert bool(world.scheduler.core.counters["workers isolated"]) == isolated


def test_a_stream_of_its_users_small_graphs_does_not_hold_back_a_large_one():
    """H90."""
    world, _ = cluster(8)
    script, small = world.add_client("ada"), []
    large = world.add_client("ada").submit(flat("large", 3000, 0.01))
    for _ in range(200):
        while sum(not job.outcome for job in small) < 21:
            small.append(script.submit(flat(f"small{len(small)}", 20, 0.05)))
        world.run_for(0.25)
    assert large.outcome == "answered"
    assert {job.outcome for job in small[:-42]} == {"answered"}


@pytest.mark.parametrize(
    ("machines", "sent", "isolated"),
    [
        (40, 5 * 10**5, 0),
        (40, 8 * 10**4, 1),
        (24, 5 * 10**5, 0),
        (24, 8 * 10**4, 1),
    ],
)
def test_in_a_jam_a_link_is_slow_only_beside_the_others(machines, sent, isolated):
    """K14: eight wait for the first, which sends as much as any, or a sixth of that."""
    world, workers = cluster(machines)
    world.run_for(3.0)
    for _ in range(15):
        for n, worker in enumerate(workers):
            trickles = {workers[0 if 0 < n < 9 else n - 1].id: 10**4}
            worker.up.send([Flow(0.4, 5 * 10**5 if n else sent, 5 * 10**5, trickles)])
        world.run_for(0.4)
    expect(world.scheduler.core.counters["workers isolated"] == isolated, "the wrong ones are")


@pytest.mark.parametrize(("readers", "isolated"), [(1, 1), (24, 0)])
def test_the_first_to_meet_a_jam_is_not_taken_for_slow(readers, isolated):
    """K14: every 0.2 s, two more begin to fetch from four others, at a low rate."""
    world, workers = cluster(24)
    world.run_for(3.0)
    for step in range(20):
        for n, worker in enumerate(workers[: min(readers, 1 + 2 * step)]):
            trickles = {workers[(5 * n + k) % 24].id: 10**5 for k in range(1, 5)}
            trickles.pop(worker.id, None)
            worker.up.send([Flow(0.2, 0, 4 * 10**5, trickles)])
        world.run_for(0.2)
    assert world.scheduler.core.counters["workers isolated"] == isolated


def test_a_graph_of_very_many_tasks_need_not_grow_old_to_outweigh_such_a_stream():
    """Half of the eight slots would do its 12 s of work in 3 s."""
    world, _ = cluster(8)
    script, small, large = world.add_client("ada"), [], None
    for step in range(32):
        while sum(not job.outcome for job in small) < 21:
            small.append(script.submit(flat(f"small{len(small)}", 20, 0.05)))
        if step == 8:
            large = world.add_client("ada").submit(flat("large", 12_000, 0.001))
        world.run_for(0.25)
    assert large.outcome == "answered"
    assert {job.outcome for job in small[:-42]} == {"answered"}
