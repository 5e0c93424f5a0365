# N46: a loop of persists that does not wait is not checkpointed

**Found by:** An independent tester.

**How it showed.** Sixty steps of `persist(wait=False)` were replayed from the first when both workers were replaced, despite `--checkpoint-dir`.

**Cause.** Each generation has released some chunks before it is complete, so `policy/generations.py` does not insure it. This is what is left of N11.

**Fix.** Open, and no fix has been tried. A round of saving would have to take the finished chunks of unfinished generations too.

**Test.** `tests/bugs/liveness/loop_that_does_not_wait_is_never_checkpointed.py`, expected to fail.

**Cost.** None that we know of.
