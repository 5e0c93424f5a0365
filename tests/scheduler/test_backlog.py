"""The real core behind the real inbox. What waits there unread counts against no worker."""

from itertools import pairwise

import pytest

from tests.scheduler.stepping import joined
from tidegraph.core.scheduler import SchedulerCore
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.control import Ping, Pong
from tidegraph.runtime.scheduler.inbox import BATCH_COST, Inbox

WORKERS, STEP = range(1, 31), 0.1


def play(backlog, ahead=0, mute=(), seconds=60):
    """At 5 s, so many steps' worth of work arrives, behind the pongs of ``ahead`` workers.

    Gives the core, the workers that were ever silent or late, and the times of the pings.
    """
    core, inbox = SchedulerCore(io.SchedulerSettings()), Inbox(lambda: None)
    blamed, pinged = set(), []
    for worker in WORKERS:
        inbox.post(joined(worker))
    for now in (n * STEP for n in range(round(seconds / STEP))):
        orders = [x for x in core.step(now, inbox.take()[0]) if type(x) is io.ToWorker]
        pings = [(x.worker, m) for x in orders for m in x.messages if type(m) is Ping]
        pinged += [now] * bool(pings)
        for index, (worker, ping) in enumerate(pings):
            while backlog and now > 5 and index == ahead:
                backlog -= 1
                inbox.post(lambda: None, BATCH_COST)
            if worker not in mute:
                inbox.post(io.FromWorker(worker, [Pong(ping.sent, now, 0, 0)]))
        blamed |= core.silent | {w.id for w in core.workers.values() if w.lag}
    return core, blamed, pinged


@pytest.mark.parametrize("ahead", [0, 1, 24])
@pytest.mark.parametrize("backlog", [50, 200])
def test_nobody_is_blamed_and_pings_go_on(backlog, ahead):
    core, blamed, pinged = play(backlog, ahead)
    assert not blamed and list(core.workers) == list(WORKERS)
    assert max(b - a for a, b in pairwise(pinged)) < 2 * core.tick_seconds


def test_a_worker_that_is_silent_is_still_given_up():
    core, blamed, _ = play(200, mute=[7])
    assert blamed == {7} and set(WORKERS) - core.workers.keys() == {7}


def test_one_whose_link_is_not_being_read_is_not():
    core = SchedulerCore(io.SchedulerSettings())
    core.step(0.0, [joined(1), joined(2)])
    for now in range(1, 40):
        core.step(float(now), [io.Unread([1])])
    assert list(core.workers) == [1] and not core.silent
