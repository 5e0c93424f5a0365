# T58: tasks read half of a file from a cache with a named folder

**Found by:** A developer, while mending [T56](bug-t56-evicted-copies.md).

**How it showed.** Twelve tasks read one object through `simplecache` with a `cache_storage`. Several got only its beginning, with no error and no fault. After an executor was killed during a fetch, every later read did.

**Cause.** fsspec fetches straight to the copy's name, and trusts whatever has that name. A serial run has one reader at a time.

**Fix.** In such a folder a file is fetched under another name, synced and renamed (`recipes/cache_downloads.py`).

**Test.** `tests/client/test_named_caches.py`.

**Cost.** A sync for each fetch. Executors that want a file at the same moment each fetch it. One that is killed leaves a hidden `.part-` file.
