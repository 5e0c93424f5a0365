"""Bulk data gets three quarters of a saturated scheduler's time, and no more."""

from itertools import count

import pytest

from tidegraph.runtime.scheduler.loop_sharing import TurnSharing


def wait_after(seconds, pieces):
    sharing = TurnSharing(pieces)
    sharing.stepped(-seconds, 0.0)
    return next(n / 1000 for n in count() if not sharing.must_wait(n / 1000))


@pytest.mark.parametrize(("step", "wait"), [(0.01, 0.0), (0.25, 0.75), (5.0, 0.9)])
def test_the_core_waits_for_moving_data_three_times_as_long_as_its_step_took(step, wait):
    assert wait_after(step, count(1).__next__) == wait


def test_it_does_not_wait_for_data_that_is_not_moving():
    assert wait_after(0.2, lambda: 0) == 0.0
    assert wait_after(0.2, lambda: 1) == 0.05


def test_it_waits_one_steps_time_for_the_next_piece_of_a_long_transfer():
    """H12: each step would otherwise let only one round trip through."""
    sharing = TurnSharing(lambda: 0)
    sharing.stepped(-0.25, 0.0, expects_more=True)
    assert sharing.must_wait(0.24) and not sharing.must_wait(0.25)
