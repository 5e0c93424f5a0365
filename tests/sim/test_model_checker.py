"""Every order of events in the small models. `make model-check` explores larger ones."""

from dataclasses import replace

import pytest

from tidegraph.sim.explore import GROUPS, MODELS, explore


@pytest.mark.parametrize("name", GROUPS["small"])
def test_no_order_of_events_breaks_a_promise(name):
    result = explore(MODELS[name])
    assert not result.complaint, "\n".join([*result.trace, result.complaint])
    assert result.answered and result.states > 10_000


def test_skipping_equivalent_orders_misses_no_final_state():
    reduced, full = (explore(replace(MODELS["near-crash"], reduced=x)) for x in (True, False))
    assert not full.complaint and reduced.states < full.states
    assert (reduced.answered, reduced.failed) == (full.answered, full.failed)
