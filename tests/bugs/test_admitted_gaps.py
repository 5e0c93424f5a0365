"""Gaps in confinement that the documents admit, or did."""

import asyncio
import contextlib
import os
import shutil
import subprocess
import time

import psutil
import pytest

from tests.bugs.marks import expect, open_bug
from tests.cli.test_cli_confinement import call, started
from tests.faults.rig import PATIENCE
from tests.support.waiting import eventually, is_running
from tidegraph.runtime.worker import profiler

pytestmark = pytest.mark.slow


@pytest.fixture
def lab(tmp_path):
    with started(tmp_path) as own:
        yield own


def readable_after(lab, change, pattern):
    """Which of these files a task can read, if it is running while ``change`` makes them."""
    folder = lab.shell.folder
    (signs := folder / "signs").mkdir()

    def look():
        (signs / "started").touch()
        while not (signs / "go").exists():
            time.sleep(0.01)
        found = []
        for path in folder.glob(pattern):
            with contextlib.suppress(OSError):
                found += [path.name] * bool(path.read_bytes())
        return found

    with lab.client("eve") as eve:
        job = eve.submit({"look": (look,)}, "look")
        eventually((signs / "started").exists)
        change()
        assert lab.paths(pattern)
        time.sleep(3)  # for the worker to hear of it
        (signs / "go").touch()
        return job.result(PATIENCE)


def test_a_running_task_cannot_read_a_newly_issued_file(lab):
    found = readable_after(lab, lambda: lab.shell.succeed("user", "add", "bob"), "bob.json")
    expect(not found, f"it read {found}")


def test_a_running_task_cannot_read_a_moved_state_folder(lab):
    def move():
        folder = lab.shell.folder
        before = lab.shell.cluster_file.read_bytes()
        lab.scheduler.terminate()
        lab.scheduler.wait()
        shutil.copytree(folder / "cluster.json.private" / "state", folder / "moved")
        lab.shell.start("scheduler", "--tls", "--state-dir=moved")
        eventually(lambda: lab.shell.cluster_file.read_bytes() != before)
        lab.shell.await_workers(1)

    found = readable_after(lab, move, "moved/**/*")
    expect(not found, f"it read {found}")


def test_revoking_an_analyst_ends_the_processes_of_their_tasks(lab):
    length = f"120.{os.getpid()}"

    def leave_behind():
        subprocess.Popen(["sleep", length], start_new_session=True)

    with lab.client("eve") as eve:
        call(eve, leave_behind)
        everything = psutil.process_iter(["cmdline"])
        left = [each for each in everything if each.info["cmdline"] == ["sleep", length]]
        assert left
        lab.shell.succeed("user", "revoke", "eve")
    with contextlib.suppress(AssertionError):
        eventually(lambda: not is_running(left[0].pid), 15)
    if survived := is_running(left[0].pid):
        left[0].kill()
    expect(not survived, "it is still running 15 s later")


@open_bug("K16: py-spy reads a task's memory unconfined")
def test_the_profiler_is_confined(tmp_path, monkeypatch):
    (program := tmp_path / "py-spy").write_text(
        f"#!/bin/sh\n/bin/readlink /proc/self/ns/mnt > {tmp_path}/seen\n"
    )
    program.chmod(0o755)
    monkeypatch.setattr(profiler, "_program", lambda: str(program))
    asyncio.run(profiler.profile(1, [os.getpid()]))
    expect((tmp_path / "seen").read_text().strip() != os.readlink("/proc/self/ns/mnt"), "it is not")
