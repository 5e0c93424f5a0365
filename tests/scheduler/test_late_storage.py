"""While storage is away, a value that a worker may have saved there unasked is waited for."""

import pytest
from msgspec.structs import replace

from benchmarks.parts.scheduler_core import answers
from tests.scheduler.stepping import joined
from tidegraph import at_most_once
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.tuning import ABSENCE_TICKS
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id

GRAPH = graph_id(1, 1)


def run(core: SchedulerCore, ticks: int, stimuli: list, held_back: int | None = None) -> None:
    for _ in range(ticks):
        instructions, stimuli = core.step(core.tick_at, stimuli), [io.Durable([GRAPH])]
        for sent in (x for x in instructions if isinstance(x, io.ToWorker)):
            replies = answers(sent, batch=1)
            kept = [x for x in replies if type(x) is not control.Finished or x.tasks != [held_back]]
            stimuli.append(io.FromWorker(sent.worker, kept))


@pytest.mark.parametrize("is_found", [True, False])
def test_its_job_fails_only_once_the_storage_has_been_searched(is_found):
    core = SchedulerCore(settings := io.SchedulerSettings(durable=True, storage=True))
    compiled = compile_graph({"x": (at_most_once(abs), 1), "y": (abs, "x")}, ["y"])
    messages = [compiled.submit(GRAPH, keep_seconds=1e6), *compiled.structure(GRAPH)]
    arrival = io.FromClient(1, messages), io.RecipesSpooled(GRAPH, compiled.tasks)
    core.step(0, [joined(1), io.ClientJoined(1, "ada")])
    run(core, 5, [*arrival], held_back=compiled.outputs[0])
    g = core.graphs[GRAPH]
    assert g.tally.done == 1
    saved = io.Bequeathed(GRAPH, 1 << 40, [g.assignment[0]])

    core.step(core.now, [io.Restarted(replace(settings, storage=False, storage_away=True))])
    run(core, 2 * ABSENCE_TICKS, [io.WorkerExited(1), joined(2)])
    assert g.failure is None and g.setback.report is None

    core.step(core.now, [io.Restarted(settings)])
    run(core, 1, [saved] * is_found + [io.WorkerExited(2)])
    run(core, 2 * ABSENCE_TICKS, [joined(3)])
    assert bool(g.failure or g.setback.report) != is_found
