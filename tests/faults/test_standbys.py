"""Whatever the moment, one standby takes over, and the others go on waiting."""

import os
import signal
import time
from pathlib import Path

import pytest

from tests.faults.network import ISOLATED, Network, require_namespaces
from tests.faults.rig import AMPLE, BRIEF, PATIENCE, Outlasting, Stencil
from tests.support.waiting import eventually
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.protocol.wire import AskHistory

pytestmark = pytest.mark.slow


def stand_by(rig, count: int = 1) -> list:
    standbys = [rig.launch_scheduler("--standby") for _ in range(count)]
    eventually(lambda: rig.messages().count("standing by") >= count)
    return standbys


def serving(rig) -> int:
    return rig.messages().count("scheduler at ") - rig.messages().count("the scheduler at ")


def test_of_two_standbys_one_takes_over_and_the_other_is_next(rig):
    rig.start(0, 2 * BRIEF)
    standbys = stand_by(rig, 2)
    rig.scheduler.freeze()
    eventually(lambda: serving(rig) == 2)
    time.sleep(3)
    assert serving(rig) == 2
    assert all(standby.process.poll() is None for standby in standbys)
    rig.scheduler.kill()
    os.kill(rig.connect().status().driver.pid, signal.SIGKILL)
    eventually(lambda: serving(rig) == 3)


def test_a_thaw_at_the_last_moment_leaves_a_scheduler_for_the_next_crash(rig):
    rig.start(0, BRIEF)
    (standby,) = stand_by(rig)
    rig.scheduler.freeze()
    eventually(lambda: "taking over" in rig.messages())
    rig.scheduler.thaw()
    time.sleep(1)
    rig.scheduler.kill()
    eventually(lambda: serving(rig) == 2 or standby.process.poll() is not None)
    assert rig.connect().status().driver.pid == standby.pid


def test_a_standby_replaces_a_scheduler_that_hangs_in_a_system_call(rig, tmp_path):
    rig.start(0, BRIEF)
    (standby,) = stand_by(rig)
    epoch = ClusterFile.read(rig.cluster_file).epoch
    # It looks at its list of users every tick, and a pipe with nothing in it is read for ever.
    os.mkfifo(users := tmp_path / "cluster.json.private" / "users")
    rig.callback(os.close, os.open(users, os.O_RDWR))
    wchan = Path(f"/proc/{rig.scheduler.pid}/wchan")
    eventually(lambda: "pipe" in wchan.read_text())
    users.unlink()
    eventually(lambda: ClusterFile.read(rig.cluster_file).epoch > epoch)
    rig.scheduler.kill()
    assert rig.connect().status().driver.pid == standby.pid


def test_a_job_that_has_just_ended_is_in_the_history_after_a_kill(rig):
    rig.start(1)
    job = rig.client.submit({"x": (time.sleep, 0.1)}, "x")
    job.result(PATIENCE)
    time.sleep(1)  # which is less than its figures take to settle
    rig.restart()
    history = rig.connect()._connection.ask(AskHistory, 10).result
    assert [(each.job, each.state) for each in history.jobs] == [(job.id, "done")]


@pytest.fixture
def apart(rig, rerun):
    """Gives a network of a client, a scheduler, a standby and three workers, and the standby."""
    require_namespaces()

    def start(lease):
        if rerun(*ISOLATED):
            return None, None
        network = Network(rig)
        head, spare = network.add_machine(), network.add_machine()
        rig.start(0, lease, f"--listen={head.address}:0", within=head.within)
        options = "--standby", f"--lease={lease}", f"--listen={spare.address}:0"
        standby = rig._spawn(["scheduler", *options], spare.within, rig.cluster_file)
        eventually(lambda: "standing by" in rig.messages())
        for _ in range(3):
            rig.add_worker(within=network.add_machine().within)
        return network, standby

    return start


@pytest.mark.parametrize("cut", ["from all", "deaf", "mute", "from most workers", "flapping"])
def test_a_scheduler_that_is_cut_off_gives_way(rig, apart, cut):
    network, standby = apart(AMPLE)
    if network is None:
        return
    client, head, spare, *workers = network.machines
    work = Outlasting(rig, "at most once")
    work.reach(4)
    if cut == "flapping":
        for _ in range(3):
            head.separate_from(*workers)
            time.sleep(AMPLE / 5)
            network.heal()
            time.sleep(AMPLE / 15)
    others = workers[1:] if cut == "from most workers" else [client, spare, *workers]
    if cut != "mute":
        head.stop_hearing(*others)
    for other in others if cut != "deaf" else ():
        other.stop_hearing(head)
    work.allow(8)
    eventually(lambda: serving(rig) == 2, PATIENCE)
    assert rig.scheduler.process.wait(PATIENCE) == 1
    work.finish()
    assert rig.client.status().driver.pid == standby.pid


@pytest.mark.parametrize("cut", ["one worker", "the standby", "the workers from both"])
def test_a_standby_that_would_do_no_better_goes_on_waiting(rig, apart, cut):
    network, standby = apart(lease := 2 * BRIEF)
    if network is None:
        return
    client, head, spare, *workers = network.machines
    work = Stencil(rig)
    work.reach(4)
    if cut == "one worker":
        head.separate_from(workers[0])
    elif cut == "the standby":
        spare.separate_from(client, head, *workers)
    else:
        head.separate_from(*workers)
        spare.separate_from(*workers)
    time.sleep(2.5 * lease)
    assert serving(rig) == 1 and standby.process.poll() is None
    standby.kill()
    network.heal()
    work.finish()
