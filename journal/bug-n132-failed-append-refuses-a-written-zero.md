# N132: a zero that a failed append wrote is refused

**Found by** an independent tester. It came with T153's fix, and was never released.

**How it shows.** A lazy append whose coordinate has a 0 fails. `open_zarr` then raises `UnfilledError`, so the old steps cannot be read either. And a one-dimensional variable is still refused after a region write, if that has a 0.

**Cause.** `unfilled._blank_steps` judges each step by itself. In one dimension that is each value, in a coordinate that xarray wrote at once too.

**Fix.** The appended dimension's coordinate is judged by whole cells, as before.

**Still open.** In any other array, a written step of only fill values cannot be told from an unwritten one, so it is refused until the record is removed, as the error advises. `test_a_written_step_of_fill_values_is_read` is expected to fail.

**Test.** `tests/bugs/writers/failed_append_refuses_a_written_zero.py`.
