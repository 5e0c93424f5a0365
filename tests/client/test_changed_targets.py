"""A source or a target changes between the call that opens it and the graph that uses it."""

import contextlib
import os
import re
import shutil
import sqlite3
import subprocess
import sys
import time
import uuid
import warnings
from concurrent.futures import ThreadPoolExecutor, wait
from inspect import signature

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow.fs as arrow
import pytest
import rasterio
import rioxarray
import xarray as xr
import zarr
from dask._task_spec import Task, convert_legacy_graph
from xarray.backends import CachingFileManager as FileManager

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import PATIENCE
from tests.support import folders
from tests.support.s3 import Bucket, s3_server
from tests.support.waiting import eventually
from tidegraph import Client, GraphError, LocalCluster, SchedulerUnavailable
from tidegraph.client.holding import holding
from tidegraph.writes import rivals
from tidegraph.writes.claims import Claims


def days(count, value):
    return xr.Dataset({"v": ("t", da.full(count, float(value), chunks=10))}, attrs={"n": value})


def grid(value):
    axes = {"band": [1], "y": np.arange(4.0)[::-1], "x": np.arange(4.0)}
    return xr.DataArray(np.full((1, 4, 4), float(value)), axes, name="v").rio.write_crs(4326)


@pytest.mark.filterwarnings("ignore:Consolidated")
def test_a_region_spares_what_was_appended_after_it_was_opened(client, tmp_path):
    days(15, 9).to_zarr(tmp_path / "a")
    region = days(5, 3).to_zarr(tmp_path / "a", region={"t": slice(10, 15)}, compute=False)
    days(5, 2).to_zarr(tmp_path / "a", append_dim="t")
    region.compute()
    assert xr.open_zarr(tmp_path / "a").v.values.tolist() == [9] * 10 + [3] * 5 + [2] * 5


@pytest.mark.filterwarnings("ignore:Consolidated")
@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("change", [{"scale_factor": 0.5}, {"dtype": "i2"}, {"chunks": 5}])
def test_a_region_is_refused_if_its_array_has_been_made_anew(client, tmp_path, change, version):
    def make(**change):
        encoding = {"v": {"dtype": "i4", "scale_factor": 0.25, "_FillValue": -1} | change}
        days(20, 9).to_zarr(tmp_path / "a", mode="w", encoding=encoding, zarr_format=version)

    make()
    region = days(10, 3).to_zarr(tmp_path / "a", region={"t": slice(10, 20)}, compute=False)
    make(**change)
    with pytest.raises(GraphError, match="changed since it was opened"):
        region.compute()
    assert xr.open_zarr(tmp_path / "a").v.values.tolist() == [9] * 20


def test_attributes_that_were_set_through_another_handle_refuse_nothing(client, tmp_path):
    array = zarr.create_array(tmp_path, shape=4, dtype=int)
    zarr.open_array(tmp_path).attrs["scale_factor"] = 2
    da.store(da.ones(4, dtype=int), array)
    assert array[:].sum() == 4


@pytest.mark.parametrize("fate", ["replaced", "moved", "removed"])
@pytest.mark.parametrize(
    "kind", ["netcdf4", "unlocked netcdf4", "h5netcdf", "scipy", "raster", "unlocked raster"]
)
def test_an_open_file_is_read_whatever_has_its_name(client, tmp_path, kind, fate):
    def opened(value):
        if "raster" in kind:
            grid(value).rio.to_raster(new := tmp_path / "new.tif")
            new.replace(path)
            return rioxarray.open_rasterio(path, chunks=2, lock=None if kind == "raster" else False)
        grid(value).to_netcdf(new := tmp_path / "new", engine=(engine := kind.split()[-1]))
        new.replace(path)
        return xr.open_dataset(path, chunks={}, engine=engine, lock=engine == kind and None).v

    path = tmp_path / "a"
    first = opened(1)
    if fate != "replaced":
        path.unlink() if fate == "removed" else path.rename(tmp_path / "aside")
        assert first.mean().compute() == 1
    second, third = opened(2), opened(3)
    means = [x.data.mean() for x in (first, second, third)]
    # Newer releases of xarray give a name that is still open the same handle, so the first file.
    is_shared = kind in ("netcdf4", "h5netcdf") and "share" in signature(FileManager).parameters
    expected = (1, 1, 1) if is_shared else (1, 2, 3)
    assert dask.compute(*means) == expected == dask.compute(*means, scheduler="sync")


@pytest.mark.parametrize("options", [{}, {"windowed": True}, {"lock": True, "compute": False}])
def test_a_raster_can_be_saved_over_its_source(client, tmp_path, options):
    grid(1).rio.to_raster(path := tmp_path / "a.tif")
    dask.compute((rioxarray.open_rasterio(path, chunks=2) * 2).rio.to_raster(path, **options))
    assert (rioxarray.open_rasterio(path) == 2).all()


def test_a_raster_with_no_lock_replaces_nothing_if_it_fails(client, tmp_path):
    grid(1).rio.to_raster(path := tmp_path / "a.tif")
    failing = grid(2).chunk().data.map_blocks(lambda _: 1 // 0, meta=np.empty((0, 0, 0)))
    with pytest.raises(ZeroDivisionError):
        grid(2).copy(data=failing).rio.to_raster(path)
    assert (rioxarray.open_rasterio(path) == 1).all()


def saving_elsewhere(cluster, path, ending):
    """A process that has built a lazy save, and does the rest once it is given a line."""
    script = f"""if True:
        import os, tidegraph
        from tests.client.test_changed_targets import days
        from tidegraph.writes import cleanup
        client = tidegraph.Client({str(cluster.cluster_file)!r})
        write = days(20, 1).to_netcdf({str(path)!r}, compute=False)
        print(flush=True), input()
        {ending}
    """
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    process = subprocess.Popen([sys.executable, "-c", script], text=True, **pipes)
    process.stdout.readline()
    return process


@pytest.mark.slow
@pytest.mark.parametrize("is_lazy", [True, False])
def test_a_lazy_save_does_not_fill_anothers_file(cluster, client, tmp_path, is_lazy):
    first = saving_elsewhere(cluster, path := tmp_path / "a.nc", "write.compute()")
    (days(20, 2) if is_lazy else days(20, 2).compute()).to_netcdf(path)
    assert "save it afresh" in first.communicate("\n", PATIENCE)[1]
    assert xr.load_dataset(path).identical(days(20, 2)) and os.listdir(tmp_path) == ["a.nc"]


@pytest.mark.slow
@pytest.mark.parametrize("is_lazy", [True, False])
def test_a_skeleton_that_another_has_added_to_is_filled(cluster, client, tmp_path, is_lazy):
    first = saving_elsewhere(cluster, path := tmp_path / "a.nc", "write.compute()")
    more = days(20, 1).rename(v="w")
    (more if is_lazy else more.compute()).to_netcdf(path, mode="a")
    first.communicate("\n", PATIENCE)
    assert xr.load_dataset(path).identical(days(20, 1).assign(w=more.w))


@pytest.mark.slow
@pytest.mark.parametrize("use", ["read", "added to"])
def test_the_next_client_puts_back_what_a_dead_machine_displaced(cluster, client, tmp_path, use):
    days(20, 9).to_netcdf(path := tmp_path / "a.nc")
    first = saving_elsewhere(cluster, path, "cleanup._child.kill(), os._exit(0)")
    assert xr.load_dataset(path).v.isnull().all()  # it is left alone while its maker lives
    first.communicate("\n", PATIENCE)
    if use == "added to":
        days(20, 2).rename(v="w").to_netcdf(path, mode="a")
    assert (xr.load_dataset(path).v == 9).all() and os.listdir(tmp_path) == ["a.nc"]


@pytest.mark.slow
@pytest.mark.parametrize("compute", [True, False])
def test_a_file_that_a_dead_machine_was_writing_in_place_is_refused(
    cluster, client, tmp_path, compute
):
    script = f"""if True:
        import os, dask, tidegraph
        from tests.client.test_changed_targets import days
        from tidegraph.writes import cleanup, pieces
        die = lambda *_: (cleanup._child.kill(), os._exit(7))
        if {compute}:  # its draft is being copied over the file
            cleanup.overwrite = lambda _, path: die(os.truncate(path, 100))
        else:
            pieces.receive = die
        client = tidegraph.Client({str(cluster.cluster_file)!r})
        dask.compute(days(20, 1).to_netcdf({str(path := tmp_path / "a.nc")!r}, compute={compute}))
    """
    days(20, 9).to_netcdf(path)
    os.link(path, tmp_path / "other name")
    assert subprocess.run([sys.executable, "-c", script]).returncode == 7
    with pytest.raises(OSError, match="may be half written"):
        xr.load_dataset(path)
    (previous,) = tmp_path.glob("*/copy-of-previous")
    path.write_bytes(previous.read_bytes())
    assert (xr.load_dataset(path).v == 9).all()
    days(20, 2).to_netcdf(path)
    assert (xr.load_dataset(path).v == 2).all()


@pytest.mark.slow
@pytest.mark.parametrize("is_new", [False, True])
def test_a_skeleton_that_a_dead_machine_was_making_is_refused(cluster, client, tmp_path, is_new):
    script = f"""if True:
        import os, tidegraph
        from tests.client.test_changed_targets import days
        from tidegraph.writes import cleanup, sidecars
        sidecars.note_new = lambda *_: (cleanup._child.kill(), os._exit(7))
        client = tidegraph.Client({str(cluster.cluster_file)!r})
        days(20, 1).to_netcdf({str(path := tmp_path / "a.nc")!r}, compute=False)
    """
    if not is_new:
        days(20, 9).to_netcdf(path)
    assert subprocess.run([sys.executable, "-c", script]).returncode == 7
    with pytest.raises(OSError, match="may be half written"):
        xr.load_dataset(path)
    if not is_new:
        (previous,) = tmp_path.glob("*/previous")
        path.write_bytes(previous.read_bytes())
        assert (xr.load_dataset(path).v == 9).all()
    days(20, 2).to_netcdf(path)
    assert (xr.load_dataset(path).v == 2).all()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("is_new", "age"),
    [
        (False, 3600),
        (True, 3600),
        (True, 3),
        ("in place", 3),
        pytest.param(True, 0, marks=open_bug("T74: it is too recent")),
    ],
)
def test_a_file_from_before_a_dead_machines_save_is_read(cluster, client, tmp_path, is_new, age):
    script = f"""if True:
        import os, tidegraph
        from tests.client.test_changed_targets import days
        from tidegraph.writes import cleanup, sidecars
        sidecars.note_new = lambda *_: (cleanup._child.kill(), os._exit(7))
        client = tidegraph.Client({str(cluster.cluster_file)!r})
        days(20, 1).to_netcdf({str(path := tmp_path / "a.nc")!r}, compute=False)
    """
    for name in ["good.nc"] if is_new else ["good.nc", "a.nc"]:
        days(20, len(name)).to_netcdf(tmp_path / name)
    time.sleep(age if age < 60 else 0)  # no birth time can be set
    if is_new == "in place":
        days(20, 0).to_netcdf(path)
        os.link(path, tmp_path / "link.nc")
    assert subprocess.run([sys.executable, "-c", script]).returncode == 7
    with pytest.raises(OSError, match="may be half written"):
        xr.load_dataset(path)
    (began,) = tmp_path.glob("*/born" if is_new == "in place" else "*/began")
    if age != 3:  # only its date can tell
        os.replace(shutil.copy(tmp_path / "good.nc", tmp_path / "copy"), tmp_path / "good.nc")
    os.utime(tmp_path / "good.nc", (began.stat().st_mtime - age,) * 2)
    os.replace(tmp_path / "good.nc", path)
    found = None
    with contextlib.suppress(OSError):
        found = xr.load_dataset(path).v.mean()
    expect(found == len("good.nc"), "the good file was not read")


@pytest.mark.slow
def test_a_dead_machine_leaves_a_copy_of_what_it_was_writing_in_place(cluster, client, tmp_path):
    script = f"""if True:
        import os, tidegraph
        from tests.client.test_changed_targets import days
        from tidegraph.writes import cleanup, pieces
        pieces.receive = lambda *_: (cleanup._child.kill(), os._exit(7))
        client = tidegraph.Client({str(cluster.cluster_file)!r})
        days(20, 1).to_netcdf({str(path := tmp_path / "a.nc")!r}, compute=False).compute()
    """
    days(20, 9).to_netcdf(path)
    os.link(path, tmp_path / "other name")
    before = path.read_bytes()
    assert subprocess.run([sys.executable, "-c", script]).returncode == 7
    (copy,) = tmp_path.glob("*/copy-of-previous")
    assert copy.read_bytes() == before and path.samefile(tmp_path / "other name")
    with pytest.raises(OSError, match=f"may be half written.*{copy}"):
        xr.load_dataset(path)


def test_a_task_lists_no_fence_of_its_graph_and_may_remove_the_folder(client, tmp_path):
    def publish(folder, _):
        listed = [path.name for path in folder.iterdir()], os.listdir(bytes(folder))
        shutil.copytree(folder, tmp_path / "copy")
        shutil.rmtree(folder)
        return listed

    rows = dd.from_pandas(pd.DataFrame({"n": [1]}))
    writes = rows.to_csv(f"{tmp_path}/a/*.csv", compute=False)
    assert dask.delayed(publish)(tmp_path / "a", writes).compute() == (["0.csv"], [b"0.csv"])
    assert os.listdir(tmp_path) == ["copy"] and os.listdir(tmp_path / "copy") == ["0.csv"]


def test_a_program_that_a_task_runs_lists_no_fence(client, tmp_path):
    writes = dd.from_pandas(pd.DataFrame({"n": [1]})).to_csv(f"{tmp_path}/*.csv", compute=False)
    listed = dask.delayed(lambda _: subprocess.check_output(["ls", "-A", tmp_path]))(writes)
    expect(listed.compute() == b"0.csv\n", "it is listed")


@pytest.mark.parametrize("kind", ["csv", "parquet", "netcdf", "zarr", "hdf", "layers"])
def test_compiled_code_that_follows_the_writes_lists_no_fence(client, tmp_path, kind):
    def count_hidden(_):
        found = arrow.LocalFileSystem().get_file_info(arrow.FileSelector(str(out), recursive=True))
        assert found
        return np.array(sum(".tidegraph-" in x.path for x in found))

    (out := tmp_path / "out").mkdir()
    rows = dd.from_pandas(pd.DataFrame({"n": range(6)}), 3)
    if kind == "layers":
        array, ones = zarr.create_array(out, shape=8, chunks=1, dtype=int), da.ones(8000, chunks=8)
        stored = da.store(ones.reshape(8, -1).sum(1, dtype=int), array, compute=False)
        hidden = stored.rechunk(-1).map_blocks(count_hidden, drop_axis=0, dtype=int).compute()
    else:
        write = {
            "csv": lambda: rows.to_csv(f"{out}/*.csv", compute=False),
            "parquet": lambda: rows.to_parquet(out, compute=False),
            "netcdf": lambda: days(20, 1).to_netcdf(out / "a.nc", compute=False),
            "zarr": lambda: days(20, 1).to_zarr(out / "a", consolidated=False, compute=False),
            "hdf": lambda: rows.to_hdf(out / "a.h5", "t", compute=False),
        }[kind]()
        hidden = dask.delayed(count_hidden)(write).compute()
    assert hidden == 0


@pytest.mark.parametrize("kind", ["csv", "parquet", "netcdf", "zarr"])
def test_programs_between_a_graphs_writes_see_what_they_would_serially(client, tmp_path, kind):
    def listed(folder, *_):
        return sorted(subprocess.check_output(["find"], cwd=folder).split())

    def both(top, **how):
        (first := top / "first").mkdir(parents=True)
        rows = dd.from_pandas(pd.DataFrame({"n": range(6)}), 3)
        write = {
            "csv": lambda: rows.to_csv(f"{first}/*.csv", compute=False),
            "parquet": lambda: rows.to_parquet(first, compute=False),
            "netcdf": lambda: days(20, 1).to_netcdf(first / "a.nc", compute=False),
            "zarr": lambda: days(20, 1).to_zarr(first / "a", consolidated=False, compute=False),
        }[kind]()
        names = dask.delayed(listed)(first, write)
        table = dd.from_delayed([dask.delayed(pd.Series)(names)], meta=pd.Series(dtype=object))
        later = table.to_csv(f"{top}/second/*.csv", compute=False)
        return dask.compute(names, dask.delayed(listed)(top, later), **how)

    serial = both(tmp_path / "serial", scheduler="sync")  # where a lazy save has its notice
    assert [*both(tmp_path / "ours")] == [
        [x for x in xs if b".tidegraph-" not in x] for xs in serial
    ]


@pytest.mark.parametrize("kind", ["in the client", "computed", "fused"])
def test_a_program_sees_no_fence_after_an_unusual_write(client, tmp_path, kind):
    def listed(_):
        return subprocess.check_output(["find", tmp_path], text=True)

    path = tmp_path / "out"
    if kind == "fused":
        rows = dd.from_pandas(pd.DataFrame({"n": [1]}))
        (write,) = rows.to_csv([str(path)], compute=False)
        graph = dict(write.dask)
        graph["listed"] = Task("listed", listed, convert_legacy_graph(graph)[write.key])
        found = client.get(graph, "listed")
    else:
        if kind == "computed":
            arrays = [zarr.create_array(path / name, shape=2, dtype=float) for name in "ab"]
            targets = [arrays[0], dask.delayed(zarr.open_array)(path / "b")]
            write = da.store([da.ones(2), da.ones(2) + 1], targets, compute=False)
        else:
            days(20, 9).to_netcdf(path)
            os.link(path, tmp_path / "other name")
            write = days(20, 1).to_netcdf(path, compute=False)
        found = dask.delayed(listed)(write).compute()
    assert str(path) in found and ".tidegraph-" not in found


@pytest.mark.parametrize("kind", ["new", "old", "nested", "store", "store and its data", "layers"])
def test_compiled_code_that_reads_a_writes_result_lists_no_fence(client, tmp_path, kind):
    def count_hidden(*values):
        assert np.array_equal(values[0], values[-1])
        found = arrow.LocalFileSystem().get_file_info(arrow.FileSelector(str(tmp_path)))
        return np.array([sum(".tidegraph-" in x.path for x in found)])

    if kind in ("new", "old", "nested"):
        if kind == "old":
            (tmp_path / "0.csv").touch()
        (write,) = dd.from_dict({"n": [1]}, 1).to_csv(f"{tmp_path}/*.csv", compute=False)
        graph = convert_legacy_graph(dict(write.dask))
        beside = [Task(None, str, tmp_path / "0.csv")] * (kind == "nested")
        graph["count"] = Task("count", count_hidden, *beside, graph.pop(write.key))
        assert client.get(graph, "count") == 0
        assert pd.read_csv(tmp_path / "0.csv").n.tolist() == [1]
        return
    parts = 2000 if kind == "layers" else 1
    drawn = da.ones(parts, chunks=1).sum(keepdims=True).map_blocks(lambda x: np.random.random(1))
    array = zarr.create_array(tmp_path, shape=1, dtype=float)
    stored = da.store(drawn, array, compute=False, return_stored=True)
    read = [stored, drawn] if kind == "store and its data" else [stored]
    assert da.map_blocks(count_hidden, *read, meta=np.ones(0, int)).compute() == 0 < array[0]


def test_a_program_leaves_the_fence_of_writes_that_are_yet_to_come(client, tmp_path):
    def then(_):
        subprocess.run(["true"], check=True)
        return np.ones(1)

    array = zarr.create_array(tmp_path, shape=3, chunks=1, dtype=float)
    first = da.store(da.ones(1), array, regions=(slice(0, 1),), compute=False)
    ones = da.from_delayed(dask.delayed(then)(first), (1,), float)
    second = da.store(ones, array, regions=(slice(1, 2),), compute=False)
    dask.delayed(lambda x: zarr.open_array(tmp_path).__setitem__(2, then(x)[0]))(second).compute()
    assert array[:].tolist() == [1, 1, 1]


@pytest.mark.parametrize("how", [{}, {"partition_on": "k"}, {"write_metadata_file": True}])
def test_an_append_that_failed_half_way_is_computed_again_in_its_place(client, tmp_path, how):
    def load(part):
        if 3 in part.index and not (tmp_path / "mended").exists():
            eventually(lambda: "partition_on" in how or (out / "part.2.parquet").exists())
            raise OSError("a bad file")
        return part

    frame = dd.from_pandas(pd.DataFrame({"v": range(4), "k": 1}), 2)
    frame.to_parquet(out := tmp_path / "out", **how)
    more = frame.map_partitions(load, meta={"v": int, "k": int})
    append = more.to_parquet(out, append=True, ignore_divisions=True, compute=False, **how)
    with pytest.raises(OSError, match="a bad file"):
        append.compute()
    (tmp_path / "mended").touch()
    for _ in range(2):
        append.compute()
        assert pd.read_parquet(out).v.tolist() == 2 * [0, 1, 2, 3]


def test_a_failed_append_replaces_no_file_that_was_added_while_it_ran(client, tmp_path):
    def load(part):
        if not (tmp_path / "begun").exists():
            (tmp_path / "begun").touch()
            eventually((tmp_path / "added").exists, PATIENCE)
            raise OSError("a bad file")
        return part

    frame = dd.from_pandas(pd.DataFrame({"v": [0]}), 1)
    frame.to_parquet(out := tmp_path / "out")
    code = f"""if True:
        import dask.dataframe as dd
        dd.from_dict(dict(v=[7]), 1).to_parquet({str(out)!r}, append=True, ignore_divisions=True)
    """
    more = frame.map_partitions(load, meta={"v": int})
    append = more.to_parquet(out, append=True, ignore_divisions=True, compute=False)
    with ThreadPoolExecutor(1) as pool:
        failing = pool.submit(append.compute)
        eventually((tmp_path / "begun").exists, PATIENCE)
        subprocess.run([sys.executable, "-c", code], check=True)
        (tmp_path / "added").touch()
    with pytest.raises(OSError, match="a bad file"):
        failing.result()
    assert pd.read_parquet(out).v.tolist() == [0, 7]
    with pytest.raises(FileExistsError, match=r"part\.1\.parquet was written while"):
        append.compute()
    assert pd.read_parquet(out).v.tolist() == [0, 7]
    (out / "part.1.parquet").unlink()
    append.compute()
    assert pd.read_parquet(out).v.tolist() == [0, 0]


@pytest.mark.parametrize("names", [None, lambda number: f"rows-{number + 100}.parquet"])
def test_appends_after_a_gap_in_the_numbers_replace_nothing(client, tmp_path, names):
    def append(day):
        rows = dd.from_pandas(pd.DataFrame({"day": [day] * 4}), npartitions=4)
        rows.to_parquet(tmp_path, append=True, write_index=False, name_function=names)

    append(0)
    min(tmp_path.iterdir()).unlink()
    append(1), append(2)
    assert pd.read_parquet(tmp_path).day.value_counts().to_dict() == {0: 3, 1: 4, 2: 4}


def test_with_the_scheduler_away_a_target_that_a_job_has_fenced_is_refused(tmp_path):
    (array := tmp_path / "store" / "group" / "v").mkdir(parents=True)
    job, other = Claims(), Claims()
    job.add(str(array), "")
    job._outlast_rivals(rivals.Owner("a cluster", 1.0), bool, [])
    job._lock.close()  # as when it is detached
    other.add_tree(str(tmp_path / "store"))
    try:
        with pytest.raises(SchedulerUnavailable, match="nothing was written"):
            other.take(None, is_away=True)
    finally:
        job.close()
    other.take(None, is_away=True)
    other.close()


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
@pytest.mark.parametrize("is_named", [False, True])
def test_a_cache_has_no_old_copy_after_a_write_through_it(client, tmp_path, kind, is_named):
    with s3_server() as server:
        bucket = Bucket(server)
        options = {"s3": bucket.options["storage_options"]}
        options |= {kind: {"cache_storage": str(tmp_path)}} if is_named else {}
        url = f"{kind}::{bucket.url}/t"
        for value in (1, 2, 3):
            rows = dd.from_pandas(pd.DataFrame({"v": [value] * 12}), npartitions=6)
            rows.to_csv(f"{url}/*.csv", storage_options=options)
            assert (
                dd.read_csv(f"{url}/*.csv", storage_options=options).v.sum().compute() == 12 * value
            )


@pytest.mark.slow
def test_an_array_in_memory_that_one_task_makes_is_filled_by_the_next():
    def fill(array):
        array[:] = 1
        return zarr.open_array(url)[:].sum()

    url = f"memory://{uuid.uuid4().hex}"
    made = dask.delayed(lambda: zarr.create_array(url, shape=3, dtype=int))()
    with LocalCluster(workers=1) as cluster, Client(cluster):
        assert dask.delayed(fill)(made).compute() == 3


@pytest.mark.parametrize("compute", [True, False])
@pytest.mark.parametrize("name", ["a.gpkg", "a.tif"])
def test_a_raster_that_is_added_to_a_file_leaves_what_that_had(client, tmp_path, name, compute):
    options = {"RASTER_TABLE": "first"} if name == "a.gpkg" else {}
    grid(1).astype("f4").rio.to_raster(path := tmp_path / name, **options)
    more = dict.fromkeys(options, "second") | {"APPEND_SUBDATASET": "YES", "lock": name == "a.tif"}
    dask.compute(grid(1).astype("f4").chunk().rio.to_raster(path, compute=compute, **more))
    with warnings.catch_warnings(action="ignore"), rasterio.open(path) as raster:
        assert len(raster.subdatasets) == 2


@pytest.mark.filterwarnings("ignore:Consolidated")
@pytest.mark.parametrize("group", ["g", ""])
def test_consolidating_a_store_waits_for_another_call_that_is(client, tmp_path, group):
    """The top group has its attributes in that file too, so a save to it waits before it begins."""
    days(5, 1).to_zarr(store := tmp_path / "a", group=group)
    with ThreadPoolExecutor() as threads:
        with holding(trees=[f"{store}/zarr.json"]):
            adding = threads.submit(days(5, 2).rename(v="w").to_zarr, store, mode="a", group=group)
            eventually(lambda: not group or (store / group / "w" / "zarr.json").exists(), PATIENCE)
            assert not wait([adding], timeout=1).done and not (store / "w").exists()
        adding.result(PATIENCE)
    assert set(xr.open_zarr(store, group=group)) == {"v", "w"}


def test_a_folder_that_a_task_renames_keeps_no_fence(client, tmp_path):
    two = days(5, 1).assign(w=days(5, 2).v)
    write = two.to_zarr(tmp_path / "a", compute=False, consolidated=False)
    dask.delayed(lambda _: os.rename(tmp_path / "a", tmp_path / "b"))(write).compute()
    assert not folders.leftovers(tmp_path)


def test_a_file_that_is_open_here_can_be_read_by_a_task_but_not_written(client, tmp_path):
    with open(tmp_path / "a", "w+") as file:
        file.write("text")
        file.seek(1)
        assert client.submit(lambda: file.read()).result() == "ext"
        for write in lambda: print("more", file=file), lambda: file.writelines(["more"]):
            with pytest.raises(GraphError, match="pass its path"):
                client.submit(write).result()


def test_a_table_is_written_through_a_connection_that_commits_by_itself(client, tmp_path):
    class Newer(sqlite3.Connection):
        """As ``autocommit=True`` is from Python 3.12."""

        autocommit = True

        def cursor(self):
            class Cursor(sqlite3.Cursor):
                def executemany(self, *given):
                    super().executemany(*given)
                    sqlite3.Connection.commit(self.connection)

            return super().cursor(Cursor)

        def commit(self):
            pass

    options = {"autocommit": True} if sys.version_info >= (3, 12) else {"factory": Newer}
    frame, uri = dd.from_pandas(pd.DataFrame({"n": range(4)}), 2), f"sqlite:///{tmp_path}/db"
    for _ in range(2):
        frame.to_sql("t", uri, if_exists="replace", engine_kwargs={"connect_args": options})
    assert pd.read_sql("select n from t", uri).n.tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("lock", [None, True])
@pytest.mark.parametrize(("driver", "holder"), [("ENVI", "a.hdr"), ("PCIDSK", "a.dat")])
def test_a_raster_that_records_its_path_has_the_real_one(client, tmp_path, driver, holder, lock):
    with contextlib.chdir(tmp_path):
        grid(1).astype("u1").chunk(2).rio.to_raster("a.dat", driver=driver, lock=lock)
    assert re.search(rb"[\n ]a\.dat[} ]", (tmp_path / holder).read_bytes()[:112])
    assert rioxarray.open_rasterio(tmp_path / "a.dat").values.all()
