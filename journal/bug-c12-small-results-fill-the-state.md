# C12: one detached job's small results stopped the cluster for good

**Found by:** An independent tester.

**How it showed.** A confirmed job returned 140 MB in values of 3.5 kB, and the state's disk had 100 MB. The scheduler stood still, the job could not be cancelled, and a restart refused.

**Cause.** Small results go to the state's log. The fix of [C11](bug-c11-one-upload-stops-the-cluster.md) never leaves a confirmed job's data out, so they took the reserve too, and every snapshot had to hold them.

**Fix.** Snapshots come early when room is short, so that a job can use most of the disk. If its results still do not fit, an unfinished job fails, while the reserve is still there, and its files go with the next snapshot. That happens only if it has over 1 MB of them, and confirmed jobs' results come to half the reserve. Otherwise something else has filled the disk, and the job waits as before.

**Test.** `tests/bugs/operating/small_results_fill_the_states_disk_for_good.py`.

**Cost.** Such a job fails, where it could have finished if somebody had freed some room. A batch of futures that a detached job reads is never failed in this way, so it can still fill the disk.
