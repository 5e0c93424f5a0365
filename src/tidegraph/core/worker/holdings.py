"""The life of a value, and of a run's claim on its inputs.

A run is *staged* once there is memory for its inputs. That pins them, and sets off the fetches
and loads that bring them in.
"""

from heapq import heappush
from typing import Final

from tidegraph.core.worker.state import (
    DISK,
    FETCHING,
    GATHERING,
    GONE,
    LOADING,
    MEMORY,
    REMOTE,
    TO_GATHERING,
    TO_GONE,
    TO_LOADING,
    TO_MEMORY,
    TO_READY,
    TO_WANTED,
    WANTED,
    Link,
    Run,
    Value,
    WorkerState,
)

STAGING_SHARE: Final = 0.4  # of the memory limit, for the inputs of staged runs
SPILLABLE_BYTES: Final = 256  # below this, a value's bookkeeping outweighs it
FETCH_BYTES: Final = 32 << 20
SMALL_BUNDLE_BYTES: Final = 1 << 20  # a large exchange's are several times that
PATIENCE: Final = 0.2  # the share of the lease that a first fetch may go without progress


def stage(w: WorkerState, run: Run) -> None:
    missing = 0
    for value in run.inputs:
        if not value.pins:
            w.pinned += value.size
            if value.size >= SPILLABLE_BYTES:
                w.spillable.pop(value.name, None)
        value.pins += 1
        state = value.state
        if state != MEMORY:
            missing += 1
            if state == REMOTE:
                want(w, value)
            elif state == DISK:
                value.state = TO_LOADING[value.state]
                w.incoming += value.size
                w.to_load.append(value)
    run.missing = missing
    if missing:
        run.state = TO_GATHERING[run.state]
    else:
        make_ready(w, run)


def make_ready(w: WorkerState, run: Run) -> None:
    run.state = TO_READY[run.state]
    lane = run.lane
    heappush(lane.ready, (run.rank, run.name))
    w.turns[lane.graph] = lane


def let_go(w: WorkerState, run: Run, staged: bool) -> None:
    """Drop a run's claim on its inputs, and any input that nothing else needs."""
    name = run.name
    for value in run.inputs:
        del value.readers[name]
        if value.state == GONE:
            continue
        if staged:
            value.pins -= 1
            if not value.pins:
                w.pinned -= value.size
                if value.size >= SPILLABLE_BYTES and value.state == MEMORY:
                    w.spillable[value.name] = value
                    if 0 < value.due < run.task:
                        value.due = run.task
        if value.lane is None and not value.readers:
            discard(w, value)


def want(w: WorkerState, value: Value) -> None:
    value.state = TO_WANTED[value.state]
    w.incoming += value.size
    queue_fetch(w, value)


def queue_fetch(w: WorkerState, value: Value) -> None:
    holder = value.holder
    link = w.links.get(holder)
    if link is None:
        link = w.links[holder] = Link(w.peers[holder], PATIENCE * w.settings.lease)
    reader = next(iter(value.readers.values()), None)
    lane = reader.lane if reader else w.surplus.get(value.name) and value.lane
    graph = lane.graph if lane else 0
    link.queues.setdefault(-graph if value.slice else graph, []).append(value)
    if graph and not value.slice:
        w.pressing[holder] = None
    if is_small_input(value) and 0 < holder != w.settings.worker:
        w.passable[holder] = None
    if link.transfer is None or holder == w.settings.worker:
        w.backlogged[holder] = link


def is_small_input(value: Value) -> bool:
    return bool(value.readers) and value.size <= (
        SMALL_BUNDLE_BYTES if value.slice else FETCH_BYTES
    )


def arrive(w: WorkerState, value: Value) -> None:
    """The value is in memory now: made, fetched or loaded."""
    value.state = TO_MEMORY[value.state]
    w.stored += value.size
    if value.size >= SPILLABLE_BYTES and not value.pins:
        w.spillable[value.name] = value
    for run in value.readers.values():
        if run.state == GATHERING:
            run.missing -= 1
            if not run.missing:
                make_ready(w, run)


def disown(w: WorkerState, value: Value) -> None:
    """The scheduler no longer counts on this copy. Local readers may still need it."""
    assert value.lane is not None
    del value.lane.owned[value.name]
    value.lane = None
    if w.surplus:
        w.surplus.pop(value.name, None)
    if not value.readers:
        discard(w, value)


def discard(w: WorkerState, value: Value) -> None:
    """Forget a value. Queues and operations that still list it will find it ``GONE``."""
    state, size = value.state, value.size
    if state == MEMORY:
        w.stored -= size
        if size >= SPILLABLE_BYTES:
            w.spillable.pop(value.name, None)
    elif state in (WANTED, FETCHING, LOADING):
        w.incoming -= size
    if value.on_disk:
        w.spilled -= size
    if value.pins:
        w.pinned -= size
    if state >= MEMORY:
        w.deleted.append(value.name)
    value.state = TO_GONE[value.state]
    del w.values[value.name]
