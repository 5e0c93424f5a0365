"""The runner loses no test and hides no failure."""

import itertools
import os
import random
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.runner.__main__ import plan
from tests.runner.costs import Cost
from tests.runner.machine import NARROWEST, Machine
from tests.runner.plan import Job, command_jobs, pytest_jobs
from tests.runner.stages import PACKAGES, STAGES
from tests.support.waiting import is_running

SAMPLE = """
import os, pathlib, subprocess, time
import pytest

@pytest.fixture
def untidy():
    yield
    raise OSError

def test_fails(tmp_path):
    (tmp_path / "evidence").touch()
    assert os.path.exists("mended")

def test_waits_until_that_is_seen():
    while not os.path.exists("seen"):
        time.sleep(0.01)

def test_leaves_a_process():
    stray = subprocess.Popen(["sleep", "600"], start_new_session=True)
    pathlib.Path("stray").write_text(str(stray.pid))

def test_fails_afterwards(untidy): ...

@pytest.mark.xfail(strict=True)
def test_is_fixed(): ...

@pytest.mark.xfail(strict=True)
def test_is_open():
    assert False

def test_exits_as_if_all_were_well():
    os._exit(0)
"""


def test_every_kind_of_failure_is_told_at_once_and_can_be_run_again(tmp_path):
    def start(*arguments):
        command = [sys.executable, "-m", "tests.runner", *arguments, *files]
        env = os.environ | {"PYTHONPATH": str(Path(__file__).parents[2]), "TMPDIR": str(tmp_path)}
        return subprocess.Popen(command, cwd=tmp_path, env=env, stdout=subprocess.PIPE, text=True)

    files = {"test_sample.py": SAMPLE, "test_broken.py": "import"}
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    (tmp_path / ".ci").mkdir()
    (tmp_path / ".ci" / "costs.tsv").touch()
    with start() as first:
        assert "== FAILED test_sample.py::test_fails\n" in first.stdout
        (tmp_path / "seen").touch()
        rest = first.stdout.read()
    assert first.returncode == 1 and rest.endswith("\n2 passed, 5 failed, 1 skipped\n")
    assert list(Path(re.search("kept in (.*)", rest)[1]).rglob("evidence"))
    assert not is_running(int((tmp_path / "stray").read_text()))

    (tmp_path / "mended").touch()
    assert start("--failed").communicate()[0].endswith("\n1 passed, 4 failed, 0 skipped\n")


def test_each_test_is_in_one_job_whatever_the_record_says():
    listed = [(f"{file}.py::test[{n}]", "quick", n % 2) for file in "abc" for n in range(50)]
    record = {
        "a.py quick": Cost(5000, 1, 1, 3),
        "b.py quick": Cost(0, 0, 0, 900),
        "b.py::test[4]": Cost(90, 1, 1),
        "gone.py quick": Cost(1, 1, 1),
    }
    jobs = pytest_jobs(listed, record)
    planned = [(test, job.stage, job.own_cores) for job in jobs for test in job.tests]
    assert sorted(planned) == sorted(listed)


def test_only_quiet_jobs_run_beside_chaos_and_they_wait_for_nothing_else():
    def starts(*jobs):
        return {chosen.job: now for now, chosen, _ in play(jobs, 32, 96_000)}

    chaos, lint, smoke = command_jobs(["chaos", "lint", "smoke"], {})
    sim, real = pytest_jobs([(f"tests/{x}/a.py::test", "quick", 0) for x in ("sim", "chaos")], {})
    others = dict.fromkeys([lint, smoke, sim, real], 0)
    assert starts(chaos, *others) == others | {chaos: smoke.cost.seconds}
    assert starts(*others) == others


def test_quiet_jobs_are_kept_for_the_time_of_chaos():
    (chaos,) = command_jobs(["chaos"], {})
    noisy = Job("slow", "tests/faults/", Cost(10, 10, 1))
    quiet = Job("slow", "tests/sim/", Cost(99, 99, 1))
    started = [chosen.job for _, chosen, _ in play([chaos, quiet, *[noisy] * 99], 32, 96_000)]
    assert started[99:] == [quiet, chaos]


def test_jobs_that_turn_out_to_wait_are_joined_by_more_until_the_cores_are_seen_to_be_busy():
    jobs = list(pytest_jobs([(f"{n}.py::test", "bugs", 0) for n in range(99)], {}))
    machine, running = Machine(list(range(32)), 96_000, jobs), []
    while len(running) < 45:
        running.append(machine.take(running, [0.5] * 32)._replace(seconds=10))
    assert not machine.take(running, [0.95] * 32)


def test_jobs_that_want_half_of_the_cores_between_them_start_together():
    jobs = [Job("slow", "", Cost(1, 1, 1), count) for count in (8, 6)]
    machine, idle = Machine(list(range(32)), 100, jobs), [0] * 32
    first = machine.take([], idle)
    assert machine.take([first], idle).cores == list(range(8, 14))


@pytest.mark.parametrize("cores", [1, 2, 5, 32])
def test_every_job_runs_and_none_intrudes_on_cores_or_memory(cores):
    rng = random.Random(cores)
    costs = [Cost(rng.uniform(1, 99), rng.uniform(1, 99), rng.choice([1, 60])) for _ in range(99)]
    waiting = [Job("quick", "", cost, rng.choice([0] * 9 + [2, 4, 12])) for cost in costs]
    machine, running = Machine(list(range(cores)), 100, waiting), []
    while machine.waiting:
        while chosen := machine.take(running, [rng.choice([0, 1])] * cores):
            running.append(chosen)
        assert running and sum(each.job.cost.megabytes for each in running) <= 100
        used = [core for each in running for core in each.cores]
        for each in running:
            if each.job.own_cores:
                assert list(map(used.count, each.cores)) == [1] * min(each.job.own_cores, cores)
        running.remove(rng.choice(running))


def play(jobs, cores, megabytes):
    """Each start, with its time and what runs beside it, if all last as long as is recorded."""
    now, idle = 0, [0] * cores
    machine, running, ends = Machine(list(range(cores)), megabytes, jobs), [], []
    while machine.waiting or running:
        while chosen := machine.take(running, idle):
            yield now, chosen, running
            running.append(chosen._replace(seconds=chosen.job.cost.seconds / 2))
            ends.append(now + chosen.job.cost.seconds)
        assert running, f"{len(machine.waiting)} wait for ever on {cores} cores"
        first = ends.index(now := min(ends))
        del running[first], ends[first]


@pytest.mark.slow
def test_all_of_ci_ends_on_a_machine_of_any_size():
    jobs = plan(list(STAGES), [], only_failures=False)
    for cores, megabytes in itertools.product(range(1, 65), (1000, 12_000, 96_000)):
        started = []
        for _, chosen, beside in play(jobs, cores, megabytes):
            started.append(job := chosen.job)
            assert len(chosen.cores) >= min(job.own_cores or NARROWEST, cores)
            for other in beside:
                assert not (job.needs_packages and other.job.stage == PACKAGES)
                if job.own_disk or other.job.own_disk:
                    assert job.is_quiet and other.job.is_quiet
                if job.own_cores or other.job.own_cores:
                    assert set(chosen.cores).isdisjoint(other.cores)
        assert started[0].stage == PACKAGES and sorted(started) == sorted(jobs)


def test_cores_are_not_kept_idle_to_the_end_for_a_job_that_lacks_memory():
    packages, docs = command_jobs([PACKAGES, "docs"], {PACKAGES: Cost(1, 1, 1)})
    large = Job("slow", "", Cost(1, 1, 9000), own_cores=12, tests=("large",))
    small = Job("slow", "", Cost(70, 1, 1), tests=("small",))
    started = [chosen.job for _, chosen, _ in play([packages, docs, large, *[small] * 9], 16, 5000)]
    assert started[:3] == [packages, docs, large]
