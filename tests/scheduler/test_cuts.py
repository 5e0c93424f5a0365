"""The values of a cut outlive their readers, until a newer cut is safe."""

import pytest

from tests.scheduler.stepping import Stepper
from tidegraph.core.scheduler.model.tasks import ABSENT, DONE
from tidegraph.protocol import scheduler_io as io


@pytest.mark.parametrize("bulk", [1, 10_000], ids=["numpy", "loop"])
def test_a_cut_outlives_its_readers_and_most_older_ones_are_let_go(bulk):
    chain = {("x", 0): (abs, 1)} | {("x", i): (abs, ("x", i - 1)) for i in range(1, 2000)}
    cluster = Stepper(2, bulk=bulk)
    g = cluster.submit("analyst", chain, ("x", 1999))
    while g.tally.done < 1900:
        cluster.step(cluster.core.now + 0.2, lambda _: 100_000)
    assert 1 < len(g.cuts.held) < g.cuts.taken / 4
    kept = {task for cut in g.cuts.held if cut.safe for task in cut.tasks}
    assert any(g.state[task + 1] == ABSENT for task in kept)
    assert all(g.state[task] == DONE and g.copies.backups[0][task] > 0 for task in kept)
    kept.update(g.cuts.held[-1].tasks)
    assert all(g.state[task] == ABSENT for task in range(1800) if task not in kept)


@pytest.mark.parametrize("cap", [0.5, 10], ids=["too small", "ample"])
def test_cuts_never_cost_a_graph_that_fits_its_users_cap(cap):
    """The graph holds at most a value for each chain, and its cuts several times as much."""
    chains = {("x", c, i): (abs, ("x", c, i - 1) if i else 1) for c in range(8) for i in range(999)}
    cluster = Stepper(2)
    g = cluster.submit("analyst", chains, [("x", c, 998) for c in range(8)])
    while not g.tally.done:
        cluster.step(cluster.core.now + 0.2, lambda _: 100_000)
    cluster.stimuli.append(io.UserChanged("analyst", 1.0, 0, int(cap * max(g.size))))
    while g.tally.outputs_left and not g.failure:
        cluster.step(cluster.core.now + 0.2, lambda _: 100_000)
    assert (g.failure is None) == (cap > 8)
