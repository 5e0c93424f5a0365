"""Seeds beyond those that CI runs, which a longer soak found."""

import pytest

from tidegraph.sim.run import run_seed


@pytest.mark.parametrize("seed", [-8544, -5532, -7460, 8396, 12417, 13254, -17380])
def test_seeds_that_once_failed(seed):
    assert not run_seed(seed).failures
