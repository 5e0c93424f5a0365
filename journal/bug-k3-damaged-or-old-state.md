# K3: a damaged, old or emptied state loses its confirmed jobs (partly open)

**Found by:** The documents admitted it.

**How it showed.** Three bad bytes in the snapshot, a missing log, an emptied folder and a restored copy each lost a confirmed job. With the cluster file restored too, see [J20](bug-j20-late-witness.md).

**Cause.** The state has one home. Workers hold values but no graphs, so there is nothing to catch up from.

**Fix.** Partly. Each snapshot has a spare copy, if there is room. A log that is missing or unreadable is done without, if the last mark shows that the snapshot has every step that was synced, as after a clean stop. A restore no longer costs the jobs confirmed since, or reuses their ids.

What was weighed for the rest, and why it was not built:

| Option | Why not |
|---|---|
| Keep the previous snapshot and its logs | It does what the spare does, but keeps ended graphs' data, and an upgrade cannot replay them |
| Resume an old copy, or a log up to its damage | It may lack a grant, and would give out fencing tokens again. That trades a loud loss for a silent wrong answer |
| Refuse to start | It brings nothing back, and a fresh start with the reason is what is promised. The files are kept in `set-aside/` |
| Write every step to a second folder | This would work, and is **the fix that is left to try**. It needs a setting for other storage, a second sync for each step, and fencing in two places |

So an emptied or restored folder, a damaged log of a running scheduler and a lost `about.json` still lose the jobs, loudly. A state that is put back with its cluster file may repeat an `at_most_once` task or a fencing token, until a witness dials.

**Test.** `test_a_stopped_state_outlasts_damage_to_its_snapshot_or_log`. What remains is `test_a_confirmed_job_outlasts_its_state_folder`, which is expected to fail.

**Cost.** Each snapshot is written twice, in the background, and takes twice the room.
