"""Real packet loss between machines, which talk over TLS as they do off loopback."""

import sys
import time

import pytest

from tests.faults.network import ISOLATED, Network, require_namespaces
from tests.faults.rig import AMPLE, NO_STATE, PATIENCE, Outlasting, Stencil, each_form
from tests.support.waiting import eventually, holds_nothing
from tidegraph import GraphLost, SchedulerUnavailable

pytestmark = pytest.mark.slow

LEASE = 4.0


@pytest.fixture
def start(rig, rerun):
    """Gives the network, with the client's machine first, then the scheduler's, then workers'."""
    require_namespaces()

    def in_namespaces(lease, *options):
        if rerun(*ISOLATED):
            return None
        network = Network(rig)
        head = network.add_machine()
        rig.start(0, lease, f"--listen={head.address}:0", *options, within=head.within)
        for _ in range(3):
            rig.add_worker(within=network.add_machine().within)
        return network

    return in_namespaces


@pytest.mark.parametrize("cut", ["both ways", "deaf", "mute", "from the scheduler alone"])
def test_a_worker_is_partitioned_past_its_lease(rig, start, cut):
    if not (network := start(LEASE)):
        return
    client, head, victim, *peers = network.machines
    work = Stencil(rig)
    work.reach(4)
    if cut == "from the scheduler alone":
        victim.separate_from(head)
    elif cut != "mute":
        victim.stop_hearing(client, head, *peers)
    if cut in ("mute", "both ways"):
        for other in (client, head, *peers):
            other.stop_hearing(victim)
    work.allow(8)
    rig.await_state(rig.workers[0], "gone")
    work.finish()
    network.heal()
    rig.await_state(rig.workers[0], "active")
    Stencil(rig, salt="again").finish()


@each_form
def test_a_partition_shorter_than_the_lease_repeats_nothing(rig, form, start):
    if not (network := start(AMPLE)):
        return
    client, head, victim, *peers = network.machines
    work = Outlasting(rig, form)
    work.reach(4)
    victim.separate_from(client, head, *peers)
    work.allow(8)
    rig.await_state(rig.workers[0], "silent")
    network.heal()
    work.finish()


@each_form
def test_a_firewall_that_starts_rejecting_is_no_death(rig, form, start):
    """Declared dead while its lease still ran, the worker would go on starting tasks."""
    if not (network := start(AMPLE)):
        return
    _, head, victim, *_ = network.machines
    work = Outlasting(rig, form)
    work.reach(4)
    victim.reject(head)
    rig.await_state(rig.workers[0], "silent", "gone")
    time.sleep(AMPLE / 10)
    network.heal()
    work.finish()


@pytest.mark.parametrize("cut", ["one holder", "one way", "everyone"])
def test_workers_reach_the_scheduler_and_not_each_other(rig, start, cut):
    if not (network := start(AMPLE)):
        return
    client, _, first, second, third = network.machines
    work = Stencil(rig)
    work.reach(4)
    if cut == "one way":
        first.stop_hearing(client, second, third)
    else:
        first.separate_from(client, second, third)
    if cut == "everyone":
        second.separate_from(client, third)
        third.separate_from(client)
    work.finish()
    eventually(lambda: rig.count("bytes_relayed"))
    assert not rig.diary.repeats() and not rig.deaths()


def test_a_killed_worker_is_noticed_without_waiting_for_its_lease(rig, start):
    if not start(10 * PATIENCE):
        return
    work = Stencil(rig)
    work.reach(4)
    rig.workers[0].kill()
    work.finish()
    assert rig.deaths() == ["its process is gone"]


def test_the_scheduler_loses_every_worker_and_they_come_back(rig, start):
    if not (network := start(LEASE)):
        return
    _, head, *workers = network.machines
    work = Stencil(rig)
    work.reach(4)
    head.separate_from(*workers)
    work.allow(8)
    eventually(lambda: not rig.client.status().cluster.workers)
    network.heal()
    work.finish()


def test_a_client_that_cannot_reach_the_scheduler_is_told_so(rig, start):
    if not (network := start(LEASE, NO_STATE)):
        return
    work = Stencil(rig)
    work.reach(4)
    network.here.separate_from(network.machines[1])
    with pytest.raises(SchedulerUnavailable):
        rig.client.get({"x": (abs, -1)}, "x")
    with pytest.raises(GraphLost):
        work.job.result(PATIENCE)
    network.heal()
    work.allow(12)
    Stencil(rig, salt="again").finish()


def test_a_client_that_waits_for_a_restart_learns_that_it_was_the_one_cut_off(rig, start):
    if not (network := start(LEASE, f"--client-wait={LEASE}")):
        return
    work = Stencil(rig)
    work.reach(4)
    network.here.separate_from(network.machines[1])
    with pytest.raises(SchedulerUnavailable):
        rig.client.get({"x": (abs, -1)}, "x")
    eventually(lambda: "did not come back in time" in rig.messages(), PATIENCE)
    network.heal()
    with pytest.raises(GraphLost):
        work.job.result(PATIENCE)
    work.allow(12)
    Stencil(rig, salt="again").finish()


def test_the_graph_of_a_client_whose_machine_vanishes_is_released(rig, start):
    if not (network := start(LEASE)):
        return
    laptop = network.add_machine()
    program = (
        "import sys, time, tidegraph; "
        "tidegraph.Client(sys.argv[1]).get({'x': (time.sleep, 1000)}, 'x')"
    )
    script = rig.run_in_background(*laptop.within, sys.executable, "-c", program, rig.cluster_file)
    eventually(lambda: not holds_nothing(rig.client))
    laptop.separate_from(*network.machines[:-1])
    script.kill()
    eventually(lambda: holds_nothing(rig.client), PATIENCE)
