"""A worker that will not start a graph's tasks is spared that graph, and no other."""

from collections import Counter

import pytest

from tests.scheduler.stepping import Stepper
from tidegraph.core.scheduler.tuning import BLIND_TICKS
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io

LACKING = {1, 2}


@pytest.fixture
def cluster():
    cluster = Stepper(6)
    cluster.now = 0.0
    return cluster


def run(cluster, refusing=(), tasks=200, dying=()):
    """Gives how many blocks of a new graph each worker was sent."""
    graph = {("x", i): (abs, i) for i in range(tasks)}
    g, blocks = cluster.submit("ada", graph, list(graph)), Counter()
    for step in range(1000):
        cluster.now += 0.01
        orders = cluster.step(cluster.now, lambda _: 10_000)
        blocks.update(worker for worker, _ in orders)
        for said in [x for x in cluster.stimuli if x.worker in refusing]:
            said.messages = list(map(refusal, said.messages))
        if step == 5:
            cluster.stimuli += map(io.WorkerExited, dying)
        if g.complete:
            return blocks
    raise AssertionError("it is stuck")


def refusal(report):
    if type(report) is not control.Finished:
        return report
    why = control.Failure.RAISED, control.Unseen.BEFOREHAND
    return control.Failed(report.graph, report.tasks, report.assignments, *why)


def test_only_that_graph_keeps_away(cluster):
    refused, others = run(cluster, LACKING), run(cluster)
    assert [refused[x] for x in LACKING] == [1, 1]
    assert {w.id for w in cluster.core.workers.values() if w.is_blind} == LACKING
    assert min(others[x] for x in LACKING) >= max(others.values()) / 2


def test_it_goes_back_if_no_other_worker_is_left(cluster):
    assert run(cluster, OnlyAtFirst(), dying=range(2, 7))[1] > 1


class OnlyAtFirst:
    left = 4

    def __contains__(self, worker):
        self.left -= worker == 1
        return worker == 1 and self.left > 0


def test_a_doubt_passes(cluster):
    run(cluster, LACKING)
    for _ in range(2 * BLIND_TICKS + 2):
        cluster.now += cluster.core.tick_seconds * 0.51
        cluster.step(cluster.now, int)
    assert not any(w.is_blind for w in cluster.core.workers.values())
    later = run(cluster, {3})
    assert later[3] == 1 and min(later[x] for x in LACKING) > 1
