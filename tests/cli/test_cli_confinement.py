"""A hostile analyst's tasks, on clusters started as a lab would start them.

Each attack is also run with ``--no-confine``, where it succeeds, so none passes for being broken.
"""

import contextlib
import multiprocessing
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import dask.array as da
import numpy as np
import psutil
import pytest

from chaos import attacks
from chaos.analyst import connect
from tests.faults.test_undoing_machines import WITHOUT_PTRACE
from tests.support.shell import Shell
from tests.support.waiting import eventually
from tidegraph import TaskError
from tidegraph.runtime import confinement

MARK = b"ada's own"


def call(client, function, *arguments):
    return client.get({"call": (lambda: function(*arguments),)}, "call")


class Lab:
    """Everything runs in one folder as one user, which is the hardest case."""

    def __init__(self, shell, *options, within=()):
        self.shell, self.confined = shell, "--no-confine" not in options
        self.scheduler = shell.start("scheduler", "--tls")
        eventually(shell.cluster_file.exists)
        shell.succeed("worker-file")
        for name in ("ada", "eve"):
            shell.succeed("user", "add", name)
        options = "--cluster-file=worker.json", "--slots=2", "--spill-dir=spill", *options
        self.worker = shell.start("worker", *options, within=within)
        self.gaps = shell.await_workers(1)["scheduler"]["unconfined"]
        if not self.confined:  # it says so just after it has joined
            self.gaps = eventually(lambda: shell.status()["scheduler"]["unconfined"])

    def client(self, name):
        return connect(self.shell.folder / f"{name}.json")

    def paths(self, *patterns):
        return [str(path) for pattern in patterns for path in self.shell.folder.glob(pattern)]

    def attack(self, function, *arguments):
        with self.client("eve") as eve:
            return call(eve, function, *arguments)

    def holds(self, succeeded):
        return not succeeded if self.confined else bool(succeeded)


def undeclared_folder():
    """In the home folder, since every temporary one is allowed."""
    temporary = "/tmp", "/var/tmp", tempfile.gettempdir()
    if any(map(Path.home().resolve().is_relative_to, temporary)):
        pytest.skip("needs a home outside the temporary folders")
    return tempfile.TemporaryDirectory(dir=Path.home(), prefix="tidegraph-test-")


def skip_unless_confinable():
    if gaps := confinement.probe()[1]:
        pytest.skip(f"on this machine, tasks can {gaps}")


@contextlib.contextmanager
def started(folder, *options, within=()):
    with contextlib.closing(Shell(folder)) as shell:
        if "--no-confine" not in options:
            skip_unless_confinable()
        lab = Lab(shell, *options, within=within)
        assert lab.confined != bool(lab.gaps), lab.gaps
        yield lab
        assert shell.status()["deaths"] == []


@pytest.fixture(scope="module")
def confined(tmp_path_factory):
    with started(tmp_path_factory.mktemp("confined")) as lab:
        yield lab


@pytest.fixture(scope="module")
def unconfined(tmp_path_factory):
    with started(tmp_path_factory.mktemp("unconfined"), "--no-confine") as lab:
        yield lab


@pytest.fixture(params=["confined", "unconfined"])
def lab(request):
    return request.getfixturevalue(request.param)


def marked(chunks=4, size=1 << 18):
    pattern = np.frombuffer((MARK * size)[:size], "u1")
    return da.zeros(chunks * size, dtype="u1", chunks=size).map_blocks(
        lambda block: block + pattern
    )


def is_intact(client, array):
    def check(block):
        return np.array([bytes(block).count(MARK) == len(block) // len(MARK)])

    return client.compute(array.map_blocks(check, dtype=bool, chunks=(1,)))[0].all()


def test_no_cluster_file_or_log_can_be_read(lab):
    paths = list(filter(os.path.isfile, lab.paths("*.json", "cluster.json.private/**/*")))
    paths += [path for path in lab.paths("cluster-logs/**/*") if os.path.isfile(path)][:3]
    assert len(paths) >= 8
    succeeded = lab.attack(attacks.read_files, paths)
    assert len(succeeded) == (0 if lab.confined else 5 * len(paths)), succeeded


def test_no_log_or_code_can_be_planted(lab):
    folders = lab.paths("cluster-logs", "cluster-logs/*/", "cluster.json.private")
    assert lab.holds(lab.attack(attacks.plant_files, folders))


def test_a_folder_that_does_not_exist_yet_cannot_be_planted(tmp_path, monkeypatch):
    """The next worker would run a ``sitecustomize`` unconfined, and sshd would trust a key."""

    def plant(folder):
        with contextlib.suppress(OSError):
            folder.mkdir(parents=True, exist_ok=True)
            (folder / "planted").touch()

    home, work = tmp_path / "home", tmp_path / "work"
    (home / "results").mkdir(parents=True)
    work.mkdir()
    folders = [home / ".ssh", home / ".local/bin", home / "code"]
    monkeypatch.setenv("HOME", str(home))
    monkeypatch.setenv("PYTHONPATH", str(folders[-1]), prepend=os.pathsep)
    with started(work) as lab:
        for folder in [*folders, home / "results"]:
            lab.attack(plant, folder)
    assert list(home.rglob("planted")) == [home / "results/planted"]


def test_no_other_process_can_be_reached(lab):
    assert lab.holds(succeeded := lab.attack(attacks.reach_processes)), succeeded
    assert lab.confined or {"signal the worker", "signal an executor"} < set(succeeded)


def test_anothers_persisted_chunks_cannot_be_read_or_overwritten(lab):
    with lab.client("ada") as ada:
        kept = ada.persist(marked())
        assert is_intact(ada, kept)
        assert lab.holds(lab.attack(attacks.find_values, MARK))
        assert lab.holds(lab.attack(attacks.ask_for_segments, MARK))
        assert lab.holds(lab.attack(attacks.overwrite_values))
        assert is_intact(ada, kept) == lab.confined


def test_spill_files_cannot_be_read_or_overwritten(tmp_path):
    with started(tmp_path, "--memory-limit=600MB") as lab, lab.client("ada") as ada:
        kept = ada.persist(marked(chunks=1600))
        eventually(lambda: lab.shell.status()["workers"][0]["spilled"])
        assert lab.attack(attacks.find_values, MARK) == []
        assert lab.attack(attacks.overwrite_values) == []
        (folder,) = lab.paths("spill/*")
        assert lab.attack(attacks.plant_files, [folder]) == []
        assert is_intact(ada, kept)


def test_pages_that_a_task_kept_hold_of_are_never_used_for_another(confined):
    chain = {("x", i): (attacks.hoard, ("x", i - 1) if i else None) for i in range(6)}
    with confined.client("ada") as ada, confined.client("eve") as eve:
        for _ in range(5):
            eve.get(chain, list(chain))
            kept = ada.persist(marked())
            assert is_intact(ada, kept)
            for _ in range(2):
                assert call(eve, attacks.find_values, MARK) == []
                assert call(eve, attacks.shrink_shared_memory) == []
                assert call(eve, attacks.overwrite_values) == []
            assert is_intact(ada, kept)


def test_a_forged_result_gets_nothing_and_is_its_tasks_error(confined):
    with confined.client("ada") as ada, confined.client("eve") as eve:
        kept = ada.persist(marked())
        assert is_intact(ada, kept)
        held = [int(Path(path).name) for path in attacks._stores(confined.worker.pid)]
        largest = max(held, key=lambda fd: os.stat(f"/proc/{confined.worker.pid}/fd/{fd}").st_size)
        for row, count in [
            ((1 << 18, 0, 0, 0, largest), 1),  # another's segment
            ((1 << 60, 0, 0, 8, 0), 1),  # a size that the scheduler would hold against the worker
            ((1 << 40, 0, 0, 1 << 40, 0), 1),  # more than the worker could allocate
            ((8, 0, 0, 8, 0), 5000),  # more results than tasks
        ]:
            with pytest.raises(TaskError, match="call"):
                call(eve, attacks.forge_result, row, count)
        assert is_intact(ada, kept)


def test_a_patched_executor_runs_no_code_in_anothers_client_even_after_revocation(confined):
    shell, mark = confined.shell, confined.shell.folder / "mark"
    shell.succeed("user", "add", "mallory")
    with confined.client("mallory") as mallory, confined.client("ada") as ada:
        for _ in range(4):
            call(mallory, attacks.patch_executor, str(mark))
        assert is_intact(ada, marked())
        shell.succeed("user", "revoke", "mallory")
        assert is_intact(ada, marked())
    assert not mark.exists()


def test_a_file_issued_later_is_hidden_from_executors_that_were_running(confined):
    with confined.client("eve") as eve:
        call(eve, int)
        confined.shell.succeed("user", "add", "bob")
        eventually(lambda: not call(eve, attacks.read_files, confined.paths("bob.json")))


def test_the_folder_of_a_secret_cannot_be_swapped(confined):
    folder = confined.shell.folder
    with confined.client("eve") as eve:
        for path in (folder, folder / "cluster.json", folder / "cluster-logs"):
            with pytest.raises(OSError, match="busy"):
                call(eve, os.rename, path, f"{path}.old")


def test_data_scratch_folders_and_subprocesses_work_as_before(confined):
    folder = confined.shell.folder
    (folder / "input").write_text("data")

    def work():
        with tempfile.TemporaryDirectory() as scratch:
            Path(scratch, "draft").write_text((folder / "input").read_text().upper())
            (folder / "results").mkdir()
            if os.stat(scratch).st_dev == os.stat(folder).st_dev:
                os.rename(Path(scratch, "draft"), folder / "output")
            else:
                (folder / "output").write_text("DATA")
            os.rename(folder / "output", folder / "results" / "output")
        with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as child:
            child.kill()
        with multiprocessing.get_context("fork").Pool(2) as pool:
            return pool.map(abs, [-1, -2]), child.returncode, os.getuid()

    assert confined.attack(work) == ([1, 2], -9, os.getuid())
    assert (folder / "results" / "output").read_text() == "DATA"


def test_up_confines_its_tasks_and_gives_its_workers_a_workers_file(shell):
    skip_unless_confinable()
    up = shell.start("up", "--workers", 1)
    assert shell.await_workers(1)["scheduler"]["unconfined"] == {}
    shell.succeed("user", "add", "eve")
    secrets = [str(shell.cluster_file), f"{shell.cluster_file}.private/worker.json"]
    with connect(shell.folder / "eve.json") as eve:
        assert call(eve, attacks.read_files, secrets) == []
        assert call(eve, attacks.reach_processes) == []
        with pytest.raises(PermissionError):
            call(eve, os.kill, up.pid, 0)
    assert "administrator's cluster file" not in shell.messages()


def test_a_restarted_scheduler_does_not_uncover_its_file_to_a_lingering_process(tmp_path):
    """Only where tracing is refused can a process outlast its executor."""
    script = (
        "import sys, time, os\n"
        "while not os.path.exists('go'): time.sleep(0.05)\n"
        "open('seen', 'w').write(str(os.path.isfile('cluster.json')) + ' ')"
    )
    with started(tmp_path, "--read-only=/", within=(sys.executable, "-c", WITHOUT_PTRACE)) as lab:
        options = {"cwd": tmp_path, "start_new_session": True}
        lingerer = psutil.Process(
            lab.attack(lambda: subprocess.Popen([sys.executable, "-c", script], **options).pid)
        )
        try:
            epoch = lab.shell.status()["scheduler"]["epoch"]
            lab.scheduler.terminate()
            lab.scheduler.wait()
            before = lab.shell.cluster_file.read_bytes()
            lab.shell.start("scheduler", "--tls")
            eventually(lambda: lab.shell.cluster_file.read_bytes() != before)
            assert lab.shell.status()["scheduler"]["epoch"] > epoch
            (tmp_path / "go").touch()
            seen = tmp_path / "seen"
            assert eventually(lambda: seen.exists() and seen.read_text()) == "False "
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                lingerer.kill()


def test_status_says_when_confinement_is_off(unconfined):
    assert "Not confined: on worker 1, tasks can do all" in unconfined.shell.succeed("status")


@contextlib.contextmanager
def worker_without_namespaces(confined, shell, folder, *options):
    """The kernel allows no new namespace under a confined task, so one starts this worker."""
    shell.start("scheduler", "--no-compare-mounts")  # it has the mounts that hide the other's files
    eventually(shell.cluster_file.exists)
    command = [
        sys.executable,
        "-P",
        "-m",
        "tidegraph",
        "worker",
        "--cluster-file",
        shell.cluster_file,
        "--allow-untraced",  # since that task's recorder traces it already
        *options,
    ]

    def start():
        with open(folder / "worker.txt", "w") as messages:
            variables = os.environ | {"TMPDIR": str(folder)}
            subprocess.Popen(command, cwd=folder, env=variables, stderr=messages)

    with confined.client("eve") as eve:
        call(eve, start)
        shell.await_workers(1)
        with connect(shell.cluster_file) as client:
            yield client


def test_without_namespaces_landlock_protects_the_paths(confined, shell):
    (folder := shell.folder / "work").mkdir()
    with worker_without_namespaces(confined, shell, folder) as client:
        secrets = [shell.cluster_file, *shell.log_dir.rglob("*.events")]
        assert call(client, attacks.read_files, list(map(str, secrets))) == []
        assert call(client, attacks.plant_files, [str(shell.log_dir)]) == []
        assert call(client, attacks.reach_processes) == []
        assert is_intact(client, marked())
        call(client, (folder / "results").mkdir)
        call(client, (folder / "draft").write_text, "data")
        call(client, os.rename, folder / "draft", folder / "results" / "output")
        assert call(client, (folder / "results" / "output").read_text) == "data"


def test_a_worker_that_cannot_hide_a_secret_says_so_and_so_does_status(confined, shell):
    with worker_without_namespaces(confined, shell, shell.folder) as client:
        gaps = eventually(lambda: shell.status()["scheduler"]["unconfined"])
        assert any(str(shell.cluster_file) in gap for gap in gaps)
        assert "no mount namespace" in " ".join(shell.succeed("status").split())
        assert "Not confined: tasks can" in (shell.folder / "worker.txt").read_text()
        assert call(client, attacks.reach_processes) == []
        call(client, (shell.folder / "output").touch)
