"""Matching workers that have room with graphs that have work, and evening out queues.

This runs at the end of every step, so its cost must follow what changed and not the size of the
cluster. Workers that something happened to are served first. The rest are alike enough that the
round stops at the first for which there is nothing.
"""

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER, Worker
from tidegraph.core.scheduler.model.tasks import ASSIGNED
from tidegraph.core.scheduler.policy.assigning import blocks, crews, prompting, seats
from tidegraph.core.scheduler.policy.capacity import limits
from tidegraph.core.scheduler.policy.placement import (
    environments,
    merges,
    moving,
    newcomers,
    pinning,
    stretches,
    windows,
)
from tidegraph.core.scheduler.policy.sharing import fairness, resources, suiting
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import BALANCE_SECONDS


def offer(s: Cluster, g: Graph) -> None:
    """Whatever held back a graph's tasks may have passed."""
    s.rouse(g)
    has_ended = g.reported and not (g.tally.outputs_left or g.queues.count or g.queues.following)
    if g.running and g.tally.done < len(g.state) and not has_ended:
        s.runnable[g.id] = g
        for worker in (*g.queues.homes, *g.queues.following):
            if worker in s.accepting:
                s.touched[worker] = s.accepting[worker]
        if g.queues.needy:
            resources.wake(s, g)


def _classify(s: Cluster, w: Worker) -> None:
    pool, name = s.pool, w.id
    assert 0 <= w.load.ahead <= w.load.runs and w.load.micros >= 0
    load = windows.load_of(s, w)
    spare = load.runs - load.ahead - w.slots
    accepting = name in s.accepting
    wanted = accepting and w.lag <= pool.bearable_lag
    if wanted and spare < 0:
        pool.idle[name] = w
        pool.roomy.pop(name, None)
        pool.vacating.pop(name, None)
    else:
        pool.idle.pop(name, None)
        if wanted and name not in pool.vacating and windows.has_room(s, w):
            pool.roomy[name] = w
        else:
            pool.roomy.pop(name, None)
    if accepting and spare > 0:
        pool.loaded[name] = w
    else:
        pool.loaded.pop(name, None)


def dispatch(s: Cluster) -> None:
    pool = s.pool
    pool.held_back, pool.vain_thefts = False, {}
    for w in s.touched.values():
        _classify(s, w)
    pool.is_behind = bool(pool.pace) and 4 * len(pool.unserved) > len(s.workers)
    pool.unserved |= s.touched
    s.touched.clear()
    unfilled = []
    # Tasks just handed back go first to the workers that have gone longest without refusing any.
    # Otherwise they would return to their inputs, or pass to and fro between two full workers.
    rehoming = s.now < s.returned_at + 2 * BALANCE_SECONDS
    while (queue := pool.unserved or s.touched) and s.runnable and s.budget > 0:
        w = queue.pop(next(iter(queue)))
        if w.id in pool.idle or w.id in pool.roomy:
            sharing = len(pool.idle) > (w.id in pool.idle)
            if not (rehoming and sharing and s.now < w.returned_at + tuning.STAND_ASIDE_SECONDS):
                _serve(s, w, sharing)
            if sharing:
                unfilled.append(w)
    if not s.runnable:
        pool.unserved.clear()
        return
    if pool.sorted_at <= s.returned_at:  # what was handed back may have become ready only now
        pool.sorted_at = s.now
        pool.idle = dict(sorted(pool.idle.items(), key=lambda item: item[1].returned_at))
    _serve_in_turn(s, pool.idle, sharing=True)
    if pool.held_back:
        _serve_veterans(s)
    if rehoming:
        _serve_large_enough(s)
    # Whatever idle workers did not want, those it suits may have.
    for w in unfilled:
        if s.budget <= 0:
            pool.unserved[w.id] = w
        elif s.runnable and (w.id in pool.idle or w.id in pool.roomy):
            _serve(s, w, sharing=False)
    if pool.guests:
        _serve_guests(s)
    _serve_in_turn(s, pool.roomy, sharing=False)
    if len(s.graphs) > 1:
        for w in prompting.serve(s):
            _classify(s, w)


def _serve_guests(s: Cluster) -> None:
    for worker, user in s.pool.guests:
        graphs = [g for g in s.runnable.values() if g.user.name == user and not g.halted]
        for g in sorted(graphs, key=lambda g: fairness.rank(g, 0.0, 0.0)):
            w = s.accepting.get(worker)
            if w and s.budget > 0 and suiting.may_serve(w, g):
                most = limits.most_guest_runs(s, w, g)
                if most and blocks.fill(s, w, g, most, most, stealing=True):
                    _classify(s, w)


def _serve_in_turn(s: Cluster, workers: dict[int, Worker], sharing: bool) -> None:
    for environment in s.pool.environments:
        while s.runnable and s.budget > 0:
            w = next((w for w in workers.values() if w.environment == environment), None)
            if w is None:
                break
            if not _serve(s, w, sharing):
                workers[w.id] = workers.pop(w.id)  # another gets the first try next time
                break


def _serve_large_enough(s: Cluster) -> None:
    """A worker that is too small ends the round too, and the task would return to a busy one."""
    for g in [g for g in s.runnable.values() if g.queues.oversized]:
        for w in [w for w in s.pool.idle.values() if suiting.is_wanted_by(w, g)]:
            if s.budget <= 0 or not g.queues.oversized or not _serve(s, w, sharing=True):
                break


def _serve_veterans(s: Cluster) -> None:
    """A newcomer that stands aside ends the round, before those for whom it did so are asked."""
    for g in [g for g in s.runnable.values() if g.barriers and _veterans_suffice(s, g)]:
        for w in [w for w in s.pool.idle.values() if newcomers.is_veteran(s, g, w)]:
            if s.budget <= 0 or g.id not in s.runnable or not _serve(s, w, sharing=True):
                break


def _serve(s: Cluster, w: Worker, sharing: bool) -> bool:
    """Fill a worker from the graphs in fair order; if ``sharing``, leave idle workers a part."""
    served = False
    for g, stealing in crews.in_order(s, w):
        if g.id not in s.runnable:
            continue
        queues, is_barren = g.queues, False
        if not queues.environments:
            environments.bind(s, g)
        if not g.halted and suiting.may_serve(w, g):
            seeds = _fair_part(s, w, g) if sharing else queues.count + stretches.roots_left(g)
            wanted = seeds or w.id in queues.following
            if g.barriers and not newcomers.is_veteran(s, g, w) and _veterans_suffice(s, g):
                wanted, s.pool.held_back = False, True
            if s.pool.merging and merges.has_enough(s, w, g):
                wanted, s.pool.held_back = False, True
            most = wanted and _most_runs(s, w, g)
            if most:
                is_barren = not blocks.fill(s, w, g, seeds, most, stealing)
                served |= not is_barren
        if stealing:
            crews.note_offer(s, g, has_more=not (is_barren and windows.has_idle_slot(s, w)))
        if g.halted or not (queues.count or stretches.roots_left(g) or _has_followers(s, g)):
            del s.runnable[g.id]
        if served and not windows.has_room(s, w):
            break
    if served:
        _classify(s, w)
    return served


def _most_runs(s: Cluster, w: Worker, g: Graph) -> int:
    return min(limits.most_runs(s, w, g), seats.most_runs(s, w, g), fairness.most_runs(g))


def _veterans_suffice(s: Cluster, g: Graph) -> bool:
    ready = g.queues.count + stretches.roots_left(g)
    return 0 < ready <= len(s.pool.idle) and ready <= newcomers.idle_veterans(s, g)


def _has_followers(s: Cluster, g: Graph) -> bool:
    following = g.queues.following
    while following and (worker := next(iter(following))) not in s.accepting:
        del following[worker]
    return bool(following)


def _fair_part(s: Cluster, w: Worker, g: Graph) -> int:
    """How many of a graph's ready tasks one worker may have, while others are idle.

    Dividing quick tasks finely would only multiply messages, the more so if there are other graphs
    to keep the idle workers busy.
    """
    ready, rivals = g.queues.count + stretches.roots_left(g), len(s.pool.idle)
    if g.profile.quick or crews.has_lineup(s):
        rivals = -(-rivals // len(s.runnable))
    part = -(-ready // rivals) if w.id in s.pool.idle else ready // (rivals + 1)
    if crews.has_lineup(s) and s.pool.is_busy and w.id in s.pool.idle:
        part = max(part, w.slots)
    if g.profile.quick and w.id in s.pool.idle:
        part = max(part, tuning.MESSAGE_MICROS // g.profile.typical)
    return part


def even_out(s: Cluster) -> None:
    """While some workers idle, ask those with a queue that is not moving to give part of it back.

    A retraction needs no thief. What comes back is ready like any other task, and idle workers
    are served first.
    """
    pool = s.pool
    pool.idle_since = min(pool.idle_since, s.now) if pool.idle and s.budget > 0 else NEVER
    if s.budget <= 0:
        # Workers are idle only until we get to them, and the next step is due at once.
        pool.balance_at = NEVER
        return
    if s.now >= pool.balance_at:
        pool.balance_at = NEVER
        wanted = len(pool.idle)
        for w in pool.loaded.values():
            if not wanted:
                break
            stalled = s.stall_of(w)
            wait = max(stalled, w.load.micros / w.slots / 1e6 / 4) - w.round_trip
            # Backing off as the stall grows stops a task that nobody else wants from shuttling.
            rested = s.now >= w.retracted_at + min(1.0, (w.retracted_at - w.progress_at) / 4)
            is_due = wait > 2 * BALANCE_SECONDS and rested and not w.retraction
            if is_due and (graphs := _worth_moving(s, w, wait)):
                if pool.kinds and pinning.is_alone_with_its_work(s, w):
                    continue
                whole = _may_be_indispensable(s, w)
                commands.retract(s, w, whole, graphs=None if whole else graphs)
                wanted -= 1
    if pool.balance_at == NEVER and ((pool.idle and pool.loaded) or pool.held_back):
        pool.balance_at = s.now + max(
            BALANCE_SECONDS * (1 + len(pool.loaded) // 100), 2 * pool.pace
        )


def _may_be_indispensable(s: Cluster, w: Worker) -> bool:
    """Then the part of its queue that it gives back may be just what must return to it."""
    if len(w.running) < w.slots:
        return False  # the rest of its queue is fetching for a free slot, which would be in vain
    needing = (g for g in s.awake.values() if g.attempts.needs_memory and w.id in g.loads)
    queued = (
        g.state[x] == ASSIGNED and g.holder[x] == w.id
        for g in needing
        for x in g.attempts.needs_memory
    )
    return any(queued)


def _worth_moving(s: Cluster, w: Worker, wait: float) -> list[int]:
    """The graphs whose runs could start sooner elsewhere, if they have ``wait`` seconds to go here.

    Those that nobody would take would only come back, without their units.
    """
    near = next(iter(s.pool.idle.values())).peer.host == w.peer.host  # the likeliest taker
    stalled, found = s.stall_of(w), []
    lately = s.now - windows.window(s, w) / w.slots / 1e6 - s.tick_seconds
    for g in s.working.values():
        if (load := g.loads.get(w.id)) and load.runs:
            if s.pool.vain_thefts.get(g.id, 0) >= tuning.VAIN_THEFTS and stalled < s.tick_seconds:
                continue  # idle workers have not even taken what is ready
            size = g.profile.bulky * g.profile.root_bytes
            seconds = moving.micros_to_move(s, size, near) / 1e6
            if size and not near:
                typical, has_roots = g.profile.typical / 1e6, g.queues.rooted_at >= lately
                if g.id in s.pool.merging:  # what has been fetched would be wasted
                    if seconds > typical and stalled < s.tick_seconds:
                        continue
                elif seconds > tuning.THEFT_COST_RATIO * typical + stalled and not has_roots:
                    continue
                seconds += moving.doubtful_stall(s, w)
            elif not g.profile.bulky and g.queues.rooted_at < lately:
                seconds += moving.meeting_micros(s) / 1e6
            if wait > seconds:
                found.append(g.id)
    return found
