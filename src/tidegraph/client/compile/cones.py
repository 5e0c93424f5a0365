"""Decide which tasks of a large array graph may share a cone: see ``graph.order.cones``.

Members see one another's values uncopied, as in a serial run. So one that reads another's must be
*pure*. Any other code is a member only as a *load*, which is given nothing but copies of literals.
"""

from typing import Final, NamedTuple

import numpy as np

from tidegraph.client.compile.layered import Layered
from tidegraph.graph.edges import Edges, Indexes, taken
from tidegraph.graph.order.cone_checks import Amounts, Limits, Traits, most_of
from tidegraph.graph.order.cones import find_cones
from tidegraph.graph.order.streaming import Mask
from tidegraph.integrations.dask.layers.purity import pure_nodes
from tidegraph.protocol.views import Capacity

_TURNS: Final = 2  # cones of a kind for each slot, so that the last few leave few slots idle
_NARROW_SHARE: Final = 4  # slots for each cone on one chunk, whose steps are quicker together
_FEWEST_SLOTS: Final = 16  # a smaller cluster may be about to grow
_UNKNOWN_SLOTS: Final = 512  # of one that has no workers yet
_MOST_LOADS: Final = 36
_MOST_WORK: Final = 72 << 20  # bytes, which take well under a second. Sixteen chunks of 4 MB
_WORK_SHARE: Final = 32  # of a slot's memory
_ROOM_SHARE: Final = 4
_UNSIZED_STEPS: Final = 8


class Cones(NamedTuple):
    """Each task is made of some *former* ones."""

    nodes: Indexes  # the last step of each former task
    edges: Edges  # among the former tasks
    task: Indexes  # of each former one
    members: Edges  # the former tasks of each, in order
    is_load: Mask  # by former task

    def loads(self) -> Edges:
        """The last steps of the loads that each task has besides its last member."""
        is_named = self.is_load[self.members.inputs]
        is_named[self.members.bounds[1:] - 1] = False
        loads = self.members.keeping(is_named)
        return Edges(loads.bounds, self.nodes[loads.inputs])

    def principals(self) -> Indexes:
        """For each task, the last step of its first load, or else of its first member."""
        firsts = self.members.inputs[self.members.bounds[:-1]]
        loads = self.is_load.nonzero()[0][::-1]
        firsts[self.task[loads]] = loads  # of equal indexes, the last one stays
        return self.nodes[firsts]


def with_cones(
    read: Layered, nodes: Indexes, edges: Edges, number: Indexes, capacity: Capacity, apart: bool
) -> tuple[Indexes, Edges, Indexes, Cones | None]:
    """The ordered tasks again. With ``apart``, no cone has two loads."""
    limits = _limits(capacity, apart)
    if np.bincount(read.chains.scan.kinds[nodes]).max(initial=0) < limits.fewest_narrow:
        return nodes, edges, number, None
    traits = _traits(read, nodes, edges)
    if (task := find_cones(edges, traits, limits)) is None:
        return nodes, edges, number, None
    members = Edges.from_counts(np.bincount(task), task.argsort(kind="stable"))
    number[nodes] = task
    lasts = nodes[members.inputs[members.bounds[1:] - 1]]
    cones = Cones(nodes, edges, task, members, traits.is_load)
    return lasts, edges.contracted(task, len(members)), number, cones


def _limits(capacity: Capacity, apart: bool) -> Limits:
    slots = max(capacity.slots or _UNKNOWN_SLOTS, _FEWEST_SLOTS)
    memory = capacity.slot_memory or np.inf
    work = min(_MOST_WORK, memory / _WORK_SHARE)
    loads = 1 if apart else _MOST_LOADS
    return Limits(_TURNS * slots, slots // _NARROW_SHARE, loads, work, memory / _ROOM_SHARE)


def _traits(read: Layered, nodes: Indexes, edges: Edges) -> Traits:
    chains, scan = read.chains, read.chains.scan
    heads = chains.heads[nodes]

    def among(chosen: object) -> Mask:
        marked = np.zeros(len(scan.edges), bool)
        marked[np.fromiter(chosen, np.int64)] = True  # type: ignore[call-overload]
        return np.asarray(marked[nodes] | marked[heads])

    is_literal = among(scan.literals) & (heads == nodes)
    steps = chains.every_step(nodes)
    is_pure = ~_any_read(steps, ~pure_nodes(scan, steps.inputs))
    is_odd = read.arrays.is_odd[nodes] | (is_literal & ~is_pure)
    is_pure &= ~_any_read(edges, is_odd)
    is_cut = chains.is_cut(nodes) & is_pure & (edges.counts == 1)
    is_load = ~is_pure & ~_any_read(edges, ~_givens(read, nodes, edges, is_literal, is_cut))

    is_alone = among([*read.apart, *scan.imports]) | chains.is_gated[nodes] | is_odd
    is_alone |= ~(is_pure | is_load) | ~(is_literal | read.arrays.is_chunk[nodes])
    behind = np.maximum(read.arrays.behind[nodes], read.arrays.behind[heads])
    sizes = _sizes(read, nodes, edges, is_literal | is_cut)
    loaded = np.maximum(behind, sizes) * (is_load | (edges.counts == 0))
    is_end = among([*read.roots, *read.stores.tolist()])
    return Traits(scan.kinds[nodes], sizes, loaded, is_load & ~is_alone, is_cut, is_end, is_alone)


def _any_read(edges: Edges, marked: Mask) -> Mask:
    return np.asarray(edges.keeping(marked[edges.inputs]).counts > 0)


def _givens(read: Layered, nodes: Indexes, edges: Edges, is_literal: Mask, is_cut: Mask) -> Mask:
    """What a load may read: a literal of its own, or a part of a vector, such as its days' months.

    A copy of a shared matrix would not do, since a product with its transpose has other last bits.
    """
    shared = (is_literal & (edges.fan_out() > 1)).nonzero()[0]
    shapes = (getattr(value, "shape", ()) for value in taken(read.chains.scan.tasks, nodes[shared]))
    is_given = is_literal.copy()
    is_given[shared] = [len(shape) - shape.count(1) <= 1 for shape in shapes]
    return is_given | (is_cut & _any_read(edges, is_given))


def _sizes(read: Layered, nodes: Indexes, edges: Edges, may_be_small: Mask) -> Amounts:
    """Where no layer says, a value is taken to be as large as its largest input, or any chunk."""
    sizes = read.sizes[nodes].astype(float)
    unknown = ((sizes == 0) & ~may_be_small).nonzero()[0]
    inputs = edges.of_each(unknown)
    sizes[unknown[inputs.counts == 0]] = read.arrays.behind.max()
    for _ in range(_UNSIZED_STEPS):
        found = most_of(inputs.readers(), sizes[inputs.inputs], len(unknown))
        sizes[unknown] = np.maximum(sizes[unknown], found)
    return sizes
