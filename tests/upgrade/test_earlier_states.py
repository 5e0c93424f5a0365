"""What earlier releases really stored opens whole, or is refused untouched.

If a change breaks these, mend the change or the migration. Never make the states again for that.
"""

import contextlib
import json
import re
import shutil
import sys
import tarfile
from pathlib import Path

import dask.array as da
import numpy as np
import pytest

from tests.faults.rig import AMPLE, PATIENCE, Rig
from tests.upgrade.make_states import CASES, HERE, HOME, KEY, archive_of, collections
from tidegraph import Client, GraphLost
from tidegraph.eventlog import snapshots
from tidegraph.eventlog.reader import find_logs
from tidegraph.eventlog.replay import check
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.users import list_users
from tidegraph.runtime.scheduler.state import recovery, upgrade
from tidegraph.runtime.scheduler.state.files import About
from tidegraph.runtime.scheduler.state.folder import StateFolder
from tidegraph.runtime.scheduler.state.marks import Marks
from tidegraph.version import environment_of, library_versions

_ROOT_DISK = '"mount": "/", "shown": ""'

_UNREFUSED = """
import runpy, sys
from tidegraph.runtime.scheduler.state import changes
changes.imports_again, sys.argv = lambda _: False, sys.argv[3:]
runpy.run_module("tidegraph", run_name="__main__")
"""

same_python = pytest.mark.skipif(
    sys.version_info[:2] != (3, 11), reason="a job is collected by the Python that submitted it"
)


def for_this_python(*cases: str) -> list:
    reason = "a job is collected by the Python that submitted it"
    lacks = {x: pytest.mark.skipif(not archive_of(x).exists(), reason=reason) for x in cases}
    return [pytest.param(case, marks=mark) for case, mark in lacks.items()]


def unpack(case: str, folder: Path) -> dict[str, str]:
    """Gives the ids of its jobs."""
    own = archive_of(case)
    with tarfile.open(own if own.exists() else HERE / f"{case}.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # from Python 3.11.4
        archive.extractall(folder)
    private = folder / "cluster.json.private"
    for note in (*private.glob("state-*.json"), *private.glob("issued")):
        note.write_text(note.read_text().replace(str(HOME), str(folder)))
    for register in private.glob("folders.json"):  # as if it had run here, on the root's disk
        text = register.read_text().replace(str(HOME), str(folder))
        register.write_text(re.sub(r'"mount": .*\s*"shown": ".*"', _ROOT_DISK, text))
    ClusterFile("127.0.0.1:0", KEY).write(folder / "cluster.json")
    return json.loads((folder / "jobs.json").read_text())


def upgrade_in(rig: Rig, case: str) -> None:
    """Jobs that 0.3.0 left waiting beside own modules would have the start refused.

    They are let through, since they show what the datasets there are made again with.
    """
    within = (sys.executable, "-c", _UNREFUSED) if CASES[case][0] == "2cd11efb" else ()
    rig.start(0, AMPLE, *CASES[case][1], within=within)


def restart_with_todays_libraries(rig: Rig) -> None:
    """A job goes on only with the libraries that began it, and the tests' pins move.

    Nor may its module be newer than it is, and a test has only just put that in place.
    """

    def todays(listed: dict) -> dict:
        own = {name: version for name, version in listed.items() if name.startswith("tidegraph")}
        return environment_of(library_versions()) | own

    rig.scheduler.process.terminate()
    rig.scheduler.process.wait(PATIENCE)
    (path,) = rig.folder.glob("cluster.json.private/state/*/snapshot-*")
    core, ledger = snapshots.load(path, trusted=True)
    for g in core.graphs.values():
        g.submitted_at, queues = core.now, g.queues
        queues.versions = queues.versions and todays(queues.versions)
        queues.versions_for = {need: todays(x) for need, x in queues.versions_for.items()}
    path.unlink()
    snapshots.wait(snapshots.start((core, ledger), path))
    rig.start_scheduler()


def as_ada(rig: Rig) -> Client:
    (ada,) = list_users(rig.cluster_file)
    assert (ada.name, ada.weight) == ("ada", 2)
    ClusterFile.read(rig.cluster_file).issue(ada.principal).write(rig.folder / "ada.json")
    return rig.connect(rig.folder / "ada.json")


def assert_collectable(client: Client, jobs: dict[str, str]) -> None:
    serial = {name: x.compute(scheduler="sync") for name, x in collections().items()}
    for label, job in jobs.items():
        match name := label.removeprefix("logged "):
            case "failed":
                with pytest.raises(ValueError, match="invalid literal"):
                    client.job(job).result(PATIENCE)
            case "freed":
                with pytest.raises(GraphLost, match="no detached job"):
                    client.job(job)
            case "classes":
                station, readings = client.job(job).result(PATIENCE)
                assert (station.name, station.height) == ("Hoher Berg", 3.1)
                assert (type(readings).__name__, readings) == ("Readings", [1, 2])
            case "dataset" | "frame":
                assert client.job(job).result(PATIENCE).equals(serial[name])
            case _:
                expected = (serial | {"reader": 45, "call": 1024})[name]
                assert np.array_equal(client.job(job).result(PATIENCE), expected)


@same_python
@pytest.mark.parametrize("case", ["stopped", "killed", "mirrored"])
def test_users_history_and_finished_jobs_outlast_an_upgrade(rig, case, capfd):
    jobs = unpack(case, rig.folder)
    if case == "mirrored":
        shutil.rmtree(rig.folder / "state")
    rig.start(0, AMPLE, *CASES[case][1])
    assert_collectable(ada := as_ada(rig), jobs)
    assert any(user.busy_seconds for user in ada.status().cluster.users if user.user == "ada")
    assert ada.job(jobs["array"]).report(rig.folder / "report.html")
    rig.command("jobs", "--json", "--last=100")
    history = {job["job"]: job["state"] for job in json.loads(capfd.readouterr().out)}
    assert (history[jobs["array"]], history[jobs["failed"]]) == ("done", "failed")

    rig.add_worker()
    new = ada.submit(da.arange(10, chunks=5).sum(), detach=True)
    assert new.result(PATIENCE) == 45 and new.id not in history
    rig.restart()
    assert_collectable(ada := as_ada(rig), jobs | {"logged reader": new.id})
    for label in jobs.keys() - {"freed", "logged freed"}:
        ada.job(jobs[label]).cancel()
    assert len(ada.status().cluster.graphs) == 1
    assert "Traceback" not in rig.messages()
    rig.close()
    assert not [error for log in find_logs(rig.folder) if (error := check(log).error)]


@same_python
def test_an_inherited_job_whose_results_are_damaged_fails_and_never_runs(rig):
    jobs = unpack("stopped", rig.folder)
    for shelf in rig.folder.rglob("results-*"):
        shelf.write_bytes(shelf.read_bytes()[:-1])
    rig.start()
    with pytest.raises(GraphLost, match="an earlier release ran it"):
        as_ada(rig).job(jobs["array"]).result(PATIENCE)


@pytest.mark.parametrize(
    "case", ["unfinished", "unfinished-killed", "format-1", "writing-4", "datasets-4"]
)
def test_a_state_that_cannot_be_upgraded_is_refused_untouched(rig, case):
    def contents() -> dict:
        found = (rig.folder / "cluster.json.private").rglob("*")
        return {path: path.is_file() and path.read_bytes() for path in [*found, rig.cluster_file]}

    jobs, before = unpack(case, rig.folder), contents()
    scheduler = rig.run_in_background(sys.executable, "-m", "tidegraph", "scheduler")
    assert scheduler.process.wait(PATIENCE) == 1
    assert "Run the release that wrote it" in rig.messages()
    if case == "datasets-4":
        jobs = json.loads((rig.folder / "module-jobs.json").read_text())
        named = re.findall(r"[\w.-]+", rig.messages())
        assert jobs["waiting"] in named and jobs["failed"] in named and jobs["done"] not in named
    else:
        assert case == "format-1" or f"({jobs['long']})" in rig.messages()
    assert contents() == before


def recover(home: Path, epoch: int = 1 << 40) -> recovery.Recovered:
    cluster = ClusterFile.read(home / "cluster.json")
    with contextlib.closing(StateFolder(home / "cluster.json.private/state")) as folder:
        marks = Marks(home / "cluster.json", cluster)
        return recovery.claim_and_recover(folder, epoch, About.of(cluster), marks, None)


@pytest.mark.parametrize("step", ["write_private", "finish"], ids=["before", "after"])
def test_a_crash_on_either_side_of_the_deciding_step_loses_nothing(tmp_path, monkeypatch, step):
    jobs = unpack("killed", tmp_path)
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(upgrade, step, lambda *_, **__: sys.exit())
        recover(tmp_path)
    state = recover(tmp_path, 1 << 41)
    assert len(state.core.detached) == len(jobs) - 2  # which were freed
    assert {message.graph for message in state.user_data()} == set(state.core.detached)
