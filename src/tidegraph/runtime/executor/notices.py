"""A notice of preemption goes to every process of a job, and ends a task's subprocesses.

The task may then raise, or return half of what they would have said. Neither must count.
Python may run a handler long after its signal, so only the worker can tell that there was no
subprocess just then. It says so in the journal: see ``worker.subprocesses``.
"""

import contextlib
import os
import resource
import time
from typing import Final

from tidegraph.runtime.executor.journal import Journal, clock

BRIEF_SECONDS: Final = 0.0005
"""No subprocess comes and goes in a shorter run."""

SPREAD_SECONDS: Final = 0.25
"""From the first of a job's processes getting a signal to the last."""

UNJUDGED, HARMLESS, HARMFUL = range(3)

_VERDICT_SECONDS: Final = 2.0
_MOST_DELAY: Final = 0.05  # of a run's own time, for one that succeeded


class Notices:
    def __init__(self) -> None:
        self.signal = 0  # that has come during this batch
        self._since = 0.0  # at the latest
        self._reaped = 0

    def received(self, number: int, _: object) -> None:
        if not self.signal:
            self._since = clock()
        self.signal = number

    def after_success(self, seconds: float, journal: Journal) -> None:
        """Raises if the run's result cannot be trusted."""
        if not self._had_subprocess():
            return
        time.sleep(min(_MOST_DELAY * seconds, SPREAD_SECONDS))
        verdict, deadline = journal.notice, time.monotonic() + _VERDICT_SECONDS
        while self.signal and verdict[0] == UNJUDGED and time.monotonic() < deadline:
            time.sleep(0.01)
        # The worker has looked only at the time around its own signal, which may have come later.
        judged = verdict[0] == HARMLESS and self._since >= journal.noticed_at[0] - SPREAD_SECONDS
        if self.signal and not judged:
            raise InterruptedError(f"signal {self.signal} may have cut short the task's subprocess")

    def after_failure(self) -> None:
        """Let the worker get its own notice first. It hands back what fails as it drains."""
        if self._had_subprocess() or self.signal:
            time.sleep(SPREAD_SECONDS)

    def _had_subprocess(self) -> bool:
        """Whether one has ended since this was last asked, or if need be, is still there."""
        before, self._reaped = self._reaped, resource.getrusage(resource.RUSAGE_CHILDREN).ru_minflt
        with contextlib.suppress(ChildProcessError):
            if os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT) or self.signal:
                return True
        return before != self._reaped


notices: Final = Notices()
