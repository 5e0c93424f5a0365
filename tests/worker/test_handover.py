"""Segments reach an executor as descriptors, a limited number with each message."""

import fcntl
import os
import sys

import cloudpickle
import numpy as np
import pytest

from tests.support.loops import on_loop, until
from tests.worker.rig import Bench
from tidegraph.runtime.executor.messages import MOST_ATTACHED

cloudpickle.register_pickle_by_value(sys.modules[__name__])


def open_segments():
    """How each of this process's descriptors for a segment was opened."""
    modes = []
    for entry in list(os.scandir("/proc/self/fd")):
        if os.path.exists(entry.path) and "tidegraph-value" in os.readlink(entry.path):
            modes.append(fcntl.fcntl(int(entry.name), fcntl.F_GETFL) & os.O_ACCMODE)
    return modes


@pytest.mark.parametrize("count", [1, *range(MOST_ATTACHED - 9, MOST_ATTACHED + 2, 2), 500])
@on_loop
async def test_any_number_of_inputs_arrive_read_only_and_no_descriptor_is_left(count):
    def read(arrays):
        return [int(array[-1]) for array in arrays], open_segments().count(os.O_RDONLY)

    made = {("x", i): (np.full, 9000, i) for i in range(count)}
    async with Bench() as bench:
        graph = bench.load({**made, "read": (read, list(made))})
        await bench.run(graph, made)
        assert (await bench.run(graph, ["read"]))["read"] == (list(range(count)), count)
        assert os.O_RDONLY not in await bench.call(open_segments)
        await until(lambda: os.O_RDONLY not in open_segments())


@on_loop
async def test_freed_pages_are_lent_again_only_to_the_same_client():
    async with Bench() as bench:
        pool, graph = bench.store.pool, bench.load({"x": (np.ones, 200_000)}, client=1)
        await bench.run(graph)
        bench.store.delete([graph.names["x"]])
        for client, has_pages in ((2, False), (1, True)):
            spares = pool.lend(client, 8)
            assert any(size for _, size in spares) == has_pages
            pool.take_back(spares)
