"""The scheduler's core alone, with workers that answer everything by its next step."""

from benchmarks.parts.scheduler_core import answers
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id


def joined(worker):
    return io.WorkerJoined(control.Peer(worker, "", ""), 1, 1 << 32, 0.0)


class Stepper:
    """``stimuli`` are what the next step will be given."""

    def __init__(self, workers, *before, **settings):
        self.core = SchedulerCore(io.SchedulerSettings(**settings))
        self.core.step(0, [*map(joined, range(1, workers + 1)), *before])
        self.stimuli = []

    def submit(self, user, tasks, outputs):
        """Each graph has a client of its own. Gives the core's record of it."""
        client, compiled = len(self.core.clients) + 1, compile_graph(tasks, outputs)
        name = graph_id(client, 1)
        submission = io.FromClient(client, [compiled.submit(name)])
        self.core.step(0, [io.ClientJoined(client, user), submission])
        self.stimuli.append(io.FromClient(client, list(compiled.structure(name))))
        self.stimuli.append(io.RecipesSpooled(name, compiled.tasks))
        return self.core.graphs[name]

    def step(self, now, micros_of):
        """Gives each ``Assign`` with its worker. A task claims to take ``micros_of`` its graph."""
        instructions, self.stimuli, orders = self.core.step(now, self.stimuli), [], []
        for sent in [each for each in instructions if isinstance(each, io.ToWorker)]:
            orders += [(sent.worker, m) for m in sent.messages if isinstance(m, control.Assign)]
            reports = answers(sent, batch=1)
            for report in reports:
                if isinstance(report, control.Finished):
                    report.micros = [micros_of(self.core.graphs[report.graph])]
            self.stimuli.append(io.FromWorker(sent.worker, reports))
        return orders
