# H83: a wide task stops all its capped user's work

**Found by:** An independent tester.

**How it showed.** A user with a cap of four slots had one long task, and one with `cores=4` that waited for it. Their trivial job was still waiting after 65 s, with seven of eight slots idle.

**Cause.** `blocks.fill` assigns nothing of a user's while `share.collector` is set, and `cores._choose_collectors` sets it at every tick, however long the running tasks last. By reading, that also stops the remaking of that user's datasets for other readers. Collecting needs a time limit.

**Fix.** Until the slots have all been collected, each graph may have one run besides those that are older than the wide task's wait. At first only a graph with no runs could, so the long task's own graph stood still.

**Test.** `tests/bugs/core/wide_task_stops_its_capped_user.py`.
