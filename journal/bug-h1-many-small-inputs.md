# H1: a task with many small inputs is never run and never failed

**Found by:** An independent tester.

**How it showed.** One task read 20,000 arrays of 50 kB on a worker of 2 GB. After 100 s there was no result and no error. The same bytes as 2,500 arrays of 400 kB went through.

**Cause.** Values under 64 kB are copied into the batch's message, so the worker passes its limit and kills the executor while that is still receiving. It has not yet taken a run, so there is no culprit and no strike, and the run is queued again (`runtime/worker/slot.py`, `core/worker/running.py`). This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/liveness/many_small_inputs_kill_the_executor_for_ever.py`, expected to fail.
