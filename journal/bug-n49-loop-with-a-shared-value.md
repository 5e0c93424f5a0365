# N49: a loop with a shared value keeps every step while one chunk lags

**Found by:** An independent tester.

**How it showed.** Thirty steps of a 20 MB array, whose chunks read one `delayed` number, held 1,500 MB and not 450.

**Cause.** Since the fix of J25, a graph with a shared value holds its inputs until it is complete, because a rollback could need them.

**Fix.** Open, and no fix has been tried. The holds go when a worker is full, and losing the inputs was worse. Each hold could end once no shared value links it to an unsafe output.

**Test.** `tests/bugs/liveness/loop_with_a_shared_number_keeps_every_step.py`, expected to fail.

**Cost.** None that we know of.
