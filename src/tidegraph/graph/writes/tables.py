"""Plan ``to_sql`` and ``to_hdf``, which add rows to a table in place, and so run at most once."""

import os

from tidegraph.graph.dask.calls import Call
from tidegraph.graph.dask.editing import Edits, from_here
from tidegraph.graph.writes import writers
from tidegraph.graph.writes.claims import Claims


def plan_tables(calls: list[Call], edits: Edits, claims: Claims) -> None:
    for call in calls:
        path = _file_of(call)
        if path is None:
            claims.add_unfenced(f"{call.arguments.get('uri')} {call.arguments.get('name')}")
            edits.run_once(call)
            continue
        claims.add_unfenced(os.path.realpath(path))
        if not os.path.isabs(path):
            edits.change_calls(call, writers.TABLES.__contains__, from_here)
        edits.run_once(call, os.path.realpath(path))  # a file can have only one writer at a time


def _file_of(call: Call) -> str | None:
    if call.name == writers.HDF:
        return str(call.arguments["args"][1])
    scheme, _, path = str(call.arguments.get("uri")).partition(":///")
    return path.partition("?")[0] if scheme.startswith("sqlite") else None
