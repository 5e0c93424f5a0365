# T174: a run that starts as it is cancelled is killed without unwinding

**Found by** CI, once, under load: `test_a_loop_of_cancellations_does_not_start_each_call_in_turn`.

**How it showed.** A cancelled task had touched its file, and its `finally` never ran.

**Cause.** `Slot.interrupt` kills an executor that has no run in progress. It left the batch's first ticket in place, so that run could start between the look and the kill. It also killed a running executor whose pid the worker had yet to read.
Both were found by reading. CI kept no log that says which it met, or that it met either.

**Fix.** It takes back every ticket before it looks, and waits for the pid of an executor that has started a run.

**Cost.** None that we know of.

**Test.** `test_no_run_starts_between_an_interruption_and_its_kill` shows the first. The second has none.
