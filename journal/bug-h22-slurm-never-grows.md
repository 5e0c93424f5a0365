# H22: the Slurm fleet never grew for many small jobs

**Found by:** An independent tester.

**How it showed.** 120 queued calls got one batch job of four.

**Cause.** A graph that had started no task counted as no work.

**Fix.** It is taken to be like the median of the others.

**Test.** `test_graphs_that_have_not_begun_are_taken_to_be_like_the_others`, in `tests/deploy/test_slurm_planning.py`.

**Cost.** None that we know of.
