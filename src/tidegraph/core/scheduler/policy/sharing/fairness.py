"""Whose turn it is: start-time fair queueing over users, and again over each user's graphs.

A clock advances by the slot time that its owner is given, and the lowest clock goes first. One
that has fallen behind, by being idle or new, is brought up to just behind the clock last served.
So nobody saves up credit, and a small graph has enough to run to its end at the head of the queue.
That *floor* rises as work is given out, but waits for those whom it has passed. If it ran on, all
would be brought up at every turn, and would share turns instead of time.

Estimates can be far too low, as when a run has to import a library. The bill then leaves a debt
that would shut its owner out for minutes. So a user who is *starved* goes first for a moment.

A script that keeps twenty small graphs going would leave its user's large one a twentieth, for as
long as it ran. So beside many *newcomers*, a graph's weight grows with its age. One of very many
tasks need not wait for that, and weighs as much as all of them together.
"""

from collections import Counter

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User, Worker
from tidegraph.core.scheduler.policy.sharing import suiting
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import (
    HEAD_START_MICROS,
    LARGE_TASKS,
    NEWCOMERS_PER_ELDER,
    OVERDRAFT_SECONDS,
    RESERVED_SHARE,
    STARVED_SECONDS,
    YOUTH_SECONDS,
)

Rank = tuple[bool, float, int, bool, float]


def rank(g: Graph, user_toll: float, graph_toll: float) -> Rank:
    """The lowest goes first. See ``crews`` for the tolls."""
    share = g.user.share
    within_user = -g.submit.priority, not g.share.starved, g.share.clock + graph_toll
    # By turns, or the deepest debtor would wait behind the others.
    if share.starved or share.waiting:
        return False, share.relieved_at, *within_user
    return True, share.clock + user_toll, *within_user


def floor(s: Cluster) -> float:
    """A user whose clock is below this is losing credit."""
    return s.pool.share.front - HEAD_START_MICROS * s.slots


def charge(s: Cluster, g: Graph, micros: int, is_guest: bool) -> None:
    """Bill an estimate when work is assigned, so that the very next choice takes it in."""
    users, user, weight = s.pool.share, g.user.share, g.user.weight
    head_start = HEAD_START_MICROS * s.slots
    # The front moves on whoever is served, unless they are catching up. Otherwise a stream of
    # newcomers, whose clocks are 0, would keep the older graphs waiting for ever.
    part = micros / max(1, len(s.runnable))
    user_part = 0 if 0 < user.clock < users.front - head_start else part
    graph_part = 0 if 0 < g.share.clock < user.front - head_start else part
    user.clock = max(user.clock, users.front - head_start)
    if user.starved or user.waiting:  # out of turn, so its clock says nothing of where the front is
        user.allowance -= micros
        user.starved, user.waiting = user.starved and user.allowance > 0, False
        user.relieved_at = user.had_slot_at = s.now
        s.pool.relief -= micros
    elif is_guest:  # nobody else could have had that slot, so nobody has been passed
        user.served_at = s.now
    else:
        # A long task must not carry the front past users who wait, and so erase their credit.
        users.front = max(users.front + min(user_part, HEAD_START_MICROS) / weight, user.clock)
        user.served_at = s.now
    payers = [g]
    if g.id in s.pool.queued:
        payers = [s.graphs[graph] for graph in s.pool.queued if graph in s.graphs]
    for payer in payers:
        payer.user.share.clock += micros / len(payers) / payer.user.weight
    g.share.clock = max(g.share.clock, user.front - head_start)
    if g.share.starved:
        g.share.allowance -= micros
        g.share.starved = g.share.allowance > 0
    else:
        user.front = max(user.front + graph_part, g.share.clock)
    g.share.clock += micros / _seniority(s, g)
    g.share.served_at = s.now


def settle(s: Cluster, g: Graph) -> None:
    """Bill or refund the difference between the estimates and what was used."""
    micros, user = commands.take_bill(g), g.user.share
    if user.relieved_at > user.served_at:
        s.pool.relief -= micros
    bill(s, g, micros)
    g.share.unforeseen += micros


def bill(s: Cluster, g: Graph, micros: int) -> None:
    g.user.share.clock += micros / g.user.weight
    g.share.clock += micros / _seniority(s, g)


def _seniority(s: Cluster, g: Graph) -> float:
    if _is_large(g):
        return max(1.0, g.user.share.newcomers)
    most = g.user.share.newcomers / NEWCOMERS_PER_ELDER
    return max(1.0, min((s.now - g.submitted_at) / YOUTH_SECONDS, most))


def _is_large(g: Graph) -> bool:
    return len(g.state) >= LARGE_TASKS


def count_newcomers(s: Cluster) -> None:
    since = s.now - YOUTH_SECONDS
    young = (g for g in s.awake.values() if g.submitted_at > since and g.has_work)
    counts = Counter(g.user for g in young if not _is_large(g))
    for user in s.users.values():
        user.share.newcomers = counts[user]


def bill_running(s: Cluster) -> None:
    """At each tick, bill what runs have used beyond their estimates, until the true bills come.

    Time that nobody else wanted is owed to nobody, so the front keeps up with it.
    """
    overrun, running = dict.fromkeys(s.users.values(), 0.0), Counter[User]()
    taken: dict[User, dict[int, Worker]] = {}  # where each may be in a particular task's way
    runs = s.running(or_finishing=True)
    engaged = {w.id for w, g, run in runs if run.task in g.needs}  # slots are not what they lack
    for w, g, run in runs:
        running[g.user] += g.is_running(run, w.id)
        crowding = w.id not in s.pool.idle and w.id not in engaged
        if crowding or run.task in g.needs or run.task in g.attempts.needs_memory:
            taken.setdefault(g.user, {})[w.id] = w
        seconds = min(run.seconds, s.now - g.submitted_at)
        overrun[g.user] += max(0.0, 1e6 * seconds - g.charged[run.task]) / g.user.weight
    for user, micros in overrun.items():
        user.share.clock += micros - user.share.overrun
        user.share.overrun = micros
    short = [g for g in s.runnable.values() if _is_short_of_slots(s, g)]
    waiting = {g.user for g in short if not suiting.has_only_particular(g)}
    particular = {g.user: g for g in short if g.user not in waiting}
    if not s.pool.idle:
        waiting.update(x for x in s.users.values() if sum(x.runs.values()) > running[x])
    for user in running:
        others = (g for g in particular.values() if g.user is not user)
        workers = taken.get(user, {}).values()
        if waiting <= {user} and not any(
            suiting.is_wanted_by(w, g) for g in others for w in workers
        ):
            s.pool.share.front = max(s.pool.share.front, user.share.clock)


def _is_short_of_slots(s: Cluster, g: Graph) -> bool:
    """Whether that is why its ready tasks wait, and not a cap or a need that no worker meets."""
    if g.pin or 0 < g.user.slot_cap <= g.user.slots:
        return False
    if suiting.has_only_particular(g):
        return any(suiting.is_wanted_by(w, g) for w in s.accepting.values())
    return True


def most_runs(g: Graph) -> int:
    """How many tasks a graph may have before it must be ranked again."""
    if not g.share.starved:
        return 1 << 30
    return max(1, g.share.allowance // max(1, g.profile.typical))


def is_neglected(s: Cluster, g: Graph) -> bool:
    """Whether it has long run nothing. The workers that its tasks wait for may never serve it."""
    is_long = s.now > max(g.share.served_at, g.submitted_at) + 2 * STARVED_SECONDS
    return is_long and not any(load.runs for load in g.loads.values())


def find_starved(s: Cluster) -> None:
    """At each tick, help whoever has ready tasks but has long had no slot at all.

    A graph is forgiven what it owes its own user's others for wrong estimates. Any other debt
    stands, or long tasks would pay. But a graph may go before those others for a slot or two, and
    so may a user before the rest, while the cluster has relief to give.
    """
    pool, tick = s.pool, int(s.tick_seconds * 1e6)
    for user in s.users.values():
        user.share.starved = False
    # However long the last task to go out of turn proved, the next one's wait is bounded.
    deepest = -int(RESERVED_SHARE * s.slots * OVERDRAFT_SECONDS * 1e6)
    pool.relief = min(2 * tick, max(deepest, pool.relief) + int(RESERVED_SHARE * s.slots * tick))
    since = s.now - STARVED_SECONDS
    for g in s.runnable.values():
        share = g.user.share
        if g.share.served_at < since and not any(load.runs for load in g.loads.values()):
            _relieve_graph(s, g)
        indebted = share.served_at < since and share.clock > pool.share.front
        if indebted and pool.relief > 0 and not (g.user.runs or share.starved):
            s.counters["allowances for starved users"] += 1
            share.starved, share.allowance = True, 2 * tick


def _relieve_graph(s: Cluster, g: Graph) -> None:
    own, front = g.share, g.user.share.front
    own.clock = min(own.clock, max(front, own.clock - max(0.0, own.unforeseen)))
    own.unforeseen = 0.0
    patience = min(g.profile.typical / 1e6 / RESERVED_SHARE, OVERDRAFT_SECONDS)
    if own.clock > front and own.served_at < s.now - patience:
        own.starved, own.allowance = True, int(2e6 * s.tick_seconds)
