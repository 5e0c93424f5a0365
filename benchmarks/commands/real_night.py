"""The lab's night: many users' analyses at once, of uneven sizes, on workers that come and go."""

# mypy: allow-untyped-calls

import itertools
import os
import random
import statistics
import threading
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, replace
from functools import partial
from multiprocessing.synchronize import Event
from typing import Any

import click

from benchmarks.support import options
from benchmarks.support.clusters import meanwhile
from benchmarks.support.dask_cluster import DaskCluster, security
from benchmarks.support.engines import DASK_FLAGS, DASK_SETTINGS, Engine, failure
from benchmarks.support.footprint import footprints
from benchmarks.support.preemption import Preemption, hold_memory
from benchmarks.support.processes import SPAWN, Child, ChildError, Sampler
from benchmarks.support.references import FULL_SIZE, Case, prepare, stored
from benchmarks.support.report import Row, benchmark, figure, percentile
from benchmarks.support.trials import warm_up
from benchmarks.workloads.analyses import ANALYSES
from benchmarks.workloads.inputs import Inputs
from tidegraph import Client, LocalCluster

# The part of the record that each user reads, in turn: a few users bring most of the work.
SHARES = (1 / 16, 1 / 32, 1 / 4, 1 / 32, 1 / 8, 1 / 16, 1, 1 / 32, 1 / 16, 1 / 8, 1 / 32)
_LAST_SHOWN = 3  # of the analyses, as they ended
_SECONDS_TO_REPORT = 60
ENGINES = ["tidegraph", "dask", "dask+no-p2p"]
_BALLAST = 0.8  # of a worker's memory limit


@dataclass(frozen=True)
class Night:
    cases: list[Case]  # one for each user
    workers: int
    memory: int
    gap: float
    timeout: float
    seed: int
    keep_state: bool


def mix(users: int, workloads: list[str], records: list[Inputs], seed: int) -> list[Case]:
    """Deal analyses, chunk sizes and shares of the record evenly among the users."""
    kinds = list(itertools.product(workloads, records))
    random.Random(seed).shuffle(kinds)
    dealt = zip(range(users), itertools.cycle(kinds), itertools.cycle(SHARES))
    return [
        Case(ANALYSES[name], replace(inputs, share=share, reader=user))
        for user, (name, inputs), share in dealt
    ]


def _connect(engine: str, cluster_file: str, user: str, tls: str | None = None) -> Any:
    """Dask's ``cluster_file`` may be its scheduler's address instead."""
    if engine == "tidegraph":
        return Client(cluster_file, user=user, progress=False)
    import dask

    dask.config.set(DASK_SETTINGS)
    for flag in Engine(engine, 0).flags:
        dask.config.set(DASK_FLAGS[flag])
    import distributed

    if "://" in cluster_file:
        return distributed.Client(cluster_file, timeout=120, security=security(tls))
    return distributed.Client(scheduler_file=cluster_file, timeout=120)


def analyse(
    engine: str, cluster_file: str, case: Case, start: Event, tls: str | None = None
) -> Iterator[float]:
    """Yield when ready, and then the moment at which the right answer came."""
    case.miniature(1).build()  # for its imports
    with _connect(engine, cluster_file, f"analyst-{case.inputs.reader}", tls):
        yield 0
        start.wait()
        answer = case.build().compute()
        ended = time.monotonic()
    case.check(answer)
    yield ended


def _squeeze(client: Any, size: int, over: threading.Event) -> None:
    key = f"ballast-{uuid.uuid4()}"
    submit = client.submit if isinstance(client, Client) else partial(client.get, sync=False)
    job = submit({key: (hold_memory, size)}, key)
    while not job.done() and not over.wait(0.2):
        pass
    job.cancel()


def _run(engine: str, faulty: bool, night: Night) -> Iterator[Row]:
    with ExitStack() as stack:
        cluster: LocalCluster | DaskCluster = stack.enter_context(
            LocalCluster(
                night.workers,
                memory_limit=night.memory,
                share_memory=False,
                keep_state=night.keep_state,
            )
            if engine == "tidegraph"
            else DaskCluster(night.workers, night.memory)
        )
        cluster_file = str(cluster.cluster_file)
        client = stack.enter_context(_connect(engine, cluster_file, "memory-hog"))
        warm_up(client.get, night.workers)
        start = SPAWN.Event()
        analysts = [
            stack.enter_context(Child(analyse, engine, cluster_file, case, start))
            for case in night.cases
        ]
        for analyst in analysts:
            analyst.receive()
        memory = stack.enter_context(Sampler(footprints, 2, os.getpid()))
        ballast = int(_BALLAST * night.memory)
        faults: Preemption = Preemption(
            cluster, night.seed, lambda: _squeeze(client, ballast, faults.over)
        )
        live: list[int] = []
        actions = [partial(faults.count_live, live), *[partial(faults.run, night.gap)] * faulty]
        yield {}
        began = time.monotonic()
        start.set()
        waits, unfinished = {}, 0
        with meanwhile(faults.over, *actions):
            for case, analyst in zip(night.cases, analysts, strict=True):
                try:
                    left = max(0.0, began + night.timeout - time.monotonic())
                    waits[case] = analyst.receive(left) - began
                except TimeoutError:
                    unfinished += 1
                except ChildError as error:
                    click.echo(f"an analysis failed on {engine}: {error}", err=True)
        for case in sorted(waits, key=waits.__getitem__)[-_LAST_SHOWN:]:
            click.echo(f"  {waits[case]:.0f} s: {case.path().stem}", err=True)
        # An analysis that was cut off counts as if it had ended then.
        seconds = [*waits.values(), *[night.timeout] * unfinished]
        yield {
            "makespan": max(seconds),
            "failed": len(analysts) - len(seconds),
            "unfinished": unfinished,
            "median wait": statistics.median(seconds),
            "p90 wait": percentile(seconds, 90),
            "live slots": statistics.fmean(live) / night.workers,
            "faults": faults.faults.total(),
            "peak GB": max(memory.stop()) / 1e9,
        }
        if unfinished:
            raise SystemExit  # which ends the analysts at once


def measure(engine: str, faulty: bool, night: Night) -> Row:
    try:
        with Child(_run, engine, faulty, night) as child:
            child.receive(night.timeout)
            return child.receive(night.timeout + _SECONDS_TO_REPORT)
    except (TimeoutError, ChildError) as error:
        return {"makespan": failure(error)}


def _verdicts(complete: dict[tuple[str, str], Row]) -> Iterator[Row]:
    for (engine, weather), row in complete.items():
        if engine == "tidegraph" and (rival := complete.get(("dask", weather))):
            target = (">=", 1.5) if weather == "faulty" else ()
            speed = rival["makespan"] / row["makespan"]
            yield figure(f"{weather}: speed against Dask", speed, *target)
        if weather == "faulty" and (calm := complete.get((engine, "calm"))):
            cost = row["makespan"] * row["live slots"] / calm["makespan"]
            target = ("<=", 1.3) if engine == "tidegraph" else ()
            yield figure(f"{engine}: faulty over calm, on the live slots", cost, *target)


@benchmark
@options.many("--engines", click.Choice(ENGINES), "tidegraph,dask", "What to run on.")
@options.many("--nights", click.Choice(["calm", "faulty"]), "calm,faulty", "Which to run.")
@options.one("--users", int, "60", "Client processes, with one analysis each.")
@options.many("--workloads", click.Choice(list(ANALYSES)), ",".join(ANALYSES), "The mix.")
@options.chunks
@options.scale
@options.one("--memory", options.size, "2GB", "Memory limit for each worker.")
@options.one("--gap", float, "5", "Seconds from the start of one fault to the next.")
@click.option("--keep-state", is_flag=True, help="Keep what a restart needs, to see what it costs.")
@options.workers()
@options.timeout(1800)
@options.seed
@options.refresh
def real_night(
    engines: list[str],
    nights: list[str],
    users: int,
    workloads: list[str],
    chunks: list[int],
    scale: float,
    memory: int,
    gap: float,
    keep_state: bool,
    workers: int,
    timeout: float,
    seed: int,
    refresh: bool,
) -> Iterator[Row]:
    """Sixty users' analyses at once, while workers die, pause, rejoin and drain."""
    with ProcessPoolExecutor(len(chunks), SPAWN) as pool:
        records = list(pool.map(stored, [Inputs.sized(scale * FULL_SIZE, size) for size in chunks]))
    cases = mix(users, workloads, records, seed)
    night = Night(cases, workers, memory, gap, timeout, seed, keep_state)
    prepare(night.cases, refresh)
    floor = sum(case.reference().work for case in night.cases) / workers
    complete = {}
    for engine, weather in itertools.product(engines, nights):
        row = measure(engine, weather == "faulty", night)
        if row.get("failed") == row.get("unfinished") == 0:
            complete[engine, weather] = row
        yield {"engine": engine, "night": weather, "users": users, "floor": floor, **row}
    yield from _verdicts(complete)
    if "tidegraph" in engines and any(("tidegraph", each) not in complete for each in nights):
        raise click.ClickException("Tidegraph did not finish every analysis")
