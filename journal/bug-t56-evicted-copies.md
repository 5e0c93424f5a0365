# T56: workers read old copies through fsspec's caches (refused where it cannot be matched)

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

**What that left.** A folder with a name on a worker's own disk outlives its client. It cannot hear of a program that does not talk to the cluster, and the only other way to know is the comparison that failed above. It goes by clocks too. And a report is lost to the client and to such folders if the scheduler dies before passing it on, and its worker does not repeat it.

The reverse shows too. If a file is changed behind a temporary cache, a serial run goes on reading its copy, and an executor that has none fetches the new file. `test_a_task_reads_the_copy_that_its_clients_temporary_cache_has` is expected to fail. Only local archives are mended ([T80](bug-t80-layered-archives.md)).

**Test.** `tests/bugs/writers/executors_cache_keeps_what_it_wrote.py`. In `tests/faults/test_remote_writers.py`: `test_a_cache_has_no_old_copy_after_a_tasks_own_write` and the four after it, of which `test_a_cache_on_a_workers_own_disk_hears_of_another_programs_write` is expected to fail.

**Cost.** A new message, `CacheWrites`. A round trip to the scheduler for each file that a task writes through a cache, and for each batch of tasks with inputs that uses one. Such a task waits while the scheduler is away.

**How it ended.** Both halves now raise, and say to call `pop_from_cache` or `clear_cache`, which travel.

- **Every fetch is reported**, with a digest of what came and the last write that was known. The first for each client counts, and a process that is given other contents removes its copy and raises.
- **A task notes the file's tag, time and size** in an extended attribute of a copy in a named folder (`recipes/cache_versions.py`). A hidden folder of notes came first, but programs that list their cache saw it. Each executor compares that with the file once. The three failures above are avoided: Zarr's request is made on its own loop, no copy of blocks is removed, and writes that are heard of still drop copies. After such a write the comparison also drops a copy that a fast clock made look newer.
- A folder that a client has used is the one that a serial run would read, so its old copies are kept, as they are serially.

Fetching again in place of raising was weighed. It is right on a worker's own disk, but on shared storage it gives new contents where a serial run gives old ones, and a task cannot tell which it has.

Right programs that are now refused: one whose tasks alone use a shared named cache, and mean to go on reading a copy of a file that has changed; and one that makes a new cache with the same options to see a change.

**Limits.** Fetches are remembered up to 10,000 and until a restart. A copy from an earlier release has no note, and nor has one on a disk without extended attributes. Caches with `check_files` or their own `expiry_time` report no fetches, since they renew copies by themselves. Temporary caches of blocks are not compared.

It costs a digest and a round trip to the scheduler for each file that a task fetches. In a named folder it also costs one request for the file's details at each fetch, and at each executor's first use. That was not timed.

The tests are the four from `test_an_old_copy_on_a_workers_own_disk_is_refused_until_cleared`.

**How T89 ended.** Those two bounds were ours. Each client's writes and fetches are now in the ledger until it and its graphs have gone, and a task waits for the sync, as for a file that it begins.
Nothing is forgotten: readers are given 10,000 at a time. Keeping only the fetches would not do, since a fetch is compared with those that knew the same last write.
After two million entries a client's tasks raise at each fetch, which bounds the scheduler's memory. Workers no longer repeat their reports, and logs no longer go with disuse. The wait for the sync was not timed.

**Reopened.** An independent audit held the copy with no note to be a fault, and `test_an_old_copy_that_another_program_left_on_a_worker_is_not_read` shows it, as an expected failure. No further fix was built.
Refusing such copies would refuse every cache on a disk without extended attributes. Comparing their contents would have each executor fetch them all again, and would raise where a serial run reads the old copy from shared storage.

**By its date.** A copy with no note is now refused if its file was modified after the copy was made, allowing 2 s for a server's clock. That test now passes, and its twin with a backdated file is expected to fail.
It costs a request at each executor's first use, and refuses a file that was written again unchanged. A folder without attributes, or a read-only one, is still trusted: no client could have marked it as the one that a serial run reads.

**By its size.** Such a copy is also refused if it is whole, was not unpacked, and has another size than its file. That needs no further request. A backdated file of the same size is still expected to fail.

**By its contents.** Where a date can be set back or is not given, a whole copy with no note, or an empty one, is now compared with its file, and gets a note if it is the same. That costs one more fetch for each folder, or for each executor if the storage gives no version. The backdated case passes.
An unpacked copy, a cache of blocks and a read from Zarr's event loop are not compared: `test_nor_is_one_that_was_unpacked_from_a_backdated_file` is expected to fail.

**Closed.** [Copies are now compared](comparing-cached-copies.md), which replaces what is open above.
