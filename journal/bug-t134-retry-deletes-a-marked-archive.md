# T134: a retry deleted an archive whose inputs were marked as done

**Found** by an independent tester, against the fix of [T124](bug-t124-retry-deletes-an-appended-file.md). The task left a marker for each input, and removed none. Its retry returned two days of six.

**Cause.** A file that mode `a` creates counted as new, and so as repeatable.

**Fix.** Such a file of h5py, netCDF4 or PyTables is never set aside, since its task may count on what it has added so far.

**Test.** `tests/bugs/writers/retry_deletes_what_is_marked_done.py`, and `test_a_new_file_that_is_open_for_adding_is_kept_and_named`.

**Cost.** A task that skips such a file after a lost run now fails and names it, where it used to write it again. Mode `w` is as before.
