"""The cores pass the simulator, and a seed means the same run wherever it is played."""

import os
import subprocess
import sys

import pytest

from tests.sim.test_cut_off_scheduler import cut_off, kept, outcomes
from tidegraph import sim
from tidegraph.protocol.scheduler_io import Bequeathed, SchedulerSettings
from tidegraph.sim import report, run
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.environment import Conditions
from tidegraph.sim.model.nodes import Machine
from tidegraph.sim.model.plans import Plan
from tidegraph.sim.run import Failure, run_seed
from tidegraph.sim.trace import Trace

STORY = """
from tidegraph.sim.run import run_seed
from tidegraph.sim.trace import Trace

for seed in range(12):
    trace = Trace(300)
    print(run_seed(seed, trace), *trace.lines, sep="\\n")
"""


def test_a_short_soak_passes_and_reports_what_it_reached() -> None:
    results = sim.simulate(seed=0, transitions=400_000)
    text = sim.describe(results)
    assert not results.failures, text
    assert results.tally["graph answered"] and results.tally["snapshots restored"]
    assert results.natural and results.injected
    for name in [*report.all_moves(), "scheduler: values lost", "worker: Grant"]:
        assert name in text


ONLY_SCRIPTED = [
    "scheduler: graphs salvaged",
    "scheduler: results that could not be saved",
    "scheduler: saved results taken off workers",
    "scheduler: saved results damaged",
    "scheduler: trials undone",
    "scheduler: packs bequeathed",
    "scheduler: values reinstated",
]
IN_TEST_ROOM = ["scheduler: waits for room", "scheduler: graphs that made way"]
IN_SICK_TESTS = [  # test_sick_machines.py, and tests/faults/test_missing_mounts.py
    "scheduler: slow links found",
    "scheduler: rounds of ballast",
    "scheduler: workers found blind",
]


def saved_results_in_trouble() -> run.Results:
    """Random runs collect a detached job too soon for these: no disk, a cap, and a damaged file."""
    settings = SchedulerSettings(shelves=True)
    world = World(Conditions(settings, memory_cap=5000))
    for name in ("w1", "w2"):
        world.add_worker(Machine(name, name))
    world.scheduler.storage.failing = True
    submitter = world.add_client()
    job = submitter.submit(Plan("kept", [[]], [0.01], [9000], [0], keep_seconds=1000.0))
    world.run_for(0.005)
    submitter.leave()
    world.run_for(1.0)
    world.scheduler.storage.failing = False
    world.run_for(60.0)
    assert job.shelf and not world.scheduler.core.graphs[job.graph].tally.held_bytes
    job.shelf = {}
    world.add_client().attach(job)
    world.run_for(60.0)
    assert job.outcome == "answered"
    return run._results(world, [])


def storage_away_while_a_reader_waits() -> run.Results:
    """It fails, since the value comes out differently. The pack is kept for the next."""
    world = World(Conditions(SchedulerSettings(storage=True)))
    worker, client = world.add_worker(Machine("w1", "w1")), world.add_client()
    client.submit(kept := Plan("kept", [[]], [1.0], [9000], [0], random={0}, persist=True))
    world.run_for(5.0)
    worker.drain(30.0)
    world.run_for(35.0)
    world.scheduler.storage.failing = True
    world.add_worker(Machine("w2", "w2"))
    for name, outcome in {"early": "failed: unreadable", "late": "answered"}.items():
        plan = Plan(name, [[], [0]], [0.0, 0.1], [9000, 8], [0, 1], imports={0: (kept, 0)})
        reader = client.submit(plan)
        world.run_for(60.0)
        assert reader.outcome == outcome
        world.scheduler.storage.failing = False
    return run._results(world, [])


def values_return_after_a_reader_has_failed() -> run.Results:
    world, *_ = cut_off(2, kept(harmless=True), 100.0)
    world.add_worker(Machine("near", "near"))
    world.run_for(120.0)
    return run._results(world, [])


def a_failed_source_is_needed_again(retry_seconds: float = 1000.0) -> run.Results:
    world = World(Conditions(SchedulerSettings()))
    worker, client = world.add_worker(Machine("w1", "w1")), world.add_client()
    source = Plan("source", [[], []], [0.1, 5.0], [9000] * 2, [0, 1], raises={1: 9}, persist=True)
    source.retry_seconds, source.retry_pauses = retry_seconds, (1e6,)
    client.submit(source)
    derived = Plan("derived", [[], [0]], [0.0, 0.1], [9000] * 2, [0, 1], imports={0: (source, 0)})
    derived.persist = True
    client.submit(derived)
    world.run_for(20.0)
    worker.kill()
    world.add_worker(Machine("w2", "w2"))
    plan = Plan("reader", [[], [0]], [0.0, 0.1], [9000, 8], [0, 1], imports={0: (derived, 1)})
    reader = client.submit(plan)
    world.run_for(60.0)
    assert reader.outcome == "answered"
    return run._results(world, [])


def the_only_worker_leaves_a_bequest() -> run.Results:
    world = World(Conditions(SchedulerSettings(storage=True)))
    worker, client = world.add_worker(Machine("w1", "w1")), world.add_client()
    job = client.submit(kept(harmless=False))
    world.run_for(30.0)
    world.scheduler.storage.graphs[job.graph][pack := 1 << 40] = dict(worker.store.memory)
    world.scheduler.post(Bequeathed(job.graph, pack, list(worker.store.memory)))
    worker.kill()
    world.add_worker(Machine("w2", "w2"))
    assert outcomes(world, client, job) == {"answered"}
    return run._results(world, [])


@pytest.mark.slow
@pytest.mark.soak
@pytest.mark.timeout(0)  # it gets only the processor time that other tests leave
def test_a_longer_soak_reaches_every_move_rare_path_and_type_of_stale_message() -> None:
    """All 30 million transitions must pass, and the first 20 million must reach everything."""
    unreached = []

    def note(so_far: run.Results) -> None:
        if so_far.transitions >= 20_000_000 and not unreached:
            unreached.append(set(report.never_reached(so_far)))

    results = sim.simulate(0, 30_000_000, len(os.sched_getaffinity(0)), note)
    text = sim.describe(results)
    assert not results.failures, text
    assert unreached[0] <= {*IN_SICK_TESTS, *ONLY_SCRIPTED, *IN_TEST_ROOM}, text


def test_a_scripted_run_reaches_what_no_random_run_does() -> None:
    paths = saved_results_in_trouble().paths + storage_away_while_a_reader_waits().paths
    paths += values_return_after_a_reader_has_failed().paths
    paths += the_only_worker_leaves_a_bequest().paths
    paths += a_failed_source_is_needed_again().paths + a_failed_source_is_needed_again(1.0).paths
    assert all(paths[path] for path in ONLY_SCRIPTED)


def test_a_seed_tells_the_same_story_under_any_hash_seed() -> None:
    stories = {
        subprocess.check_output(
            [sys.executable, "-c", STORY], env={**os.environ, "PYTHONHASHSEED": s}
        )
        for s in ("1", "2")
    }
    assert len(stories) == 1


def test_watching_a_run_does_not_change_it() -> None:
    for seed in range(8):
        assert run_seed(seed, Trace(10)) == run_seed(seed)


def test_results_do_not_depend_on_the_number_of_jobs() -> None:
    assert sim.simulate(5, 30_000, jobs=2) == sim.simulate(5, 30_000, jobs=1)


def test_a_failure_is_told_with_its_trace_and_how_to_repeat_it() -> None:
    text = report.describe_failure(Failure(3, 1.0, "a complaint", ""))
    assert "scheduler ->" in text
    assert "a complaint" in text
    assert "--seed 3" in text
