"""Tell whether two Zarr arrays are one, however each was opened."""

import copy
import os
from collections.abc import Hashable
from pathlib import Path
from typing import Any, Final, NamedTuple

from tidegraph.graph.probing import class_names
from tidegraph.writes.referents import held_by

_BUCKETS: Final = {
    "S3Store": ("s3", "bucket"),
    "GCSStore": ("gs", "bucket"),
    "AzureStore": ("abfs", "container_name"),
}


class Identity(NamedTuple):
    """Equal for one array. Two that differ may yet be one, unless their stores are equal."""

    store: int | None  # None for all the folders of this machine, where links can be followed
    array: Hashable


class Identities:
    def __init__(self) -> None:
        self._stores: list[Any] = []
        self._known: dict[int, tuple[Any, Identity]] = {}

    def of(self, array: Any) -> Identity:
        if id(array) not in self._known:
            self._known[id(array)] = array, self._identify(array)
        return self._known[id(array)][1]

    def _identify(self, array: Any) -> Identity:
        if (folder := local_folder(array)) is not None:
            try:
                status = os.stat(folder)
            except OSError:
                return Identity(None, os.path.realpath(folder))
            return Identity(None, (status.st_dev, status.st_ino))
        # Zarr's wrappers are equal whenever what they wrap is, whatever a subclass does to keys.
        for number, store in enumerate(self._stores):
            if store is array.store or (not hasattr(store, "_store") and store == array.store):
                return Identity(number, array.path)
        self._stores.append(array.store)
        return Identity(len(self._stores) - 1, array.path)


def is_zarr(target: Any) -> bool:
    return any(
        kind.__name__ == "Array" and kind.__module__.startswith("zarr.")
        for kind in type(target).__mro__
    )


def arrays_within(*holders: Any) -> list[Any]:
    return list(filter(is_zarr, held_by(holders)))


def anchored(array: Any) -> Any:
    """The array by its absolute path, since a worker may have another working directory."""
    if is_relative(array):
        array = copy.deepcopy(array)
        store = unwrapped(array.store)
        store.root = store.root.absolute()
    return array


def is_relative(array: Any) -> bool:
    root = getattr(unwrapped(array.store), "root", None)
    return isinstance(root, Path) and not root.is_absolute()


def absolute(root: str, key: str) -> str:
    """``abspath`` would cancel ``link/..`` as text, whereas the system follows the link."""
    return str(Path(root, key).absolute())


def local_folder(array: Any) -> str | None:
    root = local_root(array.store)
    return None if root is None else absolute(root, array.path)


def address(array: Any) -> str:
    """Of an array that is not in a local folder."""
    return f"{store_address(array.store)}/{array.path}".rstrip("/")


def store_address(store: Any) -> str:
    """Its folder, or else its URL."""
    if (root := local_root(store)) is not None:
        return root
    store = unwrapped(store)
    if (place := location(store)) is None:
        return str(store)
    return f"{place[0]}://{'/'.join(place[1])}"


def location(store: Any) -> tuple[str, list[str]] | None:
    """The scheme and the parts of the path, however they were spelt. ``None`` if it has none."""
    if (path := local_root(store)) is not None:
        scheme, path = "file", os.path.realpath(path)
    elif hasattr(store, "fs"):
        file_system, path = store.fs, _path_of(store)
        while inner := _wrapped_by(file_system):
            if "DirFileSystem" in class_names(file_system):
                path = file_system._join(path)
            file_system = inner
        names = file_system.protocol
        scheme = names if isinstance(names, str) else names[0]
        path = file_system._strip_protocol(path)
    elif "ObjectStore" in class_names(store) and (found := _object_location(store.store)):
        scheme, path = found
    else:
        return None
    parts = path.rpartition("://")[2].split("/")
    return scheme, [part for part in parts if part not in ("", ".")]


def _wrapped_by(file_system: Any) -> Any:
    """What a cache, a prefix or an adapter of fsspec's passes its requests to."""
    if "AsyncFileSystemWrapper" in class_names(file_system):
        return file_system.sync_fs
    passes_on = class_names(file_system) & {"CachingFileSystem", "DirFileSystem"}
    return file_system.fs if passes_on else None


def _object_location(store: Any) -> tuple[str, str] | None:
    """For obstore's stores, in fsspec's terms."""
    if "HTTPStore" in class_names(store):
        return "http", store.url
    for kind, (scheme, setting) in _BUCKETS.items():
        if kind in class_names(store):
            return scheme, f"{store.config.get(setting, '')}/{store.prefix or ''}"
    return None


def _path_of(store: Any) -> Any:
    """One of Zarr's stores has a path, and one of fsspec's mappings a root."""
    return getattr(store, "path", getattr(store, "root", ""))


def unwrapped(store: Any) -> Any:
    """Without Zarr's own wrappers, which leave keys as they are."""
    while type(store).__module__.startswith("zarr.") and hasattr(store, "_store"):
        store = store._store
    return store


def layers(store: Any) -> list[Any]:
    """The store, and each that it wraps."""
    is_wrapper = "WrapperStore" in class_names(store) or unwrapped(store) is not store
    return [store, *layers(store._store)] if is_wrapper else [store]


def innermost(store: Any) -> Any:
    return layers(store)[-1]


def local_root(store: Any) -> str | None:
    store = unwrapped(store)
    if "LocalStore" in class_names(store):
        return str(store.root)
    if "ObjectStore" in class_names(store) and "LocalStore" in class_names(store.store):
        return str(store.store.prefix or "/")
    file_system = getattr(store, "fs", None)
    file_system = getattr(file_system, "sync_fs", file_system)
    if file_system is not None and "LocalFileSystem" in class_names(file_system):
        return str(file_system._strip_protocol(_path_of(store)))
    return str(store.path) if "DirectoryStore" in class_names(store) else None
