# J67: a loop's next step deleted the pack that a drain had saved for it

**Found by:** An independent tester, from another's reading of the code.

**How it showed.** In `x = step(x).persist()`, one attempt to save `x` failed. Later its only worker drained, saved it, and went silent. The loop took its next step and dropped `x`, whose packs were then deleted, and the step failed.

**Cause.** A generation whose save had failed was marked to lose all its packs once it was retired, whoever had written them since.

**Fix.** Those of values that a reader still claims are kept (`policy/generations.py`).

**Test.** `tests/bugs/core/next_step_deletes_a_drains_pack.py`.

**Cost.** None that we know of.
