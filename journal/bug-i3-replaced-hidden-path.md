# I3: a restart uncovered a group-readable administrator's file

**Found by:** An independent tester.

**How it showed.** After `chmod 640` and a restart, tasks could open the file from then on. So they could any hidden path that was made later, or again.

**Cause.** A mount lasts only as long as the file that it is on. The scheduler replaced the file, and no worker noticed.

**Fix.** The scheduler tightens the file's mode and writes it in place. Workers note each protected path's inode and birth time, look twice a second, and replace their executors when one is new (`guarding.py`).

**Test.** In `tests/cli/test_cli_protected_paths.py`: `test_a_hidden_path_that_is_made_later_or_again_is_hidden`, and I2's test.

**Cost.** Two system calls for each protected path and issued file, twice a second, on every worker. A path that is replaced is open for about a second.
