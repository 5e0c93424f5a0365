# T24: writers kept yielding to each other

**Found by:** An independent tester.

**How it showed.** On slow storage, six clients of one Zarr store had not started after 100 s.

**Cause.** Whoever saw a rival withdrew and tried again, so each always saw one.

**Fix.** [The scheduler grants turns](turns.md) in the order of asking. Between clusters, only the younger of two withdraws.

**Test.** In `tests/faults/test_turns.py`: `test_those_who_wait_are_served_in_order`. The bug's script has the slow storage.

**Cost.** None.
