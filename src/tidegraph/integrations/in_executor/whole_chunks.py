"""Decompress a whole chunk of a local Zarr array straight into the array that is returned.

Zarr hands each read to one thread and on to two more, and then copies what they decompressed. For a
chunk of a megabyte that takes as long as the decompressing, and a slot has only one core anyway.

This is the read that Dask's default chunks make. Only the plainest arrays are served, whose bytes
the format's specification settles. Anything else is left to Zarr, as is every error.
"""

import os
import resource
import sys
import time
from typing import Any, Final

from tidegraph.integrations.in_executor.read_ahead import SLOW_SECONDS
from tidegraph.library_hooks import Hooks

_ZSTD_MAGIC: Final = b"\x28\xb5\x2f\xfd"
_V3_COMPRESSORS: Final = {
    "zarr.codecs.zstd.ZstdCodec": "Zstd",
    "zarr.codecs.blosc.BloscCodec": "Blosc",
}
_V2_COMPRESSORS: Final = {"numcodecs.zstd.Zstd": "Zstd", "numcodecs.blosc.Blosc": "Blosc"}
_USUAL_SETTINGS: Final = {
    "buffer": "zarr.buffer.cpu.Buffer",
    "ndbuffer": "zarr.buffer.cpu.NDBuffer",
    "codec_pipeline.path": "zarr.core.codec_pipeline.BatchedCodecPipeline",
}


class _UnusualError(Exception):
    pass


class WholeChunks:
    def __init__(self) -> None:
        self._slow: set[object] = set()  # stores that kept us waiting: ``ReadAhead`` has those

    def install(self) -> None:
        hooks = {"zarr.core.array": {"Array.__getitem__": self.index}}
        Hooks(hooks, everywhere=False).activate(True)

    def forget(self) -> None:
        self._slow.clear()

    def index(self, original: Any, array: Any, selection: Any) -> Any:
        try:
            return self._read(array, selection)
        except Exception:
            pass  # outside the handler, or the task's own error would be chained to ours
        return original(array, selection)

    def _read(self, array: Any, selection: Any) -> Any:
        from tidegraph.integrations.writers.zarr import unfilled  # which imports numpy

        store = array.store
        _require(_kind(store) == "zarr.storage._local.LocalStore" and store.root not in self._slow)
        key = array.metadata.encode_chunk_key(_cell(selection, array.chunks, array.shape))
        compressor = _compressor(array)
        _require(not unfilled.is_checked(array))
        chunk = sys.modules["numpy"].empty(array.chunks, array.dtype)
        began, sleeps = time.monotonic(), _sleeps()
        with open(os.path.join(store.root, array.store_path.path, key), "rb") as file:
            if compressor:
                stored = file.read()
            else:
                _require(file.readinto(chunk) == chunk.nbytes and not file.read(1))
        if time.monotonic() - began > SLOW_SECONDS and _sleeps() > sleeps:
            self._slow.add(store.root)
        if compressor:
            # Given too few bytes, a decompressor would leave the rest of the chunk unwritten.
            _require(_STATED_SIZE[compressor](stored) == chunk.nbytes)
            getattr(sys.modules["numcodecs"], compressor)().decode(stored, chunk)
        return chunk


def _require(usual: object) -> None:
    if not usual:
        raise _UnusualError


def _kind(thing: object) -> str:
    """A subclass may do anything, so types are compared exactly."""
    return f"{type(thing).__module__}.{type(thing).__name__}"


def _sleeps() -> int:
    """Waiting for storage adds to this. Waiting for a processor, on a busy machine, does not."""
    return resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw


def _cell(selection: Any, chunks: tuple[int, ...], shape: tuple[int, ...]) -> tuple[int, ...]:
    """The coordinates of the chunk that this selection takes all of, and nothing else."""
    _require(type(selection) is tuple and selection)
    cell = []
    for part, length, extent in zip(selection, chunks, shape, strict=True):
        _require(type(part) is slice)
        start, stop, step = part.indices(extent)
        _require(step == 1 and stop - start == length and start % length == 0)
        cell.append(start // length)
    return tuple(cell)


def _compressor(array: Any) -> str:
    """The class in ``numcodecs`` that gives a chunk's elements as they lie in memory, or ``""``."""
    metadata, dtype, settings = array.metadata, array.dtype, sys.modules["zarr"].config
    _require(_kind(array) == "zarr.core.array.Array" and array.order == "C")
    _require(dtype.kind in "fiucb" and dtype.isnative)
    _require(all(settings.get(name) == usual for name, usual in _USUAL_SETTINGS.items()))
    if metadata.zarr_format == 2:
        _require(not metadata.filters)
        return "" if metadata.compressor is None else _V2_COMPRESSORS[_kind(metadata.compressor)]
    _require(metadata.zarr_format == 3 and not metadata.storage_transformers)
    layout, *compressors = metadata.codecs
    _require(_kind(layout) == "zarr.codecs.bytes.BytesCodec" and len(compressors) <= 1)
    _require(dtype.itemsize == 1 or getattr(layout.endian, "value", layout.endian) == sys.byteorder)
    return _V3_COMPRESSORS[_kind(compressors[0])] if compressors else ""


def _zstd_size(frame: bytes) -> int:
    """From the header of a frame (RFC 8878, section 3.1.1.1), or 0 if it does not say."""
    _require(frame.startswith(_ZSTD_MAGIC))
    flags = frame[4]
    one_segment = flags >> 5 & 1
    start = 6 - one_segment + (0, 1, 2, 4)[flags & 3]
    width = (one_segment, 2, 4, 8)[flags >> 6]
    return int.from_bytes(frame[start : start + width], "little") + 256 * (width == 2)


def _blosc_size(stored: bytes) -> int:
    _require(int.from_bytes(stored[12:16], "little") == len(stored))
    return int.from_bytes(stored[4:8], "little")


_STATED_SIZE: Final = {"Zstd": _zstd_size, "Blosc": _blosc_size}
