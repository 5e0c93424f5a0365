"""Event logs that real processes wrote, some of them right up to a SIGKILL."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import tidegraph
from tests.support.shell import Shell
from tests.support.tasks import waits_for
from tests.support.waiting import eventually
from tidegraph import Client
from tidegraph.eventlog.reader import find_logs
from tidegraph.eventlog.retention import size_of


def compute_a_sum(client: Client, leaves: int) -> None:
    graph = {("leaf", i): (abs, -i) for i in range(leaves)}
    parts = range(0, leaves, 10)
    graph |= {("part", i): (sum, [("leaf", i + j) for j in range(10)]) for i in parts}
    graph["total"] = (sum, [("part", i) for i in parts])
    assert client.get(graph, "total") == sum(range(leaves))


@pytest.fixture(scope="module")
def wreck(tmp_path_factory):
    """Worker 1 was killed holding "made" and running "slow". Then everything else was killed."""
    shell = Shell(tmp_path_factory.mktemp("wreck"))
    gate, started = shell.folder / "gate", shell.folder / "started"
    try:
        shell.start("scheduler", "--checkpoint-seconds", 0, PYTHONHASHSEED="1")
        doomed = shell.start("worker", "--log-dir", "disk", "--log-ship-dir", "shipped")
        shell.await_workers(1)
        with Client(shell.cluster_file) as client:
            compute_a_sum(client, 200)
            graph = {"made": (bytes, 10_000), "slow": (waits_for(gate, started), "made")}
            graph["end"] = (max, "slow", (len, "made"))
            job = client.submit(graph, "end")
            eventually(started.exists)
            eventually(lambda: job.progress().done)
            both = (shell.log_dir, "shipped")
            eventually(lambda: "goes to the executor" in shell.run("why", "slow", *both).stdout)
            doomed.send_signal(signal.SIGKILL)
            gate.touch()
            shell.start("worker", "--count", 2, "--no-share-memory", PYTHONHASHSEED="2")
            assert job.result() == 10_000
            shell.await_workers(2)
            compute_a_sum(client, 2000)
    finally:
        shell.close()
    return shell


def test_every_log_replays_though_its_writer_was_killed(wreck):
    report = wreck.succeed("replay", wreck.log_dir, "disk")
    assert "All 4 logs replay to identical instructions" in report
    assert ": 0 steps" not in report


def test_a_machine_lost_with_its_disk_replays_from_what_it_shipped(wreck):
    assert "All 4 logs" in wreck.succeed("replay", wreck.log_dir, "shipped")


def test_a_torn_tail_is_tolerated_and_damage_before_it_is_not(wreck, shell):
    shutil.copytree(wreck.folder / "disk", shell.folder / "disk")
    [events] = shell.folder.glob("disk/*/*.events")
    os.truncate(events, events.stat().st_size - 5)
    assert "torn tail" in shell.succeed("replay", "disk")
    with events.open("r+b") as file:
        file.seek(events.stat().st_size // 2)
        file.write(b"damage")
    done = shell.run("replay", "disk")
    assert done.returncode == 1
    assert "is corrupt in the record at byte" in done.stdout


def test_replaying_with_a_changed_scheduler_says_where_it_first_differs(wreck, tmp_path):
    shutil.copytree(Path(tidegraph.__file__).parent, tmp_path / "tidegraph")
    with (tmp_path / "tidegraph/protocol/names.py").open("a") as source:
        source.write("\nINLINE = 0  # so no output is ever uploaded\n")
    command = [sys.executable, "-m", "tidegraph", "replay", wreck.log_dir]
    done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 1
    verdict, stimuli, instructions, *_ = done.stdout.splitlines()
    assert verdict.startswith("scheduler-")
    assert "000000.events: step " in verdict
    assert "now decides differently" in verdict
    assert "stimuli: " in stimuli
    assert "now gives: [" in instructions


def assert_in_order(text: str, *phrases: str) -> None:
    position = 0
    for phrase in phrases:
        position = text.find(phrase, position)
        assert position >= 0, f"no {phrase!r} where expected in:\n{text}"


def test_why_tells_what_was_lost_and_where_it_ran_again(wreck):
    assert_in_order(
        wreck.succeed("why", "made", wreck.log_dir, "disk"),
        "is submitted",
        "assigned to worker 1",
        "goes to the executor",
        "finished on worker 1",
        "worker 1 is gone",
        "its value there is lost",
        "assigned again to worker",
        "goes to the executor",
        "finished on worker",
        "outputs are announced",
    )
    story = wreck.succeed("why", "slow", wreck.log_dir)
    assert_in_order(story, "is lost", "assigned again", "the log of worker 1 is not here")
    assert "1 earlier graphs have this key" in wreck.succeed("why", "total", wreck.log_dir)


def test_the_timeline_has_every_task_and_no_slot_runs_two_at_once(wreck):
    wreck.succeed("timeline", wreck.log_dir, "-o", "trace.json")
    events = json.loads((wreck.folder / "trace.json").read_text())["traceEvents"]
    runs = [event for event in events if event["ph"] == "X"]
    assert len({run["args"]["key"] for run in runs}) == 2201
    assert {run["name"] for run in runs} == {"leaf", "part", "total"}
    free_at = {}
    for run in runs:
        slot = run["pid"], run["tid"]
        assert run["ts"] >= free_at.get(slot, run["ts"])
        free_at[slot] = run["ts"] + run["dur"]


def test_logs_keep_to_their_limit_and_replay_from_snapshots(shell):
    limit = 2_000_000
    up = shell.start("up", "--workers", 2, "--log-limit", limit)
    shell.await_workers(2)
    with Client(shell.cluster_file) as client:
        while list(shell.log_dir.glob("*/000000.events")):
            compute_a_sum(client, 2000)
    up.terminate()
    assert up.wait() == 0
    assert all(size_of(log.path) <= limit for log in find_logs(shell.log_dir))
    for option in ([], ["--from-snapshots"]):
        assert shell.succeed("replay", shell.log_dir, *option).count("no longer kept") == 3
    assert "finished on worker" in shell.succeed("why", "total", shell.log_dir)


def test_a_full_log_disk_is_reported_and_stops_no_graph(shell):
    shell.start("up", "--workers", 1, "--log-limit", "400kB")
    shell.await_workers(1)
    eventually(lambda: len(find_logs(shell.log_dir)) == 2)
    logs = [log.path for log in find_logs(shell.log_dir)]
    for log in logs:
        (log / "000001.events").symlink_to("/dev/full")
        # A failed attempt removes that link. This makes the later ones fail, until it is removed.
        (log / "000001.snapshot").mkdir()

    with Client(shell.cluster_file) as client:

        def log_error() -> str:
            compute_a_sum(client, 500)
            return client.status().driver.log_error

        reported = r"cannot begin a new segment .*(No space left on device|Is a directory)"
        assert re.search(reported, eventually(log_error))
        eventually(lambda: log_error() and shell.messages().count("cannot write the event") == 2)
        assert shell.messages().count("No space left on device") == 2
        eventually(lambda: "Is a directory" in log_error())
        assert re.search(reported, shell.succeed("status"))
        assert shell.messages().count("cannot write the event") == 2
        for log in logs:
            (log / "000001.snapshot").rmdir()
        eventually(lambda: not log_error() and shell.messages().count(" again") == 2)
    shell.close()
    assert "All 2 logs" in shell.succeed("replay", shell.log_dir)


def list_logs(folder):
    return list(folder.rglob("*.events"))


def test_a_worker_that_cannot_see_the_schedulers_logs_keeps_its_own(shell, tmp_path_factory):
    far = Shell(tmp_path_factory.mktemp("far"))
    shell.start("scheduler", "--log-dir", "/proc/self/cwd/logs")  # as if on another machine
    with contextlib.closing(far), Client(shell.cluster_file) as client:
        far.start("worker", "--cluster-file", shell.cluster_file, "--slots", 2, "--spill-dir", "a")
        shell.await_workers(1)
        assert client.get({"seen": (list_logs, far.folder)}, "seen") == [] != list_logs(far.folder)
        compute_a_sum(client, 200)
    alone = shell.succeed("timeline", "logs")
    assert "Wrote 221 runs" in alone and "1 workers have no log here" in alone
    assert shell.succeed("timeline", "logs", far.folder).startswith("Wrote 221 runs")
