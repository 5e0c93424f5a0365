"""A write is done only once no power cut can undo it, since the record of it would survive."""

import contextlib
import functools
import itertools
import os
from collections.abc import Iterable, Iterator
from typing import Final

from tidegraph.writes import staging

METADATA: Final = ("zarr.json", ".zarray", ".zattrs", ".zgroup", ".zmetadata", "info")
_COARSEST_TICK: Final = 2.0  # seconds


def sync_name(path: str, top: str | None, fence: str = "") -> None:
    """Keep this file's name, or its absence, and any folders made for it below ``top``."""
    folder = os.path.dirname(path)
    staging.sync(folder)
    if top is None:
        staging.sync(*list(_upwards(folder))[1:])
        return
    while len(folder) > len(top):
        sync_parent(fence, folder)
        folder = os.path.dirname(folder)


def sync_in_place(path: str) -> None:
    """For a file that was written where it stands, if there is one."""
    if os.path.isfile(path):
        staging.sync(path)
        sync_name(path, None)


def sync_prepared(folders: Iterable[str]) -> None:
    """What a library made before there was a graph: these folders, those above, and metadata."""
    for folder in {above for own in folders for above in _upwards(os.path.realpath(own))}:
        named = [os.path.join(folder, name) for name in METADATA]
        files = [path for path in named if os.path.isfile(path) and os.access(path, os.R_OK)]
        with contextlib.suppress(FileNotFoundError):
            staging.sync(*files, folder)


def sync_trees(roots: Iterable[str], since: float) -> None:
    """All that has changed in and below these folders."""
    for folder, _, names in itertools.chain(*map(os.walk, roots)):
        for path in (*(os.path.join(folder, name) for name in names), folder):
            with contextlib.suppress(FileNotFoundError):
                if os.stat(path).st_mtime > since - _COARSEST_TICK:
                    staging.sync(path)


@functools.lru_cache(4096)
def sync_parent(_fence: str, folder: str) -> None:
    """Once for each graph."""
    staging.sync(os.path.dirname(folder))


def _upwards(folder: str) -> Iterator[str]:
    """As far as this user could have made anything."""
    while os.access(folder, os.R_OK | os.W_OK):
        yield folder
        if os.path.ismount(folder):
            return
        folder = os.path.dirname(folder)
