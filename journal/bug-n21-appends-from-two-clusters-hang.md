# N21: Parquet appends from two clusters waited for each other

**Found by:** An independent tester, by reading. [Turns](turns.md) caused it.

**How it showed.** Neither call ever returned.

**Cause.** Between clusters the older claim waits in place, and the younger withdraws. An older one waited for a call's claim, and that call's graph, being younger still, waited for the older one.

**Fix.** A claim that meets a rival makes the claims that enclose it pass for the oldest. Whoever waits in place looks again at each poll, and withdraws.

**Test.** `test_a_call_is_not_kept_waiting_by_one_who_waits_for_it` in `tests/faults/test_turns.py`, and `tests/bugs/writers/appends_from_two_clusters_deadlock.py`.

**Cost.** The one who withdraws may be overtaken by a later writer of another cluster.
