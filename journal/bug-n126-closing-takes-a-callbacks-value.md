# N126: closing takes a value from its callback

**Found by:** An independent tester.

**How it showed.** Fired calls had callbacks that saved their results. The client's `with` block waited for the calls, but each callback's `result()` raised `FutureCancelled`, which is only logged. Small results were saved.

**Cause.** `Chores.finish` waits for due callbacks only at exit. An explicit `close` frees held values first.

**Fix.** Closing waits for the callbacks that are due, unless one of them closes. A callback may be waiting for the closer, so an explicit `close` gives up once a single one has taken a minute.

**Test.** `tests/bugs/client/closing_takes_a_value_from_its_callback.py`.

**Cost.** `close` takes as long as those callbacks.
