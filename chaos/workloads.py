"""The graphs that clients submit, each made from a seed, with what may be expected of it.

All plain graphs use the same few key names, so clients' keys collide all the time while their
values differ.
"""

import copy
import logging
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from logging.handlers import BufferingHandler
from pathlib import Path
from random import Random
from typing import Any

import dask.array as da
import numpy as np
from dask.base import compute
from dask.delayed import delayed

from chaos import history, lending, shapes, tasks
from chaos.shapes import Shape
from tidegraph import CannotRetry, Client, GraphLost, StillRunning, TaskError, at_most_once

Graph = dict[Any, tuple[Any, ...]]  # inputs come before their readers
Accept = Callable[[str], None]


@dataclass
class Workload:
    run: Callable[[Client, Accept], Any]  # calls ``accept`` with the job's id, then waits
    claims: dict[str, Any] = field(default_factory=dict)  # fields of ``Submitted``


@dataclass
class Effects:
    """Where side effects go."""

    history: str
    job: str


def serial(graph: Graph, keys: list[Any]) -> list[Any]:
    """One run without failures, in which no task can disturb another's input."""
    values: dict[Any, Any] = {}
    for key, (function, *arguments) in graph.items():
        given = [values[each] if isinstance(each, tuple) else each for each in arguments]
        values[key] = function(*(copy.deepcopy(given) if function is tasks.scribble else given))
    return [values[key] for key in keys]


def plain(graph: Graph, keys: list[Any], **claims: Any) -> Workload:
    def run(client: Client, accept: Accept) -> Any:
        job = client.submit(graph, keys)
        accept(job.id)
        return job.result()

    return Workload(run, claims)


def _checked(graph: Graph, keys: list[Any], **claims: Any) -> Workload:
    return plain(graph, keys, expected=tasks.digest(serial(graph, keys)).hex(), **claims)


def _keys(numbers: list[int]) -> list[Any]:
    return [("x", number) for number in numbers]


def _timing(rng: Random, shape: Shape, work: float) -> tuple[float, dict[str, float]]:
    """A pause for each task that adds up to at most ``work``, and the claims that follow."""
    depth = shapes.depth(shape)
    pause = min(rng.random() ** 2 * work / len(shape), 2.0 / depth)
    return pause, {"work": pause * len(shape), "span": pause * depth}


def _mixed(rng: Random, count: int, size: int, work: float) -> tuple[Graph, list[Any], Any]:
    shape = rng.choice(shapes.SHAPES)(rng, count)
    pause, claims = _timing(rng, shape, work)
    salt = rng.getrandbits(40)
    graph = {
        ("x", i): (tasks.mix, salt + i, size, pause, *_keys(inputs))
        for i, inputs in enumerate(shape)
    }
    # Some outputs have readers too.
    outputs = sorted({*shapes.sinks(shape), *rng.sample(range(len(shape)), min(2, len(shape)))})
    return graph, _keys(outputs), claims


def _sized(fewest: int, most: int, sizes: list[int], work: float) -> Callable[..., Workload]:
    def make(rng: Random, effects: Effects) -> Workload:
        count = int(fewest * (most / fewest) ** rng.random())
        graph, keys, claims = _mixed(rng, count, rng.choice(sizes), work)
        return _checked(graph, keys, **claims)

    return make


def cancel(client: Client, handles: Any, effects: Effects) -> None:
    """They are cancelled even if their workers cannot be heard, which the checker judges."""
    since = time.time()
    try:
        client.cancel(handles)
    except StillRunning as error:
        doubt = history.Unheard(time.time(), effects.job, since, str(error))
        history.append(Path(effects.history), doubt)


def _cancelled(rng: Random, effects: Effects) -> Workload:
    graph, keys, claims = _mixed(rng, rng.randint(20, 1000), rng.choice([16, 20_000]), 4)
    patience = rng.choice([0, 0.01, 0.2, 1]) * rng.random()

    def run(client: Client, accept: Accept) -> Any:
        job = client.submit(graph, keys)
        accept(job.id)
        time.sleep(patience)
        cancel(client, job, effects)
        return job.result()

    return Workload(run, _checked(graph, keys, **claims).claims | {"cancels": True})


def _failing(rng: Random, effects: Effects) -> Workload:
    graph, keys, claims = _mixed(rng, rng.randint(5, 300), rng.choice([16, 20_000]), 2)
    key, manner = rng.choice(list(graph)), rng.randrange(tasks.MANNERS)
    graph[key] = (tasks.fail, manner, *graph[key][4:])
    if manner == len(tasks.EXCEPTIONS):
        keys = list({*keys, key})  # a value that never leaves its process need not be pickled
    raises = tasks.EXCEPTIONS[manner].__name__ if manner < len(tasks.EXCEPTIONS) else ""
    return plain(graph, keys, failing=repr(key), raises=raises, **claims)


def _retried(rng: Random, effects: Effects) -> Workload:
    """A task fails for a while. It is debugged here, and its job is retried until it passes."""
    graph, keys, claims = _mixed(rng, rng.randint(5, 300), rng.choice([16, 20_000]), 2)
    expected, key = tasks.digest(serial(graph, keys)).hex(), rng.choice(list(graph))
    _, salt, size, pause, *inputs = graph[key]
    seen, keep_going = tasks.digest(serial(graph, inputs)).hex(), rng.random() < 0.5

    def run(client: Client, accept: Accept) -> Any:
        logger, heard = logging.getLogger(f"chaos.{salt}"), BufferingHandler(1 << 30)
        logger.handlers, logger.propagate = [heard], False
        graph[key] = (tasks.mix_once_mended, time.time() + 4, salt, size, pause, *inputs)
        client.forward_logging("chaos")
        job = client.submit(graph, keys, keep_going=keep_going)
        accept(job.id)
        while True:
            try:
                return job.result()
            except TaskError as error:
                if not isinstance(error, OSError):
                    raise
                said = {*error.args, *(record.getMessage() for record in heard.buffer)}
            try:
                client.recreate_error_locally(job)
            except OSError as error:
                said.update(error.args)
            assert said == {seen} and heard.buffer, "the failed task had other inputs"
            time.sleep(1)
            try:
                job.retry()
            except CannotRetry as error:  # which only a lost session or state excuses
                raise GraphLost(str(error)) from error

    return Workload(run, {"expected": expected, "work": claims["work"], "span": claims["span"] + 6})


def _sets(rng: Random, effects: Effects) -> Workload:
    shape = rng.choice([shapes.stencil, shapes.tangle])(rng, rng.randint(20, 200))
    pause, claims = _timing(rng, shape, 4)
    salt = rng.getrandbits(40)
    graph = {("x", i): (tasks.words, salt + i, pause, *_keys(s)) for i, s in enumerate(shape)}
    return _checked(graph, _keys(shapes.sinks(shape)), **claims)


def _mutating(rng: Random, effects: Effects) -> Workload:
    """Arrays and a shared literal, changed in place along chains and by several readers."""
    shape: Shape = [[], [], [], []]
    shape += [[rng.choice([i - 1, rng.randrange(i)])] for i in range(4, rng.randint(10, 80))]
    pause, claims = _timing(rng, shape, 4)
    salt, literal = rng.getrandbits(40), list(range(rng.choice([3, 3000])))
    graph: Graph = {
        ("x", 0): (tasks.mix, salt, 2048, pause),
        ("x", 1): (tasks.mix, salt, 500_000, pause),
        ("x", 2): (tasks.scribble, salt, pause, literal),
        ("x", 3): (tasks.scribble, salt + 1, pause, literal),
    }
    for i in range(4, len(shape)):
        graph["x", i] = (tasks.scribble, salt + i, pause, *_keys(shape[i]))
    return _checked(graph, _keys(sorted({0, 1, *shapes.sinks(shape)})), **claims)


def _gil(rng: Random, effects: Effects) -> Workload:
    graph: Graph = {("x", 0): (tasks.mix, rng.getrandbits(40), 100_000, 0.0)}
    graph["x", 1] = (tasks.hold_the_gil, 17, ("x", 0))  # longer than the lease
    return _checked(graph, _keys([0, 1]), work=17, span=17)


def _random(rng: Random, effects: Effects) -> Workload:
    shape = rng.choice(shapes.SHAPES)(rng, rng.randint(10, 300))
    pause, claims = _timing(rng, shape, 8)
    size = rng.choice([0, 0, 50_000])
    drawn = {0, *rng.sample(range(len(shape)), rng.randint(1, 8))}
    keys = [("draw" if i in drawn else "x", i) for i in range(len(shape))]
    graph: Graph = {}
    for i, inputs in enumerate(shape):
        start = (tasks.draw, i) if i in drawn else (tasks.carry,)
        graph[keys[i]] = (*start, size, pause, *(keys[source] for source in inputs))
    # An output is held to the end, so most random values are not outputs: they are freed early.
    outputs = sorted({*shapes.sinks(shape), *rng.sample(sorted(drawn), rng.randint(0, 1))})
    return plain(graph, [keys[i] for i in outputs], draws=len(drawn), **claims)


def _writing(rng: Random, effects: Effects) -> Workload:
    """Waves of writers store a random value. Each key's last word must be the one returned."""
    count, width, pause = rng.randint(4, 40), rng.randint(2, 8), rng.uniform(0.02, 0.15)
    source = ("draw", 0)
    graph: Graph = {source: (tasks.draw, 0, rng.choice([0, 50_000]), pause)}
    for i in range(count):
        after = [("write", i - width)] if i >= width else []
        graph["write", i] = (tasks.write, effects.history, effects.job, pause, source, *after)
    graph["x", 0] = (tasks.carry, 0, pause, source)
    keys = [key for key in graph if key != source]
    timing = {"work": pause * len(graph), "span": pause * (count // width + 2)}
    return plain(graph, keys, draws=1, writers=count, **timing)


def _once(rng: Random, effects: Effects) -> Workload:
    count, pause = rng.randint(1, 12), rng.uniform(0.02, 0.3)
    write = at_most_once(tasks.write_and_pass_on)
    graph: Graph = {("draw", 0): (tasks.draw, 0, rng.choice([0, 50_000]), pause)}
    for i in range(count):
        graph["write", i] = (write, effects.history, effects.job, pause, ("draw", 0))
    graph["x", 0] = (tasks.carry, 0, 0.5, *(("write", i) for i in range(count)))
    timing = {"work": pause * (count + 1) + 0.5, "span": 2 * pause + 0.5}
    return plain(graph, _keys([0]), draws=1, writers=count, once=True, **timing)


def _array(rng: Random) -> tuple[da.Array, float]:
    """Integers, so that the order of a sum cannot matter."""
    side, parts, pause = rng.choice([60, 300, 900]), rng.choice([2, 3, 6, 10]), rng.random() / 25
    start = rng.getrandbits(20)
    cells = da.arange(start, start + side * side, chunks=side * side // parts, dtype=np.int64)
    square = cells.reshape(side, side).rechunk(side // parts)
    return square.map_blocks(tasks.slow_block, pause, dtype=np.int64), pause * parts * parts


def _derived(rng: Random, x: da.Array) -> da.Array:
    derived: da.Array = rng.choice(
        [
            lambda: (x - x.max(axis=0)) + x.T,
            lambda: x.rechunk((-1, x.chunksize[1] // 2)).cumsum(axis=0).sum(axis=1),
            lambda: x.map_overlap(tasks.smear, depth=1, boundary="periodic", dtype=x.dtype)[::3],
            lambda: x[:, :20].T @ x,
        ]
    )()
    return derived


def _dask_array(rng: Random, effects: Effects) -> Workload:
    x, work = _array(rng)
    y = _derived(rng, x)

    def run(client: Client, accept: Accept) -> Any:
        job = client.submit(y)
        accept(job.id)
        return job.result()

    expected = tasks.digest(y.compute(scheduler="sync")).hex()
    return Workload(run, {"expected": expected, "work": work})


def _persisted(rng: Random, effects: Effects) -> Workload:
    x, work = _array(rng)
    seeds = [rng.random() for _ in range(3)]

    def run(client: Client, accept: Accept) -> Any:
        kept, answers = client.persist(x, wait=seeds[0] < 0.5), []
        for seed in seeds:
            job = client.submit(_derived(Random(seed), kept))
            accept(job.id)
            answers.append(job.result())
            time.sleep(seed)
        return answers

    answers = compute(*(_derived(Random(seed), x) for seed in seeds), scheduler="sync")
    waits = sum(seeds)
    return Workload(run, {"expected": tasks.digest(answers).hex(), "work": work, "span": waits})


def _published(rng: Random, effects: Effects) -> Workload:
    """Another user's persisted row, which this client reads once they have gone."""
    salt, width, absence = rng.getrandbits(40), rng.randint(2, 8), 2 * rng.random()
    size, mix = rng.choice([9000, 300_000]), delayed(tasks.mix)

    def run(client: Client, accept: Accept) -> Any:
        row = [mix(salt + i, size, 0.05) for i in range(width)]
        lent = lending.borrow(client, effects.job, row, absence)
        answer = client.compute(mix(salt, 16, 0.05, *lent), *lent)
        lending.give_back(client, effects.job)
        return answer

    known = [tasks.mix(salt + i, size, 0) for i in range(width)]
    expected = tasks.digest([tasks.mix(salt, 16, 0, *known), *known]).hex()
    return Workload(run, {"expected": expected, "span": 0.05 * (width + 1) + absence})


def _persisted_random(rng: Random, effects: Effects) -> Workload:
    """Three graphs read the same persisted random values, and must all see the same."""
    count, wait = rng.randint(1, 8), rng.random()
    draws = [delayed(tasks.draw)(i, 9000, 0.0, dask_key_name=f"draw-{i}") for i in range(count)]

    def run(client: Client, accept: Accept) -> Any:
        kept, answers = client.persist(draws), []
        for _ in range(3):
            job = client.submit(delayed(tasks.carry)(0, 0.05, *kept))
            accept(job.id)
            answers.append(job.result())
            time.sleep(wait)
        return answers

    return Workload(run, {"draws": count, "work": 0.15, "span": 3 * wait + 0.15})


# How often each kind is chosen, and what makes it.
KINDS: dict[str, tuple[float, Callable[[Random, Effects], Workload]]] = {
    "tiny": (12, _sized(1, 10, [16, 1024, 20_000], 0.02)),
    "small values": (12, _sized(30, 2000, [16, 1024], 6)),
    "medium values": (8, _sized(20, 400, [8192, 100_000], 6)),
    "large values": (3, _sized(8, 40, [1_000_000, 4_000_000], 4)),
    "many tasks": (3, _sized(5000, 40_000, [16], 0)),
    "random": (14, _random),
    "sets": (5, _sets),
    "mutating": (5, _mutating),
    "failing": (6, _failing),
    "retried": (4, _retried),
    "cancelled": (6, _cancelled),
    "holding the GIL": (0.2, _gil),
    "dask.array": (5, _dask_array),
    "persisted": (3, _persisted),
    "published": (3, _published),
    "persisted random": (3, _persisted_random),
    "writing": (7, _writing),
    "at most once": (5, _once),
}
WRITERS = ("writing", "at most once")


def build(kind: str, seed: int, effects: Effects) -> Workload:
    return KINDS[kind][1](Random(seed), effects)
