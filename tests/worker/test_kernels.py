"""numbagg's kernels are compiled once, by a process that has run no client's code."""

import contextlib
import errno
import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pytest

from tidegraph import Client, LocalCluster
from tidegraph.runtime.executor import kernels

numbagg = pytest.importorskip("numbagg")
pytestmark = [pytest.mark.slow, pytest.mark.compiles_ahead]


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


def compilers(cluster):
    """Those that are at work. One that only waits has not loaded numba."""
    found = []
    for pid in cluster.worker_pids:
        for child in psutil.Process(pid).children():
            with contextlib.suppress(psutil.Error):
                is_compiler = "executor.kernels" in " ".join(child.cmdline())
                if is_compiler and any("llvmlite" in x.path for x in child.memory_maps()):
                    found.append(child)
    return found


@pytest.mark.timeout(400)
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["death", "freeze"])
def test_another_worker_compiles_ahead_if_the_first_cannot(fault):
    with LocalCluster(2, memory_limit="4GB") as cluster, contextlib.ExitStack() as stack:
        marker = cluster.cluster_file.with_name("tidegraph-kernels") / "ahead"
        clients = [stack.enter_context(Client(cluster)) for _ in range(2)]

        def load():
            time.sleep(0.2)
            return __import__("numbagg") and os.getppid()

        for client in clients:
            servers = set()
            while len(servers) < 2:
                servers.update(client.gather([client.submit(load) for _ in range(4)]))
        while not ((found := compilers(cluster)) or (marker.exists() and marker.read_text())):
            time.sleep(0.05)
        time.sleep(1)  # so that the other has found it at work
        for compiler in found[:1]:
            with contextlib.suppress(psutil.NoSuchProcess):
                compiler.send_signal(fault)
        deadline = time.monotonic() + 200
        while not (marker.exists() and marker.read_text()):
            assert time.monotonic() < deadline
            time.sleep(0.1)


@pytest.mark.timeout(200)
def test_a_slow_compiler_is_waited_for(tmp_path, monkeypatch):
    """It was once given 20 s, after which the one that waited began all over again."""
    began, makers = threading.Event(), []

    def make(description):
        makers.append(description)
        began.set()
        time.sleep(22)
        return b"code"

    monkeypatch.setattr(kernels, "_compile", make)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(kernels._compile_once, tmp_path, b"median")
        began.wait()
        assert kernels._compile_once(tmp_path, b"median") == b"code"
    assert makers == [b"median"]


def test_compilers_do_not_queue_on_a_full_disk(tmp_path, monkeypatch):
    """After the first, the other three must be at work together."""
    makers, together = itertools.count(), threading.Barrier(3, timeout=60)

    def make(description):
        if next(makers):
            together.wait()
        return b"code"

    def write_bytes(path, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(kernels, "_compile", make)
    monkeypatch.setattr(Path, "write_bytes", write_bytes)
    with ThreadPoolExecutor(4) as pool:
        made = pool.map(kernels._compile_once, [tmp_path] * 4, [b"median"] * 4)
        assert list(made) == [b"code"] * 4
