# K4: a failed write damaged a file that a rename cannot replace

**Found by:** The documents admitted it.

**How it showed.** A failing task left a skeleton in place of a file that had hard links, was open in the client, or was in a read-only folder.

**Cause.** The library was left to write it in place, with no protection.

**Fix.** A copy is kept, beside it or in the temporary folder, and is written back if the save fails or the client dies. That is not done when the client is adding through a handle of its own, which would go on from what it knew.

If the client's whole machine dies, the next client to open or save the file puts back what a `compute=False` skeleton displaced. A notice beside the file proves that the skeleton is untouched, and says whose it is. That process is known to have died if it was on this machine, or else after two minutes in which it has not touched the notice.

**Still open.** Until then the path holds the skeleton. We tried keeping it out of sight, with the previous file at its path. Dask's threads fill a skeleton by its path, so the save then wrote its values under the previous file's coordinates, with no error. The path must hold the skeleton while its maker lives and the old file once it has died, and only another party can make that change.

Nor is the copy of a file that is written in place put back. Nothing can prove that what is at the path is half written, and not somebody's later work, and a writer that only seems dead would go on writing into the restored file.
But it is no longer read in silence. Such a write has a notice too, and if its writer has died and the file has not changed since, a client that opens it or adds to it raises, and names the copy. Other programs cannot be told, and a read-only folder can hold no notice.

**Test.** In `tests/client/test_previous_files.py`: `test_a_file_that_is_written_in_place_is_put_back` and `test_a_file_in_a_read_only_folder_is_put_back`. `test_the_previous_file_stays_at_its_path_until_a_lazy_save_is_computed` is expected to fail. In `tests/client/test_changed_targets.py`: `test_the_next_client_puts_back_what_a_dead_machine_displaced` and `test_a_file_that_a_dead_machine_was_writing_in_place_is_refused`. `test_another_program_reads_no_half_written_file` is expected to fail.

**Cost.** Such a file is copied before each save, and its notice is synced.
