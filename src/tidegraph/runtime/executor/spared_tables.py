"""Keep a repeated import from changing the tables that an SQLite database already has.

A draft would not do, since a connection that stays open is for tasks to write to.
"""

import contextlib
import re
import sqlite3
from typing import Any, Final

_CHANGES: Final = (
    sqlite3.SQLITE_INSERT,
    sqlite3.SQLITE_UPDATE,
    *(
        getattr(sqlite3, f"SQLITE_{act}_{kind}")
        for act in ("CREATE", "DROP")
        for kind in ("TABLE", "INDEX", "VIEW", "TRIGGER", "VTABLE")
    ),
)
_CREATES: Final = re.compile(r"(?i)\bcreate\s+(unique\s+)?(index|trigger)\b(?!\s+if\b)")


class SparedTables:
    def __init__(self) -> None:
        self._kinds: dict[str, dict[str, str]] = {}  # of what each database had at first, by name
        self._connections: list[sqlite3.Connection] = []

    def factory(self) -> type:
        """SQLite says that an index or a trigger exists before it asks an authorizer."""

        def lenient(kind: type) -> Any:
            def method(name: str) -> Any:
                def run(own: Any, sql: str, /, *args: Any) -> Any:
                    sql = _CREATES.sub(r"\g<0> if not exists", sql) if self._connections else sql
                    return getattr(kind, name)(own, sql, *args)

                return run

            methods = {name: method(name) for name in ("execute", "executescript")}
            return type(kind.__name__, (kind,), {"__module__": kind.__module__, **methods})

        connection, cursor = lenient(sqlite3.Connection), lenient(sqlite3.Cursor)
        connection.cursor = lambda own, factory=cursor: sqlite3.Connection.cursor(own, factory)
        return connection  # type: ignore[no-any-return]

    def spare(self, path: str, connection: sqlite3.Connection) -> None:
        def judge(
            act: int, first: str | None, second: str | None, base: str | None, _: object
        ) -> int:
            is_change = act in _CHANGES and base == "main" and first in kinds
            is_change |= act == sqlite3.SQLITE_ALTER_TABLE and first == "main" and second in kinds
            return sqlite3.SQLITE_IGNORE if is_change else sqlite3.SQLITE_OK

        found = connection.execute("select name, type, rootpage from sqlite_master").fetchall()
        kinds = self._kinds.setdefault(path, {name: kind for name, kind, _ in found})
        self._connections.append(connection)
        connection.create_function("tidegraph_spares", 0, lambda: bool(self._connections))
        for number, (name, kind, page) in enumerate(found):  # an authorizer cannot skip a deletion
            if page and kind == kinds.get(name) == "table" and not name.startswith("sqlite_"):
                quoted = name.replace('"', '""')
                connection.execute(
                    f'create temp trigger tidegraph_{number} before delete on main."{quoted}" '
                    "when tidegraph_spares() begin select raise(ignore); end"
                )
        connection.set_authorizer(judge)

    def finish(self) -> None:
        while self._connections:
            connection = self._connections.pop()
            with contextlib.suppress(sqlite3.ProgrammingError):  # it is closed
                # Only a new authorizer has the statements that were skipped compiled again.
                connection.set_authorizer(lambda *_: sqlite3.SQLITE_OK)
                connection.set_authorizer(None)
