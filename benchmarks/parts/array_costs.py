"""Where an analysis's processor time goes: ``python -m benchmarks.parts.array_costs 1 anomaly``.

Each line has the seconds that it took, and the processor seconds of the serial run's tasks. Then
come those of the executors and of the workers, as user + system. Last are the megabytes at the
peak: in all, and those of the executors, of shared memory, and of the cluster's other processes.
"""

import os
import threading
import time
from contextlib import ExitStack
from functools import partial

import click
import numpy as np
import psutil

from benchmarks.support.clusters import meanwhile
from benchmarks.support.footprint import footprints, unshared
from benchmarks.support.references import FULL_SIZE, Case, prepare, stored
from benchmarks.workloads.analyses import ANALYSES
from benchmarks.workloads.inputs import Inputs
from tidegraph import Client, LocalCluster


def _spent(groups: list[list[psutil.Process]]) -> np.ndarray:
    return np.array([np.sum([p.cpu_times()[:2] for p in group], axis=0) for group in groups])


def _note_peak(peak: list[float], cluster: LocalCluster, slots: int, over: threading.Event) -> None:
    root = psutil.Process(cluster.scheduler_pid).parent()
    assert root is not None
    processes = [root, *root.children(recursive=True)]
    for total in footprints(root.pid):
        if total > peak[0]:
            sizes = sorted([unshared(process.pid) for process in processes], reverse=True)
            executors = sum(sizes[:slots])
            peak[:] = total, executors, total - sum(sizes), sum(sizes) - executors
        if over.wait(0.1):
            return


@click.command()
@click.argument("chunk_mb", type=float)
@click.argument("workloads", nargs=-1)
@click.option("--scale", default=0.25)
@click.option("--workers", default=4)
@click.option("--slots", default=1, help="With several, a worker's executors share libraries.")
def main(chunk_mb: float, workloads: list[str], scale: float, workers: int, slots: int) -> None:
    for library in ("OMP", "OPENBLAS", "NUMBA"):  # or idle threads spin in the serial runs
        os.environ[f"{library}_NUM_THREADS"] = "1"
    inputs = stored(Inputs.sized(scale * FULL_SIZE, int(chunk_mb * 1e6)))
    cases = [Case(ANALYSES[name], inputs) for name in workloads]
    prepare(cases)
    with ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(workers, slots=slots, memory_limit=slots * 3e9))
        if slots > 1:  # a worker preloads what its first client imported, once it has a second
            with Client(cluster, progress=False):
                cases[0].warm_up(workers * slots)
        stack.enter_context(Client(cluster, progress=False))
        for case in cases:
            case.warm_up(workers * slots)
            collection = case.build()
            parents = list(map(psutil.Process, cluster.worker_pids))
            groups = [[child for parent in parents for child in parent.children()], parents]
            before, peak, over = _spent(groups), [0.0], threading.Event()
            with meanwhile(over, partial(_note_peak, peak, cluster, workers * slots, over)):
                start = time.monotonic()
                answer = collection.compute()
                seconds = time.monotonic() - start
            costs = [f"{user:.1f}+{system:.1f}" for user, system in _spent(groups) - before]
            costs += [f"{size / 1e6:.0f}" for size in peak]
            case.check(answer)
            print(f"{case.name[:9]} {seconds:.2f} {case.reference().work:.1f}", *costs, flush=True)


if __name__ == "__main__":
    main()
