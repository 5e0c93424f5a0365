"""A netCDF file is the serial one or the previous one, whichever process dies as it is written."""

import os
import sys
import time

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr

from tests.faults.rig import AMPLE, BRIEF, NO_STATE, PATIENCE
from tests.support.waiting import eventually, holds_nothing, is_running
from tidegraph import GraphLost, TaskError

slow = pytest.mark.slow
VALUES = np.arange(60.0)
PREVIOUS = b"the previous file"


@pytest.fixture
def path(tmp_path):
    (tmp_path / "out").mkdir()
    (tmp_path / "out" / "a.nc").write_bytes(PREVIOUS)
    return tmp_path / "out" / "a.nc"


def held(diary, phase):
    """An array whose fourth chunk waits for "go": while "computing", or while "writing"."""

    class Chunk:
        size = 10

        def __array__(self, *_, **__):
            return diary.wait("go", VALUES[30:40])

    def hold(block):
        if block[0] != 30:
            return block
        return Chunk() if phase == "writing" else diary.wait("go", block)

    return xr.DataArray(da.from_array(VALUES, 10).map_blocks(hold, meta=VALUES[:0]), name="t")


def start(rig, path, phase, engine="netcdf4"):
    job = rig.client.submit(held(rig.diary, phase).to_netcdf(path, engine=engine, compute=False))
    return job, rig.started(None)


def assert_alone_with(path, values):
    assert os.listdir(path.parent) == [path.name]
    np.testing.assert_array_equal(xr.load_dataarray(path), values)


def assert_untouched(path):
    assert os.listdir(path.parent) == [path.name] and path.read_bytes() == PREVIOUS


@pytest.mark.parametrize(
    ("phase", "engine"),
    [
        ("writing", "netcdf4"),
        pytest.param("writing", "h5netcdf", marks=slow),
        pytest.param("writing", "scipy", marks=slow),
        pytest.param("computing", "netcdf4", marks=slow),
    ],
)
def test_a_killed_writer_is_replaced(rig, diary, path, phase, engine):
    rig.start(2)
    job, run = start(rig, path, phase, engine)
    assert ("assemble" in str(run.key)) == (phase == "writing")
    rig.host_of(run).kill()
    rig.started(None, 2)
    assert path.read_bytes() == PREVIOUS
    diary.open("go")
    job.result(PATIENCE)
    assert_alone_with(path, VALUES)


@slow
@pytest.mark.parametrize("phase", ["computing", "writing"])
def test_a_frozen_writer_that_wakes_harms_no_later_file(rig, diary, path, phase):
    rig.start(0, BRIEF)
    sleeper = rig.add_worker(link=True)
    job, run = start(rig, path, phase)
    sleeper.freeze()
    sleeper.link.hold()  # so that on waking it cannot hear that it is dead
    diary.open("go")
    rig.add_worker()
    job.result(PATIENCE)
    assert_alone_with(path, VALUES)
    with dask.config.set(scheduler=rig.client.get):
        xr.DataArray(-da.from_array(VALUES, 10), name="t").to_netcdf(path)
    sleeper.thaw()
    sleeper.link.heal()
    eventually(lambda: not is_running(run.executor))
    assert_alone_with(path, -VALUES)


@slow
def test_nothing_is_renamed_without_a_grant(rig, diary, path):
    rig.start(0, AMPLE)
    writer = rig.add_worker(link=True)
    job, _ = start(rig, path, "writing")
    done = job.progress().done
    writer.link.down.allowance = 0
    diary.open("go")
    eventually(lambda: job.progress().done > done)  # the new file is complete
    rig.add_worker()
    assert path.read_bytes() == PREVIOUS
    writer.kill()
    try:
        job.result(PATIENCE)
    except TaskError as error:  # the scheduler cannot tell whether its grant arrived
        assert "commit" in str(error.key)
        assert_untouched(path)
    else:
        assert_alone_with(path, VALUES)


@slow
@pytest.mark.parametrize("phase", ["computing", "writing"])
def test_a_write_outlives_its_scheduler(rig, diary, path, phase):
    rig.start(1)
    job, _ = start(rig, path, phase)
    rig.scheduler.kill()
    diary.open("go")
    time.sleep(1)  # for the writer to get as far as it can
    assert path.read_bytes() == PREVIOUS
    rig.start_scheduler()
    job.result(PATIENCE)
    assert_alone_with(path, VALUES)


@slow
def test_a_client_that_gives_up_on_its_scheduler_leaves_the_previous_file(rig, diary, path):
    rig.start(1)
    rig.client = rig.connect(outage_timeout=1)
    job, _ = start(rig, path, "writing")
    rig.scheduler.kill()
    with pytest.raises(GraphLost):
        job.result(PATIENCE)
    diary.open("go")
    rig.start_scheduler()
    eventually(lambda: holds_nothing(rig.client))
    assert_untouched(path)


@slow
def test_a_lost_scheduler_leaves_the_previous_file(rig, path):
    rig.start(1, AMPLE, NO_STATE)
    job, _ = start(rig, path, "writing")
    rig.scheduler.kill()
    rig.start_scheduler()
    with pytest.raises(GraphLost):
        job.result(PATIENCE)
    assert_untouched(path)


@slow
@pytest.mark.parametrize("compute", [True, False])
def test_a_killed_client_leaves_the_previous_file(rig, diary, path, compute):
    rig.start(1)
    script = f"""if True:
        import dask, pathlib, tidegraph
        with tidegraph.Client({str(rig.cluster_file)!r}):
            from tests.faults import tasks, test_file_writers  # xarray comes after the client
            array = test_file_writers.held(tasks.Diary(pathlib.Path.cwd()), "writing")
            dask.compute(array.to_netcdf({str(path)!r}, compute={compute}))
    """
    analyst = rig.run_in_background(sys.executable, "-c", script)
    rig.started(None)
    analyst.process.kill()
    eventually(lambda: len(os.listdir(path.parent)) == 1)
    diary.open("go")
    assert_untouched(path)


@slow
@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_one_slot_writes_a_file_larger_than_its_memory(rig, path, engine):
    rig.start()
    rig.add_worker("--memory-limit=400MB")
    array = xr.DataArray(da.arange(100_000_000.0, chunks=1_000_000), name="t")  # 800 MB
    with dask.config.set(scheduler=rig.client.get):
        array.to_netcdf(path, engine=engine)
        with xr.open_dataarray(path, chunks=1_000_000) as written:
            assert (written == array).all()
    assert not rig.deaths() and rig.count("bytes_spilled") == 0
    path.unlink()
