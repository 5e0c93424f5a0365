"""The state's disk fails for a while. What was confirmed as saved must outlast that."""

import contextlib
import itertools
import os
import resource
import signal
import subprocess
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from tests.faults.rig import AMPLE, PATIENCE, Rig, Stencil, close_for_good, is_served
from tests.faults.tasks import blend
from tests.support.waiting import eventually
from tidegraph import ClusterError, GraphLost, SchedulerUnavailable, at_most_once
from tidegraph.client.remote_graph import RemoteGraph

pytestmark = pytest.mark.slow

LIMIT = 1_000_000
REFUSAL_SECONDS = 4  # for which a submission waits for a scheduler that is down


def limit_files(rig, size: int) -> None:
    resource.prlimit(rig.scheduler.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def fail_disk(rig) -> None:
    """The log must be longer than the limit already, so that the next step cannot be written."""
    limit_files(rig, LIMIT)
    eventually(lambda: rig.client.status().driver.state_error)


def mend_disk(rig) -> None:
    limit_files(rig, resource.RLIM_INFINITY)
    eventually(lambda: not rig.client.status().driver.state_error)


def gated(rig, gate: str):
    """A detached job that needs a large argument and its recipes once the gate opens."""
    data = os.urandom(3 * LIMIT)
    graph = {"wait": (rig.diary.wait, gate, b""), "end": (blend, "label", 32, data, "wait")}
    return rig.client.submit(graph, "end", detach=True).id, blend("label", 32, data)


def collect(rig, job: str):
    handle = rig.client.job(job)
    value = handle.result(PATIENCE)
    handle.cancel()
    return value


@pytest.mark.parametrize("filed", [False, True], ids=["logged", "filed"])
def test_every_living_graph_is_saved_again_once_the_disk_works(rig, diary, filed):
    rig.start(4)
    drawn = rig.client.submit({"drawn": (at_most_once(diary.draw),)}, "drawn", detach=True)
    value = drawn.result(PATIENCE)
    early, expected = gated(rig, "early")
    ending = rig.client.submit({"ending": (diary.wait, "end now", 7)}, "ending", detach=True)
    if filed:
        os.kill(rig.scheduler.pid, signal.SIGTERM)
        rig.scheduler.process.wait(PATIENCE)
        rig.start_scheduler()
        # Its first snapshot begins a new log, which must be the one that ``late`` makes long.
        eventually(lambda: len(list(rig.folder.glob("*.private/state/epoch-*/log-*"))) == 1)
    late, expected_late = gated(rig, "late")

    meanwhile = Stencil(rig, width=2)

    fail_disk(rig)
    meanwhile.reach(2)
    with pytest.raises(ClusterError, match=r"cannot be kept|no answer"):
        rig.client.submit({"x": (abs, -1)}, "x", detach=True)
    assert stands_still(rig)
    diary.open("end now")
    time.sleep(1)  # so that it ends while the disk fails
    assert not ending.done()
    mend_disk(rig)
    assert ending.result(PATIENCE) == 7

    rig.scheduler.kill()
    for worker in rig.workers:  # so that only the state has recipes and results
        worker.kill()
    rig.start_scheduler()
    rig.add_workers(2)
    diary.open("early", "late")
    meanwhile.finish()
    rig.client = rig.connect()
    assert (collect(rig, early), collect(rig, late)) == (expected, expected_late)
    assert (collect(rig, drawn.id), collect(rig, ending.id)) == (value, 7)
    assert len(diary.runs("drawn")) == len(diary.runs("ending")) == 1


def test_a_crash_while_it_fails_costs_nothing_if_no_step_was_irrevocable(rig, diary):
    rig.start(3)
    job, expected = gated(rig, "gate")
    work = Stencil(rig, width=2, detach=True)
    work.reach(2)
    fail_disk(rig)
    work.reach(6)
    time.sleep(7)  # for the workers to forget those reports, and for a new state to fail
    assert rig.client.status().driver.state_error
    rig.restart()
    diary.open("gate")
    work.finish()
    work.job.cancel()
    assert collect(rig, job) == expected


def test_a_grant_that_could_not_be_written_is_not_given_again(rig, diary, tmp_path):
    rig.start(2)
    rig.client.get({"ballast": (len, os.urandom(3 * LIMIT))}, "ballast")
    graph = {"gate": (diary.wait, "open"), "once": (at_most_once(diary.wait), "never", "gate")}
    job = rig.client.submit(graph, "once")
    rig.started("gate")
    fail_disk(rig)
    diary.open("open")
    rig.started("once")
    for node in (rig.scheduler, *rig.workers):  # no witness is left
        node.kill()
    close_for_good(rig.client)
    (tmp_path / "cluster.json.private" / "mark").unlink()
    rig.start_scheduler()
    rig.client = rig.connect()
    rig.add_worker()
    assert not rig.client.status().cluster.graphs
    with pytest.raises(GraphLost):
        rig.client.job(job.id)
    assert len(diary.runs("once")) == 1


def stands_still(rig) -> bool:
    return "all work waits" in rig.client.status().driver.state_error


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM])
@pytest.mark.parametrize("step", ["a client", "a graph", "a grant", "the job's end"])
def test_confirmed_jobs_outlast_a_scheduler_that_ends_while_the_disk_fails(
    rig, diary, step, ending
):
    rig.start(3)
    drawn = rig.client.submit({"drawn": (at_most_once(diary.draw),)}, "drawn", detach=True)
    value = drawn.result(PATIENCE)
    job, expected = gated(rig, "gate")
    last = at_most_once(diary.note) if step == "a grant" else diary.note
    graph = {"wait": (diary.wait, "open", 7), "last": (last, "wait")}
    other = rig.client.submit(graph, "last", detach=True).id
    fail_disk(rig)
    if step == "a client":
        assert rig.connect().status().driver.state_error
    elif step == "a graph":
        with contextlib.suppress(SchedulerUnavailable):
            rig.client.submit({"x": (abs, -1)}, "x")
    else:
        diary.open("open")
    eventually(lambda: stands_still(rig))
    os.kill(rig.scheduler.pid, ending)
    rig.scheduler.process.wait(PATIENCE)
    rig.start_scheduler()
    diary.open("gate", "open")
    assert [collect(rig, each) for each in (drawn.id, job, other)] == [value, expected, 7]
    assert len(diary.runs("drawn")) == 1
    assert step != "a grant" or len(diary.runs("last")) == 1


def test_an_at_most_once_task_that_ends_while_the_disk_fails_still_counts(rig, diary):
    rig.start(3)
    gate, _ = gated(rig, "gate")
    graph = {"once": (at_most_once(diary.wait), "open", 7), "last": (diary.wait, "gate", "once")}
    job = rig.client.submit(graph, "last", detach=True).id
    rig.started("once")
    fail_disk(rig)
    diary.open("open")
    time.sleep(7)  # long enough for its worker to forget the report, if it were let
    rig.restart()
    diary.open("gate")
    assert collect(rig, job) == 7
    assert len(diary.runs("once")) == 1
    collect(rig, gate)


@pytest.fixture
def small_disk(rerun, tmp_path_factory):
    """A real file system for the state, or nothing in the process that only starts the test."""
    namespace = "unshare", "--map-root-user", "--mount"
    if subprocess.run([*namespace, "true"], capture_output=True).returncode:
        pytest.skip("this machine gives no mount namespaces")
    if rerun(*namespace):
        yield None
        return
    disk = tmp_path_factory.mktemp("disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", disk], check=True)
    yield disk
    subprocess.run(["umount", "--lazy", disk], check=True)


@contextlib.contextmanager
def filled(disk):
    with contextlib.suppress(OSError), (disk / "filler").open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))
    yield
    (disk / "filler").unlink()


def test_a_scheduler_that_starts_on_a_full_disk_leaves_the_state_alone(small_disk, tmp_path):
    if small_disk is None:
        return
    with Rig(tmp_path) as rig:
        rig.start(1, AMPLE, f"--state-dir={small_disk / 'state'}")
        job, expected = gated(rig, "gate")
        rig.scheduler.kill()
        with filled(small_disk):
            assert rig.launch_scheduler().process.wait(20) == 1
        assert "No space left" in rig.messages()
        rig.start_scheduler()
        rig.diary.open("gate")
        assert collect(rig, job) == expected
        rig.audit()


def test_jobs_confirmed_between_spells_of_a_full_disk_all_survive(small_disk, tmp_path, caplog):
    if small_disk is None:
        return
    confirmed, refused, enough = {}, [], threading.Event()
    edges = []  # one for each spell's beginning, and one for when it has been mended
    outages = []  # likewise for each restart, which ends when every client is served again
    counts = defaultdict(itertools.count)

    def submit(client, name: str) -> None:
        count = next(counts[name])
        label, data = f"{name}/{count}", os.urandom(5000 if count % 10 else 400_000)
        once = at_most_once(rig.diary.note)
        graph = {"blend": (blend, label, 32, data), (name, count): (once, "blend")}
        before, outages_before, began = len(edges), len(outages), time.monotonic()
        try:
            job = client.submit(graph, (name, count), detach=True)
            confirmed[job.id] = blend(label, 32, data)
        except ClusterError as error:
            in_spell = before % 2 or len(edges) != before
            in_outage = outages_before % 2 or len(outages) != outages_before
            outwaited = in_outage and time.monotonic() - began >= REFUSAL_SECONDS
            held_up = (in_spell or outwaited) and isinstance(error, SchedulerUnavailable)
            assert "cannot be kept" in str(error) or held_up
            refused.append((name, count))

    def submit_steadily(client, name: str) -> None:
        submit(client, name)
        while not enough.wait(0.05):
            submit(client, name)

    def await_more(outcomes, count: int) -> None:
        def has_them() -> bool:
            # A job that began just as the disk filled must wait. If all did, nobody is refused.
            waiting = {x.thread for x in caplog.records if "waits to be saved" in x.getMessage()}
            if outcomes is refused and len(waiting) == len(load):
                submit(rig.client, "d")
            return len(outcomes) >= goal or any(each.done() for each in load)

        goal = len(outcomes) + count
        eventually(has_them)
        assert not [each.result() for each in load if each.done()]

    with Rig(tmp_path) as rig, ThreadPoolExecutor(3) as pool:
        rig.start(2, AMPLE, f"--state-dir={small_disk / 'state'}")
        clients = {name: rig.connect() for name in "abc"}
        load = [pool.submit(submit_steadily, client, name) for name, client in clients.items()]
        try:
            for _ in range(3):
                await_more(confirmed, 20)
                caplog.clear()
                edges.append("full")
                with filled(small_disk):
                    await_more(refused, 5)
                eventually(lambda: not rig.client.status().driver.state_error)
                edges.append("mended")
                outages.append("killed")
                rig.restart()
                for client in clients.values():
                    eventually(partial(is_served, client), PATIENCE)
                outages.append("back")
        finally:
            enough.set()
        for submitter in load:
            submitter.result(PATIENCE)
        assert {job: collect(rig, job) for job in confirmed} == confirmed
        assert not rig.diary.repeats()
        assert not any(map(rig.diary.runs, refused))


@pytest.mark.parametrize("then", ["killed", "given room"])
def test_data_that_the_disk_has_no_room_for_stops_nothing_and_is_saved_later(
    small_disk, tmp_path, then
):
    if small_disk is None:
        return
    with Rig(tmp_path) as rig:
        (small_disk / "filler").write_bytes(bytes(160 << 20))
        rig.start(2, AMPLE, f"--state-dir={small_disk / 'state'}")
        job = rig.client.submit({"x": (abs, -1)}, "x", detach=True)
        assert job.result(PATIENCE) == 1
        graph = {"wait": (rig.diary.wait, "open", 0), "size": (len, os.urandom(50 << 20))}
        large = rig.client.submit(graph, ["wait", "size"])
        eventually(lambda: "no room" in rig.client.status().driver.state_error, 20)
        assert rig.client.get({"x": (abs, -7)}, "x") == 7
        with pytest.raises(ClusterError, match=r"cannot be kept.*no room"):
            rig.client.submit({"x": (len, os.urandom(50 << 20))}, "x", detach=True)
        if then == "killed":
            rig.restart()
            eventually(lambda: large.progress().state in ("failing", "failed"))
            rig.diary.open("open")  # its running task is left to finish
            with pytest.raises(ClusterError, match="disk"):
                large.result(PATIENCE)
        else:
            (small_disk / "filler").unlink()
            eventually(lambda: not rig.client.status().driver.state_error, PATIENCE)
            os.kill(rig.scheduler.pid, signal.SIGTERM)
            rig.scheduler.process.wait(PATIENCE)
            rig.start_scheduler()
            rig.diary.open("open")
            assert list(large.result(PATIENCE)) == [0, 50 << 20]
        assert collect(rig, job.id) == 1


def test_ended_graphs_make_room_for_a_detached_job(small_disk, tmp_path):
    if small_disk is None:
        return
    with Rig(tmp_path) as rig:
        rig.start(1, AMPLE, f"--state-dir={small_disk / 'state'}")
        for _ in range(4):
            graph = {"x": (len, os.urandom(50 << 20))}
            assert rig.client.get(graph, "x") == 50 << 20
            assert collect(rig, rig.client.submit(graph, "x", detach=True).id) == 50 << 20
        job = rig.client.submit(
            graph | {"wait": (rig.diary.wait, "open", "x")}, "wait", detach=True
        )
        rig.restart()
        rig.diary.open("open")
        assert job.result(PATIENCE) == 50 << 20


def test_a_small_detached_job_fits_on_a_large_disk_that_is_nearly_full(small_disk, tmp_path):
    if small_disk is None:
        return
    subprocess.run(["mount", "-o", "remount,size=1000M", small_disk], check=True)
    with (small_disk / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, 910 << 20)
    with Rig(tmp_path) as rig:
        rig.start(1, AMPLE, f"--state-dir={small_disk / 'state'}")
        job = rig.client.submit({"x": (bytes, 100_000)}, "x", detach=True)
        assert collect(rig, job.id) == bytes(100_000)
        assert "only on workers" not in rig.messages()


@pytest.mark.parametrize("then", ["mended", "given up"])
def test_a_submission_says_so_if_the_disk_fails_as_its_job_begins(rig, monkeypatch, caplog, then):
    def start(remote):
        if remote.tentative:
            limit_files(rig, LIMIT)
        original(remote)

    rig.start(2)
    ballast, _ = gated(rig, "gate")
    client = rig.connect(outage_timeout=PATIENCE if then == "mended" else 1)
    original = RemoteGraph._start
    monkeypatch.setattr(RemoteGraph, "_start", start)
    with ThreadPoolExecutor(1) as pool:
        submitting = pool.submit(client.submit, {"x": (abs, -1)}, "x", detach=True)
        try:
            eventually(lambda: "waits to be saved" in caplog.text or submitting.done(), 20)
            if then == "given up":
                assert "had begun" in str(submitting.exception(PATIENCE))
        finally:
            mend_disk(rig)
    if then == "mended":
        assert collect(rig, submitting.result().id) == 1
    rig.client.job(ballast).cancel()
