"""A deep grid of slow tasks is cut into bands only while every worker can have one."""

import pytest

from benchmarks.workloads.graphs import Graph, stencil
from tests.scheduler.stepping import Stepper, joined
from tidegraph.protocol import scheduler_io as io

WORKERS = 8


class Grid(Stepper):
    """A stencil four times as wide as the cluster, whose tasks claim to take 100 ms."""

    def __init__(self, *before):
        super().__init__(WORKERS, *before)
        grid = stencil(Graph(seed=1), 100 * 4 * WORKERS, 4 * WORKERS)
        self.graph = self.submit("a", grid.tasks, grid.outputs)

    def run(self, until):
        """Gives the share of the inputs assigned meanwhile that were on another worker."""
        far = []
        while self.graph.done < until:
            orders = self.step(self.core.now + 0.01, lambda _: 100_000)
            assert self.core.now < 60
            far += [holder != worker for worker, order in orders for holder in order.holders]
        return sum(far) / len(far)


def test_only_the_edges_of_a_band_read_from_another_worker():
    grid = Grid()
    grid.run(until=500)
    assert grid.run(until=3000) < 0.2  # 2 of a band's 12 inputs


@pytest.mark.parametrize("change", [joined(WORKERS + 1), io.WorkerExited(3), io.DrainOrdered(3, 9)])
def test_bands_end_when_a_worker_comes_or_goes(change):
    grid = Grid()
    grid.run(until=500)
    assert grid.graph.home
    grid.stimuli.append(change)
    grid.run(until=len(grid.graph.state))
    assert not grid.graph.home


def test_none_are_cut_while_a_worker_is_away():
    grid = Grid(io.LinkChanged(3, up=False))
    grid.run(until=500)
    assert not grid.graph.home
