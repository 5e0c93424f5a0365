"""Which graph a worker serves next: fairness and placement as one decision.

A graph's *crew* is the workers that have a part of it. Each one that joins cuts the graph once
more, so that values have to move, and may have to start an executor. So a worker serves its own
graphs in fair order, and another comes before those only if it has fallen behind by a *toll*. That
is nothing for a graph's first worker, and grows with its crew over the machines that it is due. A
graph that gets its share therefore stays where it is, and one that does not gains workers.

A worker that would otherwise idle joins whatever it can, so a lone graph fills the cluster.

Among many graphs, those that a worker might join are put in a *lineup* now and then, and it is
offered only the first few, and a few exchanges. So few are ranked, however many there are.
"""

from collections import Counter
from collections.abc import Iterator
from heapq import nlargest
from itertools import islice
from typing import Final

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User, Worker
from tidegraph.core.scheduler.policy.capacity import load_control
from tidegraph.core.scheduler.policy.placement import merges, splits, stretches, windows
from tidegraph.core.scheduler.policy.sharing import fairness, suiting
from tidegraph.core.scheduler.safety import commands

_TIER: Final = 1e14  # more than any two clocks differ by


def tick(s: Cluster) -> None:
    """A worker in a long task is no use to its crews for now, and long tasks are cheap to move."""
    moving = {w.id for w in s.accepting.values() if s.now < w.progress_at + 2 * s.tick_seconds}
    for g in s.awake.values():
        g.crew.members &= moving
    runs = (run for _, _, run in s.running()) if len(s.runnable) > 1 else ()
    if any(run.seconds > tuning.LUMPY_SECONDS for run in runs):
        s.pool.lumpy_until = s.now + tuning.STARVED_SECONDS
        _take_back_queues(s)


def _take_back_queues(s: Cluster) -> None:
    """Or a user who is a machine short would wait for two long runs in each slot."""
    users = dict.fromkeys(g.user for g in s.runnable.values())
    per_weight = s.slots / sum([user.weight for user in users])
    lacking = max([min(per_weight * x.weight, x.slot_cap or s.slots) - x.slots for x in users])
    for w in s.accepting.values() if len(users) > 1 and not s.pool.idle else ():
        if w.slots <= lacking and w.slots < w.load.runs - w.load.ahead and windows.is_stalled(s, w):
            commands.retract(s, w, whole=True, sparing=True)


def in_order(s: Cluster, w: Worker) -> list[tuple[Graph, bool]]:
    """The graphs to try for this worker, and whether it may take from others' parts of each."""
    _find_shares(s)
    if len(s.runnable) < 2:
        return [(g, True) for g in s.runnable.values()]
    if s.now < s.pool.lumpy_until and windows.is_stalled(s, w) and not windows.has_idle_slot(s, w):
        return []  # a place behind a long run is no share
    me = w.id
    known = [
        g
        for g in s.runnable.values()
        if me in g.loads or me in g.queues.homes or g.needs or g.queues.oversized
    ]
    own = [g for g in known if _has_part(w, g)]
    tolls, last_resorts = dict.fromkeys(own, 0.0), dict[Graph, float]()
    handicaps = _handicaps(s, w)
    for g in _others(s, w, own, handicaps):
        crew = len(g.crew.members) - (me in g.crew.members)
        if (toll := _toll_to_join(s, w, g, crew)) is not None:
            tolls[g] = toll
        else:
            last_resorts[g] = -_backlog(w, g, crew)
    ranks = _ranks(tolls, handicaps)
    graphs = sorted(ranks, key=ranks.__getitem__)
    if idle := windows.has_idle_slot(s, w):
        graphs += sorted(last_resorts, key=last_resorts.__getitem__)
    else:  # it is only adding to its queue, which can wait for work of its own
        users, front = {g.user for g in own}, (True, s.pool.share.front)
        if graphs:  # but not for a debtor's, since serving one brings everybody else up to them
            deep = s.pool.share.front + tuning.HEAD_START_MICROS * s.slots
            users = {x for x in users if x.share.clock <= deep or x is graphs[0].user}
        graphs = [g for g in graphs if g.user in users or ranks[g][:2] <= front]
    if s.pool.queued:
        graphs = load_control.reorder(s, graphs)
    second = [g for g in own if g in tolls]
    second += filter(None, map(s.runnable.get, s.pool.largest))
    return [(g, g not in own) for g in graphs] + [(g, True) for g in second if idle]


def _toll_to_join(s: Cluster, w: Worker, g: Graph, crew: int) -> float | None:
    """None if it should join only rather than idle."""
    if stretches.has_piled_up(s, w, g):
        return None
    if splits.is_being_spread(w, g):  # so it is to be cut anyway, and the sooner the better
        return 0.0
    # Near its end, the part of a machine that a graph is still due is not worth a cut.
    ending = g.profile.bulky and crew + 1 > _due(s, g)
    ending = ending and _backlog(w, g, crew) < tuning.CUT_WORTHY_SECONDS
    is_local = crew and g.barriers and splits.can_stay_local(w, g)
    return None if (ending or is_local) and not _is_crowded_out(s, g) else _toll(s, g, crew)


def _backlog(w: Worker, g: Graph, crew: int) -> float:
    return g.crew.seconds_left / (crew + 1) / w.slots


def _is_crowded_out(s: Cluster, g: Graph) -> bool:
    """Whether others' long queues on its crew keep it so far behind that it is losing credit."""
    is_long = g.crew.seconds_left > tuning.CUT_WORTHY_SECONDS * g.crew.share * s.slots
    return bool(s.pool.unit_micros) and is_long and g.user.share.clock < fairness.floor(s)


def _due(s: Cluster, g: Graph) -> float:
    """The machines that are its share."""
    return max(1.0, g.crew.share * len(s.accepting))


def _toll(s: Cluster, g: Graph, crew: int) -> float:
    """No clock lags by more than the head start, so a toll must stay below that."""
    return tuning.HEAD_START_MICROS * s.slots * crew / (crew + _due(s, g))


def has_lineup(s: Cluster) -> bool:
    return len(s.runnable) > tuning.OFFERS and len(s.runnable) * s.slots > tuning.LINEUP_FROM


def _others(s: Cluster, w: Worker, own: list[Graph], handicaps: dict[User, float]) -> list[Graph]:
    """The graphs that a worker might join."""
    if not has_lineup(s):
        return [g for g in s.runnable.values() if g not in own]
    s.pool.held_back = True  # one that is not offered now may have work for it
    lineup: Iterator[Graph] = filter(None, map(s.runnable.get, s.pool.lineup))
    if handicaps:
        lineup = iter(sorted(lineup, key=lambda g: handicaps[g.user]))
    others = (g for g in lineup if g not in own and not merges.has_enough(s, w, g))
    first = list(islice(others, tuning.OFFERS))
    # The first may want no more workers, while an exchange needs a turn on nearly every one.
    spread = (g for g in others if g.barriers and splits.is_being_spread(w, g))
    return first + list(islice((g for g in spread if splits.room(s, w, g)), tuning.OFFERS))


def note_offer(s: Cluster, g: Graph, has_more: bool) -> None:
    """A graph goes to the back, or leaves the lineup if it has nothing for a newcomer."""
    lineup = s.pool.lineup
    if g.id in lineup:
        del lineup[g.id]
        if has_more:
            lineup[g.id] = None


def _handicaps(s: Cluster, w: Worker) -> dict[User, float]:
    """Clocks swing under long or untimed runs. Then the slots held elsewhere count for more.

    A user goes first if all this worker would be within their share, and last if none of it would.
    Last of all is one with an untimed graph, whose runs have been billed next to nothing.
    """
    if s.now >= s.pool.lumpy_until:
        return {}
    users = dict.fromkeys(g.user for g in s.runnable.values())
    untimed = {g.user for g in s.runnable.values() if not g.profile.typical}
    per_weight, handicaps = s.slots / sum([user.weight for user in users]), {}
    for user in users:
        due, held = per_weight * user.weight, user.slots - user.slots_on(w)
        is_full = held >= max(due, 2 * w.slots)  # a smaller share has to move between machines
        handicaps[user] = _TIER * (1 + (user in untimed) if is_full else -(held + w.slots <= due))
    return handicaps


def _ranks(tolls: dict[Graph, float], handicaps: dict[User, float]) -> dict[Graph, fairness.Rank]:
    """A user pays the least of their graphs' tolls, so that those keep their order of priority.

    Among their own graphs, one of small values pays none: it has nothing to move, and may need many
    workers to use its share, since each can be given only so many quick tasks at a time.
    """
    least: dict[User, float] = {}
    for g, toll in tolls.items():
        least[g.user] = min(toll, least.get(g.user, toll))
    least = {user: toll + handicaps.get(user, 0.0) for user, toll in least.items()}
    return {g: fairness.rank(g, least[g.user], x * g.profile.bulky) for g, x in tolls.items()}


def _find_shares(s: Cluster) -> None:
    """Among the graphs that have work now. Once in a while is enough, but for a newcomer."""
    graphs, pool = s.runnable.values(), s.pool
    pause = tuning.BALANCE_SECONDS * max(1, len(graphs) // (2 * tuning.OFFERS))
    if s.now < pool.shared_at + pause and min([g.crew.share for g in graphs], default=0) >= 0:
        return
    pool.shared_at = s.now
    splits.loosen(s)
    top = {g.user: g.submit.priority for g in sorted(graphs, key=lambda g: g.submit.priority)}
    counts = Counter(g.user for g in graphs if g.submit.priority == top[g.user])
    weights = sum([user.weight for user in counts])
    # One graph takes little before it is timed, among many users or others that are as new.
    oldest = min([g.submitted_at for g in graphs], default=s.now)
    few = len(counts) <= 2 * tuning.OFFERS and s.now > oldest + tuning.SIZING_SECONDS
    if any(not g.profile.typical and (few or counts[g.user] > 1) for g in graphs):
        pool.lumpy_until = max(pool.lumpy_until, s.now + pause)
    for g in graphs:
        first, done = g.submit.priority == top[g.user], max(1, g.tally.done)
        g.crew.share = first * g.user.weight / weights / counts[g.user]
        g.crew.seconds_left = (len(g.state) - done) * g.tally.work / done / 1e6
    loading = [g for g in graphs if stretches.roots_left(g)] if pool.merging else []
    pool.largest = [g.id for g in nlargest(tuning.STOPGAPS, loading, lambda g: g.crew.seconds_left)]
    if len(graphs) > tuning.OFFERS:
        ranks = _ranks({g: _toll(s, g, len(g.crew.members)) for g in graphs}, {})
        pool.lineup = dict.fromkeys(g.id for g in sorted(ranks, key=ranks.__getitem__))


def _has_part(w: Worker, g: Graph) -> bool:
    """Whether it has work that is nobody else's. Once it has not even a run, it leaves the crew."""
    queues, me = g.queues, w.id
    if me in queues.homes or me in queues.stretches or me in queues.following:
        return True
    if suiting.is_wanted_by(w, g):  # perhaps no member could run that
        return True
    if me not in g.crew.members:
        return False
    if queues.shared or queues.dealt < len(g.roots):
        return True
    if not g.loads[me].runs:
        g.crew.members.discard(me)
    return False
