# V122: cached settings still lose options

**Found by** an independent tester.

**How it showed.** The script changed cached settings that also held a `uuid4`, and tasks used the default. Without the id, so did three of a task's four threads.

**Promise.** The answer of a serial run (B1).

**Cause.** `_keeps_its_processs_own` leaves the getter's whole value to each process. And `cached_getters` amends only the first call's result, though threads can miss the cache together.

**In af1c33f2.** It has it too, as part of V109.

**Fix.** It is open.

**Test.** `tests/bugs/analyst/cached_settings_still_lose_options.py`.
