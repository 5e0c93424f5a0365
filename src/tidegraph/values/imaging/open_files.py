"""Files and databases that a module has open are opened again in each executor: see ``handles``.

Each ``reduce`` raises ``TypeError`` with the reason if the copy would not do as the original does.
Saved jobs name the other functions.
"""

import contextlib
import ctypes
import fcntl
import functools
import gc
import io
import os
import pkgutil
import stat
import sys
import time
import weakref
from typing import Any, Final, NamedTuple, NoReturn

from tidegraph import kernel
from tidegraph.errors import GraphError
from tidegraph.values import sharing, unsent
from tidegraph.values.foreign import newline_of
from tidegraph.values.imaging.image_loading import SET_UP

_PRAGMAS: Final = (  # that belong to a connection
    *("foreign_keys", "busy_timeout", "query_only", "recursive_triggers", "synchronous"),
    *("ignore_check_constraints", "legacy_alter_table", "reverse_unordered_selects"),
)
_OF_DATABASES: Final = "isolation_level", "row_factory", "text_factory", "autocommit"
_OF_DIALECTS: Final = (
    *("delimiter", "doublequote", "escapechar", "lineterminator"),
    *("quotechar", "quoting", "skipinitialspace", "strict"),
)
_OF_VARIABLES: Final = "mask", "scale", "always_mask", "chartostring"
_HAS_MOVED: Final = 20  # SQLITE_FCNTL_HAS_MOVED
_REPLACED: Final = "its file was replaced or removed after it was opened"

_mapped: Final = weakref.WeakKeyDictionary[Any, "_File"]()  # by ``mmap``


class _File(NamedTuple):
    """One that the script has open, as it was when we first saw that."""

    path: str
    inode: int
    size: int
    written: int
    seen: int


@functools.cache
def _first_seen(path: str, inode: int) -> _File:
    status = os.stat(path)
    return _File(path, inode, status.st_size, status.st_mtime_ns, time.time_ns())


def _of_file(path: str, make: Any, arguments: tuple[Any, ...], *rest: Any) -> Any:
    """A reduction that opens the file which now has this name, and no later one."""
    seen = _first_seen(path, os.stat(path).st_ino)[1:]
    return unless_replaced, (path, seen, make, arguments), *rest


def unless_replaced(path: str, seen: Any, make: Any, arguments: tuple[Any, ...]) -> Any:
    """A worker may have its own copy, which is older or has kept the original's time."""
    file, status = _File(path, *seen), os.stat(path)
    is_alike = (status.st_size, status.st_mtime_ns) == (file.size, file.written)
    if status.st_ino != file.inode and status.st_ctime_ns > file.seen and not is_alike:
        raise OSError(f"{file.path} has been replaced since the script opened it")
    return make(*arguments)


def reduce_file(file: Any) -> Any:
    """One for reading goes on from where it is. All processes add to the end of any other."""
    if file.closed:
        return closed, ()
    if (number := file.fileno()) < 3:
        stream = f"sys:{('stdin', 'stdout', 'stderr')[number]}"
        return pkgutil.resolve_name, (stream + ".buffer" * (type(file) is not io.TextIOWrapper),)
    is_text = isinstance(file, io.TextIOBase)
    raw = getattr(binary := file.buffer if is_text else file, "raw", binary)
    if type(raw) is not io.FileIO:
        raise TypeError(f"it goes through a {type(raw).__name__}")
    file.flush()
    path, status = kernel.path_of(number), os.fstat(number)
    if path != os.devnull and not (stat.S_ISREG(status.st_mode) and status.st_nlink):
        raise TypeError("it is no file that has a name")
    text = (file.encoding, file.errors, newline_of(file)) if is_text else ()
    if not file.writable():
        return _of_file(path, reopen, (path, "r", text, file.tell(), file.name))
    if not fcntl.fcntl(number, fcntl.F_GETFL) & os.O_APPEND:
        if file.readable() or file.tell() != status.st_size:
            raise TypeError("it is being updated in place")
        _append_until_seek(file)
    return reopen, (path, "a", text, 0, file.name)


def _append_until_seek(file: Any) -> None:
    """Or else the script would go on from where it last wrote, over the tasks' lines."""

    def seek(*args: Any) -> Any:
        own: Any = held()
        own.flush()
        fcntl.fcntl(own, fcntl.F_SETFL, flags)
        return type(own).seek(own, *args)

    held, flags = weakref.ref(file), fcntl.fcntl(file, fcntl.F_GETFL)
    fcntl.fcntl(file, fcntl.F_SETFL, flags | os.O_APPEND)
    file.seek = seek


def reopen(path: str, mode: str, text: tuple[Any, ...], position: int, name: Any) -> Any:
    raw = io.FileIO(os.open(path, os.O_RDONLY if mode == "r" else os.O_WRONLY | os.O_APPEND), mode)
    raw.name = name
    file: Any = io.BufferedReader(raw) if mode == "r" else raw
    if text:
        file = io.TextIOWrapper(file, text[0], text[1], text[2], write_through=True)
    if position:
        file.seek(position)
    return file


def closed() -> Any:
    with io.StringIO() as file:
        return file


def reduce_csv_writer(writer: Any) -> Any:
    write = next(x for x in gc.get_referents(writer) if getattr(x, "__name__", "") == "write")
    dialect = {name: getattr(writer.dialect, name) for name in _OF_DIALECTS}
    return functools.partial(sys.modules["csv"].writer, **dialect), (write.__self__,)


def reduce_mapped(array: Any) -> Any:
    """For a memmap or a plain view of one, if its file has a name. Or else ``NotImplemented``."""
    whole, numpy = sharing.owner(array), sys.modules["numpy"]
    if type(whole) is not numpy.memmap or type(array) not in (numpy.memmap, numpy.ndarray):
        return NotImplemented
    if whole.mode in (None, "c") or not array.size or not (path := _mapped_path(whole)):
        return NotImplemented
    start = whole.offset + array.ctypes.data - whole.ctypes.data
    where, form = (path, "r+" if array.flags.writeable else "r"), (array.shape, array.dtype)
    return _of_file(path, remap, (type(array), *where, form, start, array.strides))


def _mapped_path(whole: Any) -> str:
    """Its name, unless that is now another file's."""
    path = str(whole.filename or "")
    if not os.path.exists(path):
        return ""
    if _mapped.get(whole._mmap) != (now := _first_seen(path, os.stat(path).st_ino)):
        mapped = kernel.path_mapped_at(whole.ctypes.data)
        if not (os.path.exists(mapped) and os.path.samefile(mapped, path)):
            return ""
        _mapped[whole._mmap] = now
    return path


def remap(kind: Any, path: str, mode: Any, form: Any, start: int, strides: Any) -> Any:
    import numpy

    whole = numpy.memmap(path, "u1", mode)
    made = numpy.ndarray.__new__(kind, form[0], form[1], whole, start, strides)
    if kind is numpy.memmap:
        vars(made).update(vars(whole), offset=start)
    return made


def reduce_database(database: Any) -> Any:
    """One in a file is opened again, and one in memory is copied."""
    (cursor := sys.modules["sqlite3"].Cursor(database)).row_factory = None
    paths = {os.fsdecode(name): path for _, name, path in cursor.execute("pragma database_list")}
    is_extended = paths.keys() - {"main", "temp"} or (
        "temp" in paths and cursor.execute("select 1 from temp.sqlite_master").fetchall()
    )
    if is_extended or (paths["main"] and database.in_transaction):
        raise TypeError("it has uncommitted, temporary or attached tables")
    is_copied = not paths["main"] and cursor.execute("pragma page_count").fetchall()[0][0]
    detect_types = ctypes.c_int.from_address(id(database) + _place_of_detect_types()).value
    pragmas = {name: cursor.execute(f"pragma {name}").fetchall()[0][0] for name in _PRAGMAS}
    with contextlib.closing(sys.modules["sqlite3"].connect(":memory:")) as new:
        replaced = _added_functions(cursor) - _added_functions(new)
    if any(name == "like" for name, _ in replaced):
        is_sensitive = cursor.execute("select 'a' not like 'A'").fetchall()[0][0]
        pragmas["case_sensitive_like"] = is_sensitive  # which replaces that function
    shadows = sorted(x for x in replaced if x[0] != "like")
    state = {name: getattr(database, name) for name in _OF_DATABASES if hasattr(database, name)}
    made = type(database), paths["main"], database.serialize() if is_copied else b""
    attributes = getattr(database, "__dict__", None), state
    reduced = reconnect, (*made, detect_types, pragmas, shadows), attributes
    if not (path := paths["main"]):
        return reduced
    numbers = _descriptors_named(os.path.basename(os.path.realpath(path)))
    is_open = any(os.path.samestat(os.fstat(x), os.stat(path)) for x in numbers)
    if not is_open or _has_moved(database):
        raise TypeError(_REPLACED)
    return _of_file(path, *reduced)


def _has_moved(database: Any) -> bool:
    """Another connection may have the new file open. Some Pythons hide SQLite's own functions."""
    library = ctypes.CDLL(getattr(sys.modules["_sqlite3"], "__file__", None))
    handle, answer = (
        ctypes.c_void_p.from_address(id(database) + object.__basicsize__),
        ctypes.c_int(),
    )
    if ask := getattr(library, "sqlite3_file_control", None):
        ask(handle, b"main", _HAS_MOVED, ctypes.byref(answer))
    return bool(answer.value)


def _added_functions(database: Any) -> set[tuple[str, int]]:
    """Each with the number of its arguments."""
    return {(os.fsdecode(x[0]), x[4]) for x in database.execute("pragma function_list") if not x[1]}


@functools.cache
def _place_of_detect_types() -> int:
    """No attribute gives it, so we look for it in a connection that has an unmistakable one."""
    mark = ctypes.c_int(0x5A17C300)
    connect = sys.modules["sqlite3"].connect
    with contextlib.closing(connect(":memory:", detect_types=mark.value)) as probe:
        return ctypes.string_at(id(probe), type(probe).__basicsize__).index(bytes(mark))


def reconnect(
    kind: Any, path: str, contents: bytes, detect_types: int, pragmas: Any, shadows: Any
) -> Any:
    """``shadows`` are the script's own functions, which cannot be read."""
    import sqlite3

    if path:
        os.stat(path)  # or it would make an empty one
    database = sqlite3.Connection.__new__(kind)
    sqlite3.Connection.__init__(
        database, path or ":memory:", detect_types=detect_types, check_same_thread=False
    )
    if contents:
        database.deserialize(contents)
    for name, value in pragmas.items():
        database.execute(f"pragma {name} = {value}")
    for name, count in shadows:
        database.create_function(name, count, functools.partial(_refuse_function, name))
    return database


def _refuse_function(name: str, *_: Any) -> NoReturn:
    unsent.refuse_run(f"SQLite's function {name} is the script's own: create it in {SET_UP}()")


def reduce_cursor(cursor: Any) -> Any:
    state = {"row_factory": cursor.row_factory, "arraysize": cursor.arraysize}
    return new_cursor, (cursor.connection, cursor.description), (None, state)


def new_cursor(database: Any, columns: Any) -> Any:
    import sqlite3

    class Cursor(sqlite3.Cursor):
        pass

    class Used(sqlite3.Cursor):
        """Until its next query."""

        description = columns

        def execute(self, *args: Any) -> Any:
            self.__class__ = Cursor  # type: ignore[assignment]
            return self.execute(*args)

        def _refuse(self, *_: Any, **__: Any) -> NoReturn:
            raise GraphError("the script's cursor has those rows: run the query in the task")

        fetchone = fetchmany = fetchall = __next__ = _refuse

    return database.cursor(Used) if columns else database.cursor()


def reduce_hdf5(file: Any) -> Any:
    if file.mode != "r":
        raise TypeError("it is open for writing")
    path = _unchanged_path(file.id.get_vfd_handle())
    return _of_file(path, type(file), (path, "r"))


def reduce_hdf5_group(group: Any) -> Any:
    return _member, (group.file, group.name)


def reduce_netcdf(dataset: Any) -> Any:
    """Or one of its groups. Only its descriptor shows how it was opened, and which file it is."""
    settings = {k: [getattr(x, y) for y in _OF_VARIABLES] for k, x in dataset.variables.items()}
    if dataset.parent is not None:
        return _netcdf_group, (dataset.parent, dataset.name), settings, None, None, _set_variables
    if type(dataset).__name__ != "Dataset" or not dataset.isopen():
        raise TypeError("it is closed, or no one file")
    path = dataset.filepath()
    if "://" in path:
        return type(dataset), (path,), settings, None, None, _set_variables
    numbers = _descriptors_named(os.path.basename(os.path.realpath(path)))
    if any(fcntl.fcntl(x, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY for x in numbers):
        raise TypeError("it is open for writing")
    if len(paths := set(map(_unchanged_path, numbers))) != 1:
        raise TypeError("it is no one file that has a name")
    path = paths.pop()
    return _of_file(path, type(dataset), (path,), settings, None, None, _set_variables)


def reduce_netcdf_variable(variable: Any) -> Any:
    return _member, (variable.group(), variable.name)


def _netcdf_group(parent: Any, name: str) -> Any:
    return parent.groups[name]


def _member(holder: Any, name: str) -> Any:
    return holder[name]


def _set_variables(dataset: Any, settings: dict[str, list[bool]]) -> None:
    for name, (mask, scale, always_mask, chartostring) in settings.items():
        (variable := dataset.variables[name]).set_auto_mask(mask)
        variable.set_auto_scale(scale)
        variable.set_always_mask(always_mask)
        variable.set_auto_chartostring(chartostring)


def _descriptors_named(name: str) -> list[int]:
    found = []
    for number in map(int, os.listdir("/dev/fd")):
        with contextlib.suppress(OSError):
            path = kernel.path_of(number).removesuffix(" (deleted)")
            found += [number] * (os.path.basename(path) == name)
    return found


def _unchanged_path(number: int) -> str:
    if not os.fstat(number).st_nlink:
        raise TypeError(_REPLACED)
    return kernel.path_of(number)
