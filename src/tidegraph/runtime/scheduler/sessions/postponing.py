"""Orders that are in no hurry wait for another message to their worker, to save a system call."""

import asyncio

from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.protocol.control import Release, SchedulerMessage
from tidegraph.runtime.scheduler.sessions.workers import WorkerSession

_BUSY_INSTRUCTIONS = 48
_DEADLINE_SECONDS = 0.1


class Postponer:
    """Decides whether a step's messages to a worker go at once, and how long they may wait.

    In a large cluster with work queued, orders about small values wait for as long as it takes:
    an assignment or a ping will come. In any step with much to send, a lone ``Release`` waits
    too, but it may free much memory, so it has a deadline.
    """

    def __init__(self, core: SchedulerCore) -> None:
        self._core = core
        self._with_deadline: set[WorkerSession] = set()
        self._leisurely = self._busy = False

    def begin_step(self, instructions: int, leisurely: bool) -> None:
        self._busy = instructions >= _BUSY_INSTRUCTIONS
        self._leisurely = leisurely

    def send(self, worker: WorkerSession, messages: list[SchedulerMessage]) -> None:
        if self._leisurely and views.can_wait(self._core, worker.id, messages):
            worker.postpone(messages)
        elif self._busy and len(messages) == 1 and type(messages[0]) is Release:
            worker.postpone(messages)
            self._set_deadline(worker)
        else:
            worker.forward(messages)

    def _set_deadline(self, worker: WorkerSession) -> None:
        if not self._with_deadline:
            asyncio.get_running_loop().call_later(_DEADLINE_SECONDS, self._flush)
        self._with_deadline.add(worker)

    def _flush(self) -> None:
        while self._with_deadline:
            self._with_deadline.pop().forward([])
