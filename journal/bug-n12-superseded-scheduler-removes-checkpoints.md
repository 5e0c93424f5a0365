# N12: a superseded scheduler removed its successor's checkpoint folder

**Found by:** An independent tester.

**How it showed.** A frozen scheduler woke after a failover, and no checkpoint reached storage from then on.

**Cause.** It removed the cluster's empty folder on its way out, as in [I2](bug-i2-restart-uncovers-checkpoints.md).

**Fix.** Only a scheduler with no state removes it, and only if the cluster file names no later epoch.

**Test.** `tests/bugs/operating/superseded_scheduler_removes_checkpoint_folder.py`, and I2's test.

**Cost.** An empty folder stays in `--checkpoint-dir`.
