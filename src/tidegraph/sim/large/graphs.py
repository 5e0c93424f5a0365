"""Graphs built as columns, and numbered by the compiler's own ordering."""

import math
from array import array
from collections.abc import Callable, Iterable
from functools import partial
from itertools import pairwise
from types import SimpleNamespace
from typing import Any, Final, cast

import numpy as np

from tidegraph.graph.edges import Edges, Indexes, as_array
from tidegraph.graph.order.plan import make_plan
from tidegraph.integrations.dask.numbering import order_tasks
from tidegraph.integrations.dask.scan import Scan
from tidegraph.protocol.jobs import Exchange, Structure, Submit
from tidegraph.protocol.names import CHUNK_ITEMS, OUTPUT
from tidegraph.sim.large.world import Scenario

_MAP, _STEP, _REDUCE, _CHAIN, _BARRIER, _MERGE = range(6)  # the groups
_ANOMALY_GROUP: Final = 64  # chunks that share a mean


def content(task: int, inputs: Iterable[int]) -> int:
    """A task's value. Python hashes tuples of integers alike in every process."""
    return hash((task, *inputs)) & (1 << 63) - 1


def combine(splits: Iterable[int]) -> int:
    """A barrier's value, or a bundle's. Bundles combine to give their barrier's."""
    return sum(splits) & (1 << 63) - 1


class Builder:
    def __init__(self, scenario: Scenario, user: int) -> None:
        self.scenario = scenario
        self.rng = np.random.default_rng([scenario.seed, user])
        self.tasks = max(4, round(scenario.tasks * scenario.part(user)))
        self.width = max(3, scenario.width * scenario.workers // scenario.users)
        self.count = 0
        self.parts: list[tuple[Any, ...]] = []  # input counts, inputs, groups, durations

    def add(self, group: int, counts: Indexes, inputs: Indexes, slowness: Any = 1.0) -> Indexes:
        n, jitter = len(counts), self.scenario.jitter
        seconds = self.scenario.seconds * slowness * self.rng.uniform(1 - jitter, 1 + jitter, n)
        self.parts.append((counts, inputs, np.full(n, group, "<u2"), seconds))
        self.count += n
        return np.arange(self.count - n, self.count)

    def roots(self, count: int) -> Indexes:
        return self.add(_MAP, np.zeros(count, int), np.empty(0, int))

    def layer(self, *columns: Indexes, group: int = _STEP) -> Indexes:
        """Task i reads item i of each column, leaving out repeats and negative items."""
        table = np.stack(columns, axis=1)
        for i in range(1, len(columns)):
            table[(table[:, :i] == table[:, i : i + 1]).any(axis=1), i] = -1
        return self.add(group, (table >= 0).sum(axis=1), table[table >= 0])

    def reduce(self, nodes: Indexes, fan_in: int = 8, until: int = 1) -> Indexes:
        while len(nodes) > until:
            nodes = self.add(_REDUCE, np.bincount(np.arange(len(nodes)) // fan_in), nodes)
        return nodes


def _stencil(b: Builder, periodic: bool = False) -> Indexes:
    row = b.roots(b.width)
    for _ in range(b.tasks // b.width - 1):
        left, right = np.roll(row, 1), np.roll(row, -1)
        if not periodic:
            left[0] = right[-1] = -1
        row = b.layer(left, row, right)
    return row


def _tree(b: Builder, fan_in: int) -> Indexes:
    return b.reduce(b.roots(b.tasks * (fan_in - 1) // fan_in), fan_in)


def _random(b: Builder) -> Indexes:
    row = b.roots(b.width)
    for _ in range(b.tasks // b.width - 1):
        row = b.layer(row, *b.rng.choice(row, (2, b.width)))
    fitting = int(0.9 * b.scenario.memory / b.scenario.size)
    return b.reduce(row, min(b.width, fitting))


def _irregular(b: Builder) -> Indexes:
    """Random edges, four inputs that half of all tasks read, and heavy-tailed durations."""
    hot, n = b.roots(4), b.tasks * 19 // 20
    earlier = (b.rng.random((n, 3)) * np.arange(n)[:, None]).astype(int) + len(hot)
    earlier[np.arange(3) >= b.rng.integers(4, size=(n, 1))] = earlier[0] = -1
    shared = np.where(b.rng.random(n) < 0.5, b.rng.choice(hot, n), -1)
    b.layer(*earlier.T, shared)
    _, inputs, _, seconds = b.parts[-1]
    seconds *= np.minimum((b.rng.pareto(1.5, n) + 1) / 3, 200)
    return b.reduce(np.setdiff1d(np.arange(b.count), inputs))


def _shuffle(b: Builder) -> Indexes:
    p = math.isqrt(b.tasks + 1) - 1
    splits = b.layer(b.roots(p).repeat(p))
    return b.add(_REDUCE, np.full(p, p), splits.reshape(p, p).T.ravel())


def _anomaly(b: Builder) -> Indexes:
    """Each chunk is held until the mean of its group exists."""
    groups = max(1, b.tasks * 7 // 16 // _ANOMALY_GROUP)
    chunks = b.roots(groups * _ANOMALY_GROUP)
    return b.reduce(b.layer(chunks, b.reduce(chunks, until=groups).repeat(_ANOMALY_GROUP)))


def _monthly(b: Builder) -> Indexes:
    """As xarray makes an anomaly: each chunk is cut into days, which meet their month's mean."""
    chunks = b.roots(max(2, b.tasks * 3 // 56))
    months = np.arange(len(chunks)) // 2 % 12
    sums = b.layer(chunks, group=_REDUCE)
    means = np.concatenate([b.reduce(sums[months == month], 4) for month in np.unique(months)])
    days = b.layer(chunks.repeat(8), group=_REDUCE)
    return b.reduce(b.layer(days, means[months].repeat(8), group=_REDUCE), 4)


def _overlap(b: Builder) -> Indexes:
    """Each chunk is read with the near edges of its neighbours."""
    chunks = b.roots(b.tasks * 3 // 13)
    left, right = (np.roll(b.layer(chunks, group=_REDUCE), step) for step in (1, -1))
    left[0] = right[-1] = -1
    return b.reduce(b.layer(left, chunks, right, group=_REDUCE), 4)


def _chain(b: Builder) -> Indexes:
    """A tree, beside a chain that takes as long as all the work does."""
    links = max(2, b.tasks // (b.scenario.workers * b.scenario.slots))
    top, first = _tree(b, 8), b.roots(1)
    chain = b.layer(first + np.arange(links - 1), group=_CHAIN)
    return b.layer(top, chain[-1:], group=_REDUCE)


def _rechunks(b: Builder, count: int) -> Indexes:
    """Chunks are loaded, go through some exchanges, and are each reduced."""
    row = b.roots(b.tasks // (2 + 2 * count))
    for _ in range(count):
        barrier = b.add(_BARRIER, np.array([len(row)]), b.layer(row), slowness=0.0)
        row = b.layer(barrier.repeat(len(row)), group=_MERGE)
    return b.layer(row, group=_REDUCE)


SHAPES: Final[dict[str, Callable[[Builder], Indexes]]] = {
    "stencil": _stencil,
    "periodic": partial(_stencil, periodic=True),
    "tree4": partial(_tree, fan_in=4),
    "tree8": partial(_tree, fan_in=8),
    "random": _random,
    "irregular": _irregular,
    "shuffle": _shuffle,
    "outputs": lambda b: b.roots(b.tasks),
    "anomaly": _anomaly,
    "monthly": _monthly,
    "overlap": _overlap,
    "chain": _chain,
    "rechunk": partial(_rechunks, count=1),
    "rechunks": partial(_rechunks, count=5),
}


class Graph:
    """One user's graph, with its serial answer."""

    owner = ""  # by default, a user who has no other
    priority = 0
    delay = 0.0  # of its submission

    def __init__(self, scenario: Scenario, user: int) -> None:
        shapes, builder = scenario.shape.split("+"), Builder(scenario, user)
        outputs = SHAPES[shapes[user % len(shapes)]](builder)
        counts, inputs, groups, seconds = map(np.concatenate, zip(*builder.parts, strict=True))
        edges = Edges.from_counts(counts, inputs)
        scan = SimpleNamespace(
            edges=edges, missing=(), has_collections=False, require_futures=lambda _: None
        )
        nodes, self.edges, number = order_tasks(cast(Scan, scan), outputs.tolist())
        self.groups = groups[nodes]
        self.flags = np.zeros(len(nodes), np.uint8)
        self.flags[number[outputs]] = OUTPUT
        self.seconds = array("d", seconds[nodes].tobytes())
        sizes = np.where(self.groups == _REDUCE, scenario.partial_size, scenario.size)
        self.sizes = array("q", sizes.astype(np.int64).tobytes())
        self.started = bytearray(len(nodes))

        self.exchanges = [
            Exchange(task, list(range(self.edges.counts[task])))
            for task in (self.groups == _BARRIER).nonzero()[0].tolist()
        ]
        barriers = {exchange.barrier for exchange in self.exchanges}
        values, sources = array("q"), as_array(self.edges.inputs)
        for task, (start, end) in enumerate(pairwise(as_array(self.edges.bounds))):
            read = [values[source] for source in sources[start:end]]
            values.append(combine(read) if task in barriers else content(task, read))
        self.answer = [values[task] for task in self.flags.nonzero()[0]]

    def submission(self, graph: int) -> tuple[Submit, list[Structure]]:
        counts, inputs = self.edges.counts.astype("<i4"), self.edges.inputs.astype("<i4")
        plan = make_plan(self.edges)
        columns: list[Any] = [counts, self.groups, self.flags, inputs, plan.places]
        submit = Submit(
            graph,
            len(counts),
            len(inputs),
            _MERGE + 1,
            priority=self.priority,
            width=plan.width,
            peak=plan.peak,
            exchanges=self.exchanges,
        )
        return submit, [
            Structure(graph, *[column[start : start + CHUNK_ITEMS].tobytes() for column in columns])
            for start in range(0, max(len(counts), len(inputs)), CHUNK_ITEMS)
        ]
