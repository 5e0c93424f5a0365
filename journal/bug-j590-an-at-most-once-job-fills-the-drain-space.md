# J590: a job with an `at_most_once` task fills the drain space

**Found by:** An independent tester of the new drains. No release had it.

**How it showed.** A job with one small `at_most_once` task filled `--drain-space` with ordinary values. The next drain lost a dataset of 30% of the space.

**Cause.** Any value of such a job may be past making again, since the marked task may have removed its source. The new rule let those values use all the space, and then protected them as if that were certain.

**Fix.** They give way to a value that is certainly irreplaceable, but not to each other.

**Test.** `test_what_stands_beside_an_at_most_once_task_gives_way_to_kept_data`, in `tests/sim/test_drains.py`.
