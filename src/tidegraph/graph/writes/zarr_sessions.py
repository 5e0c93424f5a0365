"""Tell which stores to Icechunk a worker may make. The client makes the others.

Icechunk notes a write in the session object that made it, and a worker has only a copy of that.
"""

from typing import Any

from tidegraph.graph.dask.calls import class_names
from tidegraph.graph.writes import zarr_cells
from tidegraph.graph.writes.zarr_identity import is_zarr


def can_be_merged(arguments: dict[str, Any]) -> bool:
    """Whether this store returns its session, and no other's can disagree about its cells."""
    target: Any = arguments.get("out")
    if not _is_icechunk(target):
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
