"""Seeds beyond those that CI runs, which a longer soak found."""

import pytest

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.sim.run import run_seed

SEEDS = [-8544, -5532, -7460, 8396, 12417, 13254, -17380]
SEEDS += [9192, 11024, 771000193, -18872, -881899587, 7792, 20867, -29972, 5195]
SEEDS += [-11448, 40196, -42484, 16461, 20278, 20565, -21044, 29918, 38863, 134, -919531, -932]
SEEDS += [-2500, 2803, 9951, 10096, -10096, 18735, 19301, 19735, 19741, 23916, 24334, 26324]
SEEDS += [-30336, 33829, 32596, 2299, 3737, -5104, 9992, -14909]


@pytest.mark.parametrize("seed", SEEDS)
def test_seeds_that_once_failed(seed):
    assert not run_seed(seed).failures


@pytest.mark.slow
def test_restarts_do_not_prolong_a_workers_blindness():
    assert not run_seed(-17516).failures


def test_a_graph_goes_on_after_a_long_rollback():
    assert not run_seed(-4664).failures


def test_packs_may_have_large_numbers(monkeypatch):
    """Each restart skips 65,536, so a scheduler that keeps failing at its start gets there."""
    begin = Cluster.__init__

    def begin_late(self, *arguments):
        begin(self, *arguments)
        self.last_ticket = 1 << 31

    monkeypatch.setattr(Cluster, "__init__", begin_late)
    assert not run_seed(3).failures
