"""Everything that must be true of a worker's core between steps, and of its store."""

from collections import Counter
from collections.abc import Iterable

from tidegraph.core.worker.holdings import SPILLABLE_BYTES
from tidegraph.core.worker.state import (
    ASKING,
    DEFERRED,
    DISK,
    ENDED,
    FETCHING,
    GATHERING,
    LOADING,
    MEMORY,
    READY,
    REMOTE,
    RUNNING,
    UNMADE,
    WANTED,
    Run,
    Value,
    WorkerState,
)
from tidegraph.protocol.names import AT_MOST_ONCE, SENIOR
from tidegraph.sim.model.nodes import WorkerNode
from tidegraph.sim.model.timeline import NEVER, Violation, check


def audit_worker(worker: WorkerNode, finishing: Iterable[int]) -> None:
    w = worker.core
    check(w.runs.keys() == worker.ledger.runs.keys(), "the scheduler was told of other runs")
    executing = {name: run for slot in w.slots for name, run in slot.batch.items()}
    _audit_runs(worker, executing)
    _audit_values(worker, executing)
    under_way = {*w.transfers, *w.spills, *w.loads}
    check(under_way == worker.operations, "operations under way:", under_way, worker.operations)
    in_memory = {name for name, value in w.values.items() if value.state == MEMORY}
    check(in_memory == worker.store.memory.keys(), "the store holds otherwise:", in_memory)
    on_disk = {name for name, value in worker.store.disk.items() if value}
    check(on_disk <= w.values.keys(), "a spill file has leaked:", on_disk - w.values.keys())
    _audit_progress(w, worker.wake_at, finishing)


def _audit_runs(worker: WorkerNode, executing: dict[int, Run]) -> None:
    w = worker.core
    queued = {name for lane in w.turns.values() for _, name in lane.ready}
    deferred = 0
    for name, run in w.runs.items():
        state, missing = run.state, 0
        for value in run.inputs:
            if w.values.get(value.name) is not value or name not in value.readers:
                raise Violation(f"run {name} has lost its input {value.name}")
            if value.state != MEMORY:
                missing += 1
        if state == READY:
            owned = not missing and (name in queued or name in w.held)
        elif state == GATHERING:
            owned = 0 < missing == run.missing
        elif state == RUNNING:
            owned = name in executing
        elif state == DEFERRED:
            owned = name in w.deferred
            deferred += 1
        else:
            owned = state == ASKING and any(slot.reserved is run for slot in w.slots)
        if not owned:
            raise Violation(f"nothing will move run {name} on from state {state}")
    check(deferred == len(w.deferred), "a run lingers among the deferred")


def _audit_values(worker: WorkerNode, executing: dict[int, Run]) -> None:
    w, store = worker.core, worker.store
    stored = incoming = pinned = spilled = owned = spillable = 0
    coming = _coming(w)
    for name, value in w.values.items():
        state, size, pins = value.state, value.size, 0
        for run in value.readers.values():
            if run.state != DEFERRED:
                pins += 1
            if run.state == ENDED and run.name not in executing:
                raise Violation(f"value {name} is claimed by run {run.name}, which has ended")
        if pins != value.pins:
            raise Violation(f"value {name} has {value.pins} pins, not {pins}")
        if value.lane is not None:
            owned += 1
            if name not in worker.ledger.values or value.lane.owned.get(name) is not value:
                raise Violation(f"value {name} is kept, and the scheduler will not release it")
        elif not value.readers:
            raise Violation(f"value {name} has leaked")
        if pins:
            pinned += size
        if value.on_disk:
            spilled += size
        if state == MEMORY:
            stored += size
            sound = name in store.memory
            if name in w.spillable:
                spillable += 1
                sound = sound and not pins
            elif size >= SPILLABLE_BYTES and not pins:
                sound = sound and value.spilling
        elif state == UNMADE:
            sound = name in w.runs
        elif state == REMOTE:
            sound = (
                not pins
                and value.lane is None
                and (
                    value.holder in w.peers
                    or (value.slice is not None and value.holder == w.settings.worker)
                )
            )
        elif state == DISK:
            sound = not pins and value.on_disk and name in store.disk
        else:
            incoming += size
            sound = coming.get(value) == state
        if not sound:
            raise Violation(f"value {name} cannot be in state {state}")
    counted = stored, incoming, pinned, spilled, spillable
    claimed = w.stored, w.incoming, w.pinned, w.spilled, len(w.spillable)
    check(counted == claimed, "stored, incoming, pinned, spilled, spillable:", claimed, counted)
    check(owned == sum([len(lane.owned) for lane in w.lanes.values()]), "a lane owns a ghost")
    check(all(value.lane for value in w.surplus.values()), "a released value is still surplus")


def _coming(w: WorkerState) -> dict[Value, int]:
    """The values that a queue or an operation will bring into memory, with the state it implies."""
    coming = dict.fromkeys(w.to_load, LOADING)
    coming.update(dict.fromkeys(w.oversized, WANTED))
    for values in w.loads.values():
        coming.update(dict.fromkeys(values, LOADING))
    for peer, link in w.links.items():
        if link.queues and (link.transfer is not None or peer in w.backlogged):
            coming.update(dict.fromkeys(link.queued(), WANTED))
    for transfer in w.transfers.values():
        coming.update(dict.fromkeys(transfer.values, FETCHING))
    return coming


def _audit_progress(w: WorkerState, wake_at: float, finishing: Iterable[int]) -> None:
    deadlines = [w.exit_at, w.spill_retry_at, w.starved_at]
    for slot in w.slots:
        deadlines += slot.kill_at, slot.inspect_at
        ended = {name for name, run in slot.batch.items() if run.state == ENDED}
        if not slot.dying and ended.difference(finishing):
            check(slot.kill_at != NEVER, "nothing will stop a cancelled run in slot", slot.index)
    deadlines += [link.retry_at for link in w.backlogged.values()]
    check(all(wake_at <= time for time in deadlines if time > w.now), "a deadline has no timer")
    if w.stopping:
        check(any(slot.batch for slot in w.slots), "a cancellation is not answered")
    if w.deferred or any(value.state == WANTED for value in w.oversized):
        favoured = [slot.batch.get(slot.given_way) for slot in w.slots]
        has_senior = any(run and run.flags & (SENIOR | AT_MOST_ONCE) for run in favoured)
        check(w.pinned or has_senior, "runs wait for memory that nothing holds")
    if w.throttled_since != NEVER:
        check(w.spills or w.spill_retry_at != NEVER, "throttled, and nothing will make room")
        return
    check(not w.to_load, "values wait to be loaded")
    if w.now < w.lease_until and any(slot.free for slot in w.slots):
        ready = {name for name, run in w.runs.items() if run.state == READY}
        busy = Counter(next(iter(slot.batch.values())).lane.user for slot in w.slots if slot.batch)
        busy.update(slot.reserved.lane.user for slot in w.slots if slot.reserved)
        capped = {user for user, slots in w.allotted.items() if busy[user] >= slots}
        ready = {name for name in ready if w.runs[name].lane.user not in capped}
        check(ready <= w.held.keys(), "a ready run and a free slot")
    if w.held:
        check(any(slot.batch for slot in w.slots), "a senior run waits for nothing")
        check(all(run.flags & SENIOR for run in w.held.values()), "an ordinary run is held")
