"""Sixty users' jobs of four kinds at once, on many machines, while another user works by hand."""

# mypy: allow-untyped-calls

import functools
import itertools
import math
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from multiprocessing.synchronize import Event
from pathlib import Path

import click
import psutil

from benchmarks.support import options
from benchmarks.support.census import census
from benchmarks.support.clusters import add_user
from benchmarks.support.crowd import DOUBLE, Crowd, Order, loopback, small_graphs
from benchmarks.support.fleets import census_port, dask_options, fleet_command, join, recording
from benchmarks.support.monitor import monitor
from benchmarks.support.processes import SPAWN, process_tree
from benchmarks.support.references import seconds_in_tasks
from benchmarks.support.report import Row, percentile
from benchmarks.support.trials import deadline
from benchmarks.workloads.sharing import JOBS, Shape
from tidegraph import Client, LocalCluster

_KINDS = ("anomaly", "reduction", "overlap", "rechunk")  # by rank, so a sixth is rechunked
_SMALL_EVERY = 3  # of the users, one in this many has the small chunks
_SAMPLE_BYTES = 800e6  # of each job, for the floor
_PAUSE_SECONDS = 0.5  # between small graphs
_HEADLINES = ("slots", "floor", "median_wait", "small_waits", "cpu_seconds", "seconds")


def deal(users: int, total: int, chunks: list[int], shape: Shape) -> list[Order]:
    """Sizes fall as 1/rank. ``chunks`` is the usual size of chunk, and then the small one."""
    one_map, first = math.prod(shape) * DOUBLE, total / sum(1 / (1 + n) for n in range(users))
    jobs = []
    for rank, kind in zip(range(1, users + 1), itertools.cycle(_KINDS)):
        steps = math.ceil(chunks[0 if rank % _SMALL_EVERY else -1] / one_map)
        jobs.append(Order(kind, max(1, round(first / rank / steps / one_map)), shape, steps))
    return jobs


def _work(jobs: list[Order]) -> float:
    """The tasks' processor seconds, scaled up from a serial run of the start of each kind."""

    @functools.cache
    def rate(sample: Order) -> float:
        return seconds_in_tasks(JOBS[sample.workload].build(*sample[1:], 0))[1] / sample.total_bytes

    def sample(job: Order) -> Order:
        fitting = math.ceil(job.chunks * _SAMPLE_BYTES / job.total_bytes)
        return job._replace(chunks=min(fitting, max(other.chunks for other in jobs)))

    return sum(rate(sample(job)) * job.total_bytes for job in jobs)


@contextmanager
def _small_graphs(engine: str, where: str, tls: str | None, row: Row) -> Iterator[Event]:
    start, waits = SPAWN.Event(), []
    with small_graphs(engine, where, tls, _PAUSE_SECONDS, start, SPAWN.Event(), waits):
        yield start
    answered = [seconds for _, seconds in waits if seconds is not None]
    figures = {"n": len(answered), "refused": len(waits) - len(answered), "worst": max(answered)}
    figures |= {"median": statistics.median(answered), "p99": percentile(answered, 99)}
    row["small_waits"] = figures


def _processor_seconds(cluster: LocalCluster) -> Counter[str]:
    """So far, by role. An executor that has ended counts among its worker's children."""
    roles = dict.fromkeys(cluster.worker_pids, "workers")
    roles |= {process.pid: "scheduler" for process in process_tree(cluster.scheduler_pid)}
    used: Counter[str] = Counter()
    for process in process_tree(psutil.Process(cluster.scheduler_pid).ppid()):
        with suppress(psutil.NoSuchProcess):
            times = process.cpu_times()
            used.update({roles.get(process.pid, "executors"): sum(times[:2])})
            used.update(executors=sum(times[2:4]), all=sum(times[:4]), kernel=sum(times[1:4:2]))
    return used


@contextmanager
def _processor_time(cluster: LocalCluster, row: Row) -> Iterator[None]:
    before = _processor_seconds(cluster)
    yield
    used = _processor_seconds(cluster) - before
    row["cpu_seconds"] = {role: round(seconds, 1) for role, seconds in sorted(used.items())}


def _slots_of(cluster_file: str) -> int:
    with Client(cluster_file, progress=False) as client:
        return sum(worker.slots for worker in client.status().cluster.workers)


@fleet_command
@options.one("--slots", click.IntRange(1), "1", "Of each worker, if started here or by Dask.")
@options.one("--users", click.IntRange(1), "60", "Each has a process and credentials.")
@options.one("--total", options.size, "150GB", "Size of all the users' data together.")
@options.many("--chunks", options.size, "32MB,4MB", "The usual size of chunk, and the small one.")
@options.one("--rows", int, "360", "Of a map, which has twice as many columns.")
@options.one("--begin-at", float, "0", "The Unix time given to fleet-machine as --preempt-from.")
@click.option("--issued", type=Path, help="Away from the scheduler: a folder of users' files.")
@click.option("--floor", is_flag=True, help="Afterwards, estimate the tasks' own time.")
@options.repeats(1)
@census_port
@dask_options
def fleet_shared_night(
    record: Path,
    notes: tuple[str, ...],
    workers: int,
    cluster_file: str | None,
    timeout: float,
    seed: int,
    slots: int,
    users: int,
    total: int,
    chunks: list[int],
    rows: int,
    begin_at: float,
    issued: Path | None,
    floor: bool,
    repeats: int,
    port: int | None,
    dask: str | None,
    tls: str | None,
) -> None:
    """The jobs of fleet-sharing, and rechunks, as one night. Each run appends a line.

    Without a cluster it starts one here. Time runs from a common signal, with collections built.
    """
    jobs = deal(users, total, chunks, (rows, 2 * rows))
    known: Row = {"engine": "tidegraph", "workload": "night", "workers": workers, "clients": users}
    known["bytes"] = sum(job.total_bytes for job in jobs)
    known["rechunked_bytes"] = sum(job.total_bytes for job in jobs if job.workload == "rechunk")
    with ExitStack() as stack:
        local = None
        if not (where := dask or cluster_file):
            local = stack.enter_context(LocalCluster(workers, slots=slots, share_memory=False))
            where = str(local.cluster_file)
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        with deadline(timeout):
            stack.enter_context(join(where, dask, tls, workers, known))
            known["slots"] = workers * slots if dask else _slots_of(where)
            *files, by_hand = [
                dask or (str(issued / f"{name}.json") if issued else add_user(where, folder, name))
                for name in (f"analyst-{n}" for n in range(users + 1))
            ]
            crowd = Crowd(stack, known["engine"], files, tls, seed)
            crowd.rehearse(["anomaly"], known["slots"])
        for _ in range(repeats):
            with recording(record, notes, **known) as row:
                with ExitStack() as watching, deadline(timeout):
                    crowd.prepare(jobs)
                    watching.enter_context(census(port, row) if port else loopback(row))
                    if not dask:
                        watching.enter_context(monitor(where, row))
                    start = watching.enter_context(_small_graphs(row["engine"], by_hand, tls, row))
                    if begin_at:
                        row["seconds_late"] = max(0, time.time() - begin_at)
                        time.sleep(max(0, begin_at - time.time()))
                    if local:
                        watching.enter_context(_processor_time(local, row))
                    start.set()
                    crowd.run(row)
                row["moved_bytes"] = row["sent_bytes"] - users * 2 * rows**2 * DOUBLE
                if floor:
                    row["floor"] = _work(jobs) / known["slots"]
            click.echo({key: row[key] for key in _HEADLINES if key in row})
