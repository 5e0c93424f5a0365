# H50: a future that was restored before it was reported never finished

**Found by:** An independent tester.

**How it showed.** A call's large result was saved to `--checkpoint-dir` while its second copy was on its way, and then its worker died. It was restored, and `result()` waited for ever.

**Cause.** Only a run reported a call, and a restored value has no second run.

**Fix.** A restored value of a call that has not been reported goes the way of a new one (`safety/storage.py`).

**Test.** `tests/bugs/core/restored_call_is_never_reported.py`, also with `--drain`.

**Cost.** None that we know of.
