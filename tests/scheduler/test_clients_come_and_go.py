"""Graphs of every kind, whose clients leave, attach, ask again and miss restarts, at random.

The simulator's clients seldom do two of these things to one graph. Here they do little else.
"""

import random
from collections import defaultdict

import pytest

from benchmarks.parts.scheduler_core import answers
from tests.scheduler.stepping import joined
from tidegraph import at_most_once
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.integrations.dask.persisted import Persisted
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import AT_MOST_ONCE, graph_id

WORKERS = 3
LARGE = 100_000


class Play:
    def __init__(self, seed):
        self.draw, self.now = random.Random(seed), 0.0
        self.core = SchedulerCore(io.SchedulerSettings(durable=True, checkpoint_seconds=0.0))
        self.owed, self.joins = {}, 0  # reports, by living worker
        self.clients, self.visits = [], 0
        self.absent = set()  # clients that have not rejoined since a restart
        self.persisted = defaultdict(list)  # outputs, by client
        self.spools, self.detached = set(), set()
        self.watchers, self.requests = {}, {}  # by graph: its client, and their latest ``Locate``
        self.ended = set()
        self.once = {}  # by graph: the assignment of its ``at_most_once`` task
        self.copies = defaultdict(set)  # by assignment
        self.replace_workers()

    def replace_workers(self, *before):
        gone = list(map(io.WorkerExited, self.owed))
        self.owed = {self.joins + n + 1: [] for n in range(WORKERS)}
        self.joins += WORKERS
        self.step(*before, *gone, *map(joined, self.owed))

    def arrive(self):
        self.visits += 1
        self.clients.append(self.visits)
        self.step(io.ClientJoined(self.visits, "analyst"))
        return self.visits

    def leave(self, client):
        self.clients.remove(client)
        self.absent.discard(client)
        self.watchers = {graph: x for graph, x in self.watchers.items() if x != client}
        self.step(io.ClientLeft(client))

    def submit(self, client):
        draw, graph = self.draw, graph_id(client, round(self.now * 1000) + 1)
        tasks = {"a": (at_most_once(abs) if draw.random() < 0.3 else abs, 1), "b": (abs, "a")}
        if self.persisted[client]:
            tasks |= {"in": Persisted(*draw.choice(self.persisted[client])), "b": (max, "a", "in")}
        compiled = compile_graph(tasks, ["b"])
        options = draw.choice([{}, {"persist": True}, {"keep_seconds": 1e6}])
        if "persist" in options:
            self.persisted[client].append((graph, compiled.outputs[0]))
        elif options:
            self.detached.add(graph)
        self.spools.add(graph)
        self.watchers[graph], self.requests[graph] = client, 0
        messages = [compiled.submit(graph, **options), *compiled.structure(graph)]
        self.step(io.FromClient(client, messages), io.RecipesSpooled(graph, compiled.tasks))

    def attach(self, client, graph):
        self.watchers[graph], self.requests[graph] = client, 0
        self.ended.discard(graph)
        self.step(io.FromClient(client, [jobs.Attach(graph)]))

    def act(self):
        draw, chance = self.draw, self.draw.random()
        client = draw.choice(self.clients) if self.clients and chance > 0.05 else self.arrive()
        own = [graph for graph, watcher in self.watchers.items() if watcher == client]
        if chance < 0.12 or (client in self.absent and chance < 0.5):
            self.leave(client)
        elif client in self.absent:
            self.absent.remove(client)
            self.step(io.ClientRejoined(client, own))
        elif chance < 0.35:
            self.submit(client)
        elif chance < 0.45 and own:
            self.requests[graph := draw.choice(own)] += 1
            self.step(io.FromClient(client, [jobs.Locate(graph, self.requests[graph])]))
        elif chance < 0.5 and self.detached:
            self.attach(client, draw.choice(sorted(self.detached)))
        elif 0.5 <= chance < 0.54:
            self.absent = set(self.clients)
            self.replace_workers(io.Restarted(self.core.settings))
        else:
            self.report(draw.choice(list(self.owed)))

    def report(self, worker):
        reports, self.owed[worker] = self.owed[worker], []
        for report in reports:
            if isinstance(report, control.Finished | control.Copied):
                for name in report.assignments:
                    self.copies[name].add(worker)
        self.step(io.FromWorker(worker, reports))

    def step(self, *stimuli):
        self.now += 0.01
        done_before = set(self.core.detached)
        for sent in self.core.step(self.now, stimuli):
            assert not isinstance(sent, io.Expel), sent
            assert not (isinstance(sent, io.Dismiss) and sent.worker in self.owed), sent
            if isinstance(sent, io.ForgetGraph):
                self.spools.remove(sent.graph)
            for message in getattr(sent, "messages", ()):
                if isinstance(sent, io.ToWorker):
                    self.owed[sent.worker] += self.answer(message)
                else:
                    self.hear(sent.client, message)
        for graph in self.core.detached.keys() - done_before:
            if graph in self.once and not self.core.detached[graph].failure:
                held = self.copies[self.once[graph]] & self.owed.keys()
                assert len(held) != 1, "a job is done, but one death could still fail it"

    def answer(self, order):
        if isinstance(order, control.Cancel):
            return [control.Stopped(order.graph, order.ticket)]
        if not isinstance(order, control.Assign):
            return answers(io.ToWorker(0, [order]), 1)
        reports = []
        for name, (task, flags) in enumerate(
            zip(order.tasks, order.flags, strict=True), order.first
        ):
            if flags & AT_MOST_ONCE:
                self.once[order.graph] = name
            if self.draw.random() < 0.1:
                return [control.Failed(order.graph, [task], [name], control.Failure.RAISED, 0)]
            reports.append(control.Finished(order.graph, [task], [name], [LARGE], [1], [1000]))
        return reports

    def hear(self, client, message):
        if self.watchers.get(message.graph) == client:
            if isinstance(message, jobs.Outputs):
                assert message.request == self.requests[message.graph]
            if isinstance(message, jobs.Outputs | jobs.GraphFailed):
                self.ended.add(message.graph)


@pytest.mark.parametrize("first", range(0, 150, 50))
def test_every_detached_graph_ends_and_every_graph_is_forgotten(first):
    for seed in range(first, first + 50):
        play = Play(seed)
        for _ in range(80):
            play.act()
        for client in list(play.clients):
            play.leave(client)
        collector = play.arrive()
        for graph in sorted(play.detached):
            play.attach(collector, graph)
        for turn in range(300):
            if play.ended >= play.detached:
                break
            play.now += 0.05
            play.report(list(play.owed)[turn % WORKERS])
        assert play.ended >= play.detached, seed

        play.leave(collector)
        for _ in range(2):
            play.now += 1e6
            play.step()
            for worker, owed in play.owed.items():  # a graph stays until its runs have stopped
                play.step(io.FromWorker(worker, [x for x in owed if type(x) is control.Stopped]))
        assert not (play.spools or play.core.graphs), seed


@pytest.mark.parametrize("durable", [True, False])
@pytest.mark.parametrize("same_step", [True, False])
def test_only_its_user_can_close_a_detached_graph_that_has_failed(durable, same_step):
    core, graph = SchedulerCore(io.SchedulerSettings(durable=durable)), graph_id(1, 1)
    submit = compile_graph({"a": (abs, 1)}, ["a"]).submit(graph, keep_seconds=1e6)
    arrivals = map(io.ClientJoined, (1, 2, 3), ("analyst", "stranger", "analyst"))
    core.step(0, [*arrivals, io.FromClient(1, [submit])])
    last = [io.SpoolFailed(graph), io.FromClient(2, [jobs.Close(graph)])]
    if not same_step:
        assert io.ForgetGraph(graph) not in core.step(1, last)
        last = []
    closing = io.FromClient(1 if same_step else 3, [jobs.Close(graph)])
    assert io.ForgetGraph(graph) in core.step(2, [*last, closing])
    assert not (core.graphs or core.detached)
