# H55: closing thousands of readers of one future stalled the scheduler

**Found by:** An independent tester.

**How it showed.** A client with 4,000 graphs that read one dropped `at_most_once` future closed, and another user's call took 4 s.

**Cause.** As each graph went, every other reader was looked at, to see whether the future could be freed.

**Fix.** The search ends as soon as the readers seen need all that might be freed (`safety/imports.py`).

**Test.** `test_one_reader_is_enough_to_keep_a_dropped_call`. The tester's script takes minutes, and was run by hand.

**Cost.** None that we know of.
