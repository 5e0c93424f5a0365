"""What graphs cost in the simulator's large mode: reruns, bytes moved and messages.

Time is virtual and each run is seeded, so these figures are the same on any machine. The clusters
are about a tenth of their full size, with as many tasks for each worker.
"""

from dataclasses import replace

import pytest

from tidegraph.sim.large import SCENARIOS, Report, simulate

pytestmark = pytest.mark.slow


def run(name: str, workers: int) -> Report:
    full = SCENARIOS[name]
    report = simulate(replace(full, workers=workers, tasks=full.tasks * workers // full.workers))
    assert report.outcome == "ok", report
    return report


def test_two_silent_waves_cost_a_stencil_little():
    report = run("waves", 60)
    assert report.rerun < 0.05 and report.seconds < 1.25 * report.ideal, report
    assert max(report.frames) < 1.6 and max(report.messages) < 2.2, report


@pytest.mark.parametrize("name", ["heavy-waves", "heavy-random-waves"])
def test_waves_cost_little_though_history_does_not_fit_in_memory(name):
    report = run(name, 40)
    assert report.rerun < 0.15, report
    assert report.copied < 0.6 * report.tasks * SCENARIOS[name].size, report


def test_an_older_cut_is_there_when_a_wave_takes_a_value_with_all_its_backups():
    waves = ((0.5, 0.2), (0.7, 0.2))
    report = simulate(replace(SCENARIOS["heavy-waves"], workers=80, tasks=80_000, waves=waves))
    assert report.outcome == "ok" and report.rerun < 0.15, report


def test_storage_survives_the_loss_of_every_worker():
    report = run("storage-losses", 40)
    assert report.counters["values restored"] and report.rerun < 0.1, report


@pytest.mark.parametrize("name", ["outputs-deaths", "random-deaths"])
def test_a_graph_ends_while_workers_go_on_dying(name):
    report = run(name, SCENARIOS[name].workers)
    assert report.counters["workers gone"] >= 5 and report.seconds < 2 * report.ideal, report


def test_five_exchanges_end_while_workers_go_on_dying_and_copy_no_splits_if_repairs_are_quick():
    report = run("rechunks-deaths", 16)
    assert report.counters["workers gone"] >= 5 and report.seconds < 2 * report.ideal, report
    assert report.copied < 100 * SCENARIOS["rechunks"].size, report


@pytest.mark.parametrize("shape", ["rechunk", "rechunks"])
def test_exchanges_end_though_deaths_come_faster_than_lost_splits_could_be_remade(shape):
    storm = replace(SCENARIOS["rechunks-storm"], shape=shape, workers=12, tasks=3000)
    report = simulate(replace(storm, seconds=1.0, memory=1 << 30))
    assert report.outcome == "ok" and report.seconds < 1.5 * report.ideal, report


def test_a_repair_does_not_wait_for_a_newcomers_imports():
    slow = replace(SCENARIOS["rechunks-imports"], workers=24, tasks=2400, imports=8.0)
    calm, stormy = simulate(replace(slow, gap=0.0)), simulate(slow)
    assert stormy.outcome == "ok" and stormy.seconds < 2.5 * calm.seconds, stormy


@pytest.mark.parametrize("when", [0.75, 0.9])
def test_an_exchange_ends_no_later_for_having_replacements_that_are_slow_to_start(when):
    wave = replace(SCENARIOS["rechunk"], workers=20, tasks=480, seconds=3.0, waves=((when, 0.1),))
    replaced = simulate(replace(wave, replace_after=1.0, imports=30.0))
    assert replaced.outcome == "ok" and replaced.seconds < simulate(wave).seconds + wave.seconds


@pytest.mark.parametrize(("name", "partials"), [("tree4", 5), ("tree8", 14)])
def test_a_reduction_moves_a_few_partial_results_for_each_worker(name, partials):
    report = run(name, 48)
    assert report.moved_per_worker < partials * SCENARIOS[name].partial_size, report


def test_losing_half_the_holders_brings_no_storm_of_messages():
    report = run("storm", 60)
    assert report.counters.get("unreachable reports", 0) <= 3 * 60, report.counters
    assert report.rerun < 0.15 and max(report.messages) < 2, report


def test_a_stencil_of_small_values_keeps_the_slots_of_badly_linked_workers():
    report = run("bad-links", 50)
    assert report.seconds < 1.05 * report.ideal and report.relayed < 0.25, report


@pytest.mark.parametrize("name", ["walled-rechunk", "walled-anomaly"])
def test_chunks_on_workers_that_prove_unreachable_are_made_again_and_not_relayed(name):
    report = run(name, 100)
    assert report.relayed < 0.03 and report.rerun < 0.15, report


@pytest.mark.parametrize("link_rate", [6e7, 2e8])
def test_idle_workers_do_not_crowd_a_holders_link(link_rate):
    full = SCENARIOS["walled-anomaly"]
    report = simulate(replace(full, badly_linked=0.0, link_rate=link_rate))
    assert report.outcome == "ok" and report.moved < 0.15 * report.peak_held, report
