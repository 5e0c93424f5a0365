"""See which files a task opens, and when it has finished with those that it writes.

Python's ``open`` serves most of pandas and NumPy too. Libraries that open files in C are met at
their Python entrances. An audit hook would see no closing, and would slow every task's ``id()``.
"""

import _io
import builtins
import contextlib
import enum
import functools
import inspect
import io
import os
import re
import sys
import weakref
from collections.abc import Callable, Iterator
from typing import Any, Final

from tidegraph.graph.recipes.library_hooks import Hook, Hooks
from tidegraph.values import makers


class Use(enum.Enum):
    READ = enum.auto()
    REPLACE = enum.auto()  # create or empty it
    CREATE = enum.auto()  # or else fail
    UPDATE = enum.auto()  # create it or add to it
    FILL = enum.auto()  # create it, with nothing to say when it is whole
    ROOT = enum.auto()  # create a store's folder, whose parts have records of their own
    SCRATCH = enum.auto()  # write what no later run will take for a result


Finish = Callable[[], None]

_BY_MODE: Final = {"w": Use.REPLACE, "x": Use.CREATE, "a": Use.UPDATE, "+": Use.UPDATE}
_SCRATCH: Final = re.compile(
    r"^/(proc|sys|dev(?!/shm/))/|\.tidegraph-|/__pycache__/|\.[0-9a-f]{32}\.partial$|\.lock$"
)
# To change a store's attributes, or consolidate it, is not to write it again.
_ZARR_METADATA: Final = re.compile(r"(^|/)(zarr|\.z[a-z]+)\.[0-9a-f]{32}\.partial$")
_MOST_TEMPORARY: Final = 4096

_temporary: Final[dict[str, object]] = {}  # names that ``tempfile`` has made, and for which runs
_watcher: Callable[[str, Use], Finish | None] | None = None
_minds_reads: Callable[[], object] = bool


def watch(watcher: Callable[[str, Use], Finish | None], minds_reads: Callable[[], object]) -> None:
    """The watcher is given each real path before it is used, and may raise."""
    global _watcher, _minds_reads
    _watcher, _minds_reads = watcher, minds_reads
    os.register_at_fork(after_in_child=_disown)
    watched = functools.update_wrapper(_Open(), open)
    for module in (builtins, io, _io):
        vars(module)["open"] = watched
    for name, alias in (("bz2", "_builtin_open"), ("tarfile", "bltn_open")):
        if name in sys.modules:
            setattr(sys.modules[name], alias, watched)
    Hooks(_HOOKS, everywhere=False).activate(True)


def _disown() -> None:
    global _watcher
    _watcher = None


def _use(named: Any, use: Use) -> Finish | None:
    if _watcher is None or not isinstance(named, str | bytes | os.PathLike):
        return None
    if use is Use.READ and not _minds_reads():
        return None
    try:
        if "://" in (text := os.fsdecode(named).removeprefix("file://")):
            return None
        if use is not Use.READ and _is_scratch(text, use):
            use = Use.SCRATCH
        if use is Use.SCRATCH and (not _minds_reads() or _ZARR_METADATA.search(text)):
            return None
        path = os.path.realpath(text)
    except (OSError, TypeError, ValueError):  # the library will say what is wrong with it
        return None
    return _watcher(path, use)


def _is_scratch(path: str, use: Use) -> bool:
    """An earlier run's temporary folder may be its result, for later tasks to make files in."""
    if _SCRATCH.search(path):
        return True
    runs = [run for name in path.split("/") if (run := _temporary.get(name))]
    if runs and makers.running:
        return makers.running() in runs or use in (Use.FILL, Use.ROOT) or os.path.exists(path)
    return False


def _use_in(mode: Any) -> Use:
    letters = "x" if mode == "w-" else mode if isinstance(mode, str) else "r"
    return next((use for letter, use in _BY_MODE.items() if letter in letters), Use.READ)


@contextlib.contextmanager
def _opening(named: Any, use: Use) -> Iterator[Finish | None]:
    """Gives what to call when it is closed. A file that an exception closes is not whole."""
    if (finish := _use(named, use)) is None:
        yield None
        return
    handled = id(sys.exception())
    try:
        yield lambda: finish() if id(sys.exception()) in (handled, id(None)) else None
    except Exception:
        finish()
        raise


class _Open:
    """Like the built-in function, it does not become a method in a class."""

    __wrapped__: Any

    def __call__(self, file: Any, mode: Any = "r", *args: Any, **named: Any) -> Any:
        if mode in ("r", "rb") and not _minds_reads():
            return self.__wrapped__(file, mode, *args, **named)
        use, frame = _use_in(mode), sys._getframe().f_back
        caller = str(frame and frame.f_globals.get("__name__"))
        is_mapped = caller.endswith(".memmap")  # NumPy closes it at once, and writes it later
        if use is not Use.READ and isinstance(file, str | bytes | os.PathLike):
            is_new = (use is Use.UPDATE or is_mapped) and not os.path.exists(file)
            if caller in ("logging", "tempfile") or (is_new and use is Use.UPDATE):
                use = Use.SCRATCH
            elif is_new and is_mapped:
                use = Use.FILL
        with _opening(file, use) as closed:
            opened = self.__wrapped__(file, mode, *args, **named)
        if closed is not None and not is_mapped:
            buffer = getattr(opened, "buffer", opened)
            _after_close(getattr(buffer, "raw", buffer), closed)
        return opened

    def __reduce__(self) -> str:
        return "open"


def _after_close(handle: Any, closed: Finish) -> None:
    """This must not keep it alive, since many a file is closed by being let go."""
    held = weakref.ref(handle)

    def close() -> None:
        if (own := held()) is not None:
            type(own).close(own)
            closed()

    handle.close = close


def _handle(parameter: str, default_mode: str) -> Hook:
    """For the ``__init__`` of a class of open files."""

    def hook(original: Any, own: Any, *args: Any, **named: Any) -> None:
        path = args[0] if args else named.get(parameter)
        mode = args[1] if args[1:] and isinstance(args[1], str) else named.get("mode", default_mode)
        with _opening(path, _use_in(mode)) as closed:
            original(own, *args, **named)
        if closed is not None:
            own._tidegraph_closed = closed

    return hook


def _close(original: Any, own: Any) -> None:
    closed = vars(own).pop("_tidegraph_closed", bool)
    original(own)
    closed()


def _netcdf_dataset(original: Any) -> type:
    """A class that is written in C cannot be changed, so a subclass passes for it."""
    closers: dict[int, Finish] = {}  # its own attributes would go into the file

    class Passing(type):
        def __instancecheck__(cls, instance: Any) -> bool:
            return type.__instancecheck__(original if cls is Dataset else cls, instance)

        def __subclasscheck__(cls, subclass: type) -> bool:
            return type.__subclasscheck__(original if cls is Dataset else cls, subclass)

    class Dataset(original, metaclass=Passing):  # type: ignore[misc]
        __slots__ = ()
        __module__, __qualname__ = "netCDF4", "Dataset"

        def __init__(self, filename: Any, mode: Any = "r", *args: Any, **named: Any) -> None:
            with _opening(filename, _use_in(mode)) as closed:
                super().__init__(filename, mode, *args, **named)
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

    return Dataset


def _saver(parameter: str, use_of: Callable[[dict[str, Any]], Use], inner: str = "") -> Hook:
    """For a function that writes all of a file, or of the ``inner`` part of a store."""

    def hook(original: Any, *args: Any, **named: Any) -> Any:
        try:
            given = inspect.signature(original).bind(*args, **named).arguments | named
        except TypeError:
            return original(*args, **named)
        path, finish_root = _local(given.get(parameter)), None
        if path and given.get(inner):
            path, finish_root = f"{path}/{given[inner]}", _use(path, Use.ROOT)
        use, is_lazy = use_of(given), not given.get("compute", True)
        finish = _use(path, Use.FILL if is_lazy and path and not os.path.exists(path) else use)
        result = original(*args, **named)
        for own in filter(None, () if is_lazy else (finish, finish_root)):
            own()
        return result

    return hook


def _local(store: Any) -> str | None:
    if isinstance(store, str | os.PathLike):
        return os.path.expanduser(os.fsdecode(store))
    from tidegraph.graph.writes.zarr_identity import local_root  # which imports numpy

    return local_root(store)


def _use_of_netcdf(given: dict[str, Any]) -> Use:
    return _use_in(given.get("mode", "w"))


def _use_of_zarr(given: dict[str, Any]) -> Use:
    return Use.REPLACE if given.get("mode") == "w" or given.get("overwrite") else Use.UPDATE


async def _open_store(original: Any, store: Any, *args: Any, **named: Any) -> None:
    """That makes its folder, before Zarr knows what is to be in it."""
    if not store.read_only and not os.path.exists(store.root):
        _use(store.root, Use.ROOT)
    await original(store, *args, **named)


async def _save_metadata(original: Any, node: Any, *args: Any, **named: Any) -> None:
    """Zarr makes the parents of an array or a group only when it creates it."""
    if named.get("ensure_parents") and (root := _local(node.store)):
        _use(f"{root}/{node.path}", Use.FILL if hasattr(node, "shape") else Use.SCRATCH)
    await original(node, *args, **named)


def _make_temporary(original: Any, *args: Any, **named: Any) -> Any:
    made = original(*args, **named)
    name = os.path.basename(os.fsdecode(made[1] if type(made) is tuple else made))
    _temporary[name] = makers.running and makers.running()
    if len(_temporary) > _MOST_TEMPORARY:
        _temporary.pop(next(iter(_temporary)), None)
    return made


_HOOKS: Final[dict[str, dict[str, Hook]]] = {
    "tempfile": {"_mkstemp_inner": _make_temporary, "mkdtemp": _make_temporary},
    "netCDF4": {"Dataset": _netcdf_dataset},
    "h5py": {"File.__init__": _handle("name", "r"), "File.close": _close},
    "tables": {"File.__init__": _handle("filename", "r"), "File.close": _close},
    "pyarrow.parquet": {
        "ParquetWriter.__init__": _handle("where", "w"),
        "ParquetWriter.close": _close,
        "write_to_dataset": _saver("root_path", lambda _: Use.UPDATE),
    },
    "xarray": {
        "Dataset.to_netcdf": _saver("path", _use_of_netcdf),
        "DataArray.to_netcdf": _saver("path", _use_of_netcdf),
        "DataTree.to_netcdf": _saver("filepath", _use_of_netcdf),
        "Dataset.to_zarr": _saver("store", _use_of_zarr, "group"),
        "DataArray.to_zarr": _saver("store", _use_of_zarr, "group"),
        "DataTree.to_zarr": _saver("store", _use_of_zarr, "group"),
    },
    "rioxarray.raster_array": {
        "RasterArray.to_raster": _saver("raster_path", lambda _: Use.REPLACE)
    },
    "zarr.storage": {"LocalStore._open": _open_store},
    "zarr": {
        "AsyncArray._save_metadata": _save_metadata,
        "AsyncGroup._save_metadata": _save_metadata,
        "save": _saver("store", _use_of_zarr, "path"),
        "save_array": _saver("store", _use_of_zarr, "path"),
    },
}
