"""Dask distributed as separate processes, which can be killed, frozen and given notice.

Run as a module, this is one worker.
"""

# mypy: allow-untyped-calls

import asyncio
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, Self

import dask

from benchmarks.support.engines import DASK_SETTINGS
from benchmarks.support.processes import signal_tree

_SETTINGS = {
    **DASK_SETTINGS,
    "logging.distributed": "critical",
    # By default Dask blames a task for the third death, and waits five minutes on a frozen worker.
    "distributed.scheduler.allowed-failures": 100,
    "distributed.scheduler.worker-ttl": "30s",
}


class DaskCluster:
    """Workers of one thread each. As on a preempted machine, there is no nanny to restart one."""

    def __init__(self, workers: int, memory: int) -> None:
        self._folder = tempfile.TemporaryDirectory(prefix="bench-")
        self._memory = memory
        self._workers: list[subprocess.Popen[bytes]] = []
        self.cluster_file = Path(self._folder.name, "scheduler.json")
        arguments = ["--host=127.0.0.1", "--port=0", "--no-dashboard", "--dashboard-address=:0"]
        self._scheduler = _start(
            "distributed.cli.dask_scheduler", f"--scheduler-file={self.cluster_file}", *arguments
        )
        self.add_workers(workers)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for process in (*self._workers, self._scheduler):
            if process.poll() is None:
                signal_tree(process.pid, signal.SIGKILL)
                process.wait()
        self._folder.cleanup()

    @property
    def address(self) -> str:
        return str(json.loads(self.cluster_file.read_text())["address"])

    @property
    def worker_pids(self) -> list[int]:
        return [worker.pid for worker in self._workers if worker.poll() is None]

    def add_workers(self, count: int = 1, *, wait: bool = True) -> list[int]:
        new = [_start(__name__, self.cluster_file, self._memory) for _ in range(count)]
        self._workers += new
        if wait:
            import distributed

            with distributed.Client(scheduler_file=self.cluster_file, set_as_default=False) as c:
                c.wait_for_workers(len(self.worker_pids))
        return [worker.pid for worker in new]


def environment() -> dict[str, str]:
    """For a scheduler's process or a worker's."""
    with dask.config.set(_SETTINGS):
        settings = dask.config.serialize(dask.config.config)
    # The second is what a nanny would have set, so that freed memory is given back.
    inherited = {"DASK_INTERNAL_INHERIT_CONFIG": settings, "MALLOC_TRIM_THRESHOLD_": "65536"}
    return os.environ | inherited


def _start(module: str, *arguments: object) -> subprocess.Popen[bytes]:
    return subprocess.Popen([sys.executable, "-m", module, *map(str, arguments)], env=environment())


def security(tls: str | None) -> Any:
    """``tls`` is a file with a self-signed certificate and its key, which every party has."""
    import distributed

    roles = ("client", "worker", "scheduler")
    files = {f"tls_{role}_{part}": tls for role in roles for part in ("cert", "key")}
    return tls and distributed.Security(require_encryption=True, tls_ca_file=tls, **files)


async def _work(scheduler: str, memory: int, tls: str | None = None) -> None:
    """``scheduler`` is its address, or on one machine its file."""
    import distributed

    where: dict[str, Any] = {"scheduler_file": scheduler, "host": "127.0.0.1"}
    if "://" in scheduler:
        where = {"scheduler_ip": scheduler, "security": security(tls)}
    async with distributed.Worker(nthreads=1, memory_limit=memory, **where) as worker:
        # Dask's own command would exit on SIGTERM without handing over its data.
        asyncio.get_running_loop().add_signal_handler(
            signal.SIGTERM, lambda: asyncio.ensure_future(worker.close_gracefully())
        )
        await worker.finished()


if __name__ == "__main__":
    asyncio.run(_work(sys.argv[1], int(sys.argv[2]), *sys.argv[3:]))
