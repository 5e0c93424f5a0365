"""A worker that lacks a folder which its cluster declares takes no task, and says why."""

import signal
import subprocess
import sys

import dask
import pytest

from tests.faults.rig import AMPLE, PATIENCE
from tests.faults.test_compared_mounts import DAYS, count, fill, in_its_namespace, mounting, note_of
from tests.support.waiting import eventually
from tidegraph import TaskError, UnmetResourcesWarning, at_most_once
from tidegraph.protocol.wire import AskWhy
from tidegraph.runtime.executor.files.recording import unrecorded
from tidegraph.runtime.worker import shared_folders

pytestmark = pytest.mark.slow


@pytest.fixture
def data(rig):
    """Declared and marked, on a cluster with no workers."""
    folder = fill(rig.folder / "data")
    command("share", folder)
    rig.start(0, AMPLE, "--shared", folder)
    return folder


def command(*arguments):
    return subprocess.check_output([sys.executable, "-m", "tidegraph", *arguments], text=True)


def launch_without(rig, data, *options):
    worker = rig.launch_worker(*options, within=mounting(f"-t tmpfs none {data}"))
    eventually(lambda: rig.client.status().driver.lacking, PATIENCE)
    rig.await_state(worker, "paused")
    return worker


@pytest.mark.parametrize("options", [[], ["--no-confine"]])
def test_a_lone_worker_waits_for_its_mount_and_says_why(rig, data, options):
    worker = launch_without(rig, data, *options)
    job = rig.client.submit({"count": (count, note_of(data))}, "count")
    why = f"lacks the shared folder {data}: it is not mounted"
    with pytest.warns(UnmetResourcesWarning, match=why), pytest.raises(TimeoutError):
        eventually(lambda: job._remote.notices, PATIENCE)
        job.result(1)
    assert why in rig.client._connection.ask(AskWhy, job._remote.graph, 0).result.reason
    shown = command("status", "--cluster-file", rig.cluster_file)
    assert "".join(why.split()) in "".join(shown.split())
    assert f"for want of the shared folder {data}" in rig.messages()
    in_its_namespace(worker, f"umount {data}")
    assert job.result(PATIENCE) == len(DAYS) + 1
    assert not rig.client.status().driver.lacking


def test_most_workers_may_lack_it_and_have_stray_files_there(rig, data):
    sick = [launch_without(rig, data) for _ in range(2)]
    for worker in sick:
        in_its_namespace(worker, f"mkdir -p {data}/days {data}/.tidegraph; touch {data}/days/a")
    rig.add_worker()
    counts = [dask.delayed(at_most_once(count))(note_of(data)) for _ in range(20)]
    assert set(rig.client.submit(counts).result(PATIENCE)) == {len(DAYS) + 1}
    assert [rig.view(worker).finished for worker in sick] == [0, 0]


@pytest.mark.parametrize("comes_back", ["never", "before the run ends"])
@pytest.mark.parametrize("once", [False, True])
def test_a_run_during_which_the_mount_went_is_not_believed(rig, data, comes_back, once):
    def look(diary, note):
        diary.wait("gone")
        return diary.wait("back", count(note))

    worker = rig.add_worker("--no-confine", within=mounting(f"--bind {data} {data}"))
    task = at_most_once(look) if once else look, rig.diary, note_of(data)
    job = rig.client.submit({"look": task}, "look", speculate=False)
    rig.started("look")
    in_its_namespace(worker, f"mount -t tmpfs none {data}")
    rig.await_state(worker, "paused")
    rig.diary.open("gone")
    if comes_back == "never":
        rig.add_worker()
    else:
        in_its_namespace(worker, f"umount {data}")
    rig.diary.open("back")
    if once:
        with pytest.raises(TaskError):
            job.result(PATIENCE)
    else:
        assert job.result(PATIENCE) == len(DAYS) + 1


def test_nor_is_one_that_ended_before_its_worker_could_notice(rig, data):
    def look(diary, note):
        diary.wait("gone")
        found = count(note)
        with unrecorded():  # or it would wait for its worker
            diary.open("looked")
        return found

    worker = rig.add_worker("--no-confine", within=mounting(f"--bind {data} {data}"))
    job = rig.client.submit({"look": (look, rig.diary, note_of(data))}, "look", speculate=False)
    rig.started("look")
    worker.process.send_signal(signal.SIGSTOP)  # and not its executor
    try:
        in_its_namespace(worker, f"mount -t tmpfs none {data}")
        rig.diary.open("gone")
        eventually((rig.diary.folder / "looked").exists, PATIENCE)
    finally:
        worker.thaw()
    rig.add_worker()
    assert job.result(PATIENCE) == len(DAYS) + 1


def test_other_mounts_may_come_and_go(rig, data):
    (other := rig.folder / "other").mkdir()
    worker = rig.add_worker(within=mounting(f"--bind {data} {data}"))
    job = rig.client.submit({"wait": (at_most_once(lambda x: x.wait("go", 7)), rig.diary)}, "wait")
    rig.started("wait")
    in_its_namespace(worker, f"mount -t tmpfs none {other} && umount {other}")
    rig.diary.open("go")
    assert job.result(PATIENCE) == 7


def test_a_folder_that_goes_with_no_change_of_mounts_is_missed(rig, data):
    worker = rig.add_worker()
    data.rename(away := data.with_name("away"))
    rig.await_state(worker, "paused")
    away.rename(data)
    assert rig.client.submit(count, note_of(data)).result(PATIENCE) == len(DAYS) + 1


def test_a_restart_keeps_a_worker_paused_and_may_change_what_is_declared(rig, data):
    worker = launch_without(rig, data)
    rig.restart()
    eventually(lambda: rig.client.status().driver.lacking, PATIENCE)
    assert rig.view(worker).state == "paused"
    rig._scheduler_command = ["scheduler", "--lease", AMPLE, "--no-compare-mounts"], ()
    rig.restart()
    assert rig.client.submit(abs, -1).result(PATIENCE) == 1


def test_a_worker_that_differs_only_in_undeclared_folders_takes_its_share(rig, data):
    other = fill(rig.folder / "other" / "data")
    rig.add_worker(within=mounting(f"-t tmpfs none {other}"))
    rig.add_worker()
    meet = lambda diary, own, other: (diary.open(own), diary.wait(other, 1))[1]  # noqa: E731
    both = {"a": (meet, rig.diary, "x", "y"), "b": (meet, rig.diary, "y", "x")}
    assert list(rig.client.submit(both, ["a", "b"]).result(PATIENCE)) == [1, 1]


def test_what_an_automounter_mounts_and_unmounts_is_no_change():
    idle = [b"1 0 8:1 / / rw - ext4 /dev/a rw", b"2 1 0:5 / /nfs rw - autofs auto rw"]
    mounted = b"3 2 0:6 / /nfs/lab rw - nfs4 server:/lab rw"
    over = shared_folders._mounts_over
    assert over(["/nfs/lab"], [*idle, mounted]) == over(["/nfs/lab"], idle)
    assert over(["/nfs/lab"], [idle[0], mounted]) != over(["/nfs/lab"], idle[:1])
