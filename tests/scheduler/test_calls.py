"""Graphs of separate calls, against workers that fail, lag and die at random.

Every step is audited as in the simulator. Whoever is given a call's value must be given the same.
So what the client is told must rest on nothing that a power cut could undo.
"""

import random
from itertools import islice
from types import SimpleNamespace

import pytest

from tests.scheduler.stepping import joined
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.safety.imports import release_unrepeatable
from tidegraph.integrations.dask.persisted import Persisted
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import AT_MOST_ONCE, NO_WORKER, graph_id
from tidegraph.sim.checks.audit_scheduler import audit_scheduler
from tidegraph.sim.model.ledger import Ledger

SEEDS = 150
LARGE = 100_000


class Play:
    def __init__(self, seed):
        self.draw = draw = random.Random(seed)
        sizes = {"slice_size": draw.choice((2, 4000)), "bulk": draw.choice((1, 64))}
        cuts = draw.choice((0.0, 1e-3))
        settings = io.SchedulerSettings(3600, checkpoint_seconds=cuts, durable=True, **sizes)
        self.core, self.now, self.wake_at = SchedulerCore(settings), 0.0, 0.0
        self.ledgers, self.owed, self.joins, self.graphs = {}, {}, 0, 0
        self.requests = []  # on their way from the client
        self.status = {}  # by call: pending, small, held, failed or forgotten
        self.kinds = {}  # by call: its size, and whether it is random
        self.marks = {}  # by assignment: its call and its fingerprint
        self.seen = {}  # by call: the fingerprint that somebody was given
        self.fetched = {}
        self.read = {}  # by call: the calls whose values it was given
        self.on_disk = set()  # the calls that were sealed at the last sync
        self.step(io.ClientJoined(1, "analyst"))
        for _ in range(3):
            self.join()

    def join(self):
        self.joins += 1
        self.ledgers[self.joins], self.owed[self.joins] = Ledger(), []
        self.step(joined(self.joins))

    def calls(self, *states):
        return [call for call, status in self.status.items() if status in states]

    def submit(self):
        draw, held = self.draw, self.calls("held")
        sources = draw.sample(held, min(len(held), 3))
        imports = {f"in{i}": Persisted(*call) for i, call in enumerate(sources)}
        tasks = {
            f"call{i}": (max, *draw.sample(list(imports), draw.randint(0, len(imports))))
            for i in range(draw.randint(1, 12))
        }
        compiled = compile_graph(tasks | imports, list(tasks))
        self.graphs += 1
        graph = graph_id(1, self.graphs)
        for task in compiled.outputs:
            self.status[graph, task] = "pending"
            self.kinds[graph, task] = draw.choice((0, 9, LARGE, LARGE)), draw.random() < 0.3
        self.requests.append(compiled.submit(graph, persist=True, separate=True))
        self.requests += [*compiled.structure(graph), io.RecipesSpooled(graph, compiled.tasks)]

    def forget(self, call):
        self.status[call] = "forgotten"
        self.requests.append(jobs.Forget(call[0], [call[1]]))

    def act(self, faults):
        draw, chance = self.draw, self.draw.random()
        busy = [worker for worker, owed in self.owed.items() if owed]
        if faults and chance < 0.04:
            self.submit()
        elif faults and chance < 0.06:
            victim = draw.choice(list(self.ledgers))
            del self.ledgers[victim], self.owed[victim]
            self.step(io.WorkerExited(victim))
            self.join()
        elif faults and chance < 0.12 and (calls := self.calls("pending", "held")):
            self.forget(draw.choice(calls))
        elif faults and chance < 0.25 and (calls := self.calls("held")):
            graph, task = call = draw.choice(calls)
            name = self.fetched.get(call, 0)
            self.requests.append(jobs.Find(graph, name, [task], [name]))
        elif faults and chance < 0.27 and self.graphs:
            self.requests.append(jobs.Locate(graph_id(1, draw.randint(1, self.graphs))))
        elif self.requests and (chance < 0.5 or not busy):
            request = self.requests.pop(0)
            spooled = isinstance(request, io.RecipesSpooled)
            self.step(request if spooled else io.FromClient(1, [request]))
        elif busy:
            worker = draw.choice(busy)
            report = self.owed[worker].pop(0)
            self.ledgers[worker].note_report(report)
            self.step(io.FromWorker(worker, [report]))
        else:
            self.step()

    def step(self, *stimuli):
        self.now += 0.001
        for sent in self.core.step(self.now, stimuli):
            assert not isinstance(sent, io.Expel), sent
            if isinstance(sent, io.WakeAt):
                self.wake_at = sent.time
            elif isinstance(sent, io.Sync):
                graphs = self.core.graphs.values()
                self.on_disk = {(g.id, task) for g in graphs for task in g.lending.sealed}
            for message in getattr(sent, "messages", ()):
                if isinstance(sent, io.ToWorker):
                    self.ledgers[sent.worker].note_order(message)
                    self.owed[sent.worker] += self.answer(message)
                else:
                    self.hear(message)
        audit_scheduler(self.core, self.ledgers, self.wake_at)

    def answer(self, order):
        match order:
            case control.Assign(graph, first, tasks):
                for name, holder in zip(order.inputs, order.holders, strict=True):
                    assert holder != NO_WORKER
                    self.see(name)
                names = iter(order.inputs)
                for task, count in zip(tasks, order.input_counts, strict=True):
                    self.read[graph, task] = {self.marks[x][0] for x in islice(names, count)}
                return [self.run(graph, task, name) for name, task in enumerate(tasks, first)]
            case control.Replicate(graph, tasks, assignments):
                return [control.Copied(graph, tasks, assignments)]
            case control.Cancel(graph, ticket):
                return [control.Stopped(graph, ticket)]
            case control.Retract():
                return [control.Retracted(order.ticket)]
        return []

    def run(self, graph, task, name):
        size, is_random = self.kinds[graph, task]
        if self.draw.random() < 0.1:
            failure = self.draw.choice([control.Failure.RAISED, control.Failure.CRASHED])
            return control.Failed(graph, [task], [name], failure, 0)
        mark = 2 * name + 1 if is_random else 1
        self.marks[name] = (graph, task), mark
        return control.Finished(graph, [task], [name], [size], [mark], [10_000])

    def see(self, name):
        call, mark = self.marks[name]
        assert self.seen.setdefault(call, mark) == mark

    def hear(self, message):
        match message:
            case jobs.Made(graph, tasks, _, sizes):
                for task, size in zip(tasks, sizes, strict=True):
                    assert (size == jobs.KEPT) == (self.kinds[graph, task][0] == LARGE)
                    if self.status[graph, task] == "pending":
                        assert self.read[graph, task] <= self.on_disk
                        self.status[graph, task] = "held" if size == jobs.KEPT else "small"
            case jobs.CallFailed(graph, failure):
                assert self.status[graph, failure.task] != "small"
                self.status[graph, failure.task] = "failed"
                if failure.ending is jobs.Ending.SOURCE_LOST:
                    cause = failure.cause
                    assert cause.ending is not jobs.Ending.SOURCE_LOST
                    assert (cause.graph, cause.task) in self.kinds and cause.graph < graph
            case jobs.Found(graph, request, [task], [name]):
                if name == request:
                    assert (graph, task) in self.on_disk
                    self.see(name)
                self.fetched[graph, task] = name
            case _:
                assert isinstance(message, jobs.Admitted | jobs.Found)

    def calm_down(self):
        while self.requests or any(self.owed.values()) or self.wake_at <= self.now:
            self.act(faults=False)


@pytest.mark.parametrize("first", range(0, SEEDS, 50))
def test_every_call_ends_by_itself_and_has_one_value(first):
    for seed in range(first, first + 50):
        play = Play(seed)
        for _ in range(300):
            play.act(faults=True)
        play.calm_down()
        assert not play.calls("pending"), seed
        assert not any(g.tally.outputs_left for g in play.core.graphs.values()), seed

        for call in play.calls("held"):
            play.forget(call)
        play.calm_down()
        assert not any(ledger.runs for ledger in play.ledgers.values()), seed
        for g in play.core.graphs.values():
            kept = [task for task in g.outputs if g.holder[task] and not g.copies.kept[task]]
            assert g.copies.pinned.issuperset(kept), seed


def test_one_reader_is_enough_to_keep_a_dropped_call():
    """This is asked as each reader goes, so to look at them all would be quadratic."""
    g = SimpleNamespace(any_flags=AT_MOST_ONCE, running=True, failure=None)
    g.submit, g.copies = SimpleNamespace(separate=True), SimpleNamespace(pinned={0})
    first = SimpleNamespace(lending=SimpleNamespace(imports={0: (g, 0)}))
    g.lending = SimpleNamespace(unwanted={0}, importers={1: first, 2: "not to be looked at"})
    release_unrepeatable(None, g)
    assert g.copies.pinned == {0}
