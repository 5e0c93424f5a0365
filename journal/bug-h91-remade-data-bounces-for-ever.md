# H91: remaking persisted data bounces between nearly full workers for ever

**Found by:** An independent tester, with `tests/outside` on a cluster that datasets had filled (seed 104).

**How it showed.** After two kills, four tasks of two persisted graphs were each handed back over 100 times. Three calls were still waiting 100 s after the last fault. One was another user's unrelated job, whose ready tasks were not assigned meanwhile.

**Cause.** A worker with a full spill disk calls itself full while a task's inputs would take it past 80%, and is active again once it has handed the task back. `reports._count_lack_of_room` ends that after ten returns, but only if `keeping.may_be_ended(g)`, which is false for data that was reported done. `limits._relieve_full_cluster` would end its readers, but needs ten ticks with no active worker.

**Fix.** After ten returns, the graphs that wait for such data fail for want of room. The data is kept, and its remaking rests for a lease before each further try, so that others can use the workers.

A detached job whose unsaved results are being made again is kept too. Its collector is told that there is no room, and may try again with `Client.job` (`tests/bugs/liveness/collector_waits_for_room_for_ever.py`).

**Test.** `tests/bugs/liveness/remaking_persisted_data_bounces_for_ever.py`.
