"""Backups are put back, or tried elsewhere, and what the state refers to is in its mirror."""

import json
import os
import shutil
import subprocess
import sys

import dask
import pytest

from tests.faults.rig import AMPLE, PATIENCE, Rig
from tests.faults.test_state_mirror import PRIVATE, empty, rot, start, stop_cleanly
from tests.support.waiting import eventually
from tidegraph.net.auth.clusterfile import ClusterFile, foreign_list, issued_list
from tidegraph.net.auth.issuing import named_in
from tidegraph.net.auth.users import add_user, list_users, revoke_user, write_issued

pytestmark = pytest.mark.slow


def copy(source, target, flags="-a"):
    subprocess.run(["cp", flags, "-T", source, target], check=True)


def assert_is_refused(rig, option: str) -> None:
    scheduler = rig.run_in_background(sys.executable, "-m", "tidegraph", "scheduler", option)
    assert scheduler.process.wait(PATIENCE) == 1 and "which may still need" in rig.messages()


def detach(client) -> tuple[str, bytes]:
    job = client.submit({"x": (os.urandom, 100_000)}, "x", detach=True)
    job.wait(PATIENCE)
    return job.id, job.result(PATIENCE)


@pytest.mark.parametrize("harm", [empty, lambda rig: rot(rig, "pack-*")], ids=["lost", "rotten"])
def test_what_a_drain_saved_is_in_the_mirror(rig, harm):
    start(rig, 0)
    worker = rig.add_worker("--drain-grace=3")
    rig.client.publish_dataset(
        drawn=(drawn := rig.client.persist(dask.delayed(os.urandom)(100_000)))
    )
    expected = drawn.compute(scheduler=rig.client)
    rig.client.close()
    worker.process.terminate()
    worker.process.wait(PATIENCE)
    rig.scheduler.kill()
    harm(rig)
    rig.start_scheduler()
    rig.client = rig.connect()
    rig.add_worker()
    assert rig.client.get_dataset("drawn").compute(scheduler=rig.client) == expected
    eventually(lambda: list(rig.folder.glob(f"{PRIVATE}/state/epoch-*/pack-*")))
    rig.client.unpublish_dataset("drawn")
    eventually(lambda: not list(rig.folder.rglob("pack-*")))


def test_a_worker_that_ran_only_ordinary_tasks_shows_that_a_state_is_old(rig):
    rig.start(1)
    stop_cleanly(rig)
    copy(rig.folder / PRIVATE, rig.folder / "backup")
    copy(rig.cluster_file, rig.folder / "backup.json")
    rig.client.close(force=True)
    rig.start_scheduler()
    with rig.connect() as client:
        detach(client)
    stop_cleanly(rig)
    shutil.rmtree(rig.folder / PRIVATE)
    copy(rig.folder / "backup", rig.folder / PRIVATE)
    copy(rig.folder / "backup.json", rig.cluster_file)
    rig.start_scheduler()
    eventually(lambda: "it is an old copy" in rig.messages())


@pytest.mark.parametrize("flags", ["-a", "--remove-destination"], ids=["in place", "anew"])
@pytest.mark.parametrize("part", ["mirror/*", f"{PRIVATE}/state"])
def test_a_log_that_is_put_back_under_a_running_scheduler_is_noticed(rig, part, flags):
    start(rig)
    (log,) = rig.folder.glob(f"{part}/epoch-*/log-*")
    copy(log, rig.folder / "backup")
    rig.client.job(detach(rig.client)[0]).cancel()
    copy(rig.folder / "backup", log, flags)
    eventually(lambda: f"{log} has been replaced" in rig.messages())


@pytest.mark.parametrize("flags", ["-a", "-al"])
def test_a_copy_changes_nothing_of_its_original(tmp_path, flags):
    def contents() -> dict:
        return {x: x.read_bytes() for x in [*lab.rglob("*"), elsewhere] if x.is_file()}

    (lab := tmp_path / "lab").mkdir()
    with Rig(lab) as rig:
        rig.start(0, AMPLE, "--checkpoint-dir=checkpoints")
        for name, file in ("ada", lab / "ada.json"), ("bob", elsewhere := tmp_path / "bob.json"):
            write_issued(add_user(rig.cluster_file, name), file, rig.cluster_file)
        rig.add_worker()
        job, expected = detach(rig.client)
        rig.client.close()
        stop_cleanly(rig)
    copy(lab, trial := tmp_path / "trial", flags)
    (trial / "messages").unlink()
    before = contents()
    with Rig(trial) as rig:
        assert_is_refused(rig, f"--checkpoint-dir={lab / 'checkpoints'}")
    for _ in range(2):
        with Rig(trial) as rig:
            rig.start(0, AMPLE, "--checkpoint-dir=checkpoints")
            address = ClusterFile.read(rig.cluster_file).address
            eventually(lambda: ClusterFile.read(trial / "ada.json").address == address)  # noqa: B023
            assert address != ClusterFile.read(lab / "cluster.json").address
    with Rig(trial) as rig:
        rig.start(0, AMPLE, "--checkpoint-dir=checkpoints")
        assert rig.client.job(job).result(PATIENCE) == expected
        rig.client.job(job).cancel()
        eventually(lambda: not list(trial.glob("checkpoints/*/*/results-*")))
        stop_cleanly(rig)
    assert contents() == before
    assert named_in(foreign_list(rig.cluster_file)) == {str(lab / "ada.json"), str(elsewhere)}


def test_a_copy_whose_original_is_out_of_sight_is_refused_its_folders_at_each_start(tmp_path):
    (lab := tmp_path / "lab").mkdir()
    with Rig(lab) as rig:
        rig.start(0, AMPLE, storage := f"--checkpoint-dir={tmp_path / 'checkpoints'}")
        stop_cleanly(rig)
    copy(lab, trial := tmp_path / "trial")
    copy(tmp_path / "checkpoints", trial / "checkpoints")
    shutil.rmtree(lab)  # as on another machine
    with Rig(trial) as rig:
        rig.start(0, AMPLE, "--checkpoint-dir=checkpoints")
        stop_cleanly(rig)
        assert_is_refused(rig, storage)


def test_a_copy_takes_over_once_its_original_is_given_up(tmp_path):
    (lab := tmp_path / "lab").mkdir()
    with Rig(lab) as rig:
        rig.start(0, AMPLE, storage := f"--checkpoint-dir={tmp_path / 'checkpoints'}")
        write_issued(add_user(rig.cluster_file, "bob"), tmp_path / "bob.json", rig.cluster_file)
        stop_cleanly(rig)
    copy(lab, tmp_path / "new")
    with Rig(tmp_path / "new") as rig:
        rig.command("give-up", lab / PRIVATE)
        rig.start(0, AMPLE, storage, "--listen=127.0.0.2:0")
        eventually(lambda: ClusterFile.read(tmp_path / "bob.json").address.startswith("127.0.0.2"))


def test_a_state_that_was_put_back_under_its_scheduler_is_made_whole_again(rig):
    rig.start(0)
    job = rig.client.submit({"x": (len, os.urandom(100_000))}, "x", detach=True).id
    stop_cleanly(rig)  # which files its data
    rig.start_scheduler()
    (state,) = rig.folder.glob(f"{PRIVATE}/state/epoch-*")
    eventually(lambda: len([*state.glob("log-*")]) == 1)
    for newer in [*state.glob("user-data-*"), *state.glob("log-*")]:  # as `rsync --delete` would
        newer.unlink()
    eventually(lambda: "as usual again" in rig.messages())
    rig.restart()
    rig.client = rig.connect()
    rig.add_worker()
    assert rig.client.job(job).result(PATIENCE) == 100_000
    rig.client.job(job).cancel()


def test_a_state_of_its_own_gives_a_restored_list_its_revocations_and_issued_files(rig):
    def is_known(text: str) -> bool:
        return any(text in x.read_text() for x in rig.folder.glob("state/*/users-known.json"))

    rig.start(0, AMPLE, "--state-dir=state")
    add_user(rig.cluster_file, "eve")
    eventually(lambda: is_known('"eve"'))
    copy(rig.folder / PRIVATE, rig.folder / "backup")
    revoke_user(rig.cluster_file, "eve")
    write_issued(add_user(rig.cluster_file, "ada"), rig.folder / "ada.json", rig.cluster_file)
    eventually(lambda: is_known("ada.json"))
    stop_cleanly(rig)
    shutil.rmtree(rig.folder / PRIVATE)
    copy(rig.folder / "backup", rig.folder / PRIVATE)
    rig.start_scheduler()
    assert [user.name for user in list_users(rig.cluster_file)] == ["ada"]
    assert named_in(issued_list(rig.cluster_file)) == {str(rig.folder / "ada.json")}


def test_a_name_that_is_added_again_has_no_history(rig):
    def as_guest():
        add_user(rig.cluster_file, "guest").write(file := rig.folder / "guest.json")
        return rig.connect(file)

    def history() -> list:
        command = [sys.executable, "-m", "tidegraph", "jobs", "--json", "--cluster-file=guest.json"]
        return json.loads(subprocess.check_output(command, cwd=rig.folder))

    rig.start(1)
    assert as_guest().submit({"x": (abs, -1)}, "x").result(PATIENCE) == 1
    assert len(history()) == 1
    revoke_user(rig.cluster_file, "guest")
    as_guest()
    assert not history()
