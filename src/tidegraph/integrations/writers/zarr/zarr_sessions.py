"""Tell which stores to Icechunk a worker may make. The client makes the others.

Icechunk notes a write in the session object that made it, and a worker has only a copy of that.
"""

from contextvars import ContextVar
from typing import Any, Final

from tidegraph.graph.probing import class_names
from tidegraph.integrations.writers.zarr import zarr_cells
from tidegraph.integrations.writers.zarr.zarr_identity import is_zarr

_is_merging: Final = ContextVar("is_merging", default=False)


def merging(original: Any, *args: Any, **named: Any) -> Any:
    """Make a call of Icechunk's that gathers the sessions which its graph's stores return."""
    token = _is_merging.set(True)
    try:
        return original(*args, **named)
    finally:
        _is_merging.reset(token)


def can_be_merged(arguments: dict[str, Any]) -> bool:
    """Whether its session will be merged, and no other's can disagree about its cells."""
    target: Any = arguments.get("out")
    if not (_is_merging.get() and _is_icechunk(target)):
        return False
    if arguments.get("return_stored") is not True or arguments.get("load_stored") is not False:
        return False
    place = zarr_cells.locate(target, arguments.get("index"), arguments.get("region"))
    return place is not None and not place.fringe()


def has_changes(target: Any) -> bool:
    """If so, every copy of its session would bring those back, whichever array it was sent with."""
    if not _is_icechunk(target):
        return False
    return bool(target.store.session.status().updated_chunks.get(f"/{target.path}"))


def _is_icechunk(target: Any) -> bool:
    return is_zarr(target) and "IcechunkStore" in class_names(target.store)
