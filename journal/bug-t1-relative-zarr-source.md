# T1: a Zarr source with a relative path read as zeros

**Found by:** An independent tester.

**How it showed.** Off loopback, an array opened as `data.zarr` summed to 0, and an update in place wiped it. A worker that lacked a mount read zeros too.

**Cause.** Executors moved to the client's folder only on loopback, and stayed in the worker's if they could not. Zarr takes a missing chunk for one that was never written.

**Fix.** Every graph carries its client's folder. Where a worker cannot see it, tasks run in a folder that has no files and can be given none, so every kind of relative path fails, with a note that says why. When a chunk is missing, and before one is written, the executor checks that the array's metadata is there (`absent_arrays.py`).

**Test.** In `tests/client/test_zarr_sources.py`: `test_tasks_run_in_the_clients_folder_off_loopback_too`, `test_relative_paths_fail_on_a_worker_that_cannot_see_the_clients_folder` and `test_an_array_that_a_worker_cannot_see_is_an_error`.

**Cost.** A `stat` for each local chunk that is missing or written, and one request for each remote array, graph and executor. A task of a client whose folder the workers lack can no longer make scratch files by relative paths.
