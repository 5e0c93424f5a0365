# H2: with full spill disks, a task is handed back for ever

**Found by:** An independent tester.

**How it showed.** Two workers of 1 GB each held 690 MB that they could not spill, and a task needed a chunk from each. It was handed back 90 times in 90 s, with every slot idle.

**Cause.** Wanting the remote chunk makes a worker full, and handing the task back makes it active again (`core/worker/memory.py`). The scheduler ends a graph only after ten ticks with no active worker, which never come (`policy/limits.py`). This was read from the code, and fits the trigger.

**Fix.** Not yet fixed, and no fix has been tried.

**Test.** `tests/bugs/liveness/full_spill_disk_worker_flaps_for_ever.py`, expected to fail.
