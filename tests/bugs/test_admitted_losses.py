"""Losses of data that the documents admit."""

import contextlib
import os
import signal
import sys

import dask
import dask.array as da
import numpy as np
import pytest
import zarr

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import BRIEF, PATIENCE
from tests.faults.test_two_writers import SIZE, elsewhere, filled, paused, wake
from tidegraph import ClusterError, GraphError, TaskError, wait

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    "target",
    [
        "local",
        "computed",
        pytest.param("remote", marks=open_bug("K5: a remote store other than S3 has no fence")),
    ],
)
def test_a_late_write_does_not_replace_a_newer_graphs(rig, target):
    """The first graph's worker freezes with its write under way, and wakes after the second."""
    (out := rig.folder / "out").mkdir()
    marker = rig.folder / "marker"
    store = elsewhere(out) if target == "remote" else str(out)
    array = zarr.open_array(store, mode="a", shape=SIZE, chunks=SIZE, dtype=int)

    def hook(event, arguments):
        opens = target == "remote" and event == "open" and "w" in str(arguments[1])
        if (opens or event == "os.rename") and str(out) in str(arguments) and not marker.exists():
            marker.write_text(str(os.getpid()))
            signal.raise_signal(signal.SIGSTOP)  # in this thread, so that it goes no further

    rig.start(2, BRIEF)
    where = dask.delayed(zarr.open_array)(store) if target == "computed" else array
    with contextlib.suppress(GraphError):
        write = da.store(
            filled(1, lambda: sys.addaudithook(hook)), where, compute=False, lock=False
        )
        job = rig.client.submit(write)
        executor = paused(marker)
        with contextlib.suppress(TaskError, ClusterError):
            job.result(PATIENCE)
        da.store(filled(2), array, lock=False)
        assert set(array[:].tolist()) == {2}
        wake(executor)
        expect(set(array[:].tolist()) == {2}, "the first graph's values are back")


@pytest.mark.parametrize("kept", ["persisted", "future"])
def test_a_random_value_that_nobody_has_read_survives_one_death(rig, kept):
    diary = rig.diary

    def draw():
        return diary.note(np.random.default_rng().random(10_000))

    rig.start(2)
    if kept == "future":
        wait(value := rig.client.submit(draw))
    else:
        value = dask.delayed(draw)().persist()
    (holder := rig.host_of(diary.runs()[-1])).kill()
    rig.await_state(holder, "gone")
    try:
        value.result(PATIENCE) if kept == "future" else value.compute()
    except TaskError as error:
        expect(False, str(error))


def test_a_call_reads_what_an_earlier_graph_writes(rig):
    rig.start(2)
    array = zarr.create_array(rig.folder / "out", shape=1, dtype=int)
    ones = da.from_delayed(dask.delayed(rig.diary.wait)("write", np.ones(1, int)), (1,), int)
    writing = rig.client.submit(da.store(ones, array, lock=False, compute=False))
    reading = rig.client.submit(lambda path: zarr.open_array(path)[0], str(rig.folder / "out"))
    with contextlib.suppress(TimeoutError):
        reading.result(10)
    rig.diary.open("write")
    writing.result(PATIENCE)
    expect(reading.result(PATIENCE) == 1, "it read the old value")
