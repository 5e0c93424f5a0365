"""Links that drop, stall, lag and corrupt, through a proxy that works on any machine."""

import os
import random
import time

import dask.array as da
import numpy as np
import pytest

from tests.faults.rig import AMPLE, BRIEF, PATIENCE, Outlasting, Stencil, each_form
from tests.support.waiting import eventually
from tidegraph.runtime.executor.files.recording import unrecorded

slow = pytest.mark.slow


@pytest.mark.parametrize("fault", ["cut", pytest.param("hold", marks=slow)])
@each_form
def test_a_link_that_drops_for_less_than_the_lease_repeats_nothing(rig, form, fault):
    rig.start(1)
    worker = rig.add_worker(link=True)
    work = Outlasting(rig, form)
    for layer in (3, 7):
        work.reach(layer)
        work.allow(layer + 2)
        getattr(worker.link, fault)()
        rig.await_state(worker, "silent", "gone")
        worker.link.heal()
        rig.await_state(worker, "active")
    work.finish()


@slow
@each_form
def test_a_dropped_link_is_no_death_for_a_worker_whose_port_is_closed_to_the_scheduler(rig, form):
    rig.start(1)
    worker = rig.add_worker("--listen=127.0.0.1:0", "--advertise=127.0.0.2", link=True)
    work = Outlasting(rig, form)
    work.reach(4)
    worker.link.cut()
    rig.await_state(worker, "silent", "gone")
    time.sleep(AMPLE / 10)
    worker.link.heal()
    work.finish()


@slow
@pytest.mark.parametrize("fault", ["cut", "hold"])
def test_a_clients_link_drops_for_less_than_the_lease(rig, fault):
    rig.start(2)
    link, cluster_file = rig.proxied_file()
    work = Stencil(rig, client=rig.connect(cluster_file))
    work.reach(4)
    getattr(link, fault)()
    work.allow(12)
    eventually(lambda: rig.client.status().cluster.graphs[0].state == "done")
    link.heal()
    work.finish()
    assert not rig.diary.repeats()


@slow
@pytest.mark.parametrize("ways", [["up"], ["down"], ["up", "down"]], ids="+".join)
def test_a_worker_is_cut_off_for_longer_than_the_lease(rig, ways):
    rig.start(2, BRIEF)
    worker = rig.add_worker(link=True)
    work = Stencil(rig)
    work.reach(4)
    for way in ways:
        getattr(worker.link, way).allowance = 0
    work.allow(8)
    rig.await_state(worker, "gone")
    work.reach(9)
    worker.link.heal()  # all that it said meanwhile arrives now
    rig.await_state(worker, "active")
    work.finish()


@slow
def test_late_replies_race_with_stealing_and_deaths(rig):
    rig.start(3)
    late = rig.add_workers(3, link=True)
    work = Stencil(rig, width=24, depth=8, size=1000)
    work.reach(1)
    for worker, seconds in zip(late, (1, 4, 10), strict=True):
        worker.link.up.delay = seconds
    late[0].link.down.delay = 1
    for layer, victim in (3, rig.workers[0]), (5, late[1]):
        work.reach(layer)
        work.allow(layer + 1)
        victim.kill()
    work.finish()
    assert rig.count("retractions")


@slow
def test_a_worker_dies_while_its_reports_are_still_on_their_way(rig):
    """Late workers are soon passed over, so here each has a run before its link turns late."""
    rig.start(3)
    late = rig.add_workers(3, link=True)
    work = Stencil(rig, width=24, depth=8, size=1000)
    work.reach(3)

    def waiting():
        return {run.worker: run.key for run in rig.diary.runs("layer3")}

    eventually(lambda: len(waiting()) == len(rig.workers))
    doomed_key, retractions = waiting()[late[2].pid], rig.count("retractions")
    for worker, seconds in zip(late, (1, 4, 10), strict=True):
        worker.link.up.delay = seconds
    late[0].link.down.delay = 1
    work.allow(5)
    time.sleep(0.5)
    for victim in rig.workers[0], late[2]:
        victim.kill()
    work.finish()
    assert doomed_key in rig.diary.repeats() and len(rig.deaths()) == 2
    assert rig.count("retractions") > retractions


@slow
def test_a_late_worker_has_no_part_in_a_deep_graph_until_it_catches_up(rig):
    rig.start(2)
    worker = rig.add_worker(link=True)

    def takes_part(salt):
        before = len(rig.diary.runs())
        Stencil(rig, salt=salt).finish()
        return worker.pid in {run.worker for run in rig.diary.runs()[before:]}

    worker.link.up.delay = 5
    rig.await_state(worker, "late")
    assert not takes_part("late")
    worker.link.heal()
    rig.await_state(worker, "active")
    assert takes_part("prompt") and not rig.deaths()


@pytest.mark.parametrize("fault", [pytest.param("hold", marks=slow), "cut"])
def test_a_holder_that_only_the_scheduler_can_reach(rig, fault):
    rig.start(1)
    holder = rig.add_worker(port=True)
    work = Stencil(rig)
    work.reach(3)
    getattr(holder.port, fault)()
    work.finish()
    eventually(lambda: rig.count("bytes_relayed"))
    assert not rig.diary.repeats() and not rig.deaths()


class Damage:
    """Spoils about one chunk in ``odds``, and counts how often it has."""

    def __init__(self, kind: str, odds: int) -> None:
        self.done = 0
        self._kind, self._odds, self._random = kind, odds, random.Random(0)

    def __call__(self, data: bytes) -> bytes | None:
        if self._random.randrange(self._odds):
            return data
        self.done += 1
        at = self._random.randrange(len(data))
        if self._kind == "flipped":
            return data[:at] + bytes([data[at] ^ 1 << at % 8]) + data[at + 1 :]
        return data[:at] if self._kind == "shortened" else None


@pytest.mark.parametrize(
    "kind", ["flipped", pytest.param("shortened", marks=slow), pytest.param("cut", marks=slow)]
)
def test_damaged_transfers_are_fetched_again(rig, kind):
    rig.start()
    damage = Damage(kind, odds=6)
    for worker in rig.add_workers(2, port=True):
        worker.port.down.tamper = damage
    Stencil(rig, size=200_000).finish()
    assert damage.done
    assert not rig.diary.repeats() and not rig.deaths()


@slow
@pytest.mark.parametrize("kind", ["flipped", "shortened", "cut"])
@each_form
def test_damaged_control_streams_lose_nothing(rig, form, kind):
    rig.start()
    link, cluster_file = rig.proxied_file()
    work = Outlasting(rig, form, client=rig.connect(cluster_file))
    damage = Damage(kind, odds=25)
    for each in [link, *(worker.link for worker in rig.add_workers(2, link=True))]:
        each.up.tamper = each.down.tamper = damage
    work.finish()
    assert damage.done


@slow
def test_a_worker_that_no_peer_can_reach_is_done_without_until_they_can(rig):
    rig.start(0, BRIEF)
    for number in range(4):
        rig.add_worker(f"--machine=sound-{number}", "--no-share-memory")
    walled = rig.add_worker("--machine=walled", "--no-share-memory", port=True)
    work = Stencil(rig, size=100_000)
    work.reach(3)
    walled.port.hold()
    work.allow(6)
    rig.await_state(walled, "isolated")
    work.finish()
    Stencil(rig, salt="without", size=100_000).finish()
    assert rig.view(walled).state == "isolated"
    walled.port.heal()
    rig.await_state(walled, "active")
    assert not rig.deaths()


@slow
def test_a_worker_on_a_slow_link_is_named_and_done_without_until_it_is_quick(rig):
    def load(block, arrived):
        """Every worker makes some."""
        with unrecorded():  # or it would be a writer, whose values are not given up
            (arrived / str(os.getppid())).touch()
        while len(list(arrived.iterdir())) < 5:
            time.sleep(0.01)
        return block

    rig.start(0)
    for number in range(4):
        rig.add_worker(f"--machine=sound-{number}", "--no-share-memory")
    sick = rig.add_worker("--machine=sick", "--no-share-memory", port=True)
    sick.port.down.rate = 600e3  # each of its chunks would take half a minute
    (arrived := rig.folder / "arrived").mkdir()
    rows = da.arange(10, chunks=1)[:, None] * da.ones((10, 2_000_000), chunks=(1, -1))
    columns = rows.map_blocks(load, arrived, meta=rows._meta).rechunk((-1, 200_000))
    total = columns.map_blocks(np.sort, axis=0)[-1].sum()
    assert rig.client.submit(total).result(PATIENCE) == 9 * 2_000_000
    assert rig.count("isolated values given up") and rig.view(sick).state == "slow"
    sick.port.heal()
    rig.await_state(sick, "active")
    assert not rig.deaths()
