"""Give every cell of a Zarr array one writer at a time, so that storing to it needs no lock.

Zarr changes part of a cell by reading it and writing it back, so two tasks that share a cell can
undo each other's work. A lock would not be enough: a holder that is frozen and then given up could
still write its stale copy later. Instead, each such task writes the cells that it covers and
returns its fringe, and another task joins the fringes. Every write can then safely be repeated.

Where that cannot be planned, the writes take turns and each runs at most once, so that the graph
fails if a writer is given up.
"""

import functools
import itertools
from collections import defaultdict
from collections.abc import Hashable
from typing import Any, Final

from tidegraph.graph.edges import Indexes
from tidegraph.graph.probing import class_names
from tidegraph.integrations.dask.calls import Call, Computed
from tidegraph.integrations.dask.editing import Edits, after, from_here, renamed, with_last_call
from tidegraph.integrations.dask.scan import Scan
from tidegraph.integrations.dask.task_spec import Task, TaskRef
from tidegraph.integrations.writers import zarr_reads
from tidegraph.integrations.writers.file_writes import FileWrites
from tidegraph.integrations.writers.remote import caches, uploads
from tidegraph.integrations.writers.writers import STORE
from tidegraph.integrations.writers.zarr import (
    older_zarr,
    rereads,
    zarr_appends,
    zarr_cells,
    zarr_layouts,
)
from tidegraph.integrations.writers.zarr.zarr_cells import Cell, Place
from tidegraph.integrations.writers.zarr.zarr_identity import (
    Identities,
    Identity,
    address,
    anchored,
    arrays_within,
    is_relative,
    is_zarr,
    local_folder,
    location,
    unwrapped,
)
from tidegraph.protocol.targets import Box
from tidegraph.writes import addresses
from tidegraph.writes.claims import Claims

_QUEUE: Final = "zarr"


class _Array:
    """One array's stores, in the order of the graph."""

    def __init__(self, stores: list[Call]) -> None:
        self.stores = stores
        handles = {id(target := store.arguments["out"]): target for store in stores}.values()
        self.handles = list(handles)
        # After an append, an older handle would pad the cell that used to be the last.
        self.handle = max(handles, key=lambda handle: handle.shape)
        self.places: list[Place] = []
        self.sharers: dict[Cell, list[int]] = defaultdict(list)  # of each cell in any fringe
        self.is_planned = all(map(self._fits, handles)) and self._locate() and self._are_apart()

    @functools.cached_property
    def has_shared_cells(self) -> bool:
        return any(len(group) > 1 for group in self.sharers.values())

    def box(self) -> Box:
        """Around all the cells that are written."""
        picks = [place.picks for place in self.places if all(place.picks)]
        if not (self.is_planned and picks):
            return []
        return [
            (min(own[0] for own in along) // width, max(own[-1] for own in along) // width)
            for *along, width in zip(*picks, self.places[0].cell_shape, strict=True)
        ]

    def is_more_than(self, box: Box) -> bool:
        sides = zip(box, self.places[0].cell_shape if box else (), self.handle.shape, strict=False)
        return any((last + 1 - first) * width < size for (first, last), width, size in sides)

    def _fits(self, other: Any) -> bool:
        own = self.handle
        return (
            zarr_cells.cell_shape_of(other) == zarr_cells.cell_shape_of(own)
            and other.dtype == own.dtype
            and all(a <= b for a, b in zip(other.shape, own.shape, strict=False))
        )

    def _locate(self) -> bool:
        shape = tuple(self.handle.shape)
        for number, store in enumerate(self.stores):
            place = zarr_cells.locate(*map(store.arguments.get, ("out", "index", "region")))
            if place is None:
                return False
            self.places.append(place := place._replace(shape=shape))
            for cell in place.fringe():
                self.sharers[cell].append(number)
        return True

    def _are_apart(self) -> bool:
        """Whether no store covers a cell that another touches."""
        taken = set(self.sharers)
        for place in self.places:
            for cell in itertools.product(*place.covered()):
                if cell in taken:
                    return False
                taken.add(cell)
        return True


def plan_stores(
    stores: list[Call], scan: Scan, nodes: Indexes, edits: Edits, duties: FileWrites
) -> None:
    """Plan the stores to Zarr arrays, to objects that hold one, and to what tasks compute."""
    identities, claims = Identities(), duties.claims
    direct: dict[Identity, list[Call]] = defaultdict(list)
    hidden = []  # their targets are opaque, so they could write anywhere in an array
    held: dict[int, list[Any]] = {}  # arrays, by the id of a target
    for store in stores:
        if is_zarr(target := store.arguments.get("out")):
            direct[identities.of(target)].append(store)
            continue
        if id(target) not in held:
            held[id(target)] = arrays_within(target)
        if held[id(target)] or isinstance(target, Computed):
            hidden.append(store)
    if not direct and not hidden:
        return
    if direct or any(held.values()):
        older_zarr.require_fences()
    arrays = {identity: _Array(own) for identity, own in direct.items()}

    read = _also_read(arrays, zarr_reads.arrays_read(scan, nodes), identities)
    duties.also_read += [handle for identity in read for handle in arrays[identity].handles]
    in_turn = {identity for identity, array in arrays.items() if not array.is_planned}
    in_turn |= _possible_aliases(arrays)
    in_turn |= {identities.of(array) for own in held.values() for array in own}
    if _guard_makers(hidden, scan, edits):
        claims.has_zarr = claims.has_unknown = True
        in_turn |= arrays.keys()
    for identity, array in arrays.items():
        if array.has_shared_cells and (identity in read or not _can_join(array, edits)):
            in_turn.add(identity)

    for identity, array in arrays.items():
        joined = set() if identity in in_turn else _join(array, edits)
        for number, store in enumerate(array.stores):
            if number not in joined:
                _anchor(store, edits)
                is_fused = not store.is_last and is_direct(store)
                # If the array is read too, a second run might start from the first one's output.
                if identity in in_turn or identity in read or is_fused:
                    edits.split_off(store)
                    edits.run_once(store, *[_QUEUE] * (identity in in_turn))
    for store in hidden:
        _anchor(store, edits)
        edits.split_off(store)
        edits.run_once(store, _QUEUE)
    for identity, array in arrays.items():
        _claim(array.handles, box := [] if identity in in_turn else array.box(), claims)
        duties.has_regions |= array.is_more_than(box)
    by_arrays = [(array.handles, array.stores) for array in arrays.values()]
    for own, calls in by_arrays + [(held[id(x.arguments.get("out"))], [x]) for x in hidden]:
        for folder in set(filter(None, map(local_folder, own))) if own else [""]:
            duties.writers[folder] += [call.key for call in calls]
    for own in held.values():
        _claim(own, [], claims)
    targets = [store.arguments["out"] for own in direct.values() for store in own]
    handles = list({id(x): x for x in itertools.chain(targets, *held.values())}.values())
    duties.premises.append(functools.partial(zarr_layouts.are_current, handles))
    repeated = (x for identity in arrays.keys() - read - in_turn for x in arrays[identity].handles)
    claims.repeated.update(filter(None, map(rereads.name_of, repeated)))
    claims.appends |= zarr_appends.is_among(handles) and not read
    duties.on_attempt.append(functools.partial(zarr_appends.begin, handles))
    for handle in handles:
        store = unwrapped(handle.store)
        if caches.is_cached(file_system := getattr(store, "fs", None)):
            duties.remote.append((file_system, f"{store.path}/{handle.path}".rstrip("/")))


def is_direct(store: Call) -> bool:
    """Whether it writes a Zarr array for all to see. Icechunk keeps the change in the handle."""
    target: Any = store.arguments.get("out")
    return is_zarr(target) and "IcechunkStore" not in class_names(unwrapped(target.store))


def read_back_apart(stores: list[Call], scan: Scan, edits: Edits) -> None:
    """Or the loss of a store's value would repeat it, over what its readers have since changed."""
    stores = [x for x in stores if x.arguments.get("return_stored") is True and is_direct(x)]
    readers = scan.edges.fan_out()[scan.find([store.key for store in stores])] if stores else ()
    for store in itertools.compress(stores, readers):
        if edits.runs_once(store) or (task := edits.task_of(store)).func is zarr_cells.stored:
            continue
        write = edits.put(store.key, with_last_call(task, renamed("write", store.key), _unreturned))
        # Given that ``None`` for a chunk, Dask's function only reads.
        given = {"x": write, "lock": False, "out": anchored(store.arguments["out"])}
        edits.put(store.key, Task(store.key, store.function, **store.arguments | given))


def _unreturned(call: Any) -> Any:
    named = {name: name != "return_stored" and part for name, part in call.kwargs.items()}
    return Task(call.key, after, None, Task(None, call.func, *call.args, **named))


def claim_cached(target: Any, claims: Claims) -> None:
    """The client writes through a cache of its own, but what lies behind that is shared."""
    arrays = [array for array in arrays_within(target) if location(unwrapped(array.store))]
    _claim([array for array in arrays if array.store is not unwrapped(array.store)], [], claims)


def _claim(handles: list[Any], box: Box, claims: Claims) -> None:
    for handle in handles:
        claims.has_zarr = True
        if (folder := local_folder(handle)) is None:
            claims.add_unfenced(place := address(handle), box)
            place = addresses.of(place) if "://" in place else place
            store = unwrapped(handle.store)
            # Icechunk never writes an object twice.
            if addresses.is_remote(place) and "IcechunkStore" not in class_names(store):
                claims.expose(place, uploads.risk_on(getattr(store, "fs", None)), box)
        else:
            claims.add(folder, "", box)


def _also_read(
    arrays: dict[Identity, _Array], sources: list[Any], identities: Identities
) -> set[Identity]:
    distinct = {identities.of(source): source for source in sources}
    # Among folders of this machine, identities settle it.
    unsettled = [source for identity, source in distinct.items() if identity.store is not None]
    return {
        identity
        for identity, array in arrays.items()
        if identity in distinct
        or any(
            zarr_reads.may_be_one(array.handle, source, identities)
            for source in (unsettled if identity.store is None else distinct.values())
        )
    }


def _guard_makers(stores: list[Call], scan: Scan, edits: Edits) -> bool:
    """Whether any target is computed. To compute it again might be to create it again, empty."""
    targets = [store.arguments["out"] for store in stores]
    makers = {target.key for target in targets if isinstance(target, Computed)}
    for key in makers - {None}:
        if scan.position(key) not in scan.imports:
            edits.mark_once(key, key)
    return bool(makers)


def _can_join(array: _Array, edits: Edits) -> bool:
    """A join must not wait for a store that waits for it."""
    depths = {edits.depths[store.key] for store in array.stores}
    return len(depths) == 1 and all(store.is_last for store in array.stores)


def _possible_aliases(arrays: dict[Identity, _Array]) -> set[Identity]:
    """Arrays in different stores that look alike, and would share a cell if they were one."""
    if len({identity.store for identity in arrays}) < 2:
        return set()
    alike: dict[Hashable, list[Identity]] = defaultdict(list)
    for identity, array in arrays.items():
        alike[zarr_cells.cell_shape_of(array.handle), str(array.handle.dtype)].append(identity)
    suspects: set[Identity] = set()
    for group in alike.values():
        for pair in itertools.permutations(group, 2):
            one, other = arrays[pair[0]], arrays[pair[1]]
            if pair[0].store != pair[1].store and (not one.is_planned or _meets(one, other)):
                suspects.update(pair)
    return suspects


def _meets(one: _Array, other: _Array) -> bool:
    """Whether the first writes part of a cell that the other touches."""
    if not one.sharers:
        return False
    covered = (cell for place in other.places for cell in itertools.product(*place.covered()))
    return not one.sharers.keys().isdisjoint(itertools.chain(other.sharers, covered))


def _join(array: _Array, edits: Edits) -> set[int]:
    """Rewrite the stores that share a cell, and give their numbers."""
    if not array.has_shared_cells:
        return set()
    stores, places, handle = array.stores, array.places, anchored(array.handle)
    sharing = {number for group in array.sharers.values() if len(group) > 1 for number in group}
    groups: dict[tuple[int, ...], list[Cell]] = defaultdict(list)
    for cell, group in array.sharers.items():
        if group[0] in sharing:
            groups[tuple(group)].append(cell)

    joins: dict[int, list[TaskRef]] = defaultdict(list)
    for serial, (members, cells) in enumerate(groups.items()):
        origin, place = stores[members[0]].key, places[members[0]]
        fringes = [TaskRef(renamed("fringe", stores[number].key)) for number in members]
        name = (*renamed("join", origin), serial)
        join = Task(name, zarr_cells.join_fringes, handle, place, cells, *fringes)
        for number in members:
            joins[number].append(edits.put(origin, join))

    for number, waits in joins.items():
        store, place = stores[number], places[number]
        change = functools.partial(_covered_only, handle, place)
        edits.put(store.key, with_last_call(store.task, renamed("fringe", store.key), change))
        mode = store.arguments.get("return_stored"), store.arguments.get("load_stored")
        edits.put(store.key, Task(store.key, zarr_cells.stored, handle, place, *mode, *waits))
    return sharing


def _covered_only(handle: Any, place: Place, call: Any) -> Any:
    return Task(call.key, zarr_cells.write_covered, call.args[0], handle, place)


def _anchor(store: Call, edits: Edits) -> None:
    if any(map(is_relative, arrays_within(store.arguments["out"]))):
        edits.change_calls(store, STORE.__eq__, from_here)
