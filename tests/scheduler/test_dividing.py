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
