"""After a restart, effects wait for every worker that lost steps could have given work to."""

import pytest

from tests.scheduler.stepping import Stepper
from tidegraph.core.scheduler.tuning import ARRIVAL_SECONDS, SILENT_TICKS
from tidegraph.protocol import control
from tidegraph.protocol import scheduler_io as io


class Cluster:
    """Worker 1 is sound throughout."""

    def __init__(self):
        stepper = Stepper(3, durable=True)
        self.core, self.graph = stepper.core, stepper.submit("ada", {"x": (print, 1)}, "x")

    def tick(self, count, *answering):
        for _ in range(count):
            self.core.step(now := self.core.tick_at, [])
            pong = control.Pong(now, now, 0, 0, [])
            self.core.step(now, [io.FromWorker(x, [pong]) for x in (1, *answering)])

    def restart(self):
        self.core.step(self.core.now, [io.Restarted(self.core.settings)])
        self.bring_back(1)

    def bring_back(self, worker):
        inventory = control.Inventory(self.core.now, control.Status.ACTIVE, [], 0.0, [], [])
        return self.core.step(self.core.now, [io.FromWorker(worker, [inventory])])

    def waits_after_a_restart(self):
        self.restart()
        self.core.step(self.core.now + ARRIVAL_SECONDS, [])
        return self.graph.unaccounted


@pytest.mark.parametrize(("ticks", "waits"), [(SILENT_TICKS, True), (SILENT_TICKS + 1, False)])
def test_for_those_that_were_not_yet_silent(ticks, waits):
    (cluster := Cluster()).tick(ticks)
    assert cluster.waits_after_a_restart() == waits


def test_for_one_that_answered_beside_one_that_was_silent():
    (cluster := Cluster()).tick(SILENT_TICKS + 1, 2)
    assert cluster.waits_after_a_restart()
    cluster.bring_back(2)
    assert not cluster.graph.unaccounted


def test_for_those_that_have_been_silent_only_since_an_earlier_restart():
    (cluster := Cluster()).restart()
    cluster.tick(SILENT_TICKS + 2)
    assert cluster.waits_after_a_restart()


def test_for_one_that_was_silent_but_has_returned_since():
    (cluster := Cluster()).tick(SILENT_TICKS + 1)
    assert not cluster.waits_after_a_restart()
    assert io.Sync() in cluster.bring_back(2)
    assert cluster.waits_after_a_restart()
