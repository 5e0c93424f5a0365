# H94: on a full cluster, one user's new jobs keep others' waiting

**Found by:** An independent tester, with `tests/outside` on a cluster that datasets had filled (seed 104).

**How it showed.** One user's script went on to its next read whenever one was refused for room. Meanwhile two other users' reads neither ran nor failed, for the 100 s that the run had left.

**Cause.** `limits._relieve_full_cluster` ends one job every ten ticks, and takes it from the user who holds most. Her new job holds nothing, so ending it frees nothing, and the others' turn never comes.

**Fix.** After three endings that free nothing, all the jobs that wait for room are ended. So each has its error within 40 s. Ending them all at once was not chosen: the first error often ends the script whose data fills the cluster, and the others then run.

**Test.** `tests/bugs/liveness/resubmitting_user_shields_others_jobs.py`.
