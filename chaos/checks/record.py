"""A history, arranged by job, with the audits of its logs."""

from dataclasses import dataclass, field

from chaos.checks.logs import Audit
from chaos.history import (
    Accepted,
    Answered,
    Began,
    Event,
    Fault,
    Raised,
    Submitted,
    Wrote,
    only,
)

NOTICE = 5.0
"""Seconds after a fault is undone in which a client may still feel it, as it has yet to redial."""


@dataclass
class Job:
    submitted: Submitted
    until: float  # when it ended, its client was killed, or the history stops
    accepted: list[Accepted] = field(default_factory=list)
    outcome: Answered | Raised | None = None
    writes: list[Wrote] = field(default_factory=list)

    def __str__(self) -> str:
        ids = ", ".join(accepted.id for accepted in self.accepted) or "no id recorded"
        job = self.submitted
        return f"job {job.job} ({job.kind}, seed {job.seed}; {ids}; at {job.time:.1f})"

    def raised(self, name: str) -> bool:
        return isinstance(self.outcome, Raised) and name in self.outcome.types


class Record:
    def __init__(self, events: list[Event], audits: list[Audit]) -> None:
        self.events = events = sorted(events, key=lambda event: event.time)
        self.audits = audits
        (self.began,) = only(Began, events)
        self.end = events[-1].time
        self.faults = only(Fault, events)
        killed = {fault.client: fault.until for fault in self.faults if fault.kind == "client_kill"}
        jobs = {e.job: Job(e, killed.get(e.client, self.end)) for e in only(Submitted, events)}
        for event in events:
            if isinstance(event, Accepted):
                jobs[event.job].accepted.append(event)
            elif isinstance(event, Wrote):
                jobs[event.job].writes.append(event)
            elif isinstance(event, Answered | Raised):
                jobs[event.job].outcome, jobs[event.job].until = event, event.time
        self.jobs = list(jobs.values())

    def faults_during(self, job: Job, *kinds: str, lingering: float = NOTICE) -> list[Fault]:
        """Those of these kinds, or of any, that it could have felt."""
        return [
            fault
            for fault in self.faults
            if fault.time <= job.until
            and job.submitted.time <= fault.until + lingering
            and (not kinds or fault.kind in kinds)
            and fault.client in ("", job.submitted.client)
        ]

    def calms(self) -> list[tuple[float, float]]:
        """The stretches of time without any fault."""
        found, since = [], self.began.time
        for fault in self.faults:
            if fault.time > since:
                found.append((since, fault.time))
            since = max(since, fault.until)
        return [*found, (since, self.end)]
