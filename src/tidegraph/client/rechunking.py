"""Plan a rechunk for a scheduler whose tasks are cheap.

Dask's planner keeps the graph within four times the number of chunks, and pays for that with
stages that each move all the data, through the disk if it does not fit in memory. Here a task
costs about as much as copying a few hundred kilobytes, so it is better to move the data once,
in pieces of that size. If the chunks are too small for that, neighbours are joined first, and
parted again afterwards. Both of those steps stream.
"""

import math
import sys
from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import Any, Final

import dask.config
from dask.utils import parse_bytes

Chunks = tuple[tuple[int, ...], ...]

PIECE_BYTES: Final = 256 << 10
MOST_PIECES: Final = 500_000  # at some 30 µs each, the client alone spends 15 s on them
_TOO_SMALL_TO_MATTER: Final = 64 << 20  # bytes in the whole array


def plan_for_cheap_tasks(wanted: bool) -> None:
    """Importing ``dask.array`` is slow, so a program that has yet to do so keeps its plans."""
    module: Any = sys.modules.get("dask.array.rechunk")
    current = getattr(module, "plan_rechunk", None)
    if current is None:
        return
    ours = isinstance(current, partial) and current.func is plan
    if wanted and not ours:
        module.plan_rechunk = partial(plan, current)
    elif ours and not wanted:
        module.plan_rechunk = current.args[0]


def plan(
    dasks_plan: Callable[..., list[Chunks]],
    old: Chunks,
    new: Chunks,
    itemsize: int,
    threshold: int | None = None,
    block_size_limit: int | str | None = None,
) -> list[Chunks]:
    """The chunks after each step. Whoever gives a threshold or a limit means Dask's planner."""
    usual = dasks_plan(old, new, itemsize, threshold, block_size_limit)
    total = itemsize * math.prod(map(sum, old))  # not a number if a chunk's size is unknown
    if threshold or block_size_limit or len(usual) == 1 or not total >= _TOO_SMALL_TO_MATTER:
        return usual
    affordable = min(total // PIECE_BYTES, MOST_PIECES)
    largest = parse_bytes(dask.config.get("array.chunk-size")) // itemsize
    source, target, limit = old, new, min(_elements(old), _elements(new))
    while _pieces(source, target) > affordable:
        limit += limit // 4 + 1
        if limit > largest:
            return usual
        source, target = _joined(old, new, limit), _joined(new, old, limit)
    return [after for before, after in pairwise([old, source, target, new]) if after != before]


def _elements(chunks: Chunks) -> int:
    return math.prod(map(max, chunks))


def _pieces(old: Chunks, new: Chunks) -> int:
    """At most this many, since boundaries may coincide."""
    pairs = zip(old, new, strict=True)
    return math.prod(len(a) if a == b else len(a) + len(b) - 1 for a, b in pairs)


def _joined(chunks: Chunks, other: Chunks, limit: int) -> Chunks:
    """Join whole chunks, up to ``limit`` elements, along axes where ``other`` is coarser.

    Later axes go first, which keeps long runs of bytes together.
    """
    axes = list(chunks)
    for axis in reversed(range(len(axes))):
        sizes = axes[axis]
        count = min(limit // _elements(tuple(axes)), len(sizes) // len(other[axis]))
        if count > 1:
            axes[axis] = tuple(sum(sizes[at : at + count]) for at in range(0, len(sizes), count))
    return tuple(axes)
