# H94: on a full cluster, one user's new jobs keep others' waiting

**Found by:** An independent tester, with `tests/outside` on a cluster that datasets had filled (seed 104).

**How it showed.** One user's script went on to its next read whenever one was refused for room. Meanwhile two other users' reads neither ran nor failed, for the 100 s that the run had left.

**Cause.** `limits._relieve_full_cluster` ends one job every ten ticks, and takes it from the user who holds most. Her new job holds nothing, so ending it frees nothing, and the others' turn never comes.

**Fix.** None yet.

**Test.** `tests/bugs/liveness/resubmitting_user_shields_others_jobs.py`.
