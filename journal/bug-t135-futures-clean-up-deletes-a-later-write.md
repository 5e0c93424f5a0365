# T135: a cancelled future's clean-up deletes a later write

**Found by:** An independent tester, trying to break T92's fix before it was released.

**How it showed.** `Future.cancel` returned, the script wrote a file, and the call's `except` block then deleted it.

**Cause.** T92's fix lets a cancelled run unwind, where af1c33f2 killed it. `Job.cancel` waits for that (T121), and `Future.cancel` does not.

**Fix.** `Future.cancel` waits too, as do an executor's `cancel`, `shutdown` and `map`, and joblib's abort (`client/futures/cancelling.py`). Whatever cancels many calls stops them all first, and waits once.

A loop of `Future.cancel` cannot do that. Each freed slot would start the next queued call, so the loop would wait for every one. So from its third cancellation, the calls that were pending as it began are paused, until 0.2 s pass without another. The scheduler says which of them are assigned, and the rest need no round trip. Later batches neither join a pause nor prolong it, so no loop can starve other calls.
A run that is over 0.25 s old is now interrupted at once, without that much grace again.

Waiting only at the script's next write was weighed, and not built: C code's writes cannot be seen.

**Cost.** A cancellation waits for its running call, for at most 7 s. A loop over 10,000 futures on 16 slots took 0.3 to 1.0 s, in four orders.

**Tests.** `test_cancelling_a_call_returns_once_it_has_unwound`, `test_a_loop_of_cancellations_does_not_start_each_call_in_turn`, and `tests/bugs/client/futures_clean_up_deletes_a_later_write.py`.
