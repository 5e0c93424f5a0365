"""A task of several cores excuses only the slots that it takes."""

from chaos.checks.logs import unexcused


def test_a_slot_beyond_those_that_are_taken_is_idle():
    taken = [(10.0, 20.0, 1)]
    assert unexcused([(5.0, 25.0)], taken) == [(5, 10), (20, 25)]
    assert unexcused([(10.0, 20.0), (12.0, 15.0)], taken) == [(12, 15), (12, 15)]
