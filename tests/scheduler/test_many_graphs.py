"""The core's cost follows the work in hand, and not the graphs that it keeps or has queued.

Cost is counted in the lines of Python that run.
"""

import sys
from contextlib import contextmanager

import pytest

from tests.scheduler.test_kept_calls import Play
from tidegraph.protocol import scheduler_io as io


@contextmanager
def lines_run():
    count = [0]

    def trace(*_):
        count[0] += 1
        return trace

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        yield count
    finally:
        sys.settrace(before)


def with_kept_results(count):
    play = Play(2)
    for _ in range(count):
        play.submit()
    play.wait(3)
    return play


def test_kept_results_add_nothing_to_a_tick_or_to_another_job():
    costs = []
    for play in map(with_kept_results, (200, 800)):
        with lines_run() as count:
            play.submit(10)
            play.wait(2)
        costs += count
    assert costs[1] < costs[0] + 600  # less than one line for each further graph


def with_a_backlog(count, **options):
    play = Play(2)
    play.holds_runs = True
    graphs = [play.submit(**options) for _ in range(count)]
    play.wait(3)
    return play, graphs


@pytest.mark.parametrize("separate", [False, True])
def test_a_backlog_adds_nothing_to_a_job_or_to_a_tick(separate):
    costs = []
    for size in 300, 900:
        play, _ = with_a_backlog(size, separate=separate)
        with lines_run() as count:
            for n in range(20):
                play.finish(play.runs[n])
            play.wait(2)
        costs += count
    assert costs[1] < costs[0] + 600


def test_a_backlog_runs_in_order_and_keeps_every_worker_busy():
    play, graphs = with_a_backlog(300)
    for n in range(len(graphs)):
        assert n > 290 or not play.core.pool.idle
        play.finish(play.runs[n])
    assert [run[1] for run in play.runs] == graphs


def test_a_graph_that_is_cancelled_in_line_never_runs():
    play, graphs = with_a_backlog(300)
    play.step(io.CancelRequested(graphs[-2]))
    for n in range(len(graphs) - 1):
        play.finish(play.runs[n])
    assert [run[1] for run in play.runs] == [*graphs[:-2], graphs[-1]]
    assert not (play.core.pool.in_line or play.core.pool.lines)
