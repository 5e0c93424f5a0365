"""The three parts of an all-to-all exchange, as plain functions that any Dask scheduler can run.

::

    ("split", i): (cut, ("input", i))                       # returns Pieces
    "barrier":    (barrier, [("split", 0), ("split", 1)])
    ("merge", j): (join, (take, "barrier", j))              # is given Gathered

Tidegraph's compiler recognises ``barrier`` and ``take``. On a cluster the barrier never runs, and
each merge's worker fetches only that merge's bytes.
"""

from collections.abc import Iterable, Sequence

import numpy as np

from tidegraph.values.pieces import Bundles, Gathered, Pieces

__all__ = ["Gathered", "Pieces", "barrier", "take"]


def barrier(splits: Sequence[Pieces]) -> tuple[Pieces, ...]:
    """Wait for every split. A split that has nothing to send is a ``Pieces`` with no parts."""
    return tuple(splits)


def take(splits: Bundles | Iterable[Pieces], part: int) -> Gathered:
    """Every piece that is meant for output ``part``."""
    if isinstance(splits, Bundles):
        return splits.take(part)
    senders, found = [], []
    for place, split in enumerate(splits):
        k = split.parts.searchsorted(part)
        if k < len(split.parts) and split.parts[k] == part:
            senders.append(place)
            found.append(split.data[split.bounds[k] : split.bounds[k + 1]].copy())  # to let it go
    sizes = np.array([len(piece) for piece in found], np.int64)
    ends = np.cumsum(sizes)
    data = np.concatenate(found) if found else np.empty(0, np.uint8)
    return Gathered(np.array(senders, np.int64), ends - sizes, ends, data)
