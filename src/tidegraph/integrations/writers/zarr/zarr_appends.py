"""Keep an append to a Zarr store that did not finish from being counted as data.

xarray lengthens the arrays and writes the coordinates before any graph runs. If that then fails,
the next append would go after a stretch of fill values. So a call that fails shortens the arrays
again, while it still has its turn and nobody else can have written there.

A killed client cannot, and a graph from ``compute=False`` fails after the call's turn has ended.
For those, a *record* stays in the store until the append has finished. The next append that finds
one writes over that stretch if it has the same coordinates, and is otherwise refused.
So is a read of it: see ``unfilled``.

With ``compute=False``, the record is made when the graph has its turn, and its last task removes
it. One that is never computed leaves none, since that is how room is made for regions.
"""

import contextlib
import itertools
import logging
import os
import weakref
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, Final

from tidegraph.errors import GraphError
from tidegraph.integrations import errands
from tidegraph.integrations.writers.zarr import (
    append_records,
    zarr_cells,
    zarr_identity,
    zarr_layouts,
)
from tidegraph.integrations.writers.zarr.append_records import Record, Stretch
from tidegraph.library_hooks import Hook
from tidegraph.writes import interrupts
from tidegraph.writes.referents import held_by

logger = logging.getLogger(__name__)


@dataclass
class _Append:
    """One call's."""

    group: Any = None
    consolidates: bool = False
    record: Record | None = None  # once something may have changed
    repeats: Record | None = None  # an unfinished one, which it writes over
    coordinate: Any = None
    resizings: list[object] | None = None  # with no coordinate, they tell its steps from others'
    handles: list[Any] = field(default_factory=list)
    is_deferred: bool = False  # a graph is to finish it


_running: Final = ContextVar[_Append | None]("append", default=None)
_deferred: Final[dict[int, tuple[Any, Record]]] = {}  # with its group, by the id of a handle


@interrupts.contextmanager
def watching(failed: Callable[[BaseException, bool], object]) -> Iterator[None]:
    """Around a call that may append, and inside its turn. ``failed`` is told if it was one."""
    token = _running.set(append := _Append())
    try:
        yield
    except BaseException as error:
        if not errands.settle():  # its record stays, since nothing can be undone for certain
            raise
        # Regions may have been written in the stretch that a repeat covers.
        if append.record is not None and not append.repeats and _undo(append, append.record):
            error.add_note(f"The append along {append.record.dimension!r} has been undone.")
        if append.repeats and append.repeats != append.record:
            _restore_record(append, append.repeats)
        failed(error, append.record is not None)
        raise
    finally:
        _running.reset(token)
    if append.record is None:
        return
    for handle in append.handles if append.is_deferred else ():
        _deferred[id(handle)] = append.group, append.record
        weakref.finalize(handle, _deferred.pop, id(handle), None)
    if not (append.is_deferred and append.repeats):
        append_records.remove(append.record.place(append.group.store_path))


def defer() -> Any:
    """What a graph must give to ``finish``, if the running call appends and keeps a record."""
    if (append := _running.get()) is None or append.record is None:
        return None
    append.is_deferred = append_records.are_kept(append.group.store)
    return append.record.place(append.group.store_path) if append.is_deferred else None


def begin(handles: list[Any]) -> None:
    """A graph that stores to these has its turn, or has failed to get it."""
    found = [_deferred[id(handle)] for handle in handles if id(handle) in _deferred]
    for group, record in {id(pair[1]): pair for pair in found}.values():
        append_records.save(group.store_path, record)


def is_among(handles: list[Any]) -> bool:
    """Whether a graph that stores to these appends."""
    running = append.handles if (append := _running.get()) else []
    return not {*_deferred, *map(id, running)}.isdisjoint(map(id, handles))


def note_refusal(graph: Any, opaque: tuple[type, ...]) -> None:
    """The graph has failed, perhaps before it was planned. So its appends are no templates."""
    if _deferred:
        begin([item for item in held_by([graph], opaque) if id(item) in _deferred])


def finish(result: Any, place: Any) -> Any:
    append_records.remove(place)
    return result


def _store(original: Any, store: Any, variables: Any, *args: Any, **named: Any) -> Any:
    """xarray is about to make its first change."""
    if (append := _running.get()) is None or store._append_dim is None:
        return original(store, variables, *args, **named)
    if not hasattr(store, "_open_existing_array"):
        raise GraphError("an append cannot be made safe with this xarray: install xarray>=2025.4")
    _prepare(append, store, variables)
    stored = original(store, variables, *args, **named)
    if append.record is not None and not append.record.labels:
        with contextlib.suppress(OSError):
            append.resizings = _resizings(append.group, append.record)
    return stored


def _resizings(group: Any, record: Record) -> list[object]:
    """The versions of its arrays' metadata, which any other append would write again."""
    from zarr.core.sync import sync

    file = "zarr.json" if group.metadata.zarr_format == 3 else ".zarray"
    keys = [(group.store_path / name / file).path for name in record.stretches]
    if (root := zarr_identity.local_root(group.store)) is not None:
        found = [os.stat(zarr_identity.absolute(root, key)) for key in keys]
        return [(own.st_ino, own.st_mtime_ns) for own in found]
    if not hasattr(store := zarr_identity.unwrapped(group.store), "fs"):
        return []
    store.fs.invalidate_cache()
    return [sync(store.fs._info(f"{store.path}/{key}")) for key in keys]


def _prepare(append: _Append, store: Any, variables: dict[Any, Any]) -> None:
    dimension, group, arrays = store._append_dim, store.zarr_group, dict(store.arrays())
    along = {name: own for name, own in variables.items() if dimension in own.dims}
    stretches = {}
    for name, own in along.items():
        # xarray transposes a variable to the order that is stored.
        stored = store.open_store_variable(name) if name in arrays else own[{dimension: slice(0)}]
        if dimension in stored.dims:
            stretches[name] = Stretch(stored.dims.index(dimension), stored.sizes[dimension])
    if arrays.keys().isdisjoint(stretches):
        return
    length = next(iter(along.values())).sizes[dimension]
    record = Record(str(dimension), length, stretches, _labels(along.get(dimension), length))
    for earlier in (unfinished := append_records.of_arrays(group.store_path, arrays)):
        if max(earlier.growth(arrays), default=0) <= 0:  # it changed nothing, or has been cut off
            append_records.remove(earlier.place(group.store_path))
        elif (
            (earlier.dimension, earlier.stretches.keys()) == (record.dimension, stretches.keys())
            and earlier.growth(arrays) <= {0, earlier.length}
            and earlier.labels == _labels(along.get(dimension), earlier.length) != []
        ):
            if _has_other_steps(store, earlier, along[dimension]):
                raise GraphError(
                    f"nothing was written: an earlier append of {' to '.join(earlier.labels)} did "
                    f"not finish, but other steps of {dimension!r} are now in its place. If those "
                    f"are whole, remove {earlier.place(group.store_path)}"
                )
            append.repeats, record.stretches = earlier, earlier.stretches
        else:
            is_last = len(unfinished) == 1 and earlier.growth(arrays) <= {0, earlier.length}
            advice = earlier.advice(zarr_identity.address(group), may_repeat=is_last)
            raise GraphError(f"nothing was written: {advice}")
    append.group, append.consolidates, append.record = group, store._consolidate_on_close, record
    append.coordinate = along.get(dimension)
    append_records.save(group.store_path, record)


def _has_other_steps(store: Any, earlier: Record, coordinate: Any) -> bool:
    """The stretch may have been dropped, and as many other steps appended by another program."""
    from xarray.conventions import decode_cf_variable, encode_cf_variable

    name, group = earlier.dimension, store.zarr_group
    if name not in group or not earlier.labels:
        return False
    start = earlier.stretches[name].start
    stored = append_records.exempting(store.open_store_variable(name)[start:].load)
    if append_records.is_blank(stored.values, group[name]):
        return False
    # As they would be stored, which may round them.
    own = coordinate[: earlier.length].to_base_variable()
    own.attrs, own.encoding = {}, decode_cf_variable(name, stored).encoding
    differing = stored.values != encode_cf_variable(own).values.astype(stored.dtype)
    return not append_records.is_blank(stored.values[differing], group[name])


def _open_existing_array(original: Any, store: Any, *, name: str) -> Any:
    """xarray appends at the end of the handle that this gives."""
    handle, append = original(store, name=name), _running.get()
    if append is not None and append.record is not None and name in append.record.stretches:
        append.handles.append(handle)
        if append.repeats:
            zarr_layouts.set_shape(handle, _before(handle, append.record.stretches[name]))
    return handle


def _labels(coordinate: Any, length: int) -> list[str]:
    if coordinate is None or coordinate.chunks is not None or not 0 < length <= len(coordinate):
        return []
    return [str(coordinate.values[at]) for at in (0, length - 1)]


def _before(array: Any, stretch: Stretch) -> tuple[int, ...]:
    return (*array.shape[: stretch.axis], stretch.start, *array.shape[stretch.axis + 1 :])


def _afresh(group: Any, record: Record) -> tuple[Any, dict[str, Any]]:
    """The group, and the record's arrays."""
    import zarr

    how = {"path": group.path, "zarr_format": group.metadata.zarr_format}
    group = zarr.open_group(group.store, use_consolidated=False, **how)
    return group, {name: group[name] for name in record.stretches if name in group}


def _restore_record(append: _Append, earlier: Record) -> None:
    """A longer repeat has failed. If it had lengthened nothing, its record would fit no array."""
    with contextlib.suppress(Exception):
        group, arrays = _afresh(append.group, earlier)
        if earlier.growth(arrays) <= {0, earlier.length}:
            append_records.save(group.store_path, earlier)


def _undo(append: _Append, record: Record) -> bool:
    """If this fails, as when the call has lost its turn, the record stays."""
    import zarr
    from xarray.backends import ZarrStore

    store, version = append.group.store, append.group.metadata.zarr_format
    try:
        group, arrays = _afresh(append.group, record)
        if not record.growth(arrays) <= {0, record.length}:  # another program has appended
            return False
        if _has_other_steps(ZarrStore(group), record, append.coordinate):
            return False
        if append.resizings and append.resizings != _resizings(append.group, record):
            return False
        for name in sorted(arrays, key=lambda name: -arrays[name].nbytes):  # the disk may be full
            _drop_cells(arrays[name], record.stretches[name])
        for name, array in arrays.items():
            _shorten(array, record.stretches[name])
        if append.consolidates:
            zarr.consolidate_metadata(store, zarr_format=version)
        append_records.remove(record.place(group.store_path))
    except Exception as error:
        logger.warning("A failed append to %s could not be undone: %s", store, error)
        return False
    return True


def _drop_cells(array: Any, stretch: Stretch) -> None:
    """Those that hold nothing from before the stretch. The array keeps its length for now, since
    only an append that has all of its length or none can be mended."""
    import zarr
    from zarr.core.common import concurrent_map
    from zarr.core.sync import sync

    if (widths := zarr_cells.cell_shape_of(array)) is None:
        return
    along = [range(-(-size // width)) for size, width in zip(array.shape, widths, strict=True)]
    along[stretch.axis] = along[stretch.axis][-(-stretch.start // widths[stretch.axis]) :]
    keys = map(array.metadata.encode_chunk_key, itertools.product(*along))
    places, limit = (
        [(array.store_path / key,) for key in keys],
        zarr.config.get("async.concurrency"),
    )
    sync(concurrent_map(places, lambda place: place.delete(), limit))


def _shorten(array: Any, stretch: Stretch) -> None:
    from zarr.core.sync import sync

    axis, start = stretch
    if array.shape[axis] == start:
        return
    # What is past the end in the last cells would show again when the array next grows.
    if (widths := zarr_cells.cell_shape_of(array)) and (rest := -start % widths[axis]):
        blank = append_records.blank_of(array)
        array[(*[slice(None)] * axis, slice(start, start + rest))] = blank
    inner = zarr_layouts.inner_of(array)
    sync(inner.resize(_before(array, stretch), delete_outside_chunks=widths is None))


HOOKS: Final[dict[str, dict[str, Hook]]] = {
    "xarray.backends.zarr": {
        "ZarrStore.store": _store,
        "ZarrStore._open_existing_array": _open_existing_array,
    }
}
