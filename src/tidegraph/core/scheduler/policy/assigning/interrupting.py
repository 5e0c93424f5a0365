"""Ending runs early: for a user who has no slot, and for workers that are slow or silent.

On a healthy worker, only a run that is known to have no side effects is ended. Beside any other,
the user is lent an extra slot: see ``extra_slots``.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import filterfalse

import numpy as np

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User, Worker
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, DONE, READY, ROOT
from tidegraph.core.scheduler.policy.capacity import limits
from tidegraph.core.scheduler.policy.placement import newcomers, stretches
from tidegraph.core.scheduler.policy.sharing import cores, extra_slots, resources, suiting
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import (
    BALANCE_SECONDS,
    HOT_READERS,
    LOAN_SECONDS,
    MEMORY_SECONDS,
    NEWCOMER_RUN_SECONDS,
    NEWCOMER_SECONDS,
    SEAT_RATIO,
    SILENT_TICKS,
    STARVED_SECONDS,
    STRAGGLER_SECONDS,
)
from tidegraph.protocol.control import Running
from tidegraph.protocol.names import SIDE_EFFECTS

_Run = tuple[Worker, Graph, Running]


def preempt(s: Cluster) -> None:
    """Once a tick."""
    pool = s.pool
    for worker in [worker for worker, until in pool.vacating.items() if until <= s.now]:
        del pool.vacating[worker]
        if worker in s.workers:
            s.touched[worker] = s.workers[worker]
    _note_false_alarms(s)
    for g in s.awake.values():
        g.queues.deserted = set()  # what could not be superseded then may be now
    running = s.running(or_finishing=True)
    slots = cores.by_user(running)
    runs = [
        (w, g, run)
        for w, g, run in running
        if w.id in s.accepting and w.id not in pool.vacating
        if not (g.failure and g.is_running(run, w.id))
    ]
    if waiting := _find_waiting(s, slots, running):
        _free_slots(s, waiting, slots, runs)
    _even_shares(s, slots, runs)
    if pool.idle and all(map(suiting.has_only_particular, waiting)):
        stoppable = filter(_is_stoppable, runs)
        _restart_stragglers(s, [run for run in stoppable if run[0].id not in pool.vacating])


def _is_stoppable(victim: _Run) -> bool:
    w, g, run = victim
    return g.is_running(run, w.id) and g.may_be_stopped(run.task)


def _is_gathering(s: Cluster, user: User, worker: int) -> bool:
    """Whether one of their runs there waits for a long fetch, and not for a slot."""
    graphs = filter(None, map(s.graphs.get, s.workers[worker].gathering))
    return worker in user.runs and any(g.user is user for g in graphs)


def _find_waiting(s: Cluster, slots: Counter[User], running: list[_Run]) -> list[Graph]:
    """The graphs of each user who has had tasks to run for a long time, and has run none.

    One who has had more than anybody is helped only while the cluster has relief to give.
    """
    front = max([s.pool.share.front, *(g.user.share.clock for _, g, _ in running)])
    wanting = _by_user(
        g
        for g in s.awake.values()
        if (g.id in s.runnable or any(load.runs for load in g.loads.values())) and not g.halted
        if _may_use_a_slot(s, g)
    )
    extra_slots.dismiss(s, {run.assignment for _, _, run in running}, wanting)
    for worker, (user, until) in list(s.pool.lent.items()):
        unused = worker in s.pool.idle and worker not in user.runs
        if unused or until <= s.now or user not in wanting or worker not in s.accepting:
            del s.pool.lent[worker]
        elif _is_gathering(s, user, worker):
            s.pool.lent[worker] = user, s.now + LOAN_SECONDS
    for user in s.users.values():
        if slots[user] or user not in wanting or user.share.had_slot_at > s.now:
            user.share.had_slot_at = s.now
        since = max(user.share.had_slot_at, user.progress_at)
        owed = user.share.clock <= front or s.pool.relief > 0
        particular = user in wanting and all(map(suiting.has_only_particular, wanting[user]))
        crowded = particular or not s.pool.idle
        user.share.waiting = owed and s.now - since > STARVED_SECONDS
        if user.share.waiting and not crowded:
            user.share.waiting = any(_is_held_by_limit(s, g) for g in wanting[user])
    return [g for user, graphs in wanting.items() if user.share.waiting for g in graphs]


def _by_user(graphs: Iterable[Graph]) -> dict[User, list[Graph]]:
    """Each user's newest first."""
    found: dict[User, list[Graph]] = {}
    for g in graphs:
        found.setdefault(g.user, []).append(g)
    return {user: own[::-1] for user, own in found.items()}


def _may_use_a_slot(s: Cluster, g: Graph) -> bool:
    if not suiting.has_only_particular(g):
        return True
    return any(suiting.is_wanted_by(w, g) for w in s.accepting.values())


def _would_help(s: Cluster, needy: Graph, victim: _Run) -> bool:
    """Whether this run's slot, or one beside it, would bring the graph nearer to running."""
    w, g, run = victim
    if not suiting.may_serve(w, needy) or w.id in s.pool.vacating:
        return False
    if not (_is_stoppable(victim) or extra_slots.has_room(s, w, needy.user)):
        return False
    if w.environment in needy.queues.environments and not suiting.has_only_particular(needy):
        return True
    freed = run.task in g.needs and _is_stoppable(victim)
    held = g.submit.needs[g.needs[run.task]] if freed else {}
    for task in suiting.particular(needy):
        if suiting.could_run(w, needy, task):
            need = needy.submit.needs[needy.needs[task]] if task in needy.needs else {}
            if resources.covers(left := resources.spare(s, w), need):
                return w.id not in s.pool.idle
            if not _is_stoppable(victim) and resources.covers(cores.with_all_slots(w, left), need):
                return True
            if s.pool.reserved.get(w.id, (0, 0))[0] == needy.id and held.keys() & need.keys():
                return True
    return False


def _free_slots(s: Cluster, waiting: list[Graph], slots: Counter[User], runs: list[_Run]) -> None:
    """Take the youngest runs of users who are over their shares. So their oldest still finish."""
    users = dict.fromkeys([*slots, *(g.user for g in waiting)])  # a set's order would sway the sum
    weights = sum([user.weight for user in users])
    runs.sort(key=lambda run: run[2].seconds)
    lasting, runs = list(filterfalse(_is_stoppable, runs)), list(filter(_is_stoppable, runs))
    helped, tried = set[User](), set[tuple[User, object]]()
    for needy in waiting:
        kind = needy.user, (needy.queues.environments, bool(needy.attempts.interrupted))
        plain = not (suiting.has_only_particular(needy) or needy.any_flags & SIDE_EFFECTS)
        if needy.user in helped or (plain and kind in tried):
            continue
        tried.update([kind] * plain)
        # Runs that are queued behind long tasks must come back first. No slot would help a fetch.
        if queued := [x for x in needy.user.runs if not _is_gathering(s, needy.user, x)]:
            own = [g.id for g in waiting if g.user is needy.user]
            for worker in queued:
                commands.retract(s, s.workers[worker], whole=True, sparing=True, graphs=own)
            helped.add(needy.user)
            continue
        idle = needy.user.runs and not (needy.queues.count or stretches.roots_left(needy))
        if idle or _is_held_by_limit(s, needy):
            tried.discard(kind)
            # A loan lifts the limit. Half of the extra slots are kept from such tasks in turn.
            roomy = (
                [] if idle else [run for run in lasting if extra_slots.crowding(s, run[0]) < 0.5]
            )
            if host := _choose_host(s, needy, roomy):
                helped.add(needy.user)
                _take(s, needy.user, slots, host)
            continue
        if _lend_as_a_last_resort(s, needy):
            helped.add(needy.user)
            continue
        over = {x for x in slots if slots[x] > max(1.0, s.slots * x.weight / weights)}
        useful = (run for run in runs if run[1].user in over and _would_help(s, needy, run))
        victim = next(useful, None)
        if not any(g.user in over for _, g, _ in runs):
            # All their runs have side effects, and another's has the slot that was kept from those.
            # Or there are more users than slots. Then a victim makes no equal one in turn.
            spare = [run for run in runs if run[2].task not in run[1].attempts.interrupted]
            spare = [run for run in spare if run[2].seconds > STARVED_SECONDS]
            if not over:
                rich = {x for x in slots if slots[x] > s.slots * x.weight / weights}
                most, ties = needy.user.weight, not needy.attempts.interrupted
                rich = {x for x in rich if x.weight < most or (ties and x.weight == most)}
                spare = [x for x in spare if x[1].user in rich]
                spare.sort(key=lambda run: run[1].user.weight)
            victim = next((run for run in spare if _would_help(s, needy, run)), None)
        if victim := victim or _choose_host(s, needy, lasting):
            helped.add(needy.user)
            _take(s, needy.user, slots, victim)


def _lend_as_a_last_resort(s: Cluster, needy: Graph) -> bool:
    """Beside any run. Perhaps none may be stopped, or the slots that are freed go to others."""
    user = needy.user
    waited = s.now - max(user.share.had_slot_at, user.progress_at)
    if waited < 2 * STARVED_SECONDS or extra_slots.all_slots(s, user):
        return False
    hosts = [
        (w, run)
        for w, _, run in (
            [] if suiting.has_only_particular(needy) else s.running(or_finishing=True)
        )
        if w.id in s.accepting and w.environment in needy.queues.environments
        if extra_slots.has_room(s, w, user)
    ]
    if hosts:
        w, run = min(hosts, key=lambda host: (extra_slots.crowding(s, host[0]), -host[1].seconds))
        extra_slots.admit(s, w, user, run.assignment)
    return bool(hosts)


def _choose_host(s: Cluster, needy: Graph, runs: list[_Run]) -> _Run | None:
    """The oldest of these runs on the least crowded worker, unless a loan is yet to be used."""
    oldest = {run[0].id: run for run in runs}.values()
    useful = [run for run in oldest if _would_help(s, needy, run)]
    if any(extra_slots.slots(s, w, needy.user) for w, _, _ in useful):
        return None
    return min(
        useful, key=lambda run: (extra_slots.crowding(s, run[0]), run[0].memory), default=None
    )


def _is_held_by_limit(s: Cluster, g: Graph) -> bool:
    """Whether it waits behind a task that may not have a slot, so that freeing one is no use."""
    limited = g.any_flags & SIDE_EFFECTS and limits.unstoppable_allowed(s, g.user) <= 0
    return bool(limited) and _has_unstoppable_ready(s, g)


def _has_unstoppable_ready(s: Cluster, g: Graph) -> bool:
    if not g.any_flags & SIDE_EFFECTS:
        return False
    state = view(g.state)
    ready = ((state == READY) | (state == ROOT)).nonzero()[0][: s.settings.slice_size]
    return any(limits.is_unstoppable(g, task) for task in ready.tolist())


def _take(s: Cluster, user: User, slots: Counter[User], victim: _Run) -> None:
    w, g, run = victim
    slots[g.user] -= 1
    if not _is_stoppable(victim):
        extra_slots.admit(s, w, user, run.assignment)
        return
    s.counters["preemptions"] += 1
    s.pool.lent[w.id] = user, s.now + LOAN_SECONDS
    _vacate(s, w, g, run)


def _even_shares(s: Cluster, slots: Counter[User], runs: list[_Run]) -> None:
    """Long tasks do not come back to be shared out. Take them for a user who stays far short."""
    wanting = {
        g.user: g
        for g in s.runnable.values()
        if (g.queues.count or stretches.roots_left(g)) and not g.halted
        if g.id not in s.pool.queued and not suiting.has_only_particular(g)
        if not _is_held_by_limit(s, g)
    }
    weights = sum([user.weight for user in dict.fromkeys([*slots, *wanting])])
    machine = max([w.slots for w in s.accepting.values()], default=0)
    long = sorted([x for x in runs if x[2].seconds > STARVED_SECONDS], key=lambda x: x[2].seconds)
    hosts = extra_slots.hosts(s)
    shared = Counter(g.user for _, g, run in long if run.assignment in hosts)
    for user in s.users.values():
        due = min(s.slots * user.weight / (weights or 1), user.slot_cap or s.slots)
        # A brief run has ended by the time that we hear of it.
        flowing = s.now < user.progress_at + s.tick_seconds
        used = max(slots[user], min(user.slots, _not_anothers(s, slots, user)) * flowing)
        lacking = int(due - machine - used + 0.99) if user in wanting else 0
        if lacking <= 0 or s.pool.idle or user.share.had_share_at > s.now:
            user.share.had_share_at = s.now
        if s.now < user.share.had_share_at + STARVED_SECONDS or not used:
            continue
        user.share.had_share_at = s.now - STARVED_SECONDS / 2  # time for these to show
        if _has_unstoppable_ready(s, wanting[user]):
            lacking = min(lacking, limits.unstoppable_allowed(s, user))
        for victim in long:
            _, g, run = victim
            over = slots[g.user] - shared[g.user] - 1 >= max(1.0, s.slots * g.user.weight / weights)
            once = run.task not in g.attempts.interrupted and run.assignment not in hosts
            if lacking and over and once and _would_help(s, wanting[user], victim):
                lacking -= 1
                _take(s, user, slots, victim)
    if not s.pool.idle:
        _lend_beside_debtors(s, wanting, slots, long, weights)


def _lend_beside_debtors(
    s: Cluster, wanting: dict[User, Graph], slots: Counter[User], long: list[_Run], weights: float
) -> None:
    """A long run keeps a whole slot, where its user's share may be only part of one.

    Once that has cost another user ten seconds, they get a slot beside it, and the kernel divides
    the processors between the two. The loan passes on by the same rule. A user whose tasks are
    nearly as long can wait for the run to end.
    """
    due = {x: min(s.slots * x.weight / weights, x.slot_cap or s.slots) for x in (*slots, *wanting)}
    hosts = extra_slots.hosts(s)
    shared = Counter(g.user for _, g, run in long if run.assignment in hosts)
    for w, g, run in reversed(long):
        guest = hosts.get(run.assignment)
        debtor = guest or g.user
        is_over = guest or slots[g.user] - shared[g.user] > due[g.user]
        if not is_over or w.id in s.pool.vacating:
            continue
        owed = [
            user
            for user, needy in wanting.items()
            if user.share.clock + 1e6 * STARVED_SECONDS / user.weight < debtor.share.clock
            if 0 < SEAT_RATIO * needy.profile.typical < 1e6 * run.seconds
            if slots[user] < due[user] and user is not g.user and suiting.may_serve(w, needy)
            if guest or extra_slots.has_room(s, w, user)
        ]
        if owed:
            user = min(owed, key=lambda x: (extra_slots.all_slots(s, x), x.share.clock))
            if guest:
                extra_slots.send_away(s, w, guest, run.assignment)
            extra_slots.admit(s, w, user, run.assignment)
            shared[g.user] += not guest
            slots[user] += 1


def _not_anothers(s: Cluster, slots: Counter[User], user: User) -> int:
    return s.slots + extra_slots.all_slots(s, user) - (slots.total() - slots[user])


def _vacate(s: Cluster, w: Worker, g: Graph, run: Running) -> None:
    commands.preempt(s, w, g, run)
    s.pool.vacating[w.id] = s.now + SILENT_TICKS * s.tick_seconds
    s.touched[w.id] = w


def may_speculate(g: Graph, task: int, seen: int = 1) -> bool:
    """A kind of task that returns None is there for its side effects."""
    harmless = g.profile.returns[g.group[task]] >= seen and not g.flags[task] & SIDE_EFFECTS
    return harmless and g.submit.speculate


def _restart_stragglers(s: Cluster, runs: list[_Run]) -> None:
    """Each once at most. A worker that has just joined has less time, if a veteran is idle."""
    veterans: dict[int, int] = {}  # that are still idle, by graph
    for w, g, run in runs:
        usual = g.profile.longest[g.group[run.task]] / 1e6
        if run.seconds <= max(NEWCOMER_RUN_SECONDS, usual) or run.task in g.attempts.interrupted:
            continue
        if not may_speculate(g, run.task, seen=2 * HOT_READERS):
            continue
        if not w.finished and s.now > w.joined_at + NEWCOMER_SECONDS:
            continue  # each restart begins its imports anew, and it must be of use some time
        if run.seconds <= max(STRAGGLER_SECONDS, 4 * usual):
            if not (g.barriers and newcomers.has_just_joined(s, g, w)):
                continue
            if g.id not in veterans:
                veterans[g.id] = newcomers.idle_veterans(s, g)
            veterans[g.id] -= 1
            if veterans[g.id] < 0:
                continue
        s.counters["stragglers restarted"] += 1
        _vacate(s, w, g, run)


def speculate(s: Cluster) -> None:
    """Free the slots that wait for silent workers. Once any slot idles, do without them."""
    if s.now < s.pool.speculate_at:
        return
    s.pool.speculate_at = s.now + 5 * BALANCE_SECONDS
    s.pool.balance_at = min(s.pool.balance_at, s.pool.speculate_at)
    suspects = _suspects(s)
    if fresh := suspects - s.pool.suspects:
        commands.stop_waiting_for(s, sorted(fresh))
    s.pool.suspects |= suspects
    for g in s.awake.values() if suspects and s.pool.idle else ():
        if g.submit.speculate and g.running and not g.halted:
            if not suspects <= g.queues.deserted:  # a look at every task, so only once for each
                g.queues.deserted = suspects
                _supersede_runs(s, g, suspects)
            if commands.may_write_off(g):
                _write_off_inputs(s, g, suspects)


def remake_outputs(s: Cluster, g: Graph) -> None:
    """The client has failed to collect. Do not send it back to workers that are silent."""
    restarting = s.is_on_hold  # then all are silent, for no fault of theirs
    if s.silent and not restarting and g.running and not g.halted and commands.may_write_off(g):
        outputs = view(g.outputs)
        outputs = outputs[np.isin(view(g.holder).take(outputs), sorted(_suspects(s)))]
        commands.give_up_copies(s, g, [x for x in outputs.tolist() if may_speculate(g, x)])


def _suspects(s: Cluster) -> set[int]:
    alarms = s.pool.false_alarms
    patience = {x: SILENT_TICKS << len(alarms.get(x, ())) for x in s.silent}
    patience |= dict.fromkeys(s.pool.emptying, SILENT_TICKS)  # these are given no more to lose
    return {x for x in s.silent if s.workers[x].silent_ticks > patience[x]}


def _note_false_alarms(s: Cluster) -> None:
    """A suspect that came back is given twice as long, for a while. That bounds a link's cost."""
    pool = s.pool
    for worker in pool.suspects - s.silent:
        pool.false_alarms.setdefault(worker, []).append(s.now)
    pool.suspects &= s.silent
    pool.false_alarms = {
        worker: times
        for worker, times in sorted(pool.false_alarms.items())
        if worker in s.workers and s.now < times[-1] + MEMORY_SECONDS
    }


def _supersede_runs(s: Cluster, g: Graph, suspects: set[int]) -> None:
    if not any(g.loads[x].runs for x in suspects if x in g.loads):
        return
    state, by_worker = view(g.state), defaultdict(list)
    for task in ((state == AHEAD) | (state == ASSIGNED)).nonzero()[0].tolist():
        if g.holder[task] in suspects and may_speculate(g, task):
            by_worker[g.holder[task]].append(task)
    for worker, tasks in by_worker.items():
        commands.supersede(s, s.workers[worker], g, tasks)


def _write_off_inputs(s: Cluster, g: Graph, suspects: set[int]) -> None:
    expected = s.silent - suspects  # they may well come back
    stuck = {
        x: None
        for task in g.repairs.parked[: s.settings.slice_size]
        for x in g.inputs_of(task)
        if g.holder[x] in suspects and g.state[x] == DONE
        if may_speculate(g, x) and not s.sources(g, x)
        if expected.isdisjoint([*(y[x] for y in g.copies.backups), *g.copies.caches.get(x, ())])
    }
    if stuck:
        commands.write_off(s, g, list(stuck))
