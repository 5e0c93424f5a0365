"""Every connection goes through the scheduler's second process, and that process is harmed."""

import contextlib
import os
import signal
import socket

import numpy as np
import psutil
import pytest

from tests.faults.rig import AMPLE, NO_SPARES, NO_STATE, PATIENCE, Outlasting, Stencil, each_form
from tests.support.waiting import eventually, is_running
from tidegraph import GraphLost
from tidegraph.net.acceptor import MAX_STRANGERS
from tidegraph.net.mux.transports import MOST_FAILURES
from tidegraph.net.sockets import raise_file_limit, split_address

SWITCHED = "--direct-connections=0"


def multiplexer(rig):
    return rig.client.status().driver.multiplexer_pid


def start(rig, workers, lease, *options):
    """Workers come once it is answering, since the scheduler does not wait long for it."""
    rig.start(0, lease, SWITCHED, *options)
    pid = multiplexer(rig)
    rig.add_workers(workers)
    return pid


def accepted_by(pid, rig):
    port = int(rig.client.status().driver.address.rpartition(":")[2])
    sockets = psutil.Process(pid).net_connections()
    return sum(s.laddr.port == port and s.status == psutil.CONN_ESTABLISHED for s in sockets)


@pytest.mark.parametrize("tls", ["--tls", "--no-tls"])
def test_many_windows_of_data_cross_it_each_way(rig, tls):
    pid = start(rig, 2, AMPLE, tls)
    assert (accepted_by(pid, rig), accepted_by(rig.scheduler.pid, rig)) == (3, 0)
    data = np.random.default_rng(1).bytes(30_000_000)
    graph = {("part", i): (lambda whole, i: whole[i::5000][:999], "data", i) for i in range(5000)}
    parts = rig.client.get(graph | {"data": data}, list(graph))
    assert list(parts) == [data[i::5000][:999] for i in range(5000)]


def test_it_keeps_no_more_strangers_than_the_scheduler_would(rig):
    rig.start(0, AMPLE, SWITCHED, "--tls")
    process, address = psutil.Process(multiplexer(rig)), rig.client.status().driver.address
    raise_file_limit()
    with contextlib.ExitStack() as stack:
        for _ in range(2 * MAX_STRANGERS):
            stack.enter_context(socket.create_connection(split_address(address))).send(b"\x16")
            assert process.num_fds() < 1.5 * MAX_STRANGERS
        assert rig.connect().status()


def test_a_small_cluster_has_none(rig):
    rig.start(2)
    assert not multiplexer(rig)


@pytest.mark.slow
@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
@each_form
def test_losing_it_again_and_again_costs_no_worker_and_no_value(rig, form, harm):
    start(rig, 3, AMPLE, NO_SPARES, "--tls")
    work = Outlasting(rig, form)
    for failure in range(1, MOST_FAILURES + 1):
        work.reach(3 * failure)
        os.kill(pid := multiplexer(rig), harm)
        work.allow(3 * failure + 1)
        eventually(lambda pid=pid: not is_running(pid), PATIENCE)
    work.finish()
    assert not multiplexer(rig), "the scheduler should have given up on it"


@pytest.mark.slow
def test_it_is_not_blamed_for_the_schedulers_freeze(rig):
    rig.start(2, 3, SWITCHED)
    work, pid = Stencil(rig), multiplexer(rig)
    work.reach(4)
    os.kill(rig.scheduler.pid, signal.SIGSTOP)
    work.allow(8)
    assert not psutil.wait_procs([psutil.Process(pid)], timeout=10)[0]
    rig.scheduler.thaw()
    work.finish()
    assert multiplexer(rig) == pid


@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM])
def test_it_ends_with_a_scheduler_that_will_be_resumed(rig, end):
    rig.start(1, AMPLE, SWITCHED)
    work, pid = Stencil(rig), multiplexer(rig)
    work.reach(2)
    os.kill(rig.scheduler.pid, end)
    rig.scheduler.process.wait(PATIENCE)
    eventually(lambda: not is_running(pid))
    rig.start_scheduler()
    work.finish()


@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM])
def test_it_ends_with_the_scheduler(rig, end):
    rig.start(1, AMPLE, SWITCHED, NO_STATE)
    work, pid = Stencil(rig), multiplexer(rig)
    work.reach(2)
    os.kill(rig.scheduler.pid, end)
    with pytest.raises(GraphLost):
        work.job.result(PATIENCE)
    eventually(lambda: not is_running(pid))
    rig.start_scheduler()
