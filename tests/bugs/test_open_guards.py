"""Guards that failed open. The machines that the first two need are stood in for."""

import contextlib
import os
import tempfile
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.bugs.marks import expect, open_bug
from tests.bugs.test_admitted_waits import after
from tests.cli.test_cli_confinement import call, skip_unless_confinable, started
from tidegraph.runtime.confinement import Policy, landlock
from tidegraph.runtime.confinement.shelter import Shelter
from tidegraph.runtime.worker import protection
from tidegraph.runtime.worker.config import WorkerConfig

pytestmark = pytest.mark.slow


def test_former_storage_that_hangs_is_not_left_open(monkeypatch):
    monkeypatch.setattr(Shelter, "_ask", lambda *_: None)
    policy = Policy(mounts=True, data=("/data",), storage=("/data/former",))
    with contextlib.suppress(OSError):
        left = Shelter().prepare(policy)
        expect("/data/former" in left.storage + left.hidden, "an executor starts with it open")


def test_credentials_in_the_working_folder_are_hidden_without_namespaces(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(protection, "probe", lambda: (Policy(landlock=landlock.PATHS_FROM), []))
    (file := tmp_path / "cluster.json").touch()
    blanks = "state_dir", "log_dir", "log_ship_dir", "checkpoint_dir", "storage_setting"
    welcome = SimpleNamespace(
        cluster_file=str(file), former_storage=(), **dict.fromkeys(blanks, "")
    )
    with contextlib.closing(protection.Protection(WorkerConfig(file, confine=True))) as own:
        own.has_analysts = True
        policy, _ = own.policy(welcome, None)
    expect(str(file) in policy.hidden, "tasks can read the cluster file")


@pytest.mark.parametrize("added", ["before", "after"])
def test_an_analyst_reads_no_credentials_in_the_working_folder(rig, added):
    def reach(paths):
        with tempfile.TemporaryFile(), (results / "new").open("w"):
            return [path for path in paths if not os.system(f"cat {path} > /dev/null 2>&1")]

    skip_unless_confinable()
    (results := rig.folder / "results").mkdir()
    rig.start()
    if added == "before":
        rig.command("user", "add", "eve")
    limit = after("echo 0 > /proc/sys/user/max_mnt_namespaces")
    rig.add_worker(within=["env", f"TMPDIR={rig.folder}", "unshare", "-r", *limit])
    if added == "after":
        call(rig.client, (rig.folder / "output").touch)
        rig.command("user", "add", "eve")
    secrets = [*rig.folder.glob("*.json"), *rig.folder.glob("*.private/**/*")]
    assert call(rig.connect(rig.folder / "eve.json"), reach, secrets) == []


@open_bug("I17: it is taken for data")
def test_a_task_cannot_change_a_colleagues_environment(tmp_path):
    (settings := tmp_path / "ada" / "venv" / "pyvenv.cfg").parent.mkdir(parents=True)
    settings.touch()
    with started(tmp_path) as lab, lab.client("eve") as eve, contextlib.suppress(OSError):
        call(eve, Path.write_text, settings, "changed")
    expect(not settings.read_text(), "it was changed")
