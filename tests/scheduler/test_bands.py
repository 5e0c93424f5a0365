"""A deep grid of slow tasks is cut into bands only while every worker can have one."""

import pytest

from benchmarks.parts.scheduler_core import answers
from benchmarks.workloads.graphs import Graph, stencil
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.graph.compiler import compile_graph
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id

WORKERS = 8
NAME = graph_id(1, 1)


def joined(worker):
    return io.WorkerJoined(control.Peer(worker, "", ""), 1, 1 << 32, 0.0)


class Grid:
    """A stencil four times as wide as the cluster, whose tasks claim to take 100 ms."""

    def __init__(self, *before):
        graph = stencil(Graph(seed=1), 100 * 4 * WORKERS, 4 * WORKERS)
        compiled = compile_graph(graph.tasks, graph.outputs)
        self.core = SchedulerCore(io.SchedulerSettings())
        self.core.step(0, [*map(joined, range(1, WORKERS + 1)), *before, io.ClientJoined(1, "a")])
        self.core.step(0, [io.FromClient(1, [compiled.submit(NAME)])])
        self.stimuli = [
            io.FromClient(1, list(compiled.structure(NAME))),
            io.RecipesSpooled(NAME, compiled.tasks),
        ]
        self.graph = self.core.graphs[NAME]

    def run(self, until):
        """Gives the share of the inputs assigned meanwhile that were on another worker."""
        far = []
        while self.graph.done < until:
            instructions, self.stimuli = self.core.step(self.core.now + 0.01, self.stimuli), []
            assert self.core.now < 60
            for sent in [each for each in instructions if isinstance(each, io.ToWorker)]:
                orders = [m for m in sent.messages if isinstance(m, control.Assign)]
                far += [holder != sent.worker for order in orders for holder in order.holders]
                self.stimuli.append(io.FromWorker(sent.worker, answers(sent, batch=1)))
                for report in self.stimuli[-1].messages:
                    if isinstance(report, control.Finished):
                        report.micros = [100_000]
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
