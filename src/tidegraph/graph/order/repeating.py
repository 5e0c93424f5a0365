"""Walk only one of each kind of part, in a graph that does the same for every stretch of its data.

A *part* is connected to no other, once the tops of reductions and a few shared tables are set
aside. The walk finishes all that it can in one part before it starts a new task, its next *seed*.
So each task's place follows from its seed's number, and from its place within its own part.
"""

from collections.abc import Callable
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.edges import Edges, Indexes, reachable

Mask = NDArray[np.bool_]
Walk = Callable[[Edges, Indexes], tuple[Indexes, Indexes]]
"""From edges and their tasks' traits to an order, and to the seed of each task in that order."""

_BRANCH: Final = 256  # tasks, far more than any detour takes
_ASIDE: Final = 1 / 64  # of the tasks, at most
_MIXERS: Final = np.uint64(0x9E3779B97F4A7C15), np.uint64(0xBF58476D1CE4E5B9)


def reorder(edges: Edges, traits: Indexes, shared: Mask, walk: Walk) -> Indexes | None:
    """``None`` if the graph does not repeat itself. ``shared`` tasks may be put first."""
    count = len(edges)
    early = reachable(edges, shared.nonzero()[0].tolist(), _BRANCH)
    if np.count_nonzero(early) > _BRANCH or (late := _tops(edges)) is None:
        return None
    aside = early | late
    inner = edges.keeping(~(aside[edges.inputs] | aside[edges.readers()])) if aside.any() else edges
    parts = _parts(inner)
    if 2 * np.bincount(parts).max() > count:
        return None

    # Lay the parts end to end, and find for each the first that is like it.
    tasks = np.sort(parts.astype(np.int64) << 32 | np.arange(count)) & 0xFFFFFFFF
    inner, _ = inner.renumbered(tasks)
    starts = np.diff(parts[tasks], prepend=-1).nonzero()[0]
    sizes, traits = np.diff(starts, append=count), traits[tasks]
    firsts = starts.repeat(sizes)
    places = np.arange(count) - firsts
    marks = _sums((places + 1) << 8 | traits, starts)
    marks += _sums((places[inner.readers()] + 1) << 32 | places[inner.inputs], inner.bounds[starts])
    _, models, kinds = np.unique(marks, return_index=True, return_inverse=True)
    twins = starts[models][kinds].repeat(sizes) + places
    walked = (twins == np.arange(count)).nonzero()[0]
    if 2 * len(walked) > count:
        return None

    order, seeds = walk(inner.renumbered(walked)[0], traits[walked])
    ranks, seed_places = np.empty((2, count), np.int32)
    ranks[walked[order]], seed_places[walked[order]] = np.arange(len(order)), places[walked[seeds]]
    keys = np.empty(count, np.int64)
    keys[tasks] = tasks[firsts + seed_places[twins]] << 32 | ranks[twins]
    keys[early] = -1
    for task in (late & ~early).nonzero()[0].tolist():
        keys[task] = keys[edges.of(task)].max()
    return keys.argsort(kind="stable")


def _tops(edges: Edges) -> Mask | None:
    """The tasks that join large branches, and all that follows them, unless that is much."""
    count, readers = len(edges), edges.readers()
    finder = np.full(count, count)  # the reader through which the post-order came to each
    np.minimum.at(finder, edges.inputs, readers)
    lowest = np.arange(count + 1)
    np.minimum.at(lowest, finder, np.arange(count))
    is_large = np.arange(count) - _ends(lowest)[:count] >= _BRANCH
    tops = np.zeros(count, bool)
    for _ in range(_BRANCH):
        above = readers[(is_large | tops)[edges.inputs]]
        if tops[above].all():
            return tops
        tops[above] = True
        if np.count_nonzero(tops) > count * _ASIDE:
            break
    return None


def _parts(edges: Edges) -> Indexes:
    """The same number for tasks that are connected."""
    parts = np.arange(len(edges), dtype=np.int32)
    lower, upper = edges.inputs, edges.readers()
    while len(lower):
        parts[lower] = upper
        parts = _ends(parts)
        one, other = parts[lower], parts[upper]
        apart = one != other
        one, other = one[apart], other[apart]
        lower, upper = np.minimum(one, other), np.maximum(one, other)
    return parts


def _ends(links: Indexes) -> Indexes:
    """Where following the links from each place leads."""
    while not np.array_equal(further := links[links], links):
        links = further
    return links


def _sums(numbers: Indexes, starts: Indexes) -> NDArray[Any]:
    """A hash of each stretch, in place. A collision could not get past the scheduler."""
    mixed = numbers.view(np.uint64)
    for mixer in _MIXERS:
        mixed *= mixer
        mixed ^= mixed >> np.uint64(31)
    totals = np.zeros(len(mixed) + 1, np.uint64)
    mixed.cumsum(out=totals[1:])
    return np.diff(totals[starts], append=totals[-1:])
