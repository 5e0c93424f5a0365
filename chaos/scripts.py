"""The work of those who use futures, resources, loops of persists, datasets and detached jobs."""

import contextlib
import getpass
import itertools
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any, TypeVar

from dask.base import annotate
from dask.delayed import delayed

from chaos import environments, shapes, tasks, workloads
from chaos.workloads import Accept, Effects, Workload
from tidegraph import (
    Client,
    Future,
    FutureCancelled,
    GraphLost,
    SchedulerUnavailable,
    TaskError,
    as_completed,
    at_most_once,
)

CLUSTER_FILE = Path()  # of this process's clients
_KEPT_BYTES = 9000  # a future's value of this size stays on its worker
_KEEP_SECONDS = 3600
_NUMBERS = itertools.count()
_T = TypeVar("_T")


def _gated(client: Client, accept: Accept, submit: Callable[[Future], _T]) -> _T:
    """Make calls that all wait for a first one. If that is accepted, none may be refused later."""
    gate = client.submit(tasks.carry, 0, 0.3)
    futures = submit(gate)
    early = not gate.done()
    gate.result()
    if early:
        accept(repr(gate))
    return futures


def _calls(rng: Random, effects: Effects) -> Workload:
    """A graph of calls, most of whose futures are dropped at once."""
    shape = rng.choice(shapes.SHAPES)(rng, rng.randint(5, 60))
    salt, pause = rng.getrandbits(40), rng.random() / 20
    sizes = [rng.choice([16, _KEPT_BYTES, 200_000]) for _ in shape]

    def build(call: Callable[..., Any], gate: Any) -> list[Any]:
        made: list[Any] = []
        for i, inputs in enumerate(shape):
            made.append(
                call(tasks.mix, salt + i, sizes[i], pause, gate, *(made[j] for j in inputs))
            )
        return [made[i] for i in shapes.sinks(shape)]

    def run(client: Client, accept: Accept) -> Any:
        return client.gather(_gated(client, accept, lambda gate: build(client.submit, gate)))

    expected = tasks.digest(build(lambda f, *given: f(*given), tasks.carry(0, 0))).hex()
    timing = {"work": pause * len(shape), "span": pause * shapes.depth(shape) + 0.3}
    return Workload(run, {"expected": expected, "whole": True, **timing})


def _random_calls(size: int) -> Callable[[Random, Effects], Workload]:
    """The client and a chain of readers must see one value of each draw. Small ones cannot fail."""

    def make(rng: Random, effects: Effects) -> Workload:
        count, links, pause = rng.randint(1, 8), rng.randint(2, 8), rng.random() / 3

        def run(client: Client, accept: Accept) -> Any:
            def submit(gate: Future) -> list[Future]:
                names = (f"draw-{next(_NUMBERS)}" for _ in itertools.count())
                made = [
                    client.submit(tasks.draw, i, size, pause * i / count, gate, key=next(names))
                    for i in range(count)
                ]
                for _ in range(links):
                    made.append(client.submit(tasks.carry, 0, pause, made[-1], *made[:count]))
                return made

            futures = _gated(client, accept, submit)
            return [future.result() for future in futures] + client.gather(futures)

        timing = {"work": pause * (count + links), "span": pause * (links + 1) + 0.3}
        return Workload(run, {"draws": count, "whole": True, "stable": not size, **timing})

    return make


def _item(salt: int, size: int, pause: float, model: object) -> object:
    return tasks.mix(salt, size, pause, model) if salt % 97 else tasks.fail(0)


def _map(rng: Random, effects: Effects) -> Workload:
    """Calls that read scattered data. Those that raise or are cancelled take no other with them."""
    count, start = rng.choice([30, 300, 3000]), rng.getrandbits(40)
    salts, size = range(start, start + count), rng.choice([16, _KEPT_BYTES])
    pause, model = rng.uniform(0, 4) / count, tasks.mix(start, 300_000, 0)
    cancelled = set(rng.sample(salts, 5))

    def run(client: Client, accept: Accept) -> Any:
        fixed = {"size": size, "pause": pause, "model": client.scatter(model)}
        futures = dict(zip(client.map(_item, salts, **fixed), salts, strict=True))
        workloads.cancel(client, [x for x, salt in futures.items() if salt in cancelled], effects)
        outcomes: dict[int, object] = {}
        for future in as_completed(futures):
            try:
                outcomes[futures[future]] = future.result()
            except FutureCancelled:
                outcomes[futures[future]] = "cancelled"
            except TaskError as error:
                if not isinstance(error, ValueError):
                    raise
                outcomes[futures[future]] = "raised"
        return [outcomes[salt] for salt in salts]

    expected = [
        "cancelled" if x in cancelled else _item(x, size, 0, model) if x % 97 else "raised"
        for x in salts
    ]
    return Workload(run, {"expected": tasks.digest(expected).hex(), "work": pause * count})


def _calls_once(rng: Random, effects: Effects) -> Workload:
    count, pause = rng.randint(1, 8), rng.uniform(0.02, 0.4)
    write = at_most_once(tasks.write_and_pass_on)

    def run(client: Client, accept: Accept) -> Any:
        def submit(gate: Future) -> list[Future]:
            source = client.submit(tasks.draw, 0, 0, 0.0, gate)
            keys = [("write", next(_NUMBERS)) for _ in range(count)]
            given = effects.history, effects.job, pause, source
            return [source, *(client.submit(write, *given, key=key) for key in keys)]

        return client.gather(_gated(client, accept, submit))

    claims = {"draws": 1, "writers": count, "once": True, "whole": True, "stable": True}
    return Workload(run, claims | {"work": pause * count, "span": pause + 0.3})


def _equipped(rng: Random, effects: Effects) -> Workload:
    """Tasks that need their worker's one GPU. A first graph of them may be cancelled as it runs."""
    salt, count, pause = rng.getrandbits(40), rng.randint(2, 10), rng.uniform(0.01, 0.2)
    patience, use = rng.choice([0, rng.random()]), delayed(tasks.use_gpu)
    sources = [delayed(tasks.mix)(salt + i, 20_000, 0.0) for i in range(count)]
    with annotate(resources={"GPU": 1}):
        doomed = [use(effects.history, effects.job, 2.0, i) for i in range(2)]
        used = [use(effects.history, effects.job, pause, source) for source in sources]

    def run(client: Client, accept: Accept) -> Any:
        first = client.submit(doomed) if patience else None
        try:
            job = client.submit(used)
            accept(job.id)
            time.sleep(patience)
        finally:
            workloads.cancel(client, [first] if first else [], effects)
        return job.result()

    expected = tasks.digest([tasks.mix(salt + i, 20_000, 0) for i in range(count)]).hex()
    return Workload(run, {"expected": expected, "span": pause * count + patience})


def _threaded(rng: Random, effects: Effects) -> Workload:
    """Tasks of one core and of two, whose values show how many threads they had."""
    shape = rng.choice(shapes.SHAPES)(rng, rng.randint(5, 30))
    salt, pause = rng.getrandbits(40), rng.random() / 10
    made: list[Any] = []
    known: list[Any] = []
    for i, inputs in enumerate(shape):
        with annotate(cores=(cores := rng.choice([1, 2]))):
            given = salt + i - cores, 20_000, pause, *(made[j] for j in inputs)
            made.append(delayed(tasks.mix_on_threads)(*given))
        known.append(tasks.mix(salt + i, 20_000, 0, *(known[j] for j in inputs)))

    def run(client: Client, accept: Accept) -> Any:
        job = client.submit([made[i] for i in shapes.sinks(shape)])
        accept(job.id)
        return job.result()

    expected = tasks.digest([known[i] for i in shapes.sinks(shape)]).hex()
    return Workload(run, {"expected": expected, "span": pause * len(shape)})


def _loop(rng: Random, effects: Effects) -> Workload:
    """Each step is persisted, and the one before dropped."""
    salt, width, steps = rng.getrandbits(40), rng.randint(2, 6), rng.randint(3, 12)

    def advance(mix: Callable[..., Any], step: int, row: list[Any]) -> list[Any]:
        return [mix(salt + step, 20_000, 0.05, row[i], row[i - 1]) for i in range(width)]

    def run(client: Client, accept: Accept) -> Any:
        row: list[Any] = list(range(width))
        for step in range(steps):
            row = client.persist(advance(delayed(tasks.mix), step, row))
        return client.compute(*row)

    known: list[Any] = list(range(width))
    for step in range(steps):
        known = advance(tasks.mix, step, known)
    return Workload(run, {"expected": tasks.digest(known).hex(), "span": 0.05 * steps * width})


def _insisting(attempt: Callable[[], _T]) -> _T:
    while True:
        try:
            return attempt()
        except SchedulerUnavailable:
            time.sleep(0.2)


class _Detaching:
    """Has another workload's graph detached by a client that then closes, and collected later."""

    def __init__(self, collector: Client, absence: float) -> None:
        self._collector, self._absence = collector, absence

    def submit(self, graph: Any, keys: Any) -> "_Detaching":
        modules = [Path(__file__).parent]
        with Client(CLUSTER_FILE, modules=modules, progress=False, default=False) as own:
            self.id: str = own.submit(graph, keys, detach=True, keep=_KEEP_SECONDS).id
        return self

    def result(self) -> Any:
        time.sleep(self._absence)
        job = _insisting(lambda: self._collector.job(self.id))
        try:
            return job.result()
        finally:
            job.cancel()


def _own_environment(rng: Random, effects: Effects) -> Workload:
    """A client whose environment has a version of a library that no other has. Some are pinned."""
    version, need = rng.getrandbits(30), rng.choice([{}, {"site": 1}])
    inner = workloads.build("small values", rng.getrandbits(48), effects)

    class Submitting:
        def __init__(self, client: Client) -> None:
            self._client = client

        def submit(self, graph: workloads.Graph, keys: list[Any]) -> Any:
            call = tasks.mix_with, environments.LIBRARY
            graph = {key: (*call, salt - version, *rest) for key, (_, salt, *rest) in graph.items()}
            with annotate(resources=need):
                return _insisting(lambda: self._client.submit(graph, keys))

    def run(_: Client, accept: Accept) -> Any:
        with tempfile.TemporaryDirectory(dir=Path(effects.history).parent / "tmp") as folder:
            options: Any = {"modules": [Path(__file__).parent], "progress": False, "default": False}
            prefix = environments.make(Path(folder), version)
            with Client(CLUSTER_FILE, environment=prefix, **options) as own:
                submitting: Any = Submitting(own)
                return inner.run(submitting, accept)

    return Workload(run, inner.claims)


def _detached(kind: str) -> Callable[[Random, Effects], Workload]:
    def make(rng: Random, effects: Effects) -> Workload:
        inner, absence = workloads.build(kind, rng.getrandbits(48), effects), 3 * rng.random()

        def run(client: Client, accept: Accept) -> Any:
            detaching: Any = _Detaching(client, absence)
            return inner.run(detaching, accept)

        span = inner.claims["span"] + absence
        return Workload(run, inner.claims | {"span": span, "whole": True})

    return make


def _published(rng: Random, effects: Effects) -> Workload:
    """Another user persists a row, lends it and closes. This client then reads it."""
    salt, width, absence = rng.getrandbits(40), rng.randint(2, 8), 3 * rng.random()
    size, name = rng.choice([_KEPT_BYTES, 300_000]), f"row of {effects.job}"

    def connect() -> Client:
        modules = [Path(__file__).parent]
        return Client(CLUSTER_FILE, modules=modules, progress=False, default=False, user="lender")

    def run(client: Client, accept: Accept) -> Any:
        with contextlib.closing(connect()) as lender:
            row = [delayed(tasks.mix)(salt + i, size, 0.05) for i in range(width)]
            lender.publish_dataset(row, name=name, readers=getpass.getuser())
        time.sleep(absence)
        try:
            lent = _insisting(lambda: client.get_dataset(name, owner="lender"))
        except KeyError as error:  # which only a lost state excuses
            raise GraphLost(str(error)) from error
        answer = client.compute(delayed(tasks.mix)(salt, 16, 0.05, *lent), *lent)
        with contextlib.closing(connect()) as lender, contextlib.suppress(KeyError):
            lender.unpublish_dataset(name)
        return answer

    known = [tasks.mix(salt + i, size, 0) for i in range(width)]
    expected = tasks.digest([tasks.mix(salt, 16, 0, *known), *known]).hex()
    return Workload(run, {"expected": expected, "span": 0.05 * (width + 1) + absence})


# How often each kind is chosen, and what makes it.
KINDS: dict[str, tuple[float, Callable[[Random, Effects], Workload]]] = {
    "calls": (4, _calls),
    "small random calls": (2, _random_calls(0)),
    "large random calls": (3, _random_calls(_KEPT_BYTES)),
    "map": (2, _map),
    "calls at most once": (2, _calls_once),
    "resources": (2, _equipped),
    "own environment": (1, _own_environment),
    "several cores": (1, _threaded),
    "loop of persists": (1, _loop),
    "published dataset": (2, _published),
    "detached": (1, _detached("medium values")),
    "detached, random": (2, _detached("random")),
    "detached, writing": (1, _detached("writing")),
    "detached, at most once": (1, _detached("at most once")),
}
WRITERS = (
    "calls at most once",
    "resources",
    "own environment",
    "detached, writing",
    "detached, at most once",
)


def build(kind: str, seed: int, effects: Effects) -> Workload:
    return KINDS[kind][1](Random(seed), effects)
