"""A worker's core alone: what it holds back for resources and for slots."""

from tidegraph.core.worker import WorkerCore
from tidegraph.core.worker.needs import COLLECTING_SECONDS
from tidegraph.protocol import control
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import ALONE
from tidegraph.protocol.resources import SLOTS
from tidegraph.protocol.scheduler_io import WakeAt


class Bench:
    def __init__(self):
        self.core = WorkerCore(io.WorkerSettings(1, 4, 1 << 30, 1000.0))
        self.running, self.last, self.now = {}, 0, 0.0
        self.step(io.FromScheduler([control.Ping(0.0, 0.0)]))

    def step(self, *stimuli):
        for order in self.core.step(self.now, stimuli):
            if isinstance(order, io.Execute):
                self.running.update(dict.fromkeys(order.assignments, order))
            elif isinstance(order, WakeAt):
                self.wake_at = order.time

    def assign(self, graph, count, need=None, pin=None):
        tasks = list(range(self.last + 1, self.last + 1 + count))
        order = control.Assign(graph, tasks[0], tasks, [ALONE] * count, [0] * count, [], [], [])
        if need or pin:
            order.needs, order.pin = dict.fromkeys(tasks, need) if need else {}, pin or {}
            order.resources = {"a": 2.0, SLOTS: 4.0}
        self.last += count
        self.step(io.FromScheduler([order]))

    def finish(self, *names):
        for name in names:
            self.step(io.Executed(self.running.pop(name).slot, 0, [name], [9], [1], [1], []))
        return set(self.running)


def test_a_pinned_graph_keeps_to_the_amount_and_starves_no_larger_need():
    bench = Bench()
    bench.assign(1, 6, pin={"a": 1.0})
    bench.assign(2, 1, need={"a": 2.0})
    bench.assign(3, 1)
    assert bench.finish() == {1, 2, 8}
    assert bench.finish(1, 2) == {3, 8}
    assert bench.finish(3) == {7, 8}
    assert bench.finish(7) == {4, 5, 8}


def test_slots_are_kept_for_a_task_of_several_cores_and_then_taken_by_it():
    bench = Bench()
    bench.assign(1, 3)
    bench.assign(2, 1, need={SLOTS: 3.0})
    bench.assign(3, 5)
    assert bench.finish(1) == {2, 3}
    assert bench.finish(2) == {3, 4}
    assert (bench.running[3].cores, bench.running[4].cores) == (1, 3)
    assert bench.finish(3) == {4, 5}
    assert bench.finish(4) == {5, 6, 7, 8}


def test_a_long_task_keeps_no_slots_idle_for_long():
    bench = Bench()
    bench.assign(1, 2)
    bench.assign(2, 1, need={SLOTS: 4.0})
    bench.assign(3, 1)
    assert (bench.finish(), bench.wake_at) == ({1, 2}, COLLECTING_SECONDS)
    bench.now = bench.wake_at
    bench.step()
    assert bench.finish(1, 2) == {3}
    assert bench.finish(3) == {4}


def test_nor_does_a_long_task_of_several_cores():
    bench = Bench()
    bench.assign(1, 1, need={SLOTS: 3.0})
    bench.assign(2, 1, need={SLOTS: 2.0})
    assert (bench.finish(), bench.wake_at) == ({1}, COLLECTING_SECONDS)
    bench.now = bench.wake_at
    bench.step()
    assert bench.finish() == {1, 2}
