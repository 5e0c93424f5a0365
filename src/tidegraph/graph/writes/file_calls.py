"""Pick out the calls that ``one_writer`` must rewrite, without importing Dask."""

from typing import Any, Final

from tidegraph.graph.dask.calls import Call, Name
from tidegraph.graph.writes import zarr_sessions
from tidegraph.graph.writes.file_targets import is_netcdf_store, needs_one_writer
from tidegraph.graph.writes.writers import STORE

_LOAD: Final = ("dask.array.core", "load_chunk")
CLOSE: Final = ("xarray.backends.api", "_finalize_store")
PARAMETERS: Final = {
    STORE: ("x", "out", "index", "region", "lock", "return_stored", "load_stored"),
    _LOAD: ("out", "index", "lock", "region"),
    CLOSE: ("writes", "store"),
}


def uses_target(name: Name) -> bool:
    return name in PARAMETERS


def select(calls: list[Call]) -> list[Call]:
    """The calls on targets that need one writer."""
    return [call for call in calls if is_selected(call.name, call.arguments)]


def is_selected(name: Name, arguments: dict[str, Any]) -> bool:
    if name == CLOSE:
        return is_netcdf_store(arguments.get("store"))
    if not uses_target(name):
        return False
    target = arguments.get("out")
    if name == STORE and zarr_sessions.can_be_merged(arguments):
        return False
    return needs_one_writer(target, arguments.get("lock"))
