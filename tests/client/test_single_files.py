"""Targets that need one writer get the serial content, or are left as they were."""

import os
import subprocess
import sys
import threading
import time
import tracemalloc

import dask
import dask.array as da
import h5py
import iris
import numpy as np
import pytest
import rioxarray  # noqa: F401 (it adds ``rio`` to xarray)
import xarray as xr
import zarr
from iris.cube import Cube

from tests.support.waiting import eventually
from tidegraph import Client, GraphError, JobCancelled, LocalCluster

pytestmark = pytest.mark.filterwarnings(
    "ignore::PendingDeprecationWarning:rioxarray", "error::tidegraph.IgnoredOptionWarning"
)

ENGINES = ["netcdf4", "h5netcdf", "scipy"]
VALUES = np.arange(120.0).reshape(12, 10)


def lazy(change=np.negative):
    return da.from_array(VALUES, (5, 4)).map_blocks(change, meta=VALUES[:0, :0])


def dataset(change=np.negative):
    data = xr.Dataset(
        {"t": (("time", "x"), lazy(change)), "eager": ("x", np.arange(10.0))},
        {"time": xr.date_range("2000-01-01", periods=12), "x": np.arange(10.0)},
        {"title": "a test"},
    )
    data["packed"] = data.t.where(data.t != -7) / 4
    data.packed.encoding = {"dtype": "int16", "scale_factor": 0.25, "_FillValue": 9999}
    data["mean"] = data.t.mean("time")
    return data


def failing():
    """Made afresh, so that it is pickled by value."""

    def fail_late(block):
        if block.max() == VALUES.max():
            raise ValueError("the last chunk")
        return block

    return fail_late


def waiting_for(gate):
    def wait(block):
        while not gate.exists():
            time.sleep(0.01)
        return block

    return wait


def netcdf(engine, **options):
    return lambda path, change, **how: dataset(change).to_netcdf(
        path, engine=engine, **options, **how
    )


def tree(path, change, **how):
    return xr.DataTree.from_dict({"a": dataset(change), "b/c": dataset()}).to_netcdf(path, **how)


def several(path, change, **how):
    groups = [dataset(change), dataset()]
    return xr.save_mfdataset(groups, [path, path], "a", groups=["a", "b"], **how)


def raster(path, change, **how):
    grid = xr.DataArray(lazy(change), {"y": np.arange(12.0), "x": np.arange(10.0)})
    return grid.rio.write_crs(4326).rio.to_raster(
        path, driver="GTiff", lock=threading.Lock(), **how
    )


def cube(path, change, **how):
    with iris.FUTURE.context(save_split_attrs=True):
        return iris.save(Cube(da.ma.masked_equal(lazy(change), -7), var_name="t"), path, **how)


def hdf5(path, change, compute):
    if not compute:
        pytest.skip("to_hdf5 always computes")
    da.to_hdf5(path, {"/t": lazy(change), "/group/u": lazy() + 1})


SAVERS = {
    **{engine: netcdf(engine) for engine in ENGINES},
    **{f"{engine}-unlimited": netcdf(engine, unlimited_dims=["time"]) for engine in ENGINES},
    "netcdf3": netcdf("netcdf4", format="NETCDF3_64BIT"),
    "compressed": netcdf("netcdf4", group="g", encoding={"t": {"zlib": True}}),
    **{saver.__name__: saver for saver in (tree, several, raster, cube, hdf5)},
}
every_saver = pytest.mark.parametrize("saver", SAVERS)
now_or_later = pytest.mark.parametrize("compute", [True, False])


def save(saver, path, change, compute):
    dask.compute(SAVERS[saver](path, change, compute=compute))


def content(saver, path):
    if saver == "raster":
        return xr.DataTree(xr.load_dataset(path, engine="rasterio"))
    with xr.open_datatree(path, engine="netcdf4", decode_cf=False) as opened:
        return opened.load()


@every_saver
@now_or_later
def test_the_file_is_the_serial_one(cluster, tmp_path, saver, compute):
    with dask.config.set(scheduler="sync"):
        save(saver, tmp_path / "serial.nc", np.negative, True)
    with Client(cluster):
        save(saver, tmp_path / "a.nc", np.sqrt, compute)
        save(saver, tmp_path / "a.nc", np.negative, compute)
        assert sorted(os.listdir(tmp_path)) == ["a.nc", "serial.nc"]
        written = content(saver, tmp_path / "a.nc")
    xr.testing.assert_identical(written, content(saver, tmp_path / "serial.nc"))
    assert (tmp_path / "a.nc").stat().st_mode == (tmp_path / "serial.nc").stat().st_mode


@every_saver
@now_or_later
def test_a_failure_leaves_the_previous_file_or_none(client, tmp_path, saver, compute):
    path = tmp_path / "a.nc"
    with pytest.raises(ValueError, match="the last chunk"):
        save(saver, path, failing(), compute)
    assert not os.listdir(tmp_path)
    save(saver, path, np.negative, compute)
    previous = path.read_bytes()
    with pytest.raises(ValueError, match="the last chunk"):
        save(saver, path, failing(), compute)
    client.close()
    assert os.listdir(tmp_path) == ["a.nc"] and path.read_bytes() == previous


@pytest.mark.parametrize("engine", ENGINES)
@now_or_later
def test_a_variable_is_added_from_the_same_file(client, tmp_path, engine, compute):
    path = tmp_path / "a.nc"
    dataset().to_netcdf(path, engine=engine)
    with xr.open_dataset(path, engine=engine, chunks={"time": 5}) as opened:
        twice = (opened.t * 2).rename("twice")
    dask.compute(twice.to_netcdf(path, "a", engine=engine, compute=compute))
    written = xr.load_dataset(path)
    assert (written.t == -VALUES).all() and (written.twice == -2 * VALUES).all()


@pytest.mark.parametrize("engine", ENGINES)
def test_a_lazy_scalar(client, tmp_path, engine):
    dataset().t.sum().to_netcdf(tmp_path / "a.nc", engine=engine)
    assert xr.load_dataset(tmp_path / "a.nc").t == -VALUES.sum()


@pytest.mark.parametrize("engine", ENGINES)
def test_netcdf_in_memory(client, engine):
    written = xr.load_dataset(dataset().to_netcdf(engine=engine), engine=engine)
    assert (written.t == -VALUES).all()


def test_links_are_written_through(client, tmp_path):
    dataset(np.sqrt).to_netcdf(tmp_path / "a.nc")
    (tmp_path / "soft.nc").symlink_to("a.nc")
    dataset().to_netcdf(tmp_path / "soft.nc")
    assert (xr.load_dataset(tmp_path / "a.nc").t == -VALUES).all()
    (tmp_path / "hard.nc").hardlink_to(tmp_path / "a.nc")
    dataset(np.positive).to_netcdf(tmp_path / "hard.nc")
    assert (xr.load_dataset(tmp_path / "a.nc").t == VALUES).all()


@pytest.mark.parametrize("mode", ["r+b", "wb", "ab", "a+b"])
@pytest.mark.parametrize("engine", ENGINES)
def test_a_file_that_the_client_has_open_to_write_is_not_replaced(client, tmp_path, engine, mode):
    (path := tmp_path / "a.nc").touch()
    with path.open(mode) as file:
        dataset().to_netcdf(path, engine=engine)
        assert os.path.samestat(os.fstat(file.fileno()), path.stat())
    assert (xr.load_dataset(path).t == -VALUES).all()


def test_one_slot_is_enough_for_several_files_and_their_readers(tmp_path):
    paths = [tmp_path / f"{n}.nc" for n in range(3)]
    with LocalCluster(workers=1) as cluster, Client(cluster) as client:
        assert [w.slots for w in client.status().cluster.workers] == [1]
        source = dataset()
        writes = xr.save_mfdataset([source + n for n in range(3)], paths, compute=False)
        last = dask.delayed(lambda _: xr.load_dataset(paths[2]).t.values)(writes)
        seen, total = dask.compute(last, source.t.sum())
    assert (seen == 2 - VALUES).all() and total == -VALUES.sum()


@pytest.mark.parametrize("saver", ["netcdf4", "scipy", "scipy-unlimited"])
def test_more_files_than_xarray_keeps_open(client, tmp_path, saver):
    paths = [tmp_path / f"{n}.nc" for n in range(4)]
    with xr.set_options(file_cache_maxsize=2):
        dask.compute([SAVERS[saver](path, np.negative, compute=False) for path in paths])
    for path in paths:
        xr.testing.assert_equal(xr.load_dataset(path), dataset().compute())


def test_a_file_does_not_wait_for_another(client, tmp_path):
    quick, slow = tmp_path / "quick.nc", tmp_path / "slow.nc"
    gate = tmp_path / "gate"
    held = xr.DataArray(da.ones(3).map_blocks(waiting_for(gate), meta=np.ones(0)), name="t")
    slow_write = held.to_netcdf(slow, compute=False)
    job = client.submit(slow_write, dataset().to_netcdf(quick, compute=False))
    eventually(quick.exists)
    assert (xr.load_dataset(quick).t == -VALUES).all() and not slow.exists()
    gate.touch()
    job.result()
    assert (xr.load_dataset(slow).t == 1).all()


@pytest.mark.parametrize("how", ["cancel", "close"])
def test_an_abandoned_write_leaves_the_previous_file(client, tmp_path, how):
    path = tmp_path / "a.nc"
    dataset().to_netcdf(path)
    previous = path.read_bytes()
    write = dataset(waiting_for(tmp_path / "never")).to_netcdf(path, compute=False)
    job = client.submit(write)
    assert path.read_bytes() == previous
    job.cancel() if how == "cancel" else client.close()
    with pytest.raises(JobCancelled):
        job.result()
    assert os.listdir(tmp_path) == ["a.nc"] and path.read_bytes() == previous


def test_a_failed_write_cannot_be_run_again_into_the_previous_file(client, tmp_path):
    path = tmp_path / "a.nc"
    dataset().to_netcdf(path)
    previous = path.read_bytes()
    write = dataset(failing()).to_netcdf(path, compute=False)
    with pytest.raises(ValueError, match="the last chunk"):
        write.compute()
    with pytest.raises(GraphError, match="save it afresh"):
        write.compute()
    with pytest.raises((OSError, ValueError)):
        write.compute(scheduler="sync")
    assert path.read_bytes() == previous


def test_a_skeleton_from_before_the_client_is_filled_or_left_as_it_is(cluster, tmp_path):
    good = dataset().to_netcdf(tmp_path / "good.nc", compute=False)
    bad = dataset(failing()).to_netcdf(tmp_path / "bad.nc", compute=False)
    dataset().to_netcdf(tmp_path / "old.nc")
    more = dataset(failing()).t.rename("u").to_netcdf(tmp_path / "old.nc", "a", compute=False)
    with Client(cluster):
        good.compute()
        with pytest.raises(ValueError, match="the last chunk"):
            bad.compute()
        with pytest.raises(ValueError, match="the last chunk"):
            more.compute()
    assert sorted(os.listdir(tmp_path)) == ["bad.nc", "good.nc", "old.nc"]
    assert (xr.load_dataset(tmp_path / "old.nc").t == -VALUES).all()
    assert (xr.load_dataset(tmp_path / "good.nc").t == -VALUES).all()


def test_a_detached_write_outlives_its_client(cluster, tmp_path):
    with Client(cluster) as first:
        write = dataset(waiting_for(tmp_path / "go")).to_netcdf(tmp_path / "a.nc", compute=False)
        job = first.submit(write, detach=True).id
    (tmp_path / "go").touch()
    with Client(cluster) as second:
        (collected := second.job(job)).result()
        collected.cancel()  # or it would stay on the shared cluster
    assert sorted(os.listdir(tmp_path)) == ["a.nc", "go"]
    assert (xr.load_dataset(tmp_path / "a.nc").t == VALUES).all()


def test_writes_can_read_persisted_data_and_be_persisted(client, tmp_path):
    source, target = client.persist(dataset()), np.zeros_like(VALUES)
    client.persist(source.to_netcdf(tmp_path / "a.nc", compute=False))
    assert (xr.load_dataset(tmp_path / "a.nc").t == -VALUES).all()
    stored = da.store(source.t.data, target, compute=False, return_stored=True)
    assert (client.persist(stored + source.t.data).compute() == -2 * VALUES).all()
    assert (target == -VALUES).all()


def test_the_client_writes_to_its_own_objects(client, tmp_path):
    with (
        h5py.File(tmp_path / "a.h5", "w") as file,
        zarr.storage.ZipStore(tmp_path / "a.zip", mode="w") as archive,
    ):
        targets = [
            np.zeros_like(VALUES),
            np.memmap(tmp_path / "raw", float, "w+", shape=VALUES.shape),
            file.create_dataset("t", VALUES.shape, float),
            zarr.zeros(VALUES.shape, chunks=(7, 7)),
            zarr.zeros(VALUES.shape, chunks=(5, 4), store=archive),
        ]
        with pytest.raises(ValueError, match="the last chunk"):
            da.store([lazy(failing())] * len(targets), targets)
        assert not any(target[:].any() for target in targets)
        da.store([lazy() + n for n in range(len(targets))], targets, lock=False)
        assert all((target[:] == n - VALUES).all() for n, target in enumerate(targets))
        with pytest.raises(GraphError, match="only by this process"):
            client.submit(da.store(lazy(), targets[0], compute=False), detach=True)
    assert sorted(os.listdir(tmp_path)) == ["a.h5", "a.zip", "raw"]


def test_a_store_under_a_lock_streams_to_its_target_with_nobody_waiting(client):
    lock, totals = threading.Lock(), []

    class Target:
        def __setitem__(self, index, values):
            totals.append(values.sum() if lock.locked() else None)

    write = da.store(da.ones(64 << 17, chunks=1 << 17), Target(), lock=lock, compute=False)
    tracemalloc.start()
    try:
        eventually(client.submit(dask.delayed(lambda _: None)(write)).done)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert totals == [1 << 17] * 64
    assert peak < 16 << 20  # of 64 MiB


@pytest.mark.parametrize("afterwards", ["pass", "write.compute(scheduler='sync')"])
@pytest.mark.parametrize("existed", [False, True])
def test_a_write_that_is_never_computed_leaves_the_previous_file(
    cluster, tmp_path, existed, afterwards
):
    path = tmp_path / "a.nc"
    if existed:
        path.write_text("previous")
    script = f"""
import dask.array as da, tidegraph, xarray as xr
with tidegraph.Client({str(cluster.cluster_file)!r}):
    write = xr.DataArray(da.ones(3)).to_netcdf({str(path)!r}, engine="scipy", compute=False)
{afterwards}
"""
    run = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True)
    if afterwards == "pass":
        assert "a.nc was never filled" in run.stderr
        assert sorted(os.listdir(tmp_path)) == ["a.nc"] * existed + ["a.nc.incomplete"]
        assert not existed or path.read_text() == "previous"
    else:
        assert os.listdir(tmp_path) == ["a.nc"] and (xr.load_dataarray(path) == 1).all()
