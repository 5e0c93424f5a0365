# T165: a half-written folder is skipped

**Found by** an independent tester.

**How it showed.** A task did `if not exists(out): frame.to_parquet(out)` with a Dask frame, and its worker was killed midway. The next run skipped the folder, and the call returned with two of four parts. So it did with `to_npy_stack`, `tarfile.extractall`, and a folder that the task filled through `open`. A part that was open was set aside, and never made again or named. It breaks B1 and W8: a lost run's file ends complete, or the graph fails and names it. af1c33f2 has it too.

**Cause.** `Use.FOLDER` in `runtime/executor/begun.py` withdraws the guess for a missing path as soon as the task makes it a folder. Only the open part has a record, and that ends once it is set aside. This is from reading.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/writers/half_written_folder_is_skipped.py`.
