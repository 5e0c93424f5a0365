"""While a sync is slow, work goes on, and whatever cannot be undone waits for it."""

import contextlib
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import PATIENCE
from tests.support.waiting import eventually
from tidegraph import SchedulerUnavailable, at_most_once
from tidegraph.client import connection

pytestmark = pytest.mark.slow

LEASE = 45.0
OVERDUE = 2 * LEASE / 15  # two ticks

HOLDING_SYNCS = """
import os, pathlib, runpy, sys, time
def fdatasync(file, hold=pathlib.Path(sys.argv[1]), real=os.fdatasync):
    size = os.fstat(file).st_size
    while hold.exists():
        hold.with_name("held").touch()
        time.sleep(0.05)
    real(file)
    if (name := os.readlink(f"/proc/self/fd/{file}")).rpartition("/")[2].startswith("log-"):
        hold.with_name("synced").write_text(f"{size} {name}")
def write(file, data, hold=pathlib.Path(sys.argv[1]).with_name("freeze"), real=os.write):
    if hold.exists() and "/state/" in os.readlink(f"/proc/self/fd/{file}"):
        hold.unlink()
        time.sleep(5.5)
    return real(file, data)
os.fdatasync, os.write = fdatasync, write
del sys.argv[: sys.argv.index("tidegraph")]
runpy.run_module("tidegraph", run_name="__main__")
"""


def start(rig) -> None:
    rig.start(2, LEASE, within=[sys.executable, "-c", HOLDING_SYNCS, rig.folder / "hold"])


def hold_syncs(rig) -> None:
    (rig.folder / "hold").touch()
    eventually((rig.folder / "held").exists, PATIENCE)


def submit_chain(rig, length: int):
    """Each link needs an order of its own, since a failed try is reported and assigned again."""
    diary = rig.diary

    def link(_):
        diary.note(None)
        if len(diary.runs("link")) < length:
            raise OSError("not yet")
        return length

    graph = {"first": (diary.wait, "go"), "link": (link, "first")}
    job = rig.client.submit(graph, "link", retries=length)
    rig.started("first")
    return job


@pytest.mark.parametrize("waiting", ["nothing", "a grant", "an announcement"])
def test_work_goes_on_while_a_sync_is_overdue(rig, diary, waiting):
    start(rig)
    last = at_most_once(diary.note) if waiting == "a grant" else diary.note
    other = rig.client.submit({"gate": (diary.wait, "open", 7), "last": (last, "gate")}, "last")
    rig.started("gate")
    job = submit_chain(rig, 5)
    hold_syncs(rig)
    if waiting != "nothing":
        diary.open("open")
    time.sleep(OVERDUE)
    diary.open("go")
    rig.started("link", 5)
    assert not (job.done() or other.done())
    assert waiting != "a grant" or not diary.runs("last")
    (rig.folder / "hold").unlink()
    diary.open("open")
    assert (job.result(PATIENCE), other.result(PATIENCE)) == (5, 7)


@open_bug("H73: every order waits for a slow sync after a worker joins or goes")
def test_work_goes_on_while_a_workers_joining_is_synced(rig, diary):
    start(rig)
    job = submit_chain(rig, 5)
    try:
        hold_syncs(rig)
        rig.launch_worker()
        eventually(lambda: rig.messages().count(" joined") > 2, PATIENCE)
        diary.open("go")
        with contextlib.suppress(AssertionError):
            eventually(lambda: len(diary.runs("link")) == 5, OVERDUE)
        links = len(diary.runs("link"))
    finally:
        (rig.folder / "hold").unlink(missing_ok=True)
    assert job.result(PATIENCE) == 5
    rig.await_state(rig.workers[-1], "active")
    expect(links == 5, f"{links} of 5 links ran while the sync was held")


def test_nobody_is_refused_while_a_sync_is_slow(rig):
    start(rig)
    client = rig.client
    client.status()
    hold_syncs(rig)
    rig.launch_worker()  # every answer waits for the sync after this
    eventually(lambda: rig.messages().count(" joined") > 2, PATIENCE)
    mend = threading.Timer(1.5 * connection.PATIENCE, (rig.folder / "hold").unlink)
    with ThreadPoolExecutor() as pool:
        status = pool.submit(client.status)
        mend.start()
        assert client.submit({"x": (abs, -7)}, "x").result(PATIENCE) == 7
        assert len(status.result().cluster.workers) == 3


@open_bug("H73: the scheduler answers nobody while a write to its log waits")
def test_a_submission_outlasts_a_write_that_hangs_for_under_six_seconds(rig):
    start(rig)
    # A first submission has imports to make, which could use up the hang on a crowded machine.
    assert rig.client.submit({"first": (abs, -1)}, "first").result(PATIENCE) == 1
    (freeze := rig.folder / "freeze").touch()
    eventually(lambda: not freeze.exists(), PATIENCE)
    try:
        assert rig.client.submit({"x": (abs, -7)}, "x").result(PATIENCE) == 7
    except SchedulerUnavailable as error:
        expect(False, str(error))


def test_a_power_cut_after_a_long_sync_loses_no_unrepeatable_value(rig, diary):
    start(rig)
    once = at_most_once(diary.wait)
    graph = {"once": (once, "open", bytes(100_000)), "size": (len, "once")}
    graph["last"] = (diary.note, "size")
    job = rig.client.submit(graph, "last", detach=True)
    rig.started("once")
    hold_syncs(rig)
    diary.open("open")
    rig.started("last")
    time.sleep(2.5 * OVERDUE)  # long enough for its worker to forget the report, if it were let
    rig.scheduler.kill()
    size, log = (rig.folder / "synced").read_text().split(" ", 1)
    os.truncate(log, int(size))
    (rig.folder / "hold").unlink()
    rig.start_scheduler()
    assert job.result(PATIENCE) == 100_000
    assert len(diary.runs("once")) == 1
    job.cancel()
