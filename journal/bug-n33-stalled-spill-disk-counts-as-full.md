# N33: a spill disk that pauses for 25 s fails a graph for lack of room

**Found by:** An independent tester.

**How it showed.** On a cluster of one worker, the disk paused during a read, and then answered. The graph had ended with "there is no room".

**Cause.** Since the fix of H11, a spill to a stalled disk is reported as failed (`runtime/worker/store.py`), so the worker turns full.

**Fix.** Open, and no fix has been tried. A stall should only pause the worker. Undoing H11 would bring back waits with no end.

**Test.** `tests/bugs/liveness/short_spill_stall_fails_a_graph.py`, expected to fail.

**Cost.** None that we know of.
