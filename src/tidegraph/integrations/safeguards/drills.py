"""Small operations that show whether a library still reaches our hooks.

Each is given an empty folder. After a step it yields the targets that the step must have reached,
where ``a | b`` asks for either. Meanwhile hooks only note that they were reached. A drill that can
see the outcome itself raises if that is wrong.

A drill may run in any thread, and in the midst of a user's call. So it changes no setting, draws
from no shared generator, and uses no network. It must pass whatever the program has configured.
"""

# mypy: allow-untyped-calls

import asyncio
import contextlib
import contextvars
import importlib
import operator
import pickle
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Final

import numpy as np

from tidegraph import library_hooks
from tidegraph.graph import once
from tidegraph.integrations.dask.calls import Computed, Name, calls_in
from tidegraph.integrations.writers import writers
from tidegraph.integrations.writers.zarr import icechunk_files, older_zarr

Steps = Iterator[list[str]]

_SETS: Final = "zarr.StorePath.set | zarr.StorePath.set_sync"
_DELETES: Final = "zarr.StorePath.delete | zarr.StorePath.delete_sync"
_GETS: Final = "zarr.StorePath.get | zarr.StorePath.get_sync"
_PAIR: Final[dict[str, Any]] = {"shape": (2,), "chunks": (1,), "dtype": "f8", "fill_value": 0}


class WrongOutcome(Exception):
    """Its text says what a drill found."""


def _import(name: str) -> Any:
    """Libraries are optional, and a drill tries what their types would not allow."""
    return importlib.import_module(name)


def _frame(rows: int = 4, parts: int = 2) -> Any:
    table = _import("pandas").DataFrame({"drill": np.random.default_rng(0).random(rows)})
    return _import("dask.dataframe").from_pandas(table, npartitions=parts)


def _require_calls(collection: Any, name: Name, *parameters: str) -> None:
    """A graph's writers are known by their names, and what they write to by their parameters'."""
    from dask._task_spec import convert_legacy_graph

    tasks = convert_legacy_graph(dict(collection.__dask_graph__())).items()
    calls = [call for key, task in tasks for call in calls_in(key, task, name.__eq__, Computed)]
    if not (calls and calls[0].arguments.keys() >= set(parameters)):
        raise WrongOutcome(f"its tasks do not call {'.'.join(name)} as they used to")


def _require_defined(*names: Name) -> None:
    """For writers that would need more libraries, or a database, to be tried."""
    for module, name in names:
        operator.attrgetter(name)(_import(module))


def nothing(_: Path) -> Steps:
    yield []


def marks(_: Path) -> Steps:
    dask = _import("dask")
    with dask.annotate(at_most_once=True):
        call = dask.delayed(abs)(1)
    if not once.find_marked([dict(call.dask)]):
        raise WrongOutcome("a task loses its mark as it leaves its layer")
    yield []


def frame_marks(_: Path) -> Steps:
    frame = _frame()
    frame.map_partitions(abs, meta=frame)
    frame.groupby("drill").drill.apply(abs, meta=("drill", "f8"))
    yield ["dask.map_partitions", "dask.GroupBy.apply"]


def computing(_: Path) -> Steps:
    dask = _import("dask")
    dask.delayed(abs)
    yield ["dask.DelayedLeaf.__init__"]
    for run in (dask.compute, dask.persist):
        run(None)
        yield ["dask.unpack_collections"]


def shuffles(_: Path) -> Steps:
    """Dask's own would pass the rows through one machine's files."""
    _frame().shuffle("drill", shuffle_method="disk").expr.lower_completely()
    yield ["dask.Shuffle._lower"]
    with contextlib.suppress(ImportError):  # the program may have configured "p2p"
        _frame().shuffle("drill").expr.lower_completely()
    yield ["dask.get_default_shuffle_method"]


def draws(_: Path) -> Steps:
    frame = _frame()
    frame.sample(frac=0.5, random_state=0)
    frame.random_split([0.5, 0.5], random_state=0)
    yield ["dask.FrameBase.sample", "dask.FrameBase.random_split"]
    for choose in (frame.partitions.__getitem__, frame.get_partition):
        choose(0)
        yield ["dask.FrameBase._partitions"]
    for optimize in (frame.optimize, _import("dask.base").collections_to_expr([frame]).optimize):
        optimize()
        yield ["dask.optimize_until"]
    frame.to_delayed()
    yield ["dask.FrameBase.__dask_graph__", "dask.Expr.__dask_graph__"]


def sizes(folder: Path) -> Steps:
    """This one runs on the cluster, since another scheduler would be every thread's."""
    yield from draws(folder)
    _frame().assign(drawn=uuid.uuid4().int % 2**62).repartition(partition_size=99).optimize()
    yield ["dask._compute_mem_usages"]


def divisions(_: Path) -> Steps:
    """Dask seeds them with names, which ``serial_names`` imitates. This one runs on the cluster."""

    def of_frame(**options: Any) -> Any:
        return _frame(2000, 4).persist(**options)

    def of_array(**options: Any) -> Any:
        values = np.random.default_rng(0).random(2000)
        kept = _import("dask.array").from_array(values, 500).persist(**options)
        return _import("dask.dataframe").from_dask_array(kept[:, None], columns=["drill"])

    with library_hooks.noting(None):
        for make in (of_frame, of_array):
            serial = make(scheduler="sync").set_index("drill").divisions
            if make().set_index("drill").divisions != serial:
                raise WrongOutcome("the divisions differ from those of a serial run")
    yield []


def bag_groups(_: Path) -> Steps:
    _import("dask.bag").range(2, npartitions=2).groupby(abs, shuffle="disk")
    yield ["dask.Bag.groupby", "dask.groupby_disk"]


def array_saves(folder: Path) -> Steps:
    array = _import("dask.array").ones(2, chunks=1)
    stored = array.store(np.empty(2), lock=False, compute=False)
    _require_calls(stored, writers.STORE, "out", "index", "region", "return_stored")
    yield ["dask.store"]
    # Each of these fails, but only once it has reached us. So their libraries may be absent.
    with contextlib.suppress(ValueError, ImportError):
        array.to_hdf5(folder / "a", None)
    with contextlib.suppress(ValueError, RuntimeError, ImportError):
        array[array > 0].to_zarr(str(folder / "b"))
    yield ["dask.to_hdf5", "dask.to_zarr"]


def frame_saves(folder: Path) -> Steps:
    frame = _frame(parts=1)
    for name, lazy in (
        (writers.CSV, frame.to_csv(folder / "*.csv", compute=False)),
        (writers.JSON, frame.to_json(folder / "*.json", compute=False)),
    ):
        _require_calls(lazy[0], name, writers.OPEN_FILES[name])
    _require_calls(frame.to_parquet(folder, compute=False), writers.PARQUET, "block_index")
    _require_defined(writers.ORC, writers.PARQUET_SUMMARY, *writers.TABLES)
    yield ["dask.to_parquet"]


def bag_saves(folder: Path) -> Steps:
    bag = _import("dask.bag").from_sequence(["drill"])
    (lazy,) = bag.to_textfiles(str(folder / "*.txt"), compute=False)
    _require_calls(lazy, writers.TEXT, writers.OPEN_FILES[writers.TEXT])
    _require_defined(writers.AVRO)
    yield []


def listings(folder: Path) -> Steps:
    list(folder.glob("*"))
    yield ["os.listdir | os.scandir | glob._StringGlobber.scandir"]


def zarr_reads(folder: Path) -> Steps:
    zarr = _import("zarr")
    if older_zarr.is_installed():
        zarr.open_array(str(folder / "a"), **_PAIR)[:]
        yield ["zarr.Array._get_selection"]
        zarr.open_array(str(folder / "b"), shape=())[()]
        yield ["zarr.Array._get_basic_selection_zd"]
        return
    array, *others = (zarr.create_array(store, **_PAIR) for store in _stores(folder))
    for each in (array, *others):
        each[:] = 1  # the program may have made an error of a missing chunk
    yield []
    for read in (array.__getitem__, array.oindex.__getitem__):
        read(slice(None))
        yield [_GETS, "zarr.AsyncArray._get_selection | zarr._get_selection"]
    array[:]
    yield ["zarr.Array.get_basic_selection | zarr.Array.get_orthogonal_selection"]
    inner = getattr(array, "async_array", None) or array._async_array
    _import("zarr.core.sync").sync(inner.getitem(slice(None)))
    yield ["zarr.AsyncArray.getitem", "zarr.AsyncArray._get_selection | zarr._get_selection"]
    for other in others:
        other[:]
        yield [_GETS, "zarr.FsspecStore.get"]


def _stores(folder: Path) -> list[Any]:
    """A local store, and one that takes the way of remote ones, if fsspec can make that."""
    kinds = _import("zarr.storage")
    stores = [kinds.LocalStore(folder / "a")]
    with contextlib.suppress(ImportError):
        local = _import("fsspec.implementations.local").LocalFileSystem(auto_mkdir=True)
        wrapper = _import("fsspec.implementations.asyn_wrapper").AsyncFileSystemWrapper(local)
        wrapper.asynchronous = True
        stores.append(kinds.FsspecStore(wrapper, path=str(folder / "b")))
    return stores


def zarr_writes(folder: Path) -> Steps:
    if older_zarr.is_installed():  # which refuses for itself
        return
    zarr, sparse = _import("zarr"), {"zarr_format": 3, "config": {"write_empty_chunks": False}}
    for store in _stores(folder):
        kind = f"zarr.{type(store).__name__}"
        array = zarr.create_array(store, name="v", **_PAIR, **sparse)
        yield [f"{kind}.set | {kind}.set_sync"]
        array[0] = 1
        yield [_SETS, f"{kind}.set | {kind}.set_sync", "zarr.sync"]
        array[0] = 0
        yield [_DELETES, f"{kind}.delete | {kind}.delete_sync", "zarr.NDBuffer.all_equal"]
    local = _stores(folder)[0]
    array = zarr.create_array(local, name="v", **_PAIR, **sparse, shards=(2,), overwrite=True)
    yield ["zarr.LocalStore.delete_dir", "zarr.StorePath.delete_dir"]
    array[0] = 1
    yield ["zarr.ShardingCodec._encode_partial_single", "zarr._ShardingByteSetter.set"]
    array[0] = 0
    yield ["zarr._ShardingByteSetter.delete"]


def zarr_creation(folder: Path) -> Steps:
    if older_zarr.is_installed():
        return
    for version in (2, 3):
        group = _import("zarr").open_group(folder / str(version), mode="a", zarr_format=version)
        yield ["zarr.LocalStore._open", "zarr.AsyncGroup._save_metadata | zarr._write_metadata"]
        group.create_array("v", **_PAIR)
        yield ["zarr.AsyncArray._save_metadata | zarr._write_metadata"]


def _dataset() -> Any:
    return _import("xarray").Dataset({"v": ("time", _import("dask.array").ones(2, chunks=1))})


def xarray_zarr_saves(folder: Path) -> Steps:
    if older_zarr.is_installed():
        return
    options = {"zarr_format": 2, "compute": False}  # consolidating the other format warns
    _dataset().to_zarr(folder / "a", consolidated=True, **options)
    yield ["xarray.to_zarr", "zarr.consolidate_metadata"]
    _dataset().v.to_zarr(folder / "a", append_dim="time", consolidated=False, **options)
    yield ["xarray.to_zarr", "xarray.ZarrStore.store", "xarray.ZarrStore._open_existing_array"]
    _dataset().to_zarr(folder / "b", consolidated=False, **options)
    yield ["dask.store"]
    _import("xarray").DataTree().to_zarr(folder / "c", consolidated=False, zarr_format=2)
    yield ["xarray._datatree_to_zarr"]


def xarray_netcdf_saves(folder: Path) -> Steps:
    """An unknown engine ends each call once it has reached us, and none need be installed."""
    for data, target in (
        (_dataset(), "xarray.to_netcdf"),
        (_dataset().v, "xarray.to_netcdf"),
        (_import("xarray").DataTree(), "xarray._datatree_to_netcdf"),
    ):
        with contextlib.suppress(ValueError):
            data.to_netcdf(folder / "a.nc", engine="none")
        yield [target]


def netcdf_opening(folder: Path) -> Steps:
    with contextlib.suppress(ValueError):  # before its C library, which another thread may be in
        _import("netCDF4").Dataset(folder / "a.nc", "none")
    yield ["netCDF4._tostr"]


def xarray_opening(folder: Path) -> Steps:
    xarray = _import("xarray")
    with contextlib.suppress(ValueError):
        xarray.open_dataset(folder / "a.nc", engine="none")
    yield ["xarray.open_dataset"]
    (path := folder / "a").touch()
    with contextlib.closing(xarray.backends.CachingFileManager(open, path, mode="r")) as manager:
        manager.acquire()
        yield ["xarray.CachingFileManager._acquire_with_cache_info"]
        with manager.acquire_context():
            yield ["xarray.CachingFileManager._acquire_with_cache_info"]


def caches(folder: Path) -> Steps:
    source = _import("fsspec.implementations.local").LocalFileSystem(skip_instance_cache=True)
    Path(path := str(folder / "a")).write_bytes(b"drill")

    def make(kind: str) -> Any:
        options = {"cache_storage": str(folder / kind), "skip_instance_cache": True}
        return getattr(_import("fsspec.implementations.cached"), kind)(fs=source, **options)

    with contextlib.suppress(FileNotFoundError):  # a cache of blocks cannot hold a local file
        make("CachingFileSystem").open(str(folder / "absent"))
    yield ["fsspec.CachingFileSystem._open", "fsspec.CachingFileSystem._check_file"]
    for kind in ("WholeFileCacheFileSystem", "SimpleCacheFileSystem"):
        (cache := make(kind)).open(path).close()
        yield [
            f"fsspec.{kind}._open",
            f"fsspec.{kind}._get_cached_file_before_open",
            "fsspec.CachingFileSystem._check_file | fsspec.SimpleCacheFileSystem._check_file",
        ]
    yield from _fetches(folder)
    with cache.transaction, cache.open(path, "wb") as file:
        file.write(b"again")
    yield ["fsspec.LocalTempFile.__init__", "fsspec.WriteCachedTransaction.complete"]
    cache.open(path, "wb").close()
    yield ["fsspec.LocalTempFile.commit"]


def _fetches(folder: Path) -> Steps:
    """Newer releases fetch by way of two more functions."""
    cached = _import("fsspec.implementations.cached")
    if not hasattr(cached.WholeFileCacheFileSystem, "_download_async"):
        return
    local = _import("fsspec.implementations.local").LocalFileSystem()
    source = _import("fsspec.implementations.asyn_wrapper").AsyncFileSystemWrapper(local)
    for kind in ("WholeFileCacheFileSystem", "SimpleCacheFileSystem"):
        options = {"cache_storage": str(folder / "later" / kind), "skip_instance_cache": True}
        fetch = getattr(cached, kind)(fs=source, **options)._cat_file(str(folder / "a"))
        with ThreadPoolExecutor(1) as pool:  # since this thread may be running a loop
            pool.submit(contextvars.copy_context().run, asyncio.run, fetch).result()
        yield [f"fsspec.{kind}._download_async", "fsspec._tempfile"]


def icechunk_writes(folder: Path) -> Steps:
    icechunk = _import("icechunk")
    config = icechunk.RepositoryConfig(inline_chunk_threshold_bytes=0)
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(folder)), config)
    fork = pickle.loads(pickle.dumps(repository.writable_session("main").fork()))
    yield ["icechunk.ForkSession.__getstate__", "icechunk.ForkSession.__setstate__"]
    _import("zarr").create_array(fork.store, name="v", zarr_format=3, **_PAIR)[0] = 1
    yield ["icechunk.IcechunkStore.set"]
    if not icechunk_files.unsynced_chunks(fork):
        raise WrongOutcome("a session's chunks cannot be found, to be synced")
    pickle.loads(pickle.dumps(fork.store))
    yield ["icechunk.IcechunkStore.__getstate__", "icechunk.IcechunkStore.__setstate__"]


def raster_opening(folder: Path) -> Steps:
    rasterio, path = _import("rasterio"), folder / "a.tif"
    shape = {"width": 1, "height": 1, "count": 1, "dtype": "uint8"}
    rasterio.open(path, "w", "GTiff", transform=rasterio.Affine.scale(2), **shape).close()
    with _import("rioxarray").open_rasterio(path, lock=False) as raster:
        raster.load()
    yield ["rioxarray.open_rasterio", "rioxarray.URIManager.acquire"]


def iris_files(folder: Path) -> Steps:
    """Neither call gets as far as netCDF's C library."""
    iris = _import("iris")
    with contextlib.suppress(OSError):
        iris.load(str(folder / "absent.nc"))
    yield ["iris._generate_cubes"]
    with contextlib.suppress(TypeError):
        iris.save(_import("iris.cube").Cube(0), str(folder / "a.nc"), no_such_option=True)
    yield ["iris.find_saver", "iris.save"]
