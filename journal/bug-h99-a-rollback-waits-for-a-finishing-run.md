# H99: after a long rollback, a graph waits for a finishing run

**Found by:** The soak, at seed -4664, after 37 million transitions.

**How it showed.** Slots idled beside a graph's ready tasks until one of its cancelled runs had ended.

**Cause.** `stopping.hold_back` ignores a worker's list of the runs that go on if it comes while the rollback is still being walked. The whole graph then waits, as before H78's fix.

**Fix.** The list is kept, and applied when the walk ends.

**Test.** `tests/sim/test_old_seeds.py`.
