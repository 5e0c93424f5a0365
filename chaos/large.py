"""The graphs of the analysts who submit only large ones.

Their tasks take no time, so each has the bare 60 seconds of promise 4 to end in.
"""

from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

from dask.bag.core import Bag

from chaos import shapes, tasks
from chaos.workloads import Accept, Effects, Graph, Workload, plain, serial
from tidegraph import Client

TASKS = 100_000
_PARTS = 16  # of a persisted graph's result
_WRITERS = 200

Start = Callable[[], tuple[Any, ...]]  # gives a task's function and its first arguments


def _mixing(rng: Random) -> Start:
    return lambda: (tasks.mix, rng.getrandbits(40), 16, 0.0)


def _carrying() -> tuple[Any, ...]:
    return tasks.carry, 0, 0.0


def _grown(
    rng: Random, count: int, name: str, start: Start, sources: list[Any]
) -> tuple[Graph, list[Any]]:
    """A graph and its sinks. Each of ``sources`` is read by 50 tasks, from anywhere in it."""
    shape = rng.choice(shapes.SHAPES)(rng, count)
    graph: Graph = {
        (name, i): (*start(), *((name, j) for j in inputs)) for i, inputs in enumerate(shape)
    }
    for source in sources * 50:
        graph[name, rng.randrange(len(shape))] += (source,)
    return graph, [(name, i) for i in shapes.sinks(shape)]


def _draws(rng: Random) -> Graph:
    return {("draw", i): (tasks.draw, i, 0, 0.0) for i in range(rng.randint(1, 8))}


def _exact(rng: Random, effects: Effects, count: int) -> Workload:
    graph, keys = _grown(rng, count, "x", _mixing(rng), [])
    return plain(graph, keys, expected=tasks.digest(serial(graph, keys)).hex())


def _writing(rng: Random, effects: Effects, count: int) -> Workload:
    """Random values spread through the graph, and are written out at all stages of it."""
    draws = _draws(rng)
    graph, keys = _grown(rng, count, "x", _carrying, list(draws))
    for i, after in enumerate(rng.sample(list(graph), _WRITERS)):
        source = rng.choice(list(draws))
        graph["write", i] = (tasks.write, effects.history, effects.job, 0.0, source, after)
        keys.append(("write", i))
    return plain(draws | graph, keys, draws=len(draws), writers=_WRITERS)


def _persisted(rng: Random, effects: Effects, count: int, *, random: bool) -> Workload:
    """One large graph is persisted, and then read by another and by a single task."""
    start, draws = (_carrying, _draws(rng)) if random else (_mixing(rng), {})
    first, sinks = _grown(rng, count, "x", start, list(draws))
    parts: Graph = {("kept", i): (*start(), *sinks[i::_PARTS]) for i in range(_PARTS)}
    first = draws | first | parts
    readers = [
        _grown(rng, count, "y", start, list(parts)),
        ({("z", 0): (*start(), *parts)}, [("z", 0)]),
    ]
    wait = rng.random() < 0.5

    def run(client: Client, accept: Accept) -> Any:
        kept = client.persist(Bag(first, "kept", _PARTS), optimize_graph=False, wait=wait)
        answers = []
        for graph, keys in readers:
            job = client.submit(dict(kept.dask) | graph, keys)
            accept(job.id)
            answers += job.result()
        return answers

    if random:
        return Workload(run, {"draws": len(draws)})
    (second, keys), (third, more) = readers
    expected = tasks.digest(serial(first | second | third, keys + more))
    return Workload(run, {"expected": expected.hex()})


# How often each kind is chosen, and what makes it.
KINDS: dict[str, tuple[float, Callable[[Random, Effects, int], Workload]]] = {
    "large": (3, _exact),
    "large, random and writing": (3, _writing),
    "large persisted": (1, partial(_persisted, random=False)),
    "large persisted random": (1, partial(_persisted, random=True)),
}
WRITERS = ("large, random and writing",)


def build(kind: str, seed: int, effects: Effects, count: int = TASKS) -> Workload:
    return KINDS[kind][1](Random(seed), effects, count)
