# N402: tasks that share a new folder raise after a death

**Found by** an independent tester.

**How it showed.** The manual's own example raised `UnfinishedFile` for whole files.

**Cause.** As in T402: a neighbour's file was missing from the folder's list.

**Fix.** See [T402](bug-t402-rows-doubled-beside-a-log.md).

**Cost.** See there.

**Test.** `test_a_new_folder_is_undone_though_it_has_a_log_and_others_files` in `tests/faults/test_repeating.py`.
