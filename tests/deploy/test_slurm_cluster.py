"""Workers as jobs of a real Slurm, which ``deploy/slurm/sandbox`` starts for each test."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import pytest

from tests.docs.pages import blocks
from tests.support.shell import Shell
from tidegraph import Client, LocalCluster
from tidegraph.deploy import SLURMCluster, SlurmError, SlurmJob, SlurmWorkers

SANDBOX = Path(__file__).parents[2] / "deploy" / "slurm" / "sandbox"
SMALL = SlurmJob(memory_limit="1GB", drain_grace=15)
BRISK = {"poll_seconds": 0.5, "idle_seconds": 2, "target_seconds": 1}

pytestmark = [
    pytest.mark.slow,
    pytest.mark.skipif(
        "CI" not in os.environ and (os.geteuid() != 0 or not shutil.which("sbatch")),
        reason="needs root, and Slurm's packages",
    ),
]


@pytest.fixture(autouse=True)
def slurm(monkeypatch):
    command = [SANDBOX, "sh", "-c", 'echo "$SLURM_CONF"; cat']
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as run:
        settings = run.stdout.readline().strip()
        assert settings, "Slurm did not start"
        monkeypatch.setenv("SLURM_CONF", settings)
        yield
    assert not Path(settings).parent.exists()


@pytest.fixture
def cluster():
    with LocalCluster(workers=0) as without_workers:
        yield without_workers


def eventually(look):
    deadline = time.monotonic() + 170
    while not (seen := look()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.2)
    return seen


def job_ids():
    listing = ["squeue", "--noheader", "--states=PENDING,RUNNING", "--format=%i"]
    return subprocess.check_output(listing, text=True).split()


def unrepeatable(chunks):
    """Chunks that would differ if they were recomputed, so that any loss shows."""
    draw = dask.delayed(lambda: np.random.default_rng().random(50_000), pure=False)
    return da.concatenate([da.from_delayed(draw(), (50_000,), float) for _ in range(chunks)])


def slow_sum(chunks):
    def slowly(block):
        time.sleep(0.1)
        return block

    x = da.arange(chunks * 10_000, chunks=10_000).map_blocks(slowly, dtype=int)
    return (x - x.min()).sum(), sum(range(chunks * 10_000))


def await_drained(client, workers):
    eventually(lambda: len(client.status().cluster.deaths) >= workers)
    deaths = client.status().cluster.deaths
    assert {(death.reason, death.lost_values) for death in deaths} == {("it drained", 0)}


def test_jobs_follow_the_queue_and_keep_the_data(cluster, client):
    with SlurmWorkers(cluster, SMALL, max_jobs=3, **BRISK) as workers:
        time.sleep(1)
        assert workers.job_ids == []
        total, expected = slow_sum(300)
        job, sizes = client.submit(total), set()
        eventually(lambda: sizes.add(len(client.status().cluster.workers)) or 3 in sizes)
        kept = client.persist(unrepeatable(24))
        before = kept.compute()
        eventually(lambda: sizes.add(len(job_ids())) or job.done())
        assert (job.result(), max(sizes)) == (expected, 3)

        eventually(lambda: len(job_ids()) == 2)
        await_drained(client, 1)
        time.sleep(3 * BRISK["idle_seconds"])
        assert len(job_ids()) == 2, "one death would lose the data"
        np.testing.assert_array_equal(kept.compute(), before)
        client.close()
        eventually(lambda: not job_ids())


def busiest_job(client, workers):
    """The workers of another may still be importing, and so have nothing to lose."""
    status = client.status()
    busiest = max(status.cluster.workers, key=lambda view: view.finished)
    assert busiest.finished
    jobs = {SMALL.label(job): job for job in workers.job_ids}
    return jobs[status.driver.worker_labels[busiest.worker]]


def scancel_in_the_middle(cluster, client, suddenly, lost):
    pair = SlurmJob(count=2, memory_limit="1GB")
    with SlurmWorkers(cluster, pair, min_jobs=2, max_jobs=2, **BRISK) as workers:
        workers.wait(4, timeout=120)
        total, expected = slow_sum(400)
        job = client.submit(total)
        eventually(lambda: job.progress().fraction > 0.1)
        victim = busiest_job(client, workers)
        # SIGKILL must name the step: for a whole job, Slurm takes it to mean an ordinary cancel.
        target = ["--signal=KILL", f"{victim}.0"] if suddenly else [victim]
        subprocess.run(["scancel", *target], check=True)
        assert not job.done()
        assert job.result(timeout=150) == expected
        if suddenly:
            assert sum(map(lost, client.status().cluster.deaths)) > 0
        else:
            await_drained(client, 2)
        workers.wait(4, timeout=120)
        assert len(workers.job_ids) == 2 and victim not in workers.job_ids
    assert job_ids() == []


@pytest.mark.parametrize("suddenly", [False, True], ids=["drain", "kill"])
def test_scancel_in_the_middle_of_a_graph(cluster, client, suddenly):
    """Just after a checkpoint every value has a backup, and a kill takes only the runs."""
    scancel_in_the_middle(cluster, client, suddenly, lambda x: x.lost_values + x.lost_runs)


def test_scancel_takes_values_that_have_no_backup(tmp_path):
    with contextlib.closing(Shell(tmp_path)) as shell:
        shell.start("scheduler", "--no-state", "--checkpoint-seconds=0")
        shell.status()
        with Client(shell.cluster_file) as client:
            scancel_in_the_middle(shell.cluster_file, client, True, lambda x: x.lost_values)


def test_a_cluster_objects_night_grows_from_nothing_loses_jobs_and_gives_all_back(
    tmp_path, monkeypatch
):
    monkeypatch.setenv("SBATCH_PARTITION", "urgent")
    monkeypatch.setenv("SBATCH_TIMELIMIT", "10")
    options = {"queue": "spare", "interface": "lo", "shared_temp_directory": tmp_path}
    with SLURMCluster(cores=1, memory="1GB", **options) as cluster:
        client = cluster.get_client()
        cluster.adapt(maximum_jobs=3, target_duration=1, interval=0.5, wait_count=4)
        assert job_ids() == []
        total, expected = slow_sum(400)
        job = client.submit(total)
        cluster.wait_for_workers(3, timeout=120)
        listing = subprocess.check_output(["squeue", "--noheader", "--format=%P,%l"], text=True)
        assert sorted(listing.split()) == ["spare,26:00", "spare,28:00", "spare,30:00"]
        eventually(lambda: job.progress().fraction > 0.1)
        killed = busiest_job(client, cluster)
        subprocess.run(["scancel", "--signal=KILL", f"{killed}.0"], check=True)
        subprocess.run(["scancel", min(set(cluster.job_ids) - {killed})], check=True)
        assert not job.done()
        assert job.result(timeout=150) == expected
        assert {death.drained for death in client.status().cluster.deaths} == {True, False}
        eventually(lambda: not job_ids())
        cluster.scale(jobs=1)
        assert len(job_ids()) == 1
    assert job_ids() == [] and not list(tmp_path.iterdir())


def test_a_preempted_job_drains_during_its_notice(cluster, client):
    with SlurmWorkers(cluster, SMALL, min_jobs=2, max_jobs=2, **BRISK) as workers:
        workers.wait(2, timeout=120)
        kept = client.persist(unrepeatable(24))
        before = kept.compute()
        urgent = ["--partition=urgent", "--cpus-per-task=3", "--mem=100", "--output=/dev/null"]
        subprocess.run(["sbatch", *urgent, "--wrap=true"], check=True)
        await_drained(client, 1)
        # Slurm signals again once the notice is over, but then it also says so in the output.
        for output in cluster.cluster_file.parent.glob("*.private/slurm-jobs/*.out"):
            assert "DUE TO PREEMPTION" not in output.read_text()
        np.testing.assert_array_equal(kept.compute(), before)
        workers.wait(2, timeout=120)


def test_a_job_hands_over_to_its_successor_before_its_walltime(cluster, client):
    brief = SlurmJob(memory_limit="1GB", walltime="2", drain_grace=10)
    with SlurmWorkers(cluster, brief, min_jobs=1, max_jobs=1, **BRISK) as workers:
        workers.wait(timeout=120)
        kept = client.persist(unrepeatable(8))
        before = kept.compute()
        await_drained(client, 1)
        np.testing.assert_array_equal(kept.compute(), before)
        for output in cluster.cluster_file.parent.glob("*.private/slurm-jobs/*.out"):
            assert "DUE TO TIME LIMIT" not in output.read_text()


def test_jobs_that_cannot_start_are_reported(cluster):
    with pytest.raises(SlurmError, match="partition"):
        SlurmWorkers(cluster, SlurmJob(partition="nowhere"))
    broken = SlurmJob(setup="echo no such module; exit 1")
    with SlurmWorkers(cluster, broken, min_jobs=1, poll_seconds=0.2) as workers:
        with pytest.raises(SlurmError, match="ended before it joined") as raised:
            workers.wait(timeout=120)
        assert Path(str(raised.value).split()[-1]).read_text() == "no such module\n"


def test_the_command_takes_over_from_one_that_was_killed(tmp_path):
    shell = Shell(tmp_path)
    command = ["slurm", "--min-jobs=2", "--poll-seconds=0.5", f"--python={sys.executable}"]
    try:
        shell.start("scheduler")
        shell.status()
        assert "partition" in shell.fail(*command, TIDEGRAPH_PARTITION="nowhere")
        first = shell.start(*command)
        shell.await_workers(2)
        first.kill()
        inherited = job_ids()

        second = shell.start(*command, "--min-jobs=3")
        shell.await_workers(3)
        assert len(job_ids()) == 3 and set(inherited) < set(job_ids())
        with Client(shell.cluster_file):
            assert da.arange(1000, chunks=10).sum().compute() == 499_500
        second.send_signal(signal.SIGTERM)
        assert second.wait() == 0
        assert job_ids() == []
        shell.await_workers(0)
    finally:
        shell.close()


def test_the_example_in_the_docs_from_inside_another_job(cluster):
    (example,) = (x for x in blocks("deploying.md", "python") if "SlurmWorkers" in x)
    command = ["srun", "--mem-per-cpu=1G", sys.executable, "-c", example]
    assert subprocess.check_output(command, cwd=cluster.cluster_file.parent) == b"499999500000\n"
    eventually(lambda: not job_ids())
