"""A job's figures by operation, and how much of its time they say is left."""

import math
from dataclasses import dataclass
from typing import NamedTuple

from tidegraph.protocol.reports import OperationView


@dataclass(slots=True)
class Operation:
    name: str
    tasks: int
    # From the scheduler's core.
    done: int = 0
    held: int = 0
    most_held: int = 0
    estimate: float = 0.0  # of one task's seconds
    running: int = 0
    running_seconds: float = 0.0  # how long those have run so far
    # From workers' samples.
    seconds: float = 0.0
    runs: float = 0.0  # that took those seconds
    marks: tuple[tuple[float, float], ...] = ((0.0, 0.0), (0.0, 0.0))  # earlier values of those two
    moved: float = 0.0
    spilled: float = 0.0
    fetch_waits: float = 0.0
    disk_waits: float = 0.0
    # Slot time that had no task to run while this operation was running.
    narrow: float = 0.0

    def add_run(self, seconds: float, weight: float) -> None:
        self.seconds += weight
        self.runs += weight / seconds if seconds else 1
        if self.runs > 2 * self.marks[1][1]:
            self.marks = self.marks[1], (self.seconds, self.runs)

    @property
    def each(self) -> float:
        """Seconds for one task, or 0 until one has finished."""
        return self.seconds / self.runs if self.runs else self.estimate

    @property
    def lately(self) -> float:
        """The same over the later half or so, since first tasks import and compile things."""
        seconds, runs = self.marks[0]
        return (self.seconds - seconds) / (self.runs - runs) if self.runs else self.estimate

    @property
    def age(self) -> float:
        """Of the tasks that are running, on average."""
        return self.running_seconds / self.running if self.running else 0.0

    def view(self, scale: float) -> OperationView:
        """``scale`` makes up for the samples that workers have yet to send."""
        return OperationView(
            self.name,
            self.tasks,
            self.done,
            scale * self.seconds + self.running_seconds,
            self.each,
            scale * (self.fetch_waits + self.disk_waits),
            round(self.moved),
            round(self.spilled),
            self.held,
            self.most_held,
        )


class Outlook(NamedTuple):
    slot_seconds: float  # that are left
    guessed: float  # of those, for operations that have yet to finish a task
    unmeasured: int  # how many such operations there are
    longest: float  # of the other tasks that are left, which no number of slots would shorten


def outlook(operations: list[Operation]) -> Outlook:
    """Operations tend to pass over the same data, so one that has not begun is taken to need as
    long in all as the others do on average, unless its tasks would then be the slowest.

    A task that is overdue, or the first of its kind, is given as long again as it has overrun.
    """
    slowest = max([operation.lately or operation.age for operation in operations], default=0.0)
    totals = [each.tasks * each.lately for each in operations if each.lately]
    typical = sum(totals) / len(totals) if totals else math.inf
    total = longest = 0.0
    guesses = []
    for operation in operations:
        if (left := operation.tasks - operation.done) > 0:
            each, running = operation.lately, min(left, operation.running)
            rest = abs(each - operation.age) if running else 0.0
            whole = (
                each
                or 2 * operation.age
                or (0.0 if operation.done else min(slowest, typical / left))
            )
            total += (seconds := running * rest + (left - running) * whole)
            if each or operation.done:
                longest = max(longest, rest, whole if left > running else 0.0)
            else:
                guesses.append(seconds)
    return Outlook(total, sum(guesses), len(guesses), longest)
