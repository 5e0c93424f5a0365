# T93: a retried `to_icechunk` commits without its data

**Found by** an independent tester. `client.retry(error)` returned for a failed `to_icechunk`, but the forked session was never merged. The next commit held -1 for 104 to 107.

**Cause.** `client/callers.py` judged only Dask's and xarray's frames. Any other was taken to have nothing left to do.

**Fix.** Every frame that the error ended is judged. It must be a listed function of Dask's or xarray's, a module that only hands a value on, or a function whose bytecode shows that the call was its last act. Anything else raises `CannotRetry`.
Telling a library's frames from the user's by their folder was considered and dropped: a lab's own module that computes and then saves is the same bug. A script's or cell's top level counts as the catcher, so `client.retry(sys.last_value)` works in a notebook.

**Cost.** An error that is caught outside a function of the user's which had more to do can no longer be retried.

**Tests.** `test_only_calls_that_are_known_to_be_complete_are_retried`, and `tests/bugs/client/retry_of_an_icechunk_write_commits_without_its_data.py`.
