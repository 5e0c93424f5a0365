"""Spot machines that all go together, share no folder, and keep checkpoints in a bucket."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click
import dask.array as da
import fsspec
import numpy as np

from benchmarks.support import options
from benchmarks.support.clusters import await_workers, meanwhile
from benchmarks.support.processes import signal_trees
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.slow_s3 import SlowS3, storage_options
from benchmarks.workloads.tasks import slowly
from tidegraph import Client

_SIDE = 128  # of a chunk, which so has 131 kB
_LOSSES = {"notice": 1.5, "none": 2.0}  # the most that each may take, over the calm time


def _job(name: str, chunks: int, seconds: float) -> Any:
    """Half of its time is before the step that needs all of the data, and half after."""
    data = da.random.default_rng(0).random((chunks * _SIDE, _SIDE), chunks=_SIDE)
    data = data.map_blocks(slowly, seconds, meta=data._meta)
    if name == "two-pass":
        data = data - data.mean(axis=0)
    else:
        data, seconds = data.rechunk((-1, 1)), seconds * chunks / _SIDE
    return (data.map_blocks(slowly, seconds, meta=data._meta) ** 2).sum(axis=0)


class _Pool(contextlib.ExitStack):
    def __init__(self, bucket: str, size: int) -> None:
        super().__init__()
        self.file = Path(self.enter_context(tempfile.TemporaryDirectory())) / "cluster.json"
        self.replaced, self._size = 0, size
        self._start("scheduler", f"--checkpoint-bucket={bucket}")
        while not self.file.exists():
            time.sleep(0.1)
        self._fill()

    def _start(self, *arguments: str) -> subprocess.Popen[bytes]:
        command = [sys.executable, "-m", "tidegraph", *arguments, f"--cluster-file={self.file}"]
        process = self.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        self.callback(self._kill, [process])
        return process

    def _kill(self, processes: list[subprocess.Popen[bytes]]) -> None:
        signal_trees([x.pid for x in processes if x.poll() is None], signal.SIGKILL)

    def _fill(self) -> None:
        own = "worker", "--slots=1", "--no-share-memory", "--memory-limit=1GB"
        names = (f"--machine=m{self.replaced}-{n}" for n in range(self._size))
        self._workers = [self._start(*own, name) for name in names]

    def replace(self, notice: float) -> None:
        """The new workers start only when the old ones have gone, so no value passes between."""
        deadline = time.monotonic() + notice
        for worker in self._workers if notice else ():
            worker.terminate()
        while time.monotonic() < deadline and any(x.poll() is None for x in self._workers):
            time.sleep(0.05)
        self._kill(self._workers)
        self.replaced += 1
        self._fill()


@benchmark
@options.many("--jobs", click.Choice(["two-pass", "rechunk"]), "two-pass,rechunk", "What runs.")
@options.one("--chunks", int, "200", "Of 131 kB each.")
@options.task_ms(600)
@options.one("--gap", float, "20", "Seconds between replacements.")
@options.one("--notice", float, "5", "Seconds between SIGTERM and SIGKILL.")
@options.workers(4)
@options.timeout(300)
def replaced_pool(
    jobs: list[str],
    chunks: int,
    task_ms: float,
    gap: float,
    notice: float,
    workers: int,
    timeout: float,
) -> Iterator[Row]:
    """Every worker is replaced, again and again, with notice and with none.

    The bucket is on an S3 server on loopback that answers after 20 ms.
    """

    def endure(name: str, notice: float | None) -> tuple[float, int]:
        def strike() -> None:
            while notice is not None:
                if over.wait(began + gap * (pool.replaced + 1) - time.monotonic()):
                    return
                pool.replace(notice)

        with _Pool("s3://checkpoints", workers) as pool, Client(pool.file) as client:
            await_workers(client, workers)
            over, began = threading.Event(), time.monotonic()
            with meanwhile(over, strike):
                try:
                    answer = client.submit(_job(name, chunks, task_ms / 1000)).result(timeout)
                except TimeoutError:
                    return float("inf"), pool.replaced
                seconds = time.monotonic() - began
        np.testing.assert_allclose(answer, _job(name, chunks, 0).compute(scheduler="sync"))
        return seconds, pool.replaced

    with SlowS3(0.02) as server:
        access = storage_options(server.endpoint)
        os.environ |= {f"FSSPEC_S3_{name.upper()}": value for name, value in access.items()}
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
        fsspec.filesystem("s3", **access).mkdir("checkpoints")
        for name in jobs:
            yield figure(f"{name}: calm seconds", calm := endure(name, None)[0])
            for loss, most in _LOSSES.items():
                seconds, replaced = endure(name, notice if loss == "notice" else 0)
                yield figure(f"{name}, {loss} ({replaced} pools lost): seconds", seconds)
                yield figure(f"{name}, {loss}: over the calm time", seconds / calm, "<=", most)
