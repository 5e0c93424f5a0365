from benchmarks.parts.scheduler_core import answers
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.graph.compiler import compile_graph
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id


def test_a_graph_billed_for_a_few_slow_runs_does_not_starve_behind_its_users_others():
    """Its first runs pay for a new executor's imports, and would take minutes to live down."""
    core = SchedulerCore(io.SchedulerSettings())
    core.step(
        0, [io.WorkerJoined(control.Peer(1, "", ""), 1, 1 << 32, 0.0), io.ClientJoined(1, "a")]
    )
    stimuli = []
    for number, tasks in ((1, 20), (2, 5000)):
        keys = [("x", i) for i in range(tasks)]
        compiled, name = compile_graph(dict.fromkeys(keys, (abs, 1)), keys), graph_id(1, number)
        stimuli.append(io.FromClient(1, [compiled.submit(name), *compiled.structure(name)]))
        stimuli.append(io.RecipesSpooled(name, tasks))
    for step in range(300):
        instructions, stimuli = core.step(step / 10, stimuli), []
        small = core.graphs[graph_id(1, 1)]
        for sent in instructions:
            if isinstance(sent, io.ToWorker):
                stimuli.append(io.FromWorker(1, answers(sent, batch=1)))
                for report in stimuli[-1].messages:
                    if isinstance(report, control.Finished):
                        cold = report.graph == small.id and not small.done
                        report.micros = [300_000_000 if cold else 50_000]
    assert small.collecting
    assert not core.graphs[graph_id(1, 2)].collecting
