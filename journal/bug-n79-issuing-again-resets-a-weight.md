# N79: issuing an analyst's file again reset their weight

**Found by:** An independent tester.

**How it showed.** `user add NAME`, which the documents advise after a catch-up, silently put the weight back to 1.

**Cause.** `--weight` had that default, and was always set.

**Fix.** Without it a listed analyst keeps their weight, as they keep their caps.

**Test.** `tests/bugs/operating/issuing_again_resets_a_weight.py`.

**Cost.** To go back to 1, say `--weight 1`.
