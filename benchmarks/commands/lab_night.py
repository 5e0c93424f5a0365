"""The main job: sixty analysts' night, on one machine or on many, and where its time goes."""

# mypy: allow-untyped-calls

import os
import signal
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import click

from benchmarks.support import account, analysts, gauges, options
from benchmarks.support.cache import cache_folder
from benchmarks.support.clusters import add_user
from benchmarks.support.crowd import small_graphs
from benchmarks.support.fleets import dask_options
from benchmarks.support.gauges import Watched, note
from benchmarks.support.night_notes import Night
from benchmarks.support.processes import SPAWN, Child
from benchmarks.support.report import Row
from benchmarks.support.trials import deadline
from benchmarks.workloads.lab import KINDS, Job, deal
from tidegraph import LocalCluster

_SHOWN = {"show_default": True}
_sections = options.many(
    "--show", click.Choice(account.SECTIONS), ",".join(account.SECTIONS), "The tables to print."
)
_profile = click.option("--profile", is_flag=True, help="Sample the executors' stacks.")


def _start_cluster(
    stack: ExitStack, engine: str, workers: int, slots: int, memory: int | None
) -> tuple[str, list[Watched]]:
    if engine == "dask":
        from benchmarks.support.dask_cluster import DaskCluster

        theirs = stack.enter_context(DaskCluster(workers * slots, (memory or 0) // slots))
        watched = [Watched(f"worker {pid}", pid, 1, False, True) for pid in theirs.worker_pids]
        return theirs.address, watched
    ours = LocalCluster(workers, slots=slots, memory_limit=memory, share_memory=False)
    stack.enter_context(ours)
    watched = [Watched(f"worker {n}", pid, slots, False) for n, pid in enumerate(ours.worker_pids)]
    return str(ours.cluster_file), [*watched, Watched("scheduler", ours.scheduler_pid, 0, False)]


def _run(jobs: list[Job], users: list[Child[Row]], plan: analysts.Plan, file: Path) -> None:
    rows = [user.receive() for user in users]
    plan.over.set()
    for job, user, row in zip(jobs, users, rows, strict=True):
        about = {"name": job.name, "kind": job.kind, "bytes": job.field.nbytes}
        note(file, "job", **about, reads=job.reads, writes=job.writes, **row, **user.receive())


@click.command("lab-night", context_settings=_SHOWN)
@options.one("--total", options.size, "80GB", "Size of all the users' data together.")
@options.one("--users", click.IntRange(1), "60", "Each has a process and credentials.")
@options.many("--kinds", click.Choice(KINDS), ",".join(KINDS), "The analyses to deal.")
@options.one("--seed", click.IntRange(0), "2", "Deals the kinds and dtypes, and draws the data.")
@options.many("--chunks", options.size, "32MB,4MB", "The usual size of chunk, and the small one.")
@options.one("--rows", click.IntRange(6), "360", "Of a map, which has twice as many columns.")
@click.option("--storage", type=Path, help="A folder for Zarr that all see. Default: the cache.")
@click.option("--no-zarr", is_flag=True, help="Every job makes its data, and none writes.")
@click.option("--whole", is_flag=True, help="Hold every cell to a serial run's, not a sample.")
@click.option("--prepare", is_flag=True, help="Only make the serial answers and the stores.")
@click.option("--cold", is_flag=True, help="Do not rehearse on tiny maps first.")
@options.one("--engine", click.Choice(["tidegraph", "dask"]), "tidegraph", "If started here.")
@options.one("--workers", click.IntRange(1), "3", "To start here, or that the cluster has.")
@options.one("--slots", click.IntRange(1), "8", "Of each worker.")
@click.option("--memory", type=options.size, help="Of each worker that is started here.")
@options.cluster_file
@dask_options
@click.option("--issued", type=Path, help="A folder of users' files, from analyst-0.json on.")
@click.option("--part", type=(int, int), help="Be part I of N. Part 0 watches until SIGUSR1.")
@options.one("--begin-at", float, "0", "The Unix time at which all parts submit.")
@options.one("--pause", float, "0.25", "Seconds between small graphs.")
@click.option("--notes", type=Path, help="Keep the notes in this file, for lab-table.")
@_profile
@_sections
@options.timeout(900)
def lab_night(**given: Any) -> None:
    """Run the night, check every answer, and print where the time went.

    Time runs from a common signal, with the collections built, to the last answer.
    """
    o = SimpleNamespace(**given)
    jobs = deal(o.users, o.total, o.chunks, o.rows, o.kinds, o.seed, not o.no_zarr)
    part, parts = o.part or (1, 1)
    jobs, watches = jobs[part - 1 :: parts] if part else [], not (o.part and part)
    storage, engine = o.storage or cache_folder(), "dask" if o.dask else o.engine
    with ProcessPoolExecutor(len(os.sched_getaffinity(0)), SPAWN) as pool:
        undone = [job for job in jobs if not analysts.is_prepared(job, storage, o.whole)]
        list(pool.map(partial(analysts.prepare, storage=storage, whole=o.whole), undone))
    if o.prepare:
        return
    folder = tempfile.TemporaryDirectory(prefix="bench-")
    file = o.notes or Path(folder.name, "notes")
    file.write_text("")
    with folder:
        with ExitStack() as stack, deadline(o.timeout):
            start, over, watchers = SPAWN.Event(), SPAWN.Event(), []
            if not (where := o.dask or o.cluster_file):
                rates = gauges.probe(o.workers * o.slots)
                inlet = stack.enter_context(gauges.stack_inlet()) if o.profile else None
                where, watched = _start_cluster(stack, engine, o.workers, o.slots, o.memory)
                watchers.append((gauges.watch, file, watched, rates, inlet, over))
            if watches and engine == "tidegraph":
                watchers.append((gauges.watch_scheduler, file, where, over))

            def credentials(rank: int) -> str:
                if engine == "dask":
                    return str(where)
                name = f"analyst-{rank}"
                if o.issued:
                    return str(o.issued / f"{name}.json")
                return add_user(where, Path(folder.name), name)

            with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
                by_hand, *files = threads.map(credentials, [0, *(job.rank for job in jobs)])
            rehearsed = 0 if o.cold else max(16, 2 * o.workers * o.slots)
            asks_why = o.profile and engine == "tidegraph"
            plan = analysts.Plan(engine, o.tls, storage, o.whole, rehearsed, asks_why, start, over)
            users = [
                stack.enter_context(Child(analysts.analyst, job, theirs, plan))
                for job, theirs in zip(jobs, files, strict=True)
            ]
            for child in [*users, *(stack.enter_context(Child(*each)) for each in watchers)]:
                child.receive()
            waits: list[tuple[float, float | None]] = []
            with ExitStack() as timing:
                if watches:
                    small = small_graphs(engine, by_hand, o.tls, o.pause, start, over, waits)
                    timing.enter_context(small)
                time.sleep(max(2 * gauges.PERIOD, o.begin_at - time.time()))
                note(file, "start", time=time.time(), engine=engine, seed=o.seed, whole=o.whole)
                start.set()
                if not part:
                    signal.signal(signal.SIGUSR1, lambda *_: None)
                    signal.pause()
                _run(jobs, users, plan, file)
            note(file, "small graphs", waits=waits)
        if jobs and not o.part:
            click.echo(account.describe(Night.read([file]), o.show))


@click.command("lab-machine", context_settings=_SHOWN)
@click.option("--notes", type=Path, required=True, help="The file to append to.")
@options.one("--slots", click.IntRange(0), "0", "Of the worker; 0 for a scheduler.")
@options.one("--name", str, socket.gethostname(), "This machine's, in the tables.")
@click.option("--dask", is_flag=True, help="The worker runs tasks in its own process.")
@_profile
@click.argument("command", nargs=-1, required=True)
def lab_machine(
    notes: Path, slots: int, name: str, dask: bool, profile: bool, command: tuple[str, ...]
) -> None:
    """Time this machine, and then run COMMAND, a worker or a scheduler, and take notes on it."""
    rates = gauges.probe(slots) if slots else {}
    inlet = gauges.stack_inlet() if profile else None
    watched = Watched(name, subprocess.Popen(command).pid, slots, True, dask)
    list(gauges.watch(notes, [watched], rates, inlet, SPAWN.Event()))


@click.command("lab-table", context_settings=_SHOWN)
@_sections
@click.option("--link", type=options.size, help="Bytes a second. Default: the most that were seen.")
@click.argument("notes", type=Path, nargs=-1, required=True)
def lab_table(show: list[str], link: int | None, notes: tuple[Path, ...]) -> None:
    """Print where one night's time went, from the NOTES of lab-night and of each lab-machine."""
    click.echo(account.describe(Night.read(notes, link), show))
