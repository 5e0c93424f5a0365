"""Find the tasks that come after every write through a fence, and so may take it away.

Sets of writers and of tasks are kept as spans of numbers, since they are nearly always a few.
"""

import heapq
import itertools
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable
from typing import Final

from tidegraph.filesystem.fencing import Following, Span
from tidegraph.graph.edges import Edges, Indexes
from tidegraph.integrations.dask.calls import find_calls
from tidegraph.integrations.dask.scan import Scan

# What the writers themselves end with, and slices. These change nothing, so the fence may stay.
_ENDINGS: Final = frozenset(
    {
        ("tidegraph.integrations.dask.editing", "after"),
        ("tidegraph.integrations.writers.zarr.zarr_appends", "finish"),
        ("dask._expr", "ProhibitReuse._identity"),
        ("dask.array.chunk", "getitem"),
        ("dask.array.core", "finalize"),
        ("dask.dataframe.dask_expr.io.parquet", "ToParquetBarrier._layer.<locals>.<lambda>"),
        ("dask.dataframe.io.orc.core", "to_orc.<locals>.<lambda>"),
        ("xarray.backends.api", "_finalize_store"),
    }
)


def may_change(scan: Scan, nodes: Indexes) -> bool:
    return bool(find_calls(scan, nodes, lambda name: name not in _ENDINGS))


def find(writers: list[list[int]], edges: Edges) -> tuple[Following, ...]:
    """From the tasks that write through each fence."""
    fan_out = edges.fan_out()
    if not any(tasks[0] == tasks[-1] or fan_out[tasks].any() for tasks in writers):
        return ()
    # A writer's rank is its place in all those lists together.
    behind = defaultdict[int, list[Span]](list)
    own = defaultdict[int, list[Span]](list)
    for rank, task in enumerate(itertools.chain(*writers)):
        own[task].append((rank, rank + 1))
    bounds = [0, *itertools.accumulate(map(len, writers))]
    readers = Edges.from_counts(fan_out, edges.readers()[edges.inputs.argsort()])
    edges.forget_readers()
    found, pending = list[Following](), sorted(own)

    def fences_in(ranks: list[Span]) -> tuple[Span, ...]:
        spans = ((bisect_left(bounds, x), bisect_right(bounds, y) - 1) for x, y in ranks)
        return tuple(span for span in spans if span[0] < span[1])

    while pending:
        before = _joined(behind.pop(task := heapq.heappop(pending), ()))
        after = _joined(before + own[task]) if task in own else before
        if fused := fences_in(after):
            served = fences_in(before), fused
            is_next = found and found[-1].tasks[1] == task and found[-1][1:] == served
            found.append(Following((found.pop().tasks[0] if is_next else task, task + 1), *served))
        for reader in readers.of(task):
            if reader not in behind and reader not in own:
                heapq.heappush(pending, reader)
            behind[reader] += after
    return tuple(found)


def _joined(spans: Iterable[Span]) -> list[Span]:
    joined: list[Span] = []
    for start, stop in sorted(spans):
        if joined and start <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(stop, joined[-1][1])
        else:
            joined.append((start, stop))
    return joined
