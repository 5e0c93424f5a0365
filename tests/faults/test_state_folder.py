"""The state folder is torn, old, foreign, empty, full, or of another version."""

import itertools
import json
import os
import resource
import shutil
import signal
import time
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from tests.bugs.marks import BugShows
from tests.faults.rig import AMPLE, PATIENCE, Rig, Stencil
from tests.support.waiting import eventually
from tidegraph import ClusterError, GraphLost, TaskError, at_most_once
from tidegraph.eventlog.frames import FrameReader
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.users import add_user, list_users, revoke_user, users_path
from tidegraph.protocol.job_ids import parse_job_id
from tidegraph.runtime.scheduler.state.files import About
from tidegraph.runtime.scheduler.state.folder import StateFolder
from tidegraph.runtime.scheduler.state.marks import Marks
from tidegraph.runtime.scheduler.state.recovery import claim_and_recover

pytestmark = pytest.mark.slow


@pytest.fixture
def state(tmp_path) -> Path:
    return tmp_path / "cluster.json.private" / "state"


def newest(state: Path, kind: str) -> Path:
    return max(state.glob(f"epoch-*/{kind}-*"), key=lambda path: int(path.name.split("-")[-1]))


def stop(rig) -> None:
    os.kill(rig.scheduler.pid, signal.SIGTERM)
    assert rig.scheduler.process.wait(PATIENCE) == 0


def assert_starts_afresh(rig, lost: Stencil) -> None:
    epoch, runs = ClusterFile.read(rig.cluster_file).epoch, rig.diary.runs()
    rig.start_scheduler()
    with pytest.raises(GraphLost):
        lost.job.result(PATIENCE)
    assert ClusterFile.read(rig.cluster_file).epoch > epoch
    Stencil(rig, salt="new").finish()
    assert rig.diary.runs("layer11")[-1].token > max(run.token for run in runs)


@pytest.mark.parametrize("tail", [b"", b"\0" * 5000, b"\xff" * 77], ids=["cut", "zeros", "noise"])
def test_steps_that_were_acted_on_may_go_with_the_power(rig, state, tail):
    """Whatever followed the last step that had to be synced is taken away."""
    rig.start(3)
    work = Stencil(rig)
    work.reach(2)
    size = newest(state, "log").stat().st_size
    work.reach(4)
    rig.scheduler.kill()
    os.truncate(log := newest(state, "log"), size + 13)
    with log.open("ab") as file:
        file.write(tail)
    rig.start_scheduler()
    work.reach(7)
    rig.restart()  # the torn log may still be needed
    work.finish()


def test_no_step_is_recovered_without_all_those_before_it(rig, state, tmp_path):
    """The end of one log may be lost with the power although the next log is not."""
    rig.start(1)
    work = Stencil(rig)
    (newest(state, "log").parent / "snapshot.draft").mkdir()  # so that every log is kept
    for layer in (1, 2):
        work.reach(layer)
        rig.restart()
    work.reach(3)
    rig.scheduler.kill()
    cluster = ClusterFile.read(rig.cluster_file)
    about, no_marks = About.of(cluster), Marks(tmp_path / "elsewhere.json", cluster)

    def steps_recovered(log: Path, content: bytes) -> int:
        copy = shutil.copytree(state, tmp_path / "copy")
        (copy / log.relative_to(state)).write_bytes(content)
        with closing(StateFolder(copy)) as folder:
            recovered = claim_and_recover(folder, cluster.epoch + 1, about, no_marks, None)
        shutil.rmtree(copy, ignore_errors=True)
        return sum(recovered.ledger.steps.values())

    logs = sorted(state.glob("epoch-*/log-*"), key=lambda path: int(path.name.split("-")[-1]))
    assert len(logs) >= 3
    steps = steps_recovered(logs[0], logs[0].read_bytes()[: next(iter(FrameReader(logs[0]))).size])
    for log in logs:
        content, end = log.read_bytes(), 0
        for frame in FrameReader(log):
            end += frame.size
            if frame.time >= 0:
                assert steps_recovered(log, content[: end - 1]) == steps
                steps += 1
    assert steps_recovered(logs[0], logs[0].read_bytes()) == steps
    for log, later in itertools.pairwise(logs):  # a frozen scheduler may write after its successor
        surplus = later.read_bytes()[next(iter(FrameReader(later))).size :]
        assert steps_recovered(log, log.read_bytes() + surplus) == steps
    rig.start_scheduler()
    work.finish()


def test_a_call_whose_future_is_done_does_not_run_again_after_a_power_loss(rig, diary, state):
    rig.start(1)
    diary.open("open")
    *early, last = rig.client.map(diary.wait, ["first", *["open"] * 20, "last"])
    eventually(diary.runs)
    size = newest(state, "log").stat().st_size
    diary.open("first")
    rig.client.gather(early)
    rig.scheduler.kill()
    os.truncate(newest(state, "log"), size)
    rig.start_scheduler()
    diary.open("last")
    last.result(PATIENCE)
    assert diary.repeats().keys() <= {last.key}


@pytest.mark.parametrize("harm", ["emptied", "snapshot", "log", "no log", "foreign"])
def test_a_state_that_cannot_be_trusted_fails_its_graphs(rig, state, tmp_path, harm):
    rig.start(2)
    work = Stencil(rig)
    work.reach(4)
    rig.scheduler.kill()
    if harm == "no log":
        newest(state, "log").unlink()
    elif harm in ("snapshot", "log"):
        spares = state.glob("epoch-*/spare-*") if harm == "snapshot" else ()
        for path in (newest(state, harm), *spares):
            with path.open("r+b") as file:
                file.seek(100)
                file.write(b"rot")
    else:
        shutil.rmtree(state)
    if harm == "foreign":
        (elsewhere := tmp_path / "elsewhere").mkdir()
        with Rig(elsewhere) as other:
            other.start(0, AMPLE, f"--state-dir={state}")
            other.client.submit({"x": (abs, -1)}, "x", detach=True)
        shutil.rmtree(elsewhere)
    assert_starts_afresh(rig, work)
    assert ("cannot resume" in rig.messages()) == (harm != "emptied")


@pytest.mark.parametrize("witness", ["the mark's file", "the cluster file", "a worker", "a client"])
def test_an_old_copy_does_not_repeat_a_grant(rig, diary, state, tmp_path, witness):
    rig.start(1)
    graph = {"gate": (diary.wait, "open"), "once": (at_most_once(diary.wait), "never", "gate")}
    job = rig.client.submit(graph, "once", detach=True)
    rig.started("gate")
    rig.scheduler.freeze()
    shutil.copytree(state, copy := tmp_path / "copy")
    rig.scheduler.thaw()
    if witness == "the cluster file":
        rig.restart()
    diary.open("open")
    rig.started("once")
    rig.client.status()
    if witness != "a client":
        rig.client.close()
    rig.scheduler.kill()
    if witness != "a worker":
        rig.workers[0].kill()
    if witness != "the mark's file":
        state.with_name("mark").unlink()
    shutil.rmtree(state)
    copy.rename(state)

    rig.start_scheduler()
    eventually(lambda: "old copy" in rig.messages())
    rig.client = rig.connect()
    rig.add_worker()
    with pytest.raises(GraphLost):
        rig.client.job(job.id)
    assert len(diary.runs("once")) == 1


def test_damaged_recipes_fail_only_their_own_graph(rig, state):
    rig.start(2)
    harmed, sound = Stencil(rig, salt="a"), Stencil(rig, salt="b")
    sound.reach(2)
    stop(rig)
    (file,) = state.glob(f"epoch-*/user-data-{parse_job_id(harmed.job.id)[1]}-*")
    file.write_bytes(file.read_bytes().replace(b"a7/3", b"a7/4"))
    rig.start_scheduler()
    eventually(lambda: harmed.job.progress().state in ("failing", "failed"))
    sound.allow(3)  # the error waits for any of its tasks that has started
    with pytest.raises(ClusterError, match="disk"):
        harmed.job.result(PATIENCE)
    sound.finish()


@pytest.mark.parametrize("change", [{"version": 999}, {"fields": "other"}, None])
def test_a_state_of_another_version_is_refused_with_advice_and_left_alone(rig, state, change):
    rig.start(1)
    work = Stencil(rig)
    work.reach(2)
    stop(rig)
    (about,) = state.glob("epoch-*/about.json")
    original = about.read_text()
    about.write_text(json.dumps(json.loads(original) | change) if change else "?")
    assert rig.launch_scheduler().process.wait(PATIENCE) == 1
    assert "Run the release that wrote it" in rig.messages()
    about.write_text(original)
    rig.start_scheduler()
    work.finish()


@pytest.mark.parametrize("then", ["killed", "mended"])
def test_a_full_disk_costs_durability_and_not_the_night(rig, state, then):
    def limit_files(size: int) -> None:
        resource.prlimit(rig.scheduler.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    rig.start(3)
    work = Stencil(rig, width=2)  # so that its waiting tasks leave a slot for the other graphs
    work.reach(2)
    limit_files(1_000_000)
    assert rig.client.get({"x": (len, os.urandom(2_000_000))}, "x") == 2_000_000
    assert "File too large" in rig.client.status().driver.state_error
    with pytest.raises(ClusterError, match="cannot be kept"):
        rig.client.submit({"x": (len, os.urandom(2_000_000))}, "x", detach=True)
    work.reach(4)
    if then == "killed":
        rig.scheduler.kill()
        assert_starts_afresh(rig, work)
        return
    limit_files(resource.RLIM_INFINITY)
    eventually(lambda: not rig.client.status().driver.state_error)
    later = Stencil(rig, salt="later")
    rig.restart()
    work.finish()
    later.finish()


def test_ended_graphs_leave_nothing_in_the_folder(rig, state, monkeypatch):
    """Of a script with no modules of its own, whose stored blobs would stay for a while."""
    monkeypatch.setattr("tidegraph.client.own_modules.module_images.capture", lambda *_: None)
    rig.start(1)
    secret = os.urandom(100_000)
    job = rig.client.submit({"x": (len, secret), "y": (time.sleep, 1000)}, ["x", "y"])
    stop(rig)
    assert any(secret in file.read_bytes() for file in state.glob("epoch-*/user-data-*"))
    rig.start_scheduler()
    job.cancel()
    eventually(lambda: not rig.client.status().cluster.graphs)
    stop(rig)
    assert sum(file.stat().st_size for file in state.glob("*/*")) < 50_000
    rig.start_scheduler()


def test_tasks_cannot_reach_the_state_wherever_it_has_moved(rig, tmp_path_factory):
    first, second = (tmp_path_factory.mktemp("storage") / "state" for _ in range(2))
    rig.start(1, AMPLE, f"--state-dir={first}")
    if any(gap.split()[0] != "alter" for gap in rig.client.status().driver.unconfined):
        pytest.skip("this machine cannot confine tasks")
    for state in (first, second):
        if state is second:
            stop(rig)
            shutil.copytree(first, second)
            rig.start_scheduler(f"--state-dir={second}")
        (about,) = state.glob("epoch-*/about.json")
        for attempt in partial(open, about), partial(open, state / "lock", "w"):
            with pytest.raises(TaskError, match=r"PermissionError|FileNotFoundError|Read-only"):
                rig.client.get({"x": (attempt,)}, "x")
    assert rig.count("workers joined") == 1


@pytest.mark.parametrize("running", [True, False])
def test_an_old_list_of_users_revokes_nobody(rig, running):
    rig.start(1)
    add_user(rig.cluster_file, "eve")
    old = (listed := users_path(rig.cluster_file)).read_bytes()
    revoke_user(rig.cluster_file, "eve")
    add_user(rig.cluster_file, "ada").write(rig.folder / "ada.json")
    with rig.connect(rig.folder / "ada.json") as ada:
        job = ada.submit({"x": (abs, -1)}, "x", detach=True)
    if not running:
        rig.scheduler.kill()
    listed.write_bytes(old)
    if running:
        eventually(lambda: [user.name for user in list_users(rig.cluster_file)] == ["ada"])
    else:
        rig.start_scheduler()
    rig.client = rig.connect(user="ada")
    (kept := rig.client.job(job.id)).result(PATIENCE)
    kept.cancel()


@pytest.mark.parametrize(
    ("running", "spare_too"),
    [(True, False), (True, True), (False, False), (False, True)],
)
def test_an_analyst_who_is_added_again_to_a_lost_list_keeps_their_jobs(rig, running, spare_too):
    rig.start(1)
    add_user(rig.cluster_file, "ada").write(rig.folder / "ada.json")
    with rig.connect(rig.folder / "ada.json") as ada:
        job = ada.submit({"x": (abs, -1)}, "x", detach=True)
    if not running:
        rig.scheduler.kill()
    listed = users_path(rig.cluster_file).read_bytes()
    if spare_too:
        users_path(rig.cluster_file).with_name("users.spare").unlink(missing_ok=True)
    users_path(rig.cluster_file).unlink()
    if running:
        eventually(lambda: users_path(rig.cluster_file).exists() and list_users(rig.cluster_file))
    elif spare_too:
        for _ in range(2):  # neither a start nor another command may pass the loss off as no users
            with pytest.raises(OSError, match="the list of users is missing"):
                add_user(rig.cluster_file, "ada", weight=2)
            rig.start_scheduler()
            rig.command("worker-file")
            rig.scheduler.kill()
        users_path(rig.cluster_file).write_bytes(listed)
    add_user(rig.cluster_file, "ada", weight=2).write(rig.folder / "ada.json")
    if not running:
        rig.start_scheduler()
    with rig.connect(rig.folder / "ada.json") as ada:
        try:
            assert ada.job(job.id).result(PATIENCE) == 1
        except ClusterError as error:
            raise BugShows(repr(error)) from None
        finally:
            (kept := rig.connect(user="ada").job(job.id)).result(PATIENCE)
            kept.cancel()


def test_a_lost_list_of_users_can_be_given_up(rig):
    rig.start()
    old = add_user(rig.cluster_file, "ada")
    rig.scheduler.kill()
    shutil.rmtree(users_path(rig.cluster_file).parent)
    with pytest.raises(OSError, match=f"give-up {users_path(rig.cluster_file)}`"):
        add_user(rig.cluster_file, "ada")
    rig.command("give-up", users_path(rig.cluster_file))
    assert add_user(rig.cluster_file, "ada").credential != old.credential
    rig.start_scheduler()


def test_a_start_takes_a_lost_list_of_users_from_its_spare(rig):
    rig.start()
    for name in ("ada", "eve"):
        add_user(rig.cluster_file, name)
    rig.scheduler.kill()
    revoke_user(rig.cluster_file, "eve")
    users_path(rig.cluster_file).unlink()
    assert [user.name for user in list_users(rig.cluster_file)] == ["ada"]
    rig.start_scheduler()
    assert users_path(rig.cluster_file).exists()
    assert [user.name for user in list_users(rig.cluster_file)] == ["ada"]
