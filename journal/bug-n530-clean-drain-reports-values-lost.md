# N530: clean drain reports values lost

**Found by:** An independent tester.

**How it showed.** After a drain that saved everything, `tidegraph status` counts the saved values under "values lost".

**Cause.** `repair.review` calls `_record_loss` before `lose` finds the pack.

**Open.**

**Script.** `tests/bugs/found_in_0_4/operator/clean_drain_reports_its_values_lost.py`, run by hand.
