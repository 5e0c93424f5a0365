# N600: one death fails tasks that overwrite one file

**Found by** an independent tester.

**How it showed.** Tasks with large results each wrote one status file, and a death gave `FinishedRun`. That came with the first fix of V261.

**Cause.** A later task's write sealed the first one's log, though its result had one copy.

**Fix.** The file is superseded: see [the rule for running again](when-a-writer-runs-again.md).

**Cost.** The rerun must give the same result.

**Test.** `test_but_it_never_writes_over_what_has_come_since` in `tests/faults/test_repeating.py`.
