# J65: a drain saved nothing while a restarted scheduler waited for another worker

**Found by:** An independent tester, in a record of clients' requests.

**How it showed.** The scheduler's machine went down with a worker on it, and another worker was told to drain. That one was back in touch for the last 14 s of its grace, beside working storage, but a confirmed detached job was lost.

**Cause.** Until every worker had returned or run out of lease, the scheduler did nothing, though a save starts no task and announces nothing.

**Fix.** Meanwhile it still has draining workers that have returned save what cannot be made again (`machine.py`, `policy/replication.py`). Nothing is saved if the scheduler is away for the whole drain, since only it knows what is wanted and could record a pack.

**Test.** `tests/bugs/core/drain_saves_nothing_during_a_restart.py`.

**Cost.** Some of those values may have a copy on a worker that has yet to return.

**Again.** Another tester found that a draining worker saved only what it had made, and not its second copies of what the absent worker had. Those now become the main ones, as they do at other times (`drain_saves_no_second_copies_during_a_restart.py`).
