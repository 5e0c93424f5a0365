"""Futures beside a silent worker, a drain and a cap, told to the real core step by step."""

import pytest

from tests.scheduler.stepping import joined
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.core.scheduler.policy import chores
from tidegraph.core.scheduler.tuning import GRAPHS_PER_SLICE
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.names import graph_id

LARGE = 100_000


class Play:
    """Workers answer everything at once, except assignments while ``holds_runs``."""

    def __init__(self, workers, cap=0):
        self.core, self.now = SchedulerCore(io.SchedulerSettings(refuge=1 << 30)), 0.0
        self.graphs, self.mute, self.holds_runs = 0, set(), False
        self.runs, self.told, self.owed, self.most_saves = [], [], [], 0
        self.step(io.ClientJoined(1, "ada", memory=cap), *map(joined, range(1, workers + 1)))

    def submit(self, calls=1, *, separate=True):
        tasks = {f"call-{n}": (abs, n) for n in range(calls)}
        compiled = compile_graph(tasks, list(tasks))
        self.graphs += 1
        graph = graph_id(1, self.graphs)
        submit = compiled.submit(graph, persist=separate, separate=separate)
        self.step(io.FromClient(1, [submit, *compiled.structure(graph)]))
        self.step(io.RecipesSpooled(graph, calls, harmless=False))
        return graph

    def step(self, *stimuli):
        is_due = True
        while is_due:
            sent = self.core.step(self.now, [*stimuli, *self.owed])
            stimuli, self.owed, saves = (), [], 0
            for order in sent:
                if type(order) is io.ToClient:
                    self.told += order.messages
                elif type(order) is io.ToWorker and order.worker not in self.mute:
                    saves += sum(type(x) is control.Save for x in order.messages)
                    answers = [y for x in order.messages for y in self.answer(order.worker, x)]
                    self.owed += [io.FromWorker(order.worker, answers)] * bool(answers)
            self.most_saves = max(self.most_saves, saves)
            is_due = self.owed or self.core.wake_at <= self.now

    def answer(self, worker, order):
        match order:
            case control.Ping():
                return [control.Pong(order.sent, self.now, 0, 0)]
            case control.Assign(graph, first, tasks):
                runs = [(worker, graph, task, name) for name, task in enumerate(tasks, first)]
                self.runs += runs
                return [] if self.holds_runs else [self.result(*run) for run in runs]
            case control.Replicate(graph, tasks, assignments):
                return [control.Copied(graph, tasks, assignments)]
            case control.Save():
                return [control.Saved(order.graph, order.pack, True)]
            case control.Retract():
                return [control.Retracted(order.ticket)]
            case control.Cancel():
                return [control.Stopped(order.graph, order.ticket)]
        return []

    @staticmethod
    def result(worker, graph, task, name):
        return control.Finished(graph, [task], [name], [LARGE], [1], [10_000])

    def finish(self, run):
        self.step(io.FromWorker(run[0], [self.result(*run)]))

    def wait(self, seconds):
        for _ in range(2 * seconds):
            self.now += 0.5
            self.step()

    def failures(self):
        return [x for x in self.told if type(x) in (jobs.CallFailed, jobs.GraphFailed)]

    def stops(self, graph):
        return views.stops(self.core, [graph], []).going_on


def with_a_replaced_run(separate):
    """Gives the graph, its run on a worker that is silent, and the run that has replaced it."""
    play = Play(2)
    play.holds_runs = True
    graph = play.submit(2, separate=separate)
    play.wait(1)
    quick, slow = play.runs
    assert quick[0] != slow[0]
    play.finish(quick)
    play.mute.add(slow[0])
    play.wait(6)
    assert [run[2] for run in play.runs[2:]] == [slow[2]]
    return play, graph, slow, play.runs[2]


@pytest.mark.parametrize("separate", [False, True])
def test_a_cancellation_waits_for_a_run_that_was_replaced(separate):
    play, graph, old, _ = with_a_replaced_run(separate)
    play.step(io.FromClient(1, [jobs.Forget(graph, [old[2]]) if separate else jobs.Close(graph)]))
    play.submit()
    play.wait(3)
    assert [(x.worker, x.tasks) for x in play.stops(graph)] == [(old[0], [old[2]])]
    assert len(play.runs) == 3
    play.wait(10)
    assert not play.stops(graph) and len(play.runs) == 4


@pytest.mark.parametrize("separate", [False, True])
def test_an_error_waits_for_a_run_that_was_replaced(separate):
    play, graph, _, (worker, _, task, name) = with_a_replaced_run(separate)
    failed = control.Failed(graph, [task], [name], control.Failure.RAISED, 0)
    play.step(io.FromWorker(worker, [failed]))
    play.wait(3)
    assert not play.failures()
    play.wait(10)
    assert len(play.failures()) == 1


def test_an_answer_does_not_wait_for_it_and_closing_blames_no_worker():
    play, graph, _, new = with_a_replaced_run(separate=False)
    watch = views.GraphWatch(play.core, play.core.graphs[graph])
    play.finish(new)
    assert any(type(x) is jobs.Outputs for x in play.told)
    play.step(io.FromClient(1, [jobs.Close(graph)]))
    assert [x.worker for x in play.stops(graph)] == [0] and watch.ending() == "done"
    play.wait(13)
    assert not (play.core.graphs or play.failures()) and watch.ending() == "done"


def test_a_cap_fails_no_future_that_waits_to_be_restored():
    play = Play(2)
    play.submit(4)
    play.step(io.DrainOrdered(1, 30.0))
    play.wait(2)
    play.step(io.DrainOrdered(2, 30.0), io.WorkerExited(1))
    play.wait(2)
    play.step(io.WorkerExited(2), joined(3), io.UserChanged("ada", 1.0, 0, LARGE // 2))
    g = play.core.graphs[graph_id(1, 1)]
    assert not g.tally.outputs_left
    play.step(io.FromWorker(3, [control.StatusChanged(control.Status.PAUSED)]))
    play.step(io.FromWorker(3, [control.Dropped(g.id, [0], [g.assignment[0]])]))
    play.wait(25)
    assert g.tally.outputs_left == 1 and not play.failures()


def test_many_kept_futures_are_saved_in_slices_and_then_left_alone(monkeypatch):
    play, count = Play(3), 5 * GRAPHS_PER_SLICE
    for _ in range(count):
        play.submit()
    play.wait(3)
    tended, tend = [], chores._tend
    monkeypatch.setattr(chores, "_tend", lambda s, g: tended.append(g.id) or tend(s, g))
    play.wait(5)
    assert len(tended) == len(set(tended)) == count  # each once, in five ticks
    play.step(*(io.DrainOrdered(worker, 30.0) for worker in (1, 2, 3)))
    play.wait(2)
    assert play.core.counters["packs saved"] == count and play.most_saves <= 2 * GRAPHS_PER_SLICE
    assert views.is_drained(play.core)
    play.step(*map(io.WorkerExited, (1, 2, 3)), joined(4))
    assert play.core.counters["values restored"] == count == len(play.runs)


@pytest.mark.parametrize("separate", [False, True])
def test_later_graphs_wait_for_the_replaced_run_of_one_that_is_kept(separate):
    play, graph, _, new = with_a_replaced_run(separate)
    play.finish(new)
    assert play.core.graphs[graph].reported
    play.submit()
    play.wait(3)
    assert [x.worker for x in play.stops(graph)] == [0] and len(play.runs) == 3
    play.wait(10)
    assert not (play.stops(graph) or play.failures()) and len(play.runs) >= 4


def test_graphs_that_have_ended_are_not_offered_to_workers_again():
    play = Play(2)
    play.holds_runs = True
    for _ in range(40):
        graph = play.submit(2)
        play.step(io.FromClient(1, [jobs.Forget(graph, [1])]))
        play.finish(next(run for run in play.runs if run[1:3] == (graph, 0)))
    play.core.step(play.now, [io.ClientRejoined(1, [])])
    assert len(play.core.graphs) == 40 and not play.core.runnable


def test_a_kill_that_is_asked_for_again_is_ended_by_a_late_answer(monkeypatch):
    play, orders = Play(1), []
    play.holds_runs = True
    graph = play.submit(separate=False)
    monkeypatch.setattr(play, "answer", lambda _, order: orders.append(order) or [])
    play.step(io.CancelRequested(graph), io.KillRequested(graph))
    play.step(io.KillRequested(graph))
    on_their_way = [x for x in orders if type(x) is control.Cancel]
    play.step(io.KillRequested(graph))
    assert on_their_way[-1].forced and play.stops(graph)
    play.step(io.FromWorker(1, [control.Stopped(graph, x.ticket) for x in on_their_way]))
    assert not play.stops(graph)
