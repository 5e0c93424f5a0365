"""A very large job's page in a real browser, and what keeping it costs."""

import functools
import os
import re
import signal
import subprocess
import sys
import sysconfig
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import dask.array as da
import numpy as np
import psutil

from benchmarks.support import options
from benchmarks.support.clusters import add_user, await_workers, command, warm_cluster
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.trials import deadline, require_right, timed_get, warm_up
from benchmarks.workloads.graphs import Graph, tree
from tests.dashboard.chromium import chromium
from tests.support.waiting import eventually
from tidegraph import Client

_SETTLING_SECONDS = 2.5  # until an ended job is in the history
_REDRAW = """
    const [job, done] = arguments, began = performance.now();
    const headers = { Authorization: `Bearer ${localStorage.getItem("token")}` };
    const text = await (await fetch(`api/job?job=${job}`, { headers })).text();
    const { drawJob } = await import("./job.js"), fetched = performance.now();
    const report = JSON.parse(text);
    drawJob(report, true);
    document.body.getBoundingClientRect();
    done([text.length, fetched - began, performance.now() - fetched, report.seconds_left]);
"""


@contextmanager
def _profiled(pid: int, output: Path) -> Iterator[None]:
    spy = [Path(sysconfig.get_path("scripts"), "py-spy"), "record", "--nonblocking", "--format=raw"]
    with subprocess.Popen(
        [*spy, f"--pid={pid}", f"--output={output}"], stdout=subprocess.PIPE
    ) as p:
        try:
            yield
        finally:
            p.send_signal(signal.SIGINT)
            p.communicate()


def _share(profiles: list[Path], within: str, outside: str = "$^") -> float:
    """The percentage of busy samples whose stacks match one pattern and not the other."""
    lines = [line.rpartition(" ") for path in profiles for line in path.read_text().splitlines()]
    matching = [
        n for stack, _, n in lines if re.search(within, stack) and not re.search(outside, stack)
    ]
    return 100 * sum(map(int, matching)) / max(1, sum(int(n) for _, _, n in lines))


@benchmark
@options.tasks("2M")
@options.task_ms(20)
@options.workers(800)
@options.one("--pictures", str, "", "A folder for screenshots, profiles and the report.")
@options.timeout()
@options.seed
def job_pages(
    tasks: int, task_ms: float, workers: int, pictures: str, timeout: float, seed: int
) -> Iterator[Row]:
    """An analyst watches a tree in Chromium and asks for a flame graph. Another tries to look."""
    graph = tree(Graph(seed, seconds=task_ms / 1000), tasks)
    expected = graph.serial_answer()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="bench-")))
        kept, admin = Path(pictures or folder).absolute(), folder / "cluster.json"
        up = [sys.executable, "-m", "tidegraph", "up", f"--workers={workers}", "--http=127.0.0.1:0"]
        up += [f"--cluster-file={admin}", "--memory-limit=500MB", "--message-level=error"]
        stack.callback(stack.enter_context(subprocess.Popen(up)).terminate)
        stack.enter_context(deadline(timeout))
        eventually(admin.exists, timeout)
        ada, eve = (add_user(admin, folder, name) for name in ("ada", "eve"))
        client = stack.enter_context(Client(ada, progress=False))
        await_workers(client, workers)
        warm_up(client.get, workers)
        browser = stack.enter_context(chromium())
        browser.set_window_size(1400, 1700)

        def visit(file: str, job: str) -> None:
            browser.get(f"{command('dashboard', '--cluster-file', file).strip()}&job={job}")

        def shows(panel: str, pattern: str) -> None:
            panels = functools.partial(browser.find_elements, "id", panel)
            eventually(lambda: any(re.search(pattern, each.text) for each in panels()))

        driver = client.status().driver
        pids = [driver.pid, *list(driver.worker_pids.values())[:4]]
        profiles = [kept / f"{pid}.stacks" for pid in pids]
        with ExitStack() as profiling:
            for pid, path in zip(pids, profiles, strict=True):
                profiling.enter_context(_profiled(pid, path))
            job = client.submit(graph.tasks, graph.outputs, name="a large tree")
            visit(ada, job.id)
            shows("operations", "map")
            shows("stream", "worker")
            browser.find_element("id", "profile").click()
            shows("flames", r"\) \d+%")
            browser.save_screenshot(kept / "running.png")
            redraws = []
            while not job.done():
                redraws.append((time.time(), *browser.execute_async_script(_REDRAW, job.id)))
                time.sleep(4)
            require_right(list(job.result()) == expected)
        shows("summary", "done")
        report = job.report(kept / "report.html")
        summary = browser.find_element("id", "summary").text
        visit(eve, job.id)
        shows("job", "^there is no record of job .*, or it is not yours$")
        browser.get(report.path.as_uri())
        shows("operations", r"map\n([\d,]+) / \1")
        browser.save_screenshot(kept / "report.png")
        print(summary, file=sys.stderr)

        after = client.status().driver
        yield figure("the report, kB", report.path.stat().st_size / 1000)
        ended = float(re.search(r'"started":([\d.]+)', text := report.path.read_text())[1])
        ended += float(re.search(r'"seconds":([\d.]+)', text)[1])
        for at, *_, left in redraws:
            yield figure(f"seconds foretold, with {ended - at:.0f} left", left or 0.0)
        for column, what in enumerate(("the document, B", "its answer, ms", "redrawing, ms"), 1):
            yield figure(f"{what}, at most", float(max(row[column] for row in redraws)))
        yield figure("workers' summaries", after.received["Activity"] - driver.received["Activity"])
        yield figure("the scheduler's longest stall, ms", 1000 * after.longest_stall)
        serving = "tidegraph/dashboard/"
        yield figure(
            "scheduler's time on keeping, %", _share(profiles[:1], "/jobs/", serving), "<=", 3
        )
        yield figure("... and on serving pages, %", _share(profiles[:1], serving))
        yield figure("workers' time on keeping, %", _share(profiles[1:], "/activity.py"), "<=", 3)


@benchmark
@options.many("--tasks", options.count, "1,500k", "Tasks in each tree.")
@options.one("--total", options.count, "2k", "Small trees are repeated to make this many tasks.")
@options.workers(3)
@options.seed
def job_costs(tasks: list[int], total: int, workers: int, seed: int) -> Iterator[Row]:
    """Processor time for jobs that nobody watches, to compare between commits."""
    with warm_cluster(workers) as (cluster, client):
        groups = {"scheduler": [cluster.scheduler_pid], "workers": cluster.worker_pids}
        groups["client"] = [os.getpid()]

        def used() -> list[float]:
            return [sum(sum(psutil.Process(p).cpu_times()[:2]) for p in g) for g in groups.values()]

        for size in tasks:
            graph, jobs = tree(Graph(seed), size), max(1, total // size)
            expected, before = graph.serial_answer(), used()
            seconds = sum(timed_get(client.get, graph, expected) for _ in range(jobs))
            time.sleep(_SETTLING_SECONDS)
            spent = [seconds, *[new - old for new, old in zip(used(), before, strict=True)]]
            each = [1e6 * amount / jobs / len(graph.tasks) for amount in spent]
            yield {"tasks": size} | dict(zip(["us a task", *groups], each, strict=True))


@benchmark
@options.workers(4)
def job_progress(workers: int) -> Iterator[Row]:
    """What the bar reads, by time and by count, at each quarter of a job's real length."""
    field = da.random.default_rng(0).random((4000, 180, 360), chunks=(10, -1, -1))
    series = field.rechunk((-1, 20, 20))
    analyses = {
        "rechunk, then sort": series.map_blocks(np.sort, axis=0).map_blocks(np.sort, axis=0).max(),
        "rechunk, then quantiles": series.map_blocks(_quantiles, drop_axis=0, dtype=float).max(),
        "anomaly": (field - field.mean(axis=0)).map_blocks(np.sin).std(),
    }
    with warm_cluster(workers) as (_, client):
        for name, analysis in analyses.items():
            job, began, readings = client.submit(analysis), time.monotonic(), []
            while not job.done():
                readings.append((time.monotonic() - began, job.progress()))
                time.sleep(0.1)
            for quarter in (1, 2, 3):
                at, progress = readings[len(readings) * quarter // 4]
                yield {
                    "job": name,
                    "seconds": readings[-1][0],
                    "gone, %": 100 * at / readings[-1][0],
                    "by time, %": 100 * progress.fraction,
                    "by count, %": 100 * progress.done / progress.total,
                    "seconds foretold": progress.seconds_left or "none",
                }


def _quantiles(block: np.ndarray) -> np.ndarray:
    return sum(np.quantile(block, q, axis=0) for q in np.linspace(0.1, 0.9, 9))
