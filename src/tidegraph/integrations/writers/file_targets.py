"""What Tidegraph knows of the objects through which libraries write to one file.

These hold locks and handles of the client's process. For those that can be opened again by path,
``opener`` gives a picklable way to reach the same variable in a copy of the file.
"""

import contextlib
import copy
import os
import sys
import threading
import traceback
import zipfile
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, Final

import numpy as np

from tidegraph.errors import GraphError
from tidegraph.graph.probing import class_names
from tidegraph.integrations.writers.zarr.zarr_identity import (
    arrays_within,
    innermost,
    is_zarr,
    layers,
)
from tidegraph.writes import durability, skeletons

Opener = Callable[[str], contextlib.AbstractContextManager[Any]]

_XARRAY: Final = frozenset({"NetCDF4ArrayWrapper", "H5NetCDFArrayWrapper", "ScipyArrayWrapper"})
_PATH_ATTRIBUTES: Final = {"RasterioWriter": "raster_path", "NetCDFWriteProxy": "path"}
_XARRAY_STORES: Final = frozenset({"NetCDF4DataStore", "H5NetCDFStore", "ScipyDataStore"})
_SINGLE_FILE_PACKAGES: Final = frozenset({"h5py", "h5netcdf", "netCDF4"})
_SINGLE_FILE_CLASSES: Final = _XARRAY.union(_PATH_ATTRIBUTES, {"ZipStore", "DBMStore"})
_MEMORY_PACKAGES: Final = frozenset({"numpy", "pandas", "scipy", "sparse"})
_MEMORY_CLASSES: Final = frozenset(
    {"dict", "list", "DataArray", "Variable", "MemoryStore", "KVStore", "MemoryFileSystem"}
)
# A write changes the store's own object too, so a copy's would be forgotten or leave it stale.
_REMEMBERING_STORES: Final = frozenset({"IcechunkStore", "CacheStore"})
_TIFF: Final = (b"II*\0", b"MM\0*", b"II+\0", b"MM\0+")


def needs_one_writer(target: Any, lock: Any) -> bool:
    """A Zarr array is stored under a lock by default, but can be written safely without it."""
    packages, names = _kinds(target)
    if packages & _SINGLE_FILE_PACKAGES or names & _SINGLE_FILE_CLASSES:
        return True
    if is_in_memory(target):
        return True
    if is_zarr(target):
        return not _REMEMBERING_STORES.isdisjoint(class_names(*layers(target.store)))
    return bool(lock) or any(needs_one_writer(array, None) for array in arrays_within(target))


def is_in_memory(target: Any) -> bool:
    packages, names = _kinds(target)
    return bool(packages & _MEMORY_PACKAGES or names & _MEMORY_CLASSES)


def is_netcdf_store(store: Any) -> bool:
    return not _XARRAY_STORES.isdisjoint(class_names(store))


def _kinds(target: Any) -> tuple[set[str], set[str]]:
    """The packages of its classes, and their names. For a Zarr array, those of its store."""
    packages = {kind.__module__.partition(".")[0] for kind in type(target).__mro__}
    if not is_zarr(target):
        return packages, class_names(target)
    store = target.store
    while hasattr(store, "_store"):  # a wrapper, for logging or caching
        store = store._store
    file_system = getattr(store, "fs", None)
    return packages, class_names(store, getattr(file_system, "sync_fs", file_system))


def skeleton_path(target: Any) -> str | None:
    """The real path of the file that a library has laid out for this target, if it is local."""
    if not _XARRAY.isdisjoint(class_names(target)):
        return store_path(target.datastore)
    attribute = _path_attribute(target)
    return local_path(getattr(target, attribute)) if attribute else None


def store_path(store: Any) -> str | None:
    """The same, for one of xarray's data stores."""
    manager: Any = getattr(store, "_manager", None)
    if "CachingFileManager" not in class_names(manager):
        return None
    return local_path(manager._args[0])


def open_path(target: Any) -> str | None:
    """The real path behind a handle that the caller opened itself."""
    if isinstance(target, np.memmap):
        return local_path(target.filename)
    with contextlib.suppress(Exception):  # any target may be asked, and closed ones complain
        package = type(target).__module__.partition(".")[0]
        if package == "h5py":
            return local_path(target.file.filename)
        if package == "netCDF4":
            return local_path(target.group().filepath())
    return None


def sync_open(target: Any, path: str) -> None:
    """Keep what has been stored through such a handle."""
    if open_path(target) is not None:  # a later task may have closed it
        if isinstance(target, np.memmap):
            target.flush()
        elif type(target).__module__.startswith("h5py"):
            target.file.flush()
        else:
            target.group().sync()
    durability.sync_in_place(path)


def sync_when_closed(target: Any) -> None:
    """For an array in a ``ZipStore``, which has no list of its files until then."""
    archive: Any = getattr(innermost(target.store), "_zf", None) if is_zarr(target) else None
    if type(archive) is zipfile.ZipFile and archive.filename is not None:
        lasting: Any = archive
        lasting.__class__, lasting.path = _LastingArchive, os.path.realpath(archive.filename)


class _LastingArchive(zipfile.ZipFile):
    path: str

    def close(self) -> None:
        was_open = self.fp is not None
        super().close()
        if was_open and not sys.is_finalizing():
            durability.sync_in_place(self.path)


def local_path(path: Any) -> str | None:
    if not isinstance(path, str | os.PathLike):
        return None
    text = os.fsdecode(path)
    if "://" in text or "#mode=" in text or text.startswith("/vsi"):
        return None
    if text.endswith(skeletons.SPENT):
        raise GraphError(f"{os.path.dirname(text)} {skeletons.SPENT}")
    return os.path.realpath(text)


def close_handles(path: str, *, for_good: bool = False) -> None:
    """Close what xarray has open to write this file. It opens it again if it needs to.

    Unless nothing more is to be written, a handle that could not be opened again is spared.
    """
    if "xarray" not in sys.modules:
        return
    from xarray.backends import locks
    from xarray.backends.file_manager import FILE_CACHE

    cache: Any = FILE_CACHE
    for key in list(cache):
        _, arguments, mode, *_ = key
        if mode in ("a", "r+") and arguments and local_path(arguments[0]) == path:
            file = cache.get(key)
            if file is not None and (for_good or not _has_records(file)):
                with locks.combine_locks([locks.NETCDFC_LOCK, locks.HDF5_LOCK]):
                    del cache[key]
                    try:
                        file.close()
                    except RuntimeError:
                        _take_for_closed(file)
                        raise


def forget_failed_closes(error: BaseException | None) -> None:
    """For the files that xarray was closing when it raised this."""
    while error is not None:
        for frame, _ in traceback.walk_tb(error.__traceback__):
            if frame.f_code.co_qualname == "CachingFileManager.close":
                _take_for_closed(frame.f_locals.get("file"))
        error = error.__context__


def _take_for_closed(file: Any) -> None:
    """A netCDF3 file that had no room to close is freed, and closing it again would crash."""
    kind: Any = getattr(sys.modules.get("netCDF4"), "Dataset", None)
    if type(file) is kind and file.data_model.startswith("NETCDF3"):
        kind._isopen.__set__(file, 0)


def spoil(target: Any, path: str) -> None:
    """Its skeleton has gone, so no scheduler must let it write into what is there now."""
    nowhere = os.path.join(path, skeletons.SPENT)
    if attribute := _path_attribute(target):
        setattr(target, attribute, nowhere)
    else:
        manager = target.datastore._manager
        manager.close()
        manager._args = (nowhere,)


def opener(target: Any, path: str) -> Opener | None:
    """``None`` if only the client's own object can do the writing."""
    names = class_names(target)
    if "RasterioWriter" in names:
        with open(path, "rb") as file:  # other formats may be spread over several files
            return partial(_by_path, target) if file.read(4) in _TIFF else None
    if "NetCDFWriteProxy" in names:
        unlocked = copy.copy(target)
        unlocked.lock = None
        return partial(_by_path, unlocked)
    store = target.datastore
    if "ScipyArrayWrapper" in names:
        from scipy.io import netcdf_file

        with netcdf_file(path, mmap=True) as file:  # records are interleaved, so cannot be mapped
            return None if _has_records(file) else partial(_mapped_variable, target.variable_name)
    options = store._manager._kwargs
    if options.get("driver") or options.get("diskless"):
        return None
    variable = type(store), type(target), store._manager._opener, store._group, target.variable_name
    return partial(_xarray_variable, *variable, options)


def read_back(target: Any, index: Any) -> Any:
    """What is stored where a target from an ``opener`` would write."""
    names = class_names(target)
    if "RasterioWriter" in names:
        import rasterio

        *bands, rows, columns = index
        with rasterio.open(target.raster_path) as raster:
            wanted = list(raster.indexes[bands[0]]) if bands else 1
            window = (rows.start, rows.stop), (columns.start, columns.stop)
            return raster.read(wanted, window=window)
    if "NetCDFWriteProxy" in names:
        import netCDF4

        with netCDF4.Dataset(target.path) as file:
            return file.variables[target.varname][index]
    return (target if isinstance(target, _Mapped) else target.get_array())[index]


def _path_attribute(target: Any) -> str | None:
    return next(filter(None, map(_PATH_ATTRIBUTES.get, class_names(target))), None)


def _has_records(file: Any) -> bool:
    """SciPy cannot lay out an unlimited dimension without its data, so it must stay open."""
    return "netcdf_file" in class_names(file) and any(v.isrec for v in file.variables.values())


@contextlib.contextmanager
def _by_path(target: Any, path: str) -> Iterator[Any]:
    moved = copy.copy(target)
    setattr(moved, str(_path_attribute(target)), path)
    moved.lock = threading.Lock()
    yield moved


@contextlib.contextmanager
def _xarray_variable(
    store: type, wrapper: type, open_file: Any, group: Any, name: str, options: Any, path: str
) -> Iterator[Any]:
    from xarray.backends import CachingFileManager

    manager = CachingFileManager(open_file, path, mode="a", kwargs=options)
    with contextlib.closing(manager):
        yield wrapper(name, store(manager, group=group, mode="a"))


@contextlib.contextmanager
def _mapped_variable(name: str, path: str) -> Iterator[Any]:
    """SciPy writes only whole files, from memory. So ask it where the variable is, and no more."""
    from scipy.io import netcdf_file

    with netcdf_file(path, mmap=True) as file:
        data = file.variables[name].data
        offset = data.ctypes.data - file._mm_buf.ctypes.data
        memmap: Any = np.memmap
        variable = _Mapped(partial(memmap, path, data.dtype, "r+", offset, data.shape))
        del data  # or the file cannot be closed
    yield variable


class _Mapped:
    """Maps the file for each write, so that its pages do not pile up in this process."""

    def __init__(self, mapping: Callable[[], Any]) -> None:
        self._mapping = mapping

    def __getitem__(self, index: Any) -> Any:
        return np.array(self._mapping()[index])

    def __setitem__(self, index: Any, values: Any) -> None:
        self._mapping()[index] = values
