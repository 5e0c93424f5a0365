"""One name for a target, however it was spelt: its real path, or a plain URL."""

import functools
import os
import posixpath
from collections.abc import Iterable, Iterator
from typing import Any

import xxhash

from tidegraph.graph.probing import class_names
from tidegraph.protocol.targets import MOST_TARGETS, Box, Targets


def of(path: str, file_system: Any = None) -> str:
    """A path on this file system, of fsspec's or of Arrow's. With none, a path or a URL."""
    scheme, _, rest = path.rpartition("::")[2].rpartition("://")
    if file_system is not None:
        while inner := _wrapped_by(file_system):
            if "DirFileSystem" in class_names(file_system):
                rest = file_system._join(rest)
            file_system = inner
        names = getattr(file_system, "protocol", None) or file_system.type_name
        scheme = names if isinstance(names, str) else names[0]
    elif not scheme:
        rest = path
    if scheme in ("", "file", "local"):
        return os.path.realpath(os.path.expanduser(rest))
    first, *others = (part for part in f"{rest}/.".split("/") if part)
    parts = [first.rpartition("@")[2], *others]  # without any user and password
    return "/".join([f"{_first_name(scheme)}:", *(part for part in parts if part != ".")])


def of_database(uri: str) -> str:
    """Whoever connects to it, by whichever driver and name for the server."""
    scheme, _, path = uri.partition(":///")
    if scheme.startswith("sqlite") and path:
        return os.path.realpath(path.partition("?")[0])
    place = uri.partition("://")[2].rpartition("@")[2]
    return f"sql:/{place.partition('?')[0].partition('/')[2].lower() or 'default'}"


def is_local(address: str) -> bool:
    return address.startswith("/")


def is_remote(address: str) -> bool:
    return not address.startswith(("/", "memory:", "zip:"))


def above(address: str) -> Iterator[str]:
    """The folders that hold it, nearest first."""
    while (parent := posixpath.dirname(address)) != address:
        yield (address := parent)


def hashed(address: str) -> int:
    return xxhash.xxh3_64_intdigest(os.fsencode(address)) >> 1


def as_targets(boxes: dict[str, Box], trees: Iterable[str]) -> Targets:
    """If there are too many, their folders stand for them."""
    trees = set(trees)
    folders: set[str] = set()
    level = {*boxes, *trees}
    while level := set(map(posixpath.dirname, level)) - folders:
        folders |= level
    if len(boxes) + len(trees) + len(folders) > MOST_TARGETS:
        return as_targets({}, map(posixpath.dirname, (*boxes, *trees)))
    named = {hashed(address): box for address, box in boxes.items()}
    return Targets(named, set(map(hashed, trees)), set(map(hashed, folders)))


def _wrapped_by(file_system: Any) -> Any:
    passes_on = class_names(file_system) & {"CachingFileSystem", "DirFileSystem"}
    return file_system.fs if passes_on else None


@functools.cache
def _first_name(scheme: str) -> str:
    """Such as ``s3`` for ``s3a``."""
    from fsspec.registry import known_implementations as known

    kind = known.get(scheme, {}).get("class")
    return min((name for name in known if kind and known[name]["class"] == kind), default=scheme)
