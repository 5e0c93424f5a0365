"""What each of our hooks on other libraries is for, and the releases that CI tests them with.

A hook's *target* is named by its library and by the name in its table, as ``zarr.LocalStore.set``.
Every target is in one of three places, and a test fails for one that is in none:

- ``SPEEDUPS``. Without it a program is slower, or fails loudly. So it may be skipped.
- ``PUBLIC``. It is for safety, and is the documented function by which a program asks for what it
  guards. So a call reaches the hook for as long as there is such a function.
- ``SAFEGUARDS``. It is for safety, and only the library calls it. A drill must show that it does.

``import tidegraph`` imports this, so it imports no library.
"""

from collections.abc import Callable
from typing import Any, Final, Literal, NamedTuple

from tidegraph.library_hooks import Hooks

TESTED: Final = {  # the older set and the newest: see constraints.txt
    "dask": ("2026.11.0", "2027.1.0"),
    "fsspec": ("2026.9.0", "2027.1.0"),
    "icechunk": ("1.1.22", "2.6.1"),
    "iris": ("3.14.1", "3.16.2"),
    "netCDF4": ("1.7.6", "1.7.6"),
    "pandas": ("3.1.2", "3.1.2"),
    "python": ("3.11", "3.13"),
    "rioxarray": ("0.19.0", "0.26.3"),
    "s3fs": ("2026.9.0", "2027.1.0"),
    "xarray": ("2026.9.0", "2026.12.0"),
    "zarr": ("3.1.6", "3.5.0"),
}
PACKAGES: Final = {"iris": "scitools-iris"}  # where pip knows it by another name

Process = Literal["script", "client", "task"]
"""When a check applies: from ``import tidegraph``, while a client is open, or in an executor."""


class Safeguard(NamedTuple):
    operation: str
    libraries: tuple[str, ...]
    processes: tuple[Process, ...]
    entries: tuple[str, ...]  # as ``module:name``, the public functions that begin the operation
    drill: str  # a function of ``drills``, which names the targets that it must reach
    wrapped: tuple[str, ...] = ()  # more targets, which no drill can reach cheaply, but must exist
    applies: Callable[..., object] | None = None  # to a call of an entry with these arguments


class Speedup(NamedTuple):
    gain: str
    targets: tuple[str, ...]


def _each(prefix: str, names: str) -> tuple[str, ...]:
    return tuple(prefix + name for name in names.split())


def _marks(*_: Any, **annotations: Any) -> object:
    return annotations.get("at_most_once")


def _is_marking(*_: Any, **__: Any) -> object:
    from dask.base import get_annotations

    return _marks(**get_annotations())


def _is_deferred(*_: Any, **named: Any) -> object:
    return not named.get("compute", True)


def _are_listings_watched(*_: Any, **__: Any) -> object:
    return any("os.scandir" in table.targets for table in Hooks.all_active())


def _is_by_size(*given: Any, **named: Any) -> object:
    return named.get("partition_size") or given[3:4]


def _may_be_local(repository: Any, *_: Any, **__: Any) -> object:
    """Only a local one needs us, and its drill makes Icechunk log a warning about those."""
    storage = repr(repository.storage).lower()
    return "local" in storage or not any(x in storage for x in ("s3", "gcs", "azure", "memory"))


def _samples_kept_data(frame: Any, *_: Any, **named: Any) -> object:
    from dask.base import get_scheduler
    from dask.dataframe.dask_expr.io.io import FromGraph

    if named.get("divisions") is not None or not list(frame.expr.find_operations(FromGraph)):
        return False
    client = getattr(get_scheduler(), "__self__", None)  # type: ignore[no-untyped-call]
    return any(kind.__module__.startswith("tidegraph.") for kind in type(client).__mro__)


_CLIENT: Final[tuple[Process, ...]] = ("client",)
_TASK: Final[tuple[Process, ...]] = ("task",)
_SELECTIONS: Final = ("basic", "orthogonal", "mask", "coordinate", "block")
_FRAMES: Final = _each("dask.dataframe:", "DataFrame.__init__ Series.__init__")
_SORTS: Final = _each("dask.dataframe:DataFrame.", "set_index sort_values")
_ARRAY_TO_ZARR: Final = _each("dask.array:", "to_zarr Array.to_zarr")
_XARRAY_TO_ZARR: Final = _each("xarray:", "Dataset.to_zarr DataArray.to_zarr DataTree.to_zarr")
_TO_NETCDF: Final = _each(
    "xarray:", "Dataset.to_netcdf DataArray.to_netcdf DataTree.to_netcdf save_mfdataset"
)

MARKS: Final = Safeguard(
    "the annotation at_most_once", ("dask",), ("script",), ("dask:annotate",), "marks", (), _marks
)
SAFEGUARDS: Final = (
    MARKS,
    Safeguard(
        "the annotation at_most_once on a dataframe",
        ("dask",),
        ("script",),
        _FRAMES,
        "frame_marks",
        wrapped=(
            *_each("dask.", "map_overlap from_map FrameBase.reduction Aggregation.__init__"),
            *_each("dask.DataFrame.", "apply map combine sort_values"),
            *_each("dask.Series.", "apply map combine rename"),
            *_each("dask.", "Index.map GroupBy.transform Rolling.apply Rolling.agg Resampler.agg"),
        ),
        applies=_is_marking,
    ),
    Safeguard(
        "computing Dask's collections",
        ("dask",),
        _CLIENT,
        _each("dask:", "compute persist"),
        "computing",
        wrapped=(
            *_each("dask.", "optimize_blockwise fuse_roots fuse_linear_task_spec get_async"),
            *_each("dask.ProhibitReuse.", "__dask_graph__ _layer"),
        ),
    ),
    Safeguard(
        "using Dask's dataframes",
        ("dask",),
        _CLIENT,
        _FRAMES,
        "shuffles",
        ("dask.BlockwiseIO._simplify_up",),
    ),
    Safeguard("sorting a dataframe", ("dask",), _CLIENT, _SORTS, "draws"),
    Safeguard(
        "repartitioning by size",
        ("dask",),
        _CLIENT,
        _each("dask.dataframe:", "DataFrame.repartition Series.repartition"),
        "sizes",
        applies=_is_by_size,
    ),
    Safeguard(
        "sorting persisted data without divisions=",
        ("dask", "pandas"),
        _CLIENT,
        _SORTS,
        "divisions",
        wrapped=_each("dask.", "_calculate_divisions from_graph from_dask_array Bag.to_dataframe"),
        applies=_samples_kept_data,
    ),
    Safeguard(
        "repartitioning a bag",
        ("dask",),
        _CLIENT,
        ("dask.bag:Bag.repartition",),
        "nothing",
        wrapped=_each("dask.", "repartition_size Bag._rebuild"),
    ),
    Safeguard("grouping a bag", ("dask",), _CLIENT, ("dask.bag:Bag.groupby",), "bag_groups"),
    Safeguard(
        "saving a Dask array",
        ("dask",),
        _CLIENT,
        (
            *_each("dask.array:", "store to_hdf5 to_npy_stack Array.store Array.to_hdf5"),
            *_ARRAY_TO_ZARR,
        ),
        "array_saves",
        wrapped=_each("dask.", "to_npy_stack from_npy_stack"),
    ),
    Safeguard(
        "saving a dataframe",
        ("dask",),
        _CLIENT,
        tuple(
            f"dask.dataframe:{owner}to_{kind}"
            for kind in ("csv", "json", "parquet", "orc", "hdf", "sql")
            for owner in ("", "DataFrame.", *["Series."] * (kind not in ("parquet", "orc")))
        ),
        "frame_saves",
    ),
    Safeguard(
        "saving a bag",
        ("dask",),
        _CLIENT,
        _each("dask.bag:", "to_textfiles Bag.to_textfiles Bag.to_avro"),
        "bag_saves",
    ),
    Safeguard(
        "Path.glob during an earlier write",
        ("python",),
        _TASK,
        ("pathlib:Path.glob",),  # the others name ``os`` as they call it
        "listings",
        applies=_are_listings_watched,
    ),
    Safeguard(
        "reading from Zarr",
        ("zarr",),
        (*_CLIENT, *_TASK),
        (
            *_each("zarr:", "Array.__getitem__ AsyncArray.getitem"),
            *(f"zarr:Array.get_{kind}_selection" for kind in _SELECTIONS),
        ),
        "zarr_reads",
    ),
    Safeguard(
        "saving to Zarr", ("zarr",), _CLIENT, (*_XARRAY_TO_ZARR, *_ARRAY_TO_ZARR), "zarr_writes"
    ),
    Safeguard(
        "writing to Zarr",
        ("zarr",),
        _TASK,
        (
            *_each("zarr:", "Array.__setitem__ AsyncArray.setitem"),
            *(f"zarr:Array.set_{kind}_selection" for kind in _SELECTIONS),
        ),
        "zarr_writes",
    ),
    Safeguard(
        "making a Zarr array",
        ("zarr",),
        _TASK,
        (
            *_each("zarr.api.asynchronous:", "create create_array"),
            *_each("zarr:", "create_array from_array Group.create_array Group.require_array"),
            *_XARRAY_TO_ZARR,
        ),
        "zarr_creation",
    ),
    Safeguard(
        "xarray's to_zarr", ("xarray", "zarr"), _CLIENT, _XARRAY_TO_ZARR, "xarray_zarr_saves"
    ),
    Safeguard(
        "xarray's to_netcdf",
        ("xarray",),
        _CLIENT,
        _TO_NETCDF,
        "xarray_netcdf_saves",
        wrapped=("xarray.save_mfdataset",),
    ),
    Safeguard(
        "saving to netCDF with compute=False",
        ("netCDF4",),
        _CLIENT,
        (*_TO_NETCDF, "iris:save"),
        "netcdf_opening",
        applies=_is_deferred,
    ),
    Safeguard(
        "opening a file with xarray",
        ("xarray",),
        _CLIENT,
        _each("xarray:open_", "dataset datatree groups mfdataset"),
        "xarray_opening",
        wrapped=(
            *_each("xarray.open_", "datatree groups mfdataset"),
            *_each("xarray.CachingFileManager.", "__setstate__ close"),
        ),
    ),
    Safeguard(
        "using fsspec's caches",
        ("fsspec",),
        (*_CLIENT, *_TASK),
        ("fsspec.implementations.cached:CachingFileSystem.__init__",),
        "caches",
        wrapped=_each("fsspec.WholeFileCacheFileSystem.", "_cat_file _cat_ranges"),
    ),
    Safeguard(
        "removing objects from S3",
        ("s3fs",),
        _CLIENT,
        ("s3fs:S3FileSystem._rm",),
        "nothing",
        wrapped=("s3fs.S3FileSystem._bulk_delete",),
    ),
    Safeguard(
        "writing to Icechunk",
        ("icechunk", "zarr"),
        (*_CLIENT, *_TASK),
        _each("icechunk:Repository.", "writable_session writable_session_async"),
        "icechunk_writes",
        applies=_may_be_local,
    ),
    Safeguard(
        "opening a raster",
        ("rioxarray",),
        _CLIENT,
        ("rioxarray:open_rasterio",),
        "raster_opening",
    ),
    Safeguard(
        "loading and saving with Iris",
        ("iris",),
        _CLIENT,
        _each("iris:", "load load_cube load_cubes load_raw save"),
        "iris_files",
    ),
)

_ICECHUNK_CHANGES: Final = (
    *_each("Session.", "commit flush amend"),
    *_each("Repository.", "create_branch reset_branch delete_branch"),
    *_each("Repository.", "create_tag delete_tag rewrite_manifests"),
)
_STORE_CHANGES: Final = "set delete set_sync delete_sync delete_dir clear set_if_not_exists"

PUBLIC: Final = (
    *_each("dask.read_", "csv table fwf json parquet orc hdf sql_table sql_query text avro"),
    *_each("dask.", "optimize to_csv to_hdf to_json to_orc to_sql"),
    *_each("dask.", "DataFrame.iterrows DataFrame.itertuples Series.__iter__"),
    *_each("dask.", "Array.compute_chunk_sizes FrameBase.to_dask_array from_delayed"),
    *_each("dask.", "DataFrame.categorize FrameBase.to_records"),
    *_each("dask.CategoricalAccessor.", "as_known remove_unused_categories"),
    *_each("dask.Bag.", "random_sample to_avro foldby product to_delayed reduction take"),
    *_each("dask.", "to_textfiles bag_zip core.map_partitions"),
    *_each("dask.FrameBase.", "head tail divisions npartitions compute_current_divisions"),
    *_each("pandas.read_", "csv table fwf json parquet orc hdf sql sql_table sql_query"),
    *_each("pandas.read_", "excel feather pickle xml"),
    *_each("numpy.", "load loadtxt genfromtxt fromregex fromfile memmap.__new__"),
    *_each("pyarrow.", "read_table read_metadata read_schema ParquetFile.__init__ dataset"),
    *_each("pyarrow.", "read_csv open_csv ParquetDataset.__init__"),
    *_each("", "h5py.File.__init__ tables.open_file rasterio.open sqlalchemy.create_engine"),
    *_each("", "rioxarray.RasterArray.to_raster icechunk.store_dask"),
    *(f"icechunk.{name}{form}" for name in _ICECHUNK_CHANGES for form in ("", "_async")),
    # The interfaces that every store of Zarr's, and every file system of fsspec's, implements.
    *(
        name
        for x in ("Local", "Fsspec", "Object")
        for name in _each(f"zarr.{x}Store.", _STORE_CHANGES)
    ),
    *_each("zarr.", "ObjectStore.get StorePath.set_if_not_exists"),
    *_each("fsspec.DirCache.", "__getitem__ __setitem__ __delitem__ __contains__"),
    *(f"zarr.{x}Array.get_{kind}_selection" for x in ("", "Async") for kind in _SELECTIONS),
    *_each("fsspec.AbstractFileSystem.", "open exists isfile isdir info size ls find glob"),
    *_each("fsspec.AbstractFileSystem.", "cat cat_file get get_file pipe pipe_file rm rm_file"),
    *_each("fsspec.", "AbstractFileSystem.__reduce__"),
    *_each("fsspec.", "AsyncFileSystem._rm LocalFileSystem.rm ArrowFSWrapper.rm"),
    *_each("gcsfs.", "GCSFileSystem.rm GCSFileSystem._rm ExtendedGcsFileSystem._rm"),
    *_each("adlfs.", "AzureBlobFileSystem.rm AzureBlobFileSystem._rm"),
    *_each("fsspec.", "sync OpenFiles.__enter__"),
    *_each("fsspec.CachingFileSystem.", "clear_cache clear_expired_cache pop_from_cache"),
    *_each("fsspec.WholeFileCacheFileSystem.", "cat open_many commit_many"),
    *_each("fsspec.SimpleCacheFileSystem.", "cat_ranges clear_expired_cache"),
    # Python's own.
    *_each("os.", "listdir scandir system"),
    *_each("", "genericpath.exists genericpath.isfile pathlib.Path.exists pathlib.Path.is_file"),
    *_each("", "subprocess.Popen.__init__ sqlite3.connect"),
    *_each("", "os.posix_spawn os.posix_spawnp os.execve _posixsubprocess.fork_exec"),
    # What a task's own writes pass through.
    *_each("pyarrow.", "OSFile write_to_dataset"),
    *_each("", "netCDF4.Dataset tables.File.__init__ zarr.save zarr.save_array"),
    *(f"xarray.{x}.to_zarr" for x in ("DataArray", "Dataset", "DataTree")),
    *_each("logging.", "FileHandler._open RotatingFileHandler.doRollover"),
    "logging.TimedRotatingFileHandler.doRollover",
    *_each("", "scipy.QMCEngine.random dask.einsum"),
    *_each("", "yaml.BaseRepresenter.represent ruamel.BaseRepresenter.represent"),
)

SPEEDUPS: Final = (
    Speedup(
        "rechunks and shuffles as exchanges",
        (
            *_each("dask.", "rechunk plan_rechunk _compute_rechunk slice_with_newaxes _shuffle"),
            *_each("dask.", "TaskShuffle._layer groupby_tasks"),
        ),
    ),
    Speedup(
        'the shuffle method "p2p"',
        _each("dask.", "get_specified_shuffle FrameBase.shuffle Merge._lower"),
    ),
    Speedup(
        "merging an oversized partition in pieces",
        ("dask.merge_chunk", *_each("pandas.", "get_join_indexers _take_nd_ndarray")),
    ),
    Speedup("sorting a frame that was merged with computed groups", ("dask.compute",)),
    Speedup("building large reductions", ("dask.partial_reduce",)),
    Speedup(
        "building flox's reductions",
        _each("flox.", "find_group_cohorts dask_groupby_agg subset_to_blocks _tree_reduce"),
    ),
    Speedup("building a lazy save", ("xarray.delayed_close_after_writes",)),
    Speedup("opening a store after a failed append", ("xarray._decode_cf_datetime_dtype",)),
    Speedup("searching a folder for other files than are being written", ("pathlib.Path.glob",)),
    Speedup("reading ahead", ("dask.getter",)),
    Speedup("reading whole chunks", ("zarr.Array.__getitem__",)),
    Speedup("writing to Icechunk from workers", ("icechunk.session_merge_reduction",)),
    Speedup(
        "sharing compiled kernels",
        _each("numbagg.", "NumbaBase.gufunc groupndreduce.gufunc ndreduce.gufunc"),
    ),
    Speedup("reducing groups in tiles", ("numbagg.groupndreduce.__call__",)),
    Speedup("warming executors", ("numba._DispatcherBase.add_overload",)),
    Speedup(
        "waiting out errors of S3",
        (*_each("s3fs.S3FileSystem.", "_cat_file _lsdir _call_s3"), "s3fs._inner_fetch"),
    ),
    Speedup(
        "waiting out errors of web servers",
        (
            *_each("fsspec.HTTPFileSystem.", "_cat_file _info _get_file set_session"),
            *_each("fsspec.HTTPFile.", "async_fetch_range _fetch_range async_fetch_all _fetch_all"),
            "aiohttp.ClientSession._request",
        ),
    ),
    Speedup(
        "fitting unseeded models at once",
        (
            *_each("sklearn.", "BaseLibSVM.fit BaseHistGradientBoosting.fit _fit_liblinear"),
            *_each("sklearn.enet_coordinate_", "descent descent_gram descent_multi_task"),
            "sklearn.enet_coordinate_descent_sparse | sklearn.sparse_enet_coordinate_descent",
        ),
    ),
    Speedup("telling a seed from one by chance", ("numpy.RandomState",)),
    Speedup(
        'joblib\'s backend "dask"', _each("joblib.", "parallel_config.__init__ Parallel.__init__")
    ),
    Speedup("saying that XGBoost cannot train on a cluster", ("xgboost._get_client",)),
    Speedup("saying that LightGBM cannot train on a cluster", ("lightgbm._get_dask_client",)),
    Speedup("saving lazy cubes", ("iris.get_dask_array_scheduler_type",)),
)
