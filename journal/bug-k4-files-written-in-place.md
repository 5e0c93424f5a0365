# K4: a failed write damaged a file that a rename cannot replace

**Found by:** The documents admitted it.

**How it showed.** A failing task left a skeleton in place of a file that had hard links, was open in the client, or was in a read-only folder.

**Cause.** The library was left to write it in place, with no protection.

**Fix.** A copy is kept, beside it or in the temporary folder, and is written back if the save fails or the client dies. That is not done when the client is adding through a handle of its own, which would go on from what it knew.

If the client's whole machine dies, the next client to open or save the file puts back what a `compute=False` skeleton displaced. A notice beside the file proves that the skeleton is untouched, and says whose it is. That process is known to have died if it was on this machine, or else after two minutes in which it has not touched the notice.

**A limit, and not a fix.** Until then the path holds the skeleton. That is what a serial run leaves if its machine dies at the same line, except that it has destroyed the previous file too. No system can do better without breaking right programs:

- `compute=False` is a way to lay a file out for something else to fill by its path: Dask's threads, `netCDF4`, or an MPI program. We tried keeping the skeleton out of sight, and those then wrote their values under the previous file's coordinates, with no error. A draft that the graph's last task renames has the same fault for all but Dask. Nothing at the call says which use follows.
- So the path must hold the skeleton while its maker lives, and the old file from the instant that it dies. Only another party could make that change, and none can tell a death from a pause at once.
- A file with hard links, an open handle or a read-only folder can only be written in place, and no file system call does that atomically. Refusing would refuse saves that work serially. Other programs cannot be made to raise, and a read-only folder can hold no notice.

Nor is the copy of a file that is written in place put back. Nothing can prove that what is at the path is half written, and not somebody's later work, and a writer that only seems dead would go on writing into the restored file.
But it is no longer read in silence. Such a write has a notice too, and if its writer has died and the file has not changed since, a client that opens it or adds to it raises, and names the copy. Other programs cannot be told, and a read-only folder can hold no notice.

**Test.** In `tests/client/test_previous_files.py`: `test_a_file_that_is_written_in_place_is_put_back` and `test_a_file_in_a_read_only_folder_is_put_back`. `test_another_program_fills_a_lazy_saves_skeleton_and_not_the_previous_file` is the right program that a draft would break. In `tests/client/test_changed_targets.py`: `test_the_next_client_puts_back_what_a_dead_machine_displaced` and `test_a_file_that_a_dead_machine_was_writing_in_place_is_refused`. `test_a_dead_machine_leaves_a_copy_of_what_it_was_writing_in_place` shows that nothing is lost.

**Cost.** Such a file is copied before each save, and its notice is synced.
