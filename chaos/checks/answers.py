"""Promises 1, 2 and 5: what a client may be told, and when."""

from collections import Counter

from chaos.checks.record import Job, Record
from chaos.checks.verdict import Promise, Verdict
from chaos.history import (
    ANALYSIS_CLIENT,
    HEAVY_CLIENT,
    LARGE_CLIENT,
    SCRIPT_CLIENT,
    Answered,
    Raised,
    Unheard,
    only,
)

REFUSAL_SECONDS = 5.0
_OUTAGES = ("scheduler_kill", "scheduler_freeze")
_SETTLING = 0.1  # a signal takes a moment to act, and so does recording a time


def check(record: Record, verdict: Verdict) -> None:
    errors: Counter[str] = Counter()
    for job in record.jobs:
        if isinstance(job.outcome, Answered):
            if wrong := _wrong(job, job.outcome):
                verdict.violated(Promise.RIGHT_ANSWER, f"{job} {wrong}")
        elif isinstance(job.outcome, Raised):
            excuse = _excuse(record, job, job.outcome)
            if isinstance(excuse, Promise):
                error = job.outcome
                verdict.violated(excuse, f"{job} raised {error.types[0]}: {error.message}")
            else:
                errors[excuse] += 1
    answered = [job for job in record.jobs if isinstance(job.outcome, Answered)]
    hit = sum(bool(record.faults_during(job, lingering=0)) for job in answered)
    verdict.tested(Promise.RIGHT_ANSWER, len(answered), f"answers, {hit:,} of them across a fault")
    large = [job for job in answered if job.submitted.client.startswith(LARGE_CLIENT)]
    hit = sum(bool(record.faults_during(job, lingering=0)) for job in large)
    verdict.tested(Promise.RIGHT_ANSWER, len(large), f"of large graphs, {hit:,} across a fault")
    special = ANALYSIS_CLIENT, SCRIPT_CLIENT, HEAVY_CLIENT
    analyses = [job for job in answered if job.submitted.client.startswith(special)]
    for kind, count in sorted(Counter(job.submitted.kind for job in analyses).items()):
        verdict.tested(Promise.RIGHT_ANSWER, count, kind)
    for excuse, count in errors.most_common():
        verdict.tested(Promise.NO_BLAME, count, excuse)
    if not answered:
        verdict.violated(Promise.RIGHT_ANSWER, "no graph was answered, so nothing was tested")
    _check_refusals(record, verdict)
    _check_doubts(record, verdict)


def _wrong(job: Job, answer: Answered) -> str:
    claims = job.submitted
    if claims.failing:
        return f"was answered, though task {claims.failing} always fails"
    if answer.digest != claims.expected:
        return "was given an answer that differs from the serial one"
    if len(answer.seen) != claims.draws:
        return f"has {len(answer.seen)} of its {claims.draws} random values in its answer"
    mixed = [name for name, values in answer.seen.items() if len(values) != 1]
    return f"mixes several runs of {', '.join(mixed)}" if mixed else ""


def _excuse(record: Record, job: Job, error: Raised) -> str | Promise:
    """Why the job may end with this error, or else the promise that it breaks."""
    if job.raised("TaskError"):
        return _excuse_task_error(record, job, error)
    if job.raised("JobCancelled") and job.submitted.cancels:
        return "cancelled"
    state_lost = record.faults_during(job, "state_loss")
    if job.raised("SchedulerUnavailable"):
        if job.submitted.whole and job.accepted and not state_lost:
            return Promise.SURVIVAL
        links = "client_link", "client_partition"
        unreachable = record.faults_during(job, *_OUTAGES, "scheduler_stopping", *links)
        return "refused" if unreachable or state_lost else Promise.SURVIVAL
    if job.raised("GraphLost") and state_lost:
        return "lost with the state"
    if job.raised("GraphLost"):
        gone = record.faults_during(job, "client_partition", lingering=0)
        return "lost with its session" if gone else Promise.SURVIVAL
    return Promise.SURVIVAL if job.raised("ClusterError") else Promise.RIGHT_ANSWER


def _excuse_task_error(record: Record, job: Job, error: Raised) -> str | Promise:
    claims = job.submitted
    if error.key not in error.message:
        return Promise.RIGHT_ANSWER
    # A task that the same outside hand kills twice cannot be told from one that kills itself.
    if "SIGKILL" in error.message:
        kills = record.faults_during(job, "executor_kill", lingering=0)
        return "killed repeatedly" if len(kills) >= 2 else Promise.NO_BLAME
    if error.key == claims.failing:
        return "planted" if claims.raises in ("", *error.types) else Promise.RIGHT_ANSWER
    # A worker that is already frozen, but not yet given up, can still be handed a task.
    faults = record.faults_during(job, lingering=record.began.lease + 5)
    if any(fault.kind != "scheduler_kill" for fault in faults):
        if claims.once and "write" in error.key and "at_most_once" in error.message:
            return "not repeatable"
        if claims.commits and "at_most_once" in error.message:
            return f"commit not repeatable ({claims.kind})"
        changed = "draw" in error.key and "different value" in error.message
        if claims.draws and changed and not claims.stable:
            return f"unstable ({claims.kind})"
    return Promise.NO_BLAME


def _check_doubts(record: Record, verdict: Verdict) -> None:
    """Each needs a worker whose lease expired as it waited. ``upkeep`` demands a cause for that."""
    expiries = [t for x in record.audits for t, _, why in x.dismissals if "lease expired" in why]
    for doubt in (doubts := only(Unheard, record.events)):
        is_timely = any(doubt.since - _SETTLING <= t <= doubt.time + _SETTLING for t in expiries)
        if not (is_timely and "its worker cannot be heard" in doubt.message):
            how = f"job {doubt.job} raised StillRunning at {doubt.time:.1f}: {doubt.message}"
            verdict.violated(Promise.SURVIVAL, how)
    verdict.tested(Promise.SURVIVAL, len(doubts), "cancellations whose worker fell silent")


def _check_refusals(record: Record, verdict: Verdict) -> None:
    refused, slowest = 0, 0.0
    for outage in (fault for fault in record.faults if fault.kind in _OUTAGES):
        down, up = outage.time + _SETTLING, outage.until - _SETTLING
        for job in (job for job in record.jobs if down < job.submitted.time < up):
            waited = job.until - job.submitted.time
            if job.accepted and job.accepted[0].time < up:
                verdict.violated(Promise.REFUSAL, f"{job} was accepted during a {outage.kind}")
            elif job.submitted.time + REFUSAL_SECONDS > up:
                continue  # it may be refused, or wait for the scheduler to come back
            elif waited > REFUSAL_SECONDS:
                verdict.violated(Promise.REFUSAL, f"{job} went unrefused for {waited:.1f} s")
            elif job.raised("SchedulerUnavailable"):
                refused, slowest = refused + 1, max(slowest, waited)
            elif job.outcome is not None:
                verdict.violated(Promise.REFUSAL, f"{job} did not end in SchedulerUnavailable")
    verdict.tested(Promise.REFUSAL, refused, f"refusals, the slowest in {slowest:.1f} s")
