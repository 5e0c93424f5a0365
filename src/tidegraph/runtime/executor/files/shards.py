"""Which chunks a Zarr shard holds. It is stored as soon as one of them is written."""

import itertools
import struct
from collections.abc import Iterator
from typing import Any, Final

Cell = tuple[int, ...]

_ABSENT: Final = 2**64 - 1


class Layout:
    """By the format's specification, from an array's metadata."""

    def __init__(self, array: dict[str, Any]) -> None:
        self._shape = array["shape"]
        self._outer = array["chunk_grid"]["configuration"]["chunk_shape"]
        self._keys = array["chunk_key_encoding"]
        settings = array["codecs"][0]["configuration"]
        self._inner = settings["chunk_shape"]
        self._cells = list(_grid(self._outer, self._inner))
        size = 16 * len(self._cells) + 4 * (len(settings["index_codecs"]) - 1)
        is_first = settings.get("index_location") == "start"
        self.index_range = (0, size) if is_first else (-size, None)

    @staticmethod
    def fits(array: dict[str, Any]) -> bool:
        """With any other codec around them, Zarr writes only whole shards."""
        return [codec["name"] for codec in array.get("codecs", ())] == ["sharding_indexed"]

    def due(self) -> Iterator[tuple[str, set[Cell]]]:
        """Each shard's key, and those of its chunks that are within the array."""
        prefix, usual = (["c"], "/") if self._keys["name"] == "default" else ([], ".")
        separator = self._keys.get("configuration", {}).get("separator", usual)
        for shard in _grid(self._shape, self._outer):
            sides = zip(shard, self._shape, self._outer, strict=True)
            extent = [min(step, size - n * step) for n, size, step in sides]
            yield separator.join([*prefix, *map(str, shard)]), set(_grid(extent, self._inner))

    def held(self, index: bytes) -> set[Cell]:
        entries = struct.iter_unpack("QQ", index[: 16 * len(self._cells)])
        return {cell for cell, x in zip(self._cells, entries, strict=False) if x[0] != _ABSENT}


def _grid(shape: list[int], steps: list[int]) -> Iterator[Cell]:
    return itertools.product(*(range(-(-n // step)) for n, step in zip(shape, steps, strict=True)))
