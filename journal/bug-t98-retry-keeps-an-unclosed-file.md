# T98: a retry kept a file that its task never closed

**Found** by an independent tester. A task with no `with` block raised after five of ten rows, and its retry skipped the file.

**Cause.** The finaliser closed the file once the traceback was dropped, with no exception in hand, and that counted as finishing it.

**Fix.** Nothing is finished once a run has raised. The same mistake hid in `open(p, "w").writelines(rows())`, whose file is closed as the stack unwinds, and in a last flush that fails. The first is known by the instruction that closed it being in the traceback, and the second by flushing before we close.

**Test.** `writers/job_retry_keeps_a_half_file.py`, `test_no_retry_skips_what_an_exception_cut_short` and the two tests after it. Scripts are in `tests/bugs/`, and tests in `tests/faults/test_left_files.py`.

**Cost.** A look at the stack for each file that is written.
