"""Start an engine from a name such as ``dask`` or ``dask+threads+no-queuing``.

Each engine gives a ``get`` function and is Dask's default scheduler while it runs. No one set
of flags is best for every graph: journal/benchmark-method.md has the trials.
"""

# mypy: allow-untyped-calls

import gc
import logging
import os
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache
from typing import Any

import click

from benchmarks.support.trials import Get
from benchmarks.workloads.graphs import inputs_of

DASK_SETTINGS = {
    "logging.distributed": "error",
    "distributed.worker.profile.enabled": False,
    "distributed.admin.low-level-log-length": 0,
    "distributed.admin.large-graph-warning-threshold": "1 TB",
    "distributed.admin.system-monitor.gil.enabled": False,
}
DASK_FLAGS: dict[str, dict[str, object]] = {
    "no-queuing": {"distributed.scheduler.worker-saturation": float("inf")},
    "no-balancing": {
        "distributed.scheduler.work-stealing": False,
        "distributed.scheduler.active-memory-manager.start": False,
    },
    "uvloop": {"distributed.admin.event-loop": "uvloop"},
    "always-p2p": {"array.rechunk.method": "p2p", "dataframe.shuffle.method": "p2p"},
    "no-p2p": {"array.rechunk.method": "tasks", "dataframe.shuffle.method": "tasks"},
}
_LEAN = "+subprocess+no-queuing+no-balancing"  # what "+lean" means: the best on tiny tasks
_THREADS = 4
FLAGS: dict[str, list[str]] = {
    "tidegraph": ["network", "shared"],
    "dask": [*DASK_FLAGS, "stock", "gc", "threads", "subprocess"],
    "ray": ["no-events", "no-gc", "dask-on-ray", "no-lineage"],
    "threads": [],  # Dask's own threaded scheduler, in the client's process
    "frisky": ["tcp", "threads"],
}


@dataclass(frozen=True)
class Engine:
    name: str
    workers: int
    memory: int | None = None  # bytes for each slot
    cluster_file: str | None = None  # an existing Tidegraph cluster

    def __post_init__(self) -> None:
        if self.family not in FLAGS or not set(self.flags) <= set(FLAGS[self.family]):
            raise ValueError(f"no engine {self.name!r}; the engines and their flags are {FLAGS}")

    @property
    def family(self) -> str:
        return self.name.split("+")[0]

    @property
    def flags(self) -> list[str]:
        return self.name.replace("+lean", _LEAN).split("+")[1:]

    @contextmanager
    def start(self) -> Iterator[Get]:
        yield from _STARTERS[self.family](self)


def failure(error: Exception) -> str:
    return "timeout" if isinstance(error, TimeoutError) else f"failed ({error})"


def best(results: dict[Engine, float], family: str) -> float | None:
    """The lowest figure among the variants of one engine."""
    return min((x for engine, x in results.items() if engine.family == family), default=None)


def require_finished(unfinished: list[Engine]) -> None:
    """A peer that fails or times out is a result; Tidegraph doing so is also an error."""
    if any(engine.family == "tidegraph" for engine in unfinished):
        raise click.ClickException("Tidegraph did not finish every run")


def _tidegraph(engine: Engine) -> Iterator[Get]:
    from benchmarks.support.clusters import connect

    if "network" in engine.flags:
        os.environ["TIDEGRAPH_SHARE_MEMORY"] = "0"
    options = {"share_libraries": True} if "shared" in engine.flags else {}
    with connect(engine.cluster_file, engine.workers, engine.memory, **options) as client:
        yield client.get


def _dask(engine: Engine) -> Iterator[Get]:
    import dask

    flags = engine.flags
    dask.config.set({} if "stock" in flags else DASK_SETTINGS)
    for flag in sorted(flags & DASK_FLAGS.keys()):
        dask.config.set(DASK_FLAGS[flag])
    # Imported only now because it chooses its event loop as it loads.
    import distributed

    threads = min(_THREADS, engine.workers) if "threads" in flags else 1
    if engine.workers % threads:
        raise ValueError(f"{engine.name} needs a multiple of {_THREADS} workers")
    limit = engine.memory * threads if engine.memory else 0
    options: dict[str, Any] = {
        "n_workers": engine.workers // threads,
        "threads_per_worker": threads,
        "silence_logs": logging.ERROR,
        "dashboard_address": "127.0.0.1:0",
        "scheduler_kwargs": {"dashboard": "stock" in flags},
    }
    if "subprocess" in flags:
        # Otherwise only its workers get these settings, and its scheduler runs on the defaults.
        os.environ["DASK_INTERNAL_INHERIT_CONFIG"] = dask.config.serialize(dask.config.config)
        cluster: Any = distributed.SubprocessCluster(
            host="127.0.0.1", worker_kwargs={"memory_limit": limit}, **options
        )
    else:
        cluster = distributed.LocalCluster(memory_limit=limit, **options)
    with cluster, distributed.Client(cluster) as client:
        client.wait_for_workers(options["n_workers"])
        if {"stock", "gc"}.isdisjoint(flags):
            gc.disable()
            client.run_on_scheduler(gc.disable)
            client.run(gc.freeze)
        yield client.get


def _threads(engine: Engine) -> Iterator[Get]:
    import dask.threaded

    with dask.config.set(scheduler="threads", num_workers=engine.workers):
        yield dask.threaded.get


def _frisky(engine: Engine) -> Iterator[Get]:
    """Only ever run as a black box: its licence forbids reverse engineering."""
    import dask
    import frisky

    threads = min(_THREADS, engine.workers) if "threads" in engine.flags else 1
    with (
        frisky.LocalCluster(
            n_workers=engine.workers // threads,
            threads_per_worker=threads,
            processes=True,
            transport="tcp" if "tcp" in engine.flags else "auto",
            memory_limit=engine.memory and engine.memory * threads,
            silence_summary=True,
        ) as cluster,
        cluster.get_client() as client,
        dask.config.set(scheduler=client.get),
    ):
        yield client.get


def _ray(engine: Engine) -> Iterator[Get]:
    os.environ["RAY_USAGE_STATS_ENABLED"] = "0"
    options: dict[str, Any] = {"max_retries": 0} if "no-lineage" in engine.flags else {}
    if "no-events" in engine.flags:
        os.environ["RAY_task_events_report_interval_ms"] = "0"  # noqa: SIM112
        os.environ["RAY_enable_metrics_collection"] = "0"  # noqa: SIM112
        options["enable_task_events"] = False
    if "no-gc" in engine.flags:
        gc.disable()
    import dask
    import ray

    @cache
    def remote(function: Callable[..., Any]) -> Any:
        return ray.remote(num_cpus=1, **options)(function).remote

    def native_get(graph: Any, keys: Any, **_: object) -> Any:
        submit = _submit_plain if isinstance(graph, dict) else _submit_expression
        refs = submit(graph, remote)
        return _gather(keys, lambda flat: ray.get([refs[key] for key in flat]))

    get: Get = native_get
    if "dask-on-ray" in engine.flags:
        from ray.util.dask import ray_dask_get

        get = ray_dask_get
    ray.init(
        address="local",
        num_cpus=engine.workers,
        include_dashboard=False,
        log_to_driver=False,
        logging_level=logging.ERROR,
    )
    try:
        with dask.config.set(scheduler=get):
            yield get
    finally:
        ray.shutdown()


_STARTERS = {
    "tidegraph": _tidegraph,
    "dask": _dask,
    "ray": _ray,
    "threads": _threads,
    "frisky": _frisky,
}


class _Refs(dict[Any, Any]):
    """Ray's references, each dropped with its last reader so that Ray can free the value."""

    def __init__(self, readers: Counter[Any]) -> None:
        self._readers = readers

    def read(self, key: Any) -> Any:
        self._readers[key] -= 1
        return self[key] if self._readers[key] else self.pop(key)


def _submit_plain(graph: dict[Any, Any], remote: Callable[..., Any]) -> _Refs:
    """Call each function as a Ray user would, with no Dask in between."""
    refs = _Refs(Counter(key for task in graph.values() for key in inputs_of(task)))
    for key, task in graph.items():
        inputs = inputs_of(task)
        refs[key] = remote(task[0])(*task[1 : len(task) - len(inputs)], *map(refs.read, inputs))
    return refs


def _submit_expression(expression: Any, remote: Callable[..., Any]) -> _Refs:
    from dask._task_spec import convert_legacy_graph
    from dask.core import toposort

    graph = convert_legacy_graph(dict(expression.__dask_graph__()))
    inputs = {key: list(node.dependencies) for key, node in graph.items()}
    refs = _Refs(Counter(key for keys in inputs.values() for key in keys))
    for key in toposort(graph, inputs):
        refs[key] = remote(_run_node)(graph[key], inputs[key], *map(refs.read, inputs[key]))
    return refs


def _run_node(node: Callable[..., Any], keys: list[Any], *values: Any) -> Any:
    return node(dict(zip(keys, values, strict=True)))


def _gather(keys: list[Any], fetch: Callable[[list[Any]], list[Any]]) -> list[Any]:
    if any(isinstance(key, list) for key in keys):
        return [_gather(k, fetch) if isinstance(k, list) else fetch([k])[0] for k in keys]
    return fetch(keys)
