"""``Client(environment=...)`` on a shared cluster, whose worker confines its tasks."""

import os
import subprocess
import sys
import warnings
from pathlib import Path

import dask
import dask.array as da
import psutil
import pytest

from chaos import environments
from tests.cli.test_cli_confinement import started, undeclared_folder
from tests.support.waiting import eventually
from tidegraph import Client, TaskError, UnusableEnvironment, VersionMismatchWarning
from tidegraph.runtime.executor.files.recording import unrecorded

VERSION = f"__import__({environments.LIBRARY!r}).VERSION"


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with started(tmp_path_factory.mktemp("environments")) as own:
        yield own


def connect(lab, prefix, name="ada"):
    return Client(lab.shell.folder / f"{name}.json", environment=prefix, progress=False)


def evaluated(client, expression):
    return client.submit(eval, expression, {}).result()


def at_start(prefix, line):
    (environments.libraries(prefix) / "zz.pth").write_text(f"import os, sys; {line}\n")


def test_each_analyst_has_their_own_libraries_on_one_worker(lab, tmp_path):
    x = da.ones(8, chunks=1).map_blocks(lambda block: block * eval(VERSION, {}), meta=da.ones(1))
    with (
        connect(lab, environments.make(tmp_path / "one", 1)) as ada,
        connect(lab, environments.make(tmp_path / "two", 2), "eve") as eve,
        connect(lab, None) as plain,
    ):
        jobs = [client.submit(x.sum()) for client in (ada, eve, plain, ada)]
        with pytest.raises(ModuleNotFoundError):
            jobs.pop(2).result()
        assert [job.result() for job in jobs] == [8, 16, 8]
        assert eve.compute(eve.persist(x).sum(), sync=True) == 16
        command = ["python", "-c", "import sys; print(sys.prefix)"]
        prefix = ada.submit(subprocess.check_output, command, text=True).result()
        assert prefix.strip() == str(tmp_path / "one")
        job = eve.submit(x.sum(), detach=True).id
    with connect(lab, None, "eve") as eve:
        assert eve.job(job).result() == 16


def before_any_task(line):
    """The two filters that stop changes of paths, and looks at them, come with the first."""
    name, _, count = line.partition("\t")
    return f"{name}\t{int(count) - 2}\n" if name == "Seccomp_filters:" else line


def test_it_is_confined_from_its_first_line_and_ends_with_its_client(lab, tmp_path):
    prefix, seen = environments.make(tmp_path / "env", 1), tmp_path / "seen"
    status = "[x for x in open('/proc/self/status') if x.startswith(('CapPrm', 'NoNew', 'Sec'))]"
    hidden = f"os.system('cat {lab.shell.folder}/eve.json >/dev/null 2>&1') != 0"
    at_start(prefix, f"print((os.getpid(), {hidden}, {status}), file=open({str(seen)!r}, 'a'))")
    with connect(lab, None) as plain:
        usual = list(map(before_any_task, evaluated(plain, status)))
    with connect(lab, prefix) as ada:
        assert evaluated(ada, VERSION) == 1
    starts = list(map(eval, seen.read_text().splitlines()))
    assert starts and all(start[1:] == (True, usual) for start in starts)
    eventually(lambda: not any(psutil.pid_exists(start[0]) for start in starts))
    with connect(lab, None) as plain:
        assert evaluated(plain, "__import__('sys').prefix") == sys.prefix
    assert len(seen.read_text().splitlines()) == len(starts), "it was started with no client"


def test_a_conda_environment_is_activated(lab, tmp_path):
    prefix = environments.make(tmp_path / "conda", 1)
    (prefix / "conda-meta").mkdir()
    (scripts := prefix / "etc/conda/activate.d").mkdir(parents=True)
    (scripts / "grids.sh").write_text('export GRIDS="$CONDA_PREFIX/grids"')
    with connect(lab, prefix) as ada:
        assert ada.submit(os.getenv, "GRIDS").result() == f"{prefix}/grids"


FLAWS = {
    "No such file": lambda prefix: None,
    "No module named": lambda prefix: environments.make(prefix, 1, complete=False),
    "status 3": lambda prefix: at_start(environments.make(prefix, 1), "os._exit(3)"),
    "has Python 3.9": lambda x: at_start(environments.make(x, 1), "sys.version_info = (3, 9)"),
}


@pytest.mark.parametrize("reason", FLAWS)
def test_one_that_cannot_be_used_is_refused_at_submission_until_it_is_mended(lab, tmp_path, reason):
    FLAWS[reason](prefix := tmp_path / "env")
    with connect(lab, prefix) as ada:
        for work in [(abs, -1), (dask.delayed(abs)(-1),)]:
            with pytest.raises(UnusableEnvironment, match=f"{prefix}.*{reason}"):
                ada.submit(*work)
        at_start(environments.make(prefix, 1), "pass")
        assert evaluated(ada, VERSION) == 1


def test_another_python_than_the_clients_is_refused(lab, tmp_path, monkeypatch):
    prefix = environments.make(tmp_path / "env", 1)
    monkeypatch.setattr("tidegraph.usercode.environment.PYTHON", "Python 3.99")
    with connect(lab, prefix) as ada, pytest.raises(UnusableEnvironment, match=r"Python 3\.99"):
        ada.submit(abs, -1)


def test_refusals_are_not_held_against_the_worker(lab, tmp_path):
    with connect(lab, tmp_path / "absent") as ada:
        for _ in range(25):
            with pytest.raises(UnusableEnvironment):
                ada.submit(abs, -1)
        assert [worker.state for worker in ada.status().cluster.workers] == ["active"]


def test_naming_an_environment_opens_no_folder(lab):
    with (
        undeclared_folder() as outside,
        connect(lab, environments.make(Path(outside), 1)) as ada,
        pytest.raises(UnusableEnvironment, match=r"Permission denied|No module named"),
    ):
        ada.submit(abs, -1)


def test_an_upgrade_reaches_the_next_job_and_is_never_mixed_into_one(lab, tmp_path):
    prefix = environments.make(tmp_path / "env", 1)
    with connect(lab, prefix) as ada:
        assert evaluated(ada, VERSION) == 1
        environments.install(prefix, 2)
        assert evaluated(ada, VERSION) == 2

        def upgrade_and_crash(_):
            if (version := eval(VERSION, {})) == 2:
                with unrecorded():  # as if its user did
                    environments.install(prefix, 3)
                os._exit(1)
            return version

        graph = {"a": (lambda: eval(VERSION, {}),), "b": (upgrade_and_crash, "a")}
        with pytest.raises(TaskError, match="changed"):
            ada.get(graph, ["a", "b"])


def test_another_environment_at_the_same_path_is_an_error(lab, tmp_path):
    """As when two machines have one each. No file is newer than the job."""
    one, two = (environments.make(tmp_path / str(n), n) for n in (1, 2))
    (link := tmp_path / "current").symlink_to(one)
    with connect(lab, link) as ada:
        executor = ada.submit(os.getpid).result()
        ada._environment._libraries = str(environments.libraries(one))  # which is what it sees
        link.unlink()
        link.symlink_to(two)
        psutil.Process(executor).kill()
        for future in ada.map(eval, [VERSION] * 4, [{}] * 4):
            with pytest.raises(UnusableEnvironment, match=f"{environments.LIBRARY} 1 .* has 2"):
                future.result()


def test_versions_are_compared_with_the_environments(lab, tmp_path):
    prefix = environments.make(tmp_path / "env", 1)
    with connect(lab, prefix) as ada:
        with warnings.catch_warnings(action="error", category=VersionMismatchWarning):
            assert evaluated(ada, VERSION) == 1
        environments.install(prefix, 0, "xarray")
        with pytest.warns(VersionMismatchWarning, match="xarray is .* but 0"):
            ada.submit(abs, -1)


@pytest.mark.parametrize("path", ["", "a\0b", "a" * 5000, {"TZ": "UTC"}], ids=range(4))
def test_what_is_no_path_is_refused(lab, path):
    with pytest.raises((TypeError, ValueError)):
        connect(lab, path)
