import pytest

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.graph import DONE
from tidegraph.graph.compiler import compile_graph
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id


@pytest.mark.parametrize("bulk", [1, 10_000], ids=["numpy", "loop"])
def test_a_checkpoint_outlives_readers_that_finish_in_its_own_batch(bulk):
    chain = {("x", 0): (abs, 1)} | {("x", i): (abs, ("x", i - 1)) for i in range(1, 2000)}
    compiled, name = compile_graph(chain, ("x", 1999)), graph_id(1, 1)
    core = SchedulerCore(io.SchedulerSettings(bulk=bulk))
    core.step(0, [io.WorkerJoined(control.Peer(w, "", ""), 1, 1 << 32, 0.0) for w in (1, 2)])
    core.step(0, [io.ClientJoined(1, "analyst"), io.FromClient(1, [compiled.submit(name)])])
    stimuli = [io.FromClient(1, list(compiled.structure(name))), io.RecipesSpooled(name, 2000)]
    g = core.graphs[name]
    for step in range(100):
        instructions, stimuli = core.step(step / 2 if step < 2 else 0.6, stimuli), []
        if g.checkpoints:
            break
        for sent in instructions:
            for order in getattr(sent, "messages", ()):
                if isinstance(order, control.Assign):
                    count = len(order.tasks)
                    names, ones = list(range(order.first, order.first + count)), [1] * count
                    report = control.Finished(name, order.tasks, names, ones, ones, ones)
                    stimuli.append(io.FromWorker(sent.worker, [report]))
    assert len(g.checkpoints) > 1
    assert all(g.state[task] == DONE and g.backup[task] for task in g.checkpoints)
