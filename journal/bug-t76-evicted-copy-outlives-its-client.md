# T76: the next client read a copy that the last had evicted

**Found by:** A developer, who followed a tester's lead.

**How it showed.** Tasks read an object through a cache with a named folder on shared storage, and their client called `pop_from_cache`. The object changed. The next client's graph gave the old rows through `filecache`, and old rows beside new ones through `blockcache`.

**Cause.** fsspec evicts only what its own process's index lists, and the copy was an executor's. The news of [T56](bug-t56-evicted-copies.md) hid that for as long as that client lived.

**Fix.** An eviction removes a named `filecache`'s copy, whoever made it. A block cache reads zeros if its copy goes, even in a serial run, so a `.tidegraph-evicted` mark is put beside it. A temporary cache stands in for a file with that mark, as in [T61](bug-t61-clear-cache.md).

**Test.** `tests/bugs/writers/evicted_copy_outlives_its_client.py`.

**Cost.** A `stat` for each opening through a named block cache. An evicted file's blocks are kept in temporary folders until `clear_cache`. A program that opens no client does not know the mark.
