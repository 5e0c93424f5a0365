"""Whose turn it is: start-time fair queueing over users, and again over each user's graphs.

A clock advances by the slot time that its owner is given, and the lowest clock goes first. One
that has fallen behind, by being idle or new, is brought up to just behind the clock last served.
So nobody saves up credit, and a small graph has enough to run to its end at the head of the queue.
"""

from typing import Final

from tidegraph.core.scheduler.graph import Graph
from tidegraph.core.scheduler.state import SchedulerState

HEAD_START_MICROS: Final = 200_000  # for each slot
LONGEST_WAIT: Final = 10.0


def rank(g: Graph) -> tuple[float, int, float]:
    return g.user.clock, -g.submit.priority, g.clock


def charge(s: SchedulerState, g: Graph, micros: int) -> None:
    """Bill an estimate when work is assigned, so that the very next choice takes it in."""
    user, head_start = g.user, HEAD_START_MICROS * s.slots
    # The front moves on whoever is served. Otherwise a stream of newcomers, each starting behind
    # it, would keep the older graphs waiting for ever.
    share = micros / max(1, len(s.runnable))
    user.clock = max(user.clock, s.user_clock - head_start)
    s.user_clock = max(s.user_clock + share / user.weight, user.clock)
    user.clock += micros / user.weight
    g.clock = max(g.clock, user.graph_clock - head_start)
    user.graph_clock = max(user.graph_clock + share, g.clock)
    g.clock += micros
    g.served_at = s.now


def forgive(s: SchedulerState) -> None:
    """A graph that has long had no slot at all stops paying for the past, among its user's graphs.

    A few slow runs, such as those that import a library, could otherwise shut it out for minutes.
    What its user owes to other users stands.
    """
    for g in s.runnable.values():
        if s.now > g.served_at + LONGEST_WAIT and not any(load.runs for load in g.loads.values()):
            g.clock = min(g.clock, g.user.graph_clock)


def correct(g: Graph, micros: int) -> None:
    """Bill or refund the difference between an estimate and what was used."""
    g.user.clock += micros / g.user.weight
    g.clock += micros
