"""Lay a status report out for a terminal."""

import sys
from collections import Counter
from typing import Final

from rich.console import Console
from rich.filesize import decimal as amount
from rich.table import Column, Table

from tidegraph.client.job_ids import format_job_id
from tidegraph.protocol.views import ClusterView, GraphView
from tidegraph.protocol.wire import StatusReport

_ROWS: Final = 20
_WORDS: Final = {"job", "user", "state", "host", "address", "reason"}  # other columns are numbers

_Row = dict[str, object]


def print_status(report: StatusReport, everything: bool) -> None:
    cluster, driver = report.cluster, report.driver
    # Names come from users, so none is read as markup; and a pipe has no width to wrap at.
    width = None if sys.stdout.isatty() else 1000
    console = Console(markup=False, emoji=False, highlight=False, width=width)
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
    if driver.stranded:
        stranded = amount(driver.stranded)
        console.print(f"The spool disk is full or failing: {stranded} waits.", style="bold red")
    for title, rows in (
        ("Graphs", [_graph(graph, driver.epoch) for graph in cluster.graphs]),
        ("Users", _users(cluster)),
        ("Workers", _workers(cluster)),
        ("Recently gone", _deaths(cluster)),
    ):
        if rows:
            shown = rows if everything else rows[:_ROWS]
            console.print(f"\n{title}", style="bold")
            console.print(_table(shown))
            if len(shown) < len(rows):
                console.print(f"... and {len(rows) - len(shown)} more, which --all shows.")


def _table(rows: list[_Row]) -> Table:
    columns = [
        Column(name, justify="left" if name in _WORDS else "right", overflow="fold")
        for name in rows[0]
    ]
    table = Table(*columns, box=None, pad_edge=False, header_style="dim")
    for row in rows:
        table.add_row(*map(str, row.values()))
    return table


def _graph(graph: GraphView, epoch: int) -> _Row:
    return {
        "job": format_job_id(epoch, graph.graph),
        "user": graph.user,
        "state": graph.state,
        "tasks": f"{graph.tasks:,}",
        "done": f"{100 * graph.done // max(graph.tasks, 1)}%",
        "redone": f"{graph.recomputed:,}",
        "held": amount(graph.held_bytes),
        "age": _duration(graph.age),
    }


def _users(cluster: ClusterView) -> list[_Row]:
    return [
        {
            "user": user.user,
            "weight": f"{user.weight:g}",
            "graphs": user.graphs,
            "slot time": _duration(user.busy_seconds),
        }
        for user in sorted(cluster.users, key=lambda user: -user.busy_seconds)
        if user.graphs or user.busy_seconds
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
