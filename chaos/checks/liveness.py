"""Promise 4, in both of its forms."""

import bisect

from chaos.checks.logs import Audit
from chaos.checks.record import Record
from chaos.checks.verdict import Promise, Verdict
from chaos.history import Backlog, Sample, only

RECOVERY = 60.0
IDLE = 2.0
"""A slot that has nothing to do for this long is idle, and not just between two tasks."""


def check(record: Record, verdict: Verdict) -> None:
    samples = only(Sample, record.events)
    _check_endings(record, samples, verdict)
    settled = [(since + RECOVERY, until) for since, until in record.calms()]
    watched = longest = 0.0
    for since, until in settled:
        _check_samples([sample for sample in samples if since <= sample.time <= until], verdict)
        for backlog in only(Backlog, record.events):
            start, stop = max(since, backlog.time), min(until, backlog.until)
            if stop - start > IDLE:
                watched += stop - start
                longest = max(longest, _check_slots(record, backlog, start, stop, verdict))
    verdict.tested(Promise.NO_IDLING, watched, f"s with a backlog, longest gap {longest:.2f} s")
    if not watched:
        verdict.violated(Promise.NO_IDLING, "no backlog lasted into a calm, so nothing was tested")


def _check_endings(record: Record, samples: list[Sample], verdict: Verdict) -> None:
    """Only a graph's own compute is allowed for, although it shares the slots with others."""
    times = [sample.time for sample in samples]
    worst, worst_case, spanning = 0.0, "none", 0
    for since, until in record.calms():
        after = samples[bisect.bisect(times, since) : bisect.bisect(times, until)]
        slots = sum(after[-1].slots.values()) if after else 0
        for job in record.jobs:
            claims = job.submitted
            waited = min(until, job.until) - max(since, claims.time)
            if waited <= 0:
                continue
            compute = claims.work / max(slots, 1) + claims.span
            if waited > RECOVERY + compute:
                how = f"{job} went on for {waited:.0f} s without a fault; it needs {compute:.1f} s"
                verdict.violated(Promise.ENDS_IN_TIME, how)
            if claims.time < since:
                spanning += job.until <= until
                if waited > worst:
                    worst, worst_case = waited, f"{claims.kind}, with {compute:.1f} s of compute"
    verdict.tested(Promise.ENDS_IN_TIME, spanning, "graphs ended in the calm after a fault")
    verdict.summary.append(f"Worst recovery: {worst:.1f} s from the last fault ({worst_case})")


def _check_samples(samples: list[Sample], verdict: Verdict) -> None:
    """By the scheduler's own account."""
    idle_since: dict[int, float] = {}
    for sample in samples:
        idle = sample.unassigned if sample.ready else []
        idle_since = {worker: idle_since.get(worker, sample.time) for worker in idle}
        for worker, since in idle_since.items():
            if sample.time - since > IDLE:
                how = f"worker {worker} had no work from {since:.1f}, while tasks were ready"
                verdict.violated(Promise.NO_IDLING, how)
                return


def _check_slots(
    record: Record, backlog: Backlog, start: float, stop: float, verdict: Verdict
) -> float:
    """By the workers' logs. Gives the longest time for which any slot was idle."""
    present = [a for a in record.audits if a.worker and a.first < stop and a.last > start]
    for pid in set(backlog.workers) - {audit.pid for audit in present}:
        verdict.violated(Promise.NO_IDLING, f"worker process {pid} had not joined by {start:.1f}")
    gaps = [(_longest_gap(audit, start, stop), audit.name) for audit in present]
    for gap, name in gaps:
        if gap > IDLE:
            verdict.violated(Promise.NO_IDLING, f"{name} idled {gap:.1f} s after {start:.1f}")
    return max(gaps, default=(0.0, ""))[0]


def _longest_gap(audit: Audit, start: float, stop: float) -> float:
    return max([0.0, *(min(stop, until) - max(start, since) for since, until in audit.idle)])
