"""Machines with slow links, processors or disks, and workers that keep pausing."""

import itertools
from dataclasses import replace

import pytest

from tests.sim.test_busy_clusters import cluster
from tests.sim.test_sharing_slots import flat
from tidegraph.core.scheduler import views
from tidegraph.net.transfer.metering import Meter
from tidegraph.protocol.control import Flow
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.sim.cluster.world import World
from tidegraph.sim.large import Scenario, simulate
from tidegraph.sim.large.graphs import Graph
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan

MB = 1_000_000
EIGHT = Scenario(
    tasks=600, workers=8, size=16 * MB, partial_size=2 * MB, seconds=0.3, link_rate=4e8
)


def run(scenario, **changes):
    report = simulate(replace(scenario, **changes))
    assert report.outcome == "ok", report
    return report


@pytest.mark.parametrize("shape", ["rechunk", "anomaly", "overlap", "stencil"])
def test_a_sick_machine_costs_little_more_than_its_absence(shape):
    scenario = replace(EIGHT, shape=shape)
    without = run(scenario, workers=7).seconds
    assert run(scenario, slow_links=1).seconds < 1.3 * without
    assert run(scenario, pausing=1).seconds < 1.2 * without


@pytest.mark.parametrize("shape", ["rechunk", "anomaly", "tree4", "stencil"])
def test_a_slow_processor_costs_little_more_than_its_absence(shape):
    scenario = replace(EIGHT, shape=shape)
    assert run(scenario, first_slowness=5.0).seconds < 1.3 * run(scenario, workers=7).seconds


@pytest.mark.parametrize("shape", ["rechunk", "rechunks", "anomaly"])
def test_a_slow_spill_disk_costs_little_more_than_its_workers_absence(shape):
    scenario = replace(EIGHT, shape=shape, memory=300 * MB)
    assert run(scenario, first_disk_rate=5e6).seconds < 1.3 * run(scenario, workers=7).seconds


def test_disks_that_are_all_slow_set_nobody_aside():
    report = run(EIGHT, shape="rechunk", memory=300 * MB, disk_rate=8e6)
    assert not report.counters.get("workers isolated")


def test_ballast_leaves_a_slow_link_to_the_values_that_must_cross_it():
    short = replace(EIGHT, shape="overlap", tasks=300)
    assert run(short, slow_links=1).seconds < 1.15 * run(short, workers=7).seconds


def test_a_machine_is_used_again_once_its_link_has_recovered():
    report = run(EIGHT, tasks=1200, slow_links=1, slow_for=10.0)
    assert (
        report.counters["slow links found"] == report.counters["isolated workers used again"] == 1
    )
    assert report.counters["rounds of ballast"]
    assert report.seconds < run(EIGHT, tasks=1200, workers=7).seconds


def test_a_slow_link_is_left_in_use_for_work_that_it_can_keep_up_with():
    report = run(EIGHT, shape="rechunk", tasks=64, seconds=30.0, slow_links=1)
    assert report.counters["slow links found"] and report.seconds < 1.1 * report.ideal, report


def test_a_network_that_is_slow_everywhere_does_not_have_its_work_repeated_and_repeated():
    assert run(EIGHT, shape="rechunk", tasks=200, slow_links=8).rerun < 0.15


def states_after(flows, seconds):
    """``flows`` has what each of six workers keeps saying, by its number."""
    world, workers = cluster(6)
    world.run_for(1.5)
    for _ in range(round(seconds / 0.4)):
        for worker in workers:
            if flow := flows.get(worker.id):
                worker.up.send([flow])
        world.run_for(0.4)
    return [view.state for view in views.status(world.scheduler.core).workers]


WAITING = {n: Flow(0.4, 0, 0, {1: 200_000}) for n in range(2, 7)}


@pytest.mark.parametrize(
    ("flows", "seconds", "state"),
    [
        pytest.param(WAITING, 1.6, "slow", id="sending"),
        pytest.param({1: Flow(0.4, 0, 0, dict.fromkeys([2, 3, 4], MB))}, 1.6, "slow", id="taking"),
        pytest.param(WAITING, 0.4, "active", id="one stall"),
        pytest.param(WAITING | {1: Flow(0.4, 40 * MB, 0, {})}, 3.0, "active", id="much wanted"),
        pytest.param(dict.fromkeys(WAITING, Flow(0.4, 0, 0, {1: 0})), 3.0, "active", id="frozen"),
        pytest.param({2: WAITING[2]}, 3.0, "active", id="one witness"),
        pytest.param(dict.fromkeys(WAITING, Flow(0.0, -1, 0, {1: -5})), 2.0, "active", id="absurd"),
    ],
)
def test_only_a_link_that_holds_up_several_and_carries_little_is_slow(flows, seconds, state):
    assert states_after(flows, seconds) == [state, *["active"] * 5]


@pytest.mark.parametrize(("readings", "state"), [(2, "active"), (4, "slow")])
def test_if_no_link_is_known_to_be_quicker_one_is_tried_first(readings, state):
    world, (_, *others) = cluster(6)
    world.run_for(1.5)
    for worker in others * readings:  # what they send may only have filled buffers
        worker.up.send([Flow(1.9, 100 * MB, 0, {1: MB})])
        world.run_for(1.9 / len(others))
    assert views.status(world.scheduler.core).workers[0].state == state


@pytest.mark.parametrize(("readings", "state"), [(1, "active"), (2, "slow")])
def test_one_reading_condemns_nobody_though_it_is_as_long_as_on_a_thousand(readings, state):
    world, (_, *others) = cluster(6)
    world.run_for(1.5)
    for _ in range(readings):
        for worker in others:
            worker.up.send([Flow(1.9, 0, 100 * MB, {1: MB})])
        world.run_for(1.9)
    assert views.status(world.scheduler.core).workers[0].state == state


@pytest.mark.parametrize(("seconds", "trickles"), [(0.4, {7: MB}), (3.0, None)])
def test_a_worker_that_has_stalled_blames_no_link(seconds, trickles):
    meter = Meter(0.0, iter([{"fetch": (7, MB)}, {"fetch": (7, 2 * MB)}]).__next__)
    meter.read(0.4, 0, 0, peers=8)
    flow = meter.read(0.4 + seconds, 0, 0, peers=8)
    assert (flow and flow.trickles) == trickles


def test_a_worker_that_pauses_twice_is_set_aside_until_it_has_lasted_a_lease():
    world, (worker, *_) = cluster(4)
    job = world.add_client("ada").submit(flat("long", 400, 0.5))
    states = []
    for awake in 2.0, 2.0, 10.0, 0.0:
        world.run_for(awake)
        states.append(views.status(world.scheduler.core).workers[0].state)
        worker.freeze()
        world.run_for(5.0 if awake else 0.0)
        worker.thaw()
    world.run_for(20.0)
    assert states[:3] == ["active", "active", "unsteady"]
    assert views.status(world.scheduler.core).workers[0].state == "active"
    world.run_for(60.0)
    assert job.outcome == "answered"


@pytest.mark.parametrize("effects", [False, True])
@pytest.mark.parametrize("fate", ["dead", "late"])
def test_work_without_effects_goes_on_after_a_restart_though_a_worker_is_missing(effects, fate):
    world = World(Conditions(scheduler=SchedulerSettings(durable=True)))
    missing, *_ = [world.add_worker(Machine(f"w{n}", f"host{n}")) for n in range(4)]
    job = world.add_client("ada").submit(replace(flat("job", 60, 0.2), harmless=not effects))
    world.run_for(1.0)
    missing.freeze()
    world.scheduler.restart()
    world.run_for(0.5)
    world.scheduler.thaw()
    world.run_for(1.0)
    before = sum(job.starts)
    world.run_for(3.0)  # simulated workers take up to 2 s to dial
    assert (sum(job.starts) > before) != effects
    world.run_for(5.0)
    assert bool(job.outcome) != effects
    if fate == "late":
        missing.thaw()
    world.run_for(20.0)
    assert job.outcome == "answered"


class TwoPasses(Graph):
    """Slow loads, their mean, and then a quick reduction of their differences from it."""

    def __init__(self, scenario, user):
        super().__init__(scenario, user)
        for task, inputs in enumerate(self.edges.counts):
            self.seconds[task] *= 0.01 if inputs else 1


def test_a_death_in_the_last_moments_of_two_passes_costs_about_its_share():
    job = replace(EIGHT, shape="anomaly", tasks=150, size=8 * MB, seconds=0.6)
    calm = simulate(job, TwoPasses)
    for early, seed in itertools.product([0.01, 0.02, 0.04, 0.08], range(8)):
        late = replace(job, waves=(((calm.seconds - early) / calm.ideal, 1 / 8),), victim=seed)
        report = simulate(late, TwoPasses)
        assert report.outcome == "ok", report
        assert sum(report.usage[0].values()) < 1.25 * sum(calm.usage[0].values()), report


def test_a_drain_hands_over_the_irreplaceable_and_then_the_dearest_for_its_size():
    world = World(Conditions(scheduler=SchedulerSettings(checkpoint_seconds=1000.0)))
    leaver, client = world.add_worker(Machine("leaver", "a", slots=4)), world.add_client()
    cheap, dear = (
        client.submit(Plan(name, [[], [], [0, 1]], [took, 500.0, 0.1], [MB, 8, 8], [0, 1, 2]))
        for name, took in (("cheap", 0.01), ("dear", 5.0))
    )
    kept = client.submit(flat("kept", 1, 0.001, MB, persist=True))
    world.run_for(6.0)
    leaver.drain(15.0)
    heir = world.add_worker(Machine("heir", "b"))
    world.run_for(2.0)
    order = list(world.scheduler.ledgers[heir.id].values.values())
    assert order == [kept.graph, dear.graph, cheap.graph]
