"""Saving a file never puts the previous one at risk, nor the new one once it is whole."""

import os
import resource
import stat
import struct
import subprocess
import sys

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import rasterio
import xarray as xr

from tests.client.test_single_files import (
    ENGINES,
    VALUES,
    content,
    dataset,
    failing,
    lazy,
    now_or_later,
    save,
)
from tests.support import folders
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster
from tidegraph.writes import staging

pytestmark = pytest.mark.filterwarnings("ignore::PendingDeprecationWarning:rioxarray")


def files_in(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.mark.slow
@pytest.mark.parametrize("ending", ["pass", "os._exit(0)"])
def test_a_file_that_needed_no_graph_is_not_undone(cluster, tmp_path, ending):
    (tmp_path / "a.nc").write_text("previous")
    script = f"""if True:
        import os, dask.array as da, iris, iris.cube, numpy as np, tidegraph, xarray as xr
        eager, lazy = (xr.Dataset({{"v": ("t", module.ones(3))}}) for module in (np, da))
        with tidegraph.Client({str(cluster.cluster_file)!r}):
            xr.save_mfdataset([eager, lazy], ["a.nc", "b.nc"], compute=False).compute()
            how = dict(engine="scipy", unlimited_dims=["t"], compute=False)
            xr.save_mfdataset([eager, lazy], ["c.nc", "d.nc"], **how).compute()
            iris.save(iris.cube.Cube(np.ones(3), var_name="v"), "e.nc", compute=False).compute()
            names = da.from_array(np.array(["a", "b"], object), 1)
            eager.assign(n=("s", names)).to_netcdf("f.nc", compute=False).compute()
            eager.assign(n=("s", da.ones(0))).to_netcdf("g.nc", compute=False)
        {ending}
    """
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
    eventually(lambda: not [*tmp_path.glob(".*"), *folders.leftovers(tmp_path)])
    assert sorted(os.listdir(tmp_path)) == [f"{name}.nc" for name in "abcdefg"]
    assert all((xr.load_dataset(path).v == 1).all() for path in tmp_path.iterdir())


@pytest.mark.slow
def test_a_client_that_dies_as_it_fills_a_skeleton_leaves_the_previous_file(cluster, tmp_path):
    (tmp_path / "a.dat").write_text("previous")
    script = f"""if True:
        import os, dask.array as da, rioxarray.raster_writer, tidegraph, xarray as xr
        def write_and_die(*arguments, write=rioxarray.raster_writer.RasterioWriter.__setitem__):
            write(*arguments)
            os._exit(0)
        rioxarray.raster_writer.RasterioWriter.__setitem__ = write_and_die
        grid = xr.DataArray(da.ones((4, 4), chunks=2), dict(y=range(4), x=range(4)))
        with tidegraph.Client({str(cluster.cluster_file)!r}):
            grid.rio.to_raster("a.dat", driver="ENVI", lock=True, compute=False).compute()
    """
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
    eventually(lambda: not [*tmp_path.glob(".*"), *folders.leftovers(tmp_path)])
    assert files_in(tmp_path) == {"a.dat": b"previous"}


@pytest.mark.parametrize("engine", ENGINES)
def test_a_second_lazy_append_that_fails_leaves_the_first(client, tmp_path, engine):
    dataset().to_netcdf(path := tmp_path / "a.nc", engine=engine)
    first, second = (
        dataset(change).t.rename(name).to_netcdf(path, "a", engine=engine, compute=False)
        for name, change in (("first", np.positive), ("second", failing()))
    )
    first.compute()
    with pytest.raises(ValueError, match="the last chunk"):
        second.compute()
    assert os.listdir(tmp_path) == ["a.nc"]
    written = xr.load_dataset(path)
    assert (written.t == -VALUES).all() and (written["first"] == VALUES).all()


def save_raster(path, values, compute=True, **options):
    grid = xr.DataArray(values, {"y": np.arange(12.0), "x": np.arange(10.0)})
    dask.compute(grid.rio.to_raster(path, lock=True, compute=compute, **options))


@now_or_later
@pytest.mark.parametrize(
    ("old", "new"),
    [
        ({"driver": "GTiff", "tfw": True}, {"driver": "GTiff"}),
        ({"driver": "GTiff"}, {"driver": "GTiff", "tfw": True}),
        ({"driver": "ENVI"}, {"driver": "ENVI"}),
        ({"driver": "GTiff"}, {"driver": "ENVI"}),
    ],
)
def test_sidecars_go_with_their_raster(client, tmp_path, old, new, compute):
    for folder in (serial := tmp_path / "serial", ours := tmp_path / "ours"):
        folder.mkdir()
        save_raster(folder / "a.dat", VALUES.astype("i2"), **old)
        with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False):  # noqa: SIM117
            with rasterio.open(folder / "a.dat", "r+") as file:
                file.write_mask(VALUES > 7)
    previous = files_in(ours)
    with pytest.raises(ValueError, match="the last chunk"):
        save_raster(ours / "a.dat", lazy(failing()), compute, **new)
    assert files_in(ours) == previous
    save_raster(ours / "a.dat", lazy(), compute, **new)
    save_raster(serial / "a.dat", -VALUES, **new)
    assert files_in(ours).keys() == files_in(serial).keys()
    with rasterio.open(ours / "a.dat") as file:
        assert file.read(1, masked=True).tolist() == (-VALUES).tolist()


@now_or_later
@pytest.mark.parametrize("saver", ["netcdf4", "h5netcdf", "scipy", "scipy-unlimited", "cube"])
@pytest.mark.parametrize("hindrance", ["hard link", "open"])
def test_a_file_that_is_written_in_place_is_put_back(client, tmp_path, hindrance, saver, compute):
    save(saver, path := tmp_path / "a.nc", np.sqrt, True)
    if hindrance == "hard link":
        (tmp_path / "b.nc").hardlink_to(path)
    previous, inode = files_in(tmp_path), path.stat().st_ino
    with open(path if hindrance == "open" else os.devnull, "r+b"):
        with pytest.raises(ValueError, match="the last chunk"):
            save(saver, path, failing(), compute)
        assert files_in(tmp_path) == previous
        save(saver, path, np.negative, compute)
    assert files_in(tmp_path).keys() == previous.keys() and path.stat().st_ino == inode
    assert (content(saver, path).t[1:] == -VALUES[1:]).all()


@pytest.mark.slow
@now_or_later
def test_a_file_in_a_read_only_folder_is_put_back(cluster, tmp_path, compute):
    dataset().to_netcdf(tmp_path / "a.nc")
    previous = files_in(tmp_path)
    script = f"""if True:
        import pytest, tidegraph
        from tests.client.test_single_files import failing, save
        with tidegraph.Client({str(cluster.cluster_file)!r}), pytest.raises(ValueError):
            save("netcdf4", {str(tmp_path / "a.nc")!r}, failing(), {compute})
    """
    as_anybody = ["setpriv", "--bounding-set=-dac_override"] * (os.geteuid() == 0)
    tmp_path.chmod(0o555)
    try:
        subprocess.run([*as_anybody, sys.executable, "-c", script], check=True)
    finally:
        tmp_path.chmod(0o755)
    assert files_in(tmp_path) == previous


def test_another_program_fills_a_lazy_saves_skeleton_and_not_the_previous_file(client, tmp_path):
    """As in a serial run. That is why the previous file must wait elsewhere."""
    xr.Dataset({"v": ("t", [9.0, 9.0])}, {"t": [0, 1]}).to_netcdf(path := tmp_path / "a.nc")
    before = path.read_bytes()
    xr.Dataset({"v": ("t", da.ones(2))}, {"t": [2, 3]}).to_netcdf(path, compute=False)
    assert [kept.read_bytes() for kept in tmp_path.glob("*/previous")] == [before]
    script = f"import netCDF4\nwith netCDF4.Dataset({str(path)!r}, 'r+') as f: f['v'][:] = 5"
    subprocess.run([sys.executable, "-c", script], check=True)
    assert xr.load_dataset(path).v.to_series().to_dict() == {2: 5, 3: 5}


@pytest.mark.slow
@pytest.mark.parametrize("name", ["a.nc", "a.tif"])
def test_a_file_whose_last_block_could_not_be_flushed_replaces_nothing(tmp_path, name):
    """A limit on the size of the workers' files stands in for a full disk."""
    noise = np.random.default_rng(0).integers(0, 1 << 30, (512, 512), dtype="i4")
    grid = xr.DataArray(da.from_array(noise, 128), dict.fromkeys("yx", range(512)), name="v")
    path = tmp_path / name

    def write():
        if name == "a.nc":
            grid.to_netcdf(path, engine="h5netcdf", encoding={"v": {"zlib": True}})
        else:
            layout = {"tiled": True, "blockxsize": 128, "blockysize": 128}
            grid.rio.to_raster(path, lock=True, compress="deflate", **layout)

    with LocalCluster(workers=1) as cluster, Client(cluster) as client:
        write()
        limits = path.stat().st_size - 1000, resource.getrlimit(resource.RLIMIT_FSIZE)[1]
        client.submit(resource.setrlimit, resource.RLIMIT_FSIZE, limits).result()
        path.write_text("previous")
        with pytest.raises(Exception, match="assemble"):
            write()
    assert files_in(tmp_path) == {name: b"previous"}


@pytest.mark.slow
def test_a_netcdf3_file_with_no_room_does_not_crash_the_client(cluster, tmp_path):
    (tmp_path / "a.nc").write_text("previous")
    script = f"""if True:
        import gc, resource, dask.array as da, pytest, tidegraph, xarray as xr
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
        with tidegraph.Client({str(cluster.cluster_file)!r}), pytest.raises(RuntimeError):
            array = xr.DataArray(da.ones(1 << 20))
            array.to_netcdf("a.nc", format="NETCDF3_64BIT", engine="netcdf4")
        gc.collect()
    """
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
    assert files_in(tmp_path) == {"a.nc": b"previous"}


def test_a_staging_folder_goes_though_a_run_adds_a_last_file(tmp_path, monkeypatch):
    def remove_late(*arguments, remove=os.rmdir, **options):
        monkeypatch.undo()
        (tmp_path / "staging-discarded" / "piece").touch()
        remove(*arguments, **options)

    staging.create(folder := str(tmp_path / "staging"))
    monkeypatch.setattr(os, "rmdir", remove_late)
    staging.discard(folder)
    assert not os.listdir(tmp_path)


def test_lossy_encodings_are_not_taken_for_damage(client, tmp_path):
    array = xr.DataArray(lazy(np.sqrt), name="v")
    array.to_netcdf(tmp_path / "a.nc", encoding={"v": {"least_significant_digit": 1}})
    assert 0 < abs(xr.load_dataarray(tmp_path / "a.nc") - np.sqrt(VALUES)).max() < 0.1
    save_raster(tmp_path / "a.tif", lazy(np.positive).astype("u1"), compress="jpeg")
    assert sorted(os.listdir(tmp_path)) == ["a.nc", "a.tif"]


ACCESS, NOBODY = "system.posix_acl_access", 0xFFFFFFFF
# The owner and user 1234 may read and write, and the group may not.
ENTRIES = (1, 6, NOBODY), (2, 6, 1234), (4, 0, NOBODY), (0x10, 6, NOBODY), (0x20, 0, NOBODY)
LISTED = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in ENTRIES)
WRITERS = {
    "csv": lambda path: dd.from_pandas(pd.DataFrame(VALUES), 2).to_csv(path, single_file=True),
    "now": lambda path: save("netcdf4", path, np.negative, True),
    "later": lambda path: save("netcdf4", path, np.negative, False),
}


def access_to(path):
    attributes = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    return stat.S_IMODE(os.stat(path).st_mode), attributes


def test_a_default_access_list_does_not_shut_us_out_of_a_staging_folder(tmp_path):
    """Root would get in all the same, so this looks at the mode."""
    try:
        os.setxattr(tmp_path, "system.posix_acl_default", LISTED)
    except OSError:
        pytest.skip("this file system has no extended attributes")
    staging.create(folder := str(tmp_path / "staging"))
    assert os.stat(folder).st_mode & stat.S_IRWXU == stat.S_IRWXU


@pytest.mark.parametrize("writer", WRITERS)
@pytest.mark.parametrize("listed", ["file", "folder"])
def test_an_overwritten_file_keeps_its_access(client, tmp_path, listed, writer):
    (path := tmp_path / "a").touch(0o640)
    try:
        os.setxattr(path, "user.origin", b"survey")
        if listed == "file":
            os.setxattr(path, ACCESS, LISTED)
        else:  # new files would inherit this, but the old one has not
            os.setxattr(tmp_path, "system.posix_acl_default", LISTED)
    except OSError:
        pytest.skip("this file system has no extended attributes")
    before = access_to(path)
    WRITERS[writer](path)
    assert access_to(path) == before and path.stat().st_size
