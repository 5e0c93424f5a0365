"""Shapes of graph. Each is a list that gives, for every task, the earlier tasks that it reads."""

import math
from random import Random

Shape = list[list[int]]


def tree(rng: Random, tasks: int) -> Shape:
    fan = rng.choice([2, 4, 8, 64, 1000])
    shape: Shape = [[] for _ in range(max(1, tasks - tasks // fan))]
    layer = range(len(shape))
    while len(layer) > 1:
        start = len(shape)
        shape += [list(layer[i : i + fan]) for i in range(0, len(layer), fan)]
        layer = range(start, len(shape))
    return shape


def stencil(rng: Random, tasks: int) -> Shape:
    width = max(3, int(tasks ** rng.uniform(0.5, 0.8)))
    return [
        [i - i % width - width + (i + step) % width for step in (-1, 0, 1)] if i >= width else []
        for i in range(tasks)
    ]


def shuffle(rng: Random, tasks: int) -> Shape:
    parts = max(2, math.isqrt(tasks))
    splits = [[source] for source in range(parts) for _ in range(parts)]
    merges = [[parts + source * parts + part for source in range(parts)] for part in range(parts)]
    return [[] for _ in range(parts)] + splits + merges


def chains(rng: Random, tasks: int) -> Shape:
    width = max(1, int(tasks ** rng.uniform(0.4, 0.7)))
    return [[i - width] if i >= width else [] for i in range(tasks)]


def tangle(rng: Random, tasks: int) -> Shape:
    """Random edges, some of them repeated, and three inputs that a third of the tasks read."""
    shape: Shape = [[]]
    for i in range(1, tasks):
        inputs = [rng.randrange(i) for _ in range(rng.choice([0, 1, 1, 2, 4]))]
        shape.append(inputs + [rng.randrange(min(i, 3))] * (rng.random() < 1 / 3))
    return shape


SHAPES = (tree, stencil, shuffle, chains, tangle)


def sinks(shape: Shape) -> list[int]:
    read = {source for inputs in shape for source in inputs}
    return [task for task in range(len(shape)) if task not in read]


def depth(shape: Shape) -> int:
    depths: list[int] = []
    for inputs in shape:
        depths.append(1 + max((depths[source] for source in inputs), default=0))
    return max(depths)
