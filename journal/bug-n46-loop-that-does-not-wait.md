# N46: a loop of persists that does not wait is not checkpointed

**Found by:** An independent tester.

**How it showed.** Sixty steps of `persist(wait=False)` were replayed from the first when both workers were replaced, despite `--checkpoint-dir`.

**Cause.** Each generation has released some chunks before it is complete, so `policy/generations.py` does not insure it. This is what is left of N11.

**Fix.** A round of saving takes whatever is live of every generation that is linked to the loop, finished or not, which together is a cut. A generation that has released chunks can now begin one. It still gets no extra backups on workers, so without `--checkpoint-dir` only its two copies protect such a loop.

**Test.** `tests/bugs/liveness/loop_that_does_not_wait_is_never_checkpointed.py`.

**Cost.** Such loops now write to checkpoint storage.
