"""A worker's core alone: which slot a batch gets, and when it gets one more."""

import pytest

from tidegraph.core.worker import WorkerCore
from tidegraph.core.worker.side_slots import PATIENCE, STALLED_SECONDS
from tidegraph.protocol import control
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import graph_id
from tidegraph.protocol.scheduler_io import WakeAt

MEMORY = 1 << 30


class Bench:
    """Two slots. Each graph has one task, whose run has the graph's number."""

    def __init__(self):
        self.core = WorkerCore(io.WorkerSettings(1, 2, MEMORY, 1000.0))
        self.slots, self.last, self.now, self.wake_at = {}, 0, 0.0, 0.0
        self.step(io.FromScheduler([control.Ping(0.0, 0.0)]))

    def step(self, *stimuli):
        for order in self.core.step(self.now, stimuli):
            if isinstance(order, io.Execute):
                self.slots.update(dict.fromkeys(order.assignments, order.slot))
            elif isinstance(order, WakeAt):
                self.wake_at = order.time

    def assign(self, user, **terms):
        self.last += 1
        graph = graph_id(ord(user), self.last)
        order = control.Assign(graph, self.last, [0], [0], [0], [], [], [], user=user, **terms)
        self.step(io.FromScheduler([order]))
        return self.last

    def finish(self, name, micros=100):
        self.step(io.Executed(self.slots.pop(name), 0, [name], [9], [1], [micros], []))

    def wait(self, seconds=PATIENCE):
        self.now += seconds
        self.step()


@pytest.fixture
def full():
    bench = Bench()
    bench.assign("a")
    bench.assign("a")
    return bench


def test_a_prompt_graph_waits_only_briefly_behind_long_runs(full):
    plain, prompt = full.assign("b"), full.assign("c", prompt=True)
    assert (set(full.slots), full.wake_at) == ({1, 2}, PATIENCE)
    full.wait()
    assert full.slots[prompt] == 2
    full.finish(prompt)
    full.wait()
    assert plain not in full.slots


def test_a_slot_that_comes_free_meanwhile_is_used_instead(full):
    prompt = full.assign("b", prompt=True)
    full.finish(1)
    full.wait()
    assert full.slots[prompt] < 2 == len(full.core.slots)


def test_there_are_two_and_one_for_a_user(full):
    first, second, third, fourth = (full.assign(user, prompt=True) for user in "bbcd")
    full.wait()
    assert set(full.slots) == {1, 2, first, third}
    full.finish(third)
    assert set(full.slots) == {1, 2, first, fourth}
    full.finish(first)
    full.wait()
    assert set(full.slots) == {1, 2, second, fourth}


def test_a_user_whose_runs_were_long_has_none_until_some_are_brief(full):
    long = full.assign("b", prompt=True)
    full.wait()
    full.finish(long, 1_000_000)
    brief = full.assign("b", prompt=True)
    full.wait()
    assert brief not in full.slots
    full.finish(1)
    full.finish(brief)
    full.assign("a")
    later = full.assign("b", prompt=True)
    full.wait()
    assert full.slots[later] == 2


@pytest.mark.parametrize(
    ("terms", "starts"),
    [
        ({"slots": 1}, False),
        ({"needs": {0: {"gpu": 1.0}}, "resources": {"gpu": 1.0}}, False),
        ({"readers": [0], "micros": [200_000]}, False),
        ({"readers": [0], "micros": [0]}, False),
        ({"readers": [0], "micros": [2000]}, True),
    ],
)
def test_caps_needs_and_slow_work_on_large_values_keep_to_the_usual_slots(full, terms, starts):
    prompt = full.assign("b", prompt=True, **terms)
    full.wait()
    assert (prompt in full.slots) is starts


def test_a_worker_that_is_short_of_memory_has_none(full):
    full.step(io.MemorySampled(int(0.78 * MEMORY), [0, 0], [0, 0]))
    prompt = full.assign("b", prompt=True)
    full.wait()
    assert prompt not in full.slots


def test_nor_has_one_whose_own_slots_stand_still(full):
    full.wait(STALLED_SECONDS)
    prompt = full.assign("b", prompt=True)
    full.wait()
    assert prompt not in full.slots


@pytest.mark.parametrize("user", "ab")
def test_a_client_gets_the_free_slot_that_has_its_executor(user):
    bench = Bench()
    runs = {x: bench.assign(x) for x in "ab"}
    own = bench.slots[runs[user]]
    for name in runs.values():
        bench.finish(name)
    again = bench.assign(user)
    assert bench.slots[again] == own
