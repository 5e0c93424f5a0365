# K3: a damaged, old or emptied state loses its confirmed jobs (a limit without a second place)

**Found by:** The documents admitted it.

**How it showed.** Three bad bytes in the snapshot, a missing log, an emptied folder and a restored copy each lost a confirmed job. With the cluster file restored too, see [J20](bug-j20-late-witness.md).

**Cause.** The state had one home. Workers hold values but no graphs, so there was nothing to catch up from.

**Fix.** Each snapshot has a spare copy, if there is room. A log that is missing or unreadable is done without, if the last mark shows that the snapshot has every step that was synced. A restore no longer costs the jobs confirmed since, or reuses their ids.

With `--state-mirror`, each step, snapshot and saved result also goes to a second folder before it counts as durable (`state/mirror.py`). So does the mark, which exposes a state that was put back with its cluster file. A state that is empty, damaged or old is replaced by the mirror's copy, if that passes the same checks. Single damaged files are mended from it too. A successor renames the mirror's folder before reading it, and a predecessor looks for that after each sync.

**After testing the fix.** An independent tester found seven gaps, whose scripts are under `K3-mirror` in `tests/bugs/cases.toml`.

- An old state that lacked only unmarked steps passed for current, and the mirror was deleted. A mirror with a longer log is now loaded too, and wins if it has more steps.
- A scheduler that stopped for a read-only disk had already disowned the mirror. That now comes last.
- A list of users that was put back revoked everyone added since. It is now mirrored, and catches up (`state/roster.py`).
- A mirror that was mounted late was deleted. Its mount is now remembered like the state's, and a copy of an earlier state is set aside.
- The whole of the given folder was hidden from tasks, a hung one held executors up, and a former one was uncovered. Only the cluster's own part is now hidden, in the manner of former checkpoint storage, and the last eight are remembered.

**A full state disk.** The mirror only copied the state, so when the state's disk filled, a healthy mirror was disowned, and graphs that had no room were in neither (`K3-full`). Now the mirror stands in. No step is taken until a snapshot in its folder has succeeded, so no graph is unsaved even for a moment. The state's own folder is then emptied. A start that has no room to catch up carries on in the mirror, and results go there too. The state moves back once there is ample room, or if the mirror fails in its turn. `tests/faults/test_mirror_stands_in.py` shows each. Three runs of two minutes, with the disk filled and freed and the scheduler killed or stopped at random, lost none of 2,700 graphs and repeated no task.

**What that left.** The state does not move while there is a detached job. A disk that fails then loses nothing, since work waits. But a graph that it has no room for is left unsaved, and a restart fails it loudly. The first version moved in that case too, and was taken back: one analyst's large graph would leave everybody's confirmed jobs with one copy. Having both needs logs and snapshots that differ between the two folders, which was not built. `test_a_graph_that_is_too_large_outlasts_a_restart_beside_a_detached_job` is expected to fail.

A scheduler that is given no second place has nothing to catch up from, and no fix is possible once its only copy has gone. The mirror is not on by default, since no other storage is known to be there: a folder beside the state shares its disk and its backups, and checkpoint storage may hang, which must not stop the scheduler. These were weighed too:

| Option | Why not |
|---|---|
| Keep the previous snapshot and its logs | It does what the spare does, but keeps ended graphs' data, and an upgrade cannot replay them |
| Resume an old copy, or a log up to its damage | It may lack a grant, and would give out fencing tokens again. That trades a loud loss for a silent wrong answer |
| Refuse to start | It brings nothing back, and a fresh start with the reason is what is promised. The files are kept in `set-aside/` |

**Test.** `tests/faults/test_state_mirror.py` and `test_a_stopped_state_outlasts_damage_to_its_snapshot_or_log`. What remains is `test_a_confirmed_job_outlasts_its_state_folder`, which has no mirror and is expected to fail.

**Cost.** Each snapshot is written twice, in the background. A mirror adds a sync to each step that is waited for, doubles the room, and makes a start copy the snapshot. One that hangs stops the scheduler, as the state's own disk does. While one is failing, jobs are confirmed with one copy, and `status` says so. So it is while one stands in, and each move pauses work for a snapshot.

**How it ended.** By [one rule](missing-never-means-empty.md). The state is mirrored into `--checkpoint-dir` by default. A `--state-dir` that is missing or old is waited for. A graph that is too large for the state's disk, beside a detached job, is filed in a `--state-mirror` alone. A destroyed only copy is a limit, and so is a restart before that filing, which fails the graph with an error.
