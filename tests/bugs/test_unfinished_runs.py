"""What can still meet the unfinished work of a run that nobody wants."""

import threading
import time

import dask
import pytest

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import AMPLE, PATIENCE
from tests.support.waiting import eventually

pytestmark = pytest.mark.slow


@open_bug("T147: only a repeat waits for a task of dropped data")
def test_a_task_of_dropped_data_does_not_write_over_the_scripts_file(rig):
    def save():
        began.touch()
        eventually(out.exists, PATIENCE)
        out.write_text("the dropped task's")

    began, out = rig.folder / "began", rig.folder / "out"
    rig.start(1)
    data = rig.client.persist(dask.delayed(save)(), wait=False)
    eventually(began.exists, PATIENCE)
    del data
    out.write_text("the script's own")
    eventually(lambda: not rig.client.status().cluster.graphs, PATIENCE)
    expect(out.read_text() == "the script's own", "it was written over")


@open_bug("T151: closing gives up on a scheduler that stays away")
def test_no_clean_up_follows_a_client_that_closed_in_an_outage(rig):
    survives = survives_closing(rig, lambda _: None, PATIENCE)  # or its worker ends the task first
    expect(survives, "the script's file is gone")


@open_bug("T151: exiting waits for no scheduler that is away")
def test_no_clean_up_follows_a_client_that_exited_in_an_outage(rig):
    survives = survives_closing(rig, lambda client: client._close())  # its hook for the exit
    expect(survives, "the script's file is gone")


def test_no_clean_up_follows_a_client_that_closed_in_a_short_outage(rig):
    timer = threading.Timer(3, lambda: rig.scheduler.thaw())
    try:
        assert survives_closing(rig, lambda _: timer.start())
    finally:
        timer.cancel()


def survives_closing(rig, once_frozen, lease=AMPLE):
    def convert():
        try:
            out.touch()
            time.sleep(600)
        finally:
            out.unlink()

    out = rig.folder / "out"
    rig.start(1, lease)
    with rig.connect() as client:
        client.submit(convert)
        eventually(out.exists, PATIENCE)
        rig.scheduler.freeze()
        once_frozen(client)
    out.write_text("the script's own")
    rig.scheduler.thaw()
    eventually(lambda: not rig.client.status().cluster.graphs, PATIENCE)
    rig.client.submit(lambda: None).result(PATIENCE)  # which follows any clean-up
    return out.exists()
