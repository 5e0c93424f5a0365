# J126: a retry while storage is away loses an `at_most_once` result

**Found by:** A developer, from an independent tester's lead.

**How it showed.** A drain had saved a failed job's `at_most_once` result. The job was retried while no worker saw that storage. After two leases it failed for good, though the pack was intact. The task was not started twice.

**Cause.** `storage.give_up` keeps the pack only for persisted graphs and futures. Here it should suspend the job again.

**Fix.** Giving up an `at_most_once` result that may turn up suspends its job, and the result is still to be restored. That holds for one in a pack, and for one of a retried job whose holders are away. Each retry waits two leases anew for a pack.

**Test.** `tests/bugs/operating/storage_away_destroys_a_failed_jobs_result.py`, and `tests/sim/test_trials.py`.
