"""Tell whether two Zarr arrays are one, however each was opened."""

import copy
import os
from collections.abc import Hashable
from pathlib import Path
from typing import Any, NamedTuple

from tidegraph.graph.dask.calls import class_names
from tidegraph.graph.writes.referents import held_by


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
        store = _unwrapped(array.store)
        store.root = store.root.absolute()
    return array


def is_relative(array: Any) -> bool:
    root = getattr(_unwrapped(array.store), "root", None)
    return isinstance(root, Path) and not root.is_absolute()


def local_folder(array: Any) -> str | None:
    root = local_root(array.store)
    return None if root is None else os.path.abspath(os.path.join(root, array.path))


def address(array: Any) -> str:
    """Of an array that is not in a local folder."""
    return f"{store_address(array.store)}/{array.path}"


def store_address(store: Any) -> str:
    """Its folder, or else its URL."""
    if (root := local_root(store)) is not None:
        return root
    store = _unwrapped(store)
    if hasattr(store, "fs"):
        return str(store.fs.unstrip_protocol(_path_of(store)))
    return str(store)


def _path_of(store: Any) -> Any:
    """One of Zarr's stores has a path, and one of fsspec's mappings a root."""
    return getattr(store, "path", getattr(store, "root", ""))


def _unwrapped(store: Any) -> Any:
    while type(store).__module__.startswith("zarr.") and hasattr(store, "_store"):
        store = store._store
    return store


def local_root(store: Any) -> str | None:
    store = _unwrapped(store)
    if "LocalStore" in class_names(store):
        return str(store.root)
    file_system = getattr(store, "fs", None)
    file_system = getattr(file_system, "sync_fs", file_system)
    if file_system is not None and "LocalFileSystem" in class_names(file_system):
        return str(file_system._strip_protocol(_path_of(store)))
    return str(store.path) if "DirectoryStore" in class_names(store) else None
