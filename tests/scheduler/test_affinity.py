"""In a deep grid of slow tasks each worker keeps a band, whoever comes or goes."""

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
        """Gives the values that had to be fetched, for each input of the tasks assigned."""
        far, inputs = set(), 0
        while self.graph.tally.done < until:
            orders = self.step(self.core.now + 0.01, lambda _: 100_000)
            assert self.core.now < 60
            for worker, order in orders:
                pairs = zip(order.inputs, order.holders, strict=True)
                far.update((worker, value) for value, holder in pairs if holder != worker)
                inputs += len(order.inputs)
        return len(far) / inputs


def test_only_the_edges_of_a_band_read_from_another_worker():
    grid = Grid()
    grid.run(until=500)
    assert grid.run(until=3000) < 0.2  # 2 of a band's 12 inputs


@pytest.mark.parametrize("change", [joined(WORKERS + 1), io.WorkerExited(3), io.DrainOrdered(3, 9)])
def test_bands_are_redrawn_when_a_worker_comes_or_goes(change):
    grid = Grid()
    grid.run(until=500)
    grid.stimuli.append(change)
    grid.run(until=1000)
    before = {w: w.finished for w in grid.core.accepting.values()}
    assert grid.run(until=3000) < 0.22
    shares = [w.finished - count for w, count in before.items()]
    assert max(shares) < 1.5 * min(shares)
    grid.run(until=len(grid.graph.state))


def test_a_worker_that_is_away_has_no_band():
    grid = Grid(io.LinkChanged(3, up=False))
    grid.run(until=500)
    assert grid.run(until=3000) < 0.2
    assert not grid.core.workers[3].finished
