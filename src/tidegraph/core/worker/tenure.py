"""Keeping a slot for one client, when executors do not all fit and are slow to start again.

A turn is usually one batch. While restarts take much of the slots' time, a client keeps its slot
for several times as long as one takes, and the scheduler sends enough work for that.
"""

import math
from typing import Final

from tidegraph.core.worker.state import Lane, Slot, WorkerState
from tidegraph.protocol.control import LONGEST_TENURE
from tidegraph.protocol.names import client_of
from tidegraph.protocol.worker_io import Executed

RATIO: Final = 6
LASTS_SECONDS: Final = 60.0
_BEGINS_ABOVE, _GOES_ON_ABOVE = 0.25, 0.1  # of the slots' time
_RECENT_SECONDS: Final = 10.0
_SLOW_SECONDS: Final = 0.5  # a plain fork takes far less, and is not worth slower sharing


def current(w: WorkerState) -> float:
    return w.tenure if w.now < w.tenure_until else 0.0


def note_runs(w: WorkerState, slot: Slot, news: Executed) -> None:
    """After a restart, the first run has had to import or compile what the ended executor had."""
    lane = slot.batch[news.assignments[0]].lane
    if len(news.micros) > 1 or (slot.client_since < slot.since and not news.restarted):
        lane.usual_micros = news.micros[-1]
    if not news.restarted:
        return
    cost = w.now - slot.since - (sum(news.micros[1:]) + lane.usual_micros) / 1e6
    w.restarts = *w.restarts[1:], min(max(cost, 0.0), LONGEST_TENURE)
    cost, before = min(w.restarts), current(w)  # a long first task looks like a slow start
    w.wasted = cost + w.wasted * math.exp((w.wasted_at - w.now) / _RECENT_SECONDS)
    w.wasted_at = w.now
    share = w.wasted / _RECENT_SECONDS / w.settings.slots
    if cost >= _SLOW_SECONDS and share > (_GOES_ON_ABOVE if before else _BEGINS_ABOVE):
        tenure = min(RATIO * cost, LONGEST_TENURE)
        w.tenure, w.tenure_until = (tenure + (before or tenure)) / 2, w.now + LASTS_SECONDS


def tenant(w: WorkerState, free: list[Slot]) -> Lane | None:
    """A lane whose client is to keep one of these slots. Every user must soon have a turn too."""
    users = len({lane.user for lane in w.turns.values()})
    tenure = min(current(w), LONGEST_TENURE * w.settings.slots / users)
    clients = {slot.client for slot in free if w.now < slot.client_since + tenure}
    return next((lane for lane in w.turns.values() if client_of(lane.graph) in clients), None)
