"""What is kept of jobs that have ended, and who may see it."""

import asyncio
import contextlib
import inspect
import json
import math
import time

import dask
import pytest

from tests.support.tasks import tree_sum, waits_for
from tests.support.waiting import eventually
from tidegraph import StillRunning, TaskError
from tidegraph.cli.remote import converse
from tidegraph.net.auth.users import revoke_user
from tidegraph.protocol.job_ids import format_job_id, parse_job_id
from tidegraph.protocol.jobs import Submit
from tidegraph.protocol.names import graph_id
from tidegraph.protocol.reports import JobReport, JobSummary, Usage
from tidegraph.protocol.wire import AskHistory, Description
from tidegraph.runtime.scheduler.jobs.archive import KEPT_JOBS, Archive, Unavailable, day_of


def jobs(cluster, who="cluster"):
    listed = cluster.succeed("jobs", "--json", "--last", 1000, "--cluster-file", cluster.file(who))
    return json.loads(listed)


def failing_job(client):
    def leak():
        print("secret-line")
        raise ValueError("no")

    job = client.submit({"secret-key": (leak,)}, "secret-key", name="secret-name")
    with pytest.raises(TaskError):
        job.result()
    return job


def test_an_id_is_short_and_names_its_scheduler():
    assert format_job_id(1_799_141_689, graph_id(12, 3)) == "tr5um1-12.3"
    assert parse_job_id("tr5um1-12.3") == (1_799_141_689, graph_id(12, 3))
    assert parse_job_id("12.3") == (None, graph_id(12, 3))


def test_nobody_sees_anothers_keys_or_logs_while_it_runs_or_afterwards(watched):
    def check_hidden(job, key):
        mine, theirs = ("--cluster-file", "ada.json"), ("--cluster-file", "eve.json")
        assert key in watched.succeed("why", key, *mine)
        seen = watched.fail("report", job.id, *theirs) + watched.succeed("jobs", *theirs)
        seen += watched.fail("why", "#0", "--job", job.id, *theirs)
        seen += watched.fail("why", "#0", *theirs) + watched.succeed("status", "--json", *theirs)
        assert "task 0" not in watched.fail("why", key, *theirs)
        for path in ("/api/job", "/api/profile", "/api/task"):
            assert watched.get(path, watched.token("eve"), job=job.id, key="#0").status == 404
            assert watched.get(path, job=job.id).status == 401
        for path in ("/api/history", "/api/overview", "/metrics"):
            seen += watched.get(path, watched.token("eve")).text
        assert "secret" not in seen

    with watched.client("ada") as ada:
        graph = {"secret-wait": (waits_for(watched.folder / "never"),)}
        check_hidden(endless := ada.submit(graph, "secret-wait", name="secret-name"), "secret-wait")
        job = failing_job(ada)
        endless.cancel()
    for who in ("ada", "cluster"):
        report = watched.json("/api/job", who, job=job.id)
        lines = [(line["key"], line["text"].strip()) for line in report["log"]]
        assert lines == [("'secret-key'", "secret-line"), ("'secret-key'", "failed: raised")]
    check_hidden(job, "secret-key")
    assert watched.json("/api/history", "eve") == {"type": "History", "jobs": [], "usage": []}

    revoke_user(watched.cluster_file, "ada")  # the next Ada may be another person
    watched.add_user("ada")
    assert watched.get("/api/job", watched.token("ada"), job=job.id).status == 404


def test_history_usage_and_why_outlast_the_job_and_its_scheduler(fresh):
    fresh.open()
    with fresh.client("ada", name="nightly") as ada, fresh.client("eve") as eve:
        ada.get({"nap": (time.sleep, 1.5)}, "nap")
        failed = failing_job(ada)
        _, line = eve.get(*tree_sum(10)[:2]), inspect.currentframe().f_lineno
        running = eve.submit({"stuck": (waits_for(fresh.folder / "never"),)}, "stuck", name="long")
        eventually(lambda: fresh.json("/api/job", job=running.id)["summary"]["seconds"] > 7)
        fresh.scheduler.kill()
        with pytest.raises(StillRunning, match=running.id):
            eve.close(force=True)
    fresh.scheduler = fresh.start("scheduler", "--no-state")
    eventually(lambda: fresh.run("status").returncode == 0)

    assert [(job["name"], job["user"], job["state"]) for job in jobs(fresh)] == [
        ("long", "eve", "lost"),
        (f"test_history.py:{line}", "eve", "done"),
        ("secret-name", "ada", "failed"),
        ("nightly", "ada", "done"),
    ]
    usage = {each["user"]: each for each in json.loads(fresh.succeed("usage", "--json"))}
    assert (usage["ada"]["jobs"], usage["eve"]["jobs"], usage["eve"]["tasks"]) == (2, 1, 13)
    assert 1.5 <= usage["ada"]["slot_seconds"] < 10
    as_ada = ("--cluster-file", "ada.json")
    assert "eve" not in fresh.succeed("usage", *as_ada)
    story = fresh.succeed("why", "secret-key", *as_ada)
    assert f"of job {failed.id}" in story and "raised an exception on worker" in story
    assert "Limited by" in fresh.succeed("report", jobs(fresh)[-1]["job"], "-o", "r.html", *as_ada)
    assert "'nap'" in (fresh.folder / "r.html").read_text()


def test_a_restarted_scheduler_goes_on_with_pages_and_counts_nothing_twice(fresh):
    fresh.open()
    with fresh.client("ada") as ada:
        kept = ada.persist(dask.delayed(time.sleep)(1.5), name="kept")
        naps = {("nap", i): (time.sleep, 0.1) for i in range(4000)}
        job = ada.submit(naps, list(naps), name="long")
        eventually(lambda: job.progress().done > 200)
        fresh.scheduler.terminate()
        assert fresh.scheduler.wait() == 0
        fresh.start("scheduler", "--http", "127.0.0.1:0")
        eventually(lambda: fresh.run("status").returncode == 0)
        fresh.refresh(2)
        report = eventually(
            lambda: (now := fresh.json("/api/job", job=job.id))["summary"]["limit"] and now
        )
        assert report["summary"]["seconds"] > 5 and "restarted" in report["log"][0]["text"]
        assert report["seconds_left"] is None or report["seconds_left"] > 50
        assert [(each["name"], each["state"]) for each in jobs(fresh)] == [
            ("long", "running"),
            ("kept", "done"),
        ]
        earlier = fresh.json("/api/job", job=jobs(fresh)[1]["job"])
        assert earlier["longest"][0]["seconds"] >= 1.5
        assert json.loads(fresh.succeed("usage", "--json"))[0]["jobs"] == 1
        del kept


def test_a_flood_of_quick_jobs_is_counted_and_a_broken_history_stops_nothing(fresh):
    fresh.open()
    with fresh.client("ada") as ada:
        for number in range(300):
            assert ada.get({"x": (abs, -number)}, "x") == number
        failed = failing_job(ada)
        eventually(lambda: 50 <= len(jobs(fresh)) < 250)
        assert jobs(fresh)[0]["job"] == failed.id
        assert json.loads(fresh.succeed("usage", "--json"))[0]["jobs"] == 301
    fresh.scheduler.terminate()
    assert fresh.scheduler.wait() == 0
    (fresh.folder / "cluster.json.private" / "history.sqlite").write_text("nonsense" * 1000)
    fresh.start("scheduler")
    eventually(lambda: "may be missing" in fresh.run("jobs").stderr)
    with fresh.client("ada") as ada:
        job = ada.submit({"x": (abs, -1)}, "x")
        assert job.report(fresh.folder / "r.html").path.exists() and job.result() == 1
    (aside,) = fresh.folder.glob("cluster.json.private/history-damaged-*.sqlite")
    assert aside.read_text() == "nonsense" * 1000
    assert [each["job"] for each in jobs(fresh)] == [job.id]
    assert aside.name in fresh.run("usage", "--json").stderr
    aside.unlink()
    assert not fresh.run("usage").stderr


def test_one_analysts_description_cannot_spoil_the_list_for_others(fresh):
    fresh.open(workers=0)

    async def forge(scheduler):
        for job, seconds in enumerate((math.nan, 0.0), 1):
            graph = graph_id(scheduler._dialer.welcome.id, job)
            description = Description(graph, "\x1b[2J", ["a"], [1], seconds)
            scheduler._dialer.send([Submit(graph, 1, 0, 1), description])
        return await scheduler.ask(AskHistory, 10)

    assert len(converse(fresh.file("eve"), forge).jobs) == 1
    assert "\x1b" not in fresh.succeed("jobs")


def test_only_each_users_latest_jobs_are_kept(tmp_path):
    def report(number, user, limit):
        job = format_job_id(1, number)
        return JobReport(JobSummary(job, "", user, "done", number, 1.0, 1, 1.0, limit), "")

    archive = Archive(tmp_path / "history.sqlite")
    archive.save([report(1, "eve", "compute"), report(2, "ada", "compute")], [])
    archive.save([report(10 + i, "ada", "") for i in range(KEPT_JOBS + 1)], [])
    kept = {job.started for job in asyncio.run(archive.jobs(None, 10_000))}
    archive.close()
    assert kept == {1, 2, *range(11, 11 + KEPT_JOBS)}


def record(archive, numbers):
    summaries = [
        JobSummary(format_job_id(1, n), "", "ada", "done", n, 1, 1, 1, "") for n in numbers
    ]
    usage = Usage(day_of(time.time()), "ada", len(summaries), 1, 1.0)
    archive.save([JobReport(each, "") for each in summaries], [usage])
    return {job.started for job in asyncio.run(archive.jobs(None, 1000))}


def without_a_page(data):
    start = data.index(format_job_id(1, 200).encode()) // 4096 * 4096
    return data[:start] + bytes(4096) + data[start + 4096 :]


def without_its_end(data):
    """At least two pages, and the last job's."""
    last = data.index(format_job_id(1, 400).encode()) // 4096 * 4096
    return data[: min(last, len(data) - 2 * 4096)]


def with_a_bad_row(data):
    job = format_job_id(1, 200).encode()
    return data.replace(job, b"\xff" * len(job))


@pytest.mark.parametrize(
    ("spoil", "fewest"),
    [(without_a_page, 380), (with_a_bad_row, 400), (without_its_end, 360)],
    ids=["page", "row", "end"],
)
def test_a_damaged_history_is_kept_and_its_whole_rows_are_carried_over(tmp_path, spoil, fewest):
    with contextlib.closing(Archive(path := tmp_path / "history.sqlite")) as archive:
        record(archive, range(1, 401))
        assert not asyncio.run(archive.warning())
    path.write_bytes(spoil(path.read_bytes()))
    damaged = path.stat().st_ino
    with contextlib.closing(Archive(path)) as archive:
        kept = record(archive, [401])
        assert {1, 300, 401} <= kept and fewest <= len(kept) <= 400
        assert sum(day.jobs for day in asyncio.run(archive.usage(None))) == 401
        (aside,) = set(tmp_path.iterdir()) - {path}
        assert aside.stat().st_ino == damaged and aside.name in asyncio.run(archive.warning())


@pytest.mark.parametrize("place", [18, 47, b"summary", b"tasks"])
def test_a_history_whose_format_or_names_are_damaged_goes_on(tmp_path, place):
    with contextlib.closing(Archive(path := tmp_path / "history.sqlite")) as archive:
        record(archive, [1])
    data = bytearray(path.read_bytes())
    data[place if isinstance(place, int) else data.index(place)] ^= 0x10
    path.write_bytes(data)
    with contextlib.closing(Archive(path)) as archive:
        assert 2 in record(archive, [2]) and asyncio.run(archive.warning())


def test_a_disk_that_spoils_every_history_is_not_filled_with_them(tmp_path):
    (path := tmp_path / "history.sqlite").write_text("nonsense" * 1000)
    with contextlib.closing(Archive(path)) as archive:
        assert record(archive, [1]) == {1}
        path.write_text("nonsense" * 1000)
        with pytest.raises(Unavailable, match="cannot be read"):
            record(archive, [2])
    assert len(list(tmp_path.iterdir())) == 2


def test_a_history_that_only_cannot_be_opened_is_left_in_place(tmp_path):
    (path := tmp_path / "history.sqlite").symlink_to("unmounted/history")
    with contextlib.closing(Archive(path)) as archive:
        with pytest.raises(Unavailable, match="cannot be read"):
            record(archive, [1])
        (tmp_path / "unmounted").mkdir()
        assert record(archive, [2]) == {2} and path.is_symlink()
