"""numbagg's kernels are compiled once, by a process that has run no client's code."""

import time

import numpy as np
import pytest

from tidegraph import Client, LocalCluster

numbagg = pytest.importorskip("numbagg")
pytestmark = pytest.mark.slow


def reduce(fastmath=False):
    """The results of each kind of kernel, and whether numba compiled anything here."""
    import numbagg
    from numba.core import event

    if fastmath:
        numbagg.decorators._FASTMATH = {"reassoc"}
    data = np.random.default_rng(0).random((3, 1000), np.float32)
    with event.install_recorder("numba:run_pass") as passes:
        results = [
            numbagg.nanmean(data, axis=1),
            numbagg.nanmax(data, axis=1),
            numbagg.move_mean(data, window=5, min_count=1),
            numbagg.group_nansum(data, np.arange(1000) % 7, axis=1),
        ]
    return [result.tobytes() for result in results], bool(passes.buffer)


def test_clients_share_kernels_but_not_a_clients_settings():
    expected, _ = reduce()
    with LocalCluster(1, memory_limit="4GB") as cluster, Client(cluster) as first:
        first.submit(lambda: __import__("numbagg").__version__).result()
        with Client(cluster) as careless:
            assert careless.submit(reduce, True).result()[1]
        with Client(cluster) as second:
            assert second.submit(reduce).result() == (expected, False)
        assert first.submit(reduce).result() == (expected, False)


def test_the_slowest_kernel_is_compiled_before_any_task_asks():
    data = np.arange(15, dtype=np.float32).reshape(5, 3)
    with LocalCluster(1, memory_limit="4GB") as cluster, Client(cluster) as first:
        folder = cluster.cluster_file.with_name("tidegraph-kernels")
        first.submit(lambda: __import__("numbagg").__version__).result()
        with Client(cluster) as second:
            second.submit(int).result()
            while not (folder / "ahead").exists() or not (folder / "ahead").read_text():
                time.sleep(0.1)
            before = set(folder.iterdir())
            median = second.submit(lambda: __import__("numbagg").nanmedian(data, axis=0))
            assert median.result().tolist() == [6, 7, 8]
            assert set(folder.iterdir()) == before
