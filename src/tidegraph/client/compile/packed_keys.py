"""Remember a graph's keys, for its errors, without keeping the caller's objects alive.

Keys are allocated among their tasks, so holding them holds all the memory of a dropped graph.
"""

import io
import pickle
from collections.abc import Hashable, Sequence
from typing import Any, Final

from tidegraph.graph.edges import Indexes, taken

_BLOCK: Final = 8192  # keys


class PackedKeys:
    """The keys of these nodes, by task. One of strings and numbers takes about ten bytes."""

    def __init__(self, keys: Sequence[Hashable], nodes: Indexes) -> None:
        self._blocks: list[bytes | list[Hashable]] = [
            _pack(taken(keys, nodes[first : first + _BLOCK]))
            for first in range(0, len(nodes), _BLOCK)
        ]

    def __getitem__(self, task: int) -> Hashable:
        number, place = divmod(task, _BLOCK)
        block = self._blocks[number]
        if isinstance(block, bytes):  # an error may name all of a task's inputs
            block = self._blocks[number] = list(pickle.loads(block))
        return block[place]


class _BuiltinsOnly(pickle.Pickler):
    def reducer_override(self, obj: Any) -> Any:
        raise pickle.PicklingError


def _pack(keys: list[Hashable]) -> bytes | list[Hashable]:
    """Keys of other types might not come back the same, so their block stays as it is."""
    file = io.BytesIO()
    try:
        _BuiltinsOnly(file, 5).dump(keys)
    except (pickle.PicklingError, RecursionError):
        return keys
    return file.getvalue()
