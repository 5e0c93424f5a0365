"""The scheduler is killed, stopped or frozen, and a successor carries on from its state folder."""

import os
import queue
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import dask.array as da
import psutil
import pytest

from tests.faults.rig import AMPLE, BRIEF, NO_SPARES, PATIENCE, Stencil
from tests.support.waiting import eventually, holds_nothing
from tidegraph import (
    Client,
    GraphLost,
    LocalCluster,
    SchedulerUnavailable,
    TaskError,
    at_most_once,
)
from tidegraph.client.submission import _PLAN_BLOB
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.sockets import listen
from tidegraph.protocol.wire import AskProgress

slow = pytest.mark.slow


def epoch(rig) -> int:
    return ClusterFile.read(rig.cluster_file).epoch


def test_a_graph_outlives_its_scheduler_and_nothing_runs_twice(rig, diary, caplog):
    rig.start(3)
    work, first = Stencil(rig), epoch(rig)
    work.reach(4)
    rig.scheduler.kill()
    work.allow(8)
    eventually(lambda: "waiting" in caplog.text)
    began = time.monotonic()
    with pytest.raises(SchedulerUnavailable):
        rig.client.get({"x": (abs, -1)}, "x")
    assert time.monotonic() - began < 5
    assert "waiting" in work.job.progress().state

    rig.start_scheduler()
    work.finish()
    assert epoch(rig) > first
    assert not diary.repeats() and not rig.deaths()
    assert rig.count("workers joined") == 3


def test_detached_and_persisted_graphs_and_usage_survive():
    with LocalCluster(2, keep_state=True) as cluster, Client(cluster, user="ada") as client:
        noise = client.persist(da.random.random(40_000, chunks=10_000))
        total = noise.sum().compute()
        with Client(cluster, user="ada") as submitter:
            draws = submitter.submit(
                {"a": (os.urandom, 9), "b": (os.urandom, 99_999)}, ["a", "b"], detach=True
            )
            drawn = draws.result(PATIENCE)
            failed = submitter.submit({"x": (int, "?")}, "x", detach=True)
            eventually(failed.done)
            running = submitter.submit({"z": (time.sleep, 0.5), "y": (str, "z")}, "y", detach=True)
        (before,) = (user for user in client.status().cluster.users if user.user == "ada")

        for _ in range(2):
            cluster.restart_scheduler()
        assert noise.sum().compute() == total
        with Client(cluster, user="ada") as collector:
            assert collector.job(draws.id).result(PATIENCE) == drawn
            assert collector.job(running.id).result(PATIENCE) == "None"
            with pytest.raises(ValueError, match="invalid literal"):
                collector.job(failed.id).result(PATIENCE)
        (after,) = (user for user in client.status().cluster.users if user.user == "ada")
        assert after.busy_seconds >= before.busy_seconds > 0


@slow
def test_an_array_graph_does_not_wait_for_a_worker_that_is_missing_after_a_restart(rig):
    rig.start(2, 20 * PATIENCE)
    ones = da.ones(40, chunks=2)
    assert rig.client.submit(ones.sum()).result(PATIENCE) == 40
    rig.workers[0].freeze()
    rig.scheduler.kill()
    rig.start_scheduler()
    rig.await_state(rig.workers[1], "active")
    assert rig.client.submit((ones + 1).sum()).result(PATIENCE) == 80
    assert rig.view(rig.workers[0]).state == "silent"


@slow
def test_no_graph_waits_for_a_worker_that_was_silent_before_the_restart(rig, diary):
    rig.start(2, 45)
    rig.workers[0].freeze()
    rig.await_state(rig.workers[0], "silent")
    job = rig.client.submit({"first": (diary.wait, "open", -9), "second": (abs, "first")}, "second")
    rig.started("first")
    rig.scheduler.kill()
    rig.start_scheduler()
    diary.open("open")
    assert job.result(PATIENCE) == 9
    assert rig.view(rig.workers[0]).state == "silent"
    rig.workers[0].thaw()
    rig.await_state(rig.workers[0], "active")
    assert not diary.repeats()


def test_futures_survive(rig, diary):
    rig.start(2)
    held = rig.client.submit(os.urandom, 99_999)
    expected = held.result(PATIENCE)[:9]
    running = rig.client.submit(diary.wait, "open", 9, key="running")
    reader = rig.client.submit(lambda data, size: data[:size], held, running)
    rig.started("running")
    rig.scheduler.kill()
    diary.open("open")
    rig.start_scheduler()
    assert (reader.result(PATIENCE), running.result(PATIENCE)) == (expected, 9)
    assert not diary.repeats()


@slow
def test_every_kind_of_question_that_is_in_flight_is_answered_by_the_successor(rig):
    rig.start(1)
    job = rig.client.submit({"x": (abs, -1)}, "x", detach=True)
    job.result(PATIENCE)
    session, graph = job._remote.session, job._remote.graph
    rig.scheduler.freeze()
    questions = session.ask(AskProgress, graph), session.pull(graph, _PLAN_BLOB)
    answers = queue.SimpleQueue()

    def ask() -> None:
        for question in questions:
            session.spawn(question).add_done_callback(answers.put)

    job._connection.post(ask)
    time.sleep(0.2)
    rig.restart()
    assert all(answers.get(timeout=PATIENCE).result() for _ in questions)
    job.cancel()


@slow
def test_results_that_come_between_snapshots_are_all_kept(rig, diary, tmp_path):
    """There is a snapshot soon after each start, and another at SIGTERM."""
    rig.start(0)
    rig.add_worker("--slots=5")
    graph = {("x", n): (diary.wait, str(n), n) for n in range(5)}
    job = rig.client.submit(graph, list(graph), detach=True)
    eventually(lambda: len(diary.runs()) == 5)
    for n, end in enumerate([signal.SIGTERM, signal.SIGKILL] * 2 + [signal.SIGTERM]):
        eventually(lambda: len(list(tmp_path.glob("*.private/state/epoch-*/log-*"))) == 1)
        diary.open(str(n))
        eventually(lambda n=n: job.progress().done > n)
        os.kill(rig.scheduler.pid, end)
        rig.scheduler.process.wait(PATIENCE)
        if n == 4:
            rig.workers[0].kill()  # which would send its recent results again
        rig.start_scheduler()
    rig.add_worker()
    assert list(job.result(PATIENCE)) == list(range(5))
    again = rig.connect().job(job.id)
    assert list(again.result(PATIENCE)) == list(range(5))
    again.cancel()
    assert not diary.repeats()


@slow
def test_a_client_gives_up_after_the_time_that_it_set(rig):
    rig.start(1)
    work = Stencil(rig, client=rig.connect(outage_timeout=5))
    work.reach(2)
    rig.scheduler.kill()
    began = time.monotonic()
    with pytest.raises(GraphLost):
        work.job.result(PATIENCE)
    assert time.monotonic() - began > 4.5
    rig.start_scheduler()  # which lets the graph go, as the audit checks


@slow
def test_after_sigterm_there_is_no_step_to_replay(rig, diary, tmp_path):
    """So a release that would decide differently can still resume."""
    rig.start(2, AMPLE, "--tls", "--direct-connections=1")
    work = Stencil(rig)
    for layer in (3, 6):
        work.reach(layer)
        os.kill(rig.scheduler.pid, signal.SIGTERM)
        assert rig.scheduler.process.wait(PATIENCE) == 0
        (log,) = tmp_path.glob("*.private/state/epoch-*/log-*")
        assert log.stat().st_size < 60
        rig.start_scheduler()
    work.finish()
    assert not diary.repeats() and not rig.deaths()


@slow
def test_everyone_follows_a_scheduler_to_another_port(rig, diary, tmp_path):
    rig.start(0)
    rig.command("user", "add", "ada", "--output", hers := tmp_path / "ada.json")
    rig.add_workers(2)
    work = Stencil(rig, client=rig.connect(hers))
    work.reach(4)
    rig.scheduler.kill()
    with listen("127.0.0.1", [int(ClusterFile.read(hers).address.split(":")[1])]):
        rig.start_scheduler()
    work.finish()
    assert not diary.repeats() and not rig.deaths()


@slow
def test_an_analyst_who_is_revoked_during_the_outage_loses_their_graphs(rig, tmp_path):
    rig.start(1)
    rig.command("user", "add", "ada", "--output", hers := tmp_path / "ada.json")
    job = rig.connect(hers).submit({"x": (time.sleep, 1000)}, "x", detach=True)
    rig.scheduler.kill()
    rig.command("user", "revoke", "ada")
    rig.start_scheduler()
    with pytest.raises(GraphLost):
        job.result(PATIENCE)
    eventually(lambda: all(g.state == "failed" for g in rig.client.status().cluster.graphs))


@slow
@pytest.mark.parametrize("dying", [1, 3])
def test_workers_may_die_during_the_outage(rig, dying):
    rig.start(3)
    work = Stencil(rig)
    work.reach(6)
    rig.scheduler.kill()
    for worker in rig.workers[:dying]:
        worker.kill()
    rig.launch_worker()
    rig.start_scheduler()
    work.finish()
    assert len(rig.deaths()) == dying


@slow
def test_packs_outlive_the_scheduler_and_every_worker(rig, diary, tmp_path):
    rig.start(2, AMPLE, "--checkpoint-seconds=0.05", f"--checkpoint-dir={tmp_path / 'packs'}")
    work = Stencil(rig, width=4)
    for layer in range(1, 9):
        work.reach(layer)
        time.sleep(0.3)  # which makes the layer worth saving
    assert list(tmp_path.rglob("*.pack"))
    for node in (rig.scheduler, *rig.workers):
        node.kill()
    rig.start_scheduler()
    rig.add_workers(2)
    work.finish()
    assert not any(key[0] == "layer0" for key in diary.repeats())
    eventually(lambda: not list(tmp_path.rglob("*.pack")))


@slow
def test_it_may_be_killed_again_at_any_point_of_its_recovery(rig, diary):
    rig.start(2)
    work = Stencil(rig, depth=14)
    state = rig.cluster_file.with_suffix(".json.private") / "state"
    for layer in range(12):
        work.allow(layer)
        rig.scheduler.kill()
        claimed = list(state.glob("epoch-*"))
        rig.scheduler = rig.launch_scheduler()
        while list(state.glob("epoch-*")) == claimed:
            assert rig.scheduler.process.poll() is None
            time.sleep(0.001)
        time.sleep(0.001 * 1.9**layer)
    rig.restart()
    work.finish()
    assert not diary.repeats() and not rig.deaths()


@slow
def test_submissions_of_every_size_are_cut_anywhere_and_carry_on(rig):
    """One that is refused was never accepted, and may be tried again."""

    def analyst(size: int) -> None:
        graph = {f"x{i}": (len, f"{i:300}") for i in range(size)}
        graph |= {"literal": (len, os.urandom(100 * size)), "sum": (sum, [*graph, "literal"])}
        while not done:
            try:
                assert client.get(graph, "sum") == 400 * size
            except SchedulerUnavailable:
                continue

    rig.start(2)
    client, done = rig.client, False
    with ThreadPoolExecutor() as pool:
        analysts = [pool.submit(analyst, size) for size in (1, 1, 300, 20_000)]
        try:
            for turn in range(8):
                time.sleep(0.5 + 0.13 * turn)
                rig.restart()
        finally:
            done = True
        for result in analysts:
            result.result(PATIENCE)


@slow
def test_an_at_most_once_task_that_is_running_or_asking_runs_once(rig, diary):
    rig.start(2)
    once = at_most_once(diary.wait)
    graph = {
        "running": (once, "a", 1),
        "input": (diary.wait, "b", 2),
        "asking": (once, "a", "input"),
    }
    job = rig.client.submit(graph, ["running", "asking"])
    rig.started("running"), rig.started("input")
    rig.scheduler.kill()
    diary.open("a", "b")
    time.sleep(0.5)
    assert not diary.runs("asking")
    rig.start_scheduler()
    assert list(job.result(PATIENCE)) == [1, 2]
    assert not diary.repeats()


@slow
def test_a_grant_is_remembered_though_its_worker_dies_in_the_outage(rig, diary):
    rig.start(2)
    job = rig.client.submit({"once": (at_most_once(diary.wait), "open")}, "once")
    host = rig.host_of(rig.started("once"))
    rig.scheduler.kill()
    host.kill()
    diary.open("open")
    rig.start_scheduler()
    with pytest.raises(TaskError, match="at_most_once"):
        job.result(PATIENCE)
    assert not diary.repeats()


@slow
def test_a_random_value_that_is_lost_in_the_outage_is_not_mixed_with_its_successor(rig, diary):
    rig.start(1, AMPLE, NO_SPARES)
    graph = {
        "draw": (diary.draw,),
        "early": (diary.note, "draw"),  # tiny, so the scheduler keeps it
        "gate": (diary.wait, "open", None, "draw"),
        "late": (diary.note, "draw", "gate"),
    }
    job = rig.client.submit(graph, ["early", "late"])
    eventually(lambda: diary.runs("early") or diary.runs("gate"))
    rig.add_worker()
    eventually(lambda: job.progress().done == 2)
    rig.scheduler.kill()
    for worker in rig.workers:
        worker.kill()
    diary.open("open")
    rig.start_scheduler()
    rig.add_worker()
    early, late = job.result(PATIENCE)
    assert early == late and len(diary.runs("draw")) == 2
    old, new = diary.runs("draw")
    assert new.token > old.token


@slow
def test_a_second_scheduler_refuses_to_start_even_if_the_first_is_frozen(rig):
    rig.start(1)
    work, first = Stencil(rig), epoch(rig)
    assert rig.launch_scheduler().process.wait(PATIENCE) == 1
    rig.scheduler.freeze()
    assert rig.launch_scheduler().process.wait(PATIENCE) == 1
    assert "--standby" in rig.messages()
    rig.scheduler.thaw()
    work.finish()
    assert epoch(rig) == first


@slow
@pytest.mark.parametrize("end", [signal.SIGKILL, signal.SIGTERM])
def test_a_standby_waits_and_then_takes_over(rig, diary, end):
    rig.start(2)
    work, first = Stencil(rig), epoch(rig)
    standby = rig.launch_scheduler("--standby")
    eventually(lambda: "standing by" in rig.messages())
    work.reach(4)
    time.sleep(2)
    assert epoch(rig) == first
    os.kill(rig.scheduler.pid, end)
    eventually(lambda: epoch(rig) > first)
    work.finish()
    assert rig.client.status().driver.pid == standby.pid and not diary.repeats()


def freeze_between_steps(scheduler) -> bool:
    """One that is frozen in mid-step must log that step when it wakes, though nobody reads it."""
    scheduler.freeze()
    eventually(lambda: psutil.Process(scheduler.pid).status() == psutil.STATUS_STOPPED)
    calling = Path(f"/proc/{scheduler.pid}/syscall")
    call, argument, *_ = eventually(lambda: calling.read_text().replace("running", "").split())
    descriptor = Path(f"/proc/{scheduler.pid}/fd/{int(argument, 16)}")
    if call != "-1" and descriptor.is_symlink() and "eventpoll" in os.readlink(descriptor):
        return True
    scheduler.thaw()
    return False


@slow
@pytest.mark.parametrize("successor", ["standby", "without the lock", "on an empty folder"])
def test_a_frozen_scheduler_that_wakes_after_its_successor_changes_nothing(
    rig, diary, tmp_path, successor
):
    def files() -> dict:
        found = [path for path in tmp_path.glob("*.private/**/*") if path.is_file()]
        found = [path for path in found if "sqlite" not in path.name]  # closing one tidies it
        return {path: path.read_bytes() for path in (rig.cluster_file, *found)}

    rig.start(0, BRIEF)
    behind = rig.add_worker(link=True)  # which knows only the first scheduler's address
    once = {"gate": (diary.wait, "open"), "once": (at_most_once(diary.note), 7, "gate")}
    job = rig.client.submit(once, "once")
    rig.started("gate")
    rig.add_workers(2)
    work, old = Stencil(rig, width=2), rig.scheduler
    eventually(lambda: freeze_between_steps(old))
    diary.open("open")
    state = tmp_path / "cluster.json.private" / "state"
    if successor == "without the lock":
        (state / "lock").unlink()
    options = {"standby": ["--standby"], "on an empty folder": [f"--state-dir={tmp_path / 'new'}"]}
    rig.start_scheduler(*options.get(successor, []))

    rig.scheduler.freeze()
    before = files()
    old.thaw()
    assert old.process.wait(PATIENCE) == 1 and "has taken over" in rig.messages()
    after = files()
    if successor == "on an empty folder":  # nobody else has claimed its folder
        before, after = ({k: v for k, v in x.items() if k.name != "pulse"} for x in (before, after))
    assert after == before and all(run.worker != behind.pid for run in diary.runs("once"))
    rig.scheduler.thaw()
    behind.kill()

    if successor == "on an empty folder":
        with pytest.raises(GraphLost):
            work.job.result(PATIENCE)
    else:
        work.finish()
        assert job.result(PATIENCE) == 7
    assert len(diary.runs("once")) <= 1


@slow
def test_nobody_goes_back_to_an_earlier_epoch(rig, diary, tmp_path):
    """Not even if the cluster file leads there, and that scheduler knows of no successor."""
    rig.start(1, BRIEF, "--no-state")
    old, stale = rig.scheduler, rig.cluster_file.read_bytes()
    old.freeze()
    rig.start_scheduler()
    rig.await_state(rig.workers[0], "active")
    rig.scheduler.kill()
    current = rig.cluster_file.read_bytes()
    rig.cluster_file.write_bytes(stale)
    old.thaw()
    eventually(lambda: "has been superseded" in rig.messages())
    with pytest.raises(SchedulerUnavailable, match="superseded"):
        rig.client.get({"x": (abs, -1)}, "x")
    old.kill()
    rig.cluster_file.write_bytes(current)
    rig.start_scheduler()


def test_everyone_leaves_a_frozen_scheduler_within_its_successors_lease(rig):
    """By the takeover, their attempts to reach it have come to last longer than this lease."""
    rig.start(2, 4.0)
    work = Stencil(rig)
    work.reach(3)
    rig.launch_scheduler("--standby")
    eventually(lambda: "standing by" in rig.messages())
    rig.scheduler.freeze()
    work.finish()
    assert not rig.deaths()


def test_a_detached_job_is_not_said_to_be_cancelled_while_nobody_can_hear(rig, diary):
    rig.start(1)
    job = rig.client.submit({"gate": (diary.wait, "never")}, "gate", detach=True)
    rig.scheduler.kill()
    with pytest.raises(SchedulerUnavailable, match="may still run"):
        job.cancel()
    rig.start_scheduler()
    eventually(lambda: holds_nothing(rig.client))  # since this client has stayed to tell it


def test_a_tasks_story_and_its_timeline_go_back_before_a_restart(rig, diary, tmp_path):
    rig.start(1)
    graph = {"early": (diary.note, b"x" * 9000), "late": (diary.wait, "open", "early", "early")}
    job = rig.client.submit(graph, ["early", "late"])
    rig.started("late")
    rig.scheduler.kill()
    diary.open("open")
    rig.start_scheduler()
    job.result(PATIENCE)

    def output(*arguments: str) -> str:
        command = [sys.executable, "-m", "tidegraph", *arguments]
        return subprocess.check_output(command, cwd=tmp_path, text=True)

    eventually(lambda: "forgotten" in output("why", "late"))
    story = output("why", "late")
    assert all(words in story for words in ("is submitted", "assigned to worker 1", "finished on"))
    assert "Note" not in story
    assert "Wrote 2 runs" in output("timeline", "cluster-logs")
