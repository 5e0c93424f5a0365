# J101: another user's spilling discards a failed job's `at_most_once` results

**Found by:** An independent tester.

**How it showed.** A failed job's receipt of a few bytes went with its 160 MB of other values, so its retry was refused.

**Cause.** `free_room` gave up every value of a suspended graph without asking `keeping`.

**Fix.** It keeps those for which `keeping.is_irreplaceable` holds: results of writes and `at_most_once` tasks, and outputs that have been read.

**Test.** `tests/bugs/core/spilling_discards_a_failed_jobs_receipts.py`.

**Cost.** Those take room until the job is retried, cancelled or expires.
