"""Many seeds, on many cores, until enough transitions have been made or a run has failed."""

import multiprocessing
from collections import deque
from collections.abc import Callable, Generator
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import closing
from itertools import count
from typing import Final

from tidegraph.sim.run import Results, run_seed

_SEEDS_PER_RESTART: Final = 4  # one in so many is run again with a scheduler that crashes
_SEEDS_PER_BATCH: Final = 8
_BATCHES_PER_JOB: Final = 8  # in flight, so that one large run does not leave the others idle


def simulate(
    seed: int = 0,
    transitions: int = 0,
    jobs: int = 1,
    progress: Callable[[Results], None] | None = None,
) -> Results:
    """Run ``seed``, ``seed + 1`` and so on: at least one, and no more than are needed.

    Runs are added up in order of seed, so the results do not depend on ``jobs``.
    """
    total = Results()
    with closing(_runs(seed, jobs if transitions else 1)) as runs:
        for results in runs:
            total.add(results)
            if progress is not None:
                progress(total)
            if total.failures or total.transitions >= transitions:
                break
    return total


def _run(seed: int) -> Results:
    results = run_seed(seed)
    if seed > 0 and not seed % _SEEDS_PER_RESTART:
        results.add(run_seed(-seed))
    return results


def _run_batch(first: int) -> list[Results]:
    return [_run(seed) for seed in range(first, first + _SEEDS_PER_BATCH)]


def _runs(seed: int, jobs: int) -> Generator[Results, None, None]:
    if jobs == 1:
        yield from map(_run, count(seed))
    pool = ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn"))
    pending: deque[Future[list[Results]]] = deque()
    try:
        for first in count(seed, _SEEDS_PER_BATCH):
            pending.append(pool.submit(_run_batch, first))
            if len(pending) == jobs * _BATCHES_PER_JOB:
                yield from pending.popleft().result()
    finally:
        pool.shutdown(cancel_futures=True)
