# T210: a folder that is emptied midway is filled in part

**Found by** an independent tester.

**How it showed.** Between a graph's two writes to a Zarr array, `find -delete` emptied the folder, and the metadata was put back. The call succeeded, and the array read `[0, 1]` for `[1, 1]`.

**Cause.** The fence lies [elsewhere](one-lasting-folder.md), and notices only another folder in the place of its own. That entry admits this cost, but the manual and the changelog do not.

**In 2cd11efb.** The fence went with the files, and the graph raised. So this is a regression from loud to silent. A serial run is silent too.

**Fix.** It is open. The graph's end could look for a file that it has committed in each folder.

**Test.** `test_a_folder_that_is_emptied_midway_is_not_filled_in_part`, in `tests/bugs/test_lasting_folder.py`.
