"""Lay a status report out for a terminal."""

import sys
from collections import Counter
from datetime import datetime
from typing import Final

from rich.console import Console
from rich.filesize import decimal as amount
from rich.table import Column, Table

from tidegraph.cli.messages import printable
from tidegraph.protocol.job_ids import format_job_id
from tidegraph.protocol.reports import JobSummary, Usage
from tidegraph.protocol.resources import format_resources
from tidegraph.protocol.views import ClusterView, DatasetView, GraphView, RunView
from tidegraph.protocol.wire import StatusReport

ROWS: Final = 20
_WORDS: Final = {"job", "name", "user", "task", "state", "host", "address", "reason", "limited by"}

_Row = dict[str, object]
TaskKeys = dict[tuple[int, int], str]
"""The names of tasks, by graph and number."""


def print_status(report: StatusReport, keys: TaskKeys, everything: bool) -> None:
    cluster, driver = report.cluster, report.driver
    console = _console()
    states = Counter(worker.state for worker in cluster.workers)
    workers = ", ".join(f"{count} {state}" for state, count in sorted(states.items()))
    graphs = sum(user.graphs for user in cluster.users)
    slots = sum(worker.slots for worker in cluster.workers)
    console.print(
        f"Scheduler at {driver.address}, up {_duration(driver.uptime)}, "
        f"using {amount(driver.memory)}."
    )
    console.print(f"Workers: {workers or 'none'}. Slots: {slots}. Graphs: {graphs}.")
    if driver.log_error:
        console.print(f"Event log: {driver.log_error}", style="bold red")
    if driver.state_error:
        console.print(f"State folder: {driver.state_error}", style="bold red")
    if driver.checkpoint_error:
        console.print(f"Checkpoints on storage: {driver.checkpoint_error}", style="bold red")
    for graph in [graph for graph in cluster.graphs if graph.unsaved][:ROWS]:
        job = format_job_id(driver.origin, graph.graph)
        console.print(
            f"The results of job {job} are not on disk: {graph.unsaved}", style="bold red"
        )
    if driver.stranded:
        stranded = amount(driver.stranded)
        console.print(f"The spool disk is full or failing: {stranded} waits.", style="bold red")
    for sentence in driver.lacking:
        console.print(f"Taking no task: {sentence}.", style="bold red")
    for gap, exposed in driver.unconfined.items():
        where = f"{len(exposed)} workers, such as" if exposed[1:] else "worker"
        console.print(f"Not confined: on {where} {exposed[0]}, tasks can {gap}.", style="bold red")
    for reason, blind in driver.unwatched.items():
        where = f"{len(blind)} workers, such as" if blind[1:] else "worker"
        console.print(
            f"Files are not watched on {where} {blind[0]} ({reason}). Analysts' own code is "
            "refused there. Allow ptrace, or give up the promises about files by --allow-untraced.",
            style="bold red",
        )
    for title, rows in (
        ("Graphs", [_graph(graph, driver.origin) for graph in cluster.graphs]),
        ("Failed, and can be retried", [_failed(x, driver.origin) for x in cluster.failed]),
        ("Running", [_run(run, driver.origin, keys) for run in cluster.running]),
        ("Datasets", [_dataset(dataset, driver.origin) for dataset in cluster.datasets]),
        ("Users", _users(cluster)),
        ("Workers", _workers(cluster)),
        ("Recently gone", _deaths(cluster)),
    ):
        if rows:
            shown = rows if everything else rows[:ROWS]
            console.print(f"\n{title}", style="bold")
            console.print(_table(shown))
            if len(shown) < len(rows):
                console.print(f"... and {len(rows) - len(shown)} more, which --all shows.")


def print_jobs(jobs: list[JobSummary]) -> None:
    rows: list[_Row] = [
        {
            "job": job.job,
            "name": job.name,
            "user": job.user,
            "state": job.state,
            "started": f"{datetime.fromtimestamp(job.started):%Y-%m-%d %H:%M}",
            "took": _duration(job.seconds),
            "tasks": f"{job.tasks:,}",
            "slot time": _duration(job.slot_seconds),
            "limited by": job.limit,
        }
        for job in jobs
    ]
    _console().print(_table(rows) if rows else "There have been no jobs.")


def print_usage(usage: list[Usage]) -> None:
    rows: list[_Row] = [
        {
            "day": each.day,
            "user": each.user,
            "jobs": f"{each.jobs:,}",
            "tasks": f"{each.tasks:,}",
            "slot time": _duration(each.slot_seconds),
        }
        for each in usage
    ]
    _console().print(_table(rows) if rows else "There has been no usage.")


def _console() -> Console:
    # Names come from users, so none is read as markup; and a pipe has no width to wrap at.
    width = None if sys.stdout.isatty() else 1000
    return Console(markup=False, emoji=False, highlight=False, width=width)


def _table(rows: list[_Row]) -> Table:
    columns = [
        Column(name, justify="left" if name in {*_WORDS, "readers"} else "right", overflow="fold")
        for name in rows[0]
    ]
    table = Table(*columns, box=None, pad_edge=False, header_style="dim")
    for row in rows:
        table.add_row(*(printable(str(cell)) for cell in row.values()))
    return table


def _graph(graph: GraphView, origin: int) -> _Row:
    return {
        "job": format_job_id(origin, graph.graph),
        "name": graph.name,
        "user": graph.user,
        "state": graph.state + "".join(f", lacks {format_resources(x)}" for x in graph.unmet_needs),
        "tasks": f"{graph.tasks:,}",
        "done": f"{100 * graph.done // max(graph.tasks, 1)}%",
        "redone": f"{graph.recomputed:,}",
        "held": amount(graph.held_bytes),
        "slot time": _duration(graph.busy_seconds),
        "at risk": _at_risk(graph),
        "age": _duration(graph.age),
    }


def _dataset(dataset: DatasetView, origin: int) -> _Row:
    return {
        "name": dataset.name,
        "user": dataset.user,
        "readers": ", ".join(dataset.readers) or "nobody else",
        "state": "lost" if dataset.is_lost else "kept" if dataset.is_whole else "partly lost",
        "size": amount(dataset.size),
        "job": format_job_id(origin, dataset.graph),
    }


def _failed(graph: GraphView, origin: int) -> _Row:
    row = _graph(graph, origin)
    kept = {"failed": f"{graph.failed_tasks:,}", "kept for": _duration(graph.retry_seconds)}
    kept["by"] = "any client" if graph.detached else "its own client only"
    return {name: row[name] for name in ("job", "name", "user", "tasks", "done", "held")} | kept


def _at_risk(graph: GraphView) -> str:
    """The slot time since the last checkpoint, which is the most that a loss should undo."""
    if graph.state == "done":
        return ""
    return _duration(graph.exposed_seconds) + " (too costly to copy)" * graph.cuts_too_costly


def _run(run: RunView, origin: int, keys: TaskKeys) -> _Row:
    return {
        "job": format_job_id(origin, run.graph),
        "user": run.user,
        "task": keys.get((run.graph, run.task), f"number {run.task}"),
        "worker": run.worker,
        "age": _duration(run.seconds),
    }


def _users(cluster: ClusterView) -> list[_Row]:
    return [
        {
            "user": user.user,
            "weight": f"{user.weight:g}",
            "graphs": user.graphs,
            "running": f"{user.running} of {user.slot_cap}" if user.slot_cap else user.running,
            "held": amount(user.held_bytes)
            + f" of {amount(user.memory_cap)}" * bool(user.memory_cap),
            "slot time": _duration(user.busy_seconds),
        }
        for user in sorted(cluster.users, key=lambda user: -user.busy_seconds)
        if user.graphs or user.busy_seconds or user.slot_cap or user.memory_cap
    ]


def _workers(cluster: ClusterView) -> list[_Row]:
    """Those in trouble come first, since not all may be shown."""
    return [
        {
            "worker": worker.worker,
            "address": worker.address,
            "state": worker.state,
            "assigned": f"{worker.assigned:,}",
            "finished": f"{worker.finished:,}",
            "memory": f"{amount(worker.memory)} of {amount(worker.memory_limit)}",
            "spilled": amount(worker.spilled) if worker.spilled else "",
        }
        for worker in sorted(cluster.workers, key=lambda w: (w.state == "active", w.worker))
    ]


def _deaths(cluster: ClusterView) -> list[_Row]:
    return [
        {
            "worker": death.worker,
            "address": death.address,
            "ago": _duration(cluster.now - death.time),
            "values lost": f"{death.lost_values:,}",
            "runs lost": f"{death.lost_runs:,}",
            "reason": death.reason,
        }
        for death in reversed(cluster.deaths)
    ]


def _duration(seconds: float) -> str:
    if seconds < 60:
        return f"{seconds:.1f} s"
    hours, minutes = divmod(int(seconds) // 60, 60)
    return f"{hours} h {minutes} min" if hours else f"{minutes} min {int(seconds) % 60} s"
