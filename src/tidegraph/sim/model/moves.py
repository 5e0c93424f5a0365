"""The production cores, with every change of state checked against its table and counted.

The counts belong to the process, not to a core, so that they stay out of snapshots.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from operator import attrgetter
from typing import Any, Final

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.model.columns import Ints, StateColumn
from tidegraph.core.scheduler.model.tasks import TASK_TABLE
from tidegraph.core.transitions import Table
from tidegraph.core.worker import WorkerCore
from tidegraph.core.worker.state import RUN_TABLE, VALUE_TABLE, Run, Value
from tidegraph.protocol.control import SchedulerMessage
from tidegraph.protocol.scheduler_io import SchedulerInstruction
from tidegraph.sim.model.timeline import Violation

TABLES: Final = (TASK_TABLE, RUN_TABLE, VALUE_TABLE)

_NEW: Final = -1

# By table, old state and new state. An illegal move has no entry.
_COUNTS: Final = {
    table: [{new: 0 for start, new in table.moves if start == old} for old in sorted(table.states)]
    for table in TABLES
}
_TASK_COUNTS: Final = _COUNTS[TASK_TABLE]


def describe(table: Table, old: int, new: int) -> str:
    return f"{table.name}: {table.states[old]} -> {table.states[new]}"


def take_counts() -> Counter[str]:
    """The moves made since the last call."""
    taken: Counter[str] = Counter()
    for table, rows in _COUNTS.items():
        for old, row in enumerate(rows):
            for new, count in row.items():
                if count:
                    taken[describe(table, old, new)] = count
                    row[new] = 0
    return taken


@contextmanager
def uncounted() -> Iterator[None]:
    saved = [(row, row.copy()) for rows in _COUNTS.values() for row in rows]
    yield
    for row, counts in saved:
        row.update(counts)


class CheckedColumn(StateColumn):
    def move_all(self, tasks: Ints, moves: dict[int, int]) -> None:
        for task in tasks.tolist():
            self[task] = moves[self[task]]

    def __setitem__(self, task: Any, new: Any, store: Any = bytearray.__setitem__) -> None:
        try:
            _TASK_COUNTS[self[task]][new] += 1
        except KeyError:
            move = describe(TASK_TABLE, self[task], new)
            raise Violation(f"illegal move of task {task}, {move}") from None
        store(self, task, new)


def _checked_state(table: Table) -> Any:
    counts = _COUNTS[table]

    def move(self: Any, new: int) -> None:
        old = self.checked_state
        if old != _NEW:
            try:
                counts[old][new] += 1
            except KeyError:
                illegal = describe(table, old, new)
                raise Violation(f"illegal move of assignment {self.name}, {illegal}") from None
        self.checked_state = new

    read: Callable[[Any], int] = attrgetter("checked_state")
    return property(read, move)


def _slots_alone(self: object) -> tuple[None, object]:
    """Leave ``checked_state`` out of snapshots, so that restoring one is not taken for a move."""
    state: Any = object.__getstate__(self)
    return None, state[1]


class CheckedRun(Run):
    checked_state = _NEW
    state = _checked_state(RUN_TABLE)
    __getstate__ = _slots_alone


class CheckedValue(Value):
    checked_state = _NEW
    state = _checked_state(VALUE_TABLE)
    __getstate__ = _slots_alone


class CheckedScheduler(SchedulerCore):
    state_column = CheckedColumn
    unsent: dict[int, list[SchedulerMessage]]  # in the last step, to workers that had not returned

    def _flush(self) -> list[SchedulerInstruction]:
        self.unsent = {x: orders for x, orders in self.to_workers.items() if x in self.returning}
        return super()._flush()


class CheckedWorker(WorkerCore):
    run_type = CheckedRun
    value_type = CheckedValue
