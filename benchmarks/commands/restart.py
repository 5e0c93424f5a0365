"""Large graphs run while their scheduler is killed and started again."""

import contextlib
import os
import time
from collections.abc import Iterator
from contextlib import ExitStack

from benchmarks.commands.night import analyst
from benchmarks.support import options
from benchmarks.support.processes import SPAWN, Child
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.trials import deadline
from benchmarks.workloads.graphs import Graph
from tidegraph import Client, LocalCluster, SchedulerUnavailable
from tidegraph.protocol.wire import StatusReport

_POLL_SECONDS = 0.25
_REPORT_SECONDS = 2.5  # for every worker to have sent its counters


def _statuses(client: Client) -> Iterator[tuple[float, StatusReport]]:
    while True:
        with contextlib.suppress(SchedulerUnavailable):
            report = client.status()
            yield time.time(), report
        time.sleep(_POLL_SECONDS)


def _finished(report: StatusReport) -> int:
    return report.cluster.counters["tasks finished"]


def _recovery(client: Client, epoch: int, since: float) -> Iterator[Row]:
    """Work has resumed once a new assignment has been sent, which is after every worker is back."""
    later = ((when, r) for when, r in _statuses(client) if r.driver.epoch != epoch)
    yield figure("seconds until it answers", next(later)[0] - since)
    when, report = next((when, r) for when, r in later if r.driver.sent.get("Assign"))
    yield figure("seconds until work resumes", when - since, "<=", 30)
    workers, sent, received = (
        len(report.cluster.workers),
        report.driver.sent,
        report.driver.received,
    )
    yield figure("workers by then", workers)
    yield figure("messages to each by then", sum(sent.values()) / workers)
    yield figure("messages from each by then", sum(received.values()) / workers)
    print(f"sent {sent}\nreceived {received}", flush=True)


def _progress(client: Client, seconds: float) -> Iterator[Row]:
    """For a run that is not seen to its end, and so has only the scheduler's count of reruns."""
    began, before = next(_statuses(client))
    time.sleep(seconds)
    ended, after = next(_statuses(client))
    yield figure("tasks a second since", (_finished(after) - _finished(before)) / (ended - began))
    for name in ("tasks finished", "tasks recomputed", "workers gone"):
        yield figure(f"{name}, in all", after.cluster.counters.get(name, 0))
    yield figure("longest stall since the last start, ms", 1000 * after.driver.longest_stall)


@benchmark
@options.one("--graphs", int, "10", "Each has a client process of its own.")
@options.tasks("2M")
@options.task_ms(10)
@options.one("--builders", int, "5", "Clients that may build and submit a graph at once.")
@options.one("--restarts", int, "1", "With --cluster-file, it waits for you to cause each.")
@options.one("--after", float, "20", "Seconds of work before each restart.")
@options.one("--cut-short", float, "0", "Stop this long after the restarts, with no answers.")
@options.shape
@options.workers(800)
@options.cluster_file
@options.timeout(3600)
@options.seed
def restart(
    graphs: int,
    tasks: int,
    task_ms: float,
    builders: int,
    restarts: int,
    after: float,
    cut_short: float,
    shape: str,
    workers: int,
    cluster_file: str | None,
    timeout: float,
    seed: int,
) -> Iterator[Row]:
    """Reruns are counted by the workers. On a cluster of your own, times include your delay."""
    os.environ["TIDEGRAPH_SHARE_MEMORY"] = "0"
    turn, cluster = SPAWN.Semaphore(builders), None
    with ExitStack() as stack:
        if cluster_file is None:
            cluster = stack.enter_context(LocalCluster(0, keep_state=True))
            cluster_file = str(cluster.cluster_file)
        client = stack.enter_context(Client(cluster_file))
        stack.enter_context(deadline(timeout))
        ran, began = client.status().driver.worker_counters.get("runs_finished", 0), time.time()
        blanks = [Graph(seed + i, seconds=task_ms / 1000) for i in range(graphs)]
        analysts = [
            stack.enter_context(Child(analyst, cluster_file, turn, shape, blank, tasks))
            for blank in blanks
        ]
        total = sum(each.receive() for each in analysts)
        if cluster is not None:
            cluster.add_workers(workers)
        for _ in range(restarts):
            time.sleep(after)
            since, report = next(_statuses(client))
            print(f"{_finished(report):,} of {total:,} done: restart it now", flush=True)
            if cluster is not None:
                cluster.restart_scheduler()
            else:
                for when, latest in _statuses(client):
                    if latest.driver.epoch != report.driver.epoch:
                        break
                    since, report = when, latest
            yield figure("tasks resident", sum(graph.tasks for graph in report.cluster.graphs))
            yield figure("tasks finished", _finished(report))
            yield from _recovery(client, report.driver.epoch, since)
        if cut_short:
            yield from _progress(client, cut_short)
            raise SystemExit  # which ends the analysts at once
        for each in analysts:
            each.receive()
        yield figure("seconds", time.time() - began)
        time.sleep(_REPORT_SECONDS)
        report = client.status()
    ran = report.driver.worker_counters["runs_finished"] - ran
    yield figure("tasks, every answer right", total)
    yield figure("workers lost", report.cluster.counters.get("workers gone", 0))
    yield figure("tasks run again", ran - total)
    yield figure("... as a percentage", 100 * (ran / total - 1), "<=", 2)
    yield figure("longest stall since the last start, ms", 1000 * report.driver.longest_stall)
