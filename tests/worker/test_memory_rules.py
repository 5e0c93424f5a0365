"""The cores alone: whom they blame for memory, and what they do about a disk that hangs."""

import pytest

from tests.scheduler.stepping import Stepper
from tidegraph.core.scheduler.tuning import SLOW_DISK_LAG
from tidegraph.core.worker import WorkerCore
from tidegraph.protocol import control, scheduler_io
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.control import Failure
from tidegraph.protocol.names import ALONE, SPLIT

LIMIT = 1_000_000


def worker_running(flags):
    core = WorkerCore(io.WorkerSettings(1, 1, LIMIT, 15.0, False))
    assign = control.Assign(7, 1, [0], [flags], [0], [], [], [])
    core.step(0, [io.FromScheduler([control.Ping(0.0, 0.0), assign])])
    return core


def failures(instructions):
    reports = [m for each in instructions if type(each) is io.Report for m in each.messages]
    return [(m.failure, m.amount) for m in reports if type(m) is control.Failed]


@pytest.mark.parametrize(("flags", "why"), [(0, Failure.CROWDED), (ALONE, Failure.OUT_OF_MEMORY)])
def test_a_run_whose_executor_overflows_before_it_starts_is_counted(flags, why):
    core = worker_running(flags)
    assert io.KillExecutor(0, 0) in core.step(1, [io.MemorySampled(LIMIT // 2, [LIMIT], [0])])
    assert failures(core.step(2, [io.ExecutorDied(0, 0, 0, -9)])) == [(why, 3 * LIMIT // 2)]


def test_an_argument_that_cannot_fit_is_not_the_tasks_exception():
    core = worker_running(0)
    assert io.KillExecutor(0, 0) in core.step(1, [io.Overran(0, 0, 1, 2 * LIMIT)])
    assert failures(core.step(2, [io.ExecutorDied(0, 0, 1, -9)])) == [(Failure.TOO_BIG, 2 * LIMIT)]


@pytest.mark.parametrize("replaceable", [True, False])
def test_only_what_can_be_replaced_is_written_off_for_a_stall(replaceable):
    cluster = Stepper(1)
    g = cluster.submit("ada", {"x": (abs, 1)}, ["x"])
    g.attempts.losable_writes = not replaceable
    cluster.step(1, lambda _: 1)
    for report in cluster.stimuli[0].messages:
        if type(report) is control.Finished:
            report.sizes = [1_000_000]
    cluster.step(2, lambda _: 1)
    stalled = control.Dropped(g.id, [0], [g.assignment[0]], stalled=True)
    cluster.stimuli.append(scheduler_io.FromWorker(1, [stalled]))
    cluster.step(3, lambda _: 1)
    assert cluster.core.counters["values lost"] == replaceable


def test_splits_stay_in_memory_while_there_is_room_and_then_the_new_ones_are_written():
    core, spilled = worker_running(SPLIT), []
    for name in range(1, 13):
        following = control.Assign(7, name + 1, [name], [SPLIT], [0], [], [], [])
        made = io.Executed(0, 0, [name], [LIMIT // 20], [name], [1], [])
        instructions = core.step(name / 100, [made, io.FromScheduler([following])])
        spilled += [v for each in instructions if type(each) is io.Spill for v in each.values]
    assert spilled == [9, 10, 11, 12]


@pytest.mark.parametrize(("spares", "spills"), [(0, True), (LIMIT // 5, False)])
def test_spare_segments_push_no_value_out(spares, spills):
    core = worker_running(0)
    core.step(1, [io.Executed(0, 0, [1], [LIMIT // 2], [1], [1], [])])
    instructions = core.step(2, [io.MemorySampled(LIMIT // 5, [0], [0], spares=spares)])
    assert any(type(each) is io.Spill for each in instructions) == spills


@pytest.mark.parametrize(("writes_a_second", "is_slow"), [(20, False), (2, True)])
def test_a_disk_that_is_always_busy_with_tiny_spills_is_judged_by_their_time(
    writes_a_second, is_slow
):
    core, spills, lags = worker_running(0), [], []
    core.step(0, [io.MemorySampled(LIMIT * 6 // 10, [0], [0])])
    for name in range(1, 6 * writes_a_second):
        now = name / writes_a_second
        orders = [control.Assign(7, name + 1, [name], [0], [0], [], [], [])]
        orders += [control.Ping(now, now)] * (name % writes_a_second == 0)
        stimuli = [io.Executed(0, 0, [name], [1000], [name], [1], []), io.FromScheduler(orders)]
        stimuli += [io.Spilled(spills.pop(), True)] if spills else []
        for each in core.step(now, stimuli):
            spills += [each.spill] if type(each) is io.Spill else []
            reports = each.messages if type(each) is io.Report else []
            lags += [x.disk_lag for x in reports if type(x) is control.Pong]
    assert core.spilled and (max(lags) > SLOW_DISK_LAG) == is_slow
