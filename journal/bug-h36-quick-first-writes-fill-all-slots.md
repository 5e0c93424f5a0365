# H36: `at_most_once` tasks filled every slot if the first few were quick

**Found by:** An independent tester.

**How it showed.** An export skipped 20 files at once, and took minutes for each of the rest. Those had all four slots, and another user's call waited.

**Cause.** A task counted against the limit only if earlier ones of its kind had been long.

**Fix.** An `at_most_once` task always counts.

**Still open** for Dask's writers, if their first chunks are quick and later ones take minutes, as when storage hangs. To count every write would allow none to be queued behind another task, so each chunk would wait in memory for a round trip to the scheduler. That was not built.

**Test.** `tests/bugs/core/quick_first_writes_fill_all_slots.py`. With `--writer` it is expected to fail.

**Cost.** On a shared cluster, quick `at_most_once` tasks leave a tenth of the slots, and at least one.
