"""Quick tasks are shared out in a small cluster, and kept together in a large one."""

import pytest

from benchmarks.parts.scheduler_core import answers
from benchmarks.workloads.graphs import Graph, stencil
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.graph.compiler import compile_graph
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id


@pytest.mark.parametrize(("micros", "together"), [(1, True), (100_000, False)])
def test_800_workers_are_not_sent_quick_tasks_one_by_one(micros, together):
    graph, name = stencil(Graph(seed=1), 20_000, 400), graph_id(1, 1)
    compiled, core = (
        compile_graph(graph.tasks, graph.outputs),
        SchedulerCore(io.SchedulerSettings()),
    )
    core.step(0, [io.WorkerJoined(control.Peer(w, "", ""), 1, 1 << 32, 0.0) for w in range(1, 801)])
    core.step(0, [io.ClientJoined(1, "a"), io.FromClient(1, [compiled.submit(name)])])
    stimuli = [io.FromClient(1, list(compiled.structure(name)))]
    stimuli.append(io.RecipesSpooled(name, compiled.tasks))
    messages = 0
    while not core.graphs[name].collecting:
        assert core.now < 60
        instructions, stimuli = core.step(core.now + 0.01, stimuli), []
        for sent in [each for each in instructions if isinstance(each, io.ToWorker)]:
            messages += sum(isinstance(message, control.Assign) for message in sent.messages)
            stimuli.append(io.FromWorker(sent.worker, answers(sent, batch=1)))
            for report in stimuli[-1].messages:
                if isinstance(report, control.Finished):
                    report.micros = [micros]
    assert (compiled.tasks / messages > 10) == together
