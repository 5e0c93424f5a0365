"""Promise 3 and replay, from the logs' audits; and that nothing dies or stays without cause."""

from collections import Counter

from chaos.checks.record import Record
from chaos.checks.verdict import Promise, Verdict
from chaos.history import Counted, Exited, Finished, Outage, only


def check(record: Record, verdict: Verdict) -> None:
    kinds = Counter(fault.kind for fault in record.faults)
    listed = ", ".join(f"{count} {kind}" for kind, count in kinds.most_common())
    verdict.summary[:0] = [
        f"Seed {record.began.seed}: {record.end - record.began.time:.0f} s, "
        f"{len(record.jobs):,} submissions, {len(record.faults)} faults ({listed})"
    ]
    if outages := Counter(outage.how for outage in only(Outage, record.events)):
        verdict.summary.append("Outages: " + "; ".join(f"{n} {how}" for how, n in outages.items()))
    latest = {event.origin: Counter(event.counters) for event in only(Counted, record.events)}
    if counters := sorted(sum(latest.values(), Counter[str]()).items()):
        verdict.summary.append("Counted: " + ", ".join(f"{n:,} {name}" for name, n in counters))
    _check_logs(record, verdict)
    _check_deaths(record, verdict)
    _check_leaks(record, verdict)


def _check_logs(record: Record, verdict: Verdict) -> None:
    stale: Counter[str] = Counter()
    for audit in record.audits:
        stale += audit.stale
        for how in audit.heeded:
            verdict.violated(Promise.STALENESS, f"{audit.name}: {how}")
        for how in audit.unreplayable:
            verdict.violated(Promise.REPLAY, f"{audit.name}: {how}")
        for how in audit.raised:
            verdict.violated(Promise.SURVIVAL, f"{audit.name}: {how}")
    for kind, count in stale.most_common():
        verdict.tested(Promise.STALENESS, count, kind)
    steps = sum(audit.steps for audit in record.audits)
    verdict.tested(Promise.REPLAY, len(record.audits), f"logs, {steps:,} steps")
    if all(audit.worker for audit in record.audits):
        verdict.violated(Promise.REPLAY, "there is no scheduler's log")


def _check_deaths(record: Record, verdict: Verdict) -> None:
    for exited in only(Exited, record.events):
        verdict.violated(Promise.SURVIVAL, f"{exited.process} {exited.how} at {exited.time:.1f}")
    if not record.began.owned:
        return  # nobody told us which workers the faults hit
    pids = {(audit.origin, audit.worker): audit.pid for audit in record.audits}
    dismissals = [(a.origin, *dismissal) for a in record.audits for dismissal in a.dismissals]
    for origin, time, worker, reason in dismissals:
        if (pid := pids.get((origin, worker))) is None:
            continue  # it never heard that it had joined, so it had nothing to lose
        causes = [f for f in record.faults if f.fatal and pid in f.workers and f.time <= time]
        # The scheduler's own stalls do not count against a lease, so they put a death off. A
        # restart begins every lease again.
        stalled = sum(
            fault.until - fault.time + record.began.lease * (fault.kind == "scheduler_kill")
            for fault in record.faults
            if fault.kind.startswith("scheduler_")
            and causes
            and causes[-1].time < fault.until <= time
        )
        if not causes or time > causes[-1].until + stalled + 2 * record.began.lease:
            how = f"worker {worker} (pid {pid}) was given up at {time:.1f}"
            verdict.violated(Promise.SURVIVAL, f"{how}: {reason}")
    verdict.tested(Promise.SURVIVAL, len(dismissals), "workers given up")


def _check_leaks(record: Record, verdict: Verdict) -> None:
    endings = only(Finished, record.events)
    if not endings:
        verdict.violated(Promise.NO_LEAKS, "the history stops before the run's end")
    for ending in endings:
        for leftover in ending.leftovers:
            verdict.violated(Promise.NO_LEAKS, leftover)
        last = [
            a for a in record.audits if a.origin == ending.origin and a.worker in ending.workers
        ]
        for audit in last:
            if audit.stored:
                how = f"{audit.name} still stores {len(audit.stored)}, such as {audit.stored[:5]}"
                verdict.violated(Promise.NO_LEAKS, how)
        verdict.tested(Promise.NO_LEAKS, len(last), "workers' stores examined")
