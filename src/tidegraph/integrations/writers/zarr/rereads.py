"""Fail a repeated task that would start from what its graph has since stored.

A store to Zarr may be repeated, unless the graph is seen to read the same array. A function that
opens the array for itself is not seen, and would be applied twice. So each task notes in the
graph's fence a digest of what it reads there, and a later run must read the same.
"""

import contextlib
import functools
import os
from pathlib import Path
from typing import Any

import numpy as np
import xxhash

from tidegraph.errors import GraphError
from tidegraph.filesystem import fencing
from tidegraph.integrations.writers.zarr import zarr_identity


def fence_of(array: Any) -> str | None:
    """The running graph's, if it may repeat a store to this array."""
    if not (fences := fencing.current()).repeats_stores or fencing.is_late():
        return None
    if (folder := zarr_identity.local_folder(array)) is None:
        return None
    return _by_real_folder(tuple(fences.by_folder.items())).get(os.path.realpath(folder))


@functools.lru_cache(maxsize=16)
def _by_real_folder(fences: tuple[tuple[str, str], ...]) -> dict[str, str]:
    return {os.path.realpath(folder): fence for folder, fence in fences}


def require_same(fence: str, array: Any, indexer: Any, values: Any) -> None:
    """Only a run's first read of each part counts, since it may write there itself."""
    parts = [(cell, selection) for cell, selection, *_ in indexer]
    read = Path(fence, f"read-{fencing.running_task()}-{_digest(repr(parts).encode())}")
    if not fencing.is_first(read):
        return
    values = np.asarray(values)
    content = repr(values.tolist()).encode() if values.dtype.kind in "OT" else values.tobytes()
    if read.exists() and not read.with_suffix(f".{_digest(content)}").exists():
        raise GraphError(
            f"this task has to run again, but its graph has since stored to {array.store_path}, "
            "which it reads. That would apply it twice, so save to another array"
        )
    with contextlib.suppress(FileNotFoundError):  # the fence has served, or the graph has ended
        read.with_suffix(f".{_digest(content)}").touch()
        read.touch()


def _digest(data: bytes) -> str:
    return xxhash.xxh3_128_hexdigest(data)
