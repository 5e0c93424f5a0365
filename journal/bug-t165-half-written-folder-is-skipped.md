# T165: a half-written folder is skipped

**Found by** an independent tester.

**How it showed.** A task did `if not exists(out): frame.to_parquet(out)` with a Dask frame, and its worker was killed midway. The next run skipped the folder, and the call returned with two of four parts. So it did with `to_npy_stack`, `tarfile.extractall`, and a folder that the task filled through `open`. A part that was open was set aside, and never made again or named. It breaks B1 and W8: a lost run's file ends complete, or the graph fails and names it. af1c33f2 has it too.

**Cause.** `Use.FOLDER` in `runtime/executor/begun.py` withdraws the guess for a missing path as soon as the task makes it a folder. Only the open part has a record, and that ends once it is set aside. This is from reading.

**Fix.** A folder that a run found missing keeps its guess for as long as the run is in code that a rerun would skip (`executor/guards.py`). That is read from the branches of the function that made the test, or of its two callers. It is looked at whenever the run uses a file, and ten times a second. `test_a_folder_is_unfinished_while_a_rerun_would_skip_the_work` has both kinds of test.
Keeping the guess until the run returns would refuse every `if not exists(out): mkdir(out)`, and all the tasks that share such a folder.

**Cost.** After `if exists(out): return`, a finished folder is refused if the run is lost before that function returns.

**Still open.** A test whose answer is kept in a variable, and a folder that is still empty, which may be a mere sign. `test_nor_is_it_whole_if_the_test_was_kept_in_a_variable` is expected to fail.

**Test.** `tests/bugs/writers/half_written_folder_is_skipped.py`.
