# N403: a scratch file in a loop is called contested

**Found by** an independent tester.

**How it showed.** One of two tasks raised `ContestedFile` at once, with no fault.

**Cause.** Any earlier read of the name made the next write an update.

**Fix.** A read is forgotten once the run has removed, moved or rewritten that name.

**Cost.** None.

**Test.** `test_tasks_take_turns_at_a_scratch_file_that_each_reads_and_removes` in `tests/faults/test_repeating.py`.
