# T44: a task that follows a write sees the fence (partly open)

**Found by:** An independent tester.

**How it showed.** It counted five entries for four files. If it renamed the folder, the fence stayed in the published data.

**Cause.** A fence is a folder beside the files, and lasts as long as its graph.

**Fix.** In part: the client follows such a rename, and removes the fence where it is now.

**Still open.** It is seen by a listing. We tried putting each fence one folder up. A task that listed a Zarr store then saw it there, and any place on the same disk is in some folder. Nor can it go when the last write is done, since a lost value may have to be written again.

**Test.** In `tests/client/test_changed_targets.py`: `test_a_folder_that_a_task_renames_keeps_no_fence`. `tests/bugs/client/later_task_sees_the_fence.py` is expected to fail.

**Cost.** None that we know of.
