# N108: keep_going fills the cluster with unreadable chunks, and loses its errors

**Found by:** An independent tester.

**How it showed.** A streaming job with `keep_going` multiplied 200 chunks by one mask, whose file was missing. It loaded chunks that nothing could read until memory and the spill disk were full, and 10 s later failed for want of room. The mask's error was never reported, and a retry was refused. Without `keep_going` it raised that error at once, and its retry succeeded.

**Cause.** Tasks whose readers all wait for a failed task are still run, and their values kept. `Cluster.fail` then keeps `setback.summary()` only for a graph that is suspended already, so `NO_SPACE` or `OVER_CAP` replaces the errors so far. `keeping.end_for_room` could suspend a graph that has failures, which would then make way.

**Fix.** A graph that has failures is suspended with them when it would be ended for room. It then makes way, as any suspended graph does.

**Test.** `tests/bugs/core/keep_going_fills_the_cluster_and_loses_its_errors.py`.
