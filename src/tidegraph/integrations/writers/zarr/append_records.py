"""The records that a Zarr store keeps of its unfinished appends. See ``zarr_appends``.

Each has one place. The other arrays have copies for their readers, which count while it is there.
"""

import asyncio
import contextlib
import functools
import os
import posixpath
from contextvars import ContextVar
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np

from tidegraph.graph.probing import class_names
from tidegraph.integrations.fsspec import listings
from tidegraph.integrations.writers.zarr import zarr_identity
from tidegraph.writes import staging

# In an array's folder, since Zarr warns of anything strange in a group's.
FOLDER: Final = ".unfinished-appends"

_GROUP_FILES: Final = "zarr.json", ".zgroup"
_remote_places: Final[dict[str, list[str]]] = {}  # of the records in each group, by its address

is_exempt: Final = ContextVar("is_exempt", default=False)
"""The running call does not take what it reads for data."""

whole_until: Final[dict[tuple[str, tuple[int, ...]], float]] = {}
"""The remote arrays, with their shapes, that were just seen to have no record."""


class Stretch(NamedTuple):
    axis: int
    start: int  # the array's length before


class Record(msgspec.Struct):
    """A ``group`` is given by its store path."""

    dimension: str
    length: int
    stretches: dict[str, Stretch]  # by array
    labels: list[str]  # its first and last coordinate, if it has any

    def place(self, group: Any) -> Any:
        return self.places(group)[-1]

    def places(self, group: Any) -> list[Any]:
        """Its copies', and then its own."""
        return [group / name for name in self.names()]

    def names(self) -> list[str]:
        ordered = sorted(self.stretches.items(), key=lambda pair: (pair[1].start, pair[0]))
        return [f"{name}/{FOLDER}/{own.axis}-{own.start}.json" for name, own in ordered]

    def growth(self, arrays: dict[str, Any]) -> set[int]:
        own = [(arrays[name], *self.stretches[name]) for name in arrays.keys() & self.stretches]
        return {array.shape[axis] - start for array, axis, start in own}

    def advice(self, root: str, *, may_repeat: bool) -> str:
        """``root`` is the group's address."""
        name, start = self.dimension, max(own.start for own in self.stretches.values())
        labels = f" ({' to '.join(self.labels)})" if self.labels else ""
        first = "Compute that append again, or write" if may_repeat and self.labels else "Write"
        return (
            f"an earlier append to {root} did not finish, so "
            f"{self.length} steps of {name!r}{labels} may hold only fill values. {first} "
            f"them with region={{{name!r}: slice({start}, {start + self.length})}} "
            f"and then remove {root}/{self.names()[-1]}. "
            "To drop them instead, with all that follows them, "
            f"resize {', '.join(sorted(self.stretches))} to {start} along {name!r}, consolidate, "
            "and delete that file"
        )


def exempting(original: Any, *args: Any, **named: Any) -> Any:
    token = is_exempt.set(True)
    try:
        return original(*args, **named)
    finally:
        is_exempt.reset(token)


def are_kept(store: Any) -> bool:
    """The others die with their process, or like Icechunk's show nothing before a commit."""
    place = zarr_identity.location(zarr_identity.innermost(store))
    return place is not None and place[0] not in ("memory", "zip")


def blank_of(array: Any) -> Any:
    fill = array.metadata.fill_value
    return array.dtype.type() if fill is None else fill


def is_blank(values: Any, array: Any) -> bool:
    return bool(np.all(blanks_in(values, array)))


def blanks_in(values: Any, array: Any) -> Any:
    fill = np.full((), blank_of(array), values.dtype)
    return (values == fill) | ((values != values) & (fill != fill))


def address_of(array: Any) -> tuple[str, str]:
    """Its group's, and its own name. It may have been opened as a store of its own."""
    return posixpath.split(zarr_identity.local_folder(array) or zarr_identity.address(array))


def _above(place: Any, levels: int) -> Any:
    return type(place)(place.store, posixpath.join("", *place.path.split("/")[:-levels]))


async def _read(place: Any) -> Record | None:
    with listings.apart():
        found = await place.get()
    return msgspec.json.decode(found.to_bytes(), type=Record) if found else None


async def _listed(place: Any) -> list[str]:
    store = zarr_identity.unwrapped(place.store)
    with listings.apart():
        # If it finds nothing, s3fs goes on to list the folder above, which may have every chunk.
        is_s3 = "S3FileSystem" in class_names(getattr(store, "fs", None))
        if is_s3 and not await store.fs._lsdir(f"{store.path}/{place.path}".rstrip("/")):
            return []
        return [name async for name in place.store.list_dir(place.path)]


async def of_array(array: Any) -> list[Record]:
    folder = array.store_path / FOLDER
    names = [name for name in await _listed(folder) if name.endswith(".json")]
    copies = filter(None, [await _read(folder / name) for name in names])
    own = [x for x in copies if (array.basename or address_of(array)[1]) in x.stretches]
    return [x for x in own if await _stands(x, array)]


def beside_local(folder: str) -> list[Record]:
    """Those that name the array in this folder, and are in another's. 0.2.0 made no copies."""
    group, name = os.path.split(folder)
    found = []
    with contextlib.suppress(OSError):
        for holder in _local_holders(group, os.stat(group).st_ctime_ns):
            for file in Path(group, holder, FOLDER).glob("*.json") if holder != name else ():
                record = msgspec.json.decode(file.read_bytes(), type=Record)
                found += [record] * _concerns(record, f"{holder}/{FOLDER}/{file.name}", name)
    return found


def _concerns(record: Record, place: str, array: str) -> bool:
    return array in record.stretches and record.names()[-1] == place


@functools.lru_cache(maxsize=1024)
def _local_holders(group: str, _changed: int) -> list[str]:
    """No release makes such a record any more, so a group need be searched only once."""
    if not any(os.path.exists(os.path.join(group, name)) for name in _GROUP_FILES):
        return []
    return [x for x in os.listdir(group) if os.path.isdir(os.path.join(group, x, FOLDER))]


async def beside_remote(array: Any) -> list[Record]:
    """As ``beside_local``."""
    (address, name), store = address_of(array), zarr_identity.unwrapped(array.store)
    if array.path:
        group = _above(array.store_path, 1)
    elif hasattr(store, "fs") and "/" in store.path.rstrip("/"):  # it is a store of its own
        above = type(store)(
            store.fs, read_only=True, path=posixpath.dirname(store.path.rstrip("/"))
        )
        group = type(array.store_path)(above, "")
    else:
        return []
    if address not in _remote_places:
        _remote_places[address] = await _places_in(group)
    found = {place: await _read(group / place) for place in _remote_places[address]}
    return [x for place, x in found.items() if x and _concerns(x, place, name)]


async def _places_in(group: Any) -> list[str]:
    with listings.apart():
        if not any([await (group / name).exists() for name in _GROUP_FILES]):
            return []
    folders = [f"{name}/{FOLDER}" for name in await _listed(group) if name not in _GROUP_FILES]
    found = await asyncio.gather(*(_listed(group / folder) for folder in folders))
    return [f"{x}/{file}" for x, files in zip(folders, found, strict=True) for file in files]


async def _stands(record: Record, array: Any) -> bool:
    """If the array was opened as a store of its own, its group is outside that store."""
    if array.path:
        return await _read(record.place(_above(array.store_path, 1))) == record
    name, store = record.names()[-1], zarr_identity.unwrapped(array.store)
    if zarr_identity.local_root(store) is not None:
        return os.path.exists(os.path.join(address_of(array)[0], name))
    if not hasattr(store, "fs"):
        return True
    with listings.apart():
        return bool(await store.fs._exists(f"{posixpath.dirname(store.path.rstrip('/'))}/{name}"))


def of_arrays(group: Any, arrays: dict[str, Any]) -> list[Record]:
    found = _all(map(of_array, arrays.values())) if are_kept(group.store) else []
    return list({x.place(group).path: x for own in found for x in own}.values())


def _all(requests: Any) -> list[Any]:
    """None is left under way if one fails."""
    from zarr.core.sync import sync

    async def gather() -> list[Any]:
        return await asyncio.gather(*requests, return_exceptions=True)

    for answer in (answers := sync(gather())):
        if isinstance(answer, BaseException):
            raise answer
    return answers


def save(group: Any, record: Record) -> None:
    from zarr.core.buffer import default_buffer_prototype

    if are_kept(group.store):
        data = default_buffer_prototype().buffer.from_bytes(msgspec.json.encode(record))
        if (root := zarr_identity.local_root(group.store)) is not None:  # fsspec makes no folders
            for place in record.places(group):
                with contextlib.suppress(OSError):
                    os.mkdir(os.path.dirname(zarr_identity.absolute(root, place.path)))
        _all(place.set(data) for place in record.places(group))
        whole_until.clear()  # a lazy append has its shape before its record


def remove(place: Any) -> None:
    """With its copies."""
    from zarr.core.sync import sync

    if not are_kept(place.store):
        return
    record = sync(_read(place))
    places = record.places(_above(place, 3)) if record else [place]
    _all(own.delete() for own in places)
    for own in places if (root := zarr_identity.local_root(place.store)) is not None else ():
        with contextlib.suppress(OSError):  # another append's may be there
            folder = os.path.dirname(zarr_identity.absolute(str(root), own.path))
            staging.sync(*[folder] * (own is places[-1]))
            os.rmdir(folder)
