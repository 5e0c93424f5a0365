# T116: half files of programs, C code, appends and buckets were skipped

**Found** by the audit of af1c33f2, whose tester reproduced it. `if not exists(out): write(out)` returned half its lines after a death, if a subprocess wrote them, or a header was closed first.

**Cause.** Only files that were opened through our hooks had records, and a closed file counted as whole.

**Fix.** A task that skips what exists must first look. So a path that it finds missing, gives to a program or creates with `os.open` gets a record as a guess. A file that the run has been appending to stays unfinished until it begins another. fsspec's files and remote Zarr stores get records too. None of these is ever moved: a later run that meets one must write it again, or fail. [The design](begun-files.md) has what was tried, and what still escapes.

**Test.** `isolation/rerun_takes_unrecorded_half_file.py`, `test_skipping_what_was_written_out_of_sight_is_an_error` and `test_a_retry_does_not_skip_what_is_half_written_in_a_bucket`. Scripts are in `tests/bugs/`, and tests in `tests/faults/test_left_files.py`.

**Cost.** `os.stat` has a wrapper, and each miss by a task's own code sends a message, with no wait. A whole file can be refused, if its run was lost before we saw it move on.

**Open.** A header that is closed, and lost before its first row is appended, looks just like a finished file (`--header`, and `test_skipping_a_closed_header_is_an_error`). We built a search of the task's bytecode for a later call that appends to that path. It passed, but missed any path that is worked out afresh, and reading a frame's variables caused [V80](bug-v80-closing-clears-locals.md), so it was withdrawn. Holding every closed file until its run returns would refuse each rerun that skips the files it had finished.

No rule can do better there. Up to its loss, such a run does just what one does whose file is finished, and both reruns only test the path. One must succeed, and the other not.

**After a listing.** Once a task's own code has listed a folder, a thread looks ten times a second at what the run's processes have open for writing (`executor/sightings.py`). A new file there that the listing would match becomes a guess. Unlike `inotify`, that says who wrote it. `test_a_listing_does_not_excuse_what_was_long_open` shows it.
It costs a second listing of a run's first 32 folders, and at most 1% of a core. Logs that are appended to and hidden files are left out.

A run that is lost before the first look, or whose C code holds the interpreter's lock throughout, is still missed: `test_skipping_by_a_listing_what_c_code_wrote_is_an_error` is an expected failure. So is a task that goes by a database.
