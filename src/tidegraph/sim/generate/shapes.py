"""Seeded graph shapes. Each gives every task's inputs, which are numbered below it."""

from collections.abc import Callable
from math import isqrt
from random import Random
from typing import Final

Shape = list[list[int]]


def tree(rng: Random, tasks: int) -> Shape:
    fan = rng.choice((2, 2, 3, 8))
    level = list(range(max(1, tasks * (fan - 1) // fan)))
    shape: Shape = [[] for _ in level]
    while len(level) > 1:
        first = len(shape)
        shape += [level[start : start + fan] for start in range(0, len(level), fan)]
        level = list(range(first, len(shape)))
    return shape


def stencil(rng: Random, tasks: int) -> Shape:
    width = rng.randint(max(1, isqrt(tasks) // 2), 2 * isqrt(tasks))
    shape: Shape = [[] for _ in range(width)]
    for layer in range(max(1, tasks // width - 1)):
        for x in range(width):
            shape.append([layer * width + y for y in (x - 1, x, x + 1) if 0 <= y < width])
    return shape


def shuffle(rng: Random, tasks: int) -> Shape:
    parts = max(1, isqrt(tasks) - 1)
    shape: Shape = [[] for _ in range(parts)]
    shape += [[source] for source in range(parts) for _ in range(parts)]
    shape += [[parts * (1 + source) + to for source in range(parts)] for to in range(parts)]
    return shape


def chains(rng: Random, tasks: int) -> Shape:
    length = rng.randint(1, min(tasks, 100))
    shape: Shape = [[task - 1] if task % length else [] for task in range(tasks)]
    if rng.random() < 0.5:
        shape.append(list(range(length - 1, tasks, length)))
    return shape


def tangle(rng: Random, tasks: int) -> Shape:
    """Random edges, mostly short, and a few inputs that many tasks read."""
    hot = [rng.randrange(1 + tasks // 3) for _ in range(rng.randint(0, 3))]
    reach = rng.choice((3, 10, tasks)) + tasks // 50
    shape: Shape = []
    for task in range(tasks):
        near = [task - rng.randint(1, reach) for _ in range(rng.randint(0, 3))]
        near += [x for x in hot if rng.random() < 0.4]
        shape.append([x for x in dict.fromkeys(near) if 0 <= x < task])
    return shape


def fans(rng: Random, tasks: int) -> Shape:
    """One task feeds many, which feed one, and so on. Some also read the layer before."""
    width = max(1, tasks // rng.randint(1, 4) - 1)
    skips = rng.random() < 0.5
    shape: Shape = [[]]
    while len(shape) < tasks:
        hub = len(shape) - 1
        shape += [[hub, hub - width + x] if skips and hub else [hub] for x in range(width)]
        shape.append(list(range(hub + 1, len(shape))))
    return shape[:-1] if len(shape) > 1 and rng.random() < 0.3 else shape


def depth_first(shape: Shape) -> Shape:
    """Renumber as the compiler does, so that each task follows its inputs closely."""
    number: dict[int, int] = {}
    read = {x for inputs in shape for x in inputs}
    pending = [(task, False) for task in reversed(range(len(shape))) if task not in read]
    while pending:
        task, expanded = pending.pop()
        if task in number:
            continue
        if expanded:
            number[task] = len(number)
        else:
            pending.append((task, True))
            pending += [(x, False) for x in reversed(shape[task]) if x not in number]
    return [[number[x] for x in shape[task]] for task in number]


SHAPES: Final[list[Callable[[Random, int], Shape]]] = [tree, stencil, shuffle, chains, tangle, fans]
