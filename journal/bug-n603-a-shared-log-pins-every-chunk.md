# N603: a shared log keeps every chunk twice

**Found by** an independent tester.

**How it showed.** With no fault, the job ran out of room. That came with the first fix of V261.

**Cause.** An append made a run one that could not be repeated, so its result was pinned.

**Fix.** A finished run's appends are superseded, so a large result needs no pin.

**Cost.** The rerun may not read that log.

**Test.** `test_it_still_finds_the_log_that_it_had_added_to_but_may_not_read_it` in `tests/faults/test_repeating.py`.
