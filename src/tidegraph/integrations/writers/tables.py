"""Plan ``to_sql`` and ``to_hdf``, which add rows to a table in place, and so run at most once."""

import contextlib
import functools
import os
import re
import shutil
import tempfile
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator
from typing import Any, Final

import psutil

from tidegraph.filesystem.fencing import current, refuse_if_silent
from tidegraph.integrations.dask.calls import Call, name_of
from tidegraph.integrations.dask.editing import Edits, wrapped
from tidegraph.integrations.writers import writers
from tidegraph.integrations.writers.file_writes import FileWrites
from tidegraph.protocol.turns import Risk
from tidegraph.writes import addresses, durability, fences, locks

_COMMITS_ITSELF: Final = re.compile(r"\s*(DROP|CREATE) (TABLE|INDEX)")  # in Python's SQLite
_DROPS: Final = re.compile(r"\s*DROP TABLE (.+)")
_HOLDS_DROPS: Final = ("sqlite", "postgres", "mssql", "duckdb")  # until their transaction ends
_KEEPS_LOCKS: Final = {"ext3", "ext4", "xfs", "btrfs", "zfs", "tmpfs", "overlay"}


def plan_tables(calls: list[Call], edits: Edits, duties: FileWrites) -> None:
    claims = duties.claims
    named: dict[Hashable, list[str]] = defaultdict(list)  # by task
    keeps_locks = functools.cache(_keeps_locks)
    for call in calls:
        named[call.key] += [path] if (path := _file_of(call)) else []
        if path:
            address = os.path.realpath(path)
        else:
            uri, table = (str(call.arguments.get(name)) for name in ("uri", "name"))
            claims.add_unfenced(address := f"{addresses.of_database(uri)}/{table.lower()}")
        is_held = _is_in_transaction(call) and (not path or keeps_locks(address))
        claims.expose(address, Risk.NONE if is_held else Risk.AVOIDABLE, runs_once=True)
    for call in {call.key: call for call in calls}.values():
        paths = list(map(os.path.realpath, named[call.key]))
        for path in paths:
            claims.add(*os.path.split(path))
            duties.writers[os.path.dirname(path)].append(call.key)
            claims.add_unfenced(path)  # a fence keeps a write from beginning, but cannot stop it
        cwd = None if all(map(os.path.isabs, named[call.key])) else os.getcwd()
        guarded = functools.partial(wrapped, functools.partial(_write, paths, cwd))
        edits.change_calls(call, writers.TABLES.__contains__, guarded)
        edits.run_once(call, *paths)  # a file can have only one writer at a time


def _is_in_transaction(call: Call) -> bool:
    """Whether a run holds a lock from its last check until it has written."""
    if call.name == writers.HDF:
        return locks.are_used_by_hdf5()
    given = call.arguments
    if "autocommit" in f"{given.get('uri')} {given.get('engine_kwargs')}".lower():
        return False
    return given.get("if_exists") != "replace" or str(given.get("uri")).startswith(_HOLDS_DROPS)


def _keeps_locks(path: str) -> bool:
    """A shared file system may have none, or take them from a silent machine."""
    kinds = {mount.mountpoint: mount.fstype for mount in psutil.disk_partitions(all=True)}
    return next((kinds[x] for x in addresses.above(path) if x in kinds), "") in _KEEPS_LOCKS


def _write(paths: list[str], cwd: str | None, function: Any, /, *args: Any, **named: Any) -> Any:
    """Relative paths start from the client's directory, and not the worker's."""

    def check(*_: Any) -> None:
        for path in paths or ["the table"]:
            fences.require_turn(path)

    check()
    refuse_if_silent(current().caution)
    if name_of(function) == writers.HDF:
        args = functools.partial(_to_hdf, check, args[0]), *args[1:]
    with contextlib.chdir(cwd) if cwd else contextlib.nullcontext(), _checking(function, check):
        result = function(*args, **named)
    for path in paths:
        durability.sync_in_place(path)
    return result


def _to_hdf(
    check: Callable[[], None], write: Any, frame: Any, path: str, *args: Any, **named: Any
) -> None:
    """Check once the file is open. HDF5's lock then holds others off, unless they replace it."""
    from pandas import HDFStore

    packing = {name: named.get(name) for name in ("complevel", "complib")}
    if (mode := named.get("mode", "a")) == "w" and locks.are_used_by_hdf5():
        # To open it so would empty it before the check.
        with tempfile.NamedTemporaryFile() as empty:
            HDFStore(empty.name, mode, **packing).close()
            with locks.holding(os.path.expanduser(path)) as file:
                check()
                file.truncate(0)
                shutil.copyfileobj(empty, file)
        mode = "a"
    with HDFStore(path, mode, **packing) as store:
        check()
        write(frame, store, *args, **named)


@contextlib.contextmanager
def _checking(function: Any, check: Callable[..., None]) -> Iterator[None]:
    """Before each statement and each commit. By then the transaction's locks hold others off."""
    if name_of(function) == writers.HDF:
        yield
        return
    from sqlalchemy import Engine, event

    held: list[tuple[Any, str, str]] = []  # connections, each with how to finish and how to give up

    def before(connection: Any, cursor: Any, statement: str, *_: Any) -> None:
        if connection.dialect.driver == "pysqlite" and _COMMITS_ITSELF.match(statement):
            if not (own := cursor.connection).in_transaction:
                cursor.execute("BEGIN IMMEDIATE")
                if own.isolation_level is None or getattr(own, "autocommit", 0) is True:
                    held.append((own, "COMMIT", "ROLLBACK"))  # since nobody else would
        elif connection.dialect.name in ("mysql", "mariadb") and (drop := _DROPS.match(statement)):
            with contextlib.suppress(Exception):  # not every user may, nor can every server
                cursor.execute(f"LOCK TABLES {drop[1]} WRITE")
                own = connection.connection.dbapi_connection
                held.append((own, "UNLOCK TABLES", "UNLOCK TABLES"))
        check()

    def after(*_: Any) -> None:
        while held:
            held[-1][0].cursor().execute(held[-1][1])
            held.pop()

    moments: dict[str, Callable[..., None]] = {
        "before_cursor_execute": before,
        "after_cursor_execute": after,
        "commit": check,
    }
    for moment, action in moments.items():
        event.listen(Engine, moment, action)
    try:
        yield
    finally:
        for moment, action in moments.items():
            event.remove(Engine, moment, action)
        for own, _, statement in held:
            with contextlib.suppress(Exception):
                own.cursor().execute(statement)


def _file_of(call: Call) -> str | None:
    if call.name == writers.HDF:
        return str(call.arguments["args"][1])
    scheme, _, path = str(call.arguments.get("uri")).partition(":///")
    return path.partition("?")[0] if scheme.startswith("sqlite") else None
