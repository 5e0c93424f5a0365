"""The annotation ``cores``, on a real cluster."""

import os
import subprocess
import sys
import time

import dask
import dask.array as da
import numpy as np
import pytest

from tidegraph import Client, GraphError, LocalCluster, UnmetResourcesWarning

SUMS = """
import numba, numpy as np, threadpoolctl

@numba.njit(parallel=True)
def total(n):
    s = 0.0
    for i in numba.prange(n):
        s += 1.0 / (i + 1)
    return s

x = np.random.default_rng(0).random(1_000_000)
blas = {library["num_threads"] for library in threadpoolctl.threadpool_info()}
answer = numba.get_num_threads(), blas, total(1_000_000).hex(), (x @ x).hex()
"""


@pytest.fixture(scope="module")
def client():
    with LocalCluster(1, slots=3) as cluster, Client(cluster) as own:
        yield own


def sums():
    exec(SUMS, names := {})
    return names["answer"]


@pytest.mark.slow
def test_the_answer_is_that_of_a_serial_run_on_as_many_threads(client):
    with dask.annotate(cores=3):
        future = client.submit(sums)
    variables = os.environ | dict.fromkeys(["NUMBA_NUM_THREADS", "OMP_NUM_THREADS"], "3")
    program = f"import numpy, threadpoolctl; threadpoolctl.threadpool_limits(3){SUMS}print(answer)"
    serial = subprocess.check_output([sys.executable, "-c", program], env=variables, text=True)
    assert future.result() == eval(serial)
    assert future.result()[:2] == (3, {3})


def test_only_the_annotated_step_has_threads(client):
    def note(block):
        return block * 10 + int(os.environ["OMP_NUM_THREADS"])

    x = da.zeros(4, chunks=1).map_blocks(note, dtype=float)
    for cores in (2, 3):
        with dask.annotate(cores=np.int64(cores)):
            x = x.map_blocks(note, dtype=float)
    assert (x.map_blocks(note, dtype=float).compute() == 1231).all()


def test_it_takes_as_many_slots(client):
    def span(cores):
        began = time.monotonic()
        time.sleep(0.02)
        return began, time.monotonic(), cores

    futures = []
    for cores in [2, 1, 3, 1] * 2:
        with dask.annotate(cores=cores):
            futures += client.map(span, [cores] * 5)
    spans = client.gather(futures)
    assert max(sum(n for a, b, n in spans if a <= began < b) for began, _, _ in spans) == 3


def test_more_than_any_worker_has_is_said(client):
    with dask.annotate(cores=4):
        future = client.submit(abs, -1)
    with pytest.warns(UnmetResourcesWarning, match="4 cores.*--slots 4") as caught:
        while not caught.list:
            with pytest.raises(TimeoutError):
                future.result(0.2)
    future.cancel()


@pytest.mark.parametrize("cores", [0, -1, 1.5, "2", float("inf")])
def test_what_is_no_count_is_refused(client, cores):
    with dask.annotate(cores=cores), pytest.raises(GraphError, match="whole number"):
        dask.delayed(abs)(1).compute()
