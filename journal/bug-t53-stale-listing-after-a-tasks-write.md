# T53: a read left out files that the analyst's own tasks had written to S3

**Found by:** An independent tester.

**How it showed.** In a loop over days, `read_csv` gave the first day's rows every day.

**Cause.** The fix of [T5](bug-t5-stale-listing-after-a-write.md) dropped fsspec's listings only around Dask's own writers, but any task may write.

**Fix.** The client drops them whenever a graph or a call ends. An executor does so before each batch of tasks that have inputs.

**Test.** `tests/bugs/writers/read_misses_files_that_tasks_wrote_to_s3.py`, and `test_a_task_lists_what_an_earlier_one_of_its_graph_wrote` in `tests/faults/test_remote_writers.py`.

**Cost.** Remote folders are listed again more often. To drop the listings takes a few microseconds.
