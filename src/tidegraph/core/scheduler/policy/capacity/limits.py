"""Caps on what one user may take, and ending graphs that can never have what they need."""

from collections import Counter
from collections.abc import Iterable
from typing import Final

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER, User, Worker
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, DONE
from tidegraph.core.scheduler.policy.capacity import leftovers, room
from tidegraph.core.scheduler.policy.copies import cuts, early_copies, generations
from tidegraph.core.scheduler.policy.sharing import cores, extra_slots, resources, suiting
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import (
    PATIENT_TICKS,
    RESERVED_SHARE,
    STARVED_SECONDS,
    WINDOW_MICROS,
)
from tidegraph.protocol.control import Status
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.names import AT_MOST_ONCE, SIDE_EFFECTS

_FLOWING_SECONDS: Final = 0.5
_LEAST_COPY_PAUSE: Final = 5.0
_MOST_COPY_PAUSE: Final = 60.0
_VAIN_ENDINGS: Final = 3  # of graphs that held nothing, before all that wait for room are ended


def most_runs(s: Cluster, w: Worker, g: Graph) -> int:
    """How many more runs of this graph a worker may be given."""
    user = g.user
    loans = s.pool.lent or s.pool.guests or user.share.waiting
    most = _beside_loans(s, w, user) if loans else 1 << 30
    return _within_cap(s, w, g, most)


def most_guest_runs(s: Cluster, w: Worker, g: Graph) -> int:
    """The same, for the extra slots that its user has there."""
    spare = 2 * extra_slots.slots(s, w, g.user) - g.user.runs.get(w.id, 0)
    return _within_cap(s, w, g, 1 << 30 if _is_flowing(s, g) else max(0, spare))


def _within_cap(s: Cluster, w: Worker, g: Graph, most: int) -> int:
    user = g.user
    if not 0 < user.slot_cap < s.slots:
        return most
    slots = _usable(s, w, user)
    if slots >= w.slots:
        return most  # more would only queue for the slots that it has
    s.pool.held_back = True
    if slots and _is_flowing(s, g):
        return most  # and the worker keeps them to those
    own = g.loads[w.id].runs if w.id in g.loads else 0
    # Behind another graph's queue, which would otherwise never leave it room.
    queued = user.runs.get(w.id, 0) > slots and s.now < user.progress_at + _FLOWING_SECONDS
    spare = slots - (own if queued else user.runs.get(w.id, 0))
    s.counters["refusals at a cap"] += spare <= 0
    return min(most, max(0, spare))


def _usable(s: Cluster, w: Worker, user: User) -> int:
    """The slots that a capped user may fill on this worker. None if they are over the cap."""
    spare = user.slot_cap - user.slots - cores.rest_of(s, user)
    return user.slots_on(w) + spare if spare >= 0 else 0


def _is_flowing(s: Cluster, g: Graph) -> bool:
    """Whether a slot would idle for much of its time if each task waited for a round trip."""
    brief = 0 < g.profile.typical < WINDOW_MICROS
    return brief and s.now < g.user.progress_at + _FLOWING_SECONDS


def allotment(s: Cluster, w: Worker, user: User) -> int:
    """The slots to which a worker must keep this user's runs, or 0 if it need not."""
    if not 0 < user.slot_cap < s.slots:
        return 0
    slots = _usable(s, w, user)
    return min(slots, w.slots) if slots < w.slots or extra_slots.slots(s, w, user) else 0


def _beside_loans(s: Cluster, w: Worker, user: User) -> int:
    """A slot that is freed for a user must last them for more than their first few tasks."""
    lent = s.pool.lent
    is_guest = any(name == user.name for _, name in s.pool.guests)
    if user.share.waiting or is_guest or any(user is borrower for borrower, _ in lent.values()):
        # It is owed a slot, and not a place behind another long task.
        stalled = w.id not in s.pool.idle and s.now > w.progress_at + s.tick_seconds
        return 0 if stalled else 1 << 30
    if w.id not in lent or not user.runs:
        return 1 << 30
    s.pool.held_back = True
    return max(0, w.slots - w.load.runs + w.load.ahead - (w.id not in lent[w.id][0].runs))


def is_unstoppable(g: Graph, task: int) -> bool:
    """Whether it may be long, and its slot could not be taken back.

    Writes of chunks are alike. How long a user's function took says nothing of its next call.
    """
    brief = 0 < g.profile.estimates[g.group[task]] < STARVED_SECONDS * 1e6
    return bool(g.flags[task] & (AT_MOST_ONCE if brief else SIDE_EFFECTS))


def unstoppable_allowed(s: Cluster, user: User) -> int:
    """How many more such tasks a user may have. On a shared cluster, they leave some slots."""
    count = own = 0
    for g in s.awake.values():
        if runs := g.queues.unstoppable:
            g.queues.unstoppable = runs = {
                task: name
                for task, name in runs.items()
                if g.assignment[task] == name and AHEAD <= g.state[task] <= ASSIGNED
            }
            count += len(runs)
            own += len(runs) * (g.user is user)
    if s.slots < 2 or not (user.analyst or len(s.users) > 1):
        return 1 << 30
    allowed = s.slots - max(1, int(RESERVED_SHARE * s.slots)) - count
    # The others' leave a user room for a first one, but not the last slot.
    allowed = allowed if own else max(allowed, min(1, s.slots - 1 - count))
    return max(allowed, extra_slots.all_slots(s, user) - own)


def enforce(s: Cluster) -> None:
    """Once a tick."""
    leftovers.tick(s)
    held = _held_by_user(s)
    for g in s.awake.values():
        for task in [*g.queues.oversized, *(heap[0] for heap in g.queues.needy.values())]:
            size = g.attempts.needs_memory.get(task, 0)
            suited = [w for w in s.workers.values() if w.environment in g.environments_of(task)]
            if task in g.needs:
                need = g.submit.needs[g.needs[task]]
                suited = [w for w in suited if resources.covers(w.resources, need)]
            if suited and g.state[task] < DONE and all(size > w.memory_limit for w in suited):
                commands.on_too_big(s, g, task)
    for user, size in held.items():
        if 0 < user.slot_cap < user.slots:  # it has been lowered, so what is queued must not start
            for worker, runs in user.runs.items():
                w = s.accepting.get(worker)
                if runs > 1 and w and w.load.runs > user.allotted.get(worker, w.slots):
                    _take_back(s, w, user)
        for worker, slots in user.allotted.items():  # a queue that has stopped keeps others out
            if user.runs.get(worker, 0) > slots and s.now > user.progress_at + _FLOWING_SECONDS:
                _take_back(s, s.workers[worker], user)
        user.share.over_cap_ticks = (
            user.share.over_cap_ticks + 1 if 0 < user.memory_cap < size else 0
        )
        if user.share.over_cap_ticks >= PATIENT_TICKS:
            _enforce_cap(s, user)
        elif user.share.over_cap_ticks >= PATIENT_TICKS // 2:  # our cuts go before their graph does
            for g in s.graphs.values():
                if g.user is user and g.failure is None:
                    cuts.let_all_go(s, g)
            _spare_workers(s, [g for g in s.graphs.values() if g.user is user and not g.failure])
    _relieve_full_cluster(s, held)


def _held_by_user(s: Cluster) -> Counter[User]:
    """It is counted only if a cap or a full worker makes it matter."""
    held = Counter(dict.fromkeys(s.users.values(), 0))
    is_capped = any(user.memory_cap for user in held)
    if is_capped or any(w.status == Status.FULL for w in s.workers.values()):
        for g in s.graphs.values():
            held[g.user] += g.tally.held_bytes
    return held


def _take_back(s: Cluster, w: Worker, user: User) -> None:
    """Only this user's queue. Another's run would lose what it has fetched."""
    own = [g.id for g in s.awake.values() if g.user is user and w.id in g.loads]
    commands.retract(s, w, whole=True, graphs=own)


def _spare_workers(s: Cluster, graphs: Iterable[Graph]) -> bool:
    """Take off the workers those results that are on disk too, and inputs that have been read.

    False if there are none.
    """
    graphs = list(graphs)
    freed = [commands.end_holds(s, g) for g in graphs if g.lending.holding]
    freed += [generations.give_up(s, g) for g in graphs if g.cuts.insured or g.cuts.storing]
    freed += [early_copies.give_up(s, g) for g in graphs if g.cuts.guarded]
    saved = [g for g in graphs if g.shelf.saved and g.tally.held_bytes and g.failure is None]
    for g in saved:
        commands.free_workers(s, g)
    return leftovers.make_way(s, graphs) or bool(saved) or any(freed)


def _enforce_cap(s: Cluster, user: User) -> None:
    """End their newest unfinished graph. While what is finished is too much, each new one goes."""
    own = [g for g in s.graphs.values() if g.user is user and g.tally.held_bytes]
    if _spare_workers(s, own):
        return
    if unfinished := list(filter(commands.may_be_ended, own)):
        commands.end_for_room(s, unfinished[-1], Ending.OVER_CAP, user.memory_cap)
    if sum([g.tally.held_bytes for g in own if commands.is_confirmed(g)]) <= user.memory_cap:
        user.share.over_cap_ticks = 0


def _doubled(graphs: dict[int, Graph]) -> list[Graph]:
    return [g for g in graphs.values() if g.copies.doubled and g.running and not g.failure]


def _make_room(s: Cluster, full: list[int]) -> bool:
    """Free what is also on disk, or on another worker. False if there is nothing."""
    freed = commands.make_room(s, [g for g in _doubled(s.graphs) if g.copies.backed_up], full)
    return _spare_workers(s, s.graphs.values()) or freed


def relieve_at_once(s: Cluster) -> None:
    """A worker that has just become full may be about to kill a task."""
    _make_room(s, [w.id for w in s.workers.values() if w.status == Status.FULL])


def _try_copies_again(s: Cluster) -> None:
    """Nothing tells us that a disk has been emptied. So we try, less often while that fails."""
    pool = s.pool
    lacking = [
        g for g in _doubled(s.awake) if max(g.copies.refusals.values(), default=0) >= PATIENT_TICKS
    ]
    if lacking and any(w.joined_at > s.now - s.tick_seconds for w in s.workers.values()):
        pool.copy_at, pool.copy_pause = s.now, 0.0
    if not lacking:
        pool.copy_at = NEVER
        if s.now > pool.copied_at + _MOST_COPY_PAUSE:
            pool.copy_pause = 0.0
    elif pool.copy_at == NEVER:
        pool.copy_pause = min(max(2 * pool.copy_pause, _LEAST_COPY_PAUSE), _MOST_COPY_PAUSE)
        pool.copy_at = s.now + pool.copy_pause
    elif s.now >= pool.copy_at:
        pool.copy_at, pool.copied_at = NEVER, s.now
        for g in lacking:
            commands.copy_again(g)


def _restore_copies(s: Cluster, is_full: bool) -> None:
    """Once the cluster, with those copies, would hold clearly less than when it was full."""
    load = sum([w.memory + w.spilled - w.memory_limit // 2 for w in s.workers.values()])
    if is_full:
        s.pool.overload = max(s.pool.overload or 0, load)
        return
    lacking = sum([g.size[task] for g in _doubled(s.awake) for task in g.copies.refusals])
    if not lacking or load + lacking <= (s.pool.overload or 0) // 2:
        s.pool.overload = None
        for g in _doubled(s.graphs):
            commands.copy_again(g)


def _end_those_with_only_full_workers(s: Cluster, held: Counter[User], judging: bool) -> None:
    """Others are active, but are of another environment, or could not run its next task."""
    full = [w for w in s.workers.values() if w.status == Status.FULL]
    others = [w for w in s.workers.values() if w.status != Status.FULL] if full else []
    for g in s.awake.values():
        stuck = False
        if full and judging and g.tally.outputs_left and not g.halted:
            tasks = [x for x in suiting.particular(g) if _suits_any(full, g, x)]
            stuck = any(not _suits_any(others, g, task) for task in tasks)
            own = [w for w in s.workers.values() if w.environment in g.queues.environments]
            stuck |= {w.status for w in own} == {Status.FULL}
        g.queues.full_ticks = g.queues.full_ticks + 1 if stuck else 0
        if g.queues.full_ticks >= PATIENT_TICKS and commands.may_be_ended(g):
            commands.end_for_room(s, g, Ending.NO_SPACE, g.tally.held_bytes or max(1, held.total()))


def _suits_any(workers: list[Worker], g: Graph, task: int) -> bool:
    return any(suiting.could_run(w, g, task) for w in workers)


def _relieve_full_cluster(s: Cluster, held: Counter[User]) -> None:
    """If no worker can make room, end unfinished work: that of whoever is most over a share."""
    statuses = {w.status for w in s.workers.values()}
    # One that is full only while it has a task to fetch for is seldom seen to be.
    lately = s.now - 2 * s.tick_seconds
    full = [w.id for w in s.workers.values() if w.status == Status.FULL or w.full_at > lately]
    made_room = bool(full) and _make_room(s, full)
    if full or s.pool.overload is not None:
        _restore_copies(s, bool(full))
    _try_copies_again(s)
    _end_those_with_only_full_workers(s, held, Status.ACTIVE in statuses and not made_room)
    if made_room or Status.FULL not in statuses or Status.ACTIVE in statuses:
        s.pool.full_ticks = s.pool.vain_endings = 0
        return
    s.pool.full_ticks += 1
    if s.pool.full_ticks < PATIENT_TICKS:
        return
    graphs = list(filter(commands.may_be_ended, s.graphs.values()))
    graphs = commands.short_of_room(s, s.workers[full[0]], graphs)
    if any(g.tally.outputs_left for g in graphs):
        s.pool.full_ticks = 0
        if room.make_way(s, graphs):
            return
        for g in _choose_endings(s, s.workers[full[0]], graphs, held):
            commands.end_for_room(s, g, Ending.NO_SPACE, g.tally.held_bytes or max(1, held.total()))


def _choose_endings(s: Cluster, w: Worker, graphs: list[Graph], held: Counter[User]) -> list[Graph]:
    """After a few that have freed nothing, one that will, or else all that are waiting."""
    holding = [g for g in graphs if commands.is_real_room(w, g.tally.held_bytes)]
    if s.pool.vain_endings >= _VAIN_ENDINGS:
        if not holding:
            return [g for g in graphs if g.tally.outputs_left]
        graphs = holding
    largest = max(graphs, key=lambda g: (held[g.user] / g.user.weight, g.tally.held_bytes))
    s.pool.vain_endings += largest not in holding
    return [largest]
