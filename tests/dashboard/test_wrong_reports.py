"""Open bugs in what the dashboard and a notebook show."""

import time

import pytest

from tests.bugs.marks import expect, open_bug
from tests.support.tasks import waits_for
from tests.support.waiting import eventually

pytestmark = pytest.mark.slow

DOWNTIME = 6


def report(cluster, job):
    return cluster.json("/api/job", job=job.id)


def age_of_its_run(cluster, job):
    return max((x["seconds"] for x in report(cluster, job)["longest"] if x["running"]), default=0)


def await_end(cluster, job, state):
    eventually(lambda: report(cluster, job)["summary"]["state"] == state)


@open_bug("I406: the link to the dashboard holds it")
def test_a_notebook_does_not_save_the_token(watched):
    with watched.client("ada") as ada:
        expect(watched.token("ada") not in ada._repr_html_(), "the token is in the cell's output")


# On a very slow machine the task may take as long to start as the scheduler was down.
@open_bug("N441: the core's clock and the survey's differ by the downtime", varies=True)
def test_no_run_is_older_than_its_job_after_a_restart(fresh):
    fresh.open(workers=0)
    fresh.scheduler.terminate()
    fresh.scheduler.wait(60)
    time.sleep(DOWNTIME)
    fresh.scheduler = fresh.start("scheduler", "--http", "127.0.0.1:0")
    eventually(lambda: not fresh.run("status").returncode)
    fresh.start("worker")
    fresh.refresh(1)
    with fresh.client() as client:
        began = time.monotonic()
        job = client.submit({"long": (waits_for(fresh.folder / "never"),)}, "long")
        eventually(lambda: job.progress().running)
        eventually(lambda: age_of_its_run(fresh, job))
        age, most = age_of_its_run(fresh, job), time.monotonic() - began
        expect(age < most + 1, f"a run has taken {age:.1f} s of a job's {most:.1f} s")


@open_bug("N442: a report has no place for the error")
def test_the_report_of_a_failed_job_has_its_error(watched):
    with watched.client() as client:
        job = client.submit({"parse": (int, "no thermometer")}, "parse")
        with pytest.raises(ValueError, match="no thermometer"):
            job.result(60)
        await_end(watched, job, "failed")
        expect("no thermometer" in str(report(watched, job)), "the message is missing")


@open_bug("N443: only runs that return are counted")
def test_a_cancelled_run_counts_as_time(watched):
    with watched.client() as client:
        job = client.submit({"long": (waits_for(watched.folder / "never"),)}, "long")
        eventually(lambda: job.progress().running)
        eventually(lambda: age_of_its_run(watched, job) > 2)
        job.cancel()
        await_end(watched, job, "cancelled")
        seconds = report(watched, job)["summary"]["slot_seconds"]
        expect(seconds > 1, f"a run of over 2 s counts as {seconds} s")


@open_bug("N444: the name is lost as the job ends")
def test_an_ended_detached_job_keeps_its_name_in_the_overview(watched):
    with watched.client() as client:
        job = client.submit({"x": (abs, -1)}, "x", detach=True, name="climatology")
        eventually(job.done)
        await_end(watched, job, "done")

        def names():
            return [
                x["name"] for x in watched.json("/api/overview")["graphs"] if x["job"] == job.id
            ]

        # It keeps its name until its record has been put away.
        deadline = time.monotonic() + 30
        while (shown := names()) == ["climatology"] and time.monotonic() < deadline:
            time.sleep(0.1)
        expect(shown == ["climatology"], f"it is listed as {shown}")
