"""Rewrite the tasks of Dask's writers, so that many processes and their faults do no harm."""

from tidegraph.graph.dask.adapter import Source
from tidegraph.graph.dask.calls import Call, Name
from tidegraph.graph.dask.scan import Scan
from tidegraph.graph.edges import Indexes
from tidegraph.graph.writes import file_calls, writers
from tidegraph.graph.writes.file_writes import FileWrites
from tidegraph.graph.writes.writers import STORE


def is_writer(name: Name) -> bool:
    return name == STORE or name in writers.FILES or name in writers.TABLES


def may_be_safe(calls: list[Call]) -> bool:
    """Whether these are all stores to targets that any process may write, or closings of them."""
    return all(call.name in (STORE, file_calls.CLOSE) for call in calls) and not file_calls.select(
        calls
    )


def duties_if_safe(calls: list[Call], scan: Scan, nodes: Indexes) -> FileWrites | None:
    """The client's part in these writes, or ``None`` if ``make_safe`` would change the graph.

    ``nodes`` need have only the stores and loads.
    """
    if not may_be_safe(calls):
        return None
    from tidegraph.graph.dask import editing
    from tidegraph.graph.writes import zarr_arrays

    edits, duties = editing.Edits(calls, scan, nodes), FileWrites()
    stores = [call for call in calls if call.name == STORE]
    zarr_arrays.plan_stores(stores, scan, nodes, edits, duties)
    return duties if edits.is_empty() else None


def make_safe(
    source: Source, calls: list[Call], scan: Scan, nodes: Indexes, duties: FileWrites | None
) -> tuple[Source, FileWrites | None]:
    """The graph with these writes made safe, or the same one, and the client's part in them.

    Raises ``GraphError``.
    """
    if not calls:
        return source, duties
    # These import Dask, which a graph of plain functions does not need.
    from tidegraph.graph.dask import editing
    from tidegraph.graph.writes import files, tables, zarr_arrays

    edits, planned = editing.Edits(calls, scan, nodes), duties or FileWrites()
    files.plan_files([call for call in calls if call.name in writers.FILES], edits, planned)
    to_tables = [call for call in calls if call.name in writers.TABLES]
    tables.plan_tables(to_tables, edits, planned.claims)
    stores = [call for call in calls if call.name == STORE]
    zarr_arrays.plan_stores(stores, scan, nodes, edits, planned)
    return edits.applied_to(source), planned if planned.claims else duties
