# V98: Ctrl-C drops a future from as_completed

**Found by:** An independent tester.

**How it showed.** Ctrl-C interrupted `as_completed(with_results=True)` while it fetched a value. The loop was taken up again, and ended after three of four futures.

**Cause.** `as_completed._give` takes the future off its list before it waits for the seal or the value, and does not put it back.

**Fix.** A future is put back if it is interrupted before it is given, or its seal times out. So are those that `next_batch` had collected, if it raises.

**Test.** `tests/bugs/client/interrupt_drops_a_future_from_as_completed.py`.

**Cost.** None.
