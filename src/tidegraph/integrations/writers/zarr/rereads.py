"""Tell the executor what a task reads of an array that its graph may store to again.

See ``core.files.readings``.
"""

import functools
import os
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest

from tidegraph.filesystem import fencing
from tidegraph.integrations.writers.zarr import zarr_identity


def name_of(array: Any) -> str:
    """For ``Fences.repeated``. It is blank for a store that no function can open by a name."""
    if (folder := zarr_identity.local_folder(array)) is not None:
        return folder
    return zarr_identity.address(array) if zarr_identity.location(array.store) else ""


def is_repeated(array: Any) -> bool:
    if not (names := fencing.current().repeated) or fencing.is_late():
        return False
    return (name := _real(name_of(array))) in _all_real(names) and not _has_served(name)


def note(array: Any, indexer: Any, values: Any) -> None:
    name, values = _real(name_of(array)), np.asarray(values)
    part = ascii([name, *((cell, selection) for cell, selection, *_ in indexer)]).encode()
    content = repr(values.tolist()).encode() if values.dtype.kind in "OT" else values.tobytes()
    fencing.note_read(xxh3_64_intdigest(part), xxh3_64_intdigest(content), name)


def _has_served(folder: str) -> bool:
    """A follower has lifted its fence, so no store can change it again, and followers may."""
    fences = fencing.current()
    followed = (x for x in fences.by_folder.items() if x[1] in fences.followed)
    return any(_real(own) == folder and not os.path.isdir(fence) for own, fence in followed)


@functools.lru_cache(maxsize=16)
def _all_real(names: tuple[str, ...]) -> set[str]:
    return set(map(_real, names))


def _real(name: str) -> str:
    return os.path.realpath(name) if name.startswith("/") else name
