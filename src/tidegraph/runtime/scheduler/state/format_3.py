"""Read a state of format 3, which differs from this one only by lacking some fields.

Its snapshot stays until the next is due, even once ``about.json`` is this release's.
"""

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.model.graph import Trial


def fill(core: SchedulerCore) -> None:
    """Add the missing fields, other than those whose classes have defaults for them."""
    for user in core.users.values():
        vars(user).setdefault("unwinding", {})
    for g in core.graphs.values():
        vars(g.attempts).setdefault("own_faults", {})
        vars(g.cuts).setdefault("tripled", set())
        vars(g.copies).setdefault("missing", {})
        vars(g.copies).setdefault("offered_until", {})
        vars(g).setdefault("trial", Trial())
        vars(g.lending).setdefault("withdrawn", set())
        vars(g.lending).setdefault("changed", [])
        vars(g.lending).setdefault("remade", [])
        if "apart" not in vars(g.queues):
            g.queues.versions_for, g.queues.apart, g.queues.is_inherited = {}, {}, True
        vars(g.repairs).setdefault("finishing", {})
        vars(g.repairs).setdefault("going_on", {})
