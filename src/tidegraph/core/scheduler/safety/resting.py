"""Which graphs a tick looks at.

Thousands may only keep results, or wait in line for their first slot. A tick would do nothing for
those, so they are *dormant*. Any news of one rouses it, and a few are roused in turn at each tick,
for the chores that are merely good to repeat. The simulator checks that no other has anything due.
"""

from itertools import islice

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER
from tidegraph.core.scheduler.safety import shelving


def tick(s: Cluster) -> None:
    for g in [g for g in s.awake.values() if g.cuts.tended_at >= 0 and is_at_rest(s, g)]:
        del s.awake[g.id]
        s.dormant[g.id] = g.tally.held_bytes
        s.dormant_bytes += g.tally.held_bytes
    for g in list(map(s.graphs.__getitem__, islice(s.dormant, s.settings.breadth))):
        s.rouse(g)
        g.cuts.tended_at = -1
    s.awake = {g.id: g for g in sorted(s.awake.values(), key=lambda g: (g.submitted_at, g.number))}


def is_at_rest(s: Cluster, g: Graph) -> bool:
    if g.id in s.pool.in_line:
        is_idle = not g.loads
    else:
        is_told = g.reported and not (g.announce or shelving.is_wanted(s, g))
        is_idle = is_told and not (g.tally.outputs_left or g.id in s.runnable)
    lacks_copies = g.copies.short and len(s.accepting) > 1
    return is_idle and not (lacks_copies or _awaits_safety(g) or _awaits_policy(g))


def _awaits_safety(g: Graph) -> bool:
    copies, repairs, setback = g.copies, g.repairs, g.setback
    return bool(
        (g.failure or setback.failures or setback.is_suspended or g.resting)
        or (copies.missing or copies.awaited or copies.lingering or copies.refusals)
        or (repairs.parked or g.lending.holding)
        or any(load.runs for load in g.loads.values())
    )


def _awaits_policy(g: Graph) -> bool:
    queues, cuts = g.queues, g.cuts
    return bool(
        (g.deferred or queues.needy or queues.oversized or queues.full_ticks)
        or (queues.needy_since != NEVER or cuts.guarded_bytes or cuts.storing or cuts.tripled)
    )
