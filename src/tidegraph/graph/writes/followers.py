"""Find the tasks that come after every write through a fence, and so may take it away.

Sets of writers and of tasks are kept as spans of numbers, since they are nearly always a few.
"""

import heapq
import itertools
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable
from typing import Final

from tidegraph.graph.edges import Edges
from tidegraph.graph.recipes.fencing import Following

_MOST: Final = 20_000  # they go in the graph's preamble

Span = tuple[int, int]  # its first number, and the one after its last


def find(writers: list[list[int]], edges: Edges) -> tuple[Following, ...]:
    """From the tasks that write through each fence."""
    fan_out = edges.fan_out()
    if not any(len(tasks) == 1 or fan_out[tasks].any() for tasks in writers):
        return ()
    # A writer's rank is its place in all those lists together.
    behind = defaultdict[int, list[Span]](list)
    own = defaultdict[int, list[Span]](list)
    for rank, task in enumerate(itertools.chain(*writers)):
        own[task].append((rank, rank + 1))
    bounds = [0, *itertools.accumulate(map(len, writers))]
    readers = Edges.from_counts(fan_out, edges.readers()[edges.inputs.argsort()])
    edges.forget_readers()
    followers, pending = defaultdict[tuple[Span, bool], list[Span]](list), sorted(own)
    while pending:
        before = _joined(behind.pop(task := heapq.heappop(pending), ()))
        after = _joined(before + own[task]) if task in own else before
        for ranks, is_fused in ((before, False), (after * (task in own), True)):
            for start, stop in ranks:
                if (first := bisect_left(bounds, start)) < (end := bisect_right(bounds, stop) - 1):
                    followers[(first, end), is_fused].append((task, task + 1))
        for reader in readers.of(task):
            if reader not in behind and reader not in own:
                heapq.heappush(pending, reader)
            behind[reader] += after
    found = [Following(tasks, *x) for x, spans in followers.items() for tasks in _joined(spans)]
    return tuple(found) if len(found) <= _MOST else ()


def _joined(spans: Iterable[Span]) -> list[Span]:
    joined: list[Span] = []
    for start, stop in sorted(spans):
        if joined and start <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(stop, joined[-1][1])
        else:
            joined.append((start, stop))
    return joined
