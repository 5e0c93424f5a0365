"""Find many keys' places at once.

In a large dict, each lookup waits for several cache misses in turn. Numpy overlaps them.
"""

from collections.abc import Hashable
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.edges import Indexes

Objects = NDArray[np.object_]

_SPREAD: Final = 0x9E3779B97F4A7C15  # 2**64 over the golden ratio
_WORD: Final = (1 << 64) - 1
_FREE: Final = -1


def objects(items: Any, count: int) -> Objects:
    return np.fromiter(items, object, count)


def addresses(items: Objects) -> Indexes:
    """The ``id`` of each, as a view."""
    return np.frombuffer(items, np.intp)


class KeyTable:
    """A hash table with linear probing, which matches keys exactly as a dict would."""

    def __init__(self, keys: list[Any]) -> None:
        self._keys = objects(keys, len(keys))
        self._hashes = _hashes(keys)
        bits = (3 * len(keys)).bit_length()
        self._shift, self._mask = 64 - bits, (1 << bits) - 1
        self._nodes = table = np.full(1 << bits, _FREE, np.int32)
        nodes, places = np.arange(len(keys), dtype=np.int32), self._homes(self._hashes)
        table[places] = nodes
        while len(displaced := (table[places] != nodes).nonzero()[0]):
            nodes, places = nodes[displaced], (places[displaced] + 1) & self._mask
            free = table[places] == _FREE
            table[places[free]] = nodes[free]

    def find(self, keys: Objects) -> Indexes:
        """Each key's node, or -1. Raises ``TypeError`` if one cannot be hashed."""
        hashes = _hashes(keys.tolist())
        found = np.full(len(keys), _FREE)
        sought, places = np.arange(len(keys)), self._homes(hashes)
        while len(sought):
            nodes = self._nodes[places]
            taken = nodes != _FREE
            same = addresses(self._keys)[nodes] == addresses(keys)[sought]
            unsure = (taken & ~same).nonzero()[0]
            alike = unsure[self._hashes[nodes[unsure]] == hashes[sought[unsure]]]
            same[alike] = self._keys[nodes[alike]] == keys[sought[alike]]
            found[sought] = nodes
            further = (taken & ~same).nonzero()[0]
            sought, places = sought[further], (places[further] + 1) & self._mask
        return found

    def get(self, key: Hashable) -> int | None:
        code = hash(key)
        place = (code * _SPREAD & _WORD) >> self._shift
        node: int
        while (node := self._nodes.item(place)) != _FREE:
            if self._hashes.item(node) == code and key in (self._keys[node],):
                return node
            place = (place + 1) & self._mask
        return None

    def _homes(self, hashes: Indexes) -> Indexes:
        spread = hashes.view(np.uint64) * np.uint64(_SPREAD)
        spread >>= np.uint64(self._shift)
        return spread.view(np.int64)


def _hashes(keys: list[Any]) -> Indexes:
    return np.fromiter(map(hash, keys), np.int64, len(keys))
