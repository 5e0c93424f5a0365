# T44: a task that follows a write sees the fence (partly open)

**Found by:** An independent tester.

**How it showed.** It counted five entries for four files. If it renamed the folder, the fence stayed in the published data.

**Cause.** A fence is a folder beside the files, and lasts as long as its graph.

**Fix.** In part: the client follows such a rename, and removes the fence where it is now. And in an executor, `os.listdir` and `os.scandir` leave out the running graph's fence, and so do `pathlib`, `glob`, `shutil` and fsspec (`recipes/unlisted.py`). `os.rmdir` removes a folder that has nothing else, since an independent tester showed that it then failed (`emptied_folder_cannot_be_removed.py`).

**Still open.** It is seen by another program, by compiled code, and by a listing through a descriptor, which `shutil.rmtree` needs whole. We tried putting each fence one folder up. A task that listed a Zarr store then saw it there, and any place on the same disk is in some folder. Nor can it go when the last write is done, since a lost value may have to be written again.

**Test.** In `tests/client/test_changed_targets.py`: `test_a_folder_that_a_task_renames_keeps_no_fence`. `test_a_task_lists_no_fence_of_its_graph_and_may_remove_the_folder` is there too, and `test_a_program_that_a_task_runs_lists_no_fence`, which is expected to fail. The tester's script is `tests/bugs/client/later_task_sees_the_fence.py`.

**Cost.** A `stat` for each listing in a graph that writes.
