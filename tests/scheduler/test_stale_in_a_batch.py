"""A stale report in the middle of a step leaves the core as if it had never come."""

import pytest

from tidegraph.client.compile.compiler import compile_graph
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id

FIRST, SECOND, ENDED = (graph_id(1, n) for n in (1, 2, 3))
WORKERS = range(1, 5)

STALE = [
    control.Dropped(ENDED, [0], [1]),
    control.Dropped(FIRST, [0], [0]),
    control.Unreachable([2], [control.Returned(FIRST, [0], [0])]),
    control.Stopped(FIRST, 1),
    control.Saved(FIRST, 1, True),
    control.Finished(FIRST, [0], [0], [9], [1], [1]),
    control.Finished(SECOND, [0], [0], [9], [1], [1]),
]


def busy_core() -> tuple[SchedulerCore, list[io.FromWorker]]:
    """A core with two graphs under way, and a report for each task that it has assigned."""
    graph = {("x", i): (abs, i) for i in range(500)}
    compiled = compile_graph(graph | {"all": (len, list(graph))}, "all")
    core = SchedulerCore(io.SchedulerSettings())
    core.step(0, [io.ClientJoined(1, "analyst")])
    for name in (FIRST, SECOND):
        core.step(0, [io.FromClient(1, [compiled.submit(name)])])
        core.step(0, [io.FromClient(1, list(compiled.structure(name)))])
        core.step(0, [io.RecipesSpooled(name, compiled.tasks)])
    joins = [io.WorkerJoined(control.Peer(w, "", ""), 2, 1 << 32, 0.0) for w in WORKERS]
    reports = []
    for sent in core.step(0, joins):
        for order in getattr(sent, "messages", ()):
            if isinstance(order, control.Assign):
                for name, task in enumerate(order.tasks, order.first):
                    report = control.Finished(order.graph, [task], [name], [9], [1], [900 * name])
                    reports.append(io.FromWorker(sent.worker, [report]))
    assert {report.messages[0].graph for report in reports} == {FIRST, SECOND}
    return core, reports


def outcome(core: SchedulerCore, stimuli: list[io.FromWorker]) -> tuple:
    return core.step(0.01, stimuli), [list(g.profile.estimates) for g in core.graphs.values()]


@pytest.mark.parametrize("sender", [1, 99], ids=["living", "dismissed"])
@pytest.mark.parametrize("stale", STALE, ids=repr)
def test_a_stale_report_neither_divides_nor_reorders_a_batch(stale, sender):
    core, reports = busy_core()
    expected = outcome(core, reports)
    for place in range(len(reports)):
        core, mixed = busy_core()
        mixed.insert(place, io.FromWorker(sender, [stale]))
        assert outcome(core, mixed) == expected
