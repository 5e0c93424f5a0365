"""See which files a task opens, and when it has finished with those that it writes.

Python's ``open`` serves most of pandas and NumPy too. Libraries that open files in C are met at
their Python entrances. An audit hook would see no closing, and would slow every task's ``id()``.
"""

import _io
import builtins
import functools
import inspect
import io
import os
import sys
import tempfile
import traceback
from collections.abc import Callable
from typing import Any, Final

from tidegraph.graph.recipes.library_hooks import Hook, Hooks
from tidegraph.runtime.executor import (
    cut_uploads,
    file_watch,
    lasting,
    open_files,
    store_uses,
    system_uses,
    uploads,
)
from tidegraph.runtime.executor.file_watch import Closing, Finish, Use, opening, report

_BY_MODE: Final = {"w": Use.REPLACE, "x": Use.CREATE, "a": Use.UPDATE, "+": Use.UPDATE}
_READERS: Final = "tidegraph", "pathlib", "gzip", "fsspec", "numpy", "pandas", "xarray"

_hdf5_closers: Final[dict[str, Callable[[], None]]] = {}  # by real path


def watch(watcher: Callable[[str, Use], Finish | None], minds_reads: Callable[[], object]) -> None:
    """The watcher is given each real path before it is used, and may raise."""
    file_watch.watcher, file_watch.minds_reads = watcher, minds_reads
    os.register_at_fork(after_in_child=_disown)
    watched = functools.update_wrapper(_Open(), open)
    for module in (builtins, io, _io):
        vars(module)["open"] = watched
    for name, alias in (("bz2", "_builtin_open"), ("tarfile", "bltn_open")):
        if name in sys.modules:
            setattr(sys.modules[name], alias, watched)
    system_uses.install()
    for hooks in (_HOOKS, store_uses.HOOKS, uploads.HOOKS, cut_uploads.HOOKS):
        Hooks(hooks, everywhere=False).activate(True)


def _disown() -> None:
    file_watch.watcher, file_watch.minds_reads = None, bool


def _use_in(mode: Any) -> Use:
    letters = "x" if mode == "w-" else mode if isinstance(mode, str) else "r"
    return next((use for letter, use in _BY_MODE.items() if letter in letters), Use.READ)


class _Open:
    """Like the built-in function, it does not become a method in a class."""

    __wrapped__: Any

    def __call__(self, file: Any, mode: Any = "r", *args: Any, **named: Any) -> Any:
        try:
            if mode in ("r", "rb") and not file_watch.minds_reads():
                return self.__wrapped__(file, mode, *args, **named)
            return self._watched(file, mode, *args, **named)
        except FileNotFoundError:
            if "r" in mode and _is_a_test():
                report(file, Use.TRY)
            raise

    def _watched(self, file: Any, mode: Any, *args: Any, **named: Any) -> Any:
        use, frame = _use_in(mode), sys._getframe(1).f_back
        caller = str(frame and frame.f_globals.get("__name__"))
        if use is not Use.READ and (caller == "tempfile" or type(file) is int):
            opened = self.__wrapped__(file, mode, *args, **named)
            finish = file_watch.report_address(open_files.path_of(opened.fileno()), Use.WRAP)
            with opening(finish) as closed:
                return _closing(opened, closed)
        is_mapped = caller.endswith(".memmap")  # NumPy closes it at once, and writes it later
        if use is not Use.READ and isinstance(file, str | bytes | os.PathLike):
            is_new = (use is Use.UPDATE or is_mapped) and not os.path.exists(file)
            if caller == "logging" or (is_new and use is Use.UPDATE):
                use = Use.SCRATCH
            elif is_new and is_mapped:
                use = Use.FILL
        with opening(report(file, use)) as closed:
            opened = self.__wrapped__(file, mode, *args, **named)
        return _closing(opened, None if is_mapped else closed)

    def __reduce__(self) -> str:
        return "open"


def _is_a_test() -> bool:
    """Whether a read that fails is the task's own, which may then make the file."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
    reader = next((x for x in frames if file_watch.package_of(x) not in _READERS), None)
    return bool(reader and file_watch.is_own(reader) and next(file_watch.own_frames(), None))


def _closing(opened: Any, closed: Callable[[], None] | None) -> Any:
    if closed is not None:
        buffer = getattr(opened, "buffer", opened)
        file_watch.after_close(raw := getattr(buffer, "raw", buffer), closed)
        if raw is not opened:
            _flush_first(opened, closed)
    return opened


def _flush_first(opened: Any, closed: Callable[[], None]) -> None:
    """If its last flush fails, as on a full disk, Python closes the raw file with no sign of it."""
    held = lasting.Reference(opened)

    def close() -> None:
        if (own := held()) is None or own.closed:
            return
        try:
            own.flush()
        except OSError:
            closed()
            raise
        finally:
            type(own).close(own)

    opened.close = close


def _opened_by(
    args: tuple[Any, ...], named: dict[str, Any], parameter: str, default_mode: str = "r"
) -> tuple[Any, Use]:
    """By these arguments of a class of open files."""
    mode = args[1] if args[1:] and isinstance(args[1], str) else named.get("mode", default_mode)
    path: Any = args[0] if args else named.get(parameter)
    use = _use_in(mode)
    is_path = isinstance(path, str | bytes | os.PathLike)
    if use is Use.UPDATE and is_path and not os.path.exists(path):
        return path, Use.FILL  # its task may count on what it has added so far
    if use is Use.READ and is_path and _is_a_test() and not os.path.exists(path):
        report(path, Use.TRY)
    return path, use


def _handle(parameter: str, default_mode: str) -> Hook:
    """For the ``__init__`` of a class of open files."""

    def hook(original: Any, own: Any, *args: Any, **named: Any) -> None:
        with opening(report(*_opened_by(args, named, parameter, default_mode))) as closed:
            original(own, *args, **named)
        if closed is not None:
            own._tidegraph_closed = closed

    return hook


def _close(original: Any, own: Any) -> None:
    closed = vars(own).pop("_tidegraph_closed", bool)
    original(own)
    closed()


def _open_hdf5(original: Any, own: Any, *args: Any, **named: Any) -> None:
    """HDF5 closes a file with the last of its objects, whichever that is."""
    path, use = _opened_by(args, named, "name")
    with opening(report(path, use)) as closed:
        original(own, *args, **named)
    if closed is not None and (real := os.path.realpath(os.fsdecode(path))) in open_files.paths():
        _hdf5_closers[real] = closed
        own._tidegraph_last = _LastOfHdf5()
    elif closed is not None:  # its driver keeps other files, or none
        own._tidegraph_closed = closed


def _make_hdf5_object(original: Any, own: Any, *args: Any, **named: Any) -> None:
    original(own, *args, **named)
    if _hdf5_closers:
        own._tidegraph_last = _LastOfHdf5()


def _close_hdf5(original: Any, own: Any) -> None:
    _close(original, own)
    _notice_hdf5_closings()


def _notice_hdf5_closings() -> None:
    for path in list(_hdf5_closers):
        if not open_files.is_open(path):
            _hdf5_closers.pop(path, bool)()


class _LastOfHdf5:
    """An attribute that is let go after its object's identifier, which came first."""

    def __del__(self) -> None:
        _notice_hdf5_closings()


def _stand_in(module: str, parameter: str) -> Hook:
    """A class of open files that is written in C cannot be changed, so a subclass passes for it."""

    def make(original: Any) -> type:
        closers: dict[int, Callable[[], object]] = {}  # its own attributes may go into the file

        class Passing(type):
            def __instancecheck__(cls, instance: Any) -> bool:
                return type.__instancecheck__(original if cls is File else cls, instance)

            def __subclasscheck__(cls, subclass: type) -> bool:
                return type.__subclasscheck__(original if cls is File else cls, subclass)

            def __call__(cls, *args: Any, **named: Any) -> Any:
                path, use = _opened_by(args, named, parameter)
                with opening(report(path, use) if cls is File else None) as closed:
                    own = super().__call__(*args, **named)
                if closed is not None:
                    closers[id(own)] = closed
                return own

        class File(original, metaclass=Passing):  # type: ignore[misc]
            __slots__ = ()
            __module__, __qualname__ = module, original.__name__

            def __init__(self, *args: Any, **named: Any) -> None:
                """A further subclass may take other arguments, so it is met only here."""
                path, use = _opened_by(args, named, parameter)
                with opening(None if type(self) is File else report(path, use)) as closed:
                    if original.__init__ is not object.__init__:
                        super().__init__(*args, **named)
                if closed is not None:
                    closers[id(self)] = closed

            def close(self) -> Any:
                closed = closers.pop(id(self), bool)
                memory = super().close()
                closed()
                return memory

            def __del__(self) -> None:
                if id(self) in closers:
                    self.close()

        File.__name__ = original.__name__
        return File

    return make


def _saver(parameter: str, use_of: Callable[[dict[str, Any]], Use], inner: str = "") -> Hook:
    """For a function that writes all of a file, or of the ``inner`` part of a store."""

    def hook(original: Any, *args: Any, **named: Any) -> Any:
        try:
            given = inspect.signature(original).bind(*args, **named).arguments | named
        except TypeError:
            return original(*args, **named)
        path, finish_root = store_uses.place_of(given.get(parameter)), None
        if path and given.get(inner):
            path, finish_root = f"{path}/{given[inner]}", report(path, Use.ROOT)
        use, is_lazy = use_of(given), not given.get("compute", True)
        if is_lazy and path and "://" not in path and not os.path.exists(path):
            use = Use.FILL
        finish = store_uses.report(path, use)
        result = original(*args, **named)
        for own in filter(None, () if is_lazy else (finish, finish_root)):
            own(Closing())
        return result

    return hook


def _use_of_netcdf(given: dict[str, Any]) -> Use:
    return _use_in(given.get("mode", "w"))


def _use_of_zarr(given: dict[str, Any]) -> Use:
    if given.get("mode") == "w" or given.get("overwrite"):
        return Use.REPLACE
    return Use.UPDATE


def _use_of_dataset(given: dict[str, Any]) -> Use:
    """Whether a remote store is new can be told only from the call."""
    adds = given.get("region") or given.get("append_dim") or given.get("mode") not in (None, "w-")
    is_remote = "://" in (store_uses.place_of(given.get("store")) or "").removeprefix("file://")
    return Use.CREATE if is_remote and not adds else _use_of_zarr(given)


def _connects(original: Any, database: Any, *args: Any, **named: Any) -> Any:
    report(database, Use.HOLD)
    return original(database, *args, **named)


def _opens_raster(original: Any, fp: Any, mode: Any = "r", *args: Any, **named: Any) -> Any:
    if mode in ("w", "w+"):
        report(fp, Use.HOLD)
    return original(fp, mode, *args, **named)


def _make_temporary(original: Any, *args: Any, **named: Any) -> Any:
    """What is left among a user's own files may be taken for one of them."""
    made = original(*args, **named)
    path = os.fsdecode(made[1] if type(made) is tuple else made)
    file_watch.note_temporary(path, is_systems=os.path.dirname(path) == tempfile.gettempdir())
    if type(made) is tuple:
        try:
            report(path, Use.DRAFT)
        except BaseException:
            os.close(made[0])
            os.unlink(path)
            raise
    return made


_HOOKS: Final[dict[str, dict[str, Hook]]] = {
    "tempfile": {"_mkstemp_inner": _make_temporary, "mkdtemp": _make_temporary},
    "sqlite3": {"connect": _connects},
    "rasterio": {"open": _opens_raster},
    "netCDF4": {"Dataset": _stand_in("netCDF4", "filename")},
    "h5py": {
        "File.__init__": _open_hdf5,
        "File.close": _close_hdf5,
        "HLObject.__init__": _make_hdf5_object,
    },
    "tables": {"File.__init__": _handle("filename", "r"), "File.close": _close},
    "pyarrow": {"OSFile": _stand_in("pyarrow", "path")},
    "pyarrow.parquet": {
        "ParquetWriter.__init__": _handle("where", "w"),
        "ParquetWriter.close": _close,
        "write_to_dataset": _saver("root_path", lambda _: Use.UPDATE),
    },
    "xarray": {
        "Dataset.to_netcdf": _saver("path", _use_of_netcdf),
        "DataArray.to_netcdf": _saver("path", _use_of_netcdf),
        "DataTree.to_netcdf": _saver("filepath", _use_of_netcdf),
        "Dataset.to_zarr": _saver("store", _use_of_dataset, "group"),
        "DataArray.to_zarr": _saver("store", _use_of_dataset, "group"),
        "DataTree.to_zarr": _saver("store", _use_of_dataset, "group"),
    },
    "rioxarray.raster_array": {
        "RasterArray.to_raster": _saver("raster_path", lambda _: Use.REPLACE)
    },
    "zarr": {
        "save": _saver("store", _use_of_zarr, "path"),
        "save_array": _saver("store", _use_of_zarr, "path"),
    },
}
