"""When executors are slow to start again, a client keeps its slot for several times as long."""

from itertools import groupby

import pytest

from tests.bugs.marks import expect, open_bug
from tests.support.loops import on_loop
from tests.worker import rig
from tidegraph.core.worker import WorkerCore, tenure
from tidegraph.protocol import control
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import ALONE, client_of, graph_id

TASKS, SECONDS = 200, 0.1


class Bench:
    """One slot, with room for no idle executor, and a queue of each user's tasks."""

    def __init__(self, users, start):
        self.core = WorkerCore(io.WorkerSettings(1, 1, 1 << 30, 1000.0))
        self.now, self.start, self.clients = 0.0, start, [0]
        self.step(io.FromScheduler([control.Ping(0.0, 0.0)]))
        for user in range(users):
            columns = list(range(TASKS)), [ALONE] * TASKS, [0] * TASKS, [], [], []
            order = control.Assign(
                graph_id(1 + user, 1), 1 + user * TASKS, *columns, user=f"{user}"
            )
            self.step(io.FromScheduler([order]))

    def step(self, *stimuli):
        orders = self.core.step(self.now, stimuli)
        self.batch = next((x for x in orders if isinstance(x, io.Execute)), vars(self).get("batch"))
        return orders

    def turns(self, batches):
        """How many batches each client had in a row."""
        for _ in range(batches):
            self.clients.append(client_of(self.batch.graph))
            is_new = self.clients[-1] != self.clients[-2]
            self.now += (took := SECONDS + self.start * is_new)
            columns = self.batch.assignments, [9], [1], [int(1e6 * took)], []
            self.step(io.Executed(0, 0, *columns, restarted=is_new and self.start > 0))
        return [len(list(run)) for _, run in groupby(self.clients[-batches:])][1:-1]

    def told(self):
        orders = self.step(io.FromScheduler([control.Ping(self.now, self.now)]))
        reports = [m for x in orders if isinstance(x, io.Report) for m in x.messages]
        return next(m.tenure for m in reports if isinstance(m, control.Pong))


def test_clients_take_turns_by_the_batch_while_none_has_to_start_again():
    bench = Bench(2, start=0.0)
    assert set(bench.turns(100)) == {1}
    assert bench.told() == 0


def test_slow_restarts_lengthen_turns_until_they_stop():
    bench = Bench(2, start=0.6)
    bench.turns(100)
    assert all(20 <= turn <= 35 for turn in bench.turns(150) or [0])
    assert bench.told() == pytest.approx(tenure.RATIO * 0.6, abs=0.3)
    bench.start = 0.0
    bench.now += tenure.LASTS_SECONDS
    assert (set(bench.turns(20)), bench.told()) == ({1}, 0)


def test_many_users_have_shorter_turns_so_that_none_waits_long():
    bench = Bench(8, start=0.6)
    bench.turns(100)
    assert all(4 <= turn <= 7 for turn in bench.turns(100) or [0])


@open_bug("H670: every user must have a turn within 10 s")
def test_slots_mostly_work_however_many_users_there_are():
    bench = Bench(16, start=1.0)
    bench.turns(100)
    began = bench.now
    bench.turns(100)
    expect(0.5 * (bench.now - began) < 100 * SECONDS, "slots mostly start executors")


def test_one_long_first_task_is_not_taken_for_a_slow_start():
    bench = Bench(2, start=0.01)
    for bench.start in [0.01, 0.01, 5.0] * 10:
        bench.turns(1)
    assert bench.told() == 0


@on_loop
async def test_only_an_executor_that_replaces_an_evicted_one_is_a_restart():
    async def is_restart(client):
        await bench.call(int, client=client)
        return any(news.restarted for news in bench.news if isinstance(news, io.Executed))

    async with rig.Bench() as bench:
        assert [await is_restart(client) for client in (1, 2, 1, 2)] == [False] * 4
        bench.executors.shrink_to(0)
        assert [await is_restart(client) for client in (1, 1, 2, 3)] == [True, *[False] * 3]
