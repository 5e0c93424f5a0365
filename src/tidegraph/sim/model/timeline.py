"""Virtual time, processes that can be frozen or ended, and the streams between them."""

from collections import deque
from collections.abc import Callable
from heapq import heappop, heappush
from typing import Any, Final

NEVER: Final = float("inf")

Action = Callable[..., object]


class Violation(Exception):
    """A promise, a contract or an invariant has been broken."""


def check(condition: object, complaint: str, *details: object) -> None:
    if not condition:
        raise Violation(" ".join([complaint, *map(repr, details)]))


class Timeline:
    """Events in order of time, and of scheduling where times are equal."""

    def __init__(self) -> None:
        self.now = 0.0
        self.events: list[tuple[float, int, Process, Action, tuple[Any, ...]]] = []
        self.scheduled = 0

    def run_until(self, time: float) -> None:
        events = self.events
        while events and events[0][0] <= time:
            self.now, _, process, action, arguments = heappop(events)
            if process.backlog is not None:
                process.backlog.append((action, arguments))
            elif process.alive:
                action(*arguments)
        self.now = time


class Process:
    """Something that events happen to. They wait while it is frozen, and die with it."""

    def __init__(self, timeline: Timeline, name: str) -> None:
        self.timeline = timeline
        self.name = name
        self.alive = True
        self.backlog: list[tuple[Action, tuple[Any, ...]]] | None = None

    @property
    def frozen(self) -> bool:
        return self.backlog is not None

    def after(self, delay: float, action: Action, *arguments: object) -> None:
        timeline = self.timeline
        timeline.scheduled += 1
        event = (timeline.now + delay, timeline.scheduled, self, action, arguments)
        heappush(timeline.events, event)

    def freeze(self) -> None:
        if self.backlog is None and self.alive:
            self.backlog = []

    def thaw(self) -> None:
        backlog, self.backlog = self.backlog, None
        for action, arguments in backlog or ():
            self.after(0.0, action, *arguments)

    def end(self) -> None:
        self.alive = False
        self.backlog = None


class Stream:
    """One direction of a connection: reliable and ordered, but it can be slow or held up."""

    def __init__(
        self, receiver: Process, receive: Callable[[list[Any]], None], latency: Callable[[], float]
    ) -> None:
        self.frames: deque[list[Any]] = deque()
        self.lag = 0.0  # on top of the latency
        self.late_until = 0.0  # when the last frame that had that lag arrives
        self.holds = 0
        self._receiver = receiver
        self._receive = receive
        self._latency = latency
        self._sent = 0
        self._due = 0  # frames up to this one have had their time on the wire
        self._delivered = 0
        self._last_arrival = 0.0

    def send(self, messages: list[Any]) -> None:
        self.frames.append(messages)
        self._sent += 1
        now = self._receiver.timeline.now
        self._last_arrival = max(self._last_arrival, now + self._latency() + self.lag)
        if self.lag:
            self.late_until = self._last_arrival
        self._receiver.after(self._last_arrival - now, self._arrive, self._sent)

    def hold(self) -> None:
        self.holds += 1

    def release(self) -> None:
        """Undo one ``hold``."""
        self.holds -= 1
        self._receiver.after(0.0, self._arrive, 0)

    def deliver(self, frames: int) -> None:
        """Hand over the oldest frames now, held or not."""
        while frames > 0 and self.frames and self._receiver.alive:
            frames -= 1
            self._delivered += 1
            self._receive(self.frames.popleft())

    def truncate(self, frames: int) -> None:
        """The sender has died with all but the oldest ``frames`` still in its buffers."""
        for index in range(frames, len(self.frames)):
            self.frames[index] = []

    def _arrive(self, number: int) -> None:
        if number > self._due:
            self._due = number
        if not self.holds:
            self.deliver(self._due - self._delivered)
