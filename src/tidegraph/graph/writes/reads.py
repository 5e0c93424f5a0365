"""Make what reads a target wait for this process's graphs that are still writing it.

Nothing marks a task as a reader. So, only while there are such graphs, a new one is searched for
Zarr arrays, and for text that names a target, its folder, or a pattern in that folder.
"""

import os
import posixpath
import re
from collections.abc import Iterable
from typing import Any, Final

from tidegraph.graph.writes import addresses, claims, zarr_identity
from tidegraph.graph.writes.file_writes import FileWrites
from tidegraph.graph.writes.referents import held_by

_PATTERN: Final = re.compile(r"[*?\[]")
_LONGEST_PATH: Final = 4096


def await_writers_of(places: Iterable[Any]) -> None:
    """Each is a path, a URL or a pattern, or a list of them. Anything else is passed over."""
    if earlier := claims.under_way():
        flat = [x for own in places for x in (own if isinstance(own, list | tuple) else [own])]
        texts = [os.fsdecode(x) for x in flat if isinstance(x, str | os.PathLike) and x]
        folders = tuple(f"{_address(text)}/" for text in texts)
        claims.await_end(
            [x for x in earlier if any(f"{own}/".startswith(folders) for own in x.addresses)]
        )


def await_earlier_writers(graph: Any, own: FileWrites | None, opaque: tuple[type, ...]) -> None:
    """What the graph writes itself is left to its turn, so that regions can be written at once."""
    if not (earlier := claims.under_way()):
        return
    written = {x: _with_folders(x.addresses) for x in earlier}
    endings = {posixpath.basename(name) for names in written.values() for name in names}
    read = set()
    for item in held_by([graph], opaque):
        if isinstance(item, str) or (isinstance(item, os.PathLike) and (item := str(item))):
            if len(item) < _LONGEST_PATH and "\0" not in item and _may_name(item, endings):
                read.add(_address(item))
        elif zarr_identity.is_zarr(item):
            read.add(addresses.of(zarr_identity.local_folder(item) or zarr_identity.address(item)))
    read -= _with_folders(own.claims.addresses) if own else set()
    claims.await_end([x for x, names in written.items() if not read.isdisjoint(names)])


def _may_name(text: str, endings: set[str]) -> bool:
    """A quick test, which spares most text a look at the disk."""
    return _before_pattern(text).rstrip("/").rpartition("/")[2] in endings


def _address(text: str) -> str:
    return text if text.startswith("sql:/") else addresses.of(_before_pattern(text) or ".")


def _before_pattern(text: str) -> str:
    found = _PATTERN.search(text)
    return posixpath.dirname(text[: found.start()]) if found else text


def _with_folders(names: set[str]) -> set[str]:
    return names | set(map(posixpath.dirname, names))
