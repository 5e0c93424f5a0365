"""Admitting graphs by the room that they need on the workers.

Jobs that each fit easily can jam a cluster together, each half loaded and none able to finish. So a
graph that is going to hold much goes on only while that will fit, beside all that is held and all
that the graphs ahead of it are going to hold. The others wait their turn. A forecast may be wrong,
so the first in line waits only while much is held by graphs that are past growing and on their way
to the end. One that needs little never waits.
"""

from collections import Counter
from typing import Final

import numpy as np

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER, User
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.names import BARRIER, OUTPUT

_SAMPLES: Final = 2048  # tasks
_GOLDEN: Final = 0.6180339887


def reconsider(s: Cluster) -> None:
    s.pool.room_at = s.now + tuning.ROOM_SECONDS
    if not any(g.profile.bulky or g.deferred for g in s.working.values()):
        return
    capacity = _capacity(s)
    live = [g for g in s.awake.values() if not g.setback.is_suspended]  # the others make way
    free = capacity - s.dormant_bytes - sum([g.tally.held_bytes for g in live])
    unfinished = [g for g in live if g.tally.outputs_left and g.failure is None]
    is_tight = sum([_most_growth(g) for g in unfinished]) > free
    needs = {g: _growth(s, g) for g in unfinished if is_tight and g.profile.bulky}
    slight = tuning.SLIGHT_ROOM_SHARE * capacity
    large = [g for g, need in needs.items() if need > slight]
    waiting: set[Graph] = set()
    grown = [g for g in needs.keys() - large if g.deferred or _is_advancing(s, g)]
    held = sum([g.tally.held_bytes for g in grown if g.tally.held_bytes > slight])
    is_first = held < tuning.AWAITED_ROOM_SHARE * capacity
    for g in _in_line(large):
        g.room.admitted = is_first or (not waiting and needs[g] <= free)
        if not g.room.admitted:
            waiting.add(g)
        elif g.deferred or _is_advancing(s, g):
            free, is_first = free - needs[g], False
    for g in s.awake.values():
        if g.deferred != (g in waiting):
            g.room.changed_at = s.now
            commands.defer(s, g, g in waiting)


def make_way(s: Cluster, graphs: list[Graph]) -> bool:
    """The cluster is full after all. Have one of these give up its values and wait, if one can."""
    holding = sorted([g for g in graphs if g.tally.held_bytes], key=lambda g: g.tally.work)
    # The one with most work behind it comes last, and before it those that would free little.
    mean = sum([g.tally.held_bytes for g in holding]) / max(1, len(holding))
    holding[:-1] = sorted(holding[:-1], key=lambda g: g.tally.held_bytes < mean / 2)
    for g in holding if len(holding) > 1 else ():
        if g.harmless and commands.may_write_off(g) and g.tally.outputs_left:
            commands.give_up_values(s, g)
            g.room.admitted, g.room.unforeseeable = False, True
            reconsider(s)
            return True
    return False


def _capacity(s: Cluster) -> float:
    """A machine's workers are taken to share a disk. One not yet measured counts as full."""
    staying = [w for w in s.workers.values() if not s.leaving[w.id]]
    if all(w.disk < 0 and s.now > w.joined_at + 2 * s.tick_seconds for w in staying):
        return NEVER
    free = {w.peer.host: w.disk for w in staying if w.disk >= 0}
    disk = sum(free.values()) + sum([w.spilled for w in staying])
    memory = sum([w.memory_limit for w in staying])
    return tuning.ROOM_MEMORY_SHARE * memory + tuning.ROOM_DISK_SHARE * disk


def _in_line(graphs: list[Graph]) -> list[Graph]:
    """Those that are admitted, the fullest first. Then each user's oldest, and their next."""
    counts: Counter[User] = Counter()
    places = {}
    for g in graphs:
        counts[g.user] += 1
        places[g] = -g.tally.held_bytes if g.room.admitted else counts[g.user]
    return sorted(graphs, key=places.__getitem__)


def _is_advancing(s: Cluster, g: Graph) -> bool:
    """One that waits for its client, a source or a resource must not keep the others waiting."""
    lately = s.now - tuning.SILENT_TICKS * s.tick_seconds
    crowded_out = g.id in s.runnable and not s.pool.idle
    recent = max(g.share.served_at, g.room.changed_at) > lately
    return recent or crowded_out or any(load.runs for load in g.loads.values())


def _most_growth(g: Graph) -> float:
    if g.room.unforeseeable:
        return NEVER
    return (len(g.state) - g.tally.done) * max(g.profile.sizes) * g.profile.bulky


def _growth(s: Cluster, g: Graph) -> float:
    """How much more than now it is going to hold."""
    room, measured = g.room, len(g.profile.estimates) - g.profile.estimates.count(0)
    if measured != room.measured or s.now >= room.forecast_at + s.tick_seconds:
        room.peak, room.measured, room.forecast_at = _forecast(g), measured, s.now
        s.budget -= 100
    return NEVER if room.unforeseeable else room.peak - g.tally.held_bytes


def _forecast(g: Graph) -> int:
    """The most that the rest of a serial run would hold, by a sample and the sizes seen so far."""
    count = len(g.state)
    tasks = np.arange(min(count, _SAMPLES))
    if count > _SAMPLES:  # a stride could fall into step with the graph's own pattern
        tasks = (tasks * _GOLDEN % 1 * count).astype(int)
    state, flags, starts = view(g.state).take(tasks), view(g.flags), view(g.reader_start)
    sizes = np.array(g.profile.sizes).take(view(g.group).take(tasks)) * (state < DONE)
    sizes += view(g.size).take(tasks) * (state == DONE)
    kept = (flags.take(tasks) & OUTPUT != 0) | (starts.take(tasks) == starts.take(tasks + 1))
    last = view(g.readers).take(starts.take(tasks[~kept] + 1) - 1)
    merged = flags.take(last) & BARRIER != 0
    last[merged] = view(g.readers).take(starts.take(last[merged] + 1) - 1)
    times = np.concatenate((tasks * (state != DONE), last))
    held = np.concatenate((sizes, -sizes[~kept])).take(times.argsort(kind="stable")).cumsum()
    return int(held.max()) * count // len(tasks)
