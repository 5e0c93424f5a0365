"""Telling a restarted scheduler what it may have missed. See ``core.scheduler.safety.restart``."""

from collections.abc import Iterator
from typing import Final

from tidegraph.core.worker.state import ASKING, ENDED, MEMORY, NEVER, WorkerState
from tidegraph.protocol.control import (
    Failed,
    Finished,
    Holdings,
    Inventory,
    MayStart,
    Ping,
    Returned,
    Unreachable,
)
from tidegraph.protocol.worker_io import Rejoined

_PINGS_TO_SETTLE: Final = 3  # by the last of which the scheduler has had two ticks to sync its log


def remember(w: WorkerState) -> None:
    """Keep this step's reports of runs that have ended."""
    w.recent.extend((w.now, report) for report in _endings(w))


def _endings(w: WorkerState) -> Iterator[Finished | Failed | Returned]:
    for report in w.reports:
        if isinstance(report, Finished | Failed | Returned):
            yield report
        elif isinstance(report, Unreachable):
            yield from report.returned


def settle(w: WorkerState, ping: Ping) -> None:
    """Forget the reports that the scheduler has had for long enough."""
    w.heard.append(ping.heard)
    if len(w.heard) >= _PINGS_TO_SETTLE:
        w.settled = max(w.settled, w.heard.pop(0))
        while w.recent and w.recent[0][0] < w.settled:
            w.recent.popleft()


def on_rejoined(w: WorkerState, _: Rejoined) -> None:
    w.heard, w.stopping, w.report_by = [], [], NEVER
    holdings = {graph: Holdings(graph, [], [], [], False) for graph in w.lanes}
    for run in w.runs.values():
        holdings[run.lane.graph].runs.append(run.name)
    for graph, lane in w.lanes.items():
        for name, value in lane.owned.items():
            (holdings[graph].here if value.state >= MEMORY else holdings[graph].coming).append(name)
    for run in (run for slot in w.slots for run in slot.batch.values() if run.state == ENDED):
        graph = run.lane.graph
        holdings.setdefault(graph, Holdings(graph, [], [], [], False)).stopping = True
    reports = [report for _, report in w.recent] + list(_endings(w))
    w.reports.append(
        Inventory(w.now, w.status, list(w.peers), w.settled, reports, list(holdings.values()))
    )
    asking = [run for run in w.runs.values() if run.state == ASKING]
    w.reports += [MayStart(run.lane.graph, [run.task], [run.name]) for run in asking]
