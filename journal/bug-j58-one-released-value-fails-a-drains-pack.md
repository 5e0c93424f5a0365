# J58: a drain saved nothing while a user dropped futures

**Found by:** An independent tester.

**How it showed.** The only worker drained, with healthy storage. A user took five futures a second off a list. Every pack failed, and all 135 futures that were still held were lost.

**Cause.** All of a graph's values on a worker go into one pack, and a value that was released before the writer came to it failed the whole pack. So did one spilled value that could not be read back.

**Fix.** Such a value is left out, and the report says which (`runtime/checkpoints/packs.py`). The simulator's storage does the same. A pack that the grace cuts short still saves nothing.

**Test.** `tests/bugs/core/drain_saves_nothing_while_futures_are_dropped.py`, `drain_is_failed_by_one_damaged_value.py`, `tests/worker/test_packs.py` and `tests/sim/test_insurance.py`.

**Cost.** `Saved` has one more field.
