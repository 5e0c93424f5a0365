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
        self._reaped = 0

    def received(self, number: int, _: object) -> None:
        self.signal = number

    def after_success(self, seconds: float, verdict: memoryview) -> None:
        """Raises if the run's result cannot be trusted."""
        if not self._had_subprocess():
            return
        time.sleep(min(_MOST_DELAY * seconds, SPREAD_SECONDS))
        deadline = time.monotonic() + _VERDICT_SECONDS
        while self.signal and verdict[0] == UNJUDGED and time.monotonic() < deadline:
            time.sleep(0.01)
        if self.signal and verdict[0] != HARMLESS:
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
