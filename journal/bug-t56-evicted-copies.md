# T56: workers read old copies through fsspec's caches (partly open)

**Found by:** An independent tester.

**How it showed.** An object changed each day, and the analyst evicted it with `pop_from_cache`. Graphs gave the first day's rows every day. So did they after another task's own write through `simplecache`.

**Cause.** Each executor has a cache of its own, which since [T41](bug-t41-stale-copies-in-caches.md) heard only of the client's writes and of Dask's writers.

**Fix.** An eviction travels as a write does. And an executor compares a temporary copy with its file's size, ETag and time whenever other tasks may have run since (`cached_copies.py`).

**Still open.** The client's own cache keeps its copy after a task's own write, and so does a named cache that the writer does not share. The same comparison would be wrong there: a serial run keeps its copy when somebody else changes the file, and people rely on that. A fix needs executors to report the paths that they write, which is a change of protocol. That has not been tried.

**Test.** `tests/bugs/writers/workers_keep_evicted_copies.py`, and `test_a_cache_has_no_old_copy_after_a_tasks_own_write` in `tests/faults/test_remote_writers.py`, whose `client` case is expected to fail.

**Cost.** One request for a cached file's details in each graph that reads it, and in each batch of tasks that have inputs.
