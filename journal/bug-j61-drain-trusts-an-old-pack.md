# J61: a drain trusted a pack of any age

**Found by:** An independent tester.

**How it showed.** One drain saved some futures, the next worker restored them, and the old packs were purged. That worker then drained beside working storage, wrote nothing, and all were lost.

**Cause.** A value counted as saved until the scheduler restarted.

**Fix.** A draining worker looks at each older pack's index, and writes its values again if that has gone or is damaged (`policy/replication.py`, `safety/keeping.py`). The values' own bytes are not read. At first it wrote them again regardless. Another independent tester showed that this crowded out values that had no pack, and filled the storage.

**Test.** `tests/bugs/core/drain_is_failed_by_one_damaged_value.py --purged`, `small_storage_is_filled_by_rewriting.py`, `each_drain_leaves_another_pack.py` and `tests/sim/test_insurance.py`.

**Cost.** A drain that has one heir or none reads an index for each older pack. `Save` and `Saved` have one more field each.

**Again.** A third tester found two more ways to lose a drain's values. A purge that removed a graph's empty folder made every later save fail, since the folder was made only once: now each order to save makes it again, which costs a `mkdir` (`checkpoints/folders.py`). A fourth tester purged the cluster's own folder too (`purge_takes_the_clusters_folder.py`). Making that again was tried and undone, since a fifth tester's running task opened the new one before it was hidden (`remade_folder_is_open_to_a_task.py`). Instead the scheduler keeps a fresh file in it. A sixth showed that the folder's own time must be fresh too, and that a superseded scheduler must leave that file (`operating/purge_takes_a_marked_folder.py`). A folder that a resumed scheduler has had to make anew stays empty for a minute, so that the old one can still be moved back, as I13's script does. If it is removed all the same, saves fail until the scheduler is restarted, as on any broken storage. And packs from before a restart counted as none, so old and new values were written together and did not fit: now they are looked at like any other. `purged_folder_fails_every_drain.py` and `small_storage_is_filled_after_a_restart.py` show those.
