"""A rechunk stays spread over healthy workers, whatever holds it up."""

from collections import Counter
from copy import deepcopy
from dataclasses import replace

from tidegraph.core.scheduler.safety import reports
from tidegraph.protocol.control import Assign, Returned, Unreachable
from tidegraph.protocol.scheduler_io import FromWorker, ToWorker
from tidegraph.sim.large import SCENARIOS, Scenario, run, simulate
from tidegraph.sim.large.graphs import Graph
from tidegraph.sim.large.scheduler import Scheduler

MB = 1_000_000


def watched(monkeypatch, stalls=()):
    """The tasks of each order that the first graph's workers get. Each stall lasts 3.3 s."""
    orders = []

    class Watched(Scheduler):
        def __init__(self, world):
            super().__init__(world)
            for when in stalls:
                world.at(when, self.stall)

        def stall(self):
            self._free_at, self._turn_at = self.world.now + 3.3, float("inf")
            self._turn_by(self._free_at)

        def _carry_out(self, instructions, leisurely):
            for order in (x for x in instructions if type(x) is ToWorker):
                own = (x for x in order.messages if type(x) is Assign and x.graph >> 32 == 1)
                orders.extend((order.worker, x.tasks) for x in own)
            super()._carry_out(instructions, leisurely)

    monkeypatch.setattr(run, "Scheduler", Watched)
    return orders


def test_the_schedulers_stalls_do_not_pile_the_splits_on_a_few_workers(monkeypatch):
    chunks, workers = 640, 16
    orders = watched(monkeypatch, stalls=[4.0, 7.8, 11.6, 15.4])
    busy = Scenario("tree4", 8 * 1500, users=8, workers=workers, memory=1000 * MB, seconds=0.05)
    own = replace(busy, shape="rechunk", tasks=4 * chunks, users=1, size=2 * MB, seconds=0.03)
    report = simulate(busy, lambda _, user: Graph(busy if user else own, user))
    placed = {task: worker for worker, tasks in orders for task in tasks if task < 2 * chunks}
    assert report.outcome == "ok"
    assert max(Counter(placed.values()).values()) < 2 * len(placed) / workers


def test_links_that_are_all_alike_are_never_called_slow():
    rechunk = Scenario("rechunk", 1000, workers=24, size=3 * MB, give_up=1000, seconds=0.01)
    report = simulate(replace(rechunk, slow_links=24, slow_rate=MB / 2))
    assert report.outcome == "ok"
    assert not report.counters.get("workers isolated") and not report.counters.get("values lost")


def test_idle_workers_take_merges_in_groups_that_share_their_reads(monkeypatch):
    chunks = 1500
    orders = watched(monkeypatch)
    rechunk = Scenario("rechunk", 4 * chunks, workers=11, size=chunks * 256, seconds=0.004)
    report = simulate(replace(rechunk, memory=8000 * MB, waves=((0.0, 0.9),), replace_after=12.5))
    stolen = [tasks for worker, tasks in orders if worker > 11]  # merges, and a reader of each
    assert report.outcome == "ok" and sum(map(len, stolen)) >= 6 * len(stolen) > 0


def test_the_first_workers_to_come_free_do_not_take_all_the_merges(monkeypatch):
    chunks, workers = 8000, 16
    orders = watched(monkeypatch)
    busy = Scenario("tree4", 1200, users=3, workers=workers, slots=4, seconds=0.5, link_rate=2.5e8)
    own = replace(busy, shape="rechunk", tasks=4 * chunks, users=1, size=MB, seconds=0.001)
    busy = replace(busy, memory=30_000 * MB)
    report = simulate(busy, lambda _, user: Graph(busy if user else own, user))
    late = [tasks for _, tasks in orders if tasks[0] > 2 * chunks]  # merges, and a reader of each
    assert report.outcome == "ok" and max(map(len, late)) < 1.2 * chunks / workers


def test_merges_that_come_back_together_cost_one_look_at_the_splits(monkeypatch):
    moments = []

    class Copied(Scheduler):
        def _carry_out(self, instructions, leisurely):
            for order in (x for x in instructions if type(x) is ToWorker):
                for x in order.messages:
                    if type(x) is Assign and len(x.parts) > 3 and not moments:
                        moments.append((deepcopy(self.core), order.worker, x))
            super()._carry_out(instructions, leisurely)

    monkeypatch.setattr(run, "Scheduler", Copied)
    simulate(Scenario("rechunk", 800, workers=4, size=MB, seconds=0.004))
    ((core, worker, order),) = moments
    g, looks, find = core.graphs[order.graph], [], reports._find_useless
    merges = [task for task in order.tasks if g.barriers_read_by(task)]
    returned = Returned(g.id, merges, [g.assignment[task] for task in merges])
    monkeypatch.setattr(reports, "_find_useless", lambda *x: looks.append(x) or find(*x))
    core.step(core.now, [FromWorker(worker, [Unreachable([worker % 4 + 1], [returned])])])
    assert len(looks) == 1 and core.counters["tasks handed back"] == len(merges)


def test_a_slow_scheduler_slows_a_night_by_no_more_than_it_must():
    night = replace(SCENARIOS["machines"], tasks=12_000, users=12, workers=16, task_cost=2e-4)
    usual, slow = (simulate(replace(night, scheduler_share=share)) for share in (1.0, 0.1))
    assert usual.outcome == slow.outcome == "ok"
    assert not slow.counters.get("workers isolated") and not slow.counters.get("values lost")
    assert 2 * usual.seconds < slow.seconds < 10 * usual.seconds
