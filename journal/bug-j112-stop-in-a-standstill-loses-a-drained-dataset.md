# J112: stopping a scheduler that stands still loses what a drain saved

**Found by:** An independent tester.

**How it showed.** The state's disk filled. The operator drained the workers, which saved a dataset, and stopped the scheduler, which exited 0 with no warning. After room was made and the cluster started, the dataset raised `GraphLost`, though its pack was still there.

**Cause.** The steps that J98's fix takes for a drain are only in memory, though the default mirror has room. A restart does not look at packs that its state does not list.

**Fix.** [J102's](bug-j102-upgrade-loses-a-dataset.md). A scheduler that stands still renews no lease, so its draining workers save their kept values by themselves, and leave notes for the next. A drain's save now asks for a sync, or a scheduler with nothing else to record would not stand still (`--unnoticed`).

**Cost.** In a standstill, values are written both so and on the scheduler's orders.

**Test.** `tests/bugs/operating/stop_in_a_standstill_loses_a_drained_dataset.py`.
