"""Time the stages of one ``compute()``, from outside the engine that runs it."""

import os
import time
from collections.abc import Iterator
from contextlib import ExitStack
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from benchmarks.support.clusters import resident_bytes
from benchmarks.support.footprint import footprints
from benchmarks.support.processes import SPAWN, Child, Sampler
from benchmarks.support.references import Case
from benchmarks.support.report import Row
from tidegraph import Client

_POLL_SECONDS = 0.01
_POLL_SHARE = 0.04  # of the time so far, or on one core the watching would slow the compiling


def timed_compute(case: Case, cluster_file: object = None, local: bool = False) -> tuple[Any, Row]:
    """The answer, and where the time went. ``seconds`` leaves out building the collection.

    The stages of ``compute()`` are known only for Tidegraph, given its cluster's file, which
    must have no other work. ``compiling`` ends when the scheduler hears of the graph, and
    ``first task`` when it assigns one; both count from the call. ``executing`` is the rest.
    The peak memory is known for a ``local`` cluster, whose processes descend from this one.
    """
    start = time.monotonic()
    collection = case.build()
    row: Row = {"building": time.monotonic() - start}
    row |= dict.fromkeys(("compiling", "first task", "executing"), "-")
    with ExitStack() as stack:
        observers = []
        if cluster_file:
            over = SPAWN.Event()
            watcher = stack.enter_context(Child(_watch_start, str(cluster_file), over))
            watcher.receive()
            observers.append(watcher.pid)
        if local:
            memory = stack.enter_context(Sampler(footprints, 0.1, os.getpid(), *observers))
        Path("/proc/self/clear_refs").write_text("5")  # forget the peak so far
        built, _ = resident_bytes(os.getpid())
        start = time.monotonic()
        answer = collection.compute()
        end = time.monotonic()
        _, peak = resident_bytes(os.getpid())
        if local:
            row["peak GB"] = max(memory.stop()) / 1e9
        if cluster_file:
            over.set()
            heard, first = (min(moment, end) for moment in watcher.receive())
            row |= {"compiling": heard - start, "first task": first - start}
            row["executing"] = end - first
    return answer, row | {"seconds": end - start, "client GB": (peak - built) / 1e9}


def _watch_start(cluster_file: str, over: Event) -> Iterator[tuple[float, ...]]:
    """Yield when watching, and then the moments of a graph's arrival and first assignment."""
    with Client(cluster_file) as client:
        before = client.status().cluster
        earlier = {graph.graph for graph in before.graphs}
        yield ()
        heard, began = float("inf"), time.monotonic()
        while not over.wait(max(_POLL_SECONDS, _POLL_SHARE * (time.monotonic() - began))):
            view = client.status().cluster
            graphs = [graph for graph in view.graphs if graph.graph not in earlier]
            if graphs:
                heard = min(heard, time.monotonic())
            finished = view.counters["tasks finished"] > before.counters["tasks finished"]
            if finished or any(graph.assigned for graph in graphs):
                break
        first = time.monotonic()
    yield min(heard, first), first
