"""Find the exchanges in a graph: see ``graph.exchange.pieces``.

A barrier is left to run as a task, which is slow but right, unless it reads nothing but a list of
distinct tasks, and each of its readers only takes one part whose number is in the graph.
"""

import sys
from collections import Counter, defaultdict
from collections.abc import Hashable
from numbers import Integral
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.dask.calls import Call, Computed, Name, find_calls
from tidegraph.graph.dask.scan import Scan
from tidegraph.graph.edges import Edges, Indexes
from tidegraph.protocol.jobs import Exchange
from tidegraph.protocol.names import MOST_PARTS

_MODULE: Final = "tidegraph.graph.exchange.pieces"
BARRIER: Final = (_MODULE, "barrier")
_TAKE: Final = (_MODULE, "take")


def is_exchange(name: Name) -> bool:
    return name in (BARRIER, _TAKE)


def exchange_calls(scan: Scan, nodes: Indexes) -> list[Call]:
    return find_calls(scan, nodes, is_exchange) if _MODULE in sys.modules else []


def find_exchanges(
    calls: list[Call], scan: Scan, number: Indexes, edges: Edges, flags: NDArray[np.uint8]
) -> list[Exchange]:
    """Also puts each barrier's edges in the order of its list. A flagged task is no barrier."""
    if not calls:
        return []

    def task_of(item: Any) -> int:
        node = scan.position(item.key) if isinstance(item, Computed) else None
        return -1 if node is None or node in scan.imports else int(number[node])

    takes: dict[int, dict[int, list[Call]]] = defaultdict(dict)  # by barrier and merge
    for call in calls:
        if call.name == _TAKE:
            by_merge = takes[task_of(call.arguments.get("splits"))]
            by_merge.setdefault(task_of(Computed(call.key)), []).append(call)

    found, fan_out = [], edges.fan_out()
    for call in calls:
        if call.name != BARRIER or not call.is_last:
            continue
        task, listed = task_of(Computed(call.key)), call.arguments.get("splits")
        splits = list(map(task_of, listed)) if isinstance(listed, list | tuple) else []
        if flags[task] or not splits or sorted(splits) != sorted(edges.of(task)):
            continue
        parts = [_sole_part(takes[task][merge], scan) for merge in sorted(takes[task])]
        if len(parts) == fan_out[task] and min(parts) >= 0:
            edges.inputs[edges.bounds[task] : edges.bounds[task + 1]] = splits
            found.append(Exchange(task, parts))
    barriers = {exchange.barrier for exchange in found}
    return [exchange for exchange in found if barriers.isdisjoint(edges.of(exchange.barrier))]


def _sole_part(takes: list[Call], scan: Scan) -> int:
    """The part that one task takes from one barrier, or -1 if it does anything else with that."""
    barrier = scan.position(takes[0].arguments["splits"].key)
    uses = sum(n for key, n in _mentions(takes[0].task).items() if scan.position(key) == barrier)
    parts = [call.arguments.get("part") for call in takes]
    if uses != len(takes) or not all(isinstance(part, Integral) for part in parts):
        return -1
    first, *others = {int(part) for part in parts}  # type: ignore[arg-type]
    return first if first < MOST_PARTS and not others else -1


def _mentions(item: Any) -> Counter[Hashable]:
    from dask._task_spec import GraphNode, Task, TaskRef, _execute_subgraph

    counts: Counter[Hashable] = Counter()
    if isinstance(item, TaskRef):
        counts[item.key] = 1
    elif isinstance(item, Task) and item.func is _execute_subgraph:
        subgraph, _, parameters, *given = item.args
        inner = sum(map(_mentions, subgraph.values()), Counter[Hashable]())
        for parameter, argument in zip(parameters, given, strict=False):
            counts.update({key: n * inner[parameter] for key, n in _mentions(argument).items()})
    elif isinstance(item, Task):
        for argument in (*item.args, *item.kwargs.values()):
            if isinstance(argument, GraphNode | TaskRef):
                counts.update(_mentions(argument))
    elif isinstance(item, GraphNode):
        counts.update(item.dependencies)
    return counts
