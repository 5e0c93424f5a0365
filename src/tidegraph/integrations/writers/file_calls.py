"""Pick out the calls that ``one_writer`` must rewrite, without importing Dask."""

from typing import Any, Final

from tidegraph.integrations.dask.calls import Call, Name
from tidegraph.integrations.writers.file_targets import is_netcdf_store, needs_one_writer
from tidegraph.integrations.writers.writers import STORE
from tidegraph.integrations.writers.zarr import zarr_sessions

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
    selector = Selector(calls)
    return [call for call in calls if selector.is_selected(call.name, call.arguments)]


class Selector:
    """Judges the calls of one graph. It may be made from all of them, or from those selected."""

    def __init__(self, calls: list[Call]) -> None:
        outs = (call.arguments.get("out") for call in calls if call.name == STORE)
        targets = {id(target): target for target in outs}
        self._may_merge = not any(map(zarr_sessions.has_changes, targets.values()))
        self._verdicts: dict[tuple[int, bool], tuple[Any, bool]] = {}  # by target and lock

    def is_selected(self, name: Name, arguments: dict[str, Any]) -> bool:
        if name == CLOSE:
            return is_netcdf_store(arguments.get("store"))
        if not uses_target(name):
            return False
        if name == STORE and self._may_merge and zarr_sessions.can_be_merged(arguments):
            return False
        target, is_locked = arguments.get("out"), bool(arguments.get("lock"))
        if (key := (id(target), is_locked)) not in self._verdicts:
            self._verdicts[key] = target, needs_one_writer(target, is_locked)
        return self._verdicts[key][1]
