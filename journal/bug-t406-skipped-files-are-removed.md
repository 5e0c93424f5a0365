# T406: a rerun skips files, which are then removed

**Found by** an independent tester.

**How it showed.** A task that skipped by a database from its module's setup, or by `functools.cache`, succeeded without its files.

**Cause.** Debts were forgiven unless the rerun was seen to hear from outside. Memory and open descriptors were not seen.

**Fix.** No debt is forgiven. Open descriptors count as hearing, which now only decides whether an appended file must begin as before.

**Cost.** Results with random names, and reports that only a failed try writes, fail the rerun unless they are kept.

**Test.** `test_a_file_that_a_rerun_skips_by_its_memory_stays` in `tests/faults/test_repeating.py`.
