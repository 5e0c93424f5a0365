"""Stimuli that wait for the core, in order, each with a guess at what it will cost.

One turn of the event loop can bring reports on a million tasks. The core gets them a bounded
batch at a time, with a look at the sockets between batches.
"""

from collections import deque
from collections.abc import Callable
from typing import Any, Final

from tidegraph.protocol.scheduler_io import Backlog, SchedulerStimulus
from tidegraph.runtime.scheduler.state.ledger import Note

BATCH_COST: Final = 3000
"""The unit of cost is one task in a worker's report."""

MESSAGE_COST: Final = 3

Action = Callable[[], None]


class Inbox:
    def __init__(self, wake: Action, takes_notes: bool = False) -> None:
        self._takes_notes = takes_notes
        self.wake = wake
        self._waiting: deque[tuple[Any, int]] = deque()
        self._cost = self._taken = 0

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def is_behind(self) -> bool:
        return self._cost > BATCH_COST

    def backlog(self) -> int:
        return self._cost

    def post(self, item: SchedulerStimulus | Action, cost: int = MESSAGE_COST) -> None:
        """Queue a stimulus, or an action to take once the core has seen everything before it."""
        if not self._waiting:
            self.wake()
        self._waiting.append((item, cost))
        self._cost += cost

    def note(self, note: Note) -> None:
        """Queue something for the state's log. Being free, it stays with what is posted next."""
        if self._takes_notes:
            if not self._waiting:
                self.wake()
            self._waiting.append((note, 0))

    def take(self) -> tuple[list[SchedulerStimulus], list[Note], list[Action]]:
        notes: list[Note] = []
        stimuli: list[SchedulerStimulus] = []
        actions: list[Action] = []
        waiting, spent = self._waiting, 0
        arrived = self._taken + len(waiting)
        while waiting and spent < BATCH_COST:
            item, cost = waiting.popleft()
            spent += cost
            if not cost:
                notes.append(item)
            elif callable(item):
                actions.append(item)
            else:
                stimuli.append(item)
        self._cost, self._taken = self._cost - spent, arrived - len(waiting)
        if waiting:
            stimuli.insert(0, Backlog(self._taken, arrived))
        return stimuli, notes, actions
