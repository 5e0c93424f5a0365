"""Staying inside the memory limit: spilling, loading, pausing and recycling executors.

As memory fills, the worker drops surplus replicas, then spills values of the client that has most
in memory, so that one client's data does not push out a smaller one's. Of that client's graphs, the
one with the least recently used value goes first, and gives up those that it will read last.
If that is not fast enough it is *throttled*: it starts and fetches nothing until a spill ends.
Throttled for a second, it pauses and hands back its queue. It serves its data throughout.
It also pauses while new executors hang, so that its runs go to other workers.

Being throttled needs a spill in progress or a failing disk. When spilling has done all it can,
waiting would free nothing, so work goes on and an executor that passes the limit is stopped.
``crowding`` says which, and whether its task is to blame.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from typing import Final

from tidegraph.core.worker import crowding
from tidegraph.core.worker.abandoning import hand_back, hand_back_queue, lose, stop_keeping
from tidegraph.core.worker.holdings import arrive
from tidegraph.core.worker.state import (
    DISK,
    GONE,
    LOADING,
    MEMORY,
    NEVER,
    TO_DISK,
    Lane,
    Run,
    Slot,
    Value,
    WorkerState,
)
from tidegraph.protocol.control import Dropped, Status, StatusChanged
from tidegraph.protocol.names import AT_MOST_ONCE, SENIOR, client_of
from tidegraph.protocol.worker_io import (
    Evict,
    KillExecutor,
    Load,
    Loaded,
    MemorySampled,
    Spill,
    SpillDamaged,
    Spilled,
    SpillStalled,
)

# Shares of the memory limit.
SPILL_ABOVE: Final = 0.6
FILLING_ABOVE: Final = 0.7  # which leaves some room for the results of what has been staged
THROTTLED_ABOVE: Final = 0.8
SWOLLEN_ABOVE: Final = 0.5  # all executors together
SPILL_BATCH: Final = 1 / 32
SPLITS_WRITTEN_ABOVE: Final = 0.4
UNWRITTEN_SPLITS: Final = 1 / 32  # of one graph

MAX_SPILLS: Final = 2
SLOW_DISK_RATE: Final = 15e6
QUICK_DISK_RATE: Final = 60e6
WRITE_SECONDS: Final = (
    0.1  # that a sound disk may take on a busy machine, however little is written
)
PAUSE_AFTER: Final = 1.0
PLEA_SECONDS: Final = 0.5  # for the scheduler to take second copies off, before a task is killed
SPILL_RETRY: Final = 2.0
INSPECTION: Final = 0.75  # long enough for the driver to take another sample


def regulate(w: WorkerState) -> bool:
    """Act on the memory in use. Returns whether new work may start."""
    limit = w.settings.memory_limit
    if w.memory_in_use() + w.incoming <= SWOLLEN_ABOVE * limit and w.throttled_since == NEVER:
        w.spill_retry_at = w.pleading_since = NEVER
        return True
    if w.to_load:
        _forget_idle_loads(w)
    _make_room(w)
    stuck = w.spill_retry_at != NEVER
    pleading = stuck and w.memory_in_use() > limit and any(x.copied for x in w.lanes.values())
    w.pleading_since = min(w.pleading_since, w.now) if pleading else NEVER
    if not (pleading and w.now < w.pleading_since + PLEA_SECONDS):
        _police_executors(w)
    stuck = w.spill_retry_at != NEVER
    throttled = (
        bool(w.spills) or stuck
    ) and w.memory_in_use() + w.incoming > THROTTLED_ABOVE * limit
    if not throttled:
        w.throttled_since = NEVER
        _set_status(w, Status.PAUSED if w.stalled else Status.ACTIVE)
        return True
    w.throttled_since = min(w.throttled_since, w.now)
    if w.now >= w.throttled_since + PAUSE_AFTER or (pleading and stuck):
        _set_status(w, Status.FULL if stuck else Status.PAUSED)
    return False


def _set_status(w: WorkerState, status: Status) -> None:
    if w.status in (status, Status.DRAINING):
        return
    w.counters[f"became {status.name.lower()}"] += 1
    stand_down(w, status)


def stand_down(w: WorkerState, status: Status) -> None:
    """Change status; unless it is ``ACTIVE``, give up the queue and replicas not yet fetched."""
    w.status = status
    w.reports.append(StatusChanged(status))
    if status != Status.ACTIVE:
        hand_back_queue(w)
        expected = [value for link in w.links.values() for value in link.queued()]
        stop_keeping(w, expected)


def graph_of(w: WorkerState, name: int) -> int | None:
    """A graph for whose sake a value is here or on its way, if there still is one."""
    if (value := w.values.get(name)) is None:
        return None
    lane = value.lane or next((run.lane for run in value.readers.values()), None)
    return lane.graph if lane else None


def room_before_spilling(w: WorkerState) -> int:
    """Spare segments are no reason to spill, since the driver keeps them only in this room."""
    return int(SPILL_ABOVE * w.settings.memory_limit) - w.memory_in_use() - w.incoming + w.spares


def room_before_filling(w: WorkerState) -> float:
    """For more inputs, counting what the disk could yet take."""
    limit = w.settings.memory_limit
    disk = NEVER if w.disk < 0 else max(0, w.disk - SPILL_BATCH * limit)
    free = FILLING_ABOVE * limit - w.memory_in_use() - w.incoming + w.spares
    return free + (disk if w.spill_retry_at == NEVER else 0)


def _make_room(w: WorkerState) -> None:
    limit = w.settings.memory_limit
    leaving = sum([value.size for values in w.spills.values() for value in values])
    excess = -room_before_spilling(w) - leaving
    if excess <= 0:
        if not w.spills:
            w.spill_retry_at = NEVER
        return

    unused = []
    for value in w.surplus.values():
        if excess > 0 and value.state == MEMORY and not value.readers:
            unused.append(value)
            excess -= value.size
    if unused:
        w.counters["surplus replicas dropped"] += len(unused)
        stop_keeping(w, unused)

    if w.spill_retry_at != NEVER:
        if not w.spills and not w.spillable:
            w.spill_retry_at = NEVER
        if w.spills or w.now < w.spill_retry_at:
            return
        w.spill_retry_at = w.now + SPILL_RETRY
    while excess > 0 and w.spillable and len(w.spills) < MAX_SPILLS:
        excess -= _spill_some(w, SPILL_BATCH * limit)


def _spill_order(w: WorkerState) -> Iterator[Value]:
    if len(set(map(client_of, w.lanes))) < 2:
        yield from w.spillable.values()
        return
    # This looks at every value, but only once for each batch, which is a good part of them.
    owners = {name: client_of(graph_of(w, name) or 0) for name in w.values}
    held: Counter[int] = Counter()
    for name, value in w.values.items():
        if value.state == MEMORY and not value.spilling:
            held[owners[name]] += value.size
    queues: defaultdict[int, deque[Value]] = defaultdict(deque)
    for name, value in w.spillable.items():
        queues[owners[name]].append(value)
    while queues:
        client = max(queues, key=held.__getitem__)
        value = queues[client].popleft()
        held[client] -= value.size
        if not queues[client]:
            del queues[client]
        yield value


def _wait(value: Value) -> float:
    """How many tasks will run before it is read, or have run since it should have been.

    Where values are read in the order of their making, the least recently used is needed soonest,
    and spilling by age would write them all.
    """
    return abs(value.due - value.lane.position) if value.due and value.lane else NEVER


def _spill_some(w: WorkerState, goal: float) -> int:
    chosen, size = [], 0
    queues: dict[Lane | None, Iterator[Value]] = {}
    for oldest in _spill_order(w):
        if (lane := oldest.lane) not in queues:
            own = [value for value in w.spillable.values() if value.lane is lane]
            queues[lane] = iter(sorted(own, key=_wait, reverse=True))
        chosen.append(value := next(queues[lane]))
        size += value.size
        if size >= goal:
            break
    _spill(w, chosen)
    return size


def write_splits(w: WorkerState, lane: Lane, newest: Value) -> None:
    """Splits are served as well from a file, so new ones go there before anything else must."""
    lane.unwritten.append(newest)
    lane.unwritten_bytes += newest.size
    limit = w.settings.memory_limit
    if lane.unwritten_bytes > UNWRITTEN_SPLITS * limit:
        is_filling = w.memory_in_use() + w.incoming > SPLITS_WRITTEN_ABOVE * limit
        if is_filling and w.spill_retry_at == NEVER:
            _spill(w, [v for v in lane.unwritten if w.spillable.get(v.name) is v])
        lane.unwritten, lane.unwritten_bytes = [], 0


def _spill(w: WorkerState, chosen: list[Value]) -> None:
    for value in chosen:
        del w.spillable[value.name]
    _evict(w, [value for value in chosen if value.on_disk])
    unwritten = [value for value in chosen if not (value.on_disk or value.spilling)]
    if unwritten:
        for value in unwritten:
            value.spilling = True
        spill = w.next_operation()
        w.spill_began = w.spill_began if w.spills else w.now  # they are written in turn
        w.spills[spill] = unwritten
        w.instructions.append(Spill(spill, [value.name for value in unwritten]))


def time_disk(w: WorkerState, elapsed: float) -> float:
    """At each ping. A long gap between two is this worker's own stall, and not its disk's."""
    w.disk_lag = w.disk_lag + min(elapsed, 1.0) if w.spills else 0.0
    under_way = sum([value.size for value in next(iter(w.spills.values()), [])])
    return max(0.0, w.disk_lag - under_way / SLOW_DISK_RATE)


def _evict(w: WorkerState, values: list[Value]) -> None:
    for value in values:
        value.state = TO_DISK[value.state]
        w.stored -= value.size
        w.spillable.pop(value.name, None)
    if values:
        w.instructions.append(Evict([value.name for value in values]))


def on_spilled(w: WorkerState, spilled: Spilled) -> None:
    size = sum([value.size for value in w.spills[spilled.spill]])
    w.disk_lag = max(0.0, w.disk_lag - max(size / SLOW_DISK_RATE, WRITE_SECONDS))
    w.quick_disk, w.spill_began = size > QUICK_DISK_RATE * (w.now - w.spill_began), w.now
    values = [value for value in w.spills.pop(spilled.spill) if value.state != GONE]
    for value in values:
        value.spilling = False
    if spilled.ok:
        w.spill_retry_at = NEVER
        for value in values:
            value.on_disk = True
            w.spilled += value.size
        _evict(w, [value for value in values if not value.pins])
    else:
        w.counters["spill failures"] += 1
        w.spill_retry_at = w.now + SPILL_RETRY
        w.spillable.update((value.name, value) for value in values if not value.pins)


def _forget_idle_loads(w: WorkerState) -> None:
    """One that nothing waits for could keep the worker throttled, and so never begin."""
    idle = [value for value in w.to_load if value.state == LOADING and not value.pins]
    w.to_load = [value for value in w.to_load if value.state == LOADING and value.pins]
    for value in [value for value in idle if value.on_disk]:
        value.state = TO_DISK[LOADING]
        w.incoming -= value.size
    _lose_spilled(w, [value for value in idle if not value.on_disk])


def start_loads(w: WorkerState) -> None:
    values = [value for value in w.to_load if value.state == LOADING]
    w.to_load = []
    if values:
        load = w.next_operation()
        w.loads[load] = values
        w.instructions.append(Load(load, [value.name for value in values]))


def on_loaded(w: WorkerState, loaded: Loaded) -> None:
    lost = set(loaded.lost)
    damaged = []
    for value in w.loads.pop(loaded.load):
        if value.state == GONE:
            continue
        if value.name in lost:
            damaged.append(value)
        else:
            w.incoming -= value.size
            arrive(w, value)
    _lose_spilled(w, damaged)


def on_spill_damaged(w: WorkerState, damage: SpillDamaged) -> None:
    # A load may have read its file before the damage, so it decides whether the value is lost.
    values = [w.values[name] for name in damage.values if name in w.values]
    for value in values:
        if value.state != DISK and value.on_disk:
            value.on_disk = False
            w.spilled -= value.size
        elif value.spilling:  # the news may be of the very file that has yet to be reported
            value.spilling = False
            w.spills = {k: [v for v in listed if v is not value] for k, listed in w.spills.items()}
            if not value.pins:
                w.spillable[value.name] = value
    _lose_spilled(w, [value for value in values if value.state == DISK])


def on_spill_stalled(w: WorkerState, stall: SpillStalled) -> None:
    """Only the scheduler knows which of these can be made again, so none is given up here."""
    values = [w.values[name] for name in stall.values if name in w.values]
    values = [value for value in values if value.state in (DISK, LOADING)]
    by_graph: dict[int, Dropped] = {}
    for value in values:
        if value.lane is not None:
            graph = value.lane.graph
            report = by_graph.setdefault(graph, Dropped(graph, [], [], stalled=True))
            report.tasks.append(value.task)
            report.assignments.append(value.name)
    w.reports.extend(by_graph.values())
    hand_back(w, [run for value in values for run in value.readers.values()])


def _lose_spilled(w: WorkerState, values: list[Value]) -> None:
    if values:
        w.counters["spilled values lost"] += len(values)
        lose(w, values, [])


def on_memory_sampled(w: WorkerState, sample: MemorySampled) -> None:
    w.overhead, w.spares, w.disk = sample.overhead, sample.spares, sample.disk
    if sample.stalled != w.stalled:
        w.stalled = sample.stalled
        if w.throttled_since == NEVER or w.status == Status.ACTIVE:
            _set_status(w, Status.PAUSED if w.stalled else Status.ACTIVE)
    for slot, size, generation in zip(w.slots, sample.executors, sample.generations, strict=False):
        if generation == slot.generation:
            slot.memory = size


def _police_executors(w: WorkerState) -> None:
    if w.memory_in_use() <= w.settings.memory_limit:
        return
    if w.spills or any(slot.dying for slot in w.slots):
        return  # relief is on its way
    largest = max(w.slots, key=lambda slot: slot.memory)
    small = (1 - THROTTLED_ABOVE) * w.settings.memory_limit / len(w.slots)
    # Stopping a small executor would not help, and would blame its task for others' data.
    if (run := crowding.first_run(largest)) and largest.memory > small:
        if run.flags & (SENIOR | AT_MOST_ONCE) and not crowding.is_hopeless(w, largest):
            _make_way(w, largest, run)
        else:
            _kill_for_memory(w, crowding.guest_to_stop(w, largest) or largest)
    elif largest.unused:  # it was measured only after its last batch, and may never get another
        inspect_if_swollen(w, largest)


def _make_way(w: WorkerState, senior: Slot, run: Run) -> None:
    if queue := crowding.heavy_queue(w, run):
        w.counters["handed back for want of memory"] += len(queue)
        senior.given_way = run.name
        hand_back(w, queue)
        _make_room(w)
    if w.spills or w.memory_in_use() <= w.settings.memory_limit:
        return
    junior = crowding.junior_to_stop(w, senior)
    if not (junior and junior.batch and crowding.may_overshoot(w, senior)):
        _kill_for_memory(w, junior or senior)


def _kill_for_memory(w: WorkerState, slot: Slot) -> None:
    w.counters["executors killed for memory"] += 1
    slot.killed_at_bytes = w.memory_in_use()
    if (run := crowding.first_run(slot)) and crowding.is_to_blame(w, slot, run):
        slot.to_blame = run.name
    kill(w, slot)


def inspect_if_swollen(w: WorkerState, slot: Slot) -> None:
    """After a batch, rest an executor that looked large, to tell a leak from a working set."""
    if not slot.batch and not slot.dying and _swollen(w, slot):
        slot.inspect_at = w.now + INSPECTION


def conclude_inspection(w: WorkerState, slot: Slot) -> None:
    if not _swollen(w, slot):
        slot.inspect_at = NEVER
    elif w.now >= slot.inspect_at:
        w.counters["executors recycled"] += 1
        kill(w, slot)


def _swollen(w: WorkerState, slot: Slot) -> bool:
    allowance = SWOLLEN_ABOVE * w.settings.memory_limit
    return (
        slot.memory > allowance / len(w.slots)
        and sum([other.memory for other in w.slots]) > allowance
    )


def kill(w: WorkerState, slot: Slot) -> None:
    slot.kill_at = slot.inspect_at = NEVER
    if not slot.dying:
        slot.dying = True
        w.instructions.append(KillExecutor(slot.index, slot.generation))
