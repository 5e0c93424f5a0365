"""Tell whether a graph may read a Zarr array that it writes. In doubt, it does."""

from typing import Any, Final

import numpy as np

from tidegraph.graph.edges import Indexes
from tidegraph.integrations.dask.calls import Call, Name, find_calls
from tidegraph.integrations.dask.scan import Scan
from tidegraph.integrations.writers import file_calls
from tidegraph.integrations.writers.zarr.zarr_cells import cell_shape_of
from tidegraph.integrations.writers.zarr.zarr_identity import (
    Identities,
    arrays_within,
    innermost,
    local_root,
    location,
    unwrapped,
)

GETTERS: Final = {("dask.array.core", f"getter{kind}") for kind in ("", "_nofancy", "_inline")}


def arrays_read(scan: Scan, nodes: Indexes) -> list[Any]:
    """Through ``from_array``, on which ``from_zarr`` and xarray build, with any ``getitem``.

    Other functions that hold an array, or are given one, are discovered from one task of each kind.
    """
    samples = nodes[np.unique(scan.kinds[nodes], return_index=True)[1]]
    getters = set(GETTERS)
    for call in find_calls(scan, samples, _may_load):
        if call.name not in getters and arrays_within(*_given(call)):
            getters.add(call.name)
    calls = find_calls(scan, nodes, getters.__contains__)
    return arrays_within(*(part for call in calls for part in _given(call)))


def _may_load(name: Name) -> bool:
    return not file_calls.uses_target(name)


def _given(call: Call) -> list[Any]:
    if call.name in GETTERS:
        return [call.arguments.get("a")]
    return [call.function, *call.arguments.values()]


def may_be_one(one: Any, other: Any, identities: Identities) -> bool:
    if identities.of(one) == identities.of(other):
        return True
    stores = [innermost(array.store) for array in (one, other)]
    # Somebody's own wrapper may do anything to keys.
    is_plain = unwrapped(one.store) is stores[0] and unwrapped(other.store) is stores[1]
    if is_plain and None not in map(local_root, stores):
        return False
    places = [location(store) for store in stores]
    if places[0] is None or places[1] is None:
        return type(stores[0]) is type(stores[1]) and _are_alike(one, other)
    (scheme, root), (other_scheme, other_root) = places[0], places[1]
    if not is_plain:
        return _are_alike(one, other) and all(map(str.__eq__, root, other_root))
    path, other_path = [*root, *_parts(one)], [*other_root, *_parts(other)]
    if scheme == other_scheme:
        return path == other_path
    if {scheme, other_scheme} & {"file", "memory"}:
        return False
    # A bucket has addresses on the web too, which differ in how they begin.
    shorter, longer = sorted((path[1:], other_path[1:]), key=len)
    return _are_alike(one, other) and longer[len(longer) - len(shorter) :] == shorter


def _parts(array: Any) -> list[str]:
    return list(filter(None, array.path.split("/")))


def _are_alike(one: Any, other: Any) -> bool:
    return bool(cell_shape_of(one) == cell_shape_of(other) and one.dtype == other.dtype)
