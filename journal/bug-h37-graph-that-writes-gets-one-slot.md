# H37: a graph that ended in a write got one slot of six

**Found by:** An independent tester.

**How it showed.** Beside an equal user's long tasks, a graph of long tasks that ended in `to_zarr` never got a second slot.

**Cause.** The fix of H17 left out every graph with side effects, in case their limit was what held it back.

**Fix.** It is left out only while that limit does hold it back, and no more slots are freed than the limit would let it use.

**Test.** `tests/bugs/core/graph_that_writes_gets_one_slot.py`.

**Cost.** None that we know of.
