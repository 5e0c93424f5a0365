"""Quick tasks are shared out in a small cluster, and kept together in a large one."""

import pytest

from benchmarks.workloads.graphs import Graph, stencil
from tests.scheduler.stepping import Stepper


@pytest.mark.parametrize(("micros", "together"), [(1, True), (100_000, False)])
def test_800_workers_are_not_sent_quick_tasks_one_by_one(micros, together):
    grid, cluster = stencil(Graph(seed=1), 20_000, 400), Stepper(800)
    graph = cluster.submit("a", grid.tasks, grid.outputs)
    messages = 0
    while not graph.collecting:
        assert cluster.core.now < 60
        messages += len(cluster.step(cluster.core.now + 0.01, lambda _: micros))
    assert (graph.submit.tasks / messages > 10) == together


def test_a_constant_that_was_quick_says_nothing_of_the_loads_beside_it():
    """Otherwise the first workers to answer are given most of the data, and then all its work."""
    tasks = {("index", n): (int, n) for n in range(8000)}
    tasks |= {("load", n): (float, n) for n in range(4000)}
    for n in range(4000):
        tasks["take", n] = max, ("index", 2 * n), ("index", 2 * n + 1), ("load", n)
    cluster = Stepper(100)
    graph = cluster.submit("a", tasks, [("take", n) for n in range(4000)])
    while not (orders := cluster.step(cluster.core.now + 0.01, lambda _: 1)):
        pass
    worker = next(to for to, order in orders if len({graph.group[x] for x in order.tasks}) == 1)
    cluster.stimuli = [answer for answer in cluster.stimuli if answer.worker == worker]
    orders = cluster.step(cluster.core.now + 0.01, lambda _: 1)
    assert 0 < sum(len(order.tasks) for to, order in orders if to == worker) < 16
