"""Find the exchanges in a graph: see ``graph.exchange.pieces``.

A barrier is left to run as a task, which is slow but right, unless it reads nothing but a list of
distinct tasks, and each of its readers only takes one part whose number is in the graph.
"""

import functools
import sys
from collections import Counter, defaultdict
from collections.abc import Hashable
from importlib import import_module
from numbers import Integral
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.edges import Edges, Indexes, alike, taken
from tidegraph.integrations.dask.calls import Call, Computed, Name, Wanted, find_calls, name_of
from tidegraph.integrations.dask.scan import Scan
from tidegraph.protocol.jobs import Exchange
from tidegraph.protocol.names import MOST_PARTS

_MODULE: Final = "tidegraph.graph.exchange.pieces"
BARRIER: Final = (_MODULE, "barrier")
_TAKE: Final = (_MODULE, "take")
_WORTH_SORTING: Final = 16  # tasks of one kind


def is_exchange(name: Name) -> bool:
    return name in (BARRIER, _TAKE)


class Merge(NamedTuple):
    node: int
    barrier: Hashable  # its key
    part: int


class Parties(NamedTuple):
    """What may belong to exchanges."""

    merges: list[Merge]
    calls: list[Call]  # of barriers, and of the takes in any other tasks


def find_parties(scan: Scan, nodes: Indexes) -> Parties:
    if _MODULE not in sys.modules:
        return Parties([], [])
    merges, others = plain_merges(scan, nodes, is_exchange)
    return Parties(merges, find_calls(scan, others, is_exchange))


def plain_merges(scan: Scan, nodes: Indexes, wanted: Wanted) -> tuple[list[Merge], Indexes]:
    """Those that need no search, since they are ``join(take(...), *literals)``, and the others."""
    if _MODULE not in sys.modules or not scan.has_collections or len(nodes) < _WORTH_SORTING:
        return [], nodes
    from dask._task_spec import GraphNode, Task, TaskRef

    take, merges = import_module(_MODULE).take, []  # which waits for another thread's import
    is_node = functools.cache(lambda form: issubclass(form, GraphNode | TaskRef))

    def as_merge(node: int, task: Any) -> Merge | None:
        if type(task) is not Task or task.kwargs or not task.args:
            return None
        first, *literals = task.args
        if type(first) is not Task or first.func is not take or first.kwargs:
            return None
        if [*map(type, first.args)] != [TaskRef, int] or any(map(is_node, map(type, literals))):
            return None
        return Merge(node, first.args[0].key, first.args[1])

    kinds = scan.kinds[nodes]
    common = (kinds > 0) & (np.bincount(kinds)[kinds] >= _WORTH_SORTING)
    for own in alike(nodes[common], kinds[common]):
        if as_merge(own[0], example := scan.tasks[own[0]]) and not wanted(name_of(example.func)):
            merges += list(filter(None, map(as_merge, own.tolist(), taken(scan.tasks, own))))
    return merges, nodes[~np.isin(nodes, [merge.node for merge in merges])]


def find_exchanges(
    parties: Parties, scan: Scan, number: Indexes, edges: Edges, flags: NDArray[np.uint8]
) -> list[Exchange]:
    """Also puts each barrier's edges in the order of its list. A flagged task is no barrier."""
    if not (calls := parties.calls):
        return []

    @functools.cache
    def task_at(key: Hashable) -> int:
        node = scan.position(key)
        return -1 if node is None or node in scan.imports else int(number[node])

    def task_of(item: Any) -> int:
        return task_at(item.key) if isinstance(item, Computed) else -1

    taken: dict[int, dict[int, int]] = defaultdict(dict)  # parts, by barrier and merge
    for merge in parties.merges:
        taken[task_at(merge.barrier)][number.item(merge.node)] = merge.part
    takes: dict[tuple[int, int], list[Call]] = defaultdict(list)
    for call in calls:
        if call.name == _TAKE and (barrier := task_of(call.arguments.get("splits"))) >= 0:
            takes[barrier, task_at(call.key)].append(call)
    for (barrier, reader), own in takes.items():
        taken[barrier][reader] = _sole_part(own, scan)

    found, fan_out = [], edges.fan_out()
    for call in calls:
        if call.name != BARRIER or not call.is_last:
            continue
        task, listed = task_of(Computed(call.key)), call.arguments.get("splits")
        splits = list(map(task_of, listed)) if isinstance(listed, list | tuple) else []
        if flags[task] or not splits or sorted(splits) != sorted(edges.of(task)):
            continue
        parts = [part for _, part in sorted(taken[task].items())]
        if len(parts) == fan_out[task] and min(parts) >= 0 and max(parts) < MOST_PARTS:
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
    return -1 if others else first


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
