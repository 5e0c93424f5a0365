"""A state that is lost, damaged or old catches up from its mirror."""

import contextlib
import os
import shutil
import signal

import pytest

from tests.bugs.marks import expect
from tests.faults.rig import AMPLE, PATIENCE
from tests.faults.tasks import blend
from tests.faults.test_failing_state_disk import collect, gated
from tests.support.waiting import eventually
from tidegraph import ClusterError, at_most_once
from tidegraph.net.auth.clusterfile import write_private
from tidegraph.net.auth.users import add_user, revoke_user, users_path
from tidegraph.runtime.scheduler.state import files
from tidegraph.runtime.scheduler.state.ledger import Ledger

pytestmark = pytest.mark.slow

PRIVATE = "cluster.json.private"


def start(rig, workers=1):
    rig.start(workers, AMPLE, f"--state-mirror={rig.folder / 'mirror'}")


def stop_cleanly(rig):
    os.kill(rig.scheduler.pid, signal.SIGTERM)
    rig.scheduler.process.wait(PATIENCE)


def rot(rig, pattern):
    found = list(rig.folder.glob(f"{PRIVATE}/state/epoch-*/{pattern}"))
    assert found
    for path in found:
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"rotten")


def empty(rig):
    shutil.rmtree(rig.folder / PRIVATE / "state")


def put_back(rig):
    empty(rig)
    shutil.copytree(rig.folder / "backup" / PRIVATE / "state", rig.folder / PRIVATE / "state")


def put_back_with_cluster_file(rig):
    shutil.rmtree(rig.folder / PRIVATE)
    shutil.copytree(rig.folder / "backup", rig.folder, dirs_exist_ok=True)


HARMS = {
    "emptied": empty,
    "put back": put_back,
    "put back with its cluster file": put_back_with_cluster_file,
    "log": lambda rig: rot(rig, "log-*"),
    "about": lambda rig: next(rig.folder.glob(f"{PRIVATE}/state/*/about.json")).unlink(),
    "data and results": lambda rig: (rot(rig, "user-data-*"), rot(rig, "results-*")),
}


@pytest.mark.parametrize("harm", HARMS)
def test_confirmed_jobs_outlast_the_state_and_every_worker(rig, diary, harm):
    def waiting():
        data = os.urandom(500_000)
        graph = {"end": (blend, "label", 32, data, "wait"), "wait": (diary.wait, "open", b"")}
        return rig.client.submit(graph, "end", detach=True).id, blend("label", 32, data)

    start(rig, 0)
    drawn = rig.client.submit({"drawn": (at_most_once(diary.draw), 300_000)}, "drawn", detach=True)
    stop_cleanly(rig)
    shutil.copytree(rig.folder / PRIVATE, rig.folder / "backup" / PRIVATE)
    shutil.copy(rig.cluster_file, rig.folder / "backup")
    rig.start_scheduler()
    rig.client = rig.connect()
    worker = rig.add_worker()
    expected = dict([(drawn.id, drawn.result(PATIENCE)), waiting()])
    stop_cleanly(rig)  # which files that data
    rig.start_scheduler()
    rig.client.close()
    rig.client = rig.connect()
    expected.update([waiting()])
    rig.client.close()
    worker.kill()
    rig.scheduler.kill()

    HARMS[harm](rig)
    rig.start_scheduler()
    rig.client = rig.connect()
    rig.add_worker()
    diary.open("open")
    assert {job: collect(rig, job) for job in expected} == expected
    assert len(diary.runs("drawn")) == 1
    assert not rig.client.status().driver.state_error
    assert len(list(rig.folder.glob("mirror/*/epoch-*"))) == 1


def test_a_mirror_that_fails_stops_nothing_and_is_made_whole_again(rig):
    start(rig)
    early = rig.client.submit({"x": (bytes, 300_000)}, "x", detach=True)
    early.result(PATIENCE)
    (rig.folder / "mirror").rename(rig.folder / "lost")
    late = rig.client.submit({"x": (abs, -2)}, "x", detach=True)
    assert late.result(PATIENCE) == 2
    eventually(lambda: "cannot keep the state's mirror" in rig.messages())
    eventually(lambda: not rig.client.status().driver.state_error, 2 * PATIENCE)
    rig.workers[0].kill()
    rig.scheduler.kill()
    empty(rig)
    rig.start_scheduler()
    rig.client = rig.connect()
    assert [collect(rig, job.id) for job in (early, late)] == [bytes(300_000), 2]


def test_an_old_mirror_does_not_pass_for_current(rig, diary):
    start(rig, 0)
    job = rig.client.submit({"drawn": (at_most_once(diary.draw),)}, "drawn", detach=True)
    stop_cleanly(rig)
    shutil.copytree(rig.folder / "mirror", rig.folder / "old")
    rig.start_scheduler()
    rig.client = rig.connect()
    worker = rig.add_worker()
    job.result(PATIENCE)
    worker.kill()
    rig.scheduler.kill()
    empty(rig)
    shutil.rmtree(rig.folder / "mirror")
    (rig.folder / "old").rename(rig.folder / "mirror")
    assert "an old copy" in rig.refusal()
    rig.command("give-up", rig.folder / "mirror")
    rig.start_scheduler()
    with pytest.raises(ClusterError):
        rig.connect().job(job.id).result(PATIENCE)
    assert "cannot use the state's mirror" in rig.messages()


def test_a_standby_with_a_state_folder_of_its_own_takes_over_through_the_mirror(rig, diary):
    start(rig)
    job = rig.client.submit({"x": (at_most_once(diary.wait), "open", 7)}, "x", detach=True)
    rig.started("x")
    (frozen := rig.scheduler).freeze()
    rig.start_scheduler("--standby", f"--state-dir={rig.folder / 'other'}")
    frozen.thaw()
    assert frozen.process.wait(PATIENCE)
    diary.open("open")
    assert job.result(PATIENCE) == 7
    job.cancel()
    assert len(diary.runs("x")) == 1


def files_of_jobs(folder):
    """Their contents by name, in a state or in a mirror."""
    found = [*folder.glob("**/epoch-*/user-data-*"), *folder.glob("**/epoch-*/results-*")]
    with contextlib.suppress(FileNotFoundError):
        return {path.name: path.read_bytes() for path in found}


def leave_two_jobs(rig):
    """One is finished and one waits, and only the disks have anything of them."""
    start(rig)
    drawn = rig.client.submit({"x": (at_most_once(rig.diary.draw), 600_000)}, "x", detach=True)
    expected = dict([(drawn.id, drawn.result(PATIENCE)), gated(rig, "open")])
    rig.client.close()
    rig.workers[0].kill()
    stop_cleanly(rig)
    return expected


def collect_all(rig, jobs):
    rig.client = rig.connect()
    rig.add_worker()
    rig.diary.open("open")
    return {job: collect(rig, job) for job in jobs}


def interrupt_start(mirror):
    """As a start leaves it that has copied the state, and taken no step."""
    (copy,) = mirror.glob("*/epoch-*")
    copy.rename(copy.with_name(f"epoch-{int(copy.name.split('-')[1]) + 1}"))


@pytest.mark.parametrize(
    "before",
    [interrupt_start, lambda mirror: next(mirror.glob("*/epoch-*/about.json")).unlink()],
    ids=["interrupted", "missed a step"],
)
def test_damaged_files_are_mended_from_any_sound_copy(rig, before):
    expected = leave_two_jobs(rig)
    before(rig.folder / "mirror")
    HARMS["data and results"](rig)
    rig.start_scheduler()
    assert collect_all(rig, expected) == expected


@pytest.mark.parametrize("harmed", ["mirror", PRIVATE])
def test_a_start_makes_both_copies_sound(rig, harmed):
    expected = leave_two_jobs(rig)
    sound = files_of_jobs(rig.folder / harmed)
    for name in sound:
        next((rig.folder / harmed).rglob(name)).write_bytes(sound[name][:-9] + b"is rotten")
    rig.start_scheduler()
    eventually(lambda: files_of_jobs(rig.folder / harmed) == sound)
    assert collect_all(rig, expected) == expected


@pytest.mark.parametrize("harm", ["about", "snapshot"])
def test_a_state_that_gives_way_to_its_mirror_keeps_the_results_which_that_lacks(rig, harm):
    expected = leave_two_jobs(rig)
    next(rig.folder.glob("mirror/*/epoch-*/results-*")).unlink()
    if harm == "about":
        HARMS[harm](rig)
    else:
        rot(rig, "s[np]a*")
    rig.start_scheduler()
    assert collect_all(rig, expected) == expected


def test_a_file_of_the_same_name_from_another_history_mends_nothing(tmp_path):
    files.file_user_data({tmp_path / "file": [b"data"]}, 7, 100)
    for steps, is_ours in ({7: 100, 8: 1}, True), ({7: 99, 8: 500}, False), ({8: 500}, False):
        assert files.is_intact(tmp_path / "file", 1, Ledger(7, steps)) == is_ours


@pytest.mark.parametrize("past", ["stopped", "was failing", "has a job", "killed"])
def test_a_start_needs_the_mirror_until_it_is_given_up(rig, past):
    start(rig)
    (mirror,) = rig.folder.glob("mirror/*")
    if past == "has a job":
        job = rig.client.submit({"x": (abs, -1)}, "x", detach=True)
    stop_cleanly(rig) if past == "stopped" else rig.scheduler.kill()
    mirror.rename(rig.folder / "away")
    assert f"tidegraph give-up {mirror.parent}`" in rig.refusal()
    mirror.touch()
    if past == "was failing":
        rig.command("give-up", mirror.parent)
        rig.start_scheduler()
        assert eventually(lambda: rig.client.status().driver.state_error, PATIENCE)
        rig.scheduler.kill()
    assert "cannot be read" in rig.refusal()
    mirror.unlink()
    rig.command("give-up", mirror.parent)
    rig.start_scheduler()
    assert rig.client.submit(abs, -2).result(PATIENCE) == 2
    assert not rig.client.status().driver.state_error
    if past == "has a job":
        assert job.result(PATIENCE) == 1
        job.cancel()


@pytest.mark.parametrize("had_a_job", [False, True, "rolled back"])
def test_a_start_does_not_leave_out_a_mirror_that_has_a_job_which_the_state_lacks(rig, had_a_job):
    """As after it has stood in for a read-only disk, which keeps even the mark as it was."""
    rig.start(0, AMPLE)
    rig.restart(mirror := f"--state-mirror={rig.folder / 'mirror'}")
    last = rig.client.submit({"x": (abs, -1)}, "x", detach=bool(had_a_job))
    rig.scheduler.kill()
    shutil.copytree(rig.folder / PRIVATE, rig.folder / "backup" / PRIVATE)
    shutil.copy(rig.cluster_file, rig.folder / "backup")
    rig.start_scheduler(mirror)
    job = rig.client.submit({"x": (abs, -1)}, "x", detach=True)
    last.cancel()
    rig.client.close()  # or it would show the next scheduler what that lacks
    rig.scheduler.kill()
    folder = next(rig.folder.glob(f"{PRIVATE}/state/epoch-*")).rename(rig.folder / "same")
    put_back_with_cluster_file(rig)
    if had_a_job == "rolled back":  # which leaves it the very folder that it was
        (copy,) = rig.folder.glob(f"{PRIVATE}/state/epoch-*")
        for file in folder.iterdir():
            file.unlink()
        for file in copy.iterdir():
            file.rename(folder / file.name)
        folder.rename(copy)
    before, process = rig.cluster_file.read_bytes(), rig.launch_scheduler().process
    eventually(lambda: process.poll() or rig.cluster_file.read_bytes() != before, PATIENCE)
    if process.poll() is None:
        rig.client = rig.connect()
        rig.client.job(last.id).cancel()
    expect(process.poll(), "it has resumed the old state")
    assert "would lose its detached jobs" in rig.messages()
    rig.start_scheduler(mirror)
    rig.client = rig.connect()
    rig.add_worker()
    assert collect(rig, job.id) == 1


@pytest.mark.parametrize("running", [False, True])
def test_whoever_an_earlier_release_has_revoked_stays_so(rig, running):
    """That left them out of the list, and kept what it had seen under another name.

    Its command took this lock first. If it fails there, it has revoked nobody, and says so.
    """
    start(rig, 0)
    add_user(rig.cluster_file, "eve").write(rig.folder / "eve.json")
    with rig.connect(rig.folder / "eve.json") as eve:
        eve.status()
    if not running:
        eventually(lambda: list(rig.folder.glob("mirror/*/users-*.json")))  # which has her
        stop_cleanly(rig)
        for seen in list(rig.folder.rglob("users-*.json")):
            seen.rename(seen.with_name("users-seen.json"))
    try:
        if running:
            os.close(os.open(f"{users_path(rig.cluster_file)}.lock", os.O_WRONLY | os.O_CREAT))
    except IsADirectoryError:
        revoke_user(rig.cluster_file, "eve")
    else:
        write_private(users_path(rig.cluster_file), [])
    if not running:
        rig.start_scheduler()
    with contextlib.suppress(ClusterError):
        rig.connect(rig.folder / "eve.json").status()
        expect(False, "she was let in")


@pytest.mark.parametrize(
    "harm",
    [lambda _: b"", lambda data: data[:40], lambda data: data.replace(b"ada", b"a\xffa")],
    ids=["emptied", "cut short", "garbled"],
)
def test_a_damaged_list_of_users_catches_up(rig, harm):
    start(rig, 0)
    for name in ("ada", "eve"):
        add_user(rig.cluster_file, name).write(rig.folder / f"{name}.json")
    revoke_user(rig.cluster_file, "eve")
    known = rig.folder.glob
    eventually(lambda: any(b'"name": ""' in x.read_bytes() for x in known("mirror/*/users-*.json")))
    stop_cleanly(rig)
    path = users_path(rig.cluster_file)
    path.write_bytes(damaged := harm(path.read_bytes()))
    rig.start_scheduler()
    rig.connect(rig.folder / "ada.json").status()
    with pytest.raises(ClusterError):
        rig.connect(rig.folder / "eve.json").status()
    assert path.with_name("users.damaged").read_bytes() == damaged


def test_a_mirror_that_comes_back_keeps_the_sound_copy_of_damaged_results(rig):
    start(rig)
    job = rig.client.submit({"x": (at_most_once(os.urandom), 300_000)}, "x", detach=True)
    value, (mirror,) = job.result(PATIENCE), rig.folder.glob("mirror/*")
    (results,) = mirror.glob("epoch-*/results-*")
    sound = results.read_bytes()
    stop_cleanly(rig)
    rig.workers[0].kill()
    rot(rig, "results-*")
    mirror.rename(rig.folder / "away")
    mirror.touch()
    rig.command("give-up", mirror.parent)
    rig.start_scheduler()
    rig.client = rig.connect()
    assert rig.client.status().driver.state_error
    mirror.unlink()
    (rig.folder / "away").rename(mirror)
    (own,) = rig.folder.glob(f"{PRIVATE}/state/epoch-*/results-*")
    eventually(lambda: own.read_bytes() == sound, PATIENCE)
    assert collect(rig, job.id) == value
