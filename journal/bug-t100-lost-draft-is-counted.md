# T100: a lost run's temporary file stayed among the outputs

**Found** by an independent tester. A draft from `mkstemp(dir="out", suffix=".csv")` outlived its worker, and `read_csv("out/*.csv")` counted it.

**Cause.** Every name from `tempfile` was taken for scratch.

**Fix.** Only those in the system's own temporary folder are. Any other is a new file from the moment it is made, whatever writes it, and so are the files in such a folder.

**Test.** `analyst/lost_runs_temporary_file_is_counted.py`, and `test_a_lost_runs_draft_is_taken_out_of_sight`. Scripts are in `tests/bugs/`, and tests in `tests/faults/test_left_files.py`.

**Cost.** Such a draft costs what any new file does. One that was closed, and not yet renamed, is whole and stays.
