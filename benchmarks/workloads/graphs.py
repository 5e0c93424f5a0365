"""Synthetic graphs, as plain Dask dictionaries, and the serial run that checks them."""

import itertools
import math
import random
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any

from benchmarks.workloads.tasks import DIGEST_SIZE, mix, sleep_and_mix

Key = tuple[str, int]
Task = tuple[Any, ...]

FAN_IN = 8
STENCIL_WIDTH = 1000
HOT_INPUTS = 4


def inputs_of(task: Task) -> tuple[Key, ...]:
    return task[3:] if task[0] is mix else task[5:]


@dataclass
class Graph:
    """Tasks in an order that can be run serially. The seed salts every key and every value."""

    seed: int
    size: int = DIGEST_SIZE  # bytes in each value, except outputs, which are bare digests
    seconds: float = 0.0  # how long a task sleeps, on average
    trace: Path | None = None
    trace_every: int = 1  # one task in this many records its runs
    tasks: dict[Key, Task] = field(default_factory=dict, init=False)
    outputs: list[Key] = field(default_factory=list, init=False)

    def __post_init__(self) -> None:
        self.random = random.Random(self.seed)
        self._token = f"{self.random.getrandbits(128):032x}"
        self._first_label = self.random.getrandbits(60)
        self._trace = None if self.trace is None else str(self.trace)
        self._names: dict[str, str] = {}

    def add(self, layer: str, inputs: Sequence[Key] = (), seconds: float | None = None) -> Key:
        name = self._names.get(layer) or self._names.setdefault(layer, f"{layer}-{self._token}")
        key = (name, len(self.tasks))
        label = self._first_label + len(self.tasks)
        seconds = self.seconds if seconds is None else seconds
        trace = None if len(self.tasks) % self.trace_every else self._trace
        if seconds or trace:
            self.tasks[key] = (sleep_and_mix, label, self.size, seconds, trace, *inputs)
        else:
            self.tasks[key] = (mix, label, self.size, *inputs)
        return key

    def reduce(self, keys: list[Key], fan_in: int = FAN_IN) -> list[Key]:
        """Combine ``keys`` into one."""
        depth = 0
        while len(keys) > 1:
            depth += 1
            starts = range(0, len(keys), fan_in)
            keys = [self.add(f"reduce-{depth}", keys[i : i + fan_in]) for i in starts]
        return keys

    def finish(self, outputs: list[Key]) -> "Graph":
        for key in outputs:
            function, label, _, *rest = self.tasks[key]
            self.tasks[key] = (function, label, DIGEST_SIZE, *rest)
        self.outputs = outputs
        return self

    def serial_answer(self) -> list[bytes]:
        """Run every task here, in order, without Dask and without sleeping."""
        last_reader = {k: key for key, task in self.tasks.items() for k in inputs_of(task)}
        values: dict[Key, Any] = {}
        for key, task in self.tasks.items():
            inputs = inputs_of(task)
            values[key] = mix(task[1], task[2], *[values[k] for k in inputs])
            for k in dict.fromkeys(inputs):
                if last_reader[k] is key:
                    del values[k]
        return [values[key] for key in self.outputs]

    def answer_by_layers(self) -> list[bytes]:
        """The same on all cores, where each layer reads only the one before. For large values."""
        values: dict[Key, Any] = {}

        def run(key: Key) -> Any:
            task = self.tasks[key]
            return mix(task[1], task[2], *[values[k] for k in inputs_of(task)])

        with ThreadPool() as pool:
            for _, keys in itertools.groupby(self.tasks, key=lambda key: key[0]):
                layer = list(keys)
                values = dict(zip(layer, pool.map(run, layer), strict=True))
        return [values[key] for key in self.outputs]

    def shortest_makespan(self, slots: int) -> float:
        """max(critical path, work / slots), from the sleeps that the tasks ask for."""
        ends: dict[Key, float] = {}
        work = 0.0
        for key, task in self.tasks.items():
            seconds = 0.0 if task[0] is mix else task[3]
            work += seconds
            ends[key] = seconds + max((ends[k] for k in inputs_of(task)), default=0.0)
        return max(*ends.values(), work / slots)


def tree(graph: Graph, tasks: int) -> Graph:
    """A map, then a reduction with a fan-in of eight."""
    leaves = [graph.add("map") for _ in range(max(1, tasks * (FAN_IN - 1) // FAN_IN))]
    return graph.finish(graph.reduce(leaves))


def stencil(graph: Graph, tasks: int, width: int = STENCIL_WIDTH) -> Graph:
    """Layers in which each task reads three neighbours in the layer before."""
    width = max(3, min(width, tasks // 2))
    row = [graph.add("start") for _ in range(width)]
    for depth in range(1, tasks // width):
        layer = f"stencil-{depth}"
        row = [graph.add(layer, (row[i - 1], row[i], row[(i + 1) % width])) for i in range(width)]
    return graph.finish(row)


def random_layers(graph: Graph, tasks: int, width: int) -> Graph:
    """Layers in which each task reads its own place in the layer before, and two at random."""
    row = [graph.add("start") for _ in range(width)]
    for depth in range(1, tasks // width):
        row = [graph.add(f"layer-{depth}", (key, *graph.random.choices(row, k=2))) for key in row]
    return graph.finish(row)


def separate_outputs(graph: Graph, tasks: int) -> Graph:
    """Tasks with no edges, whose values the client wants at their full size."""
    graph.outputs = [graph.add("output") for _ in range(tasks)]
    return graph


def shuffle(graph: Graph, tasks: int) -> Graph:
    """p inputs, p x p splits and p merges."""
    p = max(1, math.isqrt(tasks + 1) - 1)
    inputs = [graph.add("input") for _ in range(p)]
    # Dask expects tasks of this name to be instant, as they are in its own shuffles.
    splits = [[graph.add("split-shuffle", (key,)) for _ in range(p)] for key in inputs]
    return graph.finish([graph.add("merge", column) for column in zip(*splits, strict=True)])


def irregular(graph: Graph, tasks: int) -> Graph:
    """Random edges, a few inputs that half of all tasks read, and heavy-tailed durations.

    Durations are Pareto with shape 1.5, cut off at 200 times the mean.
    """
    draw = graph.random
    hot = [graph.add("hot") for _ in range(HOT_INPUTS)]
    body: list[Key] = []
    readers: Counter[Key] = Counter()
    for _ in range(tasks * 19 // 20):  # the rest go to reducing what nothing reads
        inputs = draw.sample(body, min(len(body), draw.randrange(4)))
        if draw.random() < 0.5:
            inputs.append(draw.choice(hot))
        readers.update(inputs)
        seconds = graph.seconds * min(draw.paretovariate(1.5) / 3, 200)
        body.append(graph.add("random", inputs, seconds))
    return graph.finish(graph.reduce([key for key in hot + body if key not in readers]))


def chain_beside_tree(graph: Graph, tasks: int, slots: int) -> Graph:
    """Wide work, and a chain as long as all the work takes on ``slots``: it must never wait."""
    links = max(1, tasks // slots)
    wide = graph.reduce([graph.add("map") for _ in range((tasks - links) * (FAN_IN - 1) // FAN_IN)])
    end: list[Key] = []
    for _ in range(links):
        end = [graph.add("chain", end)]
    return graph.finish(graph.reduce(wide + end))


SHAPES: dict[str, Callable[[Graph, int], Graph]] = {
    "tree": tree,
    "stencil": stencil,
    "shuffle": shuffle,
    "random": irregular,
}
