# T10: Parquet files with drawn names were stored twice

**Found by:** An independent tester.

**How it showed.** A death during `to_parquet`, with a uuid in `name_function`, doubled some rows.

**Cause.** Each run called the function again.

**Fix.** The client calls it once for each partition, and the task carries the name.

**Test.** In `tests/faults/test_lasting_writes.py`: `test_a_name_that_is_drawn_is_drawn_in_the_client`. In `tests/faults/test_remote_writers.py`: the writer `parquet, unique names`.

**Cost.** None.
