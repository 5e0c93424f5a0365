"""What a graph pays for encryption, and for people watching it."""

import http.client
import ssl
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import psutil
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.support import options
from benchmarks.support.clusters import command, meanwhile, run
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.trials import warm_up
from benchmarks.workloads.graphs import SHAPES, Graph
from tidegraph import Client

_POLL_SECONDS = 2.0  # as the page does


class _Site:
    def __init__(self, cluster_file: Path, client: Client) -> None:
        self._driver = client.status().driver
        token = command("dashboard", "--token", "--cluster-file", cluster_file).strip()
        self._headers = {"Authorization": f"Bearer {token}"}

    def connect(self) -> http.client.HTTPConnection:
        address = urlsplit(self._driver.dashboard).netloc
        if pem := self._driver.dashboard_certificate:
            context = ssl.create_default_context(cadata=pem)
            return http.client.HTTPSConnection(address, context=context)
        return http.client.HTTPConnection(address)

    def get(self, connection: http.client.HTTPConnection, path: str) -> str:
        connection.request("GET", path, headers=self._headers)
        return connection.getresponse().read().decode()

    def view(self, delay: float, over: threading.Event) -> None:
        with closing(self.connect()) as connection:
            while not over.wait(delay):
                self.get(connection, "/api/overview")
                delay = _POLL_SECONDS

    def seconds_spent(self) -> float:
        with closing(self.connect()) as connection:
            families = text_string_to_metric_families(self.get(connection, "/metrics"))
        return next(f for f in families if "dashboard_cpu" in f.name).samples[0].value


@contextmanager
def _cluster(workers: int, *flags: str) -> Iterator[tuple[Client, _Site]]:
    with tempfile.TemporaryDirectory(prefix="bench-") as folder:
        path = Path(folder, "cluster.json")
        up = [sys.executable, "-m", "tidegraph", "up", f"--workers={workers}", *flags]
        # Values go over sockets, as between machines, or they would never be encrypted.
        up += [f"--cluster-file={path}", "--no-share-memory", "--http=127.0.0.1:0"]
        with subprocess.Popen([*up, "--message-level=warning"]) as process:
            try:
                while not path.exists() and process.poll() is None:
                    time.sleep(0.05)
                with Client(path, progress=False) as client:
                    warm_up(client.get, workers)
                    yield client, _Site(path, client)
            finally:
                process.terminate()


@benchmark
@options.tasks("2M")
@options.shape
@options.one("--size", options.size, "8B", "Of each value.")
@options.many("--viewers", int, "1,60", "How many dashboards are open, on an encrypted cluster.")
@options.workers()
@options.repeats(5)
@options.timeout()
@options.seed
def watching(
    tasks: int,
    shape: str,
    size: int,
    viewers: list[int],
    workers: int,
    repeats: int,
    timeout: float,
    seed: int,
) -> Iterator[Row]:
    """One graph in the clear, encrypted, and encrypted and watched, in a random order."""
    graph = SHAPES[shape](Graph(seed, size), tasks)
    expected = graph.serial_answer()
    with _cluster(workers, "--no-tls") as plain, _cluster(workers, "--tls") as encrypted:
        variants = {"plain": (*plain, 0), "encrypted": (*encrypted, 0)}
        variants |= {f"{count} watching": (*encrypted, count) for count in viewers if count}
        times: dict[str, list[float]] = {name: [] for name in variants}
        for _ in range(repeats):
            for name in graph.random.sample(list(variants), len(variants)):
                client, site, count = variants[name]
                scheduler, over = psutil.Process(client.status().driver.pid), threading.Event()
                views = [partial(site.view, _POLL_SECONDS * i / count, over) for i in range(count)]
                spent, busy = site.seconds_spent(), sum(scheduler.cpu_times()[:2])
                with meanwhile(over, over.wait, *views):
                    times[name].append(run(client, graph, timeout, expected))
                yield {
                    "variant": name,
                    "seconds": times[name][-1],
                    "scheduler's CPU, s": sum(scheduler.cpu_times()[:2]) - busy,
                    "of which HTTP, ms": 1000 * (site.seconds_spent() - spent),
                }
    medians = {name: statistics.median(seconds) for name, seconds in times.items()}
    yield figure("encrypted, over plain", medians["encrypted"] / medians["plain"])
    for name in list(variants)[2:]:
        yield figure(f"{name}, over nobody", medians[name] / medians["encrypted"], "<=", 1.03)
