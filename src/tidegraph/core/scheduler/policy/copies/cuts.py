"""Bounding what a loss can cost.

Inputs are released as their readers finish, so losing a value late in a deep graph could mean
recomputing everything before it. But a graph's *frontier*, the values that its unfinished tasks
read, separates its past from its future. From time to time the frontier is made a *cut*: its values
are copied, and are kept after their readers finish. Recomputation stops there.

**When.** A loss undoes half the work since the last cut, on average. So the longer that work has
gone uninsured, the larger the share of it that is worth spending: Young and Daly's rule.
Once a task has destroyed files, what was read from them may not come again. So the whole frontier
is then copied at any cost, if it fits.

**What.** Small values are all copied. A large one is left out if it is cheaper to remake, allowing
for how unlikely its loss is. The safe values that it would be remade from go in instead.

**For how long.** A cut is let go only because a newer one is safe. A wave can still take a value
with all its backups, so one older cut stays, and more, ever sparser, if they cost little memory.
Each has other buddies. A cut on shared storage needs neither memory nor those.
"""

from array import array

import numpy as np

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, Mask, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER
from tidegraph.core.scheduler.model.plan import Cut
from tidegraph.core.scheduler.model.results import Results
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.policy.copies import refuge, replication, split_backups
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.names import NO_WORKER


def observe(s: Cluster, g: Graph, results: Results) -> None:
    cuts, pause = g.cuts, s.settings.checkpoint_seconds
    if not pause:
        return
    if cuts.look_at == NEVER:
        cuts.taken_at, cuts.look_at = s.now, s.now + pause
    elif s.now >= cuts.look_at:
        s.cutting[g.id] = g
    if g.profile.bulky:
        _trace_lineage(s, g, results)


def _trace_lineage(s: Cluster, g: Graph, results: Results) -> None:
    """A value's *lineage* is the cost of remaking it from safe ones, shared inputs and all."""
    cuts, most = g.cuts, g.tally.work
    if not cuts.lineage:
        cuts.lineage, cuts.made_at = (array("f", [0]) * len(g.state) for _ in range(2))
    lineage, age = cuts.lineage, s.now - g.submitted_at
    inputs, starts, each = g.inputs, g.input_start, float(tuning.TASK_MICROS)
    caches = g.copies.caches
    for task, micros, size in zip(results.tasks, results.micros, results.sizes, strict=True):
        cost = micros + each
        for x in inputs[starts[task] : starts[task + 1]]:
            if x not in caches or len(caches[x]) < tuning.WIDESPREAD:
                cost += lineage[x]
        lineage[task] = (cost if cost < most else most) if size else 0
    view(cuts.made_at)[results.index] = age


def tick(s: Cluster, g: Graph) -> None:
    if s.now >= g.cuts.look_at and (g.cuts.held or g.tally.held_bytes):
        s.cutting[g.id] = g


def look(s: Cluster, g: Graph) -> None:
    effort = _effort(g) * len(s.runnable)
    if effort > len(s.runnable):  # it may have the time that smaller graphs leave
        effort = min(effort, max(_effort(g), sum(map(_effort, s.runnable.values()))))
    pause = tuning.LOOK_SECONDS * effort * g.profile.bulky
    g.cuts.look_at = s.now + max(s.settings.checkpoint_seconds, pause)
    if g.failure is not None:
        return
    if not s.settings.checkpoint_seconds:  # they were turned off at a restart
        g.cuts.look_at = NEVER
        let_all_go(s, g)
        return
    if g.cuts.held:
        _thin_out(s, g)
        if g.cuts.mended != g.tally.losses and not g.repairs.pending:
            _mend(s, g)
    # A failed graph may wait all night for its retry, while workers come and go.
    is_held_up = g.repairs.fenced if g.setback.report else g.halted
    if not (is_held_up or g.repairs.pending or g.lending.retired or g.user.share.over_cap_ticks):
        _consider(s, g)
        if g.barriers:
            split_backups.top_up(s, g, _loss_interval(s))


def _effort(g: Graph) -> float:
    return max(1, g.cuts.frontier / tuning.LOOK_VALUES)


def _mend(s: Cluster, g: Graph) -> None:
    """Replace the backups that deaths have taken, since a new cut may be long in coming."""
    g.cuts.mended = g.tally.losses
    safe = [cut for cut in g.cuts.held if cut.safe and cut.kept and not cut.stored]
    for cut in filter(None, (*safe[-1:], _fallback(s, g, safe))):
        replication.back_up(s, g, replication.held(g, view(cut.tasks)), cut.spares, cut.turn)


def let_all_go(s: Cluster, g: Graph) -> None:
    for cut in g.cuts.held:
        _let_go(s, g, cut)
    g.cuts.held = []


def _let_go(s: Cluster, g: Graph, cut: Cut) -> None:
    if cut.kept:
        cut.kept = False
        commands.let_go(s, g, view(cut.tasks))


def _is_saved(g: Graph, tasks: Ints) -> Mask:
    saved: Mask = view(g.copies.saved).take(tasks) != 0 if g.copies.saved else tasks < 0
    return saved


def _thin_out(s: Cluster, g: Graph) -> None:
    """Note the cuts that have become safe, and let go of those that they make unnecessary."""
    cuts, before = g.cuts, len(g.cuts.held)
    for cut in cuts.held:
        if not cut.safe:
            tasks = view(cut.tasks)
            saved = _is_saved(g, tasks)
            cut.safe = bool((saved | (replication.backups(g, tasks, confirmed=True) > 0)).all())
            s.counters["cuts made safe"] += cut.safe
            if saved.all():
                _let_go(s, g, cut)
    safe = [cut for cut in cuts.held if cut.safe]
    fallback = _fallback(s, g, safe)
    newest_saved = next((cut for cut in reversed(cuts.held) if not cut.kept), None)
    room = g.tally.outputs_left and min(tuning.OLD_CUT_BYTES_PER_SLOT * s.slots, _room(s) // 2)
    staying = []
    for cut in reversed(cuts.held):
        # Numbers with more trailing zeros last longer, so the gaps double with age.
        sparse = cuts.taken - cut.number <= 2 * (cut.number & -cut.number)
        cheap = cut.bytes <= room if cut.kept else cut.number + 2 > cuts.taken
        if cut in (*safe[-1:], newest_saved, cuts.held[-1]):
            staying.append(cut)
        elif (sparse and cheap) or cut is fallback:
            room -= cut.bytes * cut.kept
            staying.append(cut)
        else:
            _let_go(s, g, cut)
    cuts.held = staying[::-1]
    if g.copies.packs and len(staying) < before:
        tasks = np.concatenate([commands.irreplaceable(g), *(view(x.tasks) for x in staying)])
        if cuts.stored:
            tasks = np.concatenate((tasks, view(g.outputs)))
        wanted = set(np.unique(view(g.copies.saved)[tasks]).tolist())
        commands.delete_packs(s, g, wanted | refuge.packs_in_need(g))


def _fallback(s: Cluster, g: Graph, safe: list[Cut]) -> Cut | None:
    """The cut to fall back on if a wave takes some value of the newest with all its backups.

    It must be made of other values: successive cuts often carry most of theirs over.
    """
    if len(s.workers) < tuning.WAVE_WORKERS or not g.tally.outputs_left:
        return None
    for cut in reversed(safe[:-1]):
        sample = view(cut.tasks)[:: 1 + len(cut.tasks) // 100]
        newest = view(safe[-1].tasks)  # which is sorted
        shared = newest.searchsorted(sample, "right") - newest.searchsorted(sample)
        if 2 * shared.sum() < len(sample) and cut.bytes <= 2 * _room(s):  # a wave shrinks that
            return cut
    return None


def _room(s: Cluster) -> int:
    """For one graph's newest cut."""
    sharers = sum([g.has_work for g in s.working.values()])
    return int(tuning.CUT_MEMORY_SHARE * s.memory_limit / max(1, sharers))


def _loss_interval(s: Cluster, wave: float = 0.0) -> float:
    """The seconds to expect between losses. Each includes the deaths of ``wave`` seconds."""
    since, losses = s.now - tuning.MEMORY_SECONDS, 0
    for death in s.deaths.values():
        if death.time >= since and not death.drained:
            since, losses = death.time + wave, losses + 1
    usual = tuning.LOSS_INTERVAL * s.settings.checkpoint_seconds
    return min(usual, tuning.MEMORY_SECONDS / losses) if losses else usual


def _consider(s: Cluster, g: Graph) -> None:
    cuts, work = g.cuts, g.tally.work
    # A death leaves values short of backups, so all that the graph has done is at stake again.
    intact = cuts.held and cuts.held[-1].safe and cuts.losses == g.tally.losses
    stake = work - cuts.held[-1].work if intact else work
    awaited = cuts.held and not cuts.held[-1].safe and cuts.losses == g.tally.losses
    is_owed = cuts.destroyers != g.attempts.destroyers
    is_early = awaited and s.now < cuts.taken_at + tuning.SILENT_TICKS * s.tick_seconds
    if is_early or not (stake or is_owed):
        return
    # A cut that storage did not take goes to other workers next time, and the other way round.
    storing = s.settings.storage and not (awaited and cuts.held[-1].stored)
    if not storing and len(s.accepting) < 2:
        return

    # A wave sets the graph back once, to the same cut as any of its deaths would.
    interval = _loss_interval(s, tuning.WAVE_TICKS * s.tick_seconds)
    most = min(max(tuning.CUT_SHARE, 3 / interval), tuning.STORMY_CUT_SHARE)
    budget = min(
        stake * min(most, (s.now - cuts.taken_at) / interval / 2), most * work - cuts.spent
    )
    if g.setback.report:  # it will do no more work, by which to earn its last cut
        budget = most * work
    tasks = replication.held(g, (view(g.state) == DONE).nonzero()[0])
    tasks = tasks[view(g.needed).take(tasks) > view(g.copies.kept).take(tasks)]
    cuts.frontier = len(tasks)
    s.budget -= len(g.state) // 4000 + len(tasks) // 100
    count = 1 if storing or len(s.accepting) < tuning.WAVE_WORKERS else 2
    left_out = 0
    is_owed = is_owed and (1 + count) * int(view(g.size).take(tasks).sum()) <= _room(s)
    if g.profile.bulky and not is_owed:
        tasks, left_out = _worth_copying(s, g, tasks, count, _loss_interval(s), storing)
    elif 2 * count * price(g, tasks).sum() > most * work:
        count = 1

    lacking = np.maximum(count - replication.backups(g, tasks) * (not storing), 0)
    lacking *= ~_is_saved(g, tasks)
    new = tasks[lacking > 0]
    orders = count * len(np.unique(view(g.holder).take(new)))
    cost = int((lacking * price(g, tasks)).sum())
    cost += orders * (300 + tuning.ORDER_MICROS_PER_SLOT * s.slots)
    cuts.too_costly = cost > most * work
    if cost > budget and not is_owed:
        s.counters["cuts not worth their cost"] += 1
        return
    if not (len(new) or (cuts.held and (len(tasks) or not left_out))):
        return

    s.counters["cuts taken"] += 1
    cuts.taken, cuts.taken_at, cuts.losses = cuts.taken + 1, s.now, g.tally.losses
    cuts.spent += cost
    cuts.destroyers = g.attempts.destroyers if is_owed else cuts.destroyers
    size = int(view(g.size).take(tasks).sum()) + tuning.VALUE_BYTES * len(tasks)
    members = array("i", tasks.astype("i4").tobytes())
    cuts.turn += not storing and 2 * len(new) > len(tasks)
    cuts.held.append(Cut(cuts.taken, members, (1 + count) * size, work, storing, count, cuts.turn))
    cuts.held[-1].left_out = min(work, left_out)
    commands.keep(g, tasks)
    if cuts.lineage:
        view(cuts.lineage)[tasks] = 0
    if storing:
        for holder, part in replication.by_holder(s, g, new):
            commands.save(s, g, holder, part)
    else:
        replication.back_up(s, g, new, count, cuts.turn)


def price(g: Graph, tasks: Ints) -> Ints:
    """The microseconds that one copy of each of these values costs."""
    micros: Ints = (view(g.size).take(tasks) + tuning.VALUE_BYTES) // tuning.NETWORK_RATE + 1
    return micros


def _worth_copying(
    s: Cluster, g: Graph, frontier: Ints, count: int, interval: float, storing: bool
) -> tuple[Ints, int]:
    """The part of the frontier to copy, and the safe values that the rest would be remade from.

    Also the work behind all that are left out.
    """
    cuts, age = g.cuts, s.now - g.submitted_at
    if not cuts.lineage:
        return frontier, 0
    # The chance that a given worker dies in a given second. Storage is for losing them all.
    usual = tuning.LOSS_INTERVAL * s.settings.checkpoint_seconds
    workers = len(s.workers) if interval < usual else tuning.WORKERS_PER_LOSS
    hazard = 1 / interval / (1 if storing else max(1, workers))
    # A value that has been held for long, or took long to make, will be held for as long again.
    lineage = view(cuts.lineage).take(frontier)
    lifetime = np.maximum(age - view(cuts.made_at).take(frontier), np.minimum(lineage / 1e6, age))
    gain = lineage * np.minimum(1, hazard * lifetime) / (count * price(g, frontier))
    safe = _is_saved(g, frontier) | (replication.backups(g, frontier) > 0)
    gain[safe | (view(g.size).take(frontier) < tuning.BULKY_BYTES)] = np.inf
    order = np.argsort(-gain, kind="stable")
    fits = (1 + count) * view(g.size).take(frontier[order]).cumsum() <= _room(s)
    chosen = safe[order] | ((gain[order] >= 1) & (fits | storing))
    rest = frontier[order[~chosen]]
    tasks = columns.distinct(np.concatenate((frontier[order[chosen]], _behind(s, g, rest))))
    # What is carried over from older cuts adds up, until it is smaller to copy the whole frontier.
    size, whole = (view(g.size).take(part).sum() for part in (tasks, frontier))
    if size > whole:
        return frontier, 0
    return tasks, int(view(cuts.lineage).take(rest).sum(dtype=float))


def _behind(s: Cluster, g: Graph, tasks: Ints) -> Ints:
    """The safe values from which these would be remade, or else all that older cuts have."""
    found = [tasks[:0]]
    for _ in range(tuning.LINEAGE_DEPTH):
        if not (len(tasks) and g.cuts.held):
            return np.concatenate(found)
        tasks = columns.distinct(columns.rows(g.input_start, g.inputs, tasks)[0])
        s.budget -= len(tasks) // 100
        safe = _is_saved(g, tasks) | (replication.backups(g, tasks) > 0)
        found.append(tasks[safe])
        costless = (view(g.state).take(tasks) == DONE) & (view(g.holder).take(tasks) == NO_WORKER)
        tasks = tasks[~(safe | costless)]
    older = view(g.cuts.held[-1].tasks)
    return np.concatenate(
        (*found, older[_is_saved(g, older) | (replication.backups(g, older) > 0)])
    )


def exposed_seconds(g: Graph) -> float:
    """The slot time that the graph has used since its last safe cut, or on what that left out."""
    insured = next((cut.work - cut.left_out for cut in reversed(g.cuts.held) if cut.safe), 0)
    return min(g.tally.work - insured, g.tally.busy_micros) / 1e6
