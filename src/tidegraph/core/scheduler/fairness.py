"""Whose turn it is: start-time fair queueing over users, and again over each user's graphs.

A clock advances by the slot time that its owner is given, and the lowest clock goes first. One
that has fallen behind, by being idle or new, is brought up to just behind the clock last served.
So nobody saves up credit, and a small graph has enough to run to its end at the head of the queue.

Estimates can be far too low, as when a run has to import a library. The bill then leaves a debt
that would shut its owner out for minutes, were it not for ``relieve``.
"""

from typing import Final

from tidegraph.core.scheduler.graph import Graph
from tidegraph.core.scheduler.state import SchedulerState

HEAD_START_MICROS: Final = 200_000  # for each slot
LONGEST_WAIT: Final = 10.0
ALLOWED_SLOTS: Final = 2  # a starved user's allowance is this much slot time, tick by tick
RELIEF_SHARE: Final = 0.1  # of the cluster, for all allowances together


def rank(g: Graph) -> tuple[bool, float, int, float]:
    user = g.user
    if user.allowance > 0:  # by turns, or the deepest debtor would wait behind the others
        return False, user.relieved_at, -g.submit.priority, g.clock
    return True, user.clock, -g.submit.priority, g.clock


def charge(s: SchedulerState, g: Graph, micros: int) -> None:
    """Bill an estimate when work is assigned, so that the very next choice takes it in."""
    user, head_start = g.user, HEAD_START_MICROS * s.slots
    # The front moves on whoever is served. Otherwise a stream of newcomers, each starting behind
    # it, would keep the older graphs waiting for ever.
    share = micros / max(1, len(s.runnable))
    user.clock = max(user.clock, s.user_clock - head_start)
    user.relieved = user.allowance > 0
    if user.relieved:  # out of turn, so its clock says nothing of where the front is
        user.allowance -= micros
        s.relief -= micros
        user.relieved_at = s.now
    else:
        # A long task must not carry the front past users who wait, and so erase their credit.
        s.user_clock = max(s.user_clock + min(share, HEAD_START_MICROS) / user.weight, user.clock)
        user.served_at = s.now
    user.clock += micros / user.weight
    g.clock = max(g.clock, user.graph_clock - head_start)
    user.graph_clock = max(user.graph_clock + share, g.clock)
    g.clock += micros
    g.served_at = s.now


def relieve(s: SchedulerState) -> None:
    """At each tick, help whoever has ready tasks but has long had no slot at all.

    A graph is forgiven what it owes to its own user's other graphs. A debt to other users stands,
    or hiding the length of one's tasks would pay. But the debtor may go first for a slot or two,
    while the cluster has relief to give.
    """
    for user in s.users.values():
        user.allowance = 0
    most = int(ALLOWED_SLOTS * s.tick_seconds * 1e6)
    s.relief = min(most, s.relief + int(RELIEF_SHARE * s.slots * s.tick_seconds * 1e6))
    since = s.now - LONGEST_WAIT
    for g in s.runnable.values():
        if g.served_at < since and not _is_running(g):
            g.clock = min(g.clock, g.user.graph_clock)
    for user in dict.fromkeys(g.user for g in s.runnable.values()):
        waiting = s.relief > 0 and user.served_at < since and user.clock > s.user_clock
        if waiting and not any(g.user is user and _is_running(g) for g in s.graphs.values()):
            s.counters["allowances for starved users"] += 1
            user.allowance = most


def _is_running(g: Graph) -> bool:
    return bool(g.outputs_left) and any(load.runs for load in g.loads.values())


def correct(s: SchedulerState, g: Graph, micros: int) -> None:
    """Bill or refund the difference between an estimate and what was used."""
    if g.user.relieved:
        s.relief -= micros
    g.user.clock += micros / g.user.weight
    g.clock += micros
