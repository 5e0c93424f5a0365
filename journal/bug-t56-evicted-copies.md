# T56: workers read old copies through fsspec's caches (partly open)

**Found by:** An independent tester.

**How it showed.** An object changed each day, and the analyst evicted it with `pop_from_cache`. Graphs gave the first day's rows every day. So did they after another task's own write through `simplecache`.

**Cause.** Each executor has a cache of its own, which since [T41](bug-t41-stale-copies-in-caches.md) heard only of the client's writes and of Dask's writers.

**Fix.** An eviction travels as a write does. A block cache's copy is left alone: an independent tester showed that one whose copy is removed reads zeros. See [T61](bug-t61-clear-cache.md) for those.

**Test.** In `tests/bugs/writers/`: `workers_keep_evicted_copies.py`, `block_cache_reads_zeros.py` and `zarr_through_a_cache_fails.py`.

**Cost.** Executors fetch their temporary copies again after an eviction.

## A task's own write, and a cache that a task opens by its URL

We first tried having an executor compare each copy with its file's size, ETag and time whenever other tasks might have run. An independent tester broke that in three ways, and we took it out: Zarr could not be read through a cache at all, since the request came from the wrong event loop; block caches read zeros; and a file that was put back as it had been passed for unchanged. Nor could it serve the client, where a serial run keeps its copy when somebody else changes the file.

**Fix.** Every process reports the paths that it writes through a cache, and the scheduler keeps a list for each client (`recipes/cached_copies.py`). A task's write returns once it is on that list. The client is told ahead of any result. An executor asks when it first uses a cache after other tasks may have run. A copy of such a file is dropped as it is next looked up, and no other is touched. In a folder with a name, only a copy older than the write is dropped.

The list is not saved. After a restart, or more than 10,000 writes that it has not heard of, an executor fetches all its temporary copies again, and workers repeat their last 256 reports for the client's sake.

**Still open.** A folder with a name on a worker's own disk outlives its client. It cannot hear of a program that does not talk to the cluster, and the only other way to know is the comparison that failed above. It goes by clocks too. And a report is lost to the client and to such folders if the scheduler dies before passing it on, and its worker does not repeat it.

The reverse shows too. If a file is changed behind a temporary cache, a serial run goes on reading its copy, and an executor that has none fetches the new file. `test_a_task_reads_the_copy_that_its_clients_temporary_cache_has` is expected to fail. Only local archives are mended ([T80](bug-t80-layered-archives.md)).

**Test.** `tests/bugs/writers/executors_cache_keeps_what_it_wrote.py`. In `tests/faults/test_remote_writers.py`: `test_a_cache_has_no_old_copy_after_a_tasks_own_write` and the four after it, of which `test_a_cache_on_a_workers_own_disk_hears_of_another_programs_write` is expected to fail.

**Cost.** A new message, `CacheWrites`. A round trip to the scheduler for each file that a task writes through a cache, and for each batch of tasks with inputs that uses one. Such a task waits while the scheduler is away.
