# J4: a finished job was ended to make room

**Found by:** An independent tester.

**How it showed.** With memory and spill disks full, one user's finished detached job was ended for another's new graph. A cap on memory did the same.

**Cause.** Both rules chose among all graphs. The simulator justified `NO_SPACE` and `OVER_CAP` for any graph.

**Fix.** Results that are on disk are first taken off the workers. Then only unfinished work is ended, and of a batch of futures only the unfinished calls. So that a cap still binds, a user whose finished data alone has been over it for 10 s has each new graph that holds values ended. The simulator rejects either ending for a graph that it has heard announced.

**Test.** In `tests/sim/test_keeping.py`: `test_a_full_cluster_ends_unfinished_work_first`, `test_a_cap_ends_no_finished_job`, `test_a_user_whose_finished_data_is_over_the_cap_can_add_no_more`. The script is in `tests/bugs/`.

**Cost.** Persisted data that fills a cluster now fails others' graphs, loudly, until its owner frees it or an administrator cancels it. A user can stay over a cap with what they finished within 10 s, or before it was set.

**What an independent tester found in the fix.** Futures whose lost values no longer fitted waited for ever, and now fail as unfinished ones do. And quick calls slipped past a cap, so a large result now fails its call while its user is stuck over one. Each has a script in `tests/bugs/operating/`.
