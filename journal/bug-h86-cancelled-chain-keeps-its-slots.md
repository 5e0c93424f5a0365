# H86: a cancelled chain of persisted steps keeps its slots

**Found by** an independent tester. It was never released.

**How it showed.** After `x = persist(a, wait=False)` and `x = persist(f(x), wait=False)`, `client.cancel(x)` leaves the first step's tasks in their slots. The script has no handle to stop them with, short of closing its client.

**Cause.** Since T131's fix the first graph counts as let go, and cancelling its last reader does not change that.

**Still open.** No fix has been tried.

**Test.** `tests/bugs/writers/cancelled_chain_keeps_its_slots.py`.

**Fix.** Cancelling the last reader of dropped data cancels that too.
