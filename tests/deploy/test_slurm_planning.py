"""The parts of scaling that need no Slurm."""

import threading
from pathlib import Path

import pytest

from tests.support.waiting import eventually
from tidegraph import LocalCluster
from tidegraph.deploy import SlurmJob, SlurmWorkers, fleet, slurm
from tidegraph.deploy.demand import Demand
from tidegraph.deploy.slurm import SlurmError, parse_duration
from tidegraph.net.auth.clusterfile import private_folder
from tidegraph.protocol.views import ClusterView, GraphView


def cluster(state="running", tasks=10_000, **figures):
    return ClusterView(0.0, [], [GraphView(1, "ada", state, tasks, **figures)], [], [], {})


def demand(idle_seconds=0):
    return Demand(slots=4, memory=1000, target_seconds=60, idle_seconds=idle_seconds)


@pytest.mark.parametrize(
    ("view", "jobs"),
    [
        (cluster(state="arriving"), 1),
        (cluster(ready=10_000), 1),  # until it is known how long they take
        (cluster(done=400, busy_seconds=0.4, ready=9000), 1),
        (cluster(done=400, busy_seconds=400, ready=9000), 40),
        (cluster(done=400, busy_seconds=400, assigned=2), 1),  # more could not run at once
        (cluster(state="done"), 0),
        (cluster(state="done", held_bytes=1), 1),
        (cluster(state="done", held_bytes=1500), 3),
    ],
)
def test_demand(view, jobs):
    assert demand().jobs(0, view) == jobs


def test_long_tasks_raise_demand_before_any_finishes():
    gauge, view = demand(), cluster(tasks=100, ready=96, assigned=4)
    assert [gauge.jobs(now, view) for now in (0, 24, 600)] == [1, 10, 25]


def test_waiting_for_a_first_job_does_not_raise_demand():
    gauge, view = demand(), cluster(ready=10_000)
    assert [gauge.jobs(now, view) for now in (0, 3600)] == [1, 1]


def test_demand_falls_only_after_a_while():
    gauge = demand(idle_seconds=100)
    assert gauge.jobs(0, cluster(done=400, busy_seconds=400, ready=9000)) == 40
    assert [gauge.jobs(now, cluster(state="done")) for now in (99, 101)] == [40, 0]


@pytest.mark.parametrize(
    ("text", "seconds"),
    [("90", 5400), ("2:30", 150), ("4:00:01", 14_401), ("1-12", 129_600), ("1-0:02", 86_520)],
)
def test_walltimes(text, seconds):
    assert parse_duration(text) == seconds


@pytest.mark.parametrize("walltime", ["", "4h", "-1", "1:2:3:4", "1"])
def test_a_walltime_must_be_readable_and_leave_time_to_work(walltime):
    with pytest.raises(ValueError, match="walltime"):
        SlurmJob(walltime=walltime)


def test_graphs_that_have_not_begun_are_taken_to_be_like_the_others():
    graphs = [GraphView(n, "ada", "running", 1, ready=n > 0, assigned=n == 0) for n in range(100)]
    gauge, view = demand(), ClusterView(0.0, [], graphs, [], [], {})
    assert [gauge.jobs(now, view) for now in (0, 24)] == [1, 10]


@pytest.mark.parametrize(("saved", "jobs"), [(False, 2), (True, 0)])
def test_results_that_are_not_on_disk_keep_a_second_job(saved, jobs):
    view = cluster("done", held_bytes=1, saved=saved, holds_irreplaceable=not saved)
    assert demand().jobs(0, view) == jobs
    view.graphs, view.failed = [], view.graphs
    assert demand().jobs(0, view) == jobs


def test_jobs_are_submitted_as_soon_as_slurm_answers_again(monkeypatch):
    answering, submitted = threading.Event(), []

    def queued(_):
        if not answering.is_set():
            raise SlurmError("Slurm is away")
        return []

    monkeypatch.setattr(slurm, "queued", queued)
    monkeypatch.setattr(slurm, "submit", lambda *_: submitted.append(1) or "1")
    monkeypatch.setattr(slurm, "check", lambda *_: None)
    monkeypatch.setattr(slurm, "cancel_all", lambda *_: None)
    with LocalCluster(1, dashboard_address=None) as local:
        answering.set()
        jobs = fleet._Fleet(Path(local.cluster_file), SlurmJob(), demand(), range(1, 2), 0.01)
        try:
            answering.clear()
            eventually(lambda: jobs.failures > 20)
            submitted.clear()
            answering.set()
            eventually(lambda: submitted)
        finally:
            jobs.close()


def test_jobs_output_goes_where_tasks_can_leave_no_link(monkeypatch):
    folders = []
    monkeypatch.setattr(slurm, "queued", lambda _: [])
    monkeypatch.setattr(slurm, "submit", lambda _, __, folder, ___: folders.append(folder) or "1")
    monkeypatch.setattr(slurm, "check", lambda *_: None)
    monkeypatch.setattr(slurm, "cancel_all", lambda *_: None)
    with LocalCluster(0, dashboard_address=None) as local, SlurmWorkers(local, min_jobs=1):
        assert eventually(lambda: folders)[0].parent == private_folder(Path(local.cluster_file))


def test_submissions_pause_only_once_a_second_job_has_ended_before_joining(monkeypatch, caplog):
    pauses_before = []

    def submit(*_):
        pauses_before.append(caplog.text.count("Submitting no job"))
        return str(len(pauses_before))

    monkeypatch.setattr(slurm, "queued", lambda _: [])
    monkeypatch.setattr(slurm, "submit", submit)
    monkeypatch.setattr(slurm, "check", lambda *_: None)
    monkeypatch.setattr(slurm, "cancel_all", lambda *_: None)
    with (
        LocalCluster(0, dashboard_address=None) as local,
        SlurmWorkers(local, min_jobs=1, poll_seconds=0.01) as workers,
        pytest.raises(SlurmError, match="ended before it joined"),
    ):
        workers.wait(timeout=60)
    assert pauses_before[:4] == [0, 0, 1, 2]
