# K4: a failed write damaged a file that a rename cannot replace

**Found by:** The documents admitted it.

**How it showed.** A failing task left a skeleton in place of a file that had hard links, was open in the client, or was in a read-only folder.

**Cause.** The library was left to write it in place, with no protection.

**Fix.** A copy is kept, beside it or in the temporary folder, and is written back if the save fails or the client dies. That is not done when the client is adding through a handle of its own, which would go on from what it knew.

**Still open.** If the client's whole machine dies, nothing puts a copy back, nor the file that a `compute=False` skeleton displaced. A file that must keep its inode cannot be changed in one step. The skeleton could be made out of sight, but other schedulers and users' own code fill it at its path, so they would write into the previous file, or their work would be replaced. That was judged worse, and not built.

**Test.** In `tests/client/test_previous_files.py`: `test_a_file_that_is_written_in_place_is_put_back` and `test_a_file_in_a_read_only_folder_is_put_back`. `test_the_previous_file_stays_at_its_path_until_a_lazy_save_is_computed` is expected to fail.

**Cost.** Such a file is copied before each save.
