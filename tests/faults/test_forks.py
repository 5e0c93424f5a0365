"""A process that a test forks is like one that it starts anew, or it is started anew."""

import os
import signal
import subprocess
import sys

import psutil
import pytest

from tests.support import forks
from tests.support.waiting import eventually

pytestmark = pytest.mark.skipif(bool(os.environ.get("NO_FORKS")), reason="NO_FORKS is set")
TIDEGRAPH = [sys.executable, "-m", "tidegraph"]


@pytest.fixture
def parents():
    return forks.prepare(os.environ)


def test_a_rig_forks_all_but_a_scheduler_that_comes_back(rig):
    rig.start(1)
    assert type(rig.scheduler.process) is type(rig.workers[0].process) is forks.Forked
    rig.restart()
    assert type(rig.scheduler.process) is subprocess.Popen


@pytest.mark.parametrize(
    "program", [TIDEGRAPH, [sys.executable, "-P", "-m", "tidegraph"], [forks.CONSOLE_SCRIPT]]
)
def test_a_fork_fails_as_a_new_process_does(parents, program, tmp_path):
    def ending(folder):
        with (tmp_path / "said").open("w") as said:
            env = os.environ | {"TIDEGRAPH_SLOTS": "several"}
            process = forks.popen(folder, [*program, "worker"], cwd=tmp_path, env=env, stderr=said)
        return type(process), process.wait(60), (tmp_path / "said").read_text()

    new, forked = ending(None), ending(parents)
    assert new[1] and "several" in new[2]
    assert forked == (forks.Forked, *new[1:])


def test_a_fork_has_its_callers_folder_and_group_and_tells_of_a_signal(parents, tmp_path):
    command = [*TIDEGRAPH, "scheduler", "--cluster-file=cluster.json"]
    process = forks.popen(parents, command, cwd=tmp_path, start_new_session=True)
    try:
        eventually((tmp_path / "cluster.json").exists)
        assert type(process) is forks.Forked and os.getsid(process.pid) == process.pid
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(0.01)
    finally:
        process.kill()
    assert process.wait() == process.poll() == -signal.SIGKILL
    assert not psutil.pid_exists(process.pid)


@pytest.mark.parametrize("other", ["variable", "umask", "module", "option"])
def test_a_caller_that_differs_from_the_parent_starts_anew(parents, other, tmp_path, request):
    how = {"cwd": tmp_path, "stdout": subprocess.DEVNULL}
    if other == "variable":
        how["env"] = os.environ | {"PYTHONHASHSEED": "17"}
    elif other == "umask":
        before = os.umask(0o013)
        request.addfinalizer(lambda: os.umask(before))
    elif other == "module":
        (tmp_path / "own.py").touch()
    else:
        how["preexec_fn"] = int
    process = forks.popen(parents, [*TIDEGRAPH, "worker", "--help"], **how)
    assert process.wait(60) == 0 and type(process) is subprocess.Popen
