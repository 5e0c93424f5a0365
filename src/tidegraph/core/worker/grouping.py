"""Batching runs so that a large value with one reader need never leave its executor.

Such a value is *inner*. Its reader joins the batch however slow the tasks are, and so do the runs
that the reader would otherwise wait for. The executor may then pass the object straight on. If it
does, the value is reported as finished and at once as dropped. Should the reader not finish, the
value is made again like any that is lost, which is safe because nobody else has seen it.
"""

from typing import Final

from tidegraph.core.worker.holdings import discard
from tidegraph.core.worker.state import GATHERING, GONE, MEMORY, READY, Run, Slot, WorkerState
from tidegraph.protocol.names import ALONE, AT_MOST_ONCE, INNER

SOLITARY: Final = ALONE | AT_MOST_ONCE
_MOST_HELPERS: Final = 6  # other runs that may join a batch for one reader's sake
_MOST_INPUTS: Final = 32  # a reader that still lacks more than this is not looked into


def add_readers(w: WorkerState, run: Run, batch: dict[int, Run], limit: int, alone: bool) -> None:
    """Add, depth first, the readers that can follow a run: past ``limit``, only of inner values.

    Runs that could go side by side share a batch only if its slot is ``alone`` in being free.
    """
    pending = [(reader, run) for reader in reversed(_readers(w, run))]
    while pending:
        reader, maker = pending.pop()
        inner = maker.flags & INNER
        if reader.name in batch or not (inner or len(batch) < limit):
            continue
        group: dict[int, Run] = {}
        if _collect(w, reader, batch, group, _MOST_HELPERS if inner and alone else 0):
            batch.update(group)
            pending += [(later, reader) for later in reversed(_readers(w, reader))]


def _readers(w: WorkerState, run: Run) -> list[Run]:
    value = w.values.get(run.name)
    return list(value.readers.values()) if value else []


def _collect(
    w: WorkerState, run: Run, batch: dict[int, Run], group: dict[int, Run], helpers: int
) -> bool:
    """Add a run to the group, after a few ``helpers`` that make its inputs, or give False."""
    if run.state not in (READY, GATHERING) or run.flags & SOLITARY or run.missing > _MOST_INPUTS:
        return False
    for value in run.inputs:
        if value.state != MEMORY and value.name not in batch and value.name not in group:
            maker = w.runs.get(value.name)
            if maker is None or len(group) >= helpers:
                return False
            if not _collect(w, maker, batch, group, helpers - 1):
                return False
    group[run.name] = run
    return True


def inner_readers(batch: dict[int, Run]) -> dict[int, int]:
    """For each inner value that may be passed on, its reader's position in the batch.

    The runs up to that reader cannot be taken back, so none of them may be able to start sooner
    elsewhere. The first starts at once, and each of the others must read the one before it.
    """
    readers: dict[int, int] = {}
    waiting: set[int] = set()
    previous = 0
    for position, (name, run) in enumerate(batch.items()):
        if previous not in run.arguments:
            waiting &= {previous}
        readers.update({x: position for x in run.arguments if x in waiting})
        if run.flags & INNER:
            waiting.add(name)
        previous = name
    return readers


def passed_on(w: WorkerState, slot: Slot, run: Run) -> list[Run]:
    """This run's value was never stored. Gives any readers that therefore cannot have it."""
    w.counters["values passed on"] += 1
    w.deleted.append(run.name)
    readers = _readers(w, run)
    if readers:
        discard(w, w.values[run.name])
    return [reader for reader in readers if reader.name not in slot.batch]


def has_lost_an_input(run: Run) -> bool:
    return any(value.state == GONE for value in run.inputs)
