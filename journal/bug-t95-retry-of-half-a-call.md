# T95: a retry returns with half of a library's call done

**Found by** an independent tester. The retry of `zarr_array[:] = dask_array` left a chunk's old values, and that of `np.asarray(x, dtype="int16")` gave floats.

**Cause.** As for [T93](bug-t93-retried-icechunk-write.md). Besides, Zarr computes on another thread, whose stack does not show the call. And compiled code, which has no frame, calls `__array__` and then converts or writes the array.

**Fix.** The frames come from the error's traceback, which crosses threads. A call that began with `__array__` is refused, unless xarray's `values` or `to_numpy` made it.

**The same mistake elsewhere.** Two calls that read one failed persisted collection were given one error object, so the retry of the first gave the second's answer. Each now has its own.

**Cost.** The error of a plain `np.asarray(x)` can no longer be retried. That of `x.compute()` can.

**Tests.** `test_only_calls_that_are_known_to_be_complete_are_retried`, `test_two_readers_of_failed_data_each_get_their_own_answer`, and `tests/bugs/client/retry_of_a_librarys_call_returns_half_done.py`.
