"""Many users at once in the simulator's large mode: what sharing costs, and who gets what."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from tidegraph.sim.large import SCENARIOS, Report, Scenario, simulate
from tidegraph.sim.large.graphs import Graph

pytestmark = pytest.mark.slow

MB, DATA = 1_000_000, 40e9
WINDOW = 30  # seconds, over which shares are promised


def run(scenario: Scenario, make=Graph) -> Report:
    report = simulate(scenario, make)
    assert report.outcome == "ok", report
    return report


def three_quarters_done(usage: Counter[int]) -> int:
    done = np.cumsum([usage[second] for second in range(max(usage) + 1)])
    return int(done.searchsorted(0.75 * done[-1]))


@pytest.mark.parametrize("pieces", [1, 8], ids=["32MB", "4MB"])
@pytest.mark.parametrize("name", ["sixty-reductions", "sixty-overlaps", "sixty-anomalies"])
def test_sixty_users_jobs_cost_no_more_than_one_of_the_same_size(name, pieces):
    sixty = SCENARIOS[name]
    size = max(sixty.partial_size, sixty.size // pieces)
    sixty = replace(sixty, tasks=sixty.tasks * pieces, size=size, seconds=sixty.seconds / pieces)
    together, alone = run(sixty), run(replace(sixty, users=1, arrivals=0.0))
    assert together.moved <= max(1.25 * alone.moved, alone.moved + 0.05 * DATA), (together, alone)
    assert together.seconds <= max(1.2 * alone.seconds, alone.seconds + 2), (together, alone)


@pytest.mark.parametrize("shape", ["tree4", "overlap+monthly+stencil"])
@pytest.mark.parametrize(
    ("users", "workers", "slots"), [(3, 24, 1), (13, 24, 1), (40, 24, 1), (2, 3, 16), (20, 3, 16)]
)
def test_users_get_their_shares_to_within_a_machine(shape, users, workers, slots):
    scenario = Scenario(
        shape,
        tasks=1000 * workers * slots,
        users=users,
        weights=(1.0, 1.0, 2.0),
        arrivals=2.0,
        width=16 * slots,
        size=4 * MB,
        partial_size=MB,
        workers=workers,
        slots=slots,
        memory=slots * 4000 * MB,
    )
    report = run(scenario)
    weights = np.resize(scenario.weights, users)
    # From when the last user has come, until one has too little left to keep their share busy.
    first, last = 5, min(map(three_quarters_done, report.usage))
    assert last - first > WINDOW
    for start in range(first, last - WINDOW):
        seconds = range(start, start + WINDOW)
        got = np.array([sum(usage[x] for x in seconds) for usage in report.usage]) / 1e6 / WINDOW
        due = got.sum() * weights / weights.sum()
        assert got.sum() > 0.85 * workers * slots, report
        assert (abs(got - due) <= slots).all() and (got >= due / 2).all(), (start, got, due)


def test_a_graph_that_is_larger_than_its_shares_memory_moves_on_to_other_machines():
    busy = Scenario("tree4", 30 * 1000, users=30, workers=24, memory=3000 * MB)
    large = replace(busy, shape="outputs", tasks=30 * 300, size=32 * MB)  # on 0.8 of a machine
    report = run(busy, lambda _, user: Graph(busy if user else large, user))
    assert report.peak_held > 3 * busy.memory and report.spilled < 0.05 * report.peak_held, report


def rechunk_among_others(chunks: int) -> Report:
    """Its user is due one machine, whose link would take 0.3 s for each chunk."""
    busy = Scenario("tree4", 23 * 100, users=24, workers=24, memory=3000 * MB, link_rate=1e8)
    own = replace(busy, shape="rechunk", tasks=4 * chunks, users=1, size=32 * MB, seconds=0.03)
    return run(busy, lambda _, user: Graph(busy if user else own, user))


def test_a_large_exchange_among_others_does_not_leave_through_a_few_links():
    report = rechunk_among_others(120)
    assert report.seconds < 1.4 * report.ideal, report


def test_a_small_exchange_among_others_is_merged_mostly_where_it_was_split():
    assert rechunk_among_others(12).moved < 0.7 * 12 * 32 * MB


def beside(cluster: Scenario, *jobs: tuple[str, float, int, dict]) -> Report:
    """Each job is its owner, its delay, its priority, and how it differs from the scenario."""

    def make(_: Scenario, number: int) -> Graph:
        *details, changes = jobs[number]
        graph = Graph(replace(cluster, **changes), 0)
        graph.owner, graph.delay, graph.priority = details
        return graph

    return run(replace(cluster, users=len(jobs), give_up=30.0), make)


@pytest.mark.parametrize("size", [32, 8 * MB])
@pytest.mark.parametrize(("priority", "machines"), [(0, 4), (5, 8)])
def test_a_users_second_graph_takes_workers_from_their_first(priority, machines, size):
    cluster = Scenario("tree4", 5000, workers=8)
    report = beside(cluster, ("a", 0, 0, {}), ("a", 5, priority, {"tasks": 400, "size": size}))
    assert report.waits[1] < 400 * cluster.seconds / (machines - 1) + 1, report


@pytest.mark.parametrize("when", [4, 5, 6])
def test_a_graph_near_its_end_does_not_wait_for_a_crew_that_is_in_a_long_task(when):
    small, long = {"tasks": 200, "size": 8 * MB}, {"shape": "outputs", "tasks": 4, "seconds": 100}
    others = [(name, 0, 0, {}) for name in "bcd"]
    cluster = Scenario("tree4", 2000, workers=4)
    report = beside(cluster, ("a", 2, 0, small), ("e", when, 0, long), *others)
    assert report.waits[0] < 60, report


@pytest.mark.parametrize("shape", ["stencil", "random"])
def test_a_coupled_graph_of_small_values_gains_its_share_of_a_busy_cluster(shape):
    coupled = {"shape": shape, "tasks": 5000, "width": 2}
    report = beside(
        Scenario("tree4", 9000, seconds=0.2, workers=48), ("a", 2, 0, coupled), ("b", 0, 0, {})
    )
    assert sum(report.usage[0][second] for second in range(7, 7 + WINDOW)) > 23e6 * WINDOW, report


def test_an_exchange_goes_on_beside_its_users_other_work_though_some_workers_take_no_part():
    cluster = Scenario("tree4", 6000, workers=4, memory=3000 * MB)
    long = {"shape": "outputs", "tasks": 2, "seconds": 300}
    exchange = {"shape": "rechunk", "tasks": 4 * 80, "size": 32 * MB, "seconds": 0.03}
    report = beside(cluster, ("b", 0, 0, long), ("a", 1, 0, {}), ("a", 2, 0, exchange))
    assert report.waits[2] < 60 < report.waits[1], report
