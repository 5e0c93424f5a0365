"""From an assignment to a result: accepting runs, batching them, and hearing how they went."""

from heapq import heappop, heappush
from typing import Final

from tidegraph.core.worker import bundles, crowding, memory, needs, side_slots, tenure, units
from tidegraph.core.worker.abandoning import (
    GATHERED_GRACE,
    abandon,
    fail,
    hand_back,
    hand_back_queue,
    is_gathering,
    reprieve,
)
from tidegraph.core.worker.holdings import STAGING_SHARE, arrive, discard, let_go, make_ready, stage
from tidegraph.core.worker.state import (
    DEFERRED,
    ENDED,
    FETCHING,
    GATHERING,
    LOADING,
    MEMORY,
    NEVER,
    READY,
    REMOTE,
    TO_ASKING,
    TO_ENDED,
    TO_GATHERING,
    TO_RUNNING,
    UNMADE,
    WANTED,
    Lane,
    Run,
    Slot,
    Value,
    WorkerState,
)
from tidegraph.core.worker.units import SOLITARY
from tidegraph.protocol.control import (
    Assign,
    Failure,
    Finished,
    Grant,
    MayStart,
    Preempt,
    Returned,
    Running,
    Status,
)
from tidegraph.protocol.names import (
    AT_MOST_ONCE,
    INLINE,
    INLINE_BYTES,
    NO_WORKER,
    SENIOR,
    SIDE_EFFECTS,
    SPLIT,
    client_of,
)
from tidegraph.protocol.worker_io import (
    UNIT_SECONDS,
    AddSlot,
    Execute,
    Executed,
    ExecutorDied,
    Overran,
    Upload,
)

TRIVIAL_BYTES: Final = 4096  # a run that needs no more than this does not queue for memory
SPILLING_STAGING_SHARE: Final = 0.1  # in place of ``STAGING_SHARE``, for inputs that have no room
STARVED_AFTER: Final = 0.5
BATCH_MICROS: Final = 3000
BATCH_RUNS: Final = 256
LONGEST_TURN_MICROS: Final = 40_000
_MANY_READERS: Final = 8
_FIRST: Final = 1 << 31  # more than any task's number
_COMING: Final = WANTED, FETCHING, LOADING


def on_assign(w: WorkerState, assign: Assign) -> None:
    w.last_assignment = assign.first + len(assign.tasks) - 1
    lane = w.lane(assign.graph)
    lane.pin, lane.user = assign.pin, assign.user
    if assign.slots:
        w.allotted[assign.user] = assign.slots
    elif w.allotted:
        w.allotted.pop(assign.user, None)
    if assign.extra:
        w.extra[assign.graph] = assign.extra
    elif w.extra:
        w.extra.pop(assign.graph, None)
    lane.bulky = lane.bulky or bool(assign.readers)
    lane.unit, lane.retried, lane.prompt = assign.unit, assign.retried, assign.prompt
    refused = Returned(assign.graph, [], [])
    limit = w.settings.memory_limit
    active = w.status == Status.ACTIVE
    name, start = assign.first, 0
    groups = bundles.plan(w, lane, assign) if assign.parts else None
    for task, flags, count in zip(assign.tasks, assign.flags, assign.input_counts, strict=True):
        end = start + count
        arguments = assign.inputs[start:end]
        run = w.run_type(name, lane, task, flags, arguments, [])
        w.runs[name] = run
        if assign.timeouts:
            run.timeout, lane.timed = assign.timeouts[name - assign.first], True
        if assign.readers:
            at = name - assign.first
            run.readers, run.micros = assign.readers[at], assign.micros[at]
            run.due = assign.due[at] if assign.due and not flags & SPLIT else 0
            if count > 1 and _is_join(w, run, assign.holders[start:end]):
                run.rank -= _FIRST
        if not active or (count and not _claim_inputs(w, run, assign, start, groups)):
            abandon(w, [run])
            refused.tasks.append(task)
            refused.assignments.append(name)
        elif (size := sum(assign.sizes[start:end])) > limit:
            fail(w, run, Failure.TOO_BIG, size)
        elif run.gathers or (size and _given_way(w) and not _fits(w, run)):
            w.deferred[name] = run
        elif w.deferred:
            if size <= TRIVIAL_BYTES and not any(v.name in w.deferred for v in run.inputs):
                stage(w, run)
            else:
                w.deferred[name] = run
        elif size <= TRIVIAL_BYTES or _fits(w, run):
            stage(w, run)
        else:
            w.deferred[name] = run
        name += 1
        start = end
    if assign.resources:
        needs.note(w, assign)
    if refused.tasks:
        w.counters["assignments refused"] += len(refused.tasks)
        w.reports.append(refused)
    lane.gap, lane.hold, w.low_water = assign.gap, assign.hold, len(w.runs) // 2


def _is_join(w: WorkerState, run: Run, holders: list[int]) -> bool:
    """Whether others are likely to wait for it, since it has many readers or reads from afar."""
    if run.readers >= _MANY_READERS:
        return True
    if holders.count(me := w.settings.worker) == len(holders):
        return False
    pairs = zip(run.arguments, holders, strict=True)
    return any(holder not in (me, NO_WORKER) and name not in w.surplus for name, holder in pairs)


def _claim_inputs(
    w: WorkerState, run: Run, assign: Assign, start: int, groups: dict[int, bundles.Group] | None
) -> bool:
    """Register a run with its inputs. False if one that should be here is not."""
    values, me = w.values, w.settings.worker
    for index, name in enumerate(run.arguments, start):
        holder = assign.holders[index]
        if holder == NO_WORKER:
            group = groups.get(index) if groups else None
            run.arguments[index - start] = bundles.claim(w, run, group) if group else 0
            continue
        value = values.get(name)
        if value is None:
            if holder != me and holder in w.peers:
                value = w.value_type(name, REMOTE, assign.sizes[index], holder)
            elif name in w.runs:
                value = w.value_type(name, UNMADE, 0, me)
            else:
                return False  # the assignment crossed our report that this input is gone
            values[name] = value
        if run.name not in value.readers:  # two imports can name one value
            value.readers[run.name] = run
            run.inputs.append(value)
    return True


def _given_way(w: WorkerState) -> list[Slot]:
    """What was handed back may come again at once, and there is no more room for it than before."""
    return [slot for slot in w.slots if slot.given_way in slot.batch]


def _fits(w: WorkerState, run: Run) -> bool:
    if favoured := _given_way(w):
        wanted = sum([value.size for value in run.inputs if not value.pins])
        taken = w.overhead + w.pinned + sum([slot.memory for slot in favoured])
        if wanted and taken + wanted > w.settings.memory_limit:
            return False
    budget = STAGING_SHARE * w.settings.memory_limit
    # Otherwise it would throttle itself, and hand back even the runs for which it has room.
    if w.pinned and (room := memory.room_before_filling(w)) < budget:
        absent = sum([x.size for x in run.inputs if not x.pins and x.state != MEMORY])
        if max(0, room) < absent <= 2 * w.pinned:
            return False
    # With next to nothing staged, any run may go, or a large one would wait for ever.
    if w.pinned <= budget / 8:
        return True
    added = [value for value in run.inputs if not value.pins]
    # What is brought in ahead of the slots would push out values that must then come back.
    if w.spilled and not (run.gathers or any(slot.free for slot in w.slots)):
        absent = sum([value.size for value in added if value.state != MEMORY])
        if absent > max(0, memory.room_before_spilling(w)):
            budget = SPILLING_STAGING_SHARE * w.settings.memory_limit
    return w.pinned + sum([value.size for value in added]) <= budget


def stage_deferred(w: WorkerState) -> None:
    while w.deferred:
        run = next(iter(w.deferred.values()))
        if not _fits(w, run):
            return
        assert run.state == DEFERRED
        del w.deferred[run.name]
        stage(w, run)


def watch_starvation(w: WorkerState) -> None:
    """Hand back runs that wait for memory while a slot idles, since that may last a long task.

    No retraction would come for them: by its count of runs, the scheduler takes them to be running.
    """
    waiting = w.deferred or w.oversized or w.held
    if not waiting or not any(slot.free for slot in w.slots) or _inputs_are_coming(w):
        w.starved_at = NEVER
    elif w.now < w.starved_at:
        w.starved_at = min(w.starved_at, w.now + STARVED_AFTER)
    else:
        starved = w.deferred | {k: run for value in w.oversized for k, run in value.readers.items()}
        starved |= w.held
        w.counters["handed back for want of memory"] += len(starved)
        w.starved_at = NEVER
        hand_back(w, list(starved.values()))


def _inputs_are_coming(w: WorkerState) -> bool:
    """Replicas are fetched too, but give an idle slot nothing to do."""
    stuck = {name for value in w.oversized for name in value.readers}
    return bool(w.incoming) and any(
        value.state in (WANTED, FETCHING, LOADING)
        for run in w.runs.values()
        if run.state == GATHERING and run.name not in stuck
        for value in run.inputs
    )


def release_held(w: WorkerState) -> None:
    for run in [run for run in w.held.values() if not crowding.must_wait(w, run)]:
        del w.held[run.name]
        heappush(run.lane.ready, (run.rank, run.name))
        w.turns[run.lane.graph] = run.lane


def start_runs(w: WorkerState) -> None:
    """Give each free slot a batch from the lane whose turn it is."""
    free = needs.free_slots(w)
    waiting: dict[int, Lane] = {}
    awaited: set[str] = set()
    while free and w.turns:
        kept = tenure.tenant(w, free) if w.now < w.tenure_until else None
        lane = w.turns.pop(kept.graph if kept else _next_turn(w))
        usable = min(len(free), _slots_left(w, lane.user)) if w.allotted else len(free)
        if usable <= 0 or (w.resources and needs.must_wait(w, lane, awaited, len(free))):
            waiting[lane.graph] = lane
            continue
        slot = _slot_for(lane, free)
        if _start_batch(w, lane, slot, usable):
            free.remove(slot)
            free = needs.free_slots(w) if w.resources else free
        if lane.ready:
            w.turns[lane.graph] = lane
    if waiting:
        w.turns = waiting | w.turns
        w.hurried |= bool(awaited)  # or prompt lanes could take what comes free, time after time


def _slot_for(lane: Lane, free: list[Slot]) -> Slot:
    """One that has its client's executor, or another would be started while that stands idle."""
    if len(free) > 1:
        client = client_of(lane.graph)
        return next((slot for slot in reversed(free) if slot.client == client), free[-1])
    return free[0]


def _next_turn(w: WorkerState) -> int:
    """Prompt lanes may have every other turn, or more if their batches are brief."""
    graph = first = next(iter(w.turns))
    if len(w.turns) > 1 and not w.hurried:
        graph = next((lane.graph for lane in w.turns.values() if lane.prompt), first)
    w.hurried = graph != first
    return graph


def fill_extra_slots(w: WorkerState) -> None:
    """Start what has found no free slot, if its user has been lent some."""
    for graph, lent in w.extra.items():
        lane = w.lanes[graph]
        while lane.ready and not (w.resources and needs.must_wait(w, lane, set(), len(w.slots))):
            extra = w.slots[w.settings.slots :]
            usable = min(lent - _filled(extra, lane.user), _slots_left(w, lane.user))
            if usable <= 0:
                break
            w.counters["batches in extra slots"] += _start_batch(w, lane, _extra_slot(w), usable)


def fill_side_slots(w: WorkerState) -> None:
    while lane := side_slots.due_lane(w):
        lane.side_at, slot = NEVER, _extra_slot(w)
        slot.side_user = lane.user
        w.counters["batches in side slots"] += _start_batch(w, lane, slot, 1)


def _extra_slot(w: WorkerState) -> Slot:
    if (slot := next((slot for slot in w.slots if slot.extra and slot.unused), None)) is None:
        w.slots.append(slot := Slot(len(w.slots), extra=True))
        w.instructions.append(AddSlot())
    slot.side_user = None
    return slot


def _start_batch(w: WorkerState, lane: Lane, slot: Slot, usable: int) -> bool:
    """Gives whether the slot was taken. It is one of ``usable`` that the lane could have."""
    batch = _take_batch(w, lane, usable)
    if not batch:
        return False
    first = next(iter(batch.values()))
    if first.flags & SENIOR and crowding.must_wait(w, first):
        w.held[first.name] = first
        return False
    if first.flags & AT_MOST_ONCE:
        # Asking only now, with a slot held, keeps short the time in which a death would
        # fail the graph over a task that never started.
        first.state = TO_ASKING[first.state]
        slot.reserved = first
        w.reports.append(MayStart(lane.graph, [first.task], [first.name]))
    else:
        _execute(w, slot, batch)
    return True


def _filled(slots: list[Slot], user: str) -> int:
    runs = [slot.reserved or crowding.first_run(slot) for slot in slots]
    return sum([needs.cores(run) for run in runs if run and run.lane.user == user])


def _slots_left(w: WorkerState, user: str) -> int:
    """Of those that the user's cap allows them here. It allows for runs that are left to finish."""
    slots = [slot for slot in w.slots if not slot.is_finishing]
    return w.allotted.get(user, len(w.slots) + 1) - _filled(slots, user)


def _take_batch(w: WorkerState, lane: Lane, free: int) -> dict[int, Run]:
    """Take a slot's share of the ready runs, each followed by readers that it makes ready."""
    runs, values, ready = w.runs, w.values, lane.ready
    limit = min(BATCH_RUNS, lane.batch_limit * (BATCH_MICROS + lane.passed_by) // BATCH_MICROS)
    share = -(-len(ready) // free)
    unmet: dict[int, int] = {}
    batch: dict[int, Run] = {}
    unit = units.Forming(w, lane, batch) if lane.bulky else None
    while ready and share and (unit or len(batch) < limit):
        run = runs.get(ready[0][1])
        if run is not None and (run.state != READY or run.name in batch):
            run = None  # it joined a batch for its reader's sake
        if run and batch and (run.flags & SOLITARY or (unit and not unit.has_room_for(run))):
            break
        heappop(ready)
        if run is None:
            continue
        batch[run.name] = run
        if run.flags & SOLITARY:
            break
        share -= 1
        if unit:
            unit.grow_from(run)
        elif run.name in values:
            _add_readers(w, run, batch, unmet, limit)
    return batch


def _add_readers(
    w: WorkerState, run: Run, batch: dict[int, Run], unmet: dict[int, int], limit: int
) -> None:
    """``unmet`` counts, for each reader seen, the inputs that are neither here nor in the batch."""
    makers = [run]
    while makers:
        result = w.values.get(makers.pop().name)
        if result is None:
            continue
        for name, reader in result.readers.items():
            unmet[name] = left = unmet.get(name, reader.missing) - 1
            if not left and reader.state == GATHERING and not reader.flags & SOLITARY:
                if len(batch) >= limit:
                    return
                batch[name] = reader
                makers.append(reader)


def _execute(w: WorkerState, slot: Slot, batch: dict[int, Run]) -> None:
    assert slot.unused and w.now < w.lease_until
    slot.batch, slot.current, slot.since = batch, 0, w.now
    slot.make_way_at, slot.has_leave, slot.forced = NEVER, False, ()
    runs = batch.values()
    lane = (first := next(iter(runs))).lane
    for run in runs:
        run.state = TO_RUNNING[run.state]
    w.instructions.append(
        Execute(
            slot.index,
            slot.generation,
            lane.graph,
            [run.task for run in runs],
            list(batch),
            [run.arguments for run in runs],
            [run.timeout for run in runs] if lane.timed else [],
            {k: v for run in runs if run.gathers for k, v in run.gathers.items()}
            if lane.directories
            else {},
            units.inner_values(w, lane, batch) if lane.bulky else {},
            lane.bulky,
            lane.retried,
            needs.cores(first),
            lane.passed_by / 1e6,
        )
    )
    lane.passed_by, lane.side_at = 0, NEVER
    if slot.client != (client := client_of(lane.graph)):
        slot.client, slot.client_since = client, w.now


def on_grant(w: WorkerState, grant: Grant) -> None:
    run = w.runs[grant.assignment]
    slot = next(slot for slot in w.slots if slot.reserved is run)
    if slot.dying or w.now >= w.lease_until:
        hand_back(w, [run])
    else:
        slot.reserved = None
        _execute(w, slot, {run.name: run})


def on_executed(w: WorkerState, news: Executed) -> None:
    slot = w.slots[news.slot]
    if news.assignments:
        tenure.note_runs(w, slot, news)
        slot.since = w.now
        _finish(w, slot, news)
    if news.current:
        slot.current, slot.since = news.current, w.now
    if news.skipped:
        _requeue(w, slot, news.skipped)
    if news.raised:
        run = slot.batch.pop(news.raised)
        if run.state == ENDED:
            _bury(w, run)
        else:
            _raised(w, run, news.unseen)
        _undo(w, slot, news.undone)
    if slot.kill_at != NEVER:
        reprieve(slot)


def _raised(w: WorkerState, run: Run, unseen: int) -> None:
    if w.status == Status.DRAINING and not run.flags & AT_MOST_ONCE:
        hand_back(w, [run])  # the notice may have ended its subprocess, or taken its files
    else:
        w.instructions.append(Upload(run.lane.graph, [run.name]))
        fail(w, run, Failure.RAISED, unseen)


def _finish(w: WorkerState, slot: Slot, news: Executed) -> None:
    batch, values, me = slot.batch, w.values, w.settings.worker
    lane = batch[news.assignments[0]].lane
    finished = Finished(lane.graph, [], [], [], [], [])
    inner, passed = set(news.passed_on), []
    uploads = []
    for name, size, fingerprint, micros in zip(
        news.assignments, news.sizes, news.fingerprints, news.micros, strict=True
    ):
        run = batch.pop(name)
        if run.state == ENDED:
            _bury(w, run)
            continue
        run.state = TO_ENDED[run.state]
        del w.runs[name]
        if lane.bulky:
            w.unreported += sum([value.size for value in run.inputs if len(value.readers) == 1])
        if name in inner:
            passed.append(run.task)
            w.deleted.append(name)
            discard(w, values[name])
        else:
            w.unreported += size
            value: Value | None = values.get(name)
            if value is None:
                value = values[name] = w.value_type(name, UNMADE, size, me)
            else:
                value.size = size
                if value.pins:
                    w.pinned += size
            value.lane, value.task, value.due = lane, run.task, run.due
            lane.owned[name] = value
            arrive(w, value)
            if run.flags & SPLIT:
                memory.write_splits(w, lane, value)
        let_go(w, run, staged=True)
        if run.flags & INLINE and 0 < size <= INLINE_BYTES:
            uploads.append(name)
        if run.rank < 0 and run.readers >= _MANY_READERS:
            w.report_by = w.now
        if run.flags & SIDE_EFFECTS or not size:
            w.report_by = w.now  # were its report lost with us, a side effect would be repeated
        finished.tasks.append(run.task)
        finished.assignments.append(name)
        finished.sizes.append(size)
        finished.fingerprints.append(fingerprint)
        finished.micros.append(micros)
    wanted = units.BATCH_MICROS if lane.bulky else BATCH_MICROS
    affordable = wanted * len(news.micros) // (sum(news.micros) + 1)
    lane.batch_limit = max(1, min(BATCH_RUNS, affordable))
    lane.is_quick = affordable > 1 and not lane.bulky
    if lane.bulky and max(news.micros) > 1e6 * UNIT_SECONDS:
        for run in w.runs.values():  # its neighbours may be as slow, whatever was expected
            if run.lane is lane:
                run.micros = 0
    if (longest := max(news.micros)) > BATCH_MICROS:
        _lengthen_turns(w, lane, min(longest, LONGEST_TURN_MICROS))
    if lane.prompt:
        side_slots.note_runs(w, lane, longest)
        if affordable >= len(news.micros):
            w.hurried = False  # that kept nobody waiting
    if uploads:
        w.instructions.append(Upload(lane.graph, uploads))
    if finished.tasks:
        lane.position = finished.tasks[-1]
        w.report_by = min(w.report_by, w.now + lane.hold)
        w.hurry_at = min(w.hurry_at, w.reported_at + lane.gap)
        w.reports.append(finished)
    if passed:
        w.counters["values passed on"] += len(passed)
        finished.passed_on = tuple(passed)


def _lengthen_turns(w: WorkerState, passing: Lane, micros: int) -> None:
    """A lane of quick tasks that has waited behind a long run has as long a turn itself.

    Otherwise lanes would share turns, and not time. Nobody waits longer than for another such run.
    """
    for lane in w.turns.values():
        if lane.is_quick and lane is not passing:
            lane.passed_by = max(lane.passed_by, micros)


def _requeue(w: WorkerState, slot: Slot, names: list[int]) -> None:
    """Take back runs that the executor never started."""
    runs = [slot.batch.pop(name) for name in names]
    for run in runs:
        if run.state == ENDED:
            _bury(w, run)
            continue
        run.missing = sum([value.state != MEMORY for value in run.inputs])
        if run.missing:
            run.state = TO_GATHERING[run.state]
        else:
            make_ready(w, run)
    if w.status != Status.ACTIVE:
        hand_back(w, runs)
    elif runs and runs[0].lane.halted:
        hand_back(w, [run for run in runs if run.name <= run.lane.halted])


def _undo(w: WorkerState, slot: Slot, names: list[int]) -> None:
    """These ran in vain. They are not repeated unasked, since their graph may be about to fail."""
    runs = [slot.batch.pop(name) for name in names]
    for run in runs:
        w.counters["runs undone with their units"] += 1
        if run.state == ENDED:
            _bury(w, run)
    hand_back(w, runs)


def _bury(w: WorkerState, run: Run) -> None:
    """The executor is done with a cancelled run; whatever it made is nobody's."""
    w.counters["cancelled while executing"] += 1
    let_go(w, run, staged=True)
    w.deleted.append(run.name)


def on_overran(w: WorkerState, overran: Overran) -> None:
    slot = w.slots[overran.slot]
    if overran.assignment in slot.batch and not slot.dying:
        slot.overran, slot.argument = overran.assignment, overran.argument
        memory.kill(w, slot)


def on_preempt(w: WorkerState, preempt: Preempt) -> None:
    for slot in w.slots:
        # The executor may have gone on to a later run, which must not be a write.
        harmless = not any(run.flags & SIDE_EFFECTS for run in slot.batch.values())
        if harmless and (run := crowding.first_run(slot)) and run.name == preempt.assignment:
            w.counters["runs preempted"] += 1
            memory.kill(w, slot)
            hand_back_queue(w, sparing=True)


def in_progress(w: WorkerState) -> list[Running]:
    """One for each batch. A run that lasts is soon known to be the one."""
    return [
        Running(run.lane.graph, run.task, run.name, w.now - slot.since, _held_up(w, slot))
        for slot in w.slots
        if (run := crowding.first_run(slot))
    ]


def _held_up(w: WorkerState, slot: Slot) -> list[int]:
    is_long = len(slot.batch) > 1 and w.now >= slot.since + UNIT_SECONDS
    return [run.task for run in slot.batch.values() if run.state != ENDED] if is_long else []


def gathering(w: WorkerState) -> list[int]:
    """At each ping. Only a fetch that is seen at two in a row is long enough to count."""
    before, w.gathering, graphs = w.gathering, set(), set()
    for run in w.runs.values() if w.incoming or w.now < w.gathering_at + GATHERED_GRACE else ():
        if run.state == GATHERING and any(x.state in _COMING for x in run.inputs):
            w.gathering.add(run.name)
            if run.name in before:
                run.gathering_at = w.gathering_at = w.now
        if is_gathering(w, run):
            graphs.add(run.lane.graph)
    return sorted(graphs)


def _too_large_to_start(slot: Slot) -> int:
    """An executor can pass the limit as it takes in a run's inputs, and would do so for ever."""
    run = crowding.first_run(slot)
    if run is None or not slot.killed_at_bytes:
        return 0
    return run.name if slot.to_blame == run.name or not run.flags & AT_MOST_ONCE else 0


def on_executor_died(w: WorkerState, death: ExecutorDied) -> None:
    slot = w.slots[death.slot]
    suspect = death.culprit or _too_large_to_start(slot)
    started = {suspect, *death.undone}
    _requeue(w, slot, [name for name in slot.batch if name not in started])
    culprit = slot.batch.pop(suspect, None)
    if culprit is None:
        pass
    elif culprit.state == ENDED:
        _bury(w, culprit)
    elif slot.killed_at_bytes:
        # One that had not started may have been judged by what the last batch left behind.
        sure = slot.to_blame == suspect and (death.culprit or culprit.flags & SOLITARY)
        if not sure:
            crowding.lose_place(culprit)
        fail(w, culprit, Failure.OUT_OF_MEMORY if sure else Failure.CROWDED, slot.killed_at_bytes)
    elif slot.overran == culprit.name and slot.argument:
        fail(w, culprit, Failure.TOO_BIG, slot.argument)
    elif slot.overran == culprit.name:
        fail(w, culprit, Failure.TIMED_OUT, round(1000 * culprit.timeout))
    elif slot.dying:
        # We killed it over a neighbour, or for its slot, which is no fault of this run's.
        hand_back(w, [culprit])
    elif w.status == Status.DRAINING and not culprit.flags & AT_MOST_ONCE:
        # A machine that is shutting down may kill its processes in any order.
        hand_back(w, [culprit])
    else:
        fail(w, culprit, Failure.CRASHED, death.status)
    _undo(w, slot, death.undone)
    w.counters["executor deaths"] += 1
    slot.generation += 1
    slot.dying, slot.to_blame = False, 0
    slot.memory = slot.killed_at_bytes = slot.overran = 0
    slot.kill_at = slot.inspect_at = NEVER
