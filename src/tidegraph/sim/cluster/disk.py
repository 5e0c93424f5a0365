"""What a power loss leaves of a durable scheduler: its state as of the last step that was synced.

The simulator's own records of what that scheduler had heard and said go back with it.
"""

import copy
import io
from typing import Any, Final

from tidegraph.eventlog import flat_pickle
from tidegraph.sim.checks.judged import JudgedScheduler
from tidegraph.sim.checks.oracle import Oracle
from tidegraph.sim.model.plans import Job

_RECORDS: Final = ("witness", "ledgers", "sessions", "spools")
_JOB_RECORDS: Final = (
    "spooled arrived_at uploads granted lent failure removed closed retired orphan sought_early "
    "tentative dropped"
)


class Synced:
    def __init__(self, scheduler: JudgedScheduler, oracle: Oracle) -> None:
        self.steps_since = 0
        self.from_outside: list[Any] = []  # stimuli since, which their senders will repeat
        self._scheduler, self._oracle = scheduler, oracle
        self._core = io.BytesIO()
        flat_pickle.dump(scheduler.core, self._core)
        jobs = scheduler.jobs.values()
        shared = [scheduler, oracle, *jobs, *(job.plan for job in jobs)]
        records = {name: getattr(scheduler, name) for name in _RECORDS}
        self._records = copy.deepcopy(records, {id(x): x for x in shared})
        self._jobs = {job: _records_of(job) for job in jobs}
        self._loans = oracle.loans()

    def restore(self) -> None:
        self._core.seek(0)
        vars(self._scheduler).update(self._records, core=flat_pickle.load(self._core))
        for job in self._scheduler.jobs.values():
            vars(job).update(self._jobs.get(job) or _records_of(Job(job.plan)))
        self._oracle.undo_loans(self._loans)


def _records_of(job: Job) -> dict[str, Any]:
    return {name: copy.copy(getattr(job, name)) for name in _JOB_RECORDS.split()}
