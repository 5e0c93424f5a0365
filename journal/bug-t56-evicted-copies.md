# T56: workers read old copies through fsspec's caches (partly open)

**Found by:** An independent tester.

**How it showed.** An object changed each day, and the analyst evicted it with `pop_from_cache`. Graphs gave the first day's rows every day. So did they after another task's own write through `simplecache`.

**Cause.** Each executor has a cache of its own, which since [T41](bug-t41-stale-copies-in-caches.md) heard only of the client's writes and of Dask's writers.

**Fix.** An eviction travels as a write does. A temporary block cache is then replaced by a new one, and a named one is left alone: an independent tester showed that one whose copy is removed reads zeros.

**Still open.** Other processes keep their copies after a task's own write, and a cache that a task opens by its URL hears of nothing. We tried having an executor compare each copy with its file's size, ETag and time whenever other tasks might have run. An independent tester broke that in three ways, and we took it out: Zarr could not be read through a cache at all, since the request came from the wrong event loop; block caches read zeros; and a file that was put back as it had been passed for unchanged. Nor could it serve the client, where a serial run keeps its copy when somebody else changes the file. What is left to try is for every process to report the paths that it writes, and for each graph to carry them, which changes the protocol.

**Test.** In `tests/bugs/writers/`: `workers_keep_evicted_copies.py`, `block_cache_reads_zeros.py` and `zarr_through_a_cache_fails.py`. Expected to fail: `executors_cache_keeps_what_it_wrote.py`, and `test_a_cache_has_no_old_copy_after_a_tasks_own_write` in `tests/faults/test_remote_writers.py`.

**Cost.** Executors fetch their temporary copies again after an eviction.
