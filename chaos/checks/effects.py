"""What is promised about tasks that write to the outside world."""

from collections import defaultdict

from chaos.checks.record import Job, Record
from chaos.checks.verdict import Promise, Verdict
from chaos.history import Answered, UsedGpu, Wrote, only

# The worker can renew no lease, but its executors run on. A frozen executor is another matter: it
# may have been stopped just after it checked its lease, and that write cannot be fenced.
_CUT_OFF = ("partition", "freeze_worker_only")
_START = 1.0  # from an executor's look at its lease to the task's first line


def check(record: Record, verdict: Verdict) -> None:
    writers = [job for job in record.jobs if job.submitted.writers]
    for job in writers:
        for how in _faults_of(job):
            verdict.violated(Promise.EFFECTS, f"{job}: {how}")
    _check_growth(writers, verdict)
    writes = only(Wrote, record.events)
    for fault in (fault for fault in record.faults if fault.kind in _CUT_OFF):
        expired = fault.time + record.began.lease + _START
        for write in writes:
            if write.worker in fault.workers and expired < write.time < fault.until:
                verdict.violated(Promise.EFFECTS, f"{write} started on an expired lease")
    repeats = len(writes) - len({(write.job, write.key) for write in writes})
    verdict.tested(Promise.EFFECTS, len(writes), f"writes, {repeats:,} of them repeats")
    for use in (uses := only(UsedGpu, record.events)):
        if not (use.present and use.free):
            verdict.violated(Promise.EFFECTS, f"{use} did not have a GPU to itself")
    if uses:
        verdict.tested(Promise.EFFECTS, len(uses), "runs that needed a GPU")


def _faults_of(job: Job) -> list[str]:
    runs: defaultdict[str, list[Wrote]] = defaultdict(list)
    for write in job.writes:
        runs[write.key].append(write)
    found = []
    for key, writes in runs.items():
        if job.submitted.once and len(writes) > 1:
            found.append(f"{key} is at_most_once, and ran {len(writes)} times")
        if len({write.token for write in writes}) < len(writes):
            found.append(f"two runs of {key} had the same token")
    if isinstance(job.outcome, Answered):
        if len(runs) != job.submitted.writers:
            found.append(f"only {len(runs)} of {job.submitted.writers} writers ran")
        returned = {value for values in job.outcome.seen.values() for value in values}
        for key, writes in runs.items():
            if max(writes, key=lambda write: write.token).value not in returned:
                found.append(f"a store that obeys tokens holds another value for {key}")
    return found


def _check_growth(writers: list[Job], verdict: Verdict) -> None:
    """A job's tokens exceed those of every job that was answered before it was submitted."""
    answered = [job for job in writers if isinstance(job.outcome, Answered) and job.writes]
    answered.sort(key=lambda job: job.until, reverse=True)
    floor = -1
    for job in writers:
        while answered and answered[-1].until < job.submitted.time:
            floor = max(floor, *(write.token for write in answered.pop().writes))
        if any(write.token <= floor for write in job.writes):
            verdict.violated(Promise.EFFECTS, f"{job} had a token below an earlier job's")
