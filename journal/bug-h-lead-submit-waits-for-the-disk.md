# A detached `submit` hung if the state's disk failed as its job began

**Found by:** An independent tester, as a lead from reading the code.

**How it showed.** The disk failed between the sync of the graph and that of its start. `submit` then waited without a word or a limit.

**Cause.** While the scheduler stands still it refuses new jobs out of turn, but this one had begun.

**Fix.** It must still wait: it may be running, so it cannot be refused, and it is not saved, so it cannot be confirmed. That is as in an outage, so now it says why, and raises `GraphLost` after `outage_timeout`, with the job's id.

**Test.** `test_a_submission_says_so_if_the_disk_fails_as_its_job_begins`.

**Cost.** None that we know of.

**A test that forgot this.** `test_jobs_confirmed_between_spells_of_a_full_disk_all_survive` once timed out in CI. It kept the disk full until five submissions had been refused, but the disk had filled just as all three of its clients had begun a job. They share syncs, so they tend to move in step. All three waited, as they must, and nobody was left to be refused. Holding the three at that point fails the old test in the same way on earlier code. The test now has a fourth client submit if, and only if, all three have said that they wait. Its limits and checks are the same.

Beside it, `test_every_living_graph_is_saved_again_once_the_disk_works[filed]` failed once under load. It fails the disk by limiting files to less than the log's length, but the restarted scheduler's first snapshot had just begun a short log, so the disk did not fail. It now waits for that snapshot before it makes the log long.
