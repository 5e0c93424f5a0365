"""``x = step(x).persist()`` in a loop: earlier generations are freed, and can still be remade."""

import os
import signal

import dask.array as da
import numpy as np
import pytest

from tests.support.waiting import eventually, holds_nothing
from tidegraph import Client, LocalCluster, TaskError

SHAPE, CHUNKS = (512, 256), (128, 256)
LIVE_BYTES = 8 * SHAPE[0] * SHAPE[1]


def held_bytes(client):
    return sum(graph.held_bytes for graph in client.status().cluster.graphs)


def add_one(x):
    return x + 1


def mix(x):
    """Every chunk reads every other, so that remaking one takes all that came before."""
    return x[::-1] * 0.5 + x.mean(axis=0) * 0.25 + 1


def start():
    return da.from_array(np.arange(LIVE_BYTES / 8).reshape(SHAPE), CHUNKS)


def serially(step, steps):
    x = start()
    for _ in range(steps):
        x = step(x).persist(scheduler="sync")
    return x.compute(scheduler="sync")


@pytest.mark.parametrize("wait", [True, False])
@pytest.mark.parametrize(
    ("step", "steps"),
    [(add_one, 60), (mix, 60), pytest.param(add_one, 1000, marks=pytest.mark.slow)],
)
def test_a_loop_holds_a_few_generations_and_survives_a_death(step, steps, wait):
    with LocalCluster(3, share_memory=False) as cluster, Client(cluster) as client:
        x, peak = start().persist(), 0
        for number in range(steps):
            x = client.persist(step(x), wait=wait)
            if number == steps // 2:
                busiest = max(client.status().cluster.workers, key=lambda worker: worker.finished)
                os.kill(cluster.worker_pids[busiest.worker - 1], signal.SIGKILL)
                cluster.add_workers(1)
            if wait:
                peak = max(peak, held_bytes(client))
        np.testing.assert_array_equal(x.compute(), serially(step, steps))
        assert peak < 5 * LIVE_BYTES
        eventually(lambda: held_bytes(client) < 4 * LIVE_BYTES)
        del x
        eventually(lambda: holds_nothing(client))


def test_losing_every_worker_replays_the_loop_from_its_start():
    with LocalCluster(1) as cluster, Client(cluster):
        x = start().persist()
        for _ in range(20):
            x = mix(x).persist()
        os.kill(cluster.worker_pids[0], signal.SIGKILL)
        cluster.add_workers(1)
        np.testing.assert_array_equal(x.compute(), serially(mix, 20))


def test_a_late_death_in_a_long_loop_does_not_start_it_over():
    with LocalCluster(3, share_memory=False) as cluster, Client(cluster) as client:
        x = start().persist()
        for _ in range(120):
            x = mix(x).persist()
        ran = client.status().cluster.counters["tasks finished"]
        os.kill(cluster.worker_pids[0], signal.SIGKILL)
        np.testing.assert_array_equal(x.compute(), serially(mix, 120))
        assert client.status().cluster.counters.get("tasks recomputed", 0) < ran / 4


@pytest.mark.parametrize("later_steps", [3, pytest.param(1200, marks=pytest.mark.slow)])
def test_an_error_in_a_dropped_generation_is_raised_by_the_last(client, tmp_path, later_steps):
    def fail_when_told(block):
        eventually((tmp_path / "go").exists, 170)
        raise ZeroDivisionError

    x = da.ones(2, chunks=2)
    x = client.persist(x.map_blocks(fail_when_told, meta=x._meta), wait=False)
    for _ in range(later_steps):
        x = client.persist(x + 1, wait=False)
    job = client.submit(x)
    (tmp_path / "go").touch()
    with pytest.raises(TaskError, match="fail_when_told"):
        job.result()
