"""What destroys work waits for the disk, in the kinds of graph that the virtual cluster lacks."""

import msgspec
import pytest

from tests.scheduler.stepping import Stepper
from tidegraph import at_most_once
from tidegraph.protocol.control import Cancel, Halt, Peer, Release
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.scheduler_io import ToWorker, WorkerJoined
from tidegraph.runtime.scheduler.state.overtaking import Overtaking

WAITING = {
    "plain": set(),
    "at_most_once": {Cancel, Halt, Release},
    "failed": {Cancel, Halt, Release},
    "closed": {Cancel, Halt, Release},
    "reported": {Release},
    "calls": {Release},
}


@pytest.mark.parametrize("kind", WAITING)
def test_only_what_a_restart_could_make_good_passes_a_sync(kind):
    cluster = Stepper(0, WorkerJoined(Peer(1, "", ""), 1, 1 << 32, 0.0))
    function = at_most_once(abs) if kind == "at_most_once" else abs
    graph = cluster.submit("ada", {"x": (function, -1)}, ["x"]).id
    cluster.core.step(0.0, cluster.stimuli)
    g = cluster.core.graphs[graph]
    g.reported, g.closed = kind == "reported", kind == "closed"
    g.submit = msgspec.structs.replace(g.submit, separate=kind == "calls")
    if kind == "failed":
        cluster.core.fail(g, Ending.CANCELLED)
    for order in Release(graph, [1]), Cancel(graph, 1, [1]), Halt(graph):
        overtaking, step = Overtaking(cluster.core), [ToWorker(1, [order])]
        early, _ = overtaking.add(step, is_barrier=False)
        waits = type(order) in WAITING[kind]
        assert (early, overtaking.take()) == (([], step) if waits else (step, []))
