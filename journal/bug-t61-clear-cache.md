# T61: workers read old copies after `clear_cache`

**Found by:** An independent tester.

**How it showed.** An object changed each day, and the analyst emptied the cache, or evicted it from a block cache. Graphs gave the first day's rows every day.

**Cause.** Only `pop_from_cache` travelled, and it did nothing to a block cache, which was looked for under its source's token: see [T56](bug-t56-evicted-copies.md).

**Fix.** `clear_cache`, and `clear_expired_cache` with an age, are reported as a write of every file in that cache. A block cache's files and index are never touched. For a file that there is news of, a new temporary block cache is read in its place.

**Test.** `tests/bugs/writers/clear_cache_misses_workers.py`.

**Cost.** Those files are fetched again. For the rest of that client's life, executors keep their blocks in the temporary folder, and not in a named one.
