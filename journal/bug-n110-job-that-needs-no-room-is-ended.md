# N110: a colleague's kept results end a running job that needs no room

**Found by:** An independent tester.

**How it showed.** One user's finished futures filled the cluster. Another's job, a single running task that held nothing and returns a number, was failed 10 s later with "no room for the 808 MiB of job ...", which were the first user's bytes. As a future (`--future`), it was also interrupted in mid-write, as in T143.

**Cause.** `policy/limits.py`, `_relieve_full_cluster`, ends one of the graphs that may be ended every ten ticks, even one that holds nothing and has no task waiting for room. That frees nothing, so every running job goes in turn.

**Fix.** A graph that is executing, and holds under 1% of a worker's memory, is not ended for room.

**Test.** `tests/bugs/core/colleagues_results_end_a_job_that_needs_no_room.py`.
