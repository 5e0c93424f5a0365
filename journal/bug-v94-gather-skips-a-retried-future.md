# V94: gather skips a future that is being retried

**Found by:** An independent tester.

**How it showed.** A done callback retried a failed future while the script waited. `gather(errors="skip")` returned without its value, though the retry was running and succeeded. `wait` returned with it still pending.

**Cause.** `as_settled` gives each call once, and `results` and `wait` do not look again. A revived call has no outcome, which `results` takes for a failure.

**Fix.** `results`, `wait` and `Future.exception` look again whenever a call has been retried or given back its value meanwhile. One whose retry comes only after all have ended is still reported as failed, as it then was.

**Test.** `tests/bugs/client/gather_skips_a_future_that_is_being_retried.py`.

**Cost.** None.
