# N146: a full cluster ends jobs that would have run

**Found by:** An independent tester.

**How it showed.** One user held the most data, and another's unfinished job filled the cluster. The first had four tiny jobs waiting. After 40 s every user's job was ended, including a third user's sum of two numbers. On c04b055d that sum ran once the large job had been ended.

**Promise.** B4.

**Cause.** H94's fix ends all graphs after three endings that free nothing. It does not first try one that holds real room.

**In af1c33f2.** Not known. The case passes on c04b055d.

**Fix.** A job that holds room is ended before the rest are refused.

**Test.** `tests/bugs/liveness/full_cluster_ends_jobs_that_would_run.py`.
