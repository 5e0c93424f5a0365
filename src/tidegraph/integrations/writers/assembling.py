"""Write a file's pieces into a copy of its skeleton, and make sure that they are there.

When a disk is full, h5py and GDAL may only log that they could not flush a block. The file can then
read without error, and wrongly. So it is read back before it may replace anything.
"""

import os
import shutil
import warnings
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import xxhash
from dask.array.core import load_store_chunk

from tidegraph.integrations.writers import file_targets
from tidegraph.integrations.writers.file_targets import Opener
from tidegraph.writes import pieces, staging

_Parts = Sequence[tuple[Opener, list[str]]]  # each variable, and the names of its pieces


class _Reading(NamedTuple):
    digest: bytes
    is_exact: bool  # it is what was written
    largest: int  # bytes, of a piece


def assemble(
    folder: str, skeleton: str, path: str, openers: list[Opener], *staged: list[str]
) -> str:
    """Gives the name of the finished file, which is this run's own."""
    parts = list(zip(openers, staged, strict=True))
    own, twin = (staging.temporary(folder, os.path.splitext(path)[1]) for _ in range(2))
    reading = _fill(own, folder, skeleton, parts)
    if not reading.is_exact:
        # The encoding may be lossy. If so, it loses the same again, and leaves room to spare.
        if _fill(twin, folder, skeleton, parts) != reading:
            raise OSError(f"{path} did not read back as it was written: is its disk full?")
        staging.require_room(folder, reading.largest)
        with open(twin, "ab") as file:  # there may be a limit on each file too
            file.write(b"\0")
        os.unlink(twin)
    staging.finish(own, like=skeleton)
    staging.sync(folder)
    return own


def _fill(own: str, folder: str, skeleton: str, parts: _Parts) -> _Reading:
    shutil.copyfile(skeleton, own)
    for open_target, names in parts:
        with open_target(own) as target:
            for name in names:
                chunk, index, region = pieces.load(folder, name)
                load_store_chunk(chunk, target, index, region, False, False, False)
    checker = _Checker()
    for open_target, names in parts:
        with open_target(own) as checker.target:
            for name in names:
                chunk, index, region = pieces.load(folder, name)
                load_store_chunk(chunk, checker, index, region, False, False, False)
    return _Reading(checker.digest.digest(), checker.is_exact, checker.largest)


class _Checker:
    """Stands in for a target, and compares what it would be given with what it has."""

    def __init__(self) -> None:
        self.target: Any = None
        self.digest, self.is_exact, self.largest = xxhash.xxh3_128(), True, 0

    def __setitem__(self, index: Any, values: Any) -> None:
        with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
            stored = np.ma.asarray(file_targets.read_back(self.target, index))
            try:
                expected = _digest(np.ma.asarray(values).astype(stored.dtype, copy=False))
            except (TypeError, ValueError):  # the library has its own way to convert them
                expected = b""
        self.digest.update(found := _digest(stored))
        self.is_exact &= found == expected
        self.largest = max(self.largest, stored.nbytes)


def _digest(array: Any) -> bytes:
    if array.dtype.hasobject:
        return xxhash.xxh3_128_digest(repr(list(map(_listed, array.ravel()))).encode())
    if not np.ma.is_masked(array):
        return xxhash.xxh3_128_digest(array.data.tobytes())
    return xxhash.xxh3_128_digest(array.mask.tobytes() + array.compressed().tobytes())


def _listed(element: Any) -> Any:
    """h5py gives back text as bytes."""
    return (
        element.encode(errors="replace") if isinstance(element, str) else np.array(element).tolist()
    )
