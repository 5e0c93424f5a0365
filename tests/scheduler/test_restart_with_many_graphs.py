"""A restart leaves dormant the graphs that only keep results, unless it finds something amiss."""

import pytest

from tests.scheduler.test_many_graphs import with_kept_results
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io


def inventory(core, worker, lacking):
    holdings = [
        control.Holdings(g.id, [], [g.assignment[0]] * (g.id != lacking), [], False)
        for g in core.graphs.values()
        if g.is_at(0, worker)
    ]
    news = control.Inventory(core.now, control.Status.ACTIVE, [], 0.0, [], holdings)
    return io.FromWorker(worker, [news])


@pytest.mark.parametrize("has_lost_one", [False, True])
def test_only_a_graph_whose_workers_differ_is_roused(has_lost_one):
    play = with_kept_results(400)
    core = play.core
    awake, lacking = set(core.awake), next(reversed(core.dormant)) if has_lost_one else None
    returning = [inventory(core, worker, lacking) for worker in core.workers]
    play.step(io.Restarted(core.settings))
    play.step(*returning, io.ClientRejoined(1, list(core.graphs)))
    assert not core.returning and core.counters["values lost"] == has_lost_one
    assert len(awake) <= 200 and core.awake.keys() - awake == {lacking} - {None}
    assert not any(g.unaccounted or g.unattended for g in core.graphs.values())
