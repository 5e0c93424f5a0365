"""A job's causes must not depend on whose turn it was when the workers were pinged."""

from types import SimpleNamespace

import pytest

from tidegraph.protocol.views import GraphView
from tidegraph.runtime.scheduler.jobs.causes import (
    COMPUTE,
    OVERHEAD,
    PATH,
    RECOMPUTATION,
    SHARE,
    Causes,
)


@pytest.mark.parametrize("own", range(5))
def test_a_quarter_of_the_slots_is_put_down_to_its_share(own):
    """Four jobs take turns on four slots for 4 s, and each ping finds so many with this one."""
    graph = GraphView(1, "ada", "running", 80, done=40, ready=32, busy_seconds=2.0)
    watch = SimpleNamespace(
        runnable=lambda ready: ready + 8, slot_cap=int, is_uploading=bool, needs_resources=bool
    )
    survey = SimpleNamespace(slots=4, busy=4, paused=0, assigned=16, running={1: [None] * own})
    (causes := Causes(0.0)).observe(4.0, graph, watch, survey)
    seconds = causes.divide(4.0, 0.0, [], 1.0)
    assert seconds == pytest.approx({SHARE: 3.0, COMPUTE: 1.0}, abs=0.25)


def test_a_verdict_names_every_large_cause():
    graph = GraphView(1, "ada", "running", 21, done=21, busy_seconds=4.0, recomputed=20)
    seconds = {OVERHEAD: 3.6, SHARE: 3.2, RECOMPUTATION: 3.1, PATH: 0.1}
    limit, verdict = Causes(0.0).verdict(seconds, graph, [], 1)
    assert limit == OVERHEAD
    assert "20 tasks were run again" in verdict and PATH not in verdict
