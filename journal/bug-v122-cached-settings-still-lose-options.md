# V122: cached settings still lose options

**Found by** an independent tester.

**How it showed.** The script changed cached settings that also held a `uuid4`, and tasks used the default. Without the id, so did three of a task's four threads.

**Promise.** The answer of a serial run (B1).

**Cause.** `_keeps_its_processs_own` leaves the getter's whole value to each process. And `cached_getters` amends only the first call's result, though threads can miss the cache together.

**In af1c33f2.** It has it too, as part of V109.

**Fix.** Every call that misses the cache gets the script's changes. Of settings with a random id, only that id stays each process's own.

**Test.** `tests/bugs/analyst/cached_settings_still_lose_options.py`.
