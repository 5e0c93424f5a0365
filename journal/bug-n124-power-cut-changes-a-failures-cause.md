# N124: a power cut changes a failing graph's error

**Found by:** The soak, at seed -932.

**How it showed.** A graph had failed for a crashing task, and its other runs were left to finish. After a power cut it blamed an `at_most_once` task instead.

**Cause.** `stopping.let_finish` released the graph's values before its failure was on disk.

**Fix.** That step is synced first.

**Test.** `tests/sim/test_old_seeds.py`.
