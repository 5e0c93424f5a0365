"""Find the chunks that Dask's own rechunk would leave as views.

Dask copies a piece unless it is over half of its chunk. If such a piece is a whole new chunk, that
keeps the strides of the old, and they decide the order in which numpy adds it up.
"""

import math
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise, product
from typing import NamedTuple

Chunks = tuple[tuple[int, ...], ...]


class View(NamedTuple):
    source: tuple[int, ...] | None  # the old chunk that it is of, or None for one made on the way
    shape: tuple[int, ...]  # of that chunk
    region: tuple[slice, ...]


class _Extent(NamedTuple):
    number: int
    start: int
    stop: int


def find_views(plan: Sequence[Chunks]) -> Iterator[tuple[tuple[int, ...], View]]:
    """By the new chunk's index. The plan begins with the old chunks, and ends with the new."""
    for lines in product(*map(_lineages, zip(*plan, strict=True))):
        boxes = list(zip(*lines, strict=False))  # the new chunk, and then each that it is cut from
        shapes = [tuple(extent.stop - extent.start for extent in box) for box in boxes]
        base = 0
        while base + 1 < len(boxes) and math.prod(shapes[base + 1]) < 2 * math.prod(shapes[base]):
            base += 1
        is_old = base == len(plan) - 1
        if is_old or shapes[base] != shapes[0]:
            pairs = zip(boxes[0], boxes[base], strict=True)
            region = tuple(slice(new.start - old.start, new.stop - old.start) for new, old in pairs)
            source = _index(boxes[base]) if is_old else None
            yield _index(boxes[0]), View(source, shapes[base], region)


def _index(box: tuple[_Extent, ...]) -> tuple[int, ...]:
    return tuple(extent.number for extent in box)


def _lineages(plan: Sequence[tuple[int, ...]]) -> list[list[_Extent]]:
    """Along one axis: each new chunk that lies within one of the step before, and so on back."""
    *earlier, last = ([0, *accumulate(sizes)] for sizes in plan)
    lines = []
    for number, ends in enumerate(pairwise(last)):
        line = [_Extent(number, *ends)]
        for edges in reversed(earlier):
            place = bisect_right(edges, line[-1].start) - 1
            if edges[place + 1] < line[-1].stop:
                break
            line.append(_Extent(place, edges[place], edges[place + 1]))
        if len(line) > 1:
            lines.append(line)
    return lines
