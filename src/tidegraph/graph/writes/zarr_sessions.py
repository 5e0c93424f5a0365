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
    if not is_zarr(target) or "IcechunkStore" not in class_names(target.store):
        return False
    if arguments.get("return_stored") is not True or arguments.get("load_stored") is not False:
        return False
    place = zarr_cells.locate(target, arguments.get("index"), arguments.get("region"))
    if place is None or place.fringe():
        return False
    # Every copy would bring back what the session had in a cell before.
    return not target.store.session.status().updated_chunks.get(f"/{target.path}")
