"""The parts of scaling that need no Slurm."""

import threading
from pathlib import Path

import dask
import pytest

from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster
from tidegraph.deploy import Queued, SlurmJob, SlurmWorkers
from tidegraph.deploy.slurm import SlurmError, parse_duration
from tidegraph.net.auth.clusterfile import private_folder
from tidegraph.protocol.demand import Demand
from tidegraph.protocol.resources import SLOTS
from tidegraph.protocol.views import ClusterView, GraphView, UserView, WorkerView

BUSY = {"done": 400, "busy_seconds": 400, "ready": 9000}  # 160 slots would end it in a minute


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


def having(**resources):
    gauge = demand()
    gauge.learn(WorkerView(1, "", "", "active", 4, 0, 0, 0, 1000, 0, resources))
    return gauge


@pytest.mark.parametrize(("cap", "jobs"), [(0, 80), (1, 41), (8, 42), (1000, 80)])
def test_a_cap_bounds_only_its_own_users_demand(cap, jobs):
    owners = [("ada", 10_000), ("bob", 5200), ("bob", 5200)]
    graphs = [GraphView(n, *x[:1], "running", x[1], **BUSY) for n, x in enumerate(owners)]
    view = ClusterView(0.0, [], graphs, [UserView("bob", 1, 2, 0, slot_cap=cap)], [], {})
    assert demand().jobs(0, view) == jobs


@pytest.mark.parametrize(
    ("gauge", "needy", "jobs"),
    [
        (demand(), [({"GPU": 1}, 9000)], 1),  # to find out what its workers have
        (having(), [({"GPU": 1}, 9000)], 0),
        (having(), [({"GPU": 1}, 4500)], 20),
        (having(GPU=1), [({"GPU": 1}, 9000)], 160),
        (having(GPU=1), [({"GPU": 1}, 900)], 40),  # its other slots run the plain tasks
        (having(GPU=1), [({"GPU": 0.1}, 9000)], 40),
        (having(GPU=1), [({"GPU": 2}, 9000)], 0),
        (having(), [({SLOTS: 3}, 9000)], 160),
        (having(), [({SLOTS: 5}, 9000)], 0),
    ],
)
def test_demand_counts_what_these_workers_could_run(gauge, needy, jobs):
    assert gauge.jobs(0, cluster(**BUSY, needy=needy)) == jobs


@pytest.mark.parametrize("plain", [0, 3])
def test_the_scheduler_says_what_waiting_tasks_need(plain):
    with LocalCluster(0, dashboard_address=None) as local, Client(local) as client:
        with dask.annotate(resources={"GPU": 1}):
            work = [dask.delayed(abs)(n) for n in range(5)]
        client.submit([*work, *map(dask.delayed(str), range(plain))])
        seen = [([({"GPU": 1.0}, 5)], 5 + plain)]
        eventually(lambda: [(g.needy, g.ready) for g in client.status().cluster.graphs] == seen)


@pytest.mark.parametrize(
    ("walltime", "minutes"),
    [("4:00:00", [240, 237, 234, 231]), ("30", [30, 28, 26, 24]), ("3", [3, 2]), ("2", [2])],
)
def test_walltimes_are_staggered(walltime, minutes):
    assert SlurmJob(walltime=walltime).walltimes() == [60 * x for x in minutes]


@pytest.fixture
def slurm(monkeypatch):
    """Replaces the commands of a Slurm that has no jobs."""

    def replace(**methods):
        for name, method in methods.items():
            monkeypatch.setattr(SlurmJob, name, staticmethod(method))

    replace(queued=lambda _: [], check=lambda _: None, cancelling_all=lambda _: "true")
    return replace


def test_jobs_are_submitted_as_soon_as_slurm_answers_again(slurm):
    answering, submitted = threading.Event(), []

    def queued(_):
        if not answering.is_set():
            raise SlurmError("Slurm is away")
        return []

    slurm(queued=queued, submit=lambda *_: submitted.append(1) or "1")
    answering.set()
    with (
        LocalCluster(1, dashboard_address=None) as local,
        SlurmWorkers(local, min_jobs=1, max_jobs=1, poll_seconds=0.01) as workers,
    ):
        answering.clear()
        eventually(lambda: workers._fleet.failures > 20)
        submitted.clear()
        answering.set()
        eventually(lambda: submitted)


def test_jobs_output_goes_where_tasks_can_leave_no_link(slurm):
    folders = []
    slurm(submit=lambda *arguments: folders.append(arguments[-1]) or "1")
    with LocalCluster(0, dashboard_address=None) as local, SlurmWorkers(local, min_jobs=1):
        assert eventually(lambda: folders)[0].parent == private_folder(Path(local.cluster_file))


def test_submissions_pause_only_once_a_second_job_has_ended_before_joining(slurm, caplog):
    pauses_before = []

    def submit(*_):
        pauses_before.append(caplog.text.count("Submitting no job"))
        return str(len(pauses_before))

    slurm(submit=submit)
    with (
        LocalCluster(0, dashboard_address=None) as local,
        SlurmWorkers(local, min_jobs=1, poll_seconds=0.01) as workers,
        pytest.raises(SlurmError, match="ended before it joined"),
    ):
        workers.wait(timeout=60)
    assert pauses_before[:4] == [0, 0, 1, 2]


@pytest.mark.parametrize(("most", "submitted"), [(2, 0), (3, 1), (9, 2)])
def test_suspended_jobs_count_towards_the_most_and_are_kept(slurm, most, submitted):
    queue, looks, cancelled = [Queued(x, suspended=True) for x in "ab"], [], []
    slurm(
        queued=lambda _: looks.append(1) or list(queue),
        submit=lambda *_: queue.append(Queued(str(len(queue)))) or queue[-1].id,
        cancel=cancelled.append,
    )
    with (
        LocalCluster(0, dashboard_address=None) as local,
        SlurmWorkers(local, min_jobs=2, max_jobs=most, poll_seconds=0.01),
    ):
        eventually(lambda: len(looks) > 5)
    assert (len(queue) - 2, cancelled) == (submitted, [])
