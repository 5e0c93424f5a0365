"""Rewrite the tasks of Dask's writers, so that many processes and their faults do no harm."""

import functools
import itertools

from tidegraph.filesystem import fencing
from tidegraph.graph.edges import Indexes
from tidegraph.integrations.dask.adapter import Source
from tidegraph.integrations.dask.calls import Call, Name, name_of
from tidegraph.integrations.dask.scan import Scan
from tidegraph.integrations.writers import file_calls, writers
from tidegraph.integrations.writers.file_writes import FileWrites
from tidegraph.integrations.writers.writers import STORE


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
    from tidegraph.integrations.dask import editing
    from tidegraph.integrations.writers import zarr_arrays

    edits, duties = editing.Edits(calls, scan, nodes), FileWrites()
    stores = [call for call in calls if call.name == STORE]
    zarr_arrays.plan_stores(stores, scan, nodes, edits, duties)
    return duties if edits.is_empty() else None


def apart_from_readers(source: Source, calls: list[Call]) -> Source:
    """The same graph, unless a write that could be repeated is fused with its result's reader.

    Such a task is redone whenever its value is lost, and so would have to run at most once.
    """
    if all(call.is_last or not is_writer(call.name) for call in calls):
        return source
    from tidegraph.integrations.dask.unfusing import Unfuser
    from tidegraph.integrations.writers import files, zarr_arrays

    chosen = files.of_new_files([call for call in calls if call.name in writers.FILES])
    chosen += [call for call in calls if call.name == STORE and zarr_arrays.is_direct(call)]
    unfuser = Unfuser(lambda function: is_writer(name_of(function)))
    tasks = {call.key: call.task for call in chosen if not call.is_last}
    parts = {key: unfuser.split_after(key, x) for key, x in tasks.items() if unfuser.keeps_order(x)}
    return source.replacing(parts) if parts else source


def make_safe(
    source: Source, calls: list[Call], scan: Scan, nodes: Indexes, duties: FileWrites | None
) -> tuple[Source, FileWrites | None]:
    """The graph with these writes made safe, or the same one, and the client's part in them.

    Raises ``GraphError``.
    """
    if not calls:
        return source, duties
    # These import Dask, which a graph of plain functions does not need.
    from tidegraph.integrations.dask import editing
    from tidegraph.integrations.writers import files, tables, zarr_arrays

    edits, planned = editing.Edits(calls, scan, nodes), duties or FileWrites()
    fused = [call for call in calls if not call.is_last and is_writer(call.name)]
    for _, (first, *others) in itertools.groupby(fused, lambda call: call.key):
        then = functools.partial(fencing.after_write, 1 + len(others))
        edits.change_calls(first, is_writer, functools.partial(editing.followed_by, then))
    files.plan_files([call for call in calls if call.name in writers.FILES], edits, planned)
    to_tables = [call for call in calls if call.name in writers.TABLES]
    tables.plan_tables(to_tables, edits, planned)
    stores = [call for call in calls if call.name == STORE]
    zarr_arrays.plan_stores(stores, scan, nodes, edits, planned)
    zarr_arrays.read_back_apart(stores, scan, edits)
    return edits.applied_to(source), planned if planned.claims else duties
