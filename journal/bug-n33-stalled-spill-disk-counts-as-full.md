# N33: a spill disk that pauses for 25 s fails a graph for lack of room

**Found by:** An independent tester.

**How it showed.** On a cluster of one worker, the disk paused during a read, and then answered. The graph had ended with "there is no room".

**Cause.** Since the fix of H11, a spill to a stalled disk was reported as failed (`runtime/worker/store.py`), so the worker turned full.

**Fix.** The spill waits, so the worker only pauses. It fails when the disk's values count as lost: after three leases, and at least 45 s. A write that hangs now has as long, where it had 30 s.

**Test.** `test_nothing_is_lost_if_the_disk_comes_back`, which used to assert the failure, and `tests/bugs/liveness/short_spill_stall_fails_a_graph.py`.

**Cost.** While a spill waits, no executor is stopped for memory, as during any spill. A disk that hangs for longer than those 45 s still counts as full.
