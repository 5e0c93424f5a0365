# J502: killed scripts job lives on

**Found by:** An independent tester.

**How it showed.** I killed my script, but its job ran on long after the lease and wrote over the corrected rerun's file, because the script had used a `ProcessPoolExecutor`.

**Cause.** A forked child keeps the client's socket, `ClientSession.tick` looks at the process only once the link has gone, and a silent link is kept for ever.

**Fix.** A forked child drops its copy of the link at once. A fork by compiled code, which runs none of Python's hooks, still keeps it.

**Test.** `tests/net/test_forked_links.py`, and `tests/bugs/found_in_0_4/core/killed_scripts_job_lives_on_through_a_forked_pool.py`, run by hand.
