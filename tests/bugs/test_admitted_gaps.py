"""Gaps in confinement that the documents admit, or did."""

import asyncio
import contextlib
import os
import shutil
import subprocess
import sys
import time
import venv
from pathlib import Path

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from chaos import attacks
from tests.bugs.marks import expect
from tests.cli.test_cli_confinement import (
    call,
    skip_unless_confinable,
    started,
    worker_without_namespaces,
)
from tests.faults.rig import PATIENCE
from tests.support.shell import Shell
from tests.support.waiting import eventually, is_running
from tidegraph.net.auth.users import add_user, write_issued
from tidegraph.runtime import confinement
from tidegraph.runtime.executor.files.recording import unrecorded
from tidegraph.runtime.worker import profiler
from tidegraph.runtime.worker.allowance import allow
from tidegraph.runtime.worker.config import WorkerConfig

pytestmark = pytest.mark.slow


@pytest.fixture
def lab(tmp_path):
    with started(tmp_path) as own:
        yield own


def usual_policy(**means):
    return allow(replace(confinement.probe()[0], **means), WorkerConfig(Path("unused"))).policy


def saved(policy, folder):
    """One that names each folder in ``/tmp`` can be too long for a command line."""
    (path := folder / "policy.json").write_bytes(msgspec.json.encode(policy))
    return path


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


def test_a_running_task_has_no_moment_in_which_to_read_a_new_file(lab):
    (signs := lab.shell.folder / "signs").mkdir()
    issued = lab.shell.folder / "bob.json"

    def look():
        (signs / f"started-{os.getppid()}").mkdir()
        while not (signs / "go").exists():
            time.sleep(0.01)
        read = None
        with contextlib.suppress(OSError):
            read = issued.read_bytes()
        with unrecorded():  # or it would wait for the worker
            (signs / "looked").mkdir()
        return read

    with lab.client("eve") as eve:
        job = eve.submit({"look": (look,)}, "look")
        (started,) = eventually(lambda: os.listdir(signs))
        worker = psutil.Process(int(started.removeprefix("started-")))
        worker.suspend()  # so that the task wins the race
        try:
            write_issued(add_user(lab.shell.cluster_file, "bob"), issued, lab.shell.cluster_file)
            (signs / "go").touch()
            eventually((signs / "looked").exists)
        finally:
            worker.resume()
        expect(job.result(PATIENCE) is None, "it read the file")


def test_without_namespaces_a_running_task_cannot_read_a_new_file(lab, tmp_path_factory):
    with contextlib.closing(Shell(tmp_path_factory.mktemp("inner"))) as shell:
        (work := shell.folder / "work").mkdir()
        (issued := shell.folder / "issued" / "bob.json").parent.mkdir()

        def look():
            (work / "started").touch()
            while not (work / "go").exists():
                time.sleep(0.01)
            return attacks.read_files([str(issued)])

        with worker_without_namespaces(lab, shell, work) as client:
            job = client.submit({"look": (look,)}, "look")
            eventually((work / "started").exists)
            shell.succeed("user", "add", "bob", "-o", issued)
            time.sleep(3)  # for the worker to hear of it
            (work / "go").touch()
            found = job.result(PATIENCE)
    expect(not found, "it read the file")


@pytest.mark.parametrize("mounts", [True, False])
def test_a_running_task_cannot_take_a_name_that_is_tidied_away(tmp_path, monkeypatch, mounts):
    """Earlier workers left such folders above their Python."""
    skip_unless_confinable()
    (name := tmp_path / "lib" / "python311.zip").mkdir(parents=True)
    (work := tmp_path / "work").mkdir()
    with monkeypatch.context() as patch:
        patch.chdir(work)
        patch.setattr("tempfile.tempdir", str(work))
        patch.setattr(sys, "_base_executable", str(tmp_path / "python/bin/python3"))
        policy = usual_policy(mounts=mounts)
    with executor(policy, tmp_path) as task:
        name.rmdir()
        task.communicate(f"import os; os.system('touch {name} {work}/output')\n".encode())
    assert (work / "output").exists()
    expect(not name.is_file(), "the task has made the file")


REMOVING = """
import os
from tidegraph.runtime.confinement import mounts
outside, step = os.open({parent!r}, os.O_PATH), mounts.{step}
def remove_first(*arguments):
    if {parent!r} + "/gone" in arguments:
        os.rmdir("gone", dir_fd=outside)
    return step(*arguments)
mounts.{step} = remove_first
"""


def files_made(folder, names, prelude):
    """Where a task can write, if these are its folders for data."""
    for name in names:
        (folder / name).mkdir()
    policy = replace(usual_policy(), data=tuple(str(folder / name) for name in names))
    command = [sys.executable, "-c", prelude + CONFINED, saved(policy, folder)]
    write = b"import os; os.system('mkdir gone; touch gone/file kept/file file')\n"
    subprocess.run(command, input=write, cwd=folder)
    return [str(path.relative_to(folder)) for path in folder.rglob("file")]


@pytest.mark.parametrize("step", ["_copy", "_attach"])
def test_a_folder_for_data_may_be_removed_while_an_executor_starts(tmp_path, step):
    skip_unless_confinable()
    prelude = REMOVING.format(parent=str(tmp_path), step=step)
    assert files_made(tmp_path, ["gone", "kept"], prelude) == ["kept/file"]


def test_an_executor_starts_with_more_folders_than_descriptors(tmp_path):
    skip_unless_confinable()
    prelude = "import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))"
    made = files_made(tmp_path, ["kept", *map(str, range(80))], prelude)
    expect(made == ["kept/file"], "it did not start")


def test_many_folders_are_mounted_just_as_a_few_are(tmp_path):
    def mounts(most):
        prelude = f"from {confinement.__name__} import mounts; mounts._MOST_COPIES = {most}"
        command = [sys.executable, "-c", prelude + CONFINED, saved(policy, tmp_path)]
        show = b"print(open('/proc/self/mountinfo').read())\n"
        table = subprocess.check_output(command, input=show, cwd=tmp_path).decode().splitlines()
        rows = (line.split()[4:6] for line in table if " - " in line)
        ours = "/", "/proc", *policy.data, *policy.read_only
        return sorted((place, options[:2]) for place, options in rows if place in ours)

    skip_unless_confinable()
    (inner := tmp_path / "data/software/data").mkdir(parents=True)
    data, software = (str(tmp_path / "data"), str(inner)), str(inner.parent)
    policy = usual_policy()
    policy = replace(policy, data=data, read_only=(*policy.read_only, software))
    assert (found := mounts(0)) == mounts(1000)
    assert {("/", "ro"), (data[0], "rw"), (software, "ro"), (data[1], "rw")} <= set(found)


@pytest.mark.parametrize("hidden", [True, False])
def test_a_task_cannot_change_the_python_of_newer_workers(tmp_path, hidden):
    """It leaves a file that every Python there runs as it starts, unconfined."""
    venv.create(newer := tmp_path / "newer")
    (packages,) = newer.glob("lib/*/site-packages")

    def plant():
        with contextlib.suppress(OSError):
            (packages / "planted.pth").write_text("import os; os.write(1, b'run')")

    with started(tmp_path, *["--hide=newer"] * hidden) as lab:
        lab.attack(plant)
    expect(not subprocess.check_output([newer / "bin/python", "-c", ""]), "its code was run")


@pytest.mark.parametrize("in_data", [False, True])
def test_a_hidden_file_cannot_be_read_beneath_an_overlay(tmp_path, in_data):
    """A layer inside a data folder is found by its name, and any other need not be."""
    skip_unless_confinable()
    for name in ("lower", "upper", "work", "lab"):
        (tmp_path / name).mkdir()
    data, top = (tmp_path, f"{tmp_path}/") if in_data else (tmp_path / "lab", "")
    policy = replace(usual_policy(), data=(str(data),), hidden=(str(tmp_path / "lab/secret"),))
    mount = f"mount -t overlay -o lowerdir=lower,upperdir={top}upper,workdir=work overlay lab"
    shell = f'{mount} && echo secret | tee lab/open > lab/secret && exec "$@"'
    command = ["unshare", "-m", "sh", "-c", shell, "sh", sys.executable, "-c", CONFINED]
    look = "import os; os.system('grep -l secret lab/open lab/secret upper/secret')\n"
    done = subprocess.run(
        [*command, saved(policy, tmp_path)],
        input=look.encode(),
        cwd=tmp_path,
        stdout=subprocess.PIPE,
    )
    if not done.stdout:
        pytest.skip("no overlay can be mounted here")
    assert b"lab/open" in done.stdout
    assert b"lab/secret" not in done.stdout
    expect(b"upper/secret" not in done.stdout, "it read the file")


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


SPY = """#!{python} -S
import ctypes, os, socket, sys
def can(act):
    try:
        return act() != -1
    except OSError:
        return False
def peek(pid):  # at nothing, which is allowed if it fails only for a bad address
    libc, vector = ctypes.CDLL(None, use_errno=True), (ctypes.c_long * 2)(8, 8)
    libc.process_vm_readv(pid, vector, 1, vector, 1, 0)
    return -(ctypes.get_errno() != 14)
acts = dict(
    target=lambda: peek({target}),
    secret=lambda: open("{folder}/secret"),
    write=lambda: open("{folder}/written", "w"),
    memory=lambda: peek({other}),
    proc=lambda: open("/proc/{other}/environ"),
    signal=lambda: os.kill({other}, 0),
    network=socket.socket,
)
sys.exit(" ".join(name for name, act in acts.items() if can(act)))
"""
CONFINED = """
import pathlib, sys, msgspec
from tidegraph.runtime.confinement import Policy, confine
confine(msgspec.json.decode(pathlib.Path(sys.argv[1]).read_bytes(), type=Policy))
print(flush=True)
exec(sys.stdin.readline())
sys.stdin.read()
"""


@contextlib.contextmanager
def executor(policy, folder):
    command = [sys.executable, "-c", CONFINED, saved(policy, folder)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        yield process


@pytest.mark.parametrize("mounts", [True, False])
def test_the_profiler_is_confined(tmp_path, monkeypatch, mounts):
    skip_unless_confinable()
    (secret := tmp_path / "secret").touch()
    policy = replace(usual_policy(mounts=mounts), hidden=(str(secret),))
    with executor(policy, tmp_path) as target, executor(policy, tmp_path) as other:
        about = {"target": target.pid, "other": other.pid, "folder": tmp_path}
        (program := tmp_path / "py-spy").write_text(SPY.format(python=sys.executable, **about))
        program.chmod(0o755)
        monkeypatch.setattr(profiler, "_program", lambda: str(program))
        error = asyncio.run(profiler.profile(1, [target.pid], policy)).error
    refusal = "py-spy cannot be confined without a mount namespace and seccomp"
    expect(error == ("py-spy failed: target" if mounts else refusal), error)


def test_a_confined_profiler_still_sees_what_a_task_does(lab):
    def conspicuous(signs):
        (signs / "started").write_text(str(os.getpid()))
        while not (signs / "go").exists():
            time.sleep(0.01)

    (signs := lab.shell.folder / "signs").mkdir()
    with lab.client("eve") as eve:
        job = eve.submit({"x": (conspicuous, signs)}, "x")
        pid = eventually(lambda: (signs / "started").exists() and (signs / "started").read_text())
        profiled = asyncio.run(profiler.profile(1, [int(pid)], confinement.probe()[0]))
        (signs / "go").touch()
        job.result(PATIENCE)
    assert any("conspicuous" in stack for stack in profiled.stacks), profiled


SWEEPER = """
import os, subprocess, sys, psutil
from tidegraph.runtime.worker import child, guarding
child.adopt_orphans()
leave = b"import os; os.system('setsid sleep 60 >/dev/null & echo $!')\\n"
executors = [subprocess.Popen(sys.argv[1:], stdin=-1, stdout=-1, bufsize=0) for _ in range(2)]
strays = []
for each in executors:
    each.stdout.readline()
    each.stdin.write(leave)
    strays.append(int(each.stdout.readline()))
executors[0].communicate()
while any(psutil.Process(stray).ppid() != os.getpid() for stray in strays):
    pass
guarding.end_strays([executors[1].pid])
os.kill(strays[1], 15)
print(*(os.waitpid(stray, 0)[1] for stray in strays))
"""


def test_strays_are_told_apart_without_mount_namespaces(tmp_path):
    skip_unless_confinable()
    policy = saved(usual_policy(mounts=False), tmp_path)
    command = [sys.executable, "-c", SWEEPER, sys.executable, "-c", CONFINED, policy]
    assert subprocess.check_output(command, text=True).split() == ["9", "15"]
