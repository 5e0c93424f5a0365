"""A small all-to-all as ordinary tasks: ``pool`` replaces ``barrier``, and ``share`` ``take``.

An exchange's splits go to disk, and stay there in case a merge's result is lost. A pool is one
value of about a chunk's size, which is freed after its last merge and is cheap to make again.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from tidegraph.values.pieces import Gathered, Pieces

Pool = tuple[NDArray[np.int64], NDArray[np.uint8]]
"""The part, sender, start and end of every piece, in four rows and in that order; and the bytes."""


def pool(splits: Sequence[Pieces]) -> Pool:
    parts = np.concatenate([split.parts for split in splits])
    senders = np.arange(len(splits)).repeat([len(split.parts) for split in splits])
    starts = np.concatenate([split.bounds[:-1] for split in splits])
    ends = np.concatenate([split.bounds[1:] for split in splits])
    index = np.stack((parts, senders, starts, ends)).take(parts.argsort(kind="stable"), 1)
    pieces = [splits[sender].data[start:end] for sender, start, end in index[1:].T.tolist()]
    sizes = index[3] - index[2]
    index[3] = sizes.cumsum()
    index[2] = index[3] - sizes
    return index, np.concatenate(pieces)


def share(pooled: Pool, part: int) -> Gathered:
    """A copy of the pieces for one output, of which there must be some."""
    index, data = pooled
    first, last = index[0].searchsorted((part, part + 1))
    _, senders, starts, ends = index[:, first:last]
    return Gathered(
        senders, starts - starts[0], ends - starts[0], data[starts[0] : ends[-1]].copy()
    )
