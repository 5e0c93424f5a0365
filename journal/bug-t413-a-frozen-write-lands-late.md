# T413: a frozen worker's write lands over a later job's

**Found by** an independent tester.

**How it showed.** `new` became `old` after both jobs had returned.

**Cause.** Only storage can revoke a descriptor, and nothing said that one was open.

**Fix.** An old file that is open for updating has a record, which matters if its run is given up. Whoever then finds or leaves it changed raises. On a machine's own disk a lease shows that nobody has it open any more, which ends the record. SQLite is exempt, since it writes only under its locks, and its readers open for writing.

**Cost.** Each such open waits for the scheduler. On shared storage, a file that was open on a dead worker must be vouched for once it changes. The script's own writes are not protected.

**Test.** `test_a_file_that_a_frozen_run_may_yet_update_is_not_updated_unsaid` in `tests/faults/test_repeating.py`.
