"""Keeping each part of a deep grid of slow tasks on one worker.

If a task followed whichever input came last, a grid's columns would wander, and every worker would
come to need a connection to every other. So a graph that is deep and has few roots is cut into
bands: neighbouring roots get the same *home*, and a task inherits the home of most of its inputs.
A home is only first refusal. A task that is stolen keeps it, or each theft would leave the bands
more ragged.
"""

from array import array
from typing import Final

import numpy as np

from tidegraph.core.scheduler.bulk import view
from tidegraph.core.scheduler.graph import Graph
from tidegraph.core.scheduler.state import SchedulerState

ROOTS_PER_SLOT: Final = range(2, 65)
LEAST_DEPTH: Final = 8
VOTERS: Final = range(3, 28)  # inputs, up to a neighbourhood in three dimensions


def cut(s: SchedulerState, g: Graph) -> None:
    """Give the roots their homes, if the graph is of the kind. Its tasks must be known as slow."""
    g.home = array("i")
    if not s.slots or len(s.accepting) < len(s.workers):
        return  # one that is silent or paused would come back to find no band
    count = len(g.roots)
    if count // s.slots in ROOTS_PER_SLOT and len(g.state) >= LEAST_DEPTH * count:
        s.counters["graphs cut into bands"] += 1
        g.home = array("i", [0]) * len(g.state)
        slots = np.repeat(list(s.accepting), [w.slots for w in s.accepting.values()])
        view(g.home)[view(g.roots)] = slots[np.arange(count) * s.slots // count]


def dissolve(s: SchedulerState) -> None:
    """A worker has come or gone. Uneven bands would fall behind, and leave a long tail."""
    for g in s.graphs.values():
        if g.home:
            g.home = array("i")


def apply_to(g: Graph) -> bool:
    return bool(g.home) and not (g.quick or g.bulky)


def home_for(s: SchedulerState, g: Graph, task: int, default: int) -> int:
    """The home of most of a task's inputs, or else of the middle one."""
    start, end = g.input_start[task], g.input_start[task + 1]
    home, accepting = g.home, s.accepting
    if not home or end - start not in VOTERS:
        return default
    votes = [home[x] if home[x] in accepting else g.holder[x] for x in sorted(g.inputs[start:end])]
    winner = votes[len(votes) // 2]
    if 2 * votes.count(winner) < len(votes):
        winner = max([winner, *votes], key=votes.count)
    home[task] = winner
    return winner or default
