# J95: a restored state did not wait for its default mirror

**Found by:** An independent tester.

**How it showed.** A backup was put back in place, and the scheduler started before checkpoint storage was mounted. An `at_most_once` task ran twice, and the next start deleted a newer job's results.

**Cause.** A folder with its old inode passed for the original. And once the state had gone on, its own newer marks hid the mirror's.

**Fix.** No copy can keep a file's ctime, so the identity file and the logs show that they were put back (`identities.was_restored`). Such a state needs its mirror. And a start is refused if the mirror's own mark is of a step that the resumed state lacks, so nothing is deleted unasked.

Always waiting for the default mirror was weighed, but any trouble with checkpoint storage would then stop every restart. So a rollback of the whole file system, which keeps ctimes, still starts while the mirror is away, and may repeat a task.

**Test.** `tests/bugs/operating/old_state_without_its_default_mirror_repeats_a_task.py`.

**Cost.** After a `chown` or `chmod` of the state's files, the next start needs the default mirror too.
