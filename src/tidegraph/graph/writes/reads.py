"""Make what reads a target wait for this process's graphs that are still writing it.

Nothing marks a task as a reader. So, only while there are such graphs, a new one is searched for
Zarr arrays, and for text that names a target, its folder, or a pattern in that folder.
"""

import os
import posixpath
import re
import time
from collections.abc import Iterable
from typing import Any, Final

from tidegraph.graph.writes import addresses, claims, skeletons, zarr_identity
from tidegraph.graph.writes.file_writes import FileWrites
from tidegraph.graph.writes.referents import held_by

_PATTERN: Final = re.compile(r"[*?\[]")
_LONGEST_PATH: Final = 4096
_POLL_SECONDS: Final = 0.02


def await_writers_of(places: Iterable[Any], file_system: Any = None) -> None:
    """Each is a path, a URL or a pattern, or a list of them. Anything else is passed over."""
    if earlier := claims.under_way():
        flat = [x for own in places for x in (own if isinstance(own, list | tuple) else [own])]
        texts = [os.fsdecode(x) for x in flat if isinstance(x, str | os.PathLike) and x]
        folders = tuple(f"{_address(text, file_system)}/" for text in texts)
        below = [x for x in earlier if any(f"{own}/".startswith(folders) for own in x.addresses)]
        claims.await_end(below + [x for x in earlier if any(map(x.covers, folders))])


def await_file(path: str) -> None:
    """Only until it is in place, since its graph may go on to write others."""
    while skeletons.is_outgoing(path) and any(path in x.addresses for x in claims.under_way()):
        time.sleep(_POLL_SECONDS)


def await_earlier_writers(graph: Any, own: FileWrites | None, opaque: tuple[type, ...]) -> None:
    """What the graph writes itself is left to its turn, so that regions can be written at once."""
    claims.await_end(earlier_writers(graph, own, opaque))


def earlier_writers(
    graph: Any, own: FileWrites | None, opaque: tuple[type, ...]
) -> list[claims.Claims]:
    if not (earlier := claims.under_way()):
        return []
    written = {x: _with_folders(x.addresses) for x in earlier}
    endings = {posixpath.basename(name) for names in written.values() for name in names}
    trees = {name for x in earlier for name in x.tree_names}
    read = set()
    for item in held_by([graph], opaque):
        if isinstance(item, str) or (isinstance(item, os.PathLike) and (item := str(item))):
            if len(item) < _LONGEST_PATH and "\0" not in item and _may_name(item, endings, trees):
                read.add(_address(item))
        elif zarr_identity.is_zarr(item):
            read.add(addresses.of(zarr_identity.local_folder(item) or zarr_identity.address(item)))
    read -= _with_folders(own.claims.addresses) if own else set()
    return [x for x in earlier if read & written[x] or any(map(x.covers, read))]


def _may_name(text: str, endings: set[str], trees: set[str]) -> bool:
    """A quick test, which spares most text a look at the disk."""
    parts = _before_pattern(text).rstrip("/").split("/")
    return parts[-1] in endings or not trees.isdisjoint(parts)


def _address(text: str, file_system: Any = None) -> str:
    if text.startswith("sql:/"):
        return text
    return addresses.of(_before_pattern(text) or ".", file_system)


def _before_pattern(text: str) -> str:
    found = _PATTERN.search(text)
    return posixpath.dirname(text[: found.start()]) if found else text


def _with_folders(names: set[str]) -> set[str]:
    return names | set(map(posixpath.dirname, names))
