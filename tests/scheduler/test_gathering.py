"""Reports that wait for a later step are neither lost nor overtaken by what must follow them."""

import pickle
import random

import pytest
from msgspec.structs import replace

from tests.scheduler.stepping import Stepper
from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.policy.placement import windows
from tidegraph.core.scheduler.safety import membership
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io

GRAPHS, TASKS = 4 * tuning.GRAPHS_PER_STEP, 300


class Paced:
    """Many graphs on a paced scheduler. Each step hears of one more task of each."""

    def __init__(self, monkeypatch):
        monkeypatch.setattr(windows, "_size_units", lambda s: setattr(s.pool, "pace", 0.025))
        self.stepper, self.now, self.owed = Stepper(120, checkpoint_seconds=0), 0.0, {}
        self.core, tasks = self.stepper.core, {("x", i): (abs, i) for i in range(TASKS - 1)}
        for user in range(GRAPHS):
            self.stepper.submit(f"user{user}", tasks | {"all": (len, list(tasks))}, "all")
        self.step(*self.stepper.stimuli)
        while len(self.core.unrecorded) <= 2 * tuning.GRAPHS_PER_STEP:
            self.report()
        self.last = self.core.graphs[next(reversed(self.core.unrecorded))]
        self.sender, self.waiting = self.core.unrecorded[self.last.id].reports[0]

    def step(self, *stimuli):
        self.now += 0.001
        assert self.now < 2
        for sent in self.core.step(self.now, stimuli):
            for order in getattr(sent, "messages", ()):
                if isinstance(order, control.Assign):
                    for name, task in enumerate(order.tasks, order.first):
                        report = control.Finished(order.graph, [task], [name], [9], [1], [10**5])
                        queue = self.owed.setdefault(order.graph, [])
                        queue.append(io.FromWorker(sent.worker, [report]))

    def report(self):
        self.step(*[queue.pop(0) for queue in self.owed.values() if queue])

    def finish(self):
        while any(g.has_work for g in self.core.graphs.values()):
            self.report()


@pytest.fixture
def paced(monkeypatch):
    return Paced(monkeypatch)


def test_every_report_counts_once(paced):
    paced.finish()
    assert paced.core.finished == GRAPHS * TASKS


def test_the_core_asks_for_steps_until_none_waits(paced):
    for _ in range(GRAPHS // tuning.GRAPHS_PER_STEP):
        assert not paced.core.unrecorded or paced.core.wake_at <= paced.now + tuning.PACE_SECONDS
        paced.step()
    assert not paced.core.unrecorded


def test_a_workers_other_news_follows_its_reports(paced):
    paced.step(io.FromWorker(paced.sender.id, [control.StatusChanged(control.Status.PAUSED)]))
    assert paced.last.state[paced.waiting.tasks[0]] == DONE


@pytest.mark.parametrize("event", ["death", "restart"])
def test_all_are_recorded_before(paced, event):
    core = pickle.loads(pickle.dumps(paced.core))
    due = core.finished + sum(batch.tasks for batch in core.unrecorded.values())
    news = io.WorkerExited(paced.sender.id) if event == "death" else io.Restarted(core.settings)
    core.step(paced.now, [news])
    assert core.finished == due


def test_the_report_of_a_worker_that_was_given_up_meanwhile_is_stale(paced):
    membership.dismiss(paced.core, paced.sender, "its lease ended")
    membership.broadcast_deaths(paced.core)
    paced.step(io.WorkerExited(0))
    assert paced.last.state[paced.waiting.tasks[0]] != DONE
    assert paced.core.counters["stale Finished"]
    paced.finish()


@pytest.mark.parametrize("harmless", [True, False])
def test_the_reports_of_a_graph_that_was_closed_meanwhile_are_stale(paced, harmless):
    """Unless it is harmless, it stays for the runs that its workers have yet to stop."""
    paced.last.harmless, done = harmless, paced.last.tally.done
    paced.step(io.FromClient(paced.last.client, [jobs.Close(paced.last.id)]))
    assert paced.last.id in paced.core.unrecorded
    assert (paced.last.id not in paced.core.graphs) == harmless
    paced.finish()
    assert not paced.core.unrecorded and paced.last.tally.done == done
    assert not any(w.load.runs for w in paced.core.workers.values())


def test_a_small_graphs_output_does_not_wait_for_a_step_with_budget_to_spare(paced):
    core, paced.stepper.stimuli = paced.core, []
    small = paced.stepper.submit("ada", {"only": (abs, 1)}, "only")
    paced.step(*paced.stepper.stimuli)
    while small.id not in paced.owed:
        paced.report()
    core.settings = replace(core.settings, slice_size=20)
    (taker,) = paced.owed.pop(small.id)
    back = control.Returned(small.id, [0], taker.messages[0].assignments)
    flood = [report for queue in paced.owed.values() for report in queue]
    paced.step(*flood)
    paced.now += tuning.BALANCE_SECONDS
    small.user.share.clock = core.pool.share.front + 1e6  # so that it is not first in line
    paced.step(io.FromWorker(taker.worker, [back]))
    assert core.budget <= 0
    assert small.id in paced.owed


@pytest.mark.parametrize("seed", range(5))
def test_stale_messages_change_no_decision_while_reports_gather(paced, seed):
    rng, twin, heard = random.Random(seed), pickle.loads(pickle.dumps(paced.core)), []
    step, count = paced.core.step, 0

    def both(now, stimuli):
        nonlocal count
        mixed = list(stimuli)
        for old in rng.sample(heard, min(3, len(heard))):
            (x,), worker = old.messages, old.worker
            if (g := twin.graphs[x.graph]).state[x.tasks[0]] >= DONE:
                about = g.id, x.tasks, x.assignments
                kinds = x, control.Returned(*about), control.Stopped(g.id, 1 << 20)
                stale = rng.choice([*kinds, control.Failed(*about, control.Failure.RAISED, 0)])
                mixed.insert(rng.randint(0, len(mixed)), io.FromWorker(worker, [stale]))
                count += bool(twin.unrecorded)
        heard.extend(stimuli)
        decided = step(now, stimuli)
        assert decided == twin.step(now, mixed)
        return decided

    paced.core.step = both
    paced.finish()
    assert count > 100
