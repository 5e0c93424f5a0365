"""Cluster objects. The batch systems' commands are stand-ins, given as a site gives its own."""

import contextlib
import os
import shlex
import signal
import subprocess
import sys
import time

import dask
import numpy as np
import pytest

from tests.deploy import stand_in
from tests.support.shell import Shell
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster
from tidegraph.deploy import BatchError, PBSCluster, PBSJob, Queued, SLURMCluster, SlurmJob

each_system = pytest.mark.parametrize("kind", [SLURMCluster, PBSCluster], ids=["slurm", "pbs"])


@pytest.fixture
def jobs(tmp_path):
    (folder := tmp_path / "jobs").mkdir()
    yield folder
    for _, pid in stand_in.living(folder):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pid, signal.SIGKILL)


def site(kind, jobs, **options):
    program = [sys.executable, "-S", stand_in.__file__, str(jobs)]
    return {
        "cores": 1,
        "memory": "1GB",
        "interface": "lo",
        "drain_grace": 5,
        "shared_temp_directory": str(jobs.parent / "shared"),
        "commands": {name: shlex.join([*program, name]) for name in kind.job_cls.programs},
    } | options


def draw():
    return dask.delayed(lambda: np.random.default_rng().random(50_000), pure=False)()


@each_system
def test_it_scales_to_none_and_back_without_losing_what_cannot_be_remade(kind, jobs):
    with kind(n_workers=1, **site(kind, jobs)) as cluster:
        client = cluster.get_client()
        assert client is cluster.get_client() and client.cluster is cluster
        kept = client.persist(draw())
        before = kept.compute()
        eventually(lambda: "1 running, 0 waiting" in cluster._repr_html_())
        cluster.scale(0)
        eventually(lambda: not cluster.job_ids)
        assert [death.drained for death in client.status().cluster.deaths] == [True]
        cluster.adapt(maximum_jobs=1, interval=0.2)
        np.testing.assert_array_equal(kept.compute(), before)
        first, second = (x.read_text() for x in sorted(jobs.glob("*.sh")))
        assert first == cluster.job_script() != second
    eventually(lambda: not list(stand_in.living(jobs)))
    assert not list((jobs.parent / "shared").iterdir())


@each_system
def test_the_jobs_of_a_script_that_is_killed_are_cancelled(kind, jobs):
    options = site(kind, jobs, job_script_prologue=["sleep 100"])
    script = f"""import os, tidegraph.deploy
cluster = tidegraph.deploy.{kind.__name__}(n_workers=2, **{options})
print(len(cluster.job_ids), flush=True)
os.kill(os.getpid(), 9)"""
    assert subprocess.run([sys.executable, "-c", script], stdout=subprocess.PIPE).stdout == b"2\n"
    eventually(lambda: not [*stand_in.living(jobs), *(jobs.parent / "shared").iterdir()])


def test_jobs_that_cannot_start_say_why(jobs):
    options = site(PBSCluster, jobs, job_script_prologue=["echo no such module", "exit 1"])
    with (
        LocalCluster(0) as local,
        PBSCluster(cluster_file=local.cluster_file, **options) as cluster,
    ):
        assert "--no-confine" not in cluster.job_script()
        cluster.adapt(minimum=1, interval=0.01)
        with pytest.raises(BatchError, match="it said 'no such module'"):
            cluster.wait_for_workers(1, "60s")


@pytest.mark.parametrize(
    ("kind", "wrong", "said"),
    [
        (SLURMCluster, {"waltime": "1:00:00"}, "named waltime; did you mean walltime"),
        (SLURMCluster, {"resource_spec": "select=1"}, "named resource_spec"),
        (SLURMCluster, {"walltime": "4h"}, "'4h' is not a walltime"),
        (SLURMCluster, {"cores": None}, "cores and memory"),
        (SLURMCluster, {"cores": 1.5}, "cores must"),
        (SLURMCluster, {"processes": 2}, "processes=2"),
        (SLURMCluster, {"memory": "much"}, "memory must"),
        (SLURMCluster, {"memory": 24}, "memory must"),
        (SLURMCluster, {"interface": "ib99"}, "no interface named ib99"),
        (SLURMCluster, {"job_extra_directives": "--qos=low"}, "job_extra_directives is a list"),
        (SLURMCluster, {"scheduler_options": {"prot": 1}}, "scheduler option named prot"),
        (SLURMCluster, {"commands": {"qsub": "true"}}, "not qsub"),
        (SLURMCluster, {"queue": "nowhere"}, "unknown queue nowhere"),
        (PBSCluster, {"queue": "nowhere"}, "unknown queue nowhere"),
        (PBSCluster, {"walltime": "1-12"}, "'1-12' is not a walltime"),
        (PBSCluster, {"worker_extra_args": ["--lifetime 55m"]}, "--lifetime"),
    ],
)
def test_a_wrong_option_is_refused_by_name_before_any_job(kind, wrong, said, jobs):
    with pytest.raises((TypeError, ValueError, BatchError), match=said):
        kind(n_workers=1, **site(kind, jobs, **wrong))
    assert not [*jobs.iterdir(), *jobs.parent.glob("shared/*")]


def test_dask_jobqueues_options_and_its_file_make_the_script(jobs):
    filed = {"queue": "main", "project": "P1", "job-extra-directives": ["-m n"], "account": None}
    options = site(PBSCluster, jobs, cores=36, memory="109GB", local_directory="$TMPDIR")
    options |= {"resource_spec": "select=1:ncpus=36,walltime=2:00:00", "header_skip": ["-r n"]}
    options |= {"job_script_prologue": ["exit"], "worker_extra_args": ["--resources GPU=1"]}
    with dask.config.set({"jobqueue.pbs": filed}), PBSCluster(**options) as cluster:
        *head, worker = cluster.job_script().splitlines()
        cluster.scale(7)
        assert len(list(jobs.glob("*.sh"))) >= 2
    assert head == [
        "#!/bin/bash",
        "#PBS -l select=1:ncpus=36,walltime=02:00:00",
        "#PBS -l walltime=02:00:00",
        *("#PBS -j oe", "#PBS -q main", "#PBS -A P1", "#PBS -m n"),
        *('cd "$PBS_O_WORKDIR"', "exit"),
    ]
    assert "--count=6 --slots=6" in worker and "7165 - SECONDS" in worker
    assert "--interface=lo '--spill-dir=$TMPDIR' --no-confine --resources GPU=1" in worker
    assert (jobs / "101.sh").read_text().count("walltime=01:57:00") == 2


def test_a_slurm_step_takes_no_shape_or_variables_from_its_job():
    job = SlurmJob(extra_directives=["--export=NONE", "--ntasks=2"], setup="module load cdo")
    assert {"--export=ALL", "--ntasks=1", "--nodes=1"} <= {*job.body("worker", 60)[-1].split()}


def test_a_pbs_job_drains_itself_before_its_walltime():
    job = PBSJob(walltime="1:40", setup="SECONDS=39")  # 40 s, less the grace and the margin
    worker = "sh -c 'trap \"echo drained; exit\" TERM; while sleep 0.1; do :; done'"
    script = "\n".join(job.body(worker, job.seconds))
    assert subprocess.run(["bash", "-c", script], capture_output=True).stdout == b"drained\n"


def test_pbs_jobs_states_are_read(monkeypatch):
    listing = "".join(
        f"Job Id: {n}.head\n    Job_Name = x\n    job_state = {state}\n    Variable_List = A=1,\n"
        "\tjob_state = R\n    Resource_List.walltime = 01:00:00\n\n"
        for n, state in enumerate("RQHSE")
    )
    monkeypatch.setattr(PBSJob, "run", lambda *_: listing)
    assert PBSJob().queued("x") == [
        Queued("0.head", True, 0, 3480),
        Queued("1.head"),
        Queued("2.head"),
        Queued("3.head", suspended=True),
    ]


def test_options_reach_sbatch_as_arguments_which_its_variables_do_not_override(
    monkeypatch, tmp_path
):
    calls = []
    monkeypatch.setattr(SlurmJob, "run", lambda _, *words, stdin: calls.append(words) or "1")
    job = SlurmJob(
        partition="spare", extra_directives=["-q low"], sbatch_options=["--mem-per-cpu=1G"]
    )
    job.submit("", job.seconds, "name", tmp_path)
    assert {"--partition=spare", "--time=4:00:00", "-q", "low", "--mem-per-cpu=1G"} < set(*calls)
    assert not any(word.startswith("--mem=") for word in calls[0])


def test_a_worker_refuses_an_interface_that_it_lacks(tmp_path):
    with contextlib.closing(Shell(tmp_path)) as shell:
        assert "no interface named ib99" in shell.fail("worker", "--interface=ib99")


def test_a_local_cluster_follows_its_queue_and_scales_both_ways():
    with LocalCluster(0, dashboard_address=None) as cluster, Client(cluster) as client:
        assert cluster.get_client() is client
        with pytest.raises(ValueError, match="minimum is more"):
            cluster.adapt(minimum=3, maximum=2)
        cluster.adapt(maximum=2, target_duration=0.1, interval=0.05, wait_count=2)
        job = client.submit([dask.delayed(time.sleep)(1 + n / 1e6) for n in range(1000)])
        cluster.wait_for_workers(2, 60)
        job.cancel(force=True)
        eventually(lambda: not cluster.worker_pids)

        cluster.scale(2)
        kept = client.persist(draw())
        before = kept.compute()
        cluster.scale(1)
        assert len(cluster.worker_pids) == 1
        np.testing.assert_array_equal(kept.compute(), before)
