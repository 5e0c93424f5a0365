# V75: a graph mixes workers with and without a library

**Found by:** An independent tester.

**How it showed.** An upgrade added an optional library, by which another chose its code. One graph returned 20 values of one kind and 40 of the other.

**Cause.** Only libraries that both workers had were compared.

**Fixed in part.** A graph keeps to one list of libraries. It is still open for a graph that asks for resources, or has been retried. Equal lists would confine a graph with one GPU task to the GPU workers, and refuse a retry after a missing library was installed.
The next attempt should check at the import: tell executors the names that only some of a graph's workers have, and let the first attempt to import one decide for the graph.

**Test.** `tests/bugs/operating/rolling_upgrade_mixes_an_added_library.py`, which is expected to fail with `--resources`.

**Cost.** Adding a library to some workers now parts them from the rest, as changing a version does.
