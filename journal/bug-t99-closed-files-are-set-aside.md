# T99: whole, closed files were set aside

**Found** by an independent tester. A task closed each output and moved its input away. After a death the outputs were renamed, and the rerun returned without them.

**Cause.** h5py closes a file with the last of its objects, and we watched only the first. A file that an exception closed stayed open in our books, even if the task caught it.

**Fix.** Whenever an h5py object goes, we ask the system whether its file is still open. A file that an exception closed may or may not be whole, so it is set aside only if that very exception ends the run. Otherwise it stays, and a rerun must write it again or fail.

**Test.** `writers/closed_files_are_set_aside.py`, and `test_a_file_that_a_caught_exception_closed_is_kept_and_named`. Scripts are in `tests/bugs/`, and tests in `tests/faults/test_left_files.py`.

**Cost.** A task that ends its `with` block by an exception on purpose, is lost later, and then skips the file, fails though the file is whole.
